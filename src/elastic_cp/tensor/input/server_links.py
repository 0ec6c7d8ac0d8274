"""The links by which a machine's data folders lead to file servers.

Only the machine's own disks are touched, since a server may hang. The search is bounded, and a link that it
misses costs only availability: the machine is then waited for.
"""

import os
import threading
from collections import deque
from collections.abc import Iterator, Mapping, Sequence
from contextlib import suppress
from itertools import islice

from elastic_cp.tensor.input.access import is_within

_MOST_FOLDERS = 200
_MOST_NAMES = 1000
"""In each folder."""
_MOST_HOPS = 40
_PATIENCE_S = 2.0


def within(folders: Sequence[str], mounts: Mapping[str, str]) -> list[str]:
    """The shallowest first. `mounts` has an empty text for each that is a server's."""
    found: list[str] = []
    (thread := threading.Thread(target=found.extend, args=[_links(folders, mounts)], daemon=True)).start()
    thread.join(_PATIENCE_S)
    return list(dict.fromkeys(found[:]))


def mount_behind(link: str, mounts: Mapping[str, str]) -> str:
    """The mount point to which one of those leads, or nothing if it has changed since."""
    with suppress(OSError):
        real, _ = _followed(link, mounts)
        return max(point for point in mounts if is_within(real, point))
    return ""


def _links(folders: Sequence[str], mounts: Mapping[str, str]) -> Iterator[str]:
    waiting, searched = deque(folders), set[str]()
    while waiting and len(searched) < _MOST_FOLDERS:
        with suppress(OSError):
            real, is_served = _followed(path := waiting.popleft(), mounts)
            if is_served:
                has_own = any(disk and _are_nested(point, real, mounts) for point, disk in mounts.items())
                if real != path and not has_own and path.isprintable():
                    yield path
            elif real not in searched:
                searched.add(real)
                with os.scandir(real) as entries:
                    inner = [each.name for each in islice(entries, _MOST_NAMES) if _leads_on(each, mounts)]
                waiting.extend(os.path.join(path, name) for name in sorted(inner))


def _leads_on(entry: os.DirEntry[str], mounts: Mapping[str, str]) -> bool:
    return entry.path in mounts or entry.is_symlink() or entry.is_dir(follow_symlinks=False)


def _are_nested(point: str, path: str, mounts: Mapping[str, str]) -> bool:
    """Whether the path lies on that mount, or has it within."""
    return is_within(point, path) or point == max(each for each in mounts if is_within(path, each))


def _followed(path: str, mounts: Mapping[str, str]) -> tuple[str, bool]:
    """The path without its links, as far as the first server's mount, and whether it meets one."""
    real, rest, hops = "/", deque(path.split("/")), 0
    while rest and mounts.get(real) != "" and hops <= _MOST_HOPS:
        step = os.path.normpath(os.path.join(real, rest.popleft()))
        if step in mounts or not os.path.islink(step):
            real = step
        else:
            target, hops = os.readlink(step), hops + 1
            real = "/" if target.startswith("/") else real
            rest.extendleft(reversed(target.split("/")))
    if hops > _MOST_HOPS:
        raise OSError("a loop of links")
    return os.path.normpath(os.path.join(real, *rest)), mounts.get(real) == ""
