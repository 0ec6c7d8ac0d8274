# One job's slow write to the ledger showed every job as stalled, and the leader resigned

Status: fixed.
Cases: `large_write`

**Found by** independent testing of the fix (model-run). It was a regression of [showing lost writes](a-fault-on-full-links-shows-late.md).

**How it showed.** The link into a lone ledger host had 2 to 4 Mbit/s, and a job of 15,000 files was submitted beside a fit. The fit said `stalled: the nodes cannot reach the ledger` for up to 15 s in 4 runs of 4, and the leader gave up the lead in 3.

**Cause.** The oldest write under way counted for all jobs, whatever its key and its size.

**Fix.** A job's own keys count for that job alone. No write is overdue while 10 kB/s would explain it, which changes no stall below 40 kB. A list of files above 25 kB never costs the lead.
Resigning only if no other write has landed was weighed, but a fit in its search can write nothing for 20 s.

**Test.** The last in `tests/simulation/test_late_stalls.py`. On real processes there was no stall and no resignation at 2 and 4 Mbit/s.

**Cost.** A large value that really is lost shows later: after 40 s for 400 kB. If it is a list of files, the leader gives way only once it loses another write too. The ledger's client reports no progress, so it cannot tell such a loss from a thin link.
