# A purged archive holds up files whose names do not sort by time

Status: fixed, by [a declared order](../the-order-of-a-datasets-files.md#a-declared-order). Such a feed says `--order added` once, which the refusal offers. No file then comes before a dropped one, and none is read again. The expected failures are plain tests now. The rest of this page is about `fe49e0b7`.
Cases: none

**Found by** independent testing of [the fix for moves](some-moves-still-take-back-corrections.md) (model-run).

**How it shows.** A keyed feed with drops names its files `DD-MM-YYYY` or by UUIDs. They go to `archive/`, and are deleted later. The add was refused on 9 and 7 of 14 nights, and needs `--allow-overlap` each time. e85b66e refuses as many.

If `bus-DATE` and `rail-DATE` are archived and kept, nothing is refused. But each night reads every rail file with dropped rows again: 33 of 82 files, as in e85b66e. With 150,000 rows a file, that took 4.1 s in place of 0.7 s.

**Cause.** The new file sorts before the former path of one whose rows were dropped. One of those rows may correct it, and only that file can tell.

**Tried.** Former paths were counted only for files that still exist, and only within their own feed. No night was refused, and all 82 files were skipped. But it let a late file take back 50 corrections in silence: those of a purged file, and those of `voids-DATE` beside `taps-DATE`. So it was not kept.

The paths are the same in the harmless case and the harmful one. A fix would have to keep the keys of dropped rows, which a drop is meant to remove.

**Tests.** In `tests/cli/test_rewritten_files.py`: `test_a_purged_archive_holds_up_no_file_whose_name_begins_with_its_day`, a strict expected failure. The tests on either side of it broke the attempt.
