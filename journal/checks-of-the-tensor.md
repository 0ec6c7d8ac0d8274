# Checking a tensor while it is made

## The problem

A block of a dataset comes from one of three loaders, and a range has three inner paths. At 94699a4e each wrote its own receipt. With a file left out on purpose, a model-run review had an add confirm 72,000 rows, a fit find 62,738, and `verify` pass. Two real bugs kept the total right and put rows at other labels ([two modes of one column](bugs/two-modes-of-one-column-collapsed.md), [wrapped cells](bugs/a-sum-of-counted-cells-had-no-bound.md)), so counting rows would not have been enough.

## The checks

None adds a message, and no option turns one off. Each raises `FailedCheck`. In a job that ends the epoch, and the third fails the job. A query, an export and `verify` fail at once.

| Step | What must agree | Where |
|---|---|---|
| A change | The rows before and those read, with the rows after and those superseded, erased and dropped. Each is counted where it happens. | `next_version.py` |
| | No day loses more rows than it had. | `write_steps.py` |
| | Each week's rows in the record, with those that count in its files | `core/row_counts.py` |
| Any pass over a dataset | The rows scanned and those that count, with the files' entries in the record. The period has at least the record's rows. | `core/row_counts.py` |
| A block | Its finished entries by label, with the margins that the fit will use. For the weekly fit these come from the files' stored sums. | `audit/checksums.py` |
| A load | The rows read, with the tensor's and those left out, also for files | `load/checks.py` |
| | The tensor's totals by label, with the stored rows' | |
| | Without filters, the tensor's rows with the record's for exactly that period | |
| A margin of a dataset | Its totals by label, with the stored rows' | `query/margins.py` |
| An export | Each table of sums, in total and by label, with the tensor | `exported_sums.py` |

A file's entry in the record gained the number of its rows that do not count. The writer takes it from the packed column, and not from the books that it is held against.

## Totals by label

| Option | Verdict |
|---|---|
| Compare a block's sums with its margins | Not enough. In the collapsed mode both were wrong alike, and on the quickest path the margins are read from the sums. |
| Compare with the files' stored sums | Not enough. Small files have none, and they serve no filter and no value. |
| Send each mode's totals to the coordinator | 12,000 numbers from each of 512 blocks, and a merge by label on the leader |
| **One number for each mode** | Chosen. It is the sum of each label's total times a weight from its hash, so it adds up over files, relays and blocks inside the replies that there are. |

The weights have 16 bits. Sums of counts are then exact in float64 up to 137 billion rows, so one row in 5 billion at another label shows, unless the two labels have one weight, which has a chance of 1 in 65,536. With a column of values the tolerance is 1e-7 of the magnitudes, which is the worst rounding of a billion values that are added one by one.

The stored side is counted by `Auditor`, in a native loop of its own over the packed columns. It shares with the loaders only the window's lists and its verdict on which rows are wanted. Those are held against the files' reader by `tests/tensor/test_dataset_paths.py`.

## What is not checked

- The long column, and modes that are pairs, by label. Their rows are counted. The quickest path never unpacks the cards in Python, and hashing them again would cost more than all the other checks.
- A fit of files by label, between the reader and the block. It has one path, whose receipts and rows are checked.
- Under a binary loss the entries are 1, so the stored rows are held against the block's sums, which lack the modes of time.
- Files of an earlier release do not say how many of their rows count. They give bounds until they are rewritten or dropped. The rows scanned and the period's rows are exact for them too.
- When a dataset's days change to another column, the rows that have a date in only one of the two are still a remainder.
- `libraries.call` cannot tell outputs from inputs. It raises if native code has changed a copy that it made of a strided array. A write to a read-only array would take a digest of every block in every call to find, so that is not checked.

## Cost

`benchmarks/refresh.py --key --riders 400000` has 54 million rows in its window, on four cores of a busy machine. Whole runs differ by more than the checks cost, so a copy of the source timed the checks' own functions by their threads' clocks.

| | First version | Now |
|---|---|---|
| Counting the stored rows | 133 and 148 ms | 114 to 119 ms |
| The blocks' entries | 158 and 161 ms | 96 to 106 ms |
| All other checks | 5 ms | 5 ms |
| Share of a refresh of 4.2 to 4.9 s, on four nodes | 1.5 to 1.8% | 1.2 to 1.3% |

The gain came from reading a weight straight from a strided index, without a gather, and from keeping a table of up to 16 labels in a vector. A question that is answered by counting cells pays the same 2 ns a row, which is a larger share of it; that was not timed. Nothing was run at full size. A file's entry in the record is two to four bytes longer.

No fast path was deleted. `tests/tensor/test_dataset_paths.py` forces each within a few seconds, and their gains were not measured again.

**False alarms.** The testers' random checkers ran on the checks for about 11 minutes: 140 pairs of fits of a dataset and its files, 227 fits among 125 adds, 72 refreshes, 28 erasures, 30 drops and 11 unloads, and 39 stories of corrections. No check failed.

## With the fixes taken out

With the two old lines put back into a copy of the source, the testers' cases no longer end as a result. analyst-1 fails in all three forms, with a value, a binary loss and six modes: "the checksum by station of a block should be 4,341,442.40, and not 2,077,926.20". limits-1a fails after three epochs with "the checksum by origin of the tensor should be 961.58, and not 958.56", and the question of limits-1b ends with status 1.

## What they found

The first run of the tests with the checks on found [superseded rows that were reported as dropped](bugs/superseded-copies-were-reported-as-dropped.md). My first count of dropped rows was wrong too: an add without a key counts an incomplete row as unsent, and sends it all the same.

`tests/simulation/test_checks.py` plants a bug for each check. Seven older planted bugs, which only the simulator's checker used to catch, are now caught by the product itself. Their tests run twice, so that the checker's catch is still tested.
