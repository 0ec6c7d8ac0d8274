# Two kinds of rest passed for convergence

Status: fixed.
Cases: none

**Found by** the project's own audits of "converged".

**Components that cancel.** Under `gaussian`, 1 of 30 fits of near noise gained 36% on a 512th of the slices after it had "converged". [The cause](../squares-on-wide-tensors.md#the-cause-is-a-swamp) is a degenerate model, which creeps and then jumps. All 36 such fits had components whose squares were at least 14 times the model's, and nothing told the wrong ones from the right.

Such a model approaches no optimum, so none of them has converged. Running the audit's 200 passes first would only move the point from which the next jump may come. So in the last refit of a signed loss without a ridge, the blocks add up both squares. Above 10 the fit ends as `stopped`, and names `--ridge` and `--rank`. A model that explains over half of the squares is [exempt](sound-fits-were-stopped.md). Since then, the others [try out their rest](../auditing-a-rest.md), and are stopped only for lack of time.

This costs a word, and not a fit: the model is the same. But it is common. Eight of eight small sparse tensors with power-law labels and random values had ratios of 276 to 1,159. With a ridge of 0.01, the one that the test uses converges.

**Faint patterns on split slices.** Such a fit could rest about 1% short. The controller doubted split slices only under a mask or a log link. Now a block whose slices are ill-conditioned reports the same doubt. The default grid is chosen before anyone knows the patterns. It splits slices only beside a very busy one, and [seldom where the cells are few](sound-fits-were-stopped.md).

**Tests.** `tests/model/test_audit.py`, and `test_a_faint_table_rests_near_its_optimum_and_is_stopped_where_blocks_share_its_slices`, which used to demand `converged`.
