# Pushing the queue further

**The question.** What breaks beyond one full queue and one fault?

These are single runs, model-run, on four machines of one node with three etcd members. All shared four cores of a busy host with their clients. The small jobs fit 5,000 taps at rank 2, for 20 submitters.

| Push | Outcome |
|---|---|
| Every machine is killed with 1,000 jobs unfinished, and started again | The first job ended 6.6 s after the start, under one new leader. The list of jobs was the same, in the same order. |
| The same with SIGINT | 6.9 s, and likewise |
| A fit of 30 million rows at rank 32 beside 950 queued jobs. The leader is killed once in its load, and once in its training. | It converged after 41 s, and `verify` agreed. Each kill cost one change of leader. The next small job ended after 8.1 and 3.3 s, and 42 ended meanwhile. |
| Ten times, 1,000 jobs are deleted and 1,000 submitted by 64 threads | A round took 14 s at first and 20 s at last. The median submission took 0.6 to 1.1 s. The leader grew from 164 to 172 MB, and etcd's database to 30 MB. |
| Then 200 threads delete 400 jobs one by one | [It broke](bugs/a-crowds-deletions-undid-each-other.md). |
| Over 2³² rows in one place | [One bug](bugs/a-cell-of-billions-read-as-negative.md), by reading and with forged counts |

Only 135 of the 11,000 jobs of the turnover ran to their end, since four cores finish about two a second. So it tested the queue and the ledger, and not what ended jobs leave on the nodes.

**Open: a crowd still gets little done under a fault every 10 to 20 s on a starved host.** Twelve clients filled the queue while leaders were killed, paused and cut off, and other tests shared the cores. Of 1,103 accepted jobs none was lost or listed twice, and the bound held. But only 17 ended in the last 50 s of faults, and after two of the faults most jobs showed `no answer from the coordinator` for 5 s or more. We did not trace where that time goes.

## Not tried, or not found

- **A real cap on memory by cgroup.** The test machine's processes are in a group that its own supervisor manages, and we made none inside or beside it. `tests/test_limits.py` tests how the limits of both versions are read, with forged files.
- **A healthy leader that was replaced** 30 s after a cut had healed, while another machine was paused. That was seen once at full size, and its log was lost. In twelve simulated runs of that story on ten machines, the leader stayed. It may have handed over for being slow, or have been [blamed for a standstill](bugs/busy-cores-make-stalls-false-or-late.md#the-causes-traced).
