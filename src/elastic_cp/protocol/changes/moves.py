"""Refuses an add in which nothing tells which of two rows counts. Only files that share a key are looked at.

Rules:
- A stored file supersedes a new one only if it is known to be at its path: named, found or declared there.
- If the add does not name a stored file, that may have moved unseen to where the new one lies. So it is
  looked for wherever the two would sort the other way round.
- A new file supersedes a table, unless it sorts before a file of its series that was added before the table.
"""

import posixpath
from collections import defaultdict
from collections.abc import Iterable, Sequence, Set

from elastic_cp.errors import InputError
from elastic_cp.protocol.changes import looking, reversals
from elastic_cp.protocol.changes.notes import Added
from elastic_cp.protocol.changes.paths import Series, folders_of, move_between, series_of, shared_folder
from elastic_cp.protocol.core.datasets import Recognized
from elastic_cp.protocol.core.records import Inputs
from elastic_cp.protocol.epochs.view import View


async def refuse_doubts(
    view: View,
    inputs: Inputs,
    files: Sequence[Added],
    stored: int,
    contests: Set[tuple[int, int]],
    idle: Set[tuple[int, int]],
) -> None:
    """The first so many `files` were `stored`. `contests` has one that lost a key, and one that took it.

    The `idle` ones are known to change no row.
    """
    compute, sources = view.cluster.host.threads.compute, {own.file.path: own for own in inputs.sources}
    declared = {new for _, new in view.spec.change.moved} if view.spec.change else set()
    plan = inputs.recognized or Recognized()

    def unseen_rivals() -> dict[str, list[Added]]:
        _refuse_late_files(files, stored, contests)
        named, rivals = plan.numbers_named(), defaultdict(list)
        for old, new in sorted(map(sorted, contests)):
            if not old < stored <= new or old in named or files[old].is_table or files[new].is_table:
                continue
            path, theirs = files[new].path, files[old].path
            follows = path > theirs and posixpath.dirname(path) == posixpath.dirname(theirs)
            if not follows and declared.isdisjoint([theirs, *folders_of(theirs)]):
                rivals[path].append(files[old])
        return rivals

    def places(path: str) -> set[str]:
        return {own for other in rivals[path] for own in (other.path, *_reversing_paths(path, other.path))}

    def judge() -> None:
        series = Series(own.path for own in files[:stored] if not own.is_table)
        for path, others in rivals.items():
            for other in others:
                _refuse_unseen(path, other, is_at, series)

    if contests and (rivals := await compute(unseen_rivals)):
        is_at = await looking.whereabouts(
            view, await compute(lambda: [(sources[own], places(own)) for own in rivals])
        )
        await compute(judge)
    await compute(lambda: reversals.refuse(files, stored, plan, contests - idle))


def _refuse_unseen(path: str, other: Added, is_at: looking.IsAt, series: Series) -> None:
    theirs, reversing = other.path, _reversing_paths(path, other.path)
    likely = [own for own in reversing if is_at(other.file, own)]
    if not is_at(other.file, theirs) and not series.has_both(path, theirs):
        outside = [own for own, (old, _) in reversing.items() if not path.startswith(old + "/")]
        beside = [own for own in outside if own.count("/") == path.count("/")]
        likely += beside if beside or series.knows(path) or path.count("/") == theirs.count("/") else outside
    if likely:
        old, new = reversing[likely[0]]
        raise InputError(
            f"{path} shares keys with {theirs}, which may have moved to {likely[0]}, and "
            f"that decides which of them corrects the other. Add --moved {old}/={new}/ once if the "
            f"folder has moved; or --allow-overlap if the rows of {max(path, theirs)} count"
        )
    if path < theirs and not is_at(other.file, theirs):
        raise InputError(
            f"{path} shares keys with {theirs}, which was added before it but sorts after it, and which "
            "is not found there. If the new rows count, give the new file a name that sorts after the "
            "other, or add --moved OLD=NEW for where the other is now; if the stored rows count, say "
            "--allow-overlap"
        )


def _refuse_late_files(files: Sequence[Added], stored: int, contests: Iterable[tuple[int, int]]) -> None:
    beaten = defaultdict(list)
    for loser, winner in contests:
        if files[loser].is_table and winner >= stored and not files[winner].is_table:
            beaten[loser].append(files[winner].path)
    last: dict[str, str] = {}
    for at, own in enumerate(files[: max(beaten, default=-1) + 1]):
        if not own.is_table:
            series = series_of(own.path)
            last[series] = max(own.path, last.get(series, ""))
        for path in sorted(beaten.get(at, ())):
            if path < (earlier := last.get(series_of(path), "")):
                raise InputError(
                    f"{path} shares keys with {own.name(at)}. It is added later than that, but sorts before "
                    f"{earlier}, which was added earlier. Say --allow-overlap, and the file's rows count; "
                    "then add the table again in the same way if its rows are to count"
                )


def _reversing_paths(path: str, theirs: str) -> dict[str, tuple[str, str]]:
    """Where a move into a folder of `path` would put the other file on its other side, with that move."""
    shared = shared_folder(path, theirs)
    heads = [own for own in folders_of(path) if own >= shared]
    tails = [theirs.removeprefix(own) for own in reversed(folders_of(theirs)) if own >= shared]
    places = (head + tail for tail in tails for head in heads)
    places = (own for own in places if own != path and (own < path) != (theirs < path))
    return {own: move for own in places if (move := move_between(theirs, own))}
