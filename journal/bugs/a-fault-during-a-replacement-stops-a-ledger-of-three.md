# A ledger of three survives no further fault during `cluster replace`

Status: fixed.
Cases: none

**Found** in [the design's own limits](../ledger-replacements.md#limits).

**How it shows.** A running host is replaced, and another fails before the new one has joined. The ledger stops, though two of its three former hosts are sound. If the old host was dead already, two of three are down, and no fix is possible.

**Cause.** The old host stops its member as soon as it hears of the replacement, since from then on a restart does not wait for its log.

**A failed attempt.** In `experiments/old_ledger_host_votes_on.patch`, the old member votes until the new one serves. That alone did not help: no write was confirmed in 120 s, since clients need two members' answers and no longer ask the old host.
Once they asked it too, ten writes were confirmed with a second host down. Then all lost power, and the first host came back with an old disk. The ledger started by itself **without those ten writes**, which only the old host still had. A stop is better than that.

**Fix.** The new host is [added as a fourth one first](../ledger-replacements.md#adding-before-removing), so a restart waits for both.

**Test.** `a_ledger_of_three_survives_a_fault_before_the_new_host_has_joined` in `tests/cluster/test_ledger_replacement.py` was an expected failure. It now also plays the story that sank the first attempt.
