"""Decides whether a ledger host with an empty disk may help found the ledger, or must join the one there is.

Silence proves nothing, so the ledger is founded only when every ledger host says that it is blank. Each
empty disk gets a random mark. The first host collects the marks, and the list of them is the founding.
A host whose mark is in a founding has had the same disk since, so it has forgotten nothing.
"""

import contextlib
import logging
import secrets
from collections.abc import Sequence
from pathlib import Path

import msgspec

from elastic_cp.cluster.ledger.etcd_log import has_log
from elastic_cp.cluster.storage import files, json_files

FORMAT = 1

log = logging.getLogger(__name__)


class Standing(msgspec.Struct, frozen=True):
    """What a ledger host knows of the ledger's past. It is stored with etcd's data, and lost with it."""

    format: int
    mark: str
    founding: tuple[str, ...] = ()
    is_blank: bool = True
    """The host has neither founded nor joined a ledger."""
    generation: int = 0
    """Rises when the operator resumes the ledger."""
    is_learner: bool = False
    """It has joined, and may have no vote yet."""
    served_with: str = ""
    """The release and settings of etcd with which the member last served."""


def fresh(*, is_blank: bool) -> Standing:
    """With a mark that no founding names."""
    return Standing(FORMAT, secrets.token_hex(16), is_blank=is_blank)


def load(folder: Path) -> Standing:
    """A damaged file is as good as a lost one. Neither that nor a full disk stops the machine."""
    for unfinished in folder.glob(".writing-*"):
        with contextlib.suppress(OSError):
            unfinished.unlink()
    try:
        return json_files.read(folder / "standing.json", Standing, FORMAT)
    except FileNotFoundError:
        pass
    except (json_files.Damaged, OSError) as error:
        log.warning("%s; it is written anew", error)
    standing = fresh(is_blank=not has_log(folder))
    with contextlib.suppress(OSError):
        store(folder, standing)
    return standing


def store(folder: Path, standing: Standing) -> None:
    files.make_folder(folder)
    files.write_durably(folder / "standing.json", json_files.encode(standing))


def my_founding(mine: Standing, others: Sequence[Standing | None], *, is_first: bool) -> tuple[str, ...]:
    """The founding that this host is part of. Empty if there is none, or none yet."""
    known = [standing for standing in (mine, *others) if standing is not None]
    for standing in known:
        if mine.mark in standing.founding:
            return standing.founding
    if is_first and None not in others and all(standing.is_blank for standing in known):
        return tuple(standing.mark for standing in known)
    return ()
