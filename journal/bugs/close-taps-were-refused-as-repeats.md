# Distinct taps of one minute were refused as repeats

Status: fixed.
Cases: none

**Found by** independent testing of the fixes (model-run).

**How it showed.** A dataset of e85b66e refused a file of 5,000 taps, each 20 s after a stored one, saying that 75 equalled stored rows. None did.

**Cause.** Once a dataset [may have had a file without seconds](a-file-without-seconds-let-a-repeated-day-in.md), as any older one may, each time at :00 equalled any other of its minute. One pair in thirty has such a time.

**Fix.** A time at :00 may lack its seconds only if over a fifth of its file's compared rows are at :00. A share, and not all of them, since a file may be joined from two writers' files. The fifth was chosen, not measured.

**Test.** `test_close_taps_with_seconds_are_distinct_though_another_file_had_none` in `tests/cli/test_ordinary_adds.py`.

**Limit.** The share is taken among the rows that a range compares at a time. Where those are fewer than five of a file, the old rule and its refusal remain.
