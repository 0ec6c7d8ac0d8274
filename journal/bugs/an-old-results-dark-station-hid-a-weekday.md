# In an earlier release's result, a dark station hid a whole weekday

Status: fixed before it was released.
Cases: none

**Found by** independent testing of the clients and connectors (model-run).

**How it showed.** e85b66e fitted a fortnight with one station dark from the first Wednesday. The result was said not to have observed Wednesdays, and a closure on the next one had 18 expected taps for 613.

**Cause.** Its doubts are worked out from the model's margins. Those are at full exposure, but were divided by the observed share as an input's are, so the dark station seemed to be most of every hour.

**Fix.** They are taken as they are. It costs nothing.

**Test.** `tests/cli/test_after_outages.py`.
