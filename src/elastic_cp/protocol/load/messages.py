"""The requests that turn input files into blocks."""

import functools
from collections.abc import Sequence

import msgspec
import numpy as np
from msgspec.structs import replace

from elastic_cp.model.block import Block
from elastic_cp.model.exchange import Baseline
from elastic_cp.model.mask import Mask
from elastic_cp.model.problem import Problem, Totals
from elastic_cp.protocol.core import stored_format
from elastic_cp.protocol.core.mesh import Mesh
from elastic_cp.protocol.core.ports import Epoch, Request
from elastic_cp.protocol.core.records import Source
from elastic_cp.protocol.core.stored import Stored
from elastic_cp.protocol.listing.messages import SurveyPiece as SurveyPiece
from elastic_cp.protocol.storage.messages import Located
from elastic_cp.tensor.blocks.tile_opener import Tally
from elastic_cp.tensor.labelling.dictionary import Dictionary, Offer
from elastic_cp.tensor.labelling.labels import Labels
from elastic_cp.tensor.layout.grid import Sharding
from elastic_cp.tensor.layout.needs import Extent
from elastic_cp.tensor.repeats.superseded import Superseded
from elastic_cp.tensor.scatter.arenas import Loan
from elastic_cp.tensor.scatter.chunks import Chunk
from elastic_cp.tensor.scatter.receipts import Stretch, Unsent
from elastic_cp.tensor.scatter.row_format import RowFormat
from elastic_cp.tensor.source import InputOptions


class HashFiles(Request[list[str]], frozen=True):
    """Answered with a digest of each one's bytes, as they are stored."""

    sources: tuple[Source, ...]


class GetVocabularies(Request[dict[int, Labels]], frozen=True):
    """Those with which the node's drafts were begun."""

    epoch: Epoch
    reading: int


class Prepare(Request[list[tuple[Stretch, ...]]], frozen=True, dict=True):
    """Readies a node to read pieces and to collect its blocks. Answered with the rows that it has kept."""

    epoch: Epoch
    run: int
    """The record's `reading`."""
    form: RowFormat
    options: InputOptions
    loss: str
    places: np.ndarray
    """The next three properties. They are packed, since every node gets them and they name every node."""
    read_patience_s: float
    """The longest of any node's, so that a slow server does not cost a load for each node that uses it."""
    squeeze: bool
    """Within one host, that would cost more than the bytes do."""
    compares: bool = False
    """Whether a file whose inode changes is judged by its rows."""
    is_direct: bool = False
    """Whether rows go straight to their blocks, and not by way of the mesh."""
    keeps_chunks: bool = False
    opens_ranges: bool = False
    """The blocks come from a dataset's tiles, without a shuffle."""
    shunned: tuple[str, ...] = ()
    """The nodes that pass nothing on if another can."""

    @functools.cached_property
    def _unpacked(self) -> tuple[dict[int, str], Mesh, list[str]]:
        return stored_format.unpack(self.places, tuple[dict[int, str], Mesh, list[str]])

    @property
    def destinations(self) -> dict[int, str]:
        """The address for each block that is wanted. Other blocks' entries are passed over."""
        return self._unpacked[0]

    @property
    def mesh(self) -> Mesh:
        return self._unpacked[1]

    @property
    def key_holders(self) -> list[str]:
        """The addresses that know which rows are superseded, after a shuffle of the keys."""
        return self._unpacked[2]

    @property
    def of_keys(self) -> bool:
        return self.form.is_of_keys


class ReadOrder(msgspec.Struct, frozen=True, array_like=True):
    source: Source
    piece: int
    """Within the file."""
    number: int
    """Within the job."""
    start: int
    """The rows before this are passed over."""


class Shuffled(msgspec.Struct, frozen=True, array_like=True):
    rows: int
    digests: dict[str, str]
    """By path."""


