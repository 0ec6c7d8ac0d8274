"""Whether machines see one stored folder, or only equal copies of it.

A copy can have the same names, sizes and times. It cannot have the same time of the last change to its inode,
unless the whole disk was cloned. A disk that belongs to one computer is also known by that computer's boot.
"""

import os
import re
from collections.abc import Callable, Container, Iterable, Iterator, Mapping, Sequence
from pathlib import Path

import msgspec
import xxhash

from elastic_cp import objects, resources
from elastic_cp.tensor.input import server_links
from elastic_cp.tensor.input.access import is_within, readable

_BOOT_ID = Path("/proc/sys/kernel/random/boot_id")
_MOUNTS = Path("/proc/self/mountinfo")
_MOST_DISKS = 8
"""More are summed up as one: a hash of the machine's own, `_AND` one of where it has servers' folders."""
_AND = "+"
_SERVER = "server "
_ONE_COMPUTERS = resources.DISK_FILE_SYSTEMS + resources.MEMORY_FILE_SYSTEMS

Disks = tuple[tuple[str, str], ...]
"""Mount points, each with a hash of the computer and of what is mounted there; none if that is shared."""


class Whereabouts(msgspec.Struct, frozen=True, array_like=True):
    changed: str = ""
    """A hash of when the files' inodes last changed."""
    disk: str = ""
    """A hash of the computer and the inodes. Empty on a network file system, where those differ."""


def of(
    files: Sequence[str], folders: Sequence[str] = (), on_step: Callable[[str], object] = str
) -> Whereabouts:
    """The folders count by their place alone, since anything that is put into one changes it."""
    changed, inodes, is_own = [], [], dict[int, bool]()
    for index, path in enumerate([*files, *folders]):
        if objects.is_url(path):
            continue
        on_step(path)
        with readable(path):
            status = os.stat(path)
            if status.st_dev not in is_own:
                is_own[status.st_dev] = resources.file_system(Path(path)) in _ONE_COMPUTERS
        if index < len(files):
            changed.append(status.st_ctime_ns)
        if is_own[status.st_dev]:
            inodes.append((status.st_dev, status.st_ino))
    return Whereabouts(_hash(changed), _hash((_boot(), inodes)) if inodes else "")


def mounts() -> dict[str, str]:
    """All that there are, as in `Disks`. It touches none."""
    found, boot = {"/": _hash(_boot())}, _boot()
    for point, device, root, kind, _ in _mount_table():
        found[point] = _hash((boot, device, root)) if is_one_computers(kind) else ""
    return found


def bound_to_themselves() -> set[str]:
    """The mounts that show just what lay there anyway, as a service's sandbox makes them."""
    shown, found = dict[str, tuple[bytes, str]](), set()
    for point, device, root, _, _ in sorted(_mount_table(), key=lambda row: row[0]):
        own = device, os.path.normpath(unescaped(root))
        if (above := mount_of(point, shown)) in shown:
            beneath = os.path.normpath(os.path.join(shown[above][1], os.path.relpath(point, above)))
            if own != (shown[above][0], beneath):
                found.discard(point)
            elif above != point:
                found.add(point)
        shown[point] = own
    return found


def mounted_from() -> dict[str, str]:
    """As `mounts`, but a server's folder is named too, as spelled here. Automounters are left out."""
    found = {}
    for point, _, root, kind, source in _mount_table():
        if kind != "autofs" and not is_one_computers(kind):
            found[point] = _SERVER + _hash(os.path.normpath(source.rstrip(b"/") + root))
    return found | {point: disk for point, disk in mounts().items() if disk}


def sources(folders: Sequence[str]) -> dict[str, str]:
    """Of those, the ones to which the folders lead, by mount point or link. It touches no server."""
    if not folders:
        return {}
    table, named = mounts(), mounted_from()
    points = {point: point for point, _ in holding(tuple(table.items()), folders)}
    points |= {link: server_links.mount_behind(link, table) for link in server_links.within(folders, table)}
    return {name: named[point] for name, point in points.items() if point in named}


def sources_behind(folders: Sequence[str]) -> set[str]:
    """What a search of the folders reaches, also by links on a server. It may block on a mount."""
    named = [folder for folder in folders if folder.startswith("/")]
    real = [each for each in map(os.path.realpath, named) if each not in named]
    return {*sources(named).values(), *sources(real).values()}


def is_one_computers(file_system: str) -> bool:
    return file_system in _ONE_COMPUTERS


def is_a_server(source: str) -> bool:
    return source.startswith(_SERVER)


def _mount_table() -> Iterator[tuple[str, bytes, bytes, str, bytes]]:
    for line in _MOUNTS.read_bytes().split(b"\n")[:-1] if _MOUNTS.exists() else ():
        _, _, device, root, point, *rest = line.split(b" ")
        kind, source, *_ = rest[rest.index(b"-") + 1 :]
        yield unescaped(point), device, root, os.fsdecode(kind), source


