# A wiped machine was `up` before its copies were back, so replacing the next one lost jobs

Status: fixed.
Cases: t3-1

**Found by** independent testing of the operator's tools (model-run).

**How it showed.** Three machines were each given an empty data directory in turn. Each was `up` after about 7 s, with at most 5% of its files back. 14 of 20 jobs were lost.

**Cause.** Only a drain ever told the operator that copies were whole. The manual now [asks for one](hosts-replaced-in-turn-lost-jobs.md), but a disk that has died cannot be drained first.

**Fix.** A node is `catching up`, and not `up`, until every job's files have been counted in a generation of the membership that includes it, and have had all their copies. A new leader knows nothing of that, and it is often the leader that was replaced, so it begins with all nodes catching up. A file with no copy left holds up nobody. If copies cannot be made, `status` names the job.

`alive` in the JSON stays what it was, since such a node does work and serve. So a script must also wait for `catching_up` to be false. The case's script went by `alive`; a copy of it reads the word `up` from `status`, which is the sign that the find names.

**Test.** `machines_that_are_wiped_in_turn_as_soon_as_all_are_up_lose_nothing` and `a_node_that_cannot_catch_up_says_for_which_job` in `tests/simulation/test_repair.py`.
