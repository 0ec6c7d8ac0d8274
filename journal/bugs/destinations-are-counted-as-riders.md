# One rider's stop is shown if the longest mode is `destination`

Status: open.
Cases: none

**Found by** independent testing of figures and adds (model-run).

**How it shows.** The modes are `stop,destination,time:hour`, and one card has all 25 taps at a stop. Its name is in the report and in a stripped copy, as it is in e85b66e. With a mode `card` it is withheld.

**Cause.** A label's riders are counted in the longest mode. `may_be_riders` takes any mode for riders that is no time and has no public name, but one rider has many destinations.

**Test.** `test_nor_do_they_show_the_label_of_a_mode` in `tests/cli/test_rare_labels.py`, a strict expected failure.
