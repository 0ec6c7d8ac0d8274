# A component that three cards made was not marked

Status: fixed.
Cases: pages-2

**Found by** independent testing of the pages (model-run). Three staff cards were all of one component, whose stops and hours were shown with no mark.

**Cause.** Only the longest mode that may be people was checked, so 400 validators stood in for 303 cards. And under 100 people nothing was checked, on the thought that every component then has few. That is when the mark is most needed.

**Fix.** Every such mode is checked, at any size.

**Test.** `test_a_component_of_a_handful_of_riders_is_left_out` in tests/client/test_stripping.py.

**Cost.** A short mode with a name that says nothing, such as `mode4`, marked most components. [Now that most modes are private](../private-until-named.md), one of up to 20 labels counts only if it is called card or rider.
