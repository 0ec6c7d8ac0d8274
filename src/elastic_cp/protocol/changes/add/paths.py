"""What paths tell of folders and feeds."""

import posixpath
import re
from collections.abc import Callable, Collection, Mapping
from pathlib import PurePosixPath

_DATE = re.compile(r"(?<!\d)(19|20)\d\d(([-_./T ]?|/\w+=|-?[Ww])\d\d?)+")


def moved(path: str, moves: Mapping[str, str]) -> str:
    """The path after the move of the file itself, or of its innermost folder that has one."""
    old = next((own for own in (path, *_folders_of(path)) if own in moves), None) if moves else None
    return path if old is None else moves[old] + path.removeprefix(old)


def feed_of(path: str) -> tuple[str, str]:
    """A file's folder without its numbers, and what its name has before a date, as `bus-` and `rail-`."""
    folder, name = posixpath.split(path)
    dated = _DATE.search(name)
    return re.sub(r"=[^/]*|\d+", "0", folder), re.sub(r"\d+", "0", name[: dated.start()]) if dated else ""


def is_late(path: str, other: str) -> bool:
    """Whether it would sort first by its folders' dates and its name, if the other's feed had moved."""
    (folder, name), (theirs, their_name) = posixpath.split(path), posixpath.split(other)
    are_apart = feed_of(path)[0] != feed_of(other)[0]
    dates = [[own[0] for own in _DATE.finditer(each)] for each in (folder, theirs, path, other)]
    is_no_later = [] < dates[2] <= (dates[3] or dates[2])
    return (dates[0], name) < (dates[1], their_name) and (are_apart or is_no_later)


def named_by(inputs: Collection[str]) -> Callable[[str], bool]:
    """Tells whether a path lies in one of these folders or globs."""
    folders, globs = {own.rstrip("/") for own in inputs}, [own for own in inputs if "*" in own]

    def is_named(path: str) -> bool:
        places = [path, *_folders_of(path)]
        return not folders.isdisjoint(places) or any(
            PurePosixPath(own).match(glob) for glob in globs for own in places
        )

    return is_named


def _folders_of(path: str) -> list[str]:
    """From the innermost outwards, without a slash at their ends."""
    parts = path.split("/")
    return ["/".join(parts[:end]) for end in range(len(parts) - 1, 0, -1)]