class Shuffle(Request[Shuffled], frozen=True):
    """Answered once each row has reached its block, as have those of earlier answers."""

    epoch: Epoch
    bundle: int
    orders: tuple[ReadOrder, ...]
    blocks: tuple[int, ...] | None
    """Those that lack these rows. None: all that are to be built."""
    of_keys: bool = False
    reads_ahead: bool = False
    """It may be answered while rows are on their way. A later one without this must then follow."""
    hashes: bool = False
    """Whether to hash the files whose last pieces it reads, unless they are objects."""


class Lent(msgspec.Struct, frozen=True):
    data: np.ndarray
    checksum: int
    stamp: tuple[int, int, int] | None


class LendFile(Request[Lent], frozen=True):
    epoch: Epoch
    source: Source


class BorrowFile(Request[Stored], frozen=True):
    """Has a node copy an input file from the lender to its own disk."""

    epoch: Epoch
    source: Source
    lender: str
    name: str


class Resend(Request[None], frozen=True):
    """Answered once rows that the node has kept have reached these blocks."""

    epoch: Epoch
    split: int
    """Their place in its answer to `Prepare`."""
    blocks: tuple[int, ...]
    of_keys: bool


class GetSuperseded(Request[Superseded], frozen=True):
    """Those of some pieces that the node's blocks of keys have found."""

    epoch: Epoch
    pieces: tuple[int, ...]


class ReadStamps(Request[list[tuple[int, int, int] | None]], frozen=True):
    """Answered with each file's stamp, or with nothing if that hangs."""

    epoch: Epoch
    paths: tuple[str, ...]


class FindRewritten(Request[str | None], frozen=True):
    """Names a file whose inode has changed since the node began to read it, but not its size or time.

    If the plan `compares`, only one whose rows have changed too.
    """

    epoch: Epoch


class CountLabels(Request[tuple[int, ...]], frozen=True):
    """The most labels that any of the node's blocks has, by mode. Waits until they are whole and sorted."""

    epoch: Epoch


class SavedDictionary(msgspec.Struct, frozen=True):
    stored: Stored
    rows: dict[int, int]
    integers: dict[int, bool]
    """By mode: whether every label is a plain integer."""
    common: dict[int, bytes] = {}
    """As `common_labels` gives them."""
    used: dict[int, int] = {}
    """By mode, the rows that have entries. Those of a declared range may have none."""


class SaveDictionaries(Request[dict[int, SavedDictionary]], frozen=True):
    """Waits for the shards' offers."""

    epoch: Epoch
    sharding: Sharding
    shards: tuple[int, ...]
    folder: str
    expected: dict[int, int] | None = None
    """The dictionaries' checksums, if they were saved before."""

    def add(self, replies: Sequence[dict[int, SavedDictionary]]) -> dict[int, SavedDictionary]:
        return {shard: own for reply in replies for shard, own in reply.items()}


class BuiltBlock(msgspec.Struct, frozen=True):
    block: int
    content_hash: int
    totals: Totals
    extent: Extent
    has_two_times: bool
    checksums: dict[str, float]


class BuiltBlocks(msgspec.Struct, frozen=True):
    """Some blocks, with the sum of what they have counted."""

    blocks: list[BuiltBlock]
    """In order."""
    tally: Tally
    unsent: Unsent
    rows_read: int | None
    """Of the whole input, as `unsent` then is. None for ranges of a dataset, which know only their own."""

    @staticmethod
    def total(parts: Sequence["BuiltBlocks"]) -> "BuiltBlocks":
        first, *others = parts = sorted(parts, key=lambda own: [each.block for each in own.blocks[:1]])
        blocks = sorted((each for own in parts for each in own.blocks), key=lambda each: each.block)
        unsent = sum((own.unsent for own in others if own.rows_read is None), first.unsent)
        return BuiltBlocks(blocks, Tally.total([own.tally for own in parts]), unsent, first.rows_read)


