"""A disk for spills that is kept in memory, and worlds whose nodes spill nearly everything."""

import errno
import os
import weakref

import numpy as np

from elastic_cp.model.paging.pool import Pool, Pools
from elastic_cp.protocol.core.ports import Host
from elastic_cp.protocol.load import room, shuffler
from tests.simulation import world as worlds

BUDGET = 1000
"""Of a node, so that the tiny input has several pages, shards and rounds of tiles."""


class SpillFile:
    def __init__(self, disk):
        self.disk, self.data = disk, bytearray()

    def write(self, offset, data):
        if number := self.disk.refusal():
            raise OSError(number, os.strerror(number))
        self.data[offset : offset + len(data)] = data.tobytes()
        self.disk.written += len(data)

    def read(self, offset, into):
        if self.disk.refusal() == errno.EIO:
            raise OSError(errno.EIO, os.strerror(errno.EIO))
        into[:] = np.frombuffer(self.data[offset : offset + len(into)], np.uint8)


class SpillDisk:
    def __init__(self, name="the spills", refusal=lambda: 0):
        """`refusal` gives the number of the error that the disk has at present."""
        self.name, self.refusal, self.files, self.written = name, refusal, weakref.WeakSet(), 0

    def create(self):
        self.files.add(file := SpillFile(self))
        return file

    def start(self, work):
        return work

    def damage(self):
        for file in self.files:
            file.data = bytearray(byte ^ 1 for byte in file.data)


def small_pool(budget=100_000, room=0, disk=None):
    pool = Pool(disk or SpillDisk(), budget)
    pool.room = room
    return pool


def spilling(world, *, shares_faults=True):
    """Gives the world `spills`, by node. With `shares_faults` they are full or broken when its disk is."""
    world.spills = {}

    def host(me, *ports, **options):
        def refusal():
            platter = world.place(me.id).platter
            return shares_faults and (errno.EIO if platter.broken else errno.ENOSPC * platter.full)

        disk = world.spills[me.id] = SpillDisk(me.id, refusal)
        return Host(me, *ports, **options, pools=Pools(disk, BUDGET, 1))

    world.limits += [
        (worlds, "Host", host),
        (shuffler, "ABSORB_BYTES", 1),
        (room, "_least_budget", lambda _: BUDGET),
        (room, "all_fits", lambda *_: False),
        (room, "WHOLE_BLOCK_SHARE", 0),
    ]
    return world
