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

## In turns with the two commands

`658246e6` then ran in turns with `fe49e0b7`, on the same kind of machine and the same data. Each run loaded the eight weeks afresh, fitted them cold and refreshed once. The rows are in the order in which they ran.

| Refresh, s | Whole | List | Shuffle | Write | Save and list | Open | Build | Search | Train | Save | Export | Outside the phases | Exchanges | Fit |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| `fe49e0b7`, run 1 | 19.81 | 0.22 | 2.40 | 2.58 | 0.10 | 3.39 | 0.68 | 1.19 | 5.85 | 0.65 | 1.21 | 1.54 | 7 | 0.30882 |
| `658246e6`, run 1 | 15.88 | 0.21 | 1.93 | 1.32 | 0.24 | 2.51 | 0.69 | 0.75 | 4.42 | 1.04 | 2.02 | 0.75 | 5 | 0.30857 |
| `fe49e0b7`, run 2 | 18.58 | 0.20 | 2.03 | 2.42 | 0.07 | 3.32 | 0.64 | 1.11 | 5.35 | 0.62 | 1.07 | 1.75 | 7 | 0.30882 |
| `658246e6`, run 2 | 15.42 | 0.19 | 1.95 | 1.32 | 0.21 | 2.43 | 0.66 | 0.47 | 4.89 | 1.66 | 0.92 | 0.72 | 7 | 0.30882 |
| `fe49e0b7`, run 3 | 18.78 | 0.21 | 2.16 | 2.30 | 0.08 | 3.18 | 0.68 | 1.23 | 5.37 | 0.63 | 1.07 | 1.87 | 7 | 0.30882 |
| `658246e6`, run 3 | 14.82 | 0.22 | 2.10 | 1.27 | 0.24 | 2.43 | 0.69 | 0.76 | 4.90 | 0.64 | 0.79 | 0.78 | 5 | 0.30857 |

| Cold fit, s | Whole | List | Open | Build | Search | Train | Save | Export | Outside the phases | Exchanges | Fit |
|---|---|---|---|---|---|---|---|---|---|---|---|
| `fe49e0b7`, run 1 | 18.96 | 0.10 | 5.24 | 0.70 | 2.56 | 8.09 | 0.62 | 0.92 | 0.73 | 7 | 0.30873 |
| `658246e6`, run 1 | 13.16 | 0.04 | 2.21 | 0.60 | 1.76 | 6.70 | 0.53 | 0.75 | 0.57 | 7 | 0.30852 |
| `fe49e0b7`, run 2 | 14.95 | 0.04 | 3.21 | 0.58 | 1.96 | 7.12 | 0.61 | 0.80 | 0.63 | 7 | 0.30873 |
| `658246e6`, run 2 | 13.22 | 0.06 | 2.57 | 0.65 | 1.63 | 6.43 | 0.59 | 0.73 | 0.56 | 7 | 0.30874 |
| `fe49e0b7`, run 3 | 15.53 | 0.04 | 3.19 | 0.66 | 2.16 | 7.32 | 0.65 | 0.87 | 0.64 | 7 | 0.30873 |
| `658246e6`, run 3 | 13.43 | 0.05 | 2.40 | 0.67 | 1.76 | 6.58 | 0.56 | 0.82 | 0.59 | 7 | 0.30852 |

The medians' ratios are 0.82 for the refresh and 0.85 for the cold fit, where the aims are a third and 0.6. Writing gained 1.1 s, the time outside the phases 1.0, opening 0.9, and the search and training about 0.5 each. Training alone still takes 4.9 s of the 6.3 that the aim allows.
Saving and exporting took 1.4 to 3.1 s against 1.7 to 1.9, so the stalls remain. Two of the three refreshes at `658246e6` ended after five exchanges, with a fit 0.08% lower.

The processors waited 290 s in all for their host during the first run of `fe49e0b7`, 49 s during the last of `658246e6`, and under 7 s in the others. The questions were asked once, in each commit's first run, so that wait may flatter their ratios.

| Question, s (load, fit, export) | `fe49e0b7` | `658246e6` | Fit at each |
|---|---|---|---|
| The window | 16.48 (4.3, 10.4, 0.9) | 12.80 (3.0, 8.5, 0.7) | 0.3087, 0.3087 |
| Then at rank 16 | 9.11 (0.8, 6.8, 0.8) | 10.31 (2.9, 6.0, 0.7) | 0.2639, 0.2639 |
| Weekends | 10.24 (4.1, 4.8, 0.6) | 7.67 (2.7, 3.9, 0.5) | 0.2894, 0.2893 |
| Students | 9.84 (4.7, 4.0, 0.4) | 6.75 (2.3, 3.4, 0.4) | 0.2312, 0.2309 |
| Two weeks by fare | 10.27 (7.4, 2.2, 0.0) | 5.54 (2.0, 2.7, 0.3) | 0.6342, 0.6345 |
| Eight weeks by date | 32.32 (29.3, 2.3, 0.0) | 4.97 (2.3, 1.9, 0.2) | 0.8619, 0.8617 |
| One week | 8.09 (0.9, 6.1, 0.4) | 7.26 (0.9, 5.4, 0.4) | 0.2731, 0.2730 |

The second fit of the window became slower. `fe49e0b7` loaded it in 0.8 s after the first, and `658246e6` took as long as the first time. The cause was not looked for.

## Tests

`tests/simulation/test_refresh.py` cuts the power of the leader or a holder, or cancels the job, in eleven phases. `tests/faults/test_refresh.py` kills a real client, leader or holder at seven points. Each then repeats the refresh. The simulator's seeds from 200,000,000 refresh under random faults.

Those seeds found one bug. After a loss, the fit resumed the drafts that its own add had left on a node, and the node crashed. The fit's drafts now have another number.
