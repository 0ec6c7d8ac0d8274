# Tests that could fail by chance

Status: nine causes are removed. Three risks remain.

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

## Left

- `test_reassigned_fits.py` failed in 2 of 16 runs with a node stopped for 3 s. The job then converged without the loss of a node that the test plants. We did not find why, and never saw it without the stop.
- `test_under_a_log_link[poisson-log-large and sparse]` used 54% to 80% of its tolerance in 11 runs. No other fit varies as much against its bound.
- The tests of `test_ledgers.py` write without the registry's repeats, so a write that is left in doubt fails them. Under load one refused write was.
- `test_the_dashboard_answers_only_holders_of_its_token` did not find its job running in one of about 65 runs. Its times suggest that the listing waited 3.5 s for the leader, and showed a stall. The test now prints the metrics.

## Folders that vanish while they are searched

`test_the_rider_of_a_deleted_fits_filter_leaves_etcd` failed one whole run, after it had passed in five. It searched a running machine's folder with `Path.rglob`, just after deleting a job. Before Python 3.13 that raises if a folder goes between its listing and its opening. The test had guarded the reading of each file, and not the walk.

Fifteen places in the tests searched folders that a node or an export was changing. They now use `found_in` of `tests/cluster/waiting.py`. The product had the same mistake once: `fit` sized its own cluster by such a walk of the input, where an exporter may be removing temporary files. `tests/client/test_cluster_size.py` shows that.
