# On etcd 3.5.16, `status` advised a plain `resume` that lost converged jobs

Status: fixed.
Cases: a later find

**Found by** independent testing of the operator's tools (model-run), with Debian 13's etcd.

**How it showed.** A host had once been replaced, or the ledger resumed. Later one host was off while a job converged. Then the second was off and the third empty. `resume` asked for no `--lose-history`, and the job was gone. With 3.4.23 it is refused.

**Cause.** Whether the hosts that answer are enough witnesses is judged by the number of voters in the heir's database. That etcd never writes a learner's promotion to its `members` bucket. After two resumptions, all three voters were listed there as learners.

**Fix.** Release 3.5 also stores Raft's own configuration, as `confState`. A member counts as a voter if either says so. None is ever demoted, so a stale entry of either kind does no harm.

| Other ways | Why not |
|---|---|
| Count every learner as a voter | An heir that serves alone, while the first host joins it, would not be seen to serve |
| Store the count from `member/list` | It would lag behind the log, and be missing after an upgrade |

**Test.** `a_promotion_counts_that_only_rafts_configuration_shows` in `tests/cluster/test_etcd_database.py`, on a small database with the values that 3.5.16 writes, since CI has 3.4.
On the real 3.5.16 the tester's case is now refused and keeps its job, and the count was right after a replacement, a power cut and two resumptions.

**Cost.** None.

**Untraced.** Before the fix, `a_host_that_missed_two_restarts_makes_a_majority_again` failed once on 3.5.16, under load, and its assertion was not kept. Its log showed a promotion that etcd refused, which the same stale flag caused.
With the fix it passed 12 times of 12 there, under load.
