"""Tells a ledger host whose disk is not mounted from a new one, which alone may found a ledger.

All that the host knew is on that disk. So a mount point is known from `/etc/fstab`, or from a note beside
the cluster file, if that can be written. The finding is stored in the bare folder, where the disk hides it.
"""

import contextlib
import os

import msgspec

from elastic_cp.cluster.config import ClusterConfig
from elastic_cp.cluster.ledger import founding
from elastic_cp.cluster.ledger.etcd_process import EtcdProcess
from elastic_cp.cluster.ledger.member_folder import disks_of
from elastic_cp.cluster.storage import files
from elastic_cp.cluster.storage.mount_points import MountPoints
from elastic_cp.tensor.input.access import is_within

GIVEN_UP = "no-disk"
"""The operator's word, as a file in the mount point. No other file says anything about the ledger's disk."""


def mark(config: ClusterConfig, etcd: EtcdProcess) -> None:
    """Call it before any file is made in the data directory."""
    if point := missing(config, etcd):
        with contextlib.suppress(OSError):  # Then the folder stays empty, and `missing` goes on saying so.
            founding.store(etcd.folder, standing_under(point))


def missing(config: ClusterConfig, etcd: EtcdProcess) -> str:
    """The mount point without its disk under which the member would begin, or nothing."""
    folder, notes = os.path.realpath(etcd.folder), config.path.with_suffix(".mounts") / etcd.host.hostname
    if disks_of(etcd.folder) != disks_of(notes):
        with contextlib.suppress(OSError):
            files.make_folder(notes)
    points = [
        each for each in MountPoints(notes, [folder]).plain_folders([folder]) if is_within(folder, each)
    ]
    if any(os.path.lexists(etcd.folder / name) for name in ("standing.json", "member")):
        return ""  # It has begun here, and any finding is stored.
    return next((each for each in points if not os.path.lexists(os.path.join(each, GIVEN_UP))), "")


def standing_under(point: str) -> founding.Standing:
    return msgspec.structs.replace(founding.fresh(is_blank=False), unmounted=point)
