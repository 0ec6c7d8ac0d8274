# Some moves still took back corrections unasked

Status: fixed.
Cases: none

**Found by** reading the fixes for archived files (model-run).

**How it showed.** A file is rewritten, renamed and moved to `processed/` in one step. Or a correction whose rows were dropped moves to `archive/`, and the file that it corrects comes late. Either way the corrections were lost, and nothing was asked.

**Cause.** In the first, neither bytes nor name tied the file to the stored one. In the second, only files that now sort after the late one were read again, so the two never met.

**Fix.** The nodes count the keys that each pair of files shares. A new file counts as moved from stored files that are gone if it has left their series with most of their keys, or if it has just their rows, by the [sums of a trimmed file](a-file-without-its-erased-rider-is-refused.md). That includes files that were merged (`protocol/changes/origins.py`).
A file with dropped rows is also read again if it sorted after a new one before its move.

| Option, by reasoning | Why not |
|---|---|
| Any shared key with a file that is gone | It stops every `fixes/` folder beside a feed whose files are deleted |
| Most keys, in the same folder too | It stops rolling exports, and every corrected export of a day |
| Compare whole rows while keys are matched | Every keyed add would read all stored columns |

**Testing the fix** (independent, model-run) found three gaps, all after a drop:

| Case | Cause | Now |
|---|---|---|
| A week's file with five days dropped is split or shortened as it moves, and takes back 50 corrections | Its stored keys were held against all the rows that it once had | The nodes count the rows that are left (`held_rows.py`) |
| A rewritten file brings back 50 taps that a correction had dated into a dropped day | The two never met | A file with keys that are stored nowhere meets the files that corrected its forerunner, if those have lost rows |
| Converting 4 million rows, three days of them dropped, took 44 to 54 s, and 3.4 s before | The file was read again for each 80,000 dropped rows | One share is compared, unless the add needs the answer as an excuse. It took 9.0 s in one run |

**What nothing can tell.** A file that is renamed within its series with other rows than before is, byte for byte, a corrected export. Its rows count. So do those of a rewritten file there whose every row had been superseded. A rewritten file that shares no key with the stored rows counts as new.

**Tests.** In `tests/cli/test_archived_files.py`: `test_a_file_that_is_rewritten_and_renamed_takes_back_no_correction_unasked`, `test_a_late_file_beats_no_archived_correction_that_was_dropped`, and those after each, for ordinary feeds. Those after a drop are in `tests/cli/test_rewritten_files.py`.

**Cost.** A new file that replaces one that is gone is read up to three times more. If it would be asked about, as when files are merged, all shares are compared, which grows with the square of its size. A whole corrected export in another folder needs `--allow-overlap` once, if the first is gone and had corrections.
Archived files with dropped rows are [read again or missed](a-purged-archive-holds-up-unordered-names.md) as if they had stayed.
