# A ledger stopped with two of three hosts up, if one was lost just after a restart

Status: fixed.
Cases: `test_the_new_host_waits_until_those_that_serve_have_it_on_file`

Found by that test, which failed in two full runs. It was then judged wrong and given a wait. An independent reading of the tests (model-run) called that less strict, and was right: the wait is gone again.

**Cause,** by reading, and then staged. After all hosts have stopped, one with a shorter log may have to wait until the others serve, since its disk could be an old one. It had to see that for itself. If one of the two died before it looked, the other had no majority and so never served again, and the host waited for the dead one or for `cluster resume`.

**Fix.** A waiting host names its wait with a random word. A member notes the words that it has heard before it first confirms a read with a majority, and tells them in its report. A host without a flaw votes if a voter of its own line tells its word (`resuming.is_vouched_for`).
That is the same evidence as before, a majority without this host since it stopped voting, from another witness. If a host dies before any member has served, the ledger still waits, as it must.

**Tests.** `tests/cluster/test_vouched_hosts.py` holds a real host back until the other is killed; without the rule the ledger does not answer. Its 3,000 seeded stories with old disks never take the ledger back, and do if a word on an earlier wait counts.
At first those stories drew the moves of `test_restart_stories.py`. With three hosts they met the new rule once, and did not catch that planted bug.

**Cost.** Two short fields in a report.
