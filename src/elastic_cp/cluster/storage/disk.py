"""A node's data folder.

lock        held while a node runs here; contains its Member
files/      what the protocol stores, with its `write_log.py`; not made while the recorded folder is missing
scratch/    files that are being written; emptied at each start, but for the room for erasures
bookmark/   on a real machine: see `bookmarks.py`
node.log    with a mark: see `node_log.py`
disk.json   on a real machine: see `disk_ids.py`
owner.json  in a machine's first node: the cluster that it belongs to

Starting again needs no free space, so a node on a full disk still serves its files and deletes old ones.
A node never touches another folder that is put at its folder's path, such as a backup.
"""

import asyncio
import contextlib
import errno
import os
import shutil
import threading
import time
import weakref
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import TypeVar

import msgspec

from elastic_cp.cluster.storage import erasing_room, files, precedence, reserve, write_log
from elastic_cp.errors import InputError
from elastic_cp.protocol.core.backup_folders import ID_PREFIX, KEPT, RECEIPTS, RECORDS
from elastic_cp.protocol.core.ports import Member

T = TypeVar("T")

CLAIM_PATIENCE_S = 2.0
"""`occupant` holds the lock for an instant, and a killed node takes a moment to let go."""


def claim(folder: Path, member: Member) -> int:
    """Keeps other nodes out of the folder until the returned descriptor is closed."""
    files.make_folder(folder)
    folder.chmod(0o700)
    lock = files.open_lock(folder / "lock")
    deadline = time.monotonic() + CLAIM_PATIENCE_S
    while not files.try_lock(lock):
        if time.monotonic() > deadline:
            os.close(lock)
            raise InputError(f"{folder} is in use by another node")
        time.sleep(0.01)
    os.ftruncate(lock, os.write(lock, msgspec.json.encode(member)))
    os.fsync(lock)  # So that it keeps its room through a loss of power.
    return lock


def node_folders(data_dir: Path) -> list[Path]:
    """Of a machine. The top of a disk also has others, such as `lost+found`, which only root may enter."""
    return [path for path in data_dir.glob("nodes/*") if path.name.isdecimal()]


def occupant(folder: Path) -> Member | None:
    """The node that runs in the folder now."""
    try:
        with open(folder / "lock", "rb") as lock:
            if files.try_lock(lock.fileno(), is_shared=True):
                return None
            return msgspec.json.decode(lock.read(), type=Member)
    except (FileNotFoundError, NotADirectoryError, msgspec.DecodeError):
        return None


