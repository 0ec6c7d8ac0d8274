# The list of unended jobs

## The problem

A new leader read every kept record before it started a job. With 100,000 [that took 38 to 117 s](a-crowd-that-never-collapses.md). The queue's bound had the same root: only someone who had read all records could count the unended ones.

## The options

| Option | Why, or why not |
|---|---|
| Quicker pages and decoding | At most half of the time. |
| The five candidates keep a copy too | 1 GB each, and no help at a cluster's start. |
| A key for each unended job | A deletion of 32 jobs could pass etcd's 128 operations, and a count would need a listing. |
| One exact list | Every job's end would write it, so no two ends could share a transaction. |
| **One list that may also name ended jobs** | Only a submission or a restart must write it, and a submission writes the key `turn` anyway. |

The leader drops ended jobs from the list with each submission. While it is over half full, it also does so every 2 s, since a client without a leader takes its length for the queue's. A ledger of an earlier release has no list, and is read whole until its first submission.

## What had to change with it

- **The mirror listed the jobs while it held the lock of its transactions.** Now each key has the moment as of which it is known. Single keys are read on demand, and a listing never overwrites what was read or written after it began.
- **A thousand single reads would be slower than the old listing of a short history.** So the jobs of one minute, whose ids share a prefix, take one scan.
- **The catalog is first *ready*, and later *whole*.** Jobs, submissions and `status` of one job need the first. Listings, drains, the state of an erasure and the finding of strays wait for the second, and until then every node shows as catching up. No file is deleted for the lack of a record, so a partial catalog deletes less and never more.
- **A long listing counted as one slow answer of the ledger.** For two minutes afterwards the leader allowed four times that long before it showed a stall. The new test found this, and it is older than the list.

## What went wrong

The first version let reads and listings overlap freely, and ordered them by when they began. That was wrong three times, and each could make the leader report that the ledger had gone back, which stops the cluster until an operator acts. One seed of an unrelated test showed the first. The others were found by reading.

| Fault | Fix |
|---|---|
| A listing saw the leader's own deletion before the transaction was answered, while the page of deleted jobs was still the old one. | A listing is taken in under the lock of the transactions. |
| A read that began earlier can have read later, so a key could go back. | Single reads hold that lock, and a listing leaves every key alone that has changed since it began. |
| A client deletes a job during a listing, and the page is in the copy from before. The old design had this too, for a moment. | The head is read again before a missing job is judged. |

## Measured

`benchmarks/many_clients.py history --kept`, with 100,000 records, on four cores of a busy host. The three etcd members shared one of them. These are single runs, and the earlier figures are from other days.

| | Before | Now |
|---|---|---|
| From the nodes' start to the first answer | 38 to 117 s | 6.5 s |
| From the leader's kill to the answer of a new job, which takes 1.2 s by itself | Not run | 4.8 s |
| From the start until every node shows as up | Not run | 64 s |

The listing keeps etcd's one core busy, so the job's own calls wait behind its pages.

## What is left

After a write that did not come from the leader, it compares all keys again before it vouches for a record. With 100,000 that is 100 pages. Running jobs no longer wait for it, but clients do.

**Tests.** `tests/simulation/test_long_history.py`, in which the listing takes a minute, and `test_mirror.py`, which interleaves calls at random.

**A cost that a test found.** The list added two serial reads to a submission without a leader. Where a read took 4.2 s and no write succeeded, the command ended after 46 s, where 38 are allowed. Those reads now go side by side.

At first a batch's reads went side by side too, which only tests make without a leader. That moved the nodes' regular sweep of all jobs into the 20 s that `test_the_history_costs_an_idle_leader_no_listing_and_a_node_no_question` watches, and it failed. So that test depended on the phase of a sweep that is by design. Its successor watches 59 s twice: with the regular sweep and audit switched off it allows no listing and no question, and with them one of each.
