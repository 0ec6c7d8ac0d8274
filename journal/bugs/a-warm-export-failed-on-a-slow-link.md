# A warm-started job could not be exported over a slow link

Status: fixed.
Cases: none; `slow_warm_export`, of the last test of running jobs

**Found by** independent testing of running jobs under faults (model-run). `b34adea` did not need these files.

**How it showed.** At 200 kbit/s the export ended with status 4, `no copy of the rows ... can be reached`, with every node up. It now ends with 0, after 215 s.

**Cause.** The client gave a whole file 30 s, whatever its size. The nodes' fetches had lost their limit, and this one was overlooked.

**Fix.** It has none either. The leader notices a paused holder, the network a dead path, and the holder its own hung disk.

**The same in uploads** (`slow_upload_never_ends`): a file had 600 s, so 158 MB at 4 Mbit/s were thrown away at 90%, twice. That limit is gone too.

**Tests.** `tests/simulation/test_slow_exports.py`, which has both.

**Cost.** A holder with a hung disk is left after its 60 s, and not after 30.
