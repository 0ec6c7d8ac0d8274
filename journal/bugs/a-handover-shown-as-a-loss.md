# A slow leader's handover was shown as a loss

**Status:** fixed.

A new leader took every job that it found under way for one whose coordinator was lost. So a planned handover showed `stalled: the coordinator was lost`, and left a failure among the result's events.
A job that has met a failure also copies its blocks at once, which this one need not.

The successor knows the difference: the old leader asked to be replaced, or answers that it no longer leads, and the roster has its machine as slow. It now says nothing for the jobs of the term before.
`test_stragglers.py` and `test_range_assignment.py` require that leaving a slow machine notes no failure.
