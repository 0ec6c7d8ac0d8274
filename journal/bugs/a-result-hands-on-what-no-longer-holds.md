# A result handed on an outage that had ended

Status: fixed.
Cases: erasures-5

**Found by** independent testing of [the fix to inherited options](options-forgot-where-they-came-from.md) (model-run), with [a cleaned export that was refused](a-cleaned-export-was-refused.md).

**How it showed.** A fit's `--unknown` opens an outage. An add ends it, and a drop passes that end before any warm start has seen it. The next warm start had 5,235 of 6,000 taps, with status 0. e85b66e does the same, also without the drop.

**Cause.** The drop prunes the dataset's word, so the result's row has no rival.

**Fix.** A drop marks each pruned outage in a sieve of 16,384 bits, by its start and labels. An inherited outage that reaches into the kept days, of which the dataset says nothing, and whose bit is set, is refused. The user gives its end to the command, or gives the open outage to the dataset, and is not asked again.

| Other options, which were only reasoned about | Why not |
|---|---|
| Keep a digest of each pruned outage | It would need no refusal, but grows with the dataset's history, which is [why they are pruned](outages-filled-the-ledger.md) |
| Prune one change later | An add and then a drop defeat it |
| Let an open row go once its start is dropped | A station that has closed for good is forgotten |
| Refuse an inherited outage that has rows after the dropped days | It does nothing for a weight above 0 |

**Cost.** Up to 3 kB of the dataset's record. After some tens of thousands of pruned outages the sieve is full, and any closure that only a fit declared is asked about once.

**Tests.** `tests/cli/test_results_on_changed_datasets.py`. The expected failure wanted the right total unasked. It now takes the refusal and follows its advice, as does a copy of the case's script.
