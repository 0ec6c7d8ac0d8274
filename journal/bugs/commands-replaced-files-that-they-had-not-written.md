# Commands replaced a user's files, opened a private folder, or kept the dates that were to be left out

Status: fixed.
Cases: clients-21, restore-11, storage-16

Found by independent testing of the clients, of restores and of storage (all model-run).

| Bug | Cause | Fix |
|---|---|---|
| `trace --out` replaced any file, even the job's input | It wrote directly | It goes through `write_whole`, and replaces only a trace. A pipe or a terminal is still written to. |
| `--overwrite` deleted a user's `previous/card.parquet` in a cold result | Files were judged by their names alone | A file is the result's own only if its `result.json` says that the export wrote such a file: a warm start, a mode that is neither omitted nor the long one |
| An export into a folder of mode 700 left one of 755 | The draft replaced the folder | The draft, and the hidden folder around it, take the folder's group, mode and access lists before any row is written. So does a file that replaces another. |
| A power cut after `report` left a draft that blocked every `--overwrite` | The draft counted as a stranger's, and the folder was not synced | Both mended |
| `strip --omit-mode date` kept the dates | `dates` and the warm start's are that mode's labels | They go with the mode |

**Tests.** `tests/client/test_own_files.py`, and `test_a_trace_replaces_only_a_trace`.

**Cost.** Nodes of another user cannot write into a private folder's draft, so its parts travel through the client.
