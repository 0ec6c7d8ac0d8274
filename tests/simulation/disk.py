"""A node's disk and threads. A file is visible first and durable later, as with a rename and an fsync."""

import asyncio
import errno
import functools
import math
import os
from dataclasses import dataclass
from pathlib import Path

from elastic_cp.cluster.storage.erasing_room import ErasingRoom
from tests.simulation import inputs
from tests.simulation.loop import settle


@dataclass(eq=False)
class File:
    """One write of one file, and what became of it."""

    place: object
    name: str
    data: bytes
    durable_at: float = math.inf
    lost_at: float = math.inf
    """When it went with its disk, or in a power loss."""
    deleted: bool = False
    damaged: bool = False
    damaged_at: int = -1
    unreadable: bool = False

    def content(self):
        if not self.damaged:
            return self.data
        data = bytearray(self.data)
        data[self.damaged_at] ^= 1
        return bytes(data)


class Platter:
    """What outlives a node's process."""

    def __init__(self, world, place):
        self.files, self.bookmark = {}, b""
        self.latency_s = 0.005
        self.full = self.broken = False
        self.limit_bytes = 0
        """Up to so many in all, a full disk still takes the files for which a node holds room back."""
        self.held_up = None
        """While the disk hangs, the work that waits for it."""
        self._world, self._place = world, place
        self._random = world.random(f"disk {place.id}")

    def delay_s(self):
        return self.latency_s * (0.1 + self._random.expovariate(1.0))

    def free_bytes(self):
        if self.broken:
            raise _error(errno.EIO)
        return 0 if self.full else 10**12

    def hang(self):
        """Nothing is answered, not even with an error. Returns the function that ends it."""

        def resume():
            held_up, self.held_up = self.held_up, None
            for work in held_up or ():
                work()

        self.held_up = self.held_up or []
        return resume

    def put(self, name, data):
        if (self.full and not self._has_room_for(name, data)) or self.broken:
            return _error(errno.EIO if self.broken else errno.ENOSPC)
        file = self.files.get(name)
        if file is None or file.unreadable or file.content() != data:
            file = self.files[name] = File(self._place, name, data)
            self._world.written[name].append(file)
        self._world.happen("write", name, self._place, file)
        return file

    def used_bytes(self):
        return sum(len(file.data) for file in self.files.values())

    def _has_room_for(self, name, data):
        is_for_it = self.limit_bytes and ErasingRoom.is_for(Path(name))
        return is_for_it and self.used_bytes() + len(data) <= self.limit_bytes

    def sync(self, file):
        file.durable_at = min(file.durable_at, self._world.now)

    def delete(self, name):
        for file in [file for file in self.files.values() if f"{file.name}/".startswith(f"{name}/")]:
            self._world.checker.deleting(file)
            self._world.datasets.deleting(file)
            self.files.pop(file.name).deleted = True

    def names_in(self, folder):
        prefix = f"{folder}/" if folder else ""
        return sorted({name[len(prefix) :].split("/")[0] for name in self.files if name.startswith(prefix)})

    def lose_power(self):
        self.become({name: file for name, file in self.files.items() if file.durable_at < math.inf})

    def become(self, files):
        """The disk is swapped for an empty one, or for an earlier copy of its `files`."""
        for name, file in self.files.items():
            if files.get(name) is not file:
                file.lost_at = self._world.now
        self.files, self.bookmark = dict(files), b""

    def save_bookmark(self, data):
        if not (self.full or self.broken):
            self.bookmark = data


class Disk:
    """One process's port. Work that has begun goes on when its caller is cancelled."""

    def __init__(self, platter, process):
        self._platter, self._process = platter, process
        for file in platter.files.values():  # As a `FolderDisk` does, for what a killed process has left.
            platter.sync(file)

    async def write(self, name, data):
        self._process.check()
        done, data = self._process.create_future(), bytes(data)

        def put():
            file = self._platter.put(name, data)
            if isinstance(file, OSError):
                settle(done, file)
            else:
                self._later(lambda: settle(done, self._platter.sync(file)))

        self._later(put)
        await done

    async def read(self, name, offset=0, size=-1):
        file = await self._run(lambda: self._platter.files.get(name), share=0.1)
        if file and file.unreadable:
            raise _error(errno.EIO)
        return file and file.content()[offset : None if size < 0 else offset + size]

    async def read_extents(self, name, extents):
        whole = await self.read(name)
        return whole and b"".join(whole[offset : offset + size] for offset, size in extents)

    async def list(self, folder):
        return await self._run(lambda: self._platter.names_in(folder), share=0.02)

    async def delete(self, name):
        await self._run(lambda: self._platter.delete(name), share=0.1)

    def path(self, name):
        file = None if self._platter.broken else self._platter.files.get(name)
        return inputs.real_path(name, file.content() if file and not file.unreadable else None)

    async def free_bytes(self):
        return await self._run(self._platter.free_bytes, share=0.02)

    def _run(self, work, share):
        self._process.check()
        done = self._process.create_future()
        self._later(lambda: settle(done, _error(errno.EIO) if self._platter.broken else work()), share)
        return done

    def _later(self, work, share=1.0):
        def run():
            if self._platter.held_up is not None:
                self._platter.held_up.append(lambda: self._later(work, share))
            elif self._process.alive:
                work()

        if self._process.alive:
            self._process.call_later(share * self._platter.delay_s(), run)


class Threads:
    """Work runs whole, at one random moment within its duration, even if its caller is cancelled."""

    def __init__(self, place, process, random):
        self._place, self._process, self._random = place, process, random
        self._spent_s = 0.0
        self._held_by = None
        self._ends = {}
        """Of the work under way: its timer, when that is due, the slowness that set it, and the outcome."""

    def of(self, party):
        return self

    def spend(self, seconds):
        """Makes the work that is running take this much longer."""
        self._spent_s += seconds

    def hold(self, waiting):
        """The work that is running does not end until the function that it adds to `waiting` is called."""
        self._held_by = waiting

    def recover(self):
        """The rest of the work that began in a slow spell is done at the present speed."""
        for done, (timer, due, slowness, outcome) in list(self._ends.items()):
            if slowness > self._place.slowness:
                timer.cancel()
                self._end_after((due - self._process.time()) / slowness, done, outcome, self._place.slowness)

    async def mounted(self, work):
        if self._place.mount_slowness > 1:
            await asyncio.sleep(0.005 * self._place.mount_slowness)
        return await self._run(work, 0.005)

    async def compute(self, work):
        return await self._run(work, 0.005)

    async def quick(self, work):
        return await self._run(work, 0.001)

    def _run(self, work, typical_s):
        process = self._process
        process.check()
        done = process.create_future()

        def run():
            if not process.alive:
                return
            self._spent_s, self._held_by = self._random.expovariate(1 / typical_s), None
            try:
                outcome = work()
            except Exception as error:
                outcome = error
            end = functools.partial(self._end_after, self._spent_s, done, outcome, self._place.slowness)
            if self._held_by is None:
                end()
            else:
                self._held_by.append(end)

        process.call_later(self._random.expovariate(1 / typical_s), run)
        return done

    def _end_after(self, spent_s, done, outcome, slowness):
        def end():
            del self._ends[done]
            settle(done, outcome)

        process, left_s = self._process, spent_s * slowness
        self._ends[done] = process.call_later(left_s, end), process.time() + left_s, slowness, outcome


def _error(number):
    return OSError(number, os.strerror(number))
