"""Tells a ledger host whose disk is not mounted from a new one, which alone may found or join a ledger.

All that the host knew is on that disk. So a mount point is known from `/etc/fstab`, or from a note beside
the cluster file, if that can be written. The finding is stored in the bare folder, where the disk hides it.
"""

import contextlib
import hashlib
import os
from pathlib import Path

import msgspec

from elastic_cp.cluster.config import ClusterConfig
from elastic_cp.cluster.ledger import founding
from elastic_cp.cluster.ledger.etcd_process import EtcdProcess, LedgerHost
from elastic_cp.cluster.ledger.member_folder import disks_of
from elastic_cp.cluster.storage import files
from elastic_cp.cluster.storage.mount_points import MountPoints, is_expected, missing_disk

_MACHINE_ID = Path("/etc/machine-id")


def folder_to_use(config: ClusterConfig, host: LedgerHost, folder: Path) -> Path:
    """One without a log, if the folder's is only what the host's disk would hide."""
    point = missing_disk(folder, notes_of(config, host))
    is_uncovered = point and is_expected(point) and os.path.lexists(folder / "member")
    return folder / "waiting" if is_uncovered else folder


def mark(config: ClusterConfig, etcd: EtcdProcess) -> None:
    """Call it before any file is made in the data directory."""
    if point := missing(config, etcd):
        with contextlib.suppress(OSError):  # Then the folder stays empty, and `missing` goes on saying so.
            founding.store(etcd.folder, standing_under(point))


def missing(config: ClusterConfig, etcd: EtcdProcess) -> str:
    """The mount point without its disk under which the member would begin, or nothing."""
    notes = notes_of(config, etcd.host)
    if disks_of(etcd.folder) != disks_of(notes):
        with contextlib.suppress(OSError):
            files.make_folder(notes)
    MountPoints(notes, [os.path.realpath(etcd.folder)])  # It notes those that are mounted.
    if any(os.path.lexists(etcd.folder / name) for name in ("standing.json", "member")):
        return ""  # It has begun here, and any finding is stored.
    return missing_disk(etcd.folder, notes)


def is_bare(config: ClusterConfig, etcd: EtcdProcess) -> bool:
    """Now. A stored finding may have been copied to a disk, or the mount point given up since."""
    return bool(missing_disk(etcd.folder, notes_of(config, etcd.host)))


def notes_of(config: ClusterConfig, host: LedgerHost) -> Path:
    """A replacement has notes of its own, so that it can join. That of a lone host needs the same data."""
    name = host.hostname
    if len(config.file.ledger_hosts) > 1:
        with contextlib.suppress(OSError):
            name += f"-{hashlib.sha256(_MACHINE_ID.read_bytes()).hexdigest()[:12]}"
    return config.path.with_suffix(".mounts") / name


def standing_under(point: str) -> founding.Standing:
    return msgspec.structs.replace(founding.fresh(is_blank=False), unmounted=point)
