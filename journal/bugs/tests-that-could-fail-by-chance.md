# Tests that could fail by chance

Status: fifteen causes are removed. One known risk remains.

**Why we looked.** Three of five runs of CI had failed for one test in 12,000. This search left out `tests/faults`, which has [its own](a-fault-test-waited-for-an-epoch-that-never-came.md).

## What we tried

The plugins are in `experiments/fault_scripts/`.

| Provocation | Tests run | Failed |
|---|---|---|
| `backwards.py`: each file's tests from last to first, on a host with a load of 50 to 130 | The whole suite | 3 |
| `stutters.py`: one of a test's processes stopped for 3 s, every 5 to 15 s | 711 of `tests/cluster`; 255 commands with clocks or signals; 497 with numeric bounds | 1 |
| The same, with all of a test's processes stopped together | 711 of `tests/cluster` | 0 |
| The files that start etcd, each test twice, 16 at once on 8 cores | 650 | 10, all second runs on a shared fixture that the first had changed |
| `margins.py`: how near each numeric assertion came to its bound, in two to four runs | The whole suite once, and about 500 tests again | 0 |

**Our wrong guesses.** We expected pauses to find most, and they found one. We suspected the fits with a time limit of a few seconds, but the 22 that we tried pass with 10 µs. Nearly all fits of small tensors repeat to three digits or more.

## Removed

| Cause | How we knew | Remedy |
|---|---|---|
| A new ledger host was expected to wait for one that had not yet heard of it. Such a host counts as silent, like one that is down. | It failed in the whole suite, and then in 5 of 40 runs. | The test waits until the host has heard. 0 of 32 failed. |
| One test left a key with `//` in the bucket that another lists. | Backwards | It deletes the key. |
| A test expected three copies, after others had killed a machine so often that it was set aside. | Backwards | It has its own cluster. |
| The early export's test skipped its verdict if the job was quick. | Reading | Its nodes hold the commit until the export has begun. It passes with a client that is 25 s late. |
| Jobs in virtual time went by the processor's clock, unless given `entry_s`. | Reading | The default is a constant. |
| The object server took a port that had been released. | Reading | It chooses its own. |
| So did a gateway that returns. | Reading | It has a reserved address. |
| The loop guard's test gave its process 0.45 s to be scheduled. | Reading | The same story at a tenth of the speed. |

## Removed later

| Cause | How we knew | Remedy |
|---|---|---|
| `test_reassigned_fits.py` plants one pause for an assignment, and ends a node in it. A late node's stall counts as a failure for 7 s, in which `stays_whole` makes no assignment. So no node ended. | With a stop of 3 s every 3 to 6 s, about 4 in 10 failed. A trace of the exchanges showed an epoch without ranges after the pause. | The planted node keeps blocks whole only after repeated failures, and pauses until an assignment is made. 16 of 16 passed under the same stops. |
| `test_ledgers.py` took a write that was left in doubt for a failure. A member that takes 0.4 s is enough for that. | With a second member asked after 4 ms, both random tests failed. | They repeat the write, and tell by its keys whether an earlier attempt landed. The model must still agree. Both pass at 4 ms. |
| The dashboard's test read the metrics once, though a late leader rightly shows as a stall. | Its times in the one failure of about 65. We did not repeat that. | It waits for a page that has both lines. |
| A test of restored tokens allowed for the gateway's new connection only in its first calls, and only for a cut before the headers. | Reading | All its calls wait for a whole answer. |
| `test_folders_are_private` asked for the mode of files that a running node may remove. | Reading | It passes over one that has gone. |
| The gateway's tests could read half a line of the audit record. | Reading | They read whole lines. |

Our first guess about the reassigned fits was that the stop used up the only epoch in which the test pauses. That can happen too, and is mended, but the traces showed the other cause. In the product it costs a needless pause after a short stall, and no answer.

We also looked for tests that depend on today's date, and for figures that vary by run among those that `test_lone_rider.py` searches. We found neither. The gateway's newest 54 tests passed from last to first on three overloaded cores.

## Left

`test_under_a_log_link[poisson-log-large and sparse]` holds `transform` within 2% of the fit's own rows. That fit ends at its limit of 3,000 passes, before it rests, and does not repeat from run to run. On the test's three nodes, 14 runs used 54% to 80% of the tolerance. On one node the fit ends elsewhere, and three runs used 87%, 108% and 111%. In the first of those, the sample of cells accounted for 1.5% and the unfinished rows for 0.9%.

So the 2% is no property of the product on this input, and a search that ends elsewhere would fail the test. We left it as it is. A wider bound would loosen it, and the estimator has no option that makes a fit repeat. `tests/model/test_lone_slices.py` has the same input in virtual time.

## Folders that vanish while they are searched

`test_the_rider_of_a_deleted_fits_filter_leaves_etcd` failed one whole run, after it had passed in five. It searched a running machine's folder with `Path.rglob`, just after deleting a job. Before Python 3.13 that raises if a folder goes between its listing and its opening. The test had guarded the reading of each file, and not the walk.

Fifteen places in the tests searched folders that a node or an export was changing. They now use `found_in` of `tests/cluster/waiting.py`. The product had the same mistake once: `fit` sized its own cluster by such a walk of the input, where an exporter may be removing temporary files. `tests/client/test_cluster_size.py` shows that.

## A machine that goes just before the closing step

`test_deals.py` failed one whole run on the rule that an epoch begins with the momentum of the step that it resumes from. The record showed step 8 with a momentum of 0.85, and the next epoch resuming from it with 0.85. But the checker reads a step's momentum from the plan that follows it, which here was the closing step's, and that never has any. It now takes the resumed step's own plan in that case, and still demands the momentum. The kept record passes the rule.
