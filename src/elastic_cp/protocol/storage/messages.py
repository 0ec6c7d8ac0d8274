"""What a node is asked about the files that it keeps."""

import msgspec
import numpy as np

from elastic_cp.protocol.core.ports import Member, Request
from elastic_cp.tensor.stored.file_format import Span

DAMAGED = " (damaged)"
"""In a listing, this follows the name of a copy that did not match its checksum at its last reading."""
RESTORED = "restored"
"""The empty folder that a restore leaves in each dataset's. It may be root's, so it is never opened."""


class Located(msgspec.Struct, frozen=True, array_like=True):
    """A stored file, with addresses to ask for it."""

    name: str
    checksum: int
    addresses: tuple[str, ...]
    last: tuple[str, ...] = ()
    """Those of them to ask last: given up, set aside or drained."""
    zones: tuple[str, ...] = ()
    """Of each address, if any is declared."""


class ReplicaHolder(msgspec.Struct, frozen=True, array_like=True):
    """A node that is asked to keep a copy."""

    id: str
    incarnation: str
    address: str
    zone: str

    @classmethod
    def of(cls, member: Member) -> "ReplicaHolder":
        return cls(member.id, member.incarnation, member.address, member.zone)


class Retention(msgspec.Struct, frozen=True):
    """What a node may let go of. Acting on an old one is safe: it only lets go of less."""

    open_from: int
    """Epochs below this have ended."""
    idle: bool
    """Nothing needs to stay in memory."""
    before: str
    """Folders whose path sorts below this may be deleted, unless they are kept."""
    keep: tuple[str, ...]
    deleted: bool
    still_arriving: bool = False
    """The job has ended during its upload. When that ends too, this changes, so nodes sweep again."""
    keeps_lists: bool = False
    """A backup is being taken, whose ledger may name lists that the job has let go since."""


class Sweep(Request[dict[str, Retention]], frozen=True):
    jobs: tuple[str, ...]
    catalog: str
    to_leader: bool = False
    fresh: bool = False
    """No node on the way may answer from memory."""


class SweepNews(Request[dict[str, Retention] | None], frozen=True):
    """Answered with the retentions that have changed since that catalog. None if all may have."""

    since: str
    catalog: str
    to_leader: bool = False


class Put(Request[None], frozen=True):
    """Answered once the file is durable."""

    incarnation: str
    name: str
    checksum: int
    data: np.ndarray


class PutPiece(Request[int], frozen=True):
    """Answered with how many of the file's bytes the node has. If that is all, the file is durable."""

    incarnation: str
    name: str
    checksum: int
    size: int
    """These two are the whole file's."""
    offset: int
    data: np.ndarray


class Get(Request[np.ndarray], frozen=True):
    name: str
    checksum: int


class Copy(Request[None], frozen=True):
    """Asks a node to fetch a file and keep it. One of its holders only does so if its copy is unsound."""

    file: Located


class GetRemains(Request[np.ndarray], frozen=True):
    """Answered with a copy as it is, unchecked, and with zeros where it cannot be read."""

    name: str
    size: int


class PieceTogether(Request[None], frozen=True):
    """Asks a node to make a sound copy from the damaged ones, and keep it."""

    file: Located
    size: int
    index: Span | None


class Scrub(Request[None], frozen=True):
    """Asks a node to find those of its copies that no longer match their checksums."""

    checksums: dict[str, int]
    """By file name."""


class AwaitCopies(Request[list[str]], frozen=True):
    """Answered once the node has no copy of a file in these folders on its way to another."""

    paths: tuple[str, ...]
    at_once: bool = False
    """Answer now, with the ids of the replica holders that have yet to confirm one."""


class CountCopies(Request[dict[str, dict[str, bool | None]]], frozen=True):
    """For the files that the node has lately saved in these folders: whether each replica holder has taken
    its copy.

    None is for one that is still on its way after `within_s`. A replica holder that was out of reach is left
    out.
    """

    paths: tuple[str, ...]
    within_s: float


class ListFolders(Request[dict[str, list[str]]], frozen=True):
    paths: tuple[str, ...]
    readable_only: bool = False
    """Leaves out the files whose last reading failed, and those that may not be durable yet."""
    starts: tuple[str, ...] = ("",)
    """And those whose names begin in another way."""


class TakeStock(Request[dict[str, int]], frozen=True):
    """Answered with a checksum, for each job, of the names of the node's readable files."""


class ListAll(Request[dict[str, list[str]]], frozen=True):
    """Answered as `ListFolders`, for every folder of a dataset, and with the files that are on their way."""

    dataset: str
    """Its id."""
    is_purging: bool = False
    """Rows were erased or deleted, so the node must also forget the blocks that it keeps in memory."""


class Remove(Request[None], frozen=True):
    """Files or folders that the ledger will never name again."""

    incarnation: str
    names: tuple[str, ...]


class MarkSpares(Request[str], frozen=True):
    """Answered with a mark that these copies bear until a `Copy` relies on them, or the next marking."""

    names: tuple[str, ...]


class DropSpares(Request[None], frozen=True):
    """Removes those of these copies that still bear the mark."""

    mark: str
    names: tuple[str, ...]
