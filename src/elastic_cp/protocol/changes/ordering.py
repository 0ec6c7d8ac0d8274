"""Where new files sort among those of a dataset with a key, after some of these have moved.

Stored files keep their order. A new file takes the place that its path gives it among them, where each counts
under the nearer of two paths: the one that it was added from, and the one where it was last known to be.
"""

import functools
import posixpath
from collections import defaultdict
from collections.abc import Mapping, Sequence

from msgspec.structs import replace

from elastic_cp.protocol.changes.notes import Added, Notes

THEN = "\0"
"""No path has it, so `place + THEN + path` sorts right after `place`: the more of it, the closer."""


def new_paths(
    added: Sequence[Added], named: Mapping[int, str], declared: Sequence[tuple[str, str]]
) -> dict[int, str]:
    """By number, for the files that have moved. Those that are not `named` went with their folder."""
    moves = dict(
        move_between(added[at].last_path, path) for at, path in named.items() if path != added[at].last_path
    )
    # What is in the new folder stays there, so the same move can be declared in every add.
    moves |= {new: new for _, new in declared} | dict(declared)

    def moved(path: str) -> str:
        old = next((folder for folder in folders_of(path) if folder in moves), None)
        return path if old is None else moves[old] + path.removeprefix(old)

    files = (at for at, own in enumerate(added) if moves and own.after is None)
    paths = {at: named.get(at) or moved(added[at].last_path) for at in files}
    return {at: path for at, path in paths.items() if path != added[at].last_path}


def with_paths(notes: Notes, paths: Mapping[int, str]) -> Notes:
    added = (replace(own, moved_to=paths[at]) if at in paths else own for at, own in enumerate(notes.added))
    return replace(notes, added=tuple(added))


def places(added: Sequence[Added], new: Sequence[str]) -> dict[str, str]:
    """For those of the `new` paths that do not sort as themselves.

    If no place suits all stored files, the nearest decide. `moves.refuse_doubts` sees whether that mattered.
    """
    if not any(own.moved_to for own in added):
        return {}

    @functools.lru_cache(1)
    def nearest_first(folder: str) -> list[list[tuple[str, str]]]:
        groups = defaultdict(list)
        for own in added:
            if own.after is None:
                path = nearer_path(own, folder)
                groups[_nearness(folder, path)].append((path, own.sorts_as))
        return [groups[nearness] for nearness in sorted(groups, reverse=True)]

    found, place = {}, ""
    for path in sorted(new):
        low, high = _gap(path, [*nearest_first(posixpath.dirname(path) + "/"), [("", place)]])
        right_after = low + THEN * (1 + (high or "").removeprefix(low).count(THEN)) + path
        shorter = path, low.rpartition(THEN)[0] + THEN + path
        place = next((own for own in shorter if low < own and (high is None or own < high)), right_after)
        if place != path:
            found[path] = place
    return found


def _gap(path: str, groups: Sequence[Sequence[tuple[str, str]]]) -> tuple[str, str | None]:
    """The places between which a path belongs. Each group of paths and places can only narrow the gap."""
    low, high = "", None
    for group in groups:
        inside = [(own, place) for own, place in group if low < place and (high is None or place < high)]
        low = max((place for own, place in inside if own < path), default=low)
        high = min((place for own, place in inside if own > path and place > low), default=high)
    return low, high


def nearer_path(file: Added, to: str) -> str:
    return max(file.last_path, file.file.path, key=functools.partial(_nearness, to))


def _nearness(path: str, other: str) -> tuple[int, int]:
    return len(shared_folder(path, other)), -abs(path.count("/") - other.count("/"))


def shared_folder(path: str, other: str) -> str:
    return posixpath.commonprefix([path, other]).rpartition("/")[0]


def folders_of(path: str) -> list[str]:
    """From the innermost outwards, without a slash at their ends."""
    return [path[:at] for at in reversed(range(len(path))) if path[at] == "/"]


def move_between(old: str, new: str) -> tuple[str, str]:
    """The widest folder whose move takes a file from one path to the other, and where it goes."""
    pairs = zip(folders_of(old), folders_of(new), strict=False)
    return [(was, now) for was, now in pairs if old.removeprefix(was) == new.removeprefix(now)][-1]
