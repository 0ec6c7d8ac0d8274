"""What paths tell of folders, and of their moves."""

import hashlib
import os
import posixpath
import re
from collections import Counter
from collections.abc import Iterable, Mapping, Set
from pathlib import PurePosixPath

_DATE = re.compile(r"(?<!\d)(19|20)\d\d(([-_./T ]?|/\w+=|-?[Ww])\d\d?)+")


def folders_of(path: str) -> list[str]:
    """From the innermost outwards, without a slash at their ends."""
    parts = path.split("/")
    return ["/".join(parts[:end]) for end in range(len(parts) - 1, 0, -1)]


def mark_of(path: str, size: int) -> int:
    """By which a client says that it has such a file."""
    return int.from_bytes(hashlib.blake2b(os.fsencode(f"{size} {path}"), digest_size=6).digest(), "big")


def shared_folder(one: str, other: str) -> str:
    return posixpath.commonprefix([one, other]).rpartition("/")[0]


def nearness(one: str, other: str) -> tuple[int, bool]:
    return len(shared_folder(one, other)), posixpath.dirname(one) == posixpath.dirname(other)


def nearest(paths: Iterable[str], to: str) -> str:
    """In a tie, the first."""
    return max(paths, key=lambda own: (nearness(to, own), len(posixpath.commonprefix([to, own]))))


def move_between(old: str, new: str) -> tuple[str, str] | None:
    """The widest folder whose move takes a file from one path to the other, and where it goes."""
    pairs = zip(folders_of(old), folders_of(new), strict=False)
    moves = [(was, now) for was, now in pairs if old.removeprefix(was) == new.removeprefix(now)]
    return moves[-1] if moves else None


def moved(path: str, moves: Mapping[str, str]) -> str:
    """By the move of the file itself, or of its innermost folder that has one."""
    old = next((own for own in (path, *folders_of(path)) if own in moves), None) if moves else None
    return path if old is None else moves[old] + path.removeprefix(old)


def series_of(path: str) -> str:
    """Equal for files whose folders differ only in numbers or in their partitions' values."""
    return re.sub(r"=[^/]*|\d+", "0", posixpath.dirname(path))


def feed_of(path: str) -> tuple[str, str]:
    """Its series, and what its name has before a date, as `bus-` and `rail-`."""
    dated = _DATE.search(name := posixpath.basename(path))
    return series_of(path), re.sub(r"\d+", "0", name[: dated.start()]) if dated else ""


def is_named_by(path: str, folders: Set[str], globs: Iterable[str]) -> bool:
    places = [path, *folders_of(path)]
    return not folders.isdisjoint(places) or any(
        PurePosixPath(own).match(glob) for glob in globs for own in places
    )


class Series:
    """Tells a feed's next folder, such as the next day's, from a folder's new name."""

    def __init__(self, stored: Iterable[str]) -> None:
        folders = {posixpath.dirname(path) for path in stored}
        self._folders = Counter(series_of(f"{folder}/") for folder in folders)

    def knows(self, path: str) -> bool:
        return series_of(path) in self._folders

    def has_both(self, path: str, other: str) -> bool:
        """Numbers that are no dates, as in `v1` and `v2`, make a series only once two are stored.

        So do dates that the files' own names put in the other order.
        """
        if (series := series_of(path)) != series_of(other):
            return False
        (folder, name), (later_folder, later_name) = map(posixpath.split, sorted([path, other]))
        is_contradicted = later_name < name and _differ_only_in_dates(name, later_name)
        return (_differ_only_in_dates(folder, later_folder) and not is_contradicted) or self._folders[
            series
        ] > 1


def _differ_only_in_dates(one: str, other: str) -> bool:
    return _DATE.sub("", one) == _DATE.sub("", other)
