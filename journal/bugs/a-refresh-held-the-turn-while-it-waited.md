# A refresh that waited for a change kept that change waiting

**Found** by a model-run test of 94699a4e: cases operator-1a, 1b and 2.

| How it showed | Cause |
|---|---|
| After a restore, a refresh waited for `dataset reopen`, and that for the refresh. With a refresh in the backup, the cluster's own repeat of an erasure waited too, and no job said `stalled`. | The leader held the refresh back as a reader, and `change_ahead` counted it as the first change in line. |
| On nearly full disks, a refresh stalled for room and blocked the drop that would make some. | The rule that fails such a change looked at `view.spec`, which was the fit's by then, and at the text of ENOSPC, which this stall lacks. |

**The fix.** `change_ahead` asks the leader whether it holds a job back, and passes over one that it does. A stall for room has a type, `NoRoom`, and fails any job whose record still has a change. A refresh whose fit is loaded is left alone, since its add commits by itself.

**Not chosen.** Passing over refreshes while the dataset is unconfirmed misses one that waits for a repeated erasure after `reopen`. A set of the jobs at the gate would be stale for a second after `reopen`, in which a later add could overtake.

**Tests.** `tests/simulation/test_turns.py` has 24 seeded mixes of refreshes, restores and tight disks. `checkers/turns.py` is an operator who does only what a stall says, and complains if nothing ends. Six seeds failed so before the fix.
