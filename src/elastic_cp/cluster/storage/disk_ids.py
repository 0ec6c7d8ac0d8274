"""Tells whether a folder of a machine's data is the one that the machine last used.

Each start and stop stamps the folder, in `disk.json`, and keeps a copy off that disk: the *record*.
In between, both go on to a later stamp whenever something reads the folder's, and now and then for snapshots.
So a copy of a running folder has an earlier stamp, and one that is made after a crash has the recorded one.
A folder's *place* is its path within its own file system. That differs between a disk and its bare mount
point, and is the same on a disk that was wiped or exchanged. A container's volume may be one of many folders
in a pool. Another folder of that pool, mounted at the same point, counts as the same place.

    no record                        a first start
    the recorded stamp               the same folder, which may have been moved
    an earlier stamp, same place     the same folder, restored from a backup
    another id or none, same place   *replaced*: a new disk, or one that was given up
    anything else, by another path   *replaced*: the operator has named another data directory
    anything else                    *missing*: the disk is not mounted, or another hides it
"""

import contextlib
import errno
import logging
import os
import secrets
import shlex
import shutil
import threading
from collections.abc import Callable, Iterable, Sequence
from pathlib import Path

import msgspec
import xxhash

from elastic_cp.cluster.config import ClusterConfig
from elastic_cp.cluster.storage import files, json_files, mounts, readers
from elastic_cp.errors import InputError

FORMAT = 1
STAMP = "disk.json"
NOT_IN_USE = "not-in-use"
"""A file by which the manual's backup knows a folder that `node` has refused."""
_ROOM_FOR_DIGITS = b" " * 12
"""A stamp is rewritten in place, and a power cut could tear one that grew."""

log = logging.getLogger(__name__)


class Stamp(msgspec.Struct, frozen=True, omit_defaults=True):
    format: int
    id: str
    starts: int = 0
    """Stops count too, and so does `keep_counting`. Until that begins, the record is one ahead."""
    path: str = ""
    place: str = ""
    mount_point: str = ""
    machine: str = ""
    ledger_host: str = ""
    incarnations: tuple[str, ...] = msgspec.field(default=(), name="lives")
    """Those of the ledger host, on whatever disk. See `ledger/lineages.py`."""


def read_stamp(path: Path) -> Stamp | None:
    try:
        return json_files.read(path, Stamp, FORMAT)
    except (OSError, json_files.Damaged):
        return None


class Records:
    """Where a machine keeps them: beside the cluster file, or else in its user's folder for state."""

    def __init__(self, config: ClusterConfig, data_dir: Path, machine: str) -> None:
        self._cluster = config.file.id or _hash(",".join(config.file.ledger_hosts))
        self._machine = machine
        beside = config.path.with_suffix(".disks")
        folders = [beside, *_state_folders(data_dir)]
        if (writable := next(filter(_is_writable, folders), None)) is None:
            command = shlex.join(["install", "-d", "-o", str(os.getuid()), str(beside)])
            raise InputError(
                f"this machine must record its disks outside {data_dir}, and cannot write to {beside};"
                f" run as root: {command}; or set XDG_STATE_HOME to a folder on another disk"
            )
        self._folders = sorted(folders, key=lambda folder: folder != writable)

    def of_ledger(self, folder: Path, host: str, first_id: str) -> "DiskId":
        blank = Stamp(FORMAT, first_id, machine=self._machine, ledger_host=host)
        return DiskId(folder, self._paths(f"ledger-{host}"), blank)

    def of_node(self, folder: Path) -> "DiskId":
        blank = Stamp(FORMAT, secrets.token_hex(16), machine=self._machine)
        return DiskId(folder, self._paths(self._name_of(folder)), blank)

    def node_folders(self, parent: Path) -> set[Path]:
        """Those in `parent` that have a record."""
        patterns = self._paths(self._name_of(parent / "*"))
        return {parent / path.stem for pattern in patterns for path in pattern.parent.glob(pattern.name)}

    def _name_of(self, folder: Path) -> str:
        return f"nodes-{_hash(f'{self._machine} {folder.parent}')}/{folder.name}"

    def _paths(self, name: str) -> list[Path]:
        paths = [folder / f"{self._cluster}-{name}.json" for folder in self._folders]
        try:
            paths[0].read_bytes()
        except OSError as error:
            if isinstance(error, PermissionError):  # It would pass for no record, and could not be renewed.
                command = shlex.join(["chown", "-R", str(os.getuid()), str(self._folders[0])])
                raise InputError(f"cannot read the record {paths[0]}; run as root: {command}") from error
        return paths


