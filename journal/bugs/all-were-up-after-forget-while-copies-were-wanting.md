# After `forget` all nodes were `up` while files lacked their copies, and going by that lost a finished job

Status: fixed.
Cases: a later find

**Found by** independent testing of running jobs under faults (model-run).

**How it showed.** Three new machines joined over slow links. Each old one was then stopped, wiped and forgotten as soon as all nodes were `up`. Files were on one machine alone, and then on none.

**Cause.** The [earlier fix](a-wiped-machine-was-up-before-its-copies-were-back.md) tied `catching up` to a node's coming. A loss showed only as the lost node's row, which `forget` removes. A copy lost to damage showed nowhere until its repair had failed.

**Fix.** The leader knows that copies may be wanting from the moment that it gives a node up until every job has been counted whole since, and from any count that finds too few until the repair has ended. If no dead or new node stands for that, all nodes are `catching up`. So the documented test, that all are `up`, fails whatever the cause. Marking all nodes at every loss was simpler, but would hide which one is new. Notes name the jobs whose copies are being made, and ended jobs with a file that no running node has; those had no sign at all.

`forget` asks the running nodes for the files that the ledger places on the machine, and refuses if one is on none, unless given `--lose-files`. Other holders that are down are not believed, since they may have been wiped too. Blocks and a search's models do not count: a job makes them again, and may be waiting for just this `forget`.

**Test.** `tests/simulation/test_lacking_copies.py`; each failed before the fix. The case's script now finds three copies at each `up`, and exports.

**Cost.** All nodes are catching up for a moment while an audit adds a missing third copy. A copy that a disk drops silently is still missed only by the next audit, within two minutes.
