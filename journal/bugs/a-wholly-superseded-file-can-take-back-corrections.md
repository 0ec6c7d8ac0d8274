# A wholly superseded file can take back corrections when it is rewritten

Status: fixed, by [a declared order](../the-order-of-a-datasets-files.md#a-declared-order). The dataset keeps a hash of each row that lost to a different one, and asks before one counts again. The expected failures are plain tests now. The rest of this page is about `fe49e0b7`.
Cases: none

**Found by** independent testing of [the fix for moves](some-moves-still-take-back-corrections.md) (model-run), in random histories.

**How it shows.** Later files have superseded every row of a file, as with a growing export. It is rewritten under another name in a folder that sorts after them, and added. Nothing is asked, and corrections are taken back, if

- at most half of its rows are kept; or
- some of its keys were corrected into a day that is dropped; or
- it lost over a tenth of its rows, and the later files had changed nearly all of the rest.

Two of 70 random histories of rewriting end so.

**Cause.** No stored row ties the new file to the old one. In the first and third case it has the form of a file of corrections, and in the second that of corrections with late taps.

**Tried.** Such a file was compared with the old one whatever its size, and even if it had new keys. Both expected failures then passed. But two of three ordinary feeds were refused as moves: 20 corrections of which 5 repeat the stored rows, and 20 corrections with 120 new taps after a drop. So it was not kept.

**Tests.** In `tests/cli/test_rewritten_files.py`, as strict expected failures: `test_a_wholly_superseded_file_that_is_shortened_takes_back_no_correction[90]` and `test_a_wholly_superseded_file_that_is_converted_beats_no_dropped_correction`.
