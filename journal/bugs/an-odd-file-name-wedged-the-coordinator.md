# A refusal that quoted a name which is not UTF-8 wedged the job

Status: fixed.
Cases: design-4

**Found by** a review of the design (model-run).

**How it showed.** With the file on the leader's own disk, the job stayed `queued` with a new epoch every second, and no log had an error. On any other machine it failed at once with status 2.

**Cause.** Exceptions became refusals in three places: the server, the simulator, and a node's call to itself. Only the server made the text encodable, so the ledger write of `failed` raised. The leader started the coordinator again without limit, and the log dropped the traceback for the same name. A call to oneself also let a handler's bug escape as itself, which could end the leader's process.

**Fix.** `core/refusals.py` serves all three. Reasons and events are made encodable where they are written, since the coordinator raises some itself. The log escapes such names. A job whose coordinator fails three times [fails](one-jobs-record-could-end-every-leader.md).

**Test.** `tests/simulation/test_refusals.py`, `tests/cluster/test_node_log.py`.
