# Erasure errs toward erasing

**The problem.** Four leaks had one cause: a rule that spared the user a word, and guessed on the rider's behalf.

| Leak | Rule now | Cost |
|---|---|---|
| [`70-0021` did not find `0070-0021`](bugs/zeros-before-a-first-group-erase-nobody.md) | Labels with the same letters and digits are doubted. Zeros do not count before an id, a group, or the number after a prefix of letters. | `1-23` beside `12-3` needs `--exact-labels`. |
| One `erase --exact-labels` lifted all earlier guards, so `AB-1234` came back as `AB1234`. | It lifts only those of its own labels. | To lift a guard, the user must name that id again. |
| [Two empty disks hid an erasure](bugs/two-empty-disks-hide-an-erasure.md) | Every restore waits for `dataset reopen`. | One step more, also after `resume --lose-history` |
| A warm start sent up to 65,536 private rows, and all riders' rows if they were under twice the next mode. | It sends them only with `--public` or `--fix`. | Patterns that only riders tell apart may be renumbered. |

**Zeros.** Ignoring the zeros before every run of digits was considered, and not built. It makes `1a03f` doubt `1a3f`, so dense hexadecimal ids would refuse each other, and with them nightly adds. A listed label still has at most two loose digests. Stored labels offer each form with and without its zeros, so the digests of earlier releases keep matching. An exact list carries the old forms too, or it could not lift an old guard.

**Restores.** `protocol/changes/witnesses.py`, in `fe49e0b7`, counted the machines that had shown an old disk. No count can tell an empty disk from one that never had the dataset. It is deleted, with the mark `new-disk` and three kinds of doubt. Receipts stay, since they repeat an erasure that the operator forgets.

**Erased rows are counted,** because a report took an erasure for lost ridership. A list by version would grow with every nightly add that leaves such rows out. So the record has running totals, which each result copies, and two results tell what went between them. Days are kept only for an erasure of ten riders or more, since they would show when one person travelled.

**Tests.** `tests/cli/test_erased_marks.py`, `test_warm_against_fresh.py`, `test_drop_guards.py` and `tests/simulation/test_undone_erasures.py`.

## Cases that the manual leaves out

- An erased rider also leaves the dataset's `--where` and `--leave-out`. A later add may give the list with or without that rider. Results do not name the riders of a dataset's `--where`.
- `--exact-labels` holds only for the labels of its own list, so to lift the guard of an earlier erasure, list its label again. A UUID is erased in any spelling, and an id from a Parquet column of integers also as `700,021.00` or `1234 5678 0001`.
- A machine keeps a dataset's receipt also after `dataset delete`. After a restore, the cluster erases the receipts' labels again in a job of its own, and fits wait for that job even after `reopen`. Receipts of datasets that the backup lacks stay in `erasures` in the data directory, for the next restore.
