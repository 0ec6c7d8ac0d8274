"""How a coordinator begins an epoch on a node, and what the node has kept from earlier ones."""

import msgspec

from elastic_cp.model.search.tournament import Trial
from elastic_cp.protocol.core.ports import Epoch, Party, Request
from elastic_cp.protocol.storage.messages import ListFolders, ReplicaHolder
from elastic_cp.tensor.layout.grid import Grid
from elastic_cp.tensor.layout.ranges import Range
from elastic_cp.tensor.scatter.receipts import Receipts


class Drafted(msgspec.Struct, frozen=True):
    """The blocks that a node was loading when an epoch ended."""

    run: int
    grid: Grid
    receipts: dict[int, Receipts]
    vocabulary_hash: int = 0
    has_chunks: bool = False
    """That it has read, and kept to send them again."""


class Exchange(msgspec.Struct, frozen=True, array_like=True):
    """Names one of a block's exchanges across epochs, which may use its sequence number again."""

    lineage: int
    """The epoch since which the block has had its worker."""
    sequence: int


class PeriodState(msgspec.Struct, frozen=True, array_like=True):
    after: Exchange
    goes_on: bool
    """Whether its outcome can be the block's next exchange. Otherwise it has only counts."""
    is_last: bool
    """The block has made its last exchange."""


class AsOf(msgspec.Struct, frozen=True, array_like=True):
    """Which rows a worker keeps: those as of a step of an epoch, and so of its exchange `sequence`."""

    epoch: int
    step: int
    sequence: int
    ranges: tuple[Range, ...] = ()
    """Of its block, if that was assigned."""
    lineage: int = 0
    has_shared: bool = True
    """Not if it is a copy of another worker's private rows."""
    whole_shards: tuple[int, ...] | None = None
    """The shards of which it has every row, if it holds only some rows of the block's others."""

    @property
    def exchange(self) -> Exchange:
        return Exchange(self.lineage, self.sequence)


class Opened(msgspec.Struct, frozen=True):
    blocks: tuple[int, ...]
    """Held in memory, under the layout that was asked about."""
    free_bytes: int
    hung_reads: tuple[str, ...]
    """Input files and patterns, of any job."""
    read_patience_s: float
    drafts: Drafted | None
    positions: dict[int, AsOf]
    """By block, of the rows that its worker has kept."""
    files: dict[str, list[str]]
    """The answer to the listing, or nothing if the disk gave none."""
    cores: int
    """Of the node's host."""
    trials: dict[int, Trial]
    """By rank: the latest that the node has begun. It has kept its samples, and the trial runs on."""
    disk_bytes: int
    """The size of the disk, of which `free_bytes` are left."""
    key_drafts: Drafted | None = None
    ranges: tuple[tuple[Range, ...], ...] = ()
    """Of each block that is left in memory from an assignment."""
    could_not_spill: bool = False
    periods: dict[int, PeriodState] = {}
    """By block."""
    add_drafts: Drafted | None = None
    """Of a refresh whose fit has begun."""


class Open(Request[Opened], frozen=True):
    """Begins an epoch on a node, and ends those before it."""

    epoch: Epoch
    incarnation: str
    coordinator: str
    layout_epoch: int
    replica_holders: tuple[ReplicaHolder, ...]
    """Who keeps copies of this node's files, each on another machine: first choices, then stand-ins."""
    copies: int
    listing: ListFolders
    """Answered with it, which spares a recovery a call to every node."""
    listing_timeout_s: float
    searches: tuple[int, ...]
    """The ranks whose search has not ended."""
    leader: str = ""
    """Who opens it, and in which term. A ledger that has gone back gives an epoch's number out again."""
    party: Party = Party()
    rolled_back_in: int = 0
    """Workers from up to this epoch are of no more use."""


class Confirm(Request[None], frozen=True):
    """Answered only by the incarnation that opened the epoch, so its acknowledgements still stand."""

    epoch: Epoch


class GetRoom(Request[int], frozen=True):
    """The free bytes of a node's disk. None count as free on one that has just failed a write."""
