# The advice on dates and times in two columns failed on a dataset

Status: fixed.
Cases: none

**Found by** independent testing of the upgrade (model-run). A dataset stores `date` and `time` apart, and has an outage within a day. Its fit by hours was told to say `date+time:hour`, which it refused too.

**Cause.** The refusal knew only files.

**Fix.** Only the advice changed. It now says that a dataset must have been begun with `date+time`, as the manual does, and that its dates can still be fitted.
We did not refuse the add, which would stop a nightly script whose fits need no hours. Joining two stored columns in a fit was not built.

**Test.** None for the wording.
