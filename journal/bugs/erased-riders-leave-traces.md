# An erased rider left traces

Status: fixed, but for the ledger's own log after an upgrade, and a result's sums.
Cases: K26, K30, K31, K32

**Found by** a model's reading of 94699a4e and its manual, and as leads of the model-run tests of its fixes.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A label that an earlier release logged stayed in `node.log`, while `dataset show` said "erasure: complete" (K30). | The upgrade left the logs. | A node empties a log that lacks this release's mark. That also loses the clean logs of 94699a4e, once. | `tests/upgrade/test_earlier_logs.py` |
| `file-123.csv` reached the ledger (K31). | Any of 15 words made a number a counter. | Only those that say what is counted do: times, `part` and `table`. Other names cost a job its file of lists. | `tests/cluster/test_bare_paths.py` |
| A result kept `700022 refund.csv` among its inputs (K26), and a dataset kept `card700021.csv`. | `erase` looked only at folders such as `card=1`, and a word ran through its digits. | Both use one function, in which a number after letters is a word too. | `test_an_id_that_is_glued_to_letters_leaves_the_nodes_and_a_result` |
| A warm start that was sent before an erasure and ran after it exported the rider in `previous/`. | Its rows were sifted only at the submission. | The export sifts its rows and earlier sums again, if an erasure came between. That is one more read of the ledger for a refresh, beside its fit. | `test_a_warm_start_that_waited_through_an_erasure_exports_no_earlier_row_of_the_rider` |
| An add that was refused after an erasure quoted the rider's row, and `dataset show` did not list it. | Only earlier changes were listed, though the feed's files still have the rider. | Every change with a quote is listed. | `test_a_refusal_after_an_erasure_is_listed_since_it_may_quote_the_rider` |

**Open: a result's sums (K32).** `erase` leaves the rider's taps in them, without a name. A result [has no rows to subtract](a-stripped-copy-showed-one-rider.md). I tried removing the sums: one line, with which the expected failure and 132 other tests of erasures passed. I took it back. The sums are all that `changes` and the next warm start compare with, and they cannot be made again once the dataset has dropped those weeks. So each routine erasure would end the comparisons of every kept result. Nor would the taps be gone, since a Poisson fit's factors have each station's and hour's total too. Only a new fit is without them. `tests/cli/test_open_traces.py` is expected to fail.

**Open: the ledger's log (K30).** Labels that a release before 94699a4e wrote stay in etcd's log or SQLite's free pages until those are reused. Each etcd member would have to join anew. That was not tried, and no test shows it.

**No bugs, on reading.** A fit that had loaded before a backup goes on after the restore, but reads nothing, and is listed once the erasure is repeated. A filter's labels in the ledger are those of ten riders or more.
