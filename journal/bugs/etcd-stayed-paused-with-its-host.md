# etcd stayed paused while its `node` was paused too

Status: fixed.
Cases: none

**Found by** independent testing of the ledger's waits (model-run). A host [pauses its member](a-ledger-host-that-loses-large-packets-stops-the-ledger.md) for 3 s. If `node` alone got SIGSTOP meanwhile, etcd stayed stopped until it went on. `e85b66e` pauses no member.

**Cause.** Only `node` ended the pause.

**Fix.** It first starts a small process that wakes etcd after 4 s, and ends that once it has woken etcd itself.

**Test.** `tests/cluster/test_paused_member.py`. With real machines, etcd ran 15 s after its `node` was stopped.
