# A label that ten riders had once used stayed public through later warm starts

Status: fixed.
Cases: none

**Found by** independent testing of the analysts' figures (model-run). Ten riders used an address among the stations in the first week, and one rider in each of the next four. The last report and its stripped copy had the address, its taps and its row.

**Cause.** A warm start joins the earlier result's [common labels](../labels-that-many-use.md) to its own, so that a station that has closed can be named. That union went on to the next start.

**Fix.** The earlier result speaks only for labels that have no entry now. Handing the union on for just one period would still have shown one rider's row once.

**Test.** `test_a_label_that_has_lost_its_riders_but_one_is_hidden_again` in `tests/cli/test_rare_labels.py`.

**Cost.** A closed station at which a few staff still tap is withheld in that week's changes, until `--public station` is said.
