# `cluster down` from outside a cluster's container killed other processes

Status: fixed. Cases: a later find.

Found by independent testing of the operator's tools (model-run). For 60 s it sent SIGKILL to the outer processes 7, 8 and 9.

**Cause.** It trusted the id that a node had written in its lock file, which is the id inside the container.

**Fix.** A process is signalled only if it has that lock file open. If none has, `down` says after 10 s where to run it.

**Test.** `tests/cluster/test_stopping.py`. **Cost.** On systems other than Linux the id is still trusted.
