"""Where new files sort among those of a dataset with a key, after a folder of these has moved.

Stored files keep their order. A new file beside moved ones takes the place that its name gives it among them.
"""

import functools
import posixpath
from collections.abc import Mapping, Sequence

from elastic_cp.errors import InputError
from elastic_cp.protocol.changes.notes import Added

THEN = "\0"
"""No path has it, so `place + THEN + path` sorts right after `place`: the more of it, the closer."""


def places(
    added: Sequence[Added], paths: Mapping[int, str], new: Sequence[str], *, allow_overlap: bool
) -> dict[str, str]:
    """For those of the `new` paths that do not sort as themselves. `paths` says where added files are now."""
    known = [
        (paths.get(at, own.file.path), own.sorts_as)
        for at, own in enumerate(added)
        if own.after is None and (at in paths or own.place)
    ]
    moved = {
        (_folder(path), _folder(was)) for path, place in known for was in place.split(THEN) if was != path
    }

    @functools.cache
    def neighbours(folder: str) -> list[tuple[str, str]]:
        roots = [root for now, was in moved if (root := _shared(folder, now)) > _shared(folder, was)]
        widest = min(roots, default=None)
        return [own for own in known if own[0].startswith(widest)] if widest else []

    found = {}
    for path in new:
        beside = neighbours(_folder(path))
        low = max((place for own, place in beside if own < path), default="")
        high = min((place for own, place in beside if own > path), default=None)
        right_after = low + THEN * (1 + (high or "").removeprefix(low).count(THEN)) + path
        options = path, low.rpartition(THEN)[0] + THEN + path, right_after
        place = next((own for own in options if low < own and (high is None or own < high)), None)
        if place is None and not allow_overlap:
            raise InputError(
                f"{path} lies between files that were added from other folders, in another order. Give it a "
                "name that comes after theirs; or say --allow-overlap if it shares no key with them"
            )
        if place and place != path:
            found[path] = place
    return found


def _folder(path: str) -> str:
    return posixpath.dirname(path) + "/"


def _shared(folder: str, other: str) -> str:
    common = posixpath.commonprefix([folder, other])
    return common[: common.rfind("/") + 1]