def unescaped(point: bytes) -> str:
    """As mount tables spell it. A backslash that begins no octal byte stands for itself."""
    return os.fsdecode(re.sub(rb"\\([0-3][0-7]{2})", lambda code: bytes([int(code[1], 8)]), point))


def disks_of(folders: Sequence[str]) -> Disks:
    """For a node to leave behind, so that it can be asked while the node is away.

    A link to a server's folder counts as a mount of it, as far as there is room.
    """
    disks = holding(tuple((table := mounts()).items()), folders)
    if len(disks) > _MOST_DISKS:
        own, shared = [disk for disk in disks if disk[1]], [point for point, disk in disks if not disk]
        disks = (("/", (_hash(own) + f"{_AND}{_hash(shared)}" * bool(shared)) * bool(own)),)
    links = [(link, "") for link in server_links.within(folders, table)]
    return tuple(sorted([*disks, *links[: _MOST_DISKS - len(disks)]]))


def have_same_disks(one: Disks, other: Disks, patterns: Sequence[str]) -> bool:
    """Whether two machines are on one computer, with the same disks wherever the patterns may lead."""
    return bool(one) and _reached(one, patterns) == _reached(other, patterns)


def has_a_disk_instead(one: Disks, sharers: Iterable[Disks], patterns: Sequence[str]) -> bool:
    """Whether a machine has a disk of its own where the `sharers` see a server's files.

    It shares only if it had the mounts and links by which they reach the server, and those are known.
    """

    def kinds(disks: Disks) -> dict[str, tuple[bool, str]]:
        return {point: (bool(disk), disk.partition(_AND)[2]) for point, disk in _reached(disks, patterns)}

    mine, theirs = kinds(one), list(map(kinds, sharers))
    with_servers = [each for each in theirs if any(summed or not own for own, summed in each.values())]
    is_alike = bool(with_servers) and all(each == mine for each in with_servers)
    return any(own for own, _ in mine.values()) and not is_alike


def reached(table: Mapping[str, str], patterns: Sequence[str]) -> set[str]:
    """What a table by mount point has wherever the patterns may lead."""
    return {each for _, each in _reached(tuple(table.items()), patterns)}


def _reached(disks: Disks, patterns: Sequence[str]) -> Disks:
    return holding(disks, [re.sub(r"/[^/]*[*?[].*", "", pattern) or "/" for pattern in patterns])


def holding(disks: Disks, folders: Sequence[str]) -> Disks:
    """Those that the folders lie on, and those that are mounted within them."""
    found = set()
    for folder in folders:
        found.update(sorted(disk for disk in disks if is_within(folder, disk[0]))[-1:])
        found.update(disk for disk in disks if is_within(disk[0], folder))
    return tuple(sorted(found))


def mount_of(path: str, mounted: Container[str]) -> str:
    """The mount point on which a real path lies."""
    while path and path not in mounted:
        path = path.rpartition("/")[0]
    return path or "/"


def own_mounts_of(folders: Iterable[str]) -> list[str]:
    """The mount points of the computer's own disks on which any of these real folders lie."""
    table = mounts()
    return sorted(point for point in {mount_of(folder, table) for folder in folders} if table[point])


def lies_under(path: str, point: str, mounted: Iterable[str]) -> bool:
    """Whether a real path is within that mount point, and on no other disk that is mounted below it."""
    below = (each for each in mounted if each != point and is_within(each, point))
    return is_within(path, point) and not any(is_within(path, each) for each in below)


def _boot() -> str:
    return _BOOT_ID.read_text() if _BOOT_ID.exists() else ""


def stamp(path: str) -> tuple[int, int, int] | None:
    """A file's size, its time and its inode's change time. Opening it gets past a network mount's cache."""
    try:
        descriptor = os.open(path, os.O_RDONLY | os.O_NONBLOCK)
        try:
            status = os.fstat(descriptor)
        finally:
            os.close(descriptor)
    except OSError:
        return None
    return status.st_size, status.st_mtime_ns, status.st_ctime_ns


def nearest(path: str) -> str:
    """The path, or the deepest folder above it that this process can look at."""
    while not objects.is_url(path) and not os.path.exists(path) and path != os.path.dirname(path):
        path = os.path.dirname(path)
    return path


def are_one(seen: Iterable[Whereabouts]) -> bool:
    """One of the machines may be the server, which sees the files on its own disk."""
    distinct = set(seen)
    return len({each.changed for each in distinct}) == 1 and sum(bool(each.disk) for each in distinct) <= 1


def _hash(value: object) -> str:
    return xxhash.xxh3_64_hexdigest(repr(value).encode())
