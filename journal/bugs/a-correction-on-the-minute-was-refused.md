# A correction of one tap at hh:mm:00 was refused

Status: fixed.
Cases: none

**Found by** independent testing of the fixes (model-run).

**How it showed.** With `--key card,time`, a card had taps at 08:00:00 and 08:00:20. A file of one row that corrected the first was refused as having lost its seconds, by an add and by a fit. e85b66e took it.

**Cause.** A file's precision was judged by its values alone, however few they were.

**First fix.** Fewer than ten times that are written with seconds have them. That left typed times, and text beside a third file that does lack seconds.

**Fix.** A key that a precise file has too is no pair. A fit drops such probes in one more pass over the keys. In a dataset the precise row is superseded, and may never be stored.
So an add judges only pairs that have one of its own rows, and seeks the exact key in its files and in the version before (`protocol/changes/cut_times.py`). A file whose one row has superseded a precise row counts as precise from then on.

| Option | Why not |
|---|---|
| Believe fewer than ten typed times | Nine rows that did lose their seconds would count twice |
| Believe a file that shares any key with a precise one | One cut key in 60 matches by chance |

**What is still refused.** A new typed tap on the minute, alone in its file, beside another of that card and minute: it equals a cut copy of the other.
By reading, so is a close tap that comes only after a file of several corrections, all on the minute, has replaced the precise row for good.

**Tests.** `tests/cli/test_cut_times.py`, and `test_a_tap_on_the_minute_is_corrected_by_itself` in `test_ordinary_adds.py`.

**Cost.** A fit of files with two precisions reads their keys three times for two. It was not timed.
