"""Tells a disk that is not mounted from a folder without input.

A mount point is known from `/etc/fstab`, or since a node of the machine has seen a mount there. One that is
now a plain folder with no file in it, but for those that the nodes have made, may stand for any input.
"""

import contextlib
import os
import threading
from collections.abc import Collection, Mapping, Sequence
from pathlib import Path

from elastic_cp.cluster.storage import files
from elastic_cp.tensor.input import whereabouts

FSTAB = Path("/etc/fstab")
GIVEN_UP = "no-disk"
"""The operator's word, as a file in the mount point. No other file speaks of a machine's own disk."""
_NOTE = "mount-points"


class MountPoints:
    def __init__(
        self,
        node_folder: Path,
        data_folders: Sequence[str],
        own: Collection[str] = (),
        fellows: Path | None = None,
    ) -> None:
        """It touches no mount, since one may hang. What lies at the real paths `own` shows no disk."""
        self._own, self._fellows = own, fellows
        self._path, self._writing = node_folder / _NOTE, threading.Lock()
        self._data_folders = [folder for folder in data_folders if folder.startswith("/")]
        self._saved = _noted_in(self._path)
        self._seen, self._recalled, self._was_own = set(self._saved), dict[str, bool](), dict[str, bool]()
        """The last two say whether the latest mount at a point was one of the machine's own disks."""
        self._note(whereabouts.mounts(), self._data_folders)

    @classmethod
    def of_node(cls, node_folder: Path, data_folders: Sequence[str]) -> "MountPoints":
        """Any node may be asked for its machine, so it knows what the others have seen."""
        data_dir = node_folder.parent.parent
        own = [os.path.realpath(data_dir / name) for name in ("lock", "etcd", "nodes")]
        return cls(node_folder, data_folders, own, node_folder.parent)

    def unmounted(self, roots: Sequence[str]) -> list[str]:
        """The mount points that lack their disks, and have no file that could stand in for those."""
        return [point for point in self.plain_folders(roots) if not self._holds_a_file(point)]

    def without_mounts(self) -> tuple[list[str], list[str]]:
        """The mount points that are plain folders: those with neither a file nor a link, and the others."""
        points = self.plain_folders([])
        filled = [point for point in points if self._holds_a_file(point, or_a_link=True)]
        return [point for point in points if point not in filled], filled

    def recall(self, sources: Mapping[str, str]) -> None:
        """Adds those of the machine's note in the ledger. It touches no disk."""
        self._recalled = {point: not whereabouts.is_a_server(each) for point, each in sources.items()}

    def sources(self) -> tuple[dict[str, str], dict[str, str], set[str], list[str]]:
        """For that note: the data folders' servers, all known mounts, and fstab's own and bare points."""
        reached, known = whereabouts.sources(self._data_folders), self._known(whereabouts.mounts(), [])
        servers = {name: source for name, source in reached.items() if whereabouts.is_a_server(source)}
        mounted, linked = whereabouts.mounted_from().items(), set(servers.values())
        sources = {point: each for point, each in mounted if point in known or each in linked}
        return servers, sources, _own_in_fstab(), sorted(_in_fstab().intersection(self.without_mounts()[0]))

    def plain_folders(self, roots: Sequence[str]) -> list[str]:
        """The mount points with nothing mounted. Those of `roots` are known from now on. May block."""
        mounts = whereabouts.mounts()
        real = [os.path.realpath(root) for root in roots if root.startswith("/")]
        bare, served = sorted(self._known(mounts, real) - mounts.keys()), whereabouts.mounted_from()
        own = _own_in_fstab().union(each for each, was in (self._recalled | self._was_own).items() if was)

        def stays_mounted(point: str) -> bool:
            """Servers' mounts within a server's come and go as they are used, as do an automounter's."""
            return bool(mounts[above := whereabouts.mount_of(point, mounts)]) or (
                point in own and above in served
            )

        return [point for point in bare if stays_mounted(point) and os.path.isdir(point)]

    def _known(self, mounts: dict[str, str], real: Sequence[str]) -> set[str]:
        known = self._note(mounts, [*self._data_folders, *real]) | _in_fstab() | self._recalled.keys()
        with contextlib.suppress(OSError):  # A node on a dead disk goes on working.
            for folder in self._fellows.iterdir() if self._fellows else ():
                known |= _noted_in(folder / _NOTE)
        return known

    def _holds_a_file(self, point: str, *, or_a_link: bool = False) -> bool:
        apart = {*self._own, *whereabouts.mounts()}
        for folder, below, names in os.walk(point):
            below[:] = [name for name in below if os.path.join(folder, name) not in apart]
            names += [name for name in below if or_a_link and os.path.islink(os.path.join(folder, name))]
            if any(os.path.join(folder, name) not in apart for name in names):
                return True
        return False

    def _note(self, mounts: dict[str, str], folders: Sequence[str]) -> set[str]:
        with self._writing:
            found = {point: bool(disk) for point, disk in whereabouts.holding(tuple(mounts.items()), folders)}
            self._was_own |= found
            self._seen |= found.keys() - {"/"}
            if self._seen != self._saved:
                with contextlib.suppress(OSError):  # A node on a full disk goes on working.
                    files.write_durably(self._path, b"\0".join(map(os.fsencode, sorted(self._seen))))
                    self._saved = set(self._seen)
            return set(self._seen)


def missing_disk(folder: Path, notes: Path | None) -> str:
    """The bare mount point above the folder, if its disk is not given up. It may be noted in `notes`."""
    real, mounts, expected = os.path.realpath(folder), whereabouts.mounts(), _in_fstab()
    known = expected | (_noted_in(notes / _NOTE) if notes else set())
    disks = mounts.keys() - whereabouts.bound_to_themselves()
    above = (each for each in known if whereabouts.lies_under(real, each, disks))
    points = {each for each in above if each in expected or os.path.isdir(each)}
    bare = (
        each
        for each in points - mounts.keys()
        if mounts[whereabouts.mount_of(each, mounts)] and not is_given_up(each)
    )
    return min(bare, key=lambda each: (each not in expected, each), default="")


def is_expected(point: str) -> bool:
    """Whether the system still means to mount a disk there, which will hide what lies there now."""
    return point in _in_fstab()


def is_given_up(point: str) -> bool:
    return os.path.lexists(os.path.join(point, GIVEN_UP))


def _own_in_fstab() -> set[str]:
    return {point for point, kind in _fstab().items() if whereabouts.is_one_computers(kind)}


def _noted_in(path: Path) -> set[str]:
    return set(map(os.fsdecode, _content(path).split(b"\0"))) - {""}


def _in_fstab() -> set[str]:
    return set(_fstab())


def _fstab() -> dict[str, str]:
    """The type of file system, by mount point."""
    rows = (line.split() for line in _content(FSTAB).splitlines() if not line.lstrip().startswith(b"#"))
    return {
        os.path.normpath(whereabouts.unescaped(row[1])): os.fsdecode(row[2])
        for row in rows
        if len(row) > 3 and row[1][:1] == b"/" and b"noauto" not in row[3].split(b",")
    }


def _content(path: Path) -> bytes:
    try:
        return path.read_bytes()
    except OSError:
        return b""
