# One rider's stop was shown if the longest mode was `destination`

Status: fixed.
Cases: none

**Found by** independent testing of figures and adds (model-run).

**How it showed.** The modes are `stop,destination,time:hour`, and one card has all 25 taps at a stop. Its name was in the report and in a stripped copy, as in e85b66e. With a mode `card` it was withheld.

**Cause.** A label's riders are counted in the longest mode. `may_be_riders` took any mode for riders that was no time and had no public name, but one rider has many destinations.

**Fix.** Riders are counted only in a mode whose name says that its labels are people: `card`, `rider`, `passenger`, `customer`, `user`, `uid` or `person`. Modes, filters and `inspect` all ask `are_riders`.

**Cost.** Where the riders' column has another name, such as `token` or `card_hash`, stations and fares are hidden until `--public` names them. A result that was exported before the fix keeps the labels that it recorded as common.

**Tests.** `test_nor_do_they_show_the_label_of_a_mode` and `test_riders_are_counted_under_their_other_names` in `tests/cli/test_rare_labels.py`.
