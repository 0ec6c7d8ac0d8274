"""Tells a ledger host whose disk is not mounted from a new one, which alone may found a ledger.

All that the host knew is on that disk. So a mount point is known from `/etc/fstab`, or from a note beside
the cluster file, if that can be written. The finding is stored in the bare folder, where the disk hides it.
"""

import asyncio
import contextlib
import logging
import os

import msgspec

from elastic_cp.cluster.config import ClusterConfig
from elastic_cp.cluster.ledger import founding
from elastic_cp.cluster.ledger.etcd_process import EtcdProcess
from elastic_cp.cluster.storage import files
from elastic_cp.cluster.storage.mount_points import MountPoints
from elastic_cp.tensor.input import whereabouts
from elastic_cp.tensor.input.access import is_within

LOOK_EVERY_S = 1.0

log = logging.getLogger(__name__)


def mark(config: ClusterConfig, etcd: EtcdProcess) -> None:
    """Call it before any file is made in the data directory."""
    folder, notes = os.path.realpath(etcd.folder), config.path.with_suffix(".mounts") / etcd.host.hostname
    mounts = tuple(whereabouts.mounts().items())
    if whereabouts.holding(mounts, [folder]) != whereabouts.holding(mounts, [os.path.realpath(notes)]):
        with contextlib.suppress(OSError):
            files.make_folder(notes)
    if points := [
        each for each in MountPoints(notes, [folder]).unmounted([folder]) if is_within(folder, each)
    ]:
        with contextlib.suppress(OSError):  # Then no founding can be stored either.
            standing = msgspec.structs.replace(founding.fresh(is_blank=False), unmounted=points[0])
            founding.store(etcd.folder, standing)


async def until_mounted(point: str) -> None:
    """Never returns if there is none, or if it is mounted already."""
    if not point or point in whereabouts.mounts():
        await asyncio.Future()
    while point not in whereabouts.mounts():
        await asyncio.sleep(LOOK_EVERY_S)
    log.warning("%s is mounted now, so this machine starts over", point)
