# Rows inside a declared outage were counted twice

Status: fixed.

**Found by** independent testing (model-run) against a dense NumPy reference by the minute, before `--unknown` was released. `verify` agreed with the wrong fits, since it leaves out dark rows by the same code.

| Input | What happened | Fix |
|---|---|---|
| Rows inside ranges that are not whole quarters of an hour | The weight went by the second and the rows by the quarter. A station declared dark from :05 to :55 of every hour came out 3.0 times too high. | Rows go by their second. Now 0.99. |
| Hourly counts, fitted by weekday | An hour's count was left out if only its first quarter was dark | A row at a round time goes only if all is dark that it may stand for |
| Two ranges that meet within an hour | The rows of its first quarter stayed, in a cell of weight 0 | Ranges are followed from one to the next |
| A dataset fitted with `--since` and `--until`, and no mode of time | No dark row was left out, and the weights ignored `--where`, `--closed` and `--day-starts` | The stored times are read |
| An outage given with a zone, and taken back by the local clock | It stayed | Starts are compared by the local clock |

Tests: `tests/tensor/test_unknown_lists.py` and `tests/cli/test_unknown.py`.
