# Jobs that still wait too long

Status: open.
Cases: none

All are from the project's own records. No fix was attempted. The first two have expected failures in `tests/simulation/test_open_waits.py`.

| What happens | What is known |
|---|---|
| A silent node holds up each new job for 4.5 s. | A job's first epoch is on all nodes. See [fair shares](../fair-shares.md). |
| If nobody can call the leader's machine, and another has just restarted, a job takes over a minute. | See [that bug](a-deaf-machines-nodes-passed-the-lease-between-them.md). |

The rest have **no test**. They need real time on busy cores, many machines or another etcd, or have not been staged.

| What happens | What is known |
|---|---|
| 499 machines that started together never formed a cluster. | [The mend](../raw-taps-on-499-machines.md) has run in a model, and with 150 machines on one host. |
| With one machine of eight killed every 4 s, a fit does not end. | [Partly explained](../machines-that-go-and-come.md). |
| `verify` of 68 million cards gave no answer within 50 s. | [Seen once](../a-year-on-64-machines.md), with the client's disk full. |
| The lead changed with no fault while a year's files were listed. | [Seen once](../a-year-on-64-machines.md). It may have been [this](choosing-readers-silenced-the-leader.md). |
| 50 clients at once wait minutes for small jobs on weak machines, and 1,000 nodes on busy cores show false stalls. | [Not profiled](../fair-shares.md). |
| A ledger of three survives no further fault during `cluster replace`. | See [its limits](../ledger-replacements.md). |
| etcd 3.6 has never run. | [Its fix](etcd-3-6-needs-a-late-3-5.md) is from reading alone. |
| Large messages give way to programs that keep over 300 ms in a link's queue. | See [full links](../full-links.md). |
| Refused copies of blocks are retried on the same full disks, so `loaded` does not come. | See [that bug](full-disks-stalled-a-job-beside-empty-ones.md). |
| Two large jobs are shown as loading at once. | Dataset seeds 900720005 and 400720060, at e85b66e. In the first, an add still had its state from before a change of leader, and the new leader gave the turn to another job. The second is not traced. |
