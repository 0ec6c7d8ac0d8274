# A result hands on what no longer holds

Status: open.
Cases: erasures-5; erasures-8 with files

**Found by** independent testing of [the fix to inherited options](options-forgot-where-they-came-from.md) (model-run).

**An ended outage is reopened.** A fit's `--unknown` opens an outage. An add ends it, and a drop passes that end before any warm start has seen it. The next warm start has 5,235 of 6,000 taps, with status 0 and a note that counts the rows. e85b66e does the same, also without the drop.
The drop prunes the dataset's word, so the result's row has no rival. The same happens to a row of a result of e85b66e whose end was brought forward. Giving the ended outage to the warm start mends it for good.

These were only reasoned about:

| Option | Why not |
|---|---|
| Keep a digest of each pruned outage | It grows with the dataset's history, which is [why they are pruned](outages-filled-the-ledger.md) |
| Prune one change later | An add and then a drop defeat it |
| Let an open row go once its start is dropped | A station that has closed for good is forgotten |
| Refuse an inherited open outage that has rows after the dropped days | The likeliest. It needs the dark rows counted by origin, and does nothing for a weight above 0. |

**A cleaned export is refused.** A dataset's filters hold for later files, so those need the filters' columns. A warm start can say `--where ''`, but `assign`, `score` and `anomalies` have no such option. e85b66e read such files, since it forgot the filters. Passing over a filter whose column is missing would be a guess that the file was cleaned.

**Tests.** The expected failures in `tests/cli/test_results_on_changed_datasets.py`.