class DiskId:
    """A folder as it was found. `records` are the paths that its record may have; the first is written."""

    def __init__(self, folder: Path, records: Sequence[Path], blank: Stamp) -> None:
        self._folder, self._record_paths, self._blank = folder, records, blank
        self._stamp = read_stamp(folder / STAMP) or blank  # First, so that an automounter has mounted it.
        self._real = mounts.real(folder)
        self._mount = mounts.holding(self._real, mounts.table())
        self._place = str(self._mount.root / self._real.relative_to(self._mount.point))
        self._opened: int | None = None
        self._counting = contextlib.ExitStack()
        self.records = [path for path in records if os.path.exists(path)]
        """None exist at a first start."""
        self._record = max(filter(None, map(read_stamp, records)), key=lambda each: each.starts, default=None)
        if self._record is None and self._stamp is not blank:  # A copy may be the disk that was given up.
            self._stamp = msgspec.structs.replace(self._stamp, id=secrets.token_hex(16))

    @property
    def is_missing(self) -> bool:
        record = self._record_of_another()
        return record is not None and record.path == str(self._folder) and not self._is_at(record)

    @property
    def is_replaced(self) -> bool:
        return self._record_of_another() is not None and not self.is_missing

    @property
    def incarnations(self) -> tuple[str, ...]:
        return self._record.incarnations if self._record else ()

    def why_missing(self) -> str:
        assert self._record is not None
        then, now = Path(self._record.mount_point), self._mount.point
        if then in now.parents:
            return (
                f"the disk at {now} hides the data in {self._folder}; unmount it, and move the data onto it"
            )
        if then == now:
            return f"{self._folder} no longer leads to its disk; mount that, or mend the link"
        return f"{then} is not mounted, or {self._folder} no longer leads there; mount it"

    def mark_as_refused(self) -> None:
        with contextlib.suppress(OSError):
            (self._folder / NOT_IN_USE).touch()

    def stamp(self, incarnations: Iterable[str] = ()) -> None:
        """Makes this the recorded folder. Raises OSError, unless the record names it already."""
        self._counting.close()
        last, stamp = self._record or self._stamp, self._stamp
        is_known = self._record is not None and (last.id, last.place) == (stamp.id, self._place)
        stamp = msgspec.structs.replace(
            self._blank,
            id=stamp.id,
            starts=max(stamp.starts, last.starts) + 1,
            path=str(self._folder),
            place=self._place,
            mount_point=str(self._mount.point),
            incarnations=tuple(sorted({*self.incarnations, *incarnations})),
        )
        with contextlib.suppress(*[OSError] * is_known):
            self.require_same_mount()
            files.make_folder(self._folder)
            self._close()
            self._opened = os.open(self._folder, os.O_RDONLY)
            (self._folder / NOT_IN_USE).unlink(missing_ok=True)
            self._write(self._folder, stamp, _next(stamp), files.write_durably)

    def keep_counting(self, every_s: float) -> None:
        """From a `stamp` to the next, or to `release`. Its thread is its own, since another disk may hang."""
        is_due, is_over = threading.Event(), threading.Event()

        def count(own: int, records: Sequence[int]) -> None:
            while self._count(own, records):
                is_due.wait(every_s)
                is_due.clear()
                if is_over.is_set():
                    return

        def held(path: Path) -> int:
            self._counting.callback(os.close, descriptor := os.open(path, os.O_WRONLY))
            return descriptor

        paths = [each for each in self._record_paths if read_stamp(each) in (self._stamp, _next(self._stamp))]
        if self._opened is None or not paths:
            return
        with contextlib.suppress(OSError):
            own, records = held(Path(f"/proc/self/fd/{self._opened}", STAMP)), [*map(held, paths)]
            self._counting.enter_context(readers.watching(own, is_due))
            (thread := threading.Thread(target=count, args=[own, records], daemon=True)).start()
            for step in (thread.join, is_due.set, is_over.set):
                self._counting.callback(step)

    def _count(self, own: int, records: Sequence[int]) -> bool:
        """If it fails, it leaves the record ahead, unless the folder can no longer change."""
        stamp = _next(self._stamp)
        try:
            _overwrite(own, stamp)
            self._stamp = stamp
        except OSError as error:
            if error.errno == errno.EROFS:
                return False
        try:
            for record in records:
                _overwrite(record, stamp)
            for each in (*records, own):
                os.fdatasync(each)
            self._record = stamp
        except OSError:
            self._stamp = msgspec.structs.replace(stamp, starts=stamp.starts - 2)
            with contextlib.suppress(OSError):
                _overwrite(own, self._stamp)
        return self._stamp == self._record

    def require_same_mount(self) -> None:
        if mounts.holding(mounts.real(self._folder), mounts.table()) != self._mount:
            raise OSError(errno.ESTALE, "another disk has taken its place", str(self._folder))

    def release(self) -> None:
        """Once nothing uses the folder. If a new disk now hides it, its files are moved there."""
        self._counting.close()
        table = mounts.table()
        try:
            if self._opened is None or self._mount not in table:
                return
            held = Path(f"/proc/self/fd/{self._opened}")
            stopped, record = _next(self._stamp), read_stamp(self._record_paths[0])
            with contextlib.suppress(OSError):
                if self._stamp == read_stamp(held / STAMP) and record in (self._stamp, stopped):
                    self._write(held, stopped, stopped, _rewrite)
            is_copied = mounts.holding(self._real, table) != self._mount and _copy(held, self._folder)
            if is_copied and self._stamp == stopped and (held / "files").exists():
                shutil.rmtree(held / "files")  # No erasure or deletion would reach them there.
        except OSError as error:
            log.warning("cannot move %s onto the disk that hides it: %s", self._folder, error)
        finally:
            self._close()

    def _write(self, folder: Path, stamp: Stamp, record: Stamp, write: Callable[[Path, bytes], None]) -> None:
        """A record on the folder's own disk is copied and hidden with it, so then the others are kept too."""
        write(folder / STAMP, json_files.encode(stamp) + _ROOM_FOR_DIGITS)
        self._stamp = stamp
        first, *others = self._record_paths
        _write_record(first, record)
        self._record = record
        if self._mount.point.name and mounts.real(first).is_relative_to(self._mount.point):
            for path in others:
                with contextlib.suppress(OSError):
                    _write_record(path, record)

    def _record_of_another(self) -> Stamp | None:
        record, stamp = self._record, self._stamp
        if record and record.id == stamp.id and (self._is_at(record) or record.starts <= stamp.starts):
            return None
        return record

    def _is_at(self, record: Stamp) -> bool:
        """Whether the folder is at the recorded place, or at that place in another volume of its pool."""
        if record.place == self._place:
            return True
        volume, then, now = self._mount.root, Path(record.place).parts, Path(self._place).parts
        at = len(volume.parts) - 1
        return (
            bool(volume.name)
            and record.mount_point == str(self._mount.point)
            and len(then) == len(now)
            and then[:at] + then[at + 1 :] == now[:at] + now[at + 1 :]
        )

    def _close(self) -> None:
        if self._opened is not None:
            os.close(self._opened)
            self._opened = None


