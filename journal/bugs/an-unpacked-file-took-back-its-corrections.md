# A file that was unpacked as it moved took back its corrections

Status: fixed.
Cases: none

**Found by** independent testing of the fix (model-run).

**How it showed.** A stored `.gz` was unpacked or recompressed into `processed/`. It counted as new, and none of 50 corrections was left. So did a file that was trimmed and moved in one step. e85b66e does the same.

**Cause.** A file that came compressed had no digest of its plain bytes. A rewritten file has other bytes altogether.

**Fix.** An add with a key notes the plain digest of each compressed file. Where bytes cannot tell, as with files that earlier releases stored, the name does: a new file counts as moved if it shares keys with the only stored file of its name, and that is gone. This never skips a file. It only leads to the question about moves.

**Tests.** `test_a_file_that_came_compressed_is_known_in_another_packing`, `test_a_file_that_is_rewritten_as_it_moves_takes_back_no_correction_unasked`.

**Cost.** An add with a key unpacks each compressed file once more, which was not timed. Whoever then moves a rewritten file to an earlier folder must say `--allow-overlap` once, since it loses to its former self. [A new name still hides a rewritten file](some-moves-still-take-back-corrections.md).
