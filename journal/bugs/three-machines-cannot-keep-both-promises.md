# A save waits for a slow holder, or has only two copies, where no other machine can step in

Status: what is left is a limit of any system, stated in [the promises](../../docs/promises.md#limits-of-any-system).

**Found by** a word diff of `docs/promises.md` against `e85b66e` (model-run). The page had gained two exceptions. They are gone from it again, and what they excused is this bug.

| Where | What happens | The promise that it breaks |
|---|---|---|
| The third of three machines is slow, or a second zone's only one | A loaded job's save waits, while training goes on. | A save goes round a slow holder. |
| Only two disks take files | Versions are committed on two machines. | A loaded job outlives any two machines. |

`logs` names the machine within 5 s. A further machine, in the second zone if there is one, ends both.

**Cause.** Take A, B and C, where C's link is slow or its disk full. A version that is committed now is only on A and B. If those are lost, P1 forbids any older version. So either the save waits, or the job does not outlive any two, and no fix can give both. `e85b66e` did not wait, and excepted that case from the second promise, which `6a687fa` had made without one. With a second zone's only machine, P1 itself asks for the wait, as it did in `e85b66e`.

**What was built.** The figures are from a loaded job on three simulated machines, over 30 s and three seeds. A slow disk takes 8 s on average for each call, and a slow link delays each file by 8 s.

| C | Code | Versions | Time with the latest on only two disks |
|---|---|---|---|
| Is sound | As it is | 23–24 | 0 |
| Has a slow disk | As it is | 0–1 | 0 |
| | A copy in C's memory counts | 13–14 | 92–97% |
| Has a slow link | Either | 3–4 | 0 |
| Has a full disk | As it is | 23–24 | 96–100% |
| | Only the final version is committed on two | 0–1 | 0 |

- **A copy in C's memory counts** (`experiments/third_copy_in_memory.patch`), since C could finish its write after A and B are lost. It does nothing for a slow link. And a hung disk looks like a slow one, so it counts copies that nobody can ever read: two tests of hung disks failed.
- **Only the final version is committed on two.** The job then saves nothing for as long as the disk is out, which breaks the promises of a save every two minutes and of going on beside a failed disk. Two tests of those failed, and the final version is still on two.
- **Stalling the job** was built earlier. The suite's seed 171 never ended.

**Tests.** The last two of `tests/simulation/test_slow_disks.py`.
