# Fetches had fixed time limits: too long for a paused node, and too short for a slow link

Status: fixed.
Cases: history-3, history-9, storage-11

**Found by** independent testing of clients' records and of saved state (model-run). Simulator seed 1005072591 had shown the first.

**How it showed.** A paused holder outside a job's share held it as `running` for minutes. A paused target held all repair for up to 300 s. On a slow link, 24 fetches shared the line, reached 120 s together, and none was kept.

**Cause.** One limit, of 120 s a fetch and 300 s a copy, stood for "the peer has stopped".

**Fix.** Neither has a limit now (`storage/fetching.py`). The transport knows a dead path and the holder its hung disk, so only a paused process needed a test: a greeting each second on the urgent connection. The next holder is asked when one goes unanswered for a second. A node makes four copies at a time, and goes on with them if the leader stops waiting. A job's repair starts over when the leader gives up one of its nodes, and after 10 s goes on beside the next job's. Running jobs go first.

**What would not do.** Asking the next holder after 2 s in any case fetches every large block twice or three times in a recovery. Fetching in pieces would show progress best, but a holder checks the whole file's checksum, and would have to keep it in memory between pieces.

**Test.** `tests/simulation/test_repair.py`. On real processes the paused node's files had their copies within 6 s, and the 24 shards took 214 s on a link that carries them in 170 s.

**Cost.** A fetch that takes over 120 s is also asked of the next holder, and may use up to three times its bytes.
