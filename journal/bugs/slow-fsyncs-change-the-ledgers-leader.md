# With fsyncs of 1.4 s, a command could use up its 30 s

Status: fixed.
Cases: cluster 28

**Found by** [independent testing](a-wrong-bit-in-one-database-split-the-ledger.md) (model-run).

**A wrong guess.** We had blamed elections, since such an fsync outlasts etcd's election timeout. With `strace` delaying every fsync of three members by 1.4 s, etcd kept one leader for the 150 s of a run. Each answer took seconds, and `submit` took 40 s.

**Cause.** The 30 s covered a whole call, however many answers that needs. A listing takes one for every 16 jobs, so on slow disks a long one could never end.
Also, a late write is repeated at the next member, which refuses it because of the first. If that refusal arrived first, the write counted as lost, and cost another round.

**Fix.** Every answered read renews an attempt's time (`ledger_patience.py`). A silent ledger still ends a command after 30 s, and so do attempts that keep failing.
After a refusal, the write's other attempts get as long again to answer. etcd's timeouts are unchanged.

**Test.** Five in `tests/cluster/test_ledger_waits.py`, with stand-in members in virtual time. Without the fix, a listing of 320 jobs fails, and a write that landed is called lost.

On the real programs with those fsyncs, `submit` took 40 s, and ten runs of `jobs` took 11 to 18 s. A small job converged after about 200 s.
That cluster had one job, and no command failed on it before the fix either. Slower disks, on which etcd may keep no leader, were not run.

**Cost.** A write that another has forestalled can take twice as long to fail, if it was late enough to be repeated.
