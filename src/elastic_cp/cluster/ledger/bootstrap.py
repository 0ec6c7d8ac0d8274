"""Decides whether a ledger host with an empty disk may help found the ledger, or must join the one there is.

Silence proves nothing, so the ledger is founded only when every ledger host says that it is blank, which
none does that has a record of an earlier disk (`storage/disk_ids.py`). So each `cluster init` founds once.

Each empty disk gets a random mark. The first host collects the marks, and their list is the founding.
A host whose mark is in a founding may take part until the ledger has had a leader. After that it may have
voted, and lost its log since, so it joins as a new member.
"""

import contextlib
import logging
import os
import secrets
from collections.abc import Sequence
from pathlib import Path

import msgspec

from elastic_cp.cluster.ledger.etcd_log import Position, has_log
from elastic_cp.cluster.storage import files, json_files
from elastic_cp.errors import InputError

FORMAT = 2
_JOB_FILES = "nodes/*/files/*"

log = logging.getLogger(__name__)


class Resumption(msgspec.Struct, frozen=True):
    token: str
    """Random, so that no two resumptions pass for one."""
    after: Position
    """How far the logs went that it knew of, and took the place of."""


class Standing(msgspec.Struct, frozen=True):
    """What a ledger host knows of the ledger's past. It is stored with etcd's data, and lost with it."""

    format: int
    mark: str
    founding: tuple[str, ...] = ()
    is_blank: bool = True
    """The host has neither founded nor joined a ledger."""
    generation: int = 0
    """Format 1 numbered its resumptions by a clock. This is the last of those."""
    resumptions: tuple[Resumption, ...] = ()
    """Those that led to this log, from the first."""
    incarnations: tuple[str, ...] = msgspec.field(default=(), name="lives")
    """A random token for each start in which this host voted on the way to this log, on whatever disk."""
    incarnations_seen: dict[str, tuple[str, ...]] = msgspec.field(default_factory=dict, name="lives_seen")
    """The same for each other host, as far as this one has heard."""
    is_learner: bool = False
    """It has joined, and may have no vote yet."""
    served_with: str = ""
    """The release and settings of etcd with which the member last served."""
    was_removed: bool = False
    """The member's folder was gone, but the files of jobs beside it were not."""

    @property
    def lineage(self) -> "Lineage":
        return self.generation, self.resumptions


Lineage = tuple[int, tuple[Resumption, ...]]
"""Within one lineage, Raft keeps the logs alike. Logs of two lineages must never meet."""


def fresh(*, is_blank: bool) -> Standing:
    """With a mark that no founding names."""
    return Standing(FORMAT, secrets.token_hex(16), is_blank=is_blank)


def load(folder: Path) -> Standing:
    """A damaged file is as good as a lost one. Neither that nor a full disk stops the machine."""
    for unfinished in folder.glob(".writing-*"):
        with contextlib.suppress(OSError):
            unfinished.unlink()
    try:
        return _read(folder / "standing.json")
    except FileNotFoundError:
        pass
    except (json_files.Damaged, OSError) as error:
        log.warning("%s; it is written anew", error)
    standing = fresh(is_blank=not has_log(folder) and not _has_traces(folder))
    if not os.path.lexists(folder) and any(folder.parent.glob(_JOB_FILES)):  # A mount point would be there.
        standing = msgspec.structs.replace(standing, was_removed=True)
    with contextlib.suppress(OSError):
        store(folder, standing)
    return standing


def _read(path: Path) -> Standing:
    with contextlib.suppress(InputError):
        return msgspec.structs.replace(json_files.read(path, Standing, 1), format=FORMAT)
    return json_files.read(path, Standing, FORMAT)


def _has_traces(folder: Path) -> bool:
    """Whether the data directory shows that there has been a ledger: a log set aside, or a job's files."""
    traces = f"{folder.name}.old*", f"{folder.name}/old*", _JOB_FILES
    return any(any(folder.parent.glob(each)) for each in traces)


def store(folder: Path, standing: Standing) -> None:
    files.make_folder(folder)
    files.write_durably(folder / "standing.json", json_files.encode(standing))


def my_founding(
    mine: Standing, others: Sequence[Standing | None], *, is_first: bool, has_had_leader: bool = False
) -> tuple[str, ...]:
    """The founding that this host, which has no log, is part of. Empty if there is none, or none yet."""
    known = [standing for standing in (mine, *others) if standing is not None]
    if has_had_leader or any(standing.served_with for standing in known):
        return ()
    if not mine.is_blank and None in others:
        return ()  # It has begun once, and only the others can tell that nothing came of that.
    for standing in known:
        if mine.mark in standing.founding:
            return standing.founding
    if is_first and None not in others and all(standing.is_blank for standing in known):
        return tuple(standing.mark for standing in known)
    return ()
