# No stall showed while the ledger had no majority

Status: fixed.
Cases: none; the project's records had it from the long fault tests, where it took 10.4 s

**Cause.** A client reads the job's record before it says anything, and that read is repeated for 30 s. Meanwhile `wait` and `fit` went on showing `running`, and overran a shorter `--stall-timeout`.

**Fix.** A waiting client whose look at the job is 4 s old reports the last status as `stalled`, several times a second, and keeps to its timeout. The read goes on, so a ledger that is only slow still answers.

**A single `status`** has no earlier answer to go by, and said nothing for 30 s. Now any call to the ledger that has waited 2.5 s tells the client's `on_stall`, and goes on waiting. `status` and `jobs` print `stalled, no answer from the ledger` at once, and then answer if the ledger does within 30 s. The limit is not 4 s, since the status of a cluster may first spend 2 s on a silent leader.

| Not taken | Why |
|---|---|
| Return a `stalled` status | Its version would be null or a member's own copy, so older than another reader has seen. A job that has ended would show as stalled. |
| Fail after 5 s | Nothing tells a loaded ledger from one without a majority, and a script would fail in every restart of the ledger. |

**The checkers had been loosened for this bug.** The fault checker counted the 5 s from the return of the majority, and only for owners of a shard. It now also counts from the fault itself, includes the coordinator, and lets no call for the status pass 5 s without a word. The simulator allowed 8 s, and now allows 5. One long run under the restored rule (8 machines, seed 1) broke nothing: stalls showed within 3.6 s, and a silent ledger within 2.5 s.

**Test.** `tests/simulation/test_stalls_in_time.py` holds a client to the 5 s in virtual time, with an owner, the coordinator or all nodes killed, paused or without power, with and without the ledger. `tests/cli/test_status_without_the_ledger.py` runs the command beside paused etcd members. `tests/cli/test_silent_ledger.py` covers `wait`.

**Cost.** A ledger that is only slow is shown as a stall too. That fails nothing.