def giving_up(records: Iterable[Path]) -> str:
    """The operator's word that the recorded folders are gone, and that the present ones count."""
    command = shlex.join(["rm", "-r", *map(str, records)])
    return f"only if that data is gone for good, run `{command}` on that machine, and restart it"


def _next(stamp: Stamp) -> Stamp:
    return msgspec.structs.replace(stamp, starts=stamp.starts + 1)


def _overwrite(descriptor: int, stamp: Stamp) -> None:
    os.pwrite(descriptor, json_files.encode(stamp).ljust(os.fstat(descriptor).st_size), 0)


def _rewrite(path: Path, data: bytes) -> None:
    """A full disk has no room for a new file, but the old one's block can be written again."""
    try:
        files.write_durably(path, data)
    except OSError:
        with open(path, "r+b") as file:
            file.write(data)
            file.truncate()
            os.fsync(file.fileno())


def _write_record(path: Path, stamp: Stamp) -> None:
    files.make_folder(path.parent)
    files.write_durably(path, json_files.encode(stamp) + _ROOM_FOR_DIGITS)


def _copy(hidden: Path, folder: Path) -> bool:
    """The stamp goes last, so a copy that is cut short leaves the folder missing."""
    if (folder / STAMP).exists() or (folder / "member").exists():
        return False  # That disk has been in use, so the operator must choose.
    log.warning("copying %s onto the disk that was mounted over it", folder)
    files.make_folder(folder)
    shutil.copytree(
        hidden, folder, symlinks=True, ignore=shutil.ignore_patterns(STAMP, "lost+found"), dirs_exist_ok=True
    )
    for path in (*(each for each in folder.rglob("*") if each.name != "lost+found"), folder):
        files.sync(path)
    files.write_durably(folder / STAMP, (hidden / STAMP).read_bytes())
    return True


def _state_folders(data_dir: Path) -> list[Path]:
    """A service's home is often its data directory, and a record there would go missing with the disk."""
    if named := os.environ.get("XDG_STATE_HOME"):
        return [Path(named, "elastic-cp").absolute()]
    if not (home := Path(os.path.expanduser("~"))).is_absolute():
        return []
    folder, data = home / ".local/state/elastic-cp", mounts.real(data_dir)
    point = mounts.holding(data, mounts.table()).point
    return [] if mounts.real(folder).is_relative_to(point if point.name else data) else [folder]


def _is_writable(folder: Path) -> bool:
    try:
        files.make_folder(folder)
    except OSError as error:
        return error.errno in files.NO_ROOM
    return os.access(folder, os.W_OK | os.X_OK)


def _hash(text: str) -> str:
    return xxhash.xxh64_hexdigest(os.fsencode(text))
