# `status` said "safe to stop" of machines that jobs or the ledger still needed

Status: fixed.
Cases: history-1, storage-2, operator-1, operator-10, design-6, a later find

**Found by** four independent checks (model-run): of clients' records, saved state, the operator's tools and the design.

**How it showed.** Three drained machines were safe while they alone held a job's labels, or its latest version. So was a machine that an upload was writing to, one with the only copy of an input file, and the only ledger host. The other way round, one old job with a lost file kept an empty machine draining for ever, with no reason given.

**Cause.** "Safe" was one flag for the whole cluster: that a repair had once found every file whole. The drain itself then made the job save one more version in its old view.

**Fix.** `jobs/drains.py` works it out at each question, for each machine, and returns the reasons. Its rule is one of order: a count of a job's copies is believed only if it began after the job could last write to the machine. That is after the job's last view with it, after an upload that is older than the drain, and after an earlier leader's epoch is fenced. The count keeps who held the files, not a verdict, so a holder that is lost later makes the machine unsafe again at once. The client adds the ledger (`cluster/draining.py`), since only the hosts know who votes and a ledger host may run no node.

**What would not do.**
- The record's `holders` alone: they leave out third copies, and keep nodes that have lost theirs.
- "Every file in the record has been counted": a running job always has a newer version, so no drain would end.
- "No job is uploading or unlisted": a safe machine would turn unsafe at every submission. So the leader reads the ledger once after it learns of a drain, and only the jobs that it finds then are suspected without evidence. A client creates its record before it asks for nodes, which makes that enough.

**Test.** `tests/simulation/test_drains.py` destroys each machine at the moment it is called safe, and looks at the disks. `tests/cli/test_draining.py` has the ledger. `test_random_drains.py` drains a machine beside the random seeds; of 440 that were run once, 364 reached "safe", and none too soon.

**Cost.** A drain takes one more round of 2 s. A lone ledger host is never safe to stop. After a change of leader or a further drain, a safe machine shows as draining for some seconds.

## The fix was broken, and mended

Independent testing of this fix (model-run) paused the node of the only ledger host, which was drained. The JSON then had `safe_to_stop: true`. The ledger's check had left out nodes that were not alive, as if their machines had stopped, but a member votes without its node. Now it takes every drained host, and only the hosts' reports say who has stopped. Likewise, a dead node that was not drained no longer exempts its machine from the check. Test: `nor_is_it_while_its_node_is_given_up` in `tests/cli/test_draining.py`.

The same testing found a drain that [ended on damaged copies](a-damaged-copy-counts-until-it-is-read.md).
