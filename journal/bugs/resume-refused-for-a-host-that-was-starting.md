# `resume` refused at once for a host that was just starting

Status: fixed.
Cases: none

**Found by** a test that failed now and then under load. The refusal even listed the host as `ready`, since its text came from a later look.

**Cause.** The first look that lacked a host ended the command.

**Fix.** It refuses only after 10 s. That test now also waits until all hosts answer, since a start may take longer.

**Test.** `tests/cluster/test_ledger_seats.py`: `resume_does_not_refuse...`.

**Cost.** A refusal comes 10 s later.
