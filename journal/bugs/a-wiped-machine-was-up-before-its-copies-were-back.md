# A wiped machine was `up` before its copies were back, so replacing the next one lost jobs

Status: fixed.
Cases: a later find

**Found by** independent testing of the operator's tools (model-run).

**How it showed.** Three machines were each given an empty data directory in turn. Each was `up` after about 7 s, with at most 5% of its files back. 14 of 20 jobs were lost.

**Cause.** Only a drain ever told the operator that copies were whole. The manual now [asks for one](hosts-replaced-in-turn-lost-jobs.md), but a disk that has died cannot be drained first.

**Fix.** A node is `catching up`, and not `up`, until every job's files have been counted in a generation of the membership that includes it, and have had all their copies. A new leader knows nothing of that, and it is often the leader that was replaced, so it begins with all nodes catching up. A file with no copy left holds up nobody. If copies cannot be made, `status` names the job.

`alive` in the JSON stays what it was, since such a node does work and serve. So a script must also wait for `catching_up` to be false. The case's script went by `alive`; a copy of it reads the word `up` from `status`, which is the sign that the find names.

**Test.** `machines_that_are_wiped_in_turn_as_soon_as_all_are_up_lose_nothing` and `a_node_that_cannot_catch_up_says_for_which_job` in `tests/simulation/test_repair.py`.

## The fix was broken, and mended

Independent testing of this fix (model-run) found two more ways to be `up` too soon.

**During an upload.** A record names its uploads only when all are sent, and one without files counted as whole. Three machines were wiped in turn during one upload; `submit` succeeded, and no disk had its first pieces. Now a node that starts during an upload is catching up until that has ended and its files have their copies. The client tells the leader of the job before it sends anything, since the leader's own scan may come 5 s later. The case's script kept its client paused until all were up, which now never comes; a copy of it resumes the client after 40 s without `up`.

**After `drain --undo`.** On three machines, the count made during the drain asked for two copies, and still stood for the empty replacement. An undo now counts as the node's coming.

**Test.** `wiped_in_turn_when_all_are_up_lose_no_upload` and `a_replacement_whose_drain_is_undone` in `tests/simulation/test_replacing_machines.py`.

**Cost.** An upload whose client has died keeps such a node catching up until the job is deleted, by the leader or by hand. An upload takes one more request.
