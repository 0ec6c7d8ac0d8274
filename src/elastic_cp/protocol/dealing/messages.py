"""The requests by which nodes find, fetch and store ranges of the blocks."""

import msgspec

from elastic_cp.protocol.core.ports import Epoch, Request
from elastic_cp.protocol.core.stored import Stored
from elastic_cp.protocol.load.keeping import StoredBlock
from elastic_cp.protocol.load.messages import SaveBlock
from elastic_cp.tensor.ranges import Range


class EndWork(Request[None], frozen=True):
    """To a node that a job has left, so that it has its processor for handing its blocks out."""

    urgent = True
    job: str
    before_epoch: int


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


class JoinRanges(Request[None], frozen=True):
    """Has a node make the block that it works on in this epoch."""

    epoch: Epoch
    block: int
    shard: int
    """Of its private rows."""
    ranges: tuple[Range, ...]
    sources: tuple[HeldRange, ...]
    """Of those ranges, in order."""


class DropRanges(Request[None], frozen=True):
    """The node has no more to hand out."""

    epoch: Epoch
    is_dealt: bool = True
    """Otherwise the epoch works on whole blocks."""


class GetPace(Request[float | None], frozen=True):
    """The entries a second at which a node has lately trained."""

    epoch: Epoch


class SaveRanges(Request[dict[int, Stored]], frozen=True):
    """Stores the copy of a block that has been dealt out."""

    epoch: Epoch
    save: SaveBlock
    shard: int
    sources: tuple[HeldRange, ...]

    @property
    def block(self) -> int:
        return self.save.block

    @property
    def attempt(self) -> int:
        return self.save.attempt
