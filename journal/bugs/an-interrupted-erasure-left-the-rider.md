# After an interrupted `erase`, a second said "holds none of them"

Status: fixed. Cases: connectors-2a, connectors-2b, connectors-16, answers-12.

**Found by** independent testing of clients and connectors (model-run), and of an analyst's quarter.

| How it showed | Cause | Fix |
|---|---|---|
| The earlier parts stayed in S3. So did the earlier folder on disk, if the janitor was killed too. | `erase` read only the current result. | It also lists leftovers, removes them unread, and fails if any remain. |
| An open result in S3 went on giving the rider. On disk, `predict` did. | Only the local copy was checked, and `predict` checked nothing once it had its rows. | Each read asks for `result.json`. |
| A note of `--unknown` kept a card. | Events were not searched. | An event that quotes a listed label loses that text. |

Another host's draft may be in use, since shared drives need not pass locks. It is named, and the user deletes it.
Only quoted words of events count. Matching every word would take "3 of its rows" for card 3.

**Tests.** tests/cli/test_erase_beside_others.py. **Cost.** One request for each read of an open result in S3.
