# An early interrupt left a job with neither its id nor advice, and a closed terminal gave status 1

Status: fixed.
Cases: clients-23

Found by independent testing of the clients (model-run).

**Causes.** The command learned the job's id from its first status. After a hangup the clean-up wrote to the terminal, and that error replaced the exit.

**Fix.** `submissions.py` notes the id before the ledger hears of it, so no moment is left in which the job exists and the command does not know it. Reporting it as soon as `submit` returns would have left the time until then.
`submit` gives the advice too. Standard error now drops what it cannot write. We first mended this in the signal's handler, and a later tester lost a fit to `2>/dev/full`, which needs no signal.

**Tests.** `tests/cli/test_interrupts.py`. The cost: an interrupt just before the ledger's write names a job that does not exist.
