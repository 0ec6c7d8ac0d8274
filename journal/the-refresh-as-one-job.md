# The refresh as one job

**Problem.** The weekly refresh was two commands. Each started an interpreter, listed and committed, and the fit waited while the add's files went to the disks. A schedule also had to work out its dates, and know what to repeat after a failure.

**Limit.** The fit needs the new week's rows at their owners, and nothing else of the add. Only the result has to wait for the disks.

## Options

| Option | Outcome |
|---|---|
| One command that submits two jobs | Saves a start. The fit still waits for the disks, and another change can come between the two. |
| A job whose record turns from an add into a fit at the commit | The fit still waits, and a job's kind would change under those who watch it. |
| One job, whose fit opens the version before it is committed | Built. |

The first epoch writes the version as any add does, but each node answers once its files are in memory, and saves them afterwards (`storage/late_saves.py`). The next epoch opens that version, and the leader commits it beside the fit (`changes/refresh.py`). Three rules keep D1 to D4:

- The commit waits for the load. So a period with an empty day is refused with nothing added and nothing dropped.
- No version of the model is saved before the add is confirmed, so there is no result without its rows.
- After a loss before the commit the job begins again, and then waits for its saves. That repeats an add, and spares a second kind of recovery.

A repeat finds its files added, makes no version, and replaces a result of the same dataset and period.

## What it gained

`benchmarks/refresh.py` with 16 million riders, on 32 vCPUs of an EPYC without AVX-512. The commits ran one after the other, since the disk had no room for both. `86922415` also has other changes, such as the stored layout, so the gain is not this one's alone.

| | Three refreshes, s | The add's write, s |
|---|---|---|
| `fe49e0b7`, two commands | 20.16, 19.78, 19.10 | 2.55 |
| `86922415`, one job | 18.58, 15.02, 16.49 | 1.25 |

That is 0.83 of the time, where the aim is a third. The phases at `86922415`, in seconds:

| Start | List | Shuffle | Write | Save and list | Open | Build | Search | Train | Save | Export |
|---|---|---|---|---|---|---|---|---|---|---|
| 0.8 | 0.2 | 1.96 | 1.25 | 0.24 | 2.4 | 0.65 | 0.45 | 5.05 | 0.56 | 1.4 |

On four nodes no wait between two phases was over 0.2 s. So what is left lies in the phases, and in [the command's start](start-up.md#a-client-of-a-running-cluster).

**Not explained.** Two of the three runs lost 1.4 and 3.2 s to stalls of the disk. The suspects are the frequent syncs in `files.write_temporary`, `ErasingRoom.adjust`, and deleting the dropped week. None was measured.

**Not built.** The old weeks are not opened while the new one is read. A block is built from all its weeks at once, and the new week's corrections can cancel rows of any of them. Both would also want the same processors. The gain was not measured.

## Tests

`tests/simulation/test_refresh.py` cuts the power of the leader or a holder, or cancels the job, in eleven phases. `tests/faults/test_refresh.py` kills a real client, leader or holder at seven points. Each then repeats the refresh. The simulator's seeds from 200,000,000 refresh under random faults.

Those seeds found one bug. After a loss, the fit resumed the drafts that its own add had left on a node, and the node crashed. The fit's drafts now have another number.
