# After some restores, a fit read the dataset without `dataset reopen`

**Found** by model-run tests of 94699a4e: case operator-4, and two later finds. Each fit had a rider who had been erased since the backup.

| Trigger | Cause | Fix |
|---|---|---|
| A local copy was tried out, and later restored. | Only the backup script made the marks, and the copy's first start used them up. | The restore script makes them too. |
| A fit was submitted while only machines without a backup were up. | The leader asked once, before the job's first epoch. It also took one sweep to have judged all marks. | It asks before each epoch, once its nodes are chosen, and notes by node which marks a sweep has judged. |
| Two of three ledger hosts were restored, and the third had been down since the backup. | Any host without a mark vouched for the ledger. | It takes most hosts, and most machines. |

**What failed.** The second case's script passed on my first fix for another reason: the job still showed its earlier stall, which advises unloading a week. It now goes back to the queue, so `status` names the wait.

A new tester then found two more. A majority of the hosts alone was not enough, since the leader does not see hosts that run no nodes. And a mark that `status` had seen on a machine which then went down was never judged, so every change waited. The sweep now judges such marks too.

I also tried deleting the vouching, so that any restored disk makes datasets wait. One worker's restore then ended a running backup and stopped the weekly job, which earlier fixes had removed.

**The cost.** If half of the machines or hosts are restored or away, datasets wait for `reopen` even where the newest log has survived.

**Tests.** `tests/simulation/test_turns.py`, and `test_the_copy_of_a_local_cluster_says_that_it_lacks_later_erasures`