class Build(Request[BuiltBlocks], frozen=True):
    """Has a node offer its blocks' labels once they are whole, and number them by the dictionaries."""

    epoch: Epoch
    sharding: Sharding
    owners: dict[int, str]
    folder: str
    """In which the owners save the dictionaries."""
    only_offers: bool = False
    """The blocks then stay drafts."""

    def add(self, replies: Sequence[BuiltBlocks]) -> BuiltBlocks:
        return BuiltBlocks.total(replies)


class Unobserved(msgspec.Struct, frozen=True, eq=False):
    """What the blocks are to know of unknown cells."""

    only_given: bool = False
    mask: np.ndarray | None = None
    """The whole tensor's, packed."""
    layer_sizes: tuple[tuple[int, ...], ...] = ()

    def applied_to(self, index: int, block: Block) -> Block:
        if self.mask is None:
            return replace(block, only_given=True) if self.only_given else block
        mask = stored_format.unpack(self.mask, Mask)
        layers = np.unravel_index(index, list(map(len, self.layer_sizes)))
        for mode in (mode for mode in mask.modes if len(self.layer_sizes[mode]) > 1):
            mask = mask.taken(
                mode, sum(self.layer_sizes[mode][: layers[mode]]) + np.arange(block.sizes[mode])
            )
        return replace(block, mask=mask)


class Rebuild(Request[None], frozen=True):
    """The same for lost blocks, whose dictionaries are stored."""

    epoch: Epoch
    blocks: tuple[int, ...]
    sharding: Sharding
    dictionaries: dict[int, Located]
    expected: dict[int, int]
    """Each block's content hash."""
    unobserved: Unobserved = Unobserved()


class EndLoading(Request[None], frozen=True):
    """The layout is committed, so what was kept to repeat a step of loading can go."""

    epoch: Epoch
    keeps_chunks: bool = False
    """Until the blocks are stored."""


class MeasureBaseline(Request[list[Baseline]], frozen=True):
    epoch: Epoch
    problem: Problem
    unobserved: Unobserved = Unobserved()
    """The blocks keep it."""

    def add(self, replies: Sequence[list[Baseline]]) -> list[Baseline]:
        return [own for reply in replies for own in reply]


class FetchBlocks(Request[None], frozen=True):
    """Leaves the node with exactly these blocks in memory. None stands for one that it has."""

    epoch: Epoch
    blocks: dict[int, tuple[Located, ...] | None]
    """The files of each one's runs of slices."""
    spills: bool = False
    """Whether their entries then go to the disk, so that another block can be built."""


class SaveBlock(Request[dict[int, Stored]], frozen=True):
    epoch: Epoch
    folder: str
    block: int
    attempt: int
    files: tuple[int, ...]
    """Each takes a run of its slices."""


class Parcel(msgspec.Struct, frozen=True, array_like=True):
    block: int
    stretches: tuple[Stretch, ...]
    chunk: Chunk | None
    """The block's share of those rows of the input, if it has any."""
    loan: Loan | None = None
    """In place of the chunk, from a node of the same host."""


class Deliver(Request[None], frozen=True):
    """Entries for blocks. The receiver passes on those that are not its own."""

    epoch: Epoch
    parcels: tuple[Parcel, ...]
    of_keys: bool = False
    name: str = ""
    """By which its sender asks after it."""


class CountUndelivered(Request[int | None], frozen=True):
    """Asks a relay how many nodes have yet to take their part of a `Deliver`. None: that has not arrived."""

    prompt = True
    epoch: Epoch
    name: str
    of_keys: bool


class Offered(msgspec.Struct, frozen=True, array_like=True):
    owner: str
    shard: int
    block: int
    offer: Offer


class Offers(Request[None], frozen=True):
    """The receiver passes on those that are not its own."""

    epoch: Epoch
    offers: tuple[Offered, ...]


class GetDictionaries(Request[dict[int, Dictionary]], frozen=True):
    """Waits until they are merged. The receiver fetches those that it does not own."""

    epoch: Epoch
    owners: dict[int, str]
