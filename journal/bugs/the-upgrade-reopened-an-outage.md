# The first warm start after the upgrade reopened an outage

Status: fixed.
Cases: none

**Found by** independent testing of the upgrade (model-run). e85b66e does not have it.

**How it showed.** A dataset has an open outage, and a fit of e85b66e ends it with its own `--unknown`. Warm starts after the upgrade had 2,326 of 2,800 taps, with status 0.

**Cause.** That release's results [note no origins](../whose-options-hold.md), and their rows always lost to the dataset's.

**Fix.** Nothing records which word is newer, since any add raises the dataset's version. But an outage is open before it is ended or taken back, so an open row loses, whichever side has it. That is wrong only for an outage that was ended and then reopened.
Two ends that differ within the period are refused, until the command is given the outage once. Rows that ended on dropped days are now compared before they are let go.
The first version refused the finder's case too, which would have stopped a weekly script that the release ran rightly.

**Tests.** `tests/tensor/test_outages_of_a_release.py`. Its earlier test now goes through the whole job's list, and asserts the same.
