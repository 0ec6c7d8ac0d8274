# A file that was moved to `processed/` took back its corrections

Status: fixed.
Cases: none

**Found by** independent testing of the fix (model-run).

**How it showed.** A corrected file went from `incoming/` to `processed/`, which sorts later. The next add read it again, and all 50 corrections were gone, with status 0. e85b66e kept them.

**Cause.** [The rule for archives](an-archived-file-outranked-its-corrections.md) guessed a move from the shape of two paths, and knew only subfolders.

**Fix.** The notes keep the path at which a moved file was added. An add is refused if that file wins from its new folder, would have lost from the first, and is no nearer to the loser than it was. It advises a folder that sorts first, or `--allow-overlap`. A move that e85b66e noted counts too.
A file that was renamed in its folder still took its new place unasked, [until a later fix](a-file-that-moves-up-takes-back-its-corrections.md).

**What failed.** The first version ran before the search for unseen moves, and so gave the wrong advice for a feed that had moved twice. The seeded histories in `tests/cli/test_dataset_moves.py` showed that. It also asked about a file that won by its new name and not by a folder's, which `tests/cli/test_dataset_histories.py` showed.

**Tests.** The first two in `tests/cli/test_untidy_feeds.py`.

**Cost.** One more path in the notes for each moved file.
