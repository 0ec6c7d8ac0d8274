# An erasure ended while a stopped machine had the rows

Status: fixed.

**Found by** independent testing of SIGTERM's handover (model-run).

**How it showed.** A machine was stopped with SIGTERM for over 5 minutes, as for a repair. `dataset show` then called an erasure done, although that disk still had the rider's rows.

**Cause.** An erasure waits for the machines of the roster. Until then only `cluster forget` took one out, which is the operator's word that its disk is gone. The leader now did so too, and cannot know that.

**Fix.** If there is a dataset, the roster keeps one node of such a machine as `unwiped`. Only erasures and deletions wait for it, until it returns or the operator forgets it.
Keeping the machine itself would have kept its place in the triples. Having it wipe its files would make every restart copy them.

**Tests.** `an_erasure_is_pending_on_a_machine_that_has_left` in `tests/simulation/test_leaving.py`.

**Cost.** After an erasure, each reclaimed machine needs a `cluster forget`. Until then it takes the room of one node in the roster.
