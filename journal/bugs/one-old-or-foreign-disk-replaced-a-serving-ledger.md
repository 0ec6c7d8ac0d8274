# One old or foreign disk replaced a serving ledger

Status: fixed. Cases: operator-3a, operator-3b, operator-3c, restore-3.

Found by independent testing of the operator's tools (model-run). The case with a wrong clock came from testing of backup and restore. One host started on a trial cluster's directory, or on its own disk that had once resumed alone, and the two serving members set their logs aside with no command.

**Cause.** A generation was a number from the client's clock, and any higher one won. Nothing said which ledger a log belonged to.

**Fix.** `lines.py`. A log's ledger is etcd's cluster id, which old directories have too. Its line is the list of resumptions that led to it, each a random token with how far the logs then went.
A line replaces its ancestor only if that has committed nothing beyond, or most hosts have joined it. Anything else is a fork, where nothing starts until the operator has stopped one side.
A line in which most hosts vote yields to nobody. Another cluster's log is never touched. [The options](../ledger-lines.md) are recorded apart.

**The same mistake elsewhere.** A restore of all hosts forks a line with no resumption, so a disk from before it could return with the higher term. Each start now draws a *life*, hosts note each other's,
and a disk does not count if most hosts have seen a life that it lacks. They note it within about two seconds of the start; a disk that is swapped sooner passes this check.

**Tests.** `tests/cluster/test_ledger_disks.py`: `another_clusters_disk...`, `a_serving_majority_does_not_yield...`, `at_a_fork...`, `a_disk_from_before_a_restore...`. `test_restart_stories.py` tells 1,500 seeded stories each of three and five hosts,
and fails if the ledger's id, the flaw or the committed entry is hidden from the rules. It does not model lives. `tests/upgrade/test_resumed_ledgers.py` starts on a ledger that b34adea resumed.

**The fix's own bug.** A second independent tester (model-run) restored two hosts from a cold backup, beside a third that had been replaced since. The third had the newest log, but was called superseded, and the only advice lost a converged job.
b34adea got that right. The rule took any unknown life for a later one, but an empty directory began with no lives, as did a log set aside, and only 64 were kept.
Now members that vote together tell each other of all lives, and forget none, so a new disk knows its host's past. Numbering the lives, or dating them by the log, would bound the list,
but lets a disk from before a restore pass if it joined after the backup. Both were reasoned, not built. `two_restored_hosts_yield...` fails without this.

**Cost.** Each start of a ledger host adds 19 bytes to every host's `standing.json` and reports. `standing.json` has format 2; format 1 is read. After `--lose-history`, a power cut before the absent hosts have rejoined needs the operator once more.
