# The last copies of a damaged file were deleted

Status: fixed.

**Found by** independent testing (model-run), before datasets were released.

**Cause.** A node deleted any copy that failed its checksum, so that the repair would see it missing. It could not know that another was sound. One flipped bit in each of three copies destroyed all three, and the only way on was to drop that week with all before it. A job's files were treated alike.

## The fix

No copy is deleted for its damage. A node lists it under a marked name, which costs no further message, and it counts as no copy. The leader has it written over from a sound one, or pieced together from all.

| Way to mend | Outcome |
|---|---|
| The majority of three, byte by byte | The first guess. It mends any number of places, but not two copies. |
| Each copy's bytes at each place where they differ, against the file's checksum | Next, for up to 10 places and 4,096 tries. It serves every kind of stored file. |
| The same for each part of a file of tiles, by its index | Used where the index can be had. Two copies with 20 flipped bits each are mended in the test. |
| Renaming a damaged copy, so that a restart remembers | Not built. A node that has forgotten is no worse than one that has not yet read its copy, and a spare is dropped only after the others were read. |

Sectors that cannot be read count as zeros. A fit still reads the sound parts of a file that cannot be mended.

## The way on

| Option | Outcome |
|---|---|
| Keep the file's sound tiles, and lose the rest | Rejected. Every fit would silently lack some riders. |
| Drop that one week for good | Rejected. The operator usually still has the input. |
| `dataset unload --week`, after which its files are read again for that week alone | Chosen. Each stored file's index already had the range of its input files, so the record learns them without reading anything. |

**Wrong guesses.** The first version kept only the week's rows from a file that was read again. The property test found a superseded row that came back: a void row has no date of its own, and had lain in that week.
The mending also waited for the two-minute audit. Now a stall that names one of a dataset's files makes its repair due.

**Limits.** Notes that cannot be mended stop all changes, though fits go on. A dataset without dates has no week to unload.

Tests: `test_piecing.py`, `damage_every_copy_...` in the simulator, `test_dataset_rereading.py`, and the unloads in `test_any_history_keeps_exactly_the_rows_that_count`.
