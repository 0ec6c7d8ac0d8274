"""The requests by which nodes find, fetch and store ranges of the blocks."""

import msgspec

from elastic_cp.protocol.core.ports import Epoch, Request
from elastic_cp.protocol.core.stored import Stored
from elastic_cp.protocol.epochs.session import Span
from elastic_cp.protocol.load.block_store import StoredBlock
from elastic_cp.protocol.load.messages import SaveBlock
from elastic_cp.protocol.nodes.messages import EndWork as EndWork
from elastic_cp.protocol.storage.messages import Located
from elastic_cp.tensor.layout.ranges import Range


class ListRanges(Request[tuple[tuple[Range, ...], ...]], frozen=True):
    """Those of each block in a node's memory. Entries never change under a layout, so this needs no epoch."""

    urgent = True
    job: str
    layout_epoch: int


class GetRange(Request[StoredBlock], frozen=True):
    """The same for the entries."""

    job: str
    layout_epoch: int
    range: Range
    squeeze: bool


class HeldRange(msgspec.Struct, frozen=True, array_like=True):
    range: Range
    address: str
    is_distant: bool
    """Whether it is on another host."""


class Sources(msgspec.Struct, frozen=True, array_like=True):
    """Of a block."""

    ranges: tuple[HeldRange, ...]
    """In order."""
    shard: int
    """Of its private rows."""
    piece: int = 0
    """If so, the ranges come this many slices at a time, and may be spilled."""


class CountSlices(Request[list[int]], frozen=True):
    """The rows of each of these private shards."""

    epoch: Epoch
    mode: int
    dictionaries: tuple[Located, ...]


class JoinRanges(Request[None], frozen=True):
    """Has a node make blocks that it works on in this epoch."""

    epoch: Epoch
    blocks: dict[int, Sources]
    ranges: tuple[Range, ...] = ()
    """Of its one block, if that is assigned. Otherwise they are stored blocks, beside those that it has."""


class DropRanges(Request[None], frozen=True):
    """The node has no more to hand out."""

    epoch: Epoch
    is_assigned: bool = True
    """Otherwise the epoch works on whole blocks."""


class PutOffCopies(Request[None], frozen=True):
    """An assignment is near, and would drop the blocks' copies that are under way.

    They are tried again later.
    """

    epoch: Epoch


class GetPace(Request[float | None], frozen=True):
    """The entries a second at which a node has lately trained."""

    epoch: Epoch


class SaveRanges(Request[dict[int, Stored]], frozen=True):
    """Stores the copy of a block that has been assigned out."""

    epoch: Epoch
    save: SaveBlock
    sources: Sources
    spans: list[Span]
    """Of its private rows."""

    @property
    def block(self) -> int:
        return self.save.block

    @property
    def attempt(self) -> int:
        return self.save.attempt
