"""Refuses an add in which a file would win a key only because files have moved or were renamed.

Rules:
- Two stored files that share a key never change places unasked, whatever their paths look like.
- Nor does a stored file supersede a new one that would have superseded it at a former path. That path no
  longer counts if the new file lies nearer to the present one, since the feed itself has moved then.
- Nor does a new file supersede a stored one that has left a later path nearer to it than the present one.
"""

import posixpath
from collections.abc import Iterable, Sequence

from elastic_cp.errors import InputError
from elastic_cp.protocol.changes.notes import Added
from elastic_cp.protocol.changes.paths import nearness, shared_folder
from elastic_cp.protocol.core.datasets import Recognized


def refuse(
    files: Sequence[Added], stored: int, plan: Recognized, contests: Iterable[tuple[int, int]]
) -> None:
    """The first so many `files` were `stored`. `contests` has one that lost a key, and one that took it."""
    risen, places = set(plan.risen), {at: place for place, at in enumerate(plan.former_order)}
    # The noted rivals' rows may have been dropped, so they need not be among the contests.
    noted = ((rival, at) for at in risen for rival in files[at].lost_to or ())

    def had_lost(won: int, lost: int) -> bool:
        """A stored row has beaten all the others. Of one that is read again, only the former order tells."""
        has_passed = won in risen and places.get(won, -1) < places.get(lost, stored)
        return has_passed or lost in (files[won].lost_to or ())

    for lost, won in sorted({*contests, *noted}):
        loser, winner = files[lost], files[won]
        if loser.is_table or winner.is_table or winner.path < loser.path:
            continue
        left = [own for own in winner.former_paths if own <= loser.path]
        if won >= stored:
            left = [own for own in left if own != loser.path]  # It replaces that file.
            if loser.nearest_path(winner.path) > winner.path:
                raise _question(winner, loser, ())
        if has_new := max(won, lost) >= stored:
            left = [own for own in left if nearness(loser.path, own) >= nearness(loser.path, winner.path)]
        if left if has_new else had_lost(won, lost):
            raise _question(winner, loser, left)


def _question(winner: Added, loser: Added, left: Sequence[str]) -> InputError:
    """The winner would have lost at the paths that it has `left`."""
    if left:
        folder = shared_folder(loser.path, winner.path) + "/"
        name = posixpath.dirname(winner.path.removeprefix(folder)).partition("/")[0] or "done"
        cause = f"it has moved from {left[-1]}"
        way = f"Move it back, or to a folder that sorts before the other file, such as {folder}0-{name}"
    else:
        cause = f"that has moved from {(loser.origin, *loser.former_paths)[-1]}"
        way = "Give the two paths that sort as before"
    return InputError(
        f"{winner.path} would supersede rows of {loser.path}, only because {cause}. {way}; "
        f"or say --allow-overlap once if the rows of {winner.path} count"
    )
