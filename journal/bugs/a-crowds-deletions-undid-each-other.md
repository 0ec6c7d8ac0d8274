# A crowd's deletions undid each other, and one was told that its job never existed

Status: fixed.

**Found by** a model-run test of [ten times the queue's turnover](../pushing-the-queue.md), on real processes. 200 clients deleted one job each beside a page of 10,000 deleted ids. They took minutes, and one got `there is no job` for a job that had just been deleted.

| Cause | Fix |
|---|---|
| All deletions of one hour's jobs write one page. Each commit sent all the others back, and each then compressed the page again. In the simulator, 64 deletions made 1,523 drafts. After 10 s the clients wrote past the leader. | Waiting deletions share a transaction, as submissions do. Both use `jobs/batches.py`. |
| The leader had the page from before a client's own deletion, and then read the job's key, which was gone. With nothing to write, no commit showed that the two did not belong together. | The leader's copy forgets the pages whenever a read or a listing finds a job missing. A deletion reads the pages after all its records. |

The 400 deletions then took 3 s, and the slowest 1.5 s.

**Tests.** `tests/simulation/test_crowded_deletions.py`.
