# A fit converged two passes after a recovery, while its loss was rising

Status: fixed.
Cases: none

**Found by** the long fault test at `bb52a26`, with `--nodes 16 --seconds 200 --seed 7102 --stall-limit 5`, on a loaded machine. One job broke the rule "a fit converges only at rest". The record was not kept.

**How it showed.** The job was `negative-binomial` at rank 6. Its gauged loss had gone from 96,221.7 to 96,221.6 in the four passes before an epoch ended. The next epoch gauged 96,248.6 and 96,252.9, refitted, and converged. The rule allows a pace of about 1.05 a pass.

**Cause.** Where zeros are sampled the window has at least three rounds, so an epoch begins with the last one's, shifted to meet its own first gauge. One line was fitted through them all. The old rounds were flat and several passes apart, so they outvoted the new ones. A fit could even converge at an epoch's first gauge, on old rounds alone. The first guess, that a rise counted as rest, was wrong: the slope's sign is ignored.

**Fix.** The earlier rounds still fill the window, but the epoch must have two of its own, and their pace must be at rest too (`control/stationarity.py`). The checker's rule is unchanged. Dropping the old rounds was no option: short epochs then never let such a fit rest.

Four fits in one process were resumed from each of their last 7 to 12 versions. Before, 2 of the 41 broke the checker's rule, and now none does. Those two were within 0.01% of the uninterrupted fit, so the harm seen was small.

**Test.** `test_flat_rounds_before_a_recovery_do_not_hide_a_loss_that_moves_after_it` in tests/model/test_controller.py, and the one after it.

**Cost.** Those resumed fits took 7.6 exchanges on average, against 7.4. A fit with no recovery is unchanged.
