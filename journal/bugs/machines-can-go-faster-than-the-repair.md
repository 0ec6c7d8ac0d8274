# A dataset is lost if machines vanish faster than their files are copied

Status: what is left is a limit of any system, stated in [the promises](../../docs/promises.md#limits-of-any-system).
Cases: cluster 2

**Found by** a reading of the project's own records (model-run).

**How it showed.** [With one of eight machines lost every 4 s](../machines-that-go-and-come.md), the repair only just kept up.

**Cause.** A file has three copies, and a new one takes its size over the link's rate.

**Why it is open.** No fix is possible: if all holders go within that time, no plan can save the file, and more copies only move the bound. That entry has what was built to come near it. The loss is never silent, since `dataset show` names the week.

**Tests.** `test_a_dataset_is_lost_and_says_so_only_if_machines_go_faster_than_a_file_is_copied` in `tests/simulation/test_open_limits.py`.