class FolderDisk:
    """A Disk. The caller must have claimed the folder."""

    def __init__(
        self, folder: Path, nodes_on_host: int = 1, lacks_disk: str = "", reserve_bytes: int = 0
    ) -> None:
        self._lacks_disk, self._reserve_bytes = lacks_disk, reserve_bytes
        self._nodes_on_host = nodes_on_host
        self._folder = folder
        self._opened = os.open(folder, os.O_RDONLY)
        """Kept open, so that no later folder gets its inode."""
        weakref.finalize(self, os.close, self._opened)
        self._root = folder / "files"
        self._scratch = folder / "scratch"
        self._pool = ThreadPoolExecutor(8, "disk")
        self._tree_lock = threading.Lock()
        """Held while names change, so that a folder which one thread can see is already durable."""
        self._scratch.mkdir(mode=0o700, exist_ok=True)
        # Earlier releases wrote the last two.
        for left in (*self._scratch.iterdir(), *folder.glob(".writing-*"), folder / "witness.json"):
            with contextlib.suppress(OSError):
                if left.name != erasing_room.NAME:
                    left.unlink()
        self._log: write_log.WriteLog | None = None
        if not lacks_disk:
            files.make_folder(self._root)
            with contextlib.suppress(OSError):  # A node with a failing disk still works.
                self._log = write_log.WriteLog(self._root, self._scratch, self._tree_lock)
        # An earlier process may have died between making a name and syncing it.
        for path, _, _ in os.walk(self._root):
            files.sync(Path(path))
        self._room = erasing_room.ErasingRoom(self._root, self._scratch, nodes_on_host, reserve_bytes)

    async def write(self, name: str, data: bytes | memoryview) -> None:
        await self._off_loop(self._write, self._locate(name), data)

    async def read(self, name: str, offset: int = 0, size: int = -1) -> bytes | None:
        def read(path: Path) -> bytes:
            with open(path, "rb") as file:
                file.seek(offset)
                return file.read(size)

        return await self._if_there(read, name)

    async def read_extents(self, name: str, extents: Sequence[tuple[int, int]]) -> bytes | memoryview | None:
        def read(path: Path) -> memoryview:
            import numpy as np  # Commands import this module. A bytearray would first be filled with zeros.

            room, filled = np.empty(sum(size for _, size in extents), np.uint8).data, 0
            with open(path, "rb") as file:
                for offset, size in extents:
                    file.seek(offset)
                    filled += file.readinto(room[filled : filled + size])
            return room[:filled]

        return await self._if_there(read, name)

    async def _if_there(self, read: Callable[[Path], T], name: str) -> T | None:
        try:
            return await self._off_loop(read, self._locate(name))
        except (FileNotFoundError, NotADirectoryError):
            return None

    async def list(self, folder: str) -> list[str]:
        try:
            return sorted(await self._off_loop(self._list, self._locate(folder) if folder else self._root))
        except (FileNotFoundError, NotADirectoryError):
            return []

    async def delete(self, name: str) -> None:
        await self._off_loop(self._delete, self._locate(name))

    def path(self, name: str) -> str:
        return str(self._locate(name))

    async def free_bytes(self) -> int:
        return await self._off_loop(reserve.free_bytes, self._scratch, self._reserve_bytes)

    def _locate(self, name: str) -> Path:
        parts = name.removesuffix("/").split("/")
        if "\0" in name or any(part in ("", ".", "..") for part in parts):
            raise PermissionError(f"{name!r} is not a name inside the node's folder")
        return self._root.joinpath(*parts)

    async def _off_loop(self, work: Callable[..., T], *arguments: object) -> T:
        def in_own_folder() -> T:
            self._check_folder()
            return work(*arguments)

        return await asyncio.get_running_loop().run_in_executor(self._pool, in_own_folder)

    def _check_folder(self) -> None:
        with contextlib.suppress(FileNotFoundError):
            if not os.path.samestat(self._folder.stat(), os.fstat(self._opened)):
                raise OSError(errno.ESTALE, "another folder has taken this node's place", str(self._folder))

    def _list(self, folder: Path) -> Sequence[str]:
        if self._log and folder == self._root and self._tree_lock.acquire(blocking=False):
            self._log.checkpoint_if_due()  # Every node lists its jobs now and then.
            self._tree_lock.release()
        return [name for name in os.listdir(folder) if folder != self._root or name != write_log.NAME]

    def _write(self, path: Path, data: bytes | memoryview) -> None:
        if self._lacks_disk:
            raise OSError(errno.ENODEV, self._lacks_disk)
        owner, *below = path.relative_to(self._root).parts
        is_of_a_job = len(below) == 2 and not owner.startswith(ID_PREFIX)
        if self._log and is_of_a_job and memoryview(data).nbytes <= write_log.LARGEST_FILE_BYTES:
            with self._tree_lock:
                if self._log.write(path, data, self._reserve_bytes):
                    return
        with precedence.turn(self._folder.parent, memoryview(data).nbytes, is_first=is_of_a_job) as give_way:
            temporary = self._write_temporary(path, data, give_way)
        try:
            with self._tree_lock, self._room.following(path):
                files.make_folder(path.parent)
                if self._log:
                    self._log.sync_folders_of(path)
                temporary.replace(path)
        except OSError:
            temporary.unlink()
            raise
        files.sync(path.parent)
        if self._log and is_of_a_job:
            with self._tree_lock:
                self._log.forget(path)
        if not self._room.is_for(path):
            self._room.adjust()

    def _write_temporary(self, path: Path, data: bytes | memoryview, give_way: Callable[[], None]) -> Path:
        usual = 0 if path.parent.name in (KEPT, RECEIPTS, RECORDS) else self._reserve_bytes  # For backups.
        size, reserve_bytes = memoryview(data).nbytes, usual
        while True:
            try:
                return files.write_temporary(
                    self._scratch, data, self._nodes_on_host, reserve_bytes, give_way
                )
            except OSError as error:
                may_have_more = error.errno in files.NO_ROOM and self._room.is_for(path)
                if not (may_have_more and (given := self._room.give_up(size))):
                    raise
                reserve_bytes = 0 if given >= size else usual  # The ledger has no less than before.

    def _delete(self, path: Path) -> None:
        with (
            self._tree_lock,
            self._room.following(path),
            contextlib.suppress(FileNotFoundError, NotADirectoryError),
        ):
            self._check_folder()
            if self._log:
                self._log.forget(path)
            if path.is_dir():
                try:
                    path.rmdir()  # This needs no right to read it, which a restore's mark may lack.
                except OSError:
                    shutil.rmtree(path)
            else:
                path.unlink()
            files.sync(path.parent)
        self._room.adjust()
