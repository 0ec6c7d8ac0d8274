# Each comparison judged for itself whether two periods were read alike

Status: fixed.
Cases: none

**Found by** independent testing of the analysts' figures (model-run).

| How it showed | Cause |
|---|---|
| Baselines with `station!=S03` gave six false anomalies. | `anomalies` never looked at a baseline's filters. |
| `anomalies --where ''` after `fare=student` listed every day. | It tested only for narrowing. |
| A later dataset had other filters than the result's (found by a seeded test). | The client never learned them. |
| A filter lifted in a warm start from a stripped copy was +30%. | A missing digest counted as equal. |
| A new `--key` or `--drop-incomplete` was -7% or -10%. | They were not compared. |

**Fix.** `client/results/readings.py` says how a period was read, for the report, `track` and `anomalies`. The last has the rows too, so it tries each differing list on the other period, and refuses only one that matters. `--read-alike` overrules that.
A stripped copy keeps each list's size. A digest would let the list be guessed.

**Later.** [Three more cases](readings-that-still-pass-as-alike.md).

**Cost.** One more pass over an input for each differing list.

**Test.** `tests/cli/test_read_alike.py`. It also covers a lone `Path` or `Result` as `baselines`, which raised a `TypeError`.
