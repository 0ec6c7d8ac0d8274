"""Every request that a node answers, with its reply.

Requests may be lost, repeated, reordered or late. Most name an epoch, and a node answers
them only between that epoch's `Open` and its end. `Open` names the node's incarnation, so a restarted node
refuses everything that was meant for its earlier life.
"""

from collections.abc import Iterable

import msgspec
import numpy as np

from elastic_cp.model.exchange import Baseline, Plan, Proposal, Report, Rule, Score
from elastic_cp.model.prediction.held_out import HeldOut, HoldingOut
from elastic_cp.model.problem import Problem, Totals
from elastic_cp.model.search.continuing import Counted, Earlier
from elastic_cp.model.search.samples import Cut, Sample
from elastic_cp.model.search.tournament import Trial
from elastic_cp.protocol.core.mesh import Mesh
from elastic_cp.protocol.core.ports import Member, Request
from elastic_cp.protocol.core.records import Norms, Source, Stored
from elastic_cp.protocol.core.timeline import TimedSpan
from elastic_cp.tensor.dictionary import Dictionary, Offer
from elastic_cp.tensor.grid import Grid, Sharding
from elastic_cp.tensor.margins import Margin
from elastic_cp.tensor.needs import Extent
from elastic_cp.tensor.receipts import Receipts, Stretch
from elastic_cp.tensor.shuffle import Chunk
from elastic_cp.tensor.source import InputFile, InputOptions, Schema, Seen
from elastic_cp.tensor.survey import Survey


class Epoch(msgspec.Struct, frozen=True, array_like=True):
    job: str
    number: int


class Located(msgspec.Struct, frozen=True, array_like=True):
    """A stored file, with addresses to ask for it."""

    name: str
    checksum: int
    addresses: tuple[str, ...]


class Keeper(msgspec.Struct, frozen=True, array_like=True):
    """A node that is asked to keep a copy."""

    id: str
    incarnation: str
    address: str

    @classmethod
    def of(cls, member: Member) -> "Keeper":
        return cls(member.id, member.incarnation, member.address)


# From any node or client, mostly to the leader.


class Greet(Request[None], frozen=True):
    """Opens a connection, or keeps it from falling idle."""


class GreetUrgently(Request[None], frozen=True):
    """The same for the connection of urgent requests."""

    urgent = True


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


class Sweep(Request[dict[str, Retention]], frozen=True):
    jobs: tuple[str, ...]
    catalog: str
    to_leader: bool = False


class Nudge(Request[None], frozen=True):
    """A client has written to the ledger: to a job's record, or else to the roster."""

    job: str | None


class NodeStatus(msgspec.Struct, frozen=True):
    member: Member
    alive: bool
    roles: tuple[str, ...] = ()
    drained: bool = False
    released: bool = False
    """Drained, without a role, and with its files copied elsewhere: safe to stop."""
    expected: bool = False
    """In the roster, and neither heard from nor given up since this leader began."""


class ListNodes(Request[list[NodeStatus]], frozen=True):
    pass


class Progress(msgspec.Struct, frozen=True, kw_only=True):
    """From the coordinator's memory, for display alone."""

    epoch: int
    phase: str
    done: float | None = None
    """The finished part of the phase, where that is known."""
    exchanges: float = 0.0
    bytes_exchanged: int = 0
    controller: dict[str, float] = {}
    stragglers: tuple[str, ...] = ()
    """Node ids."""
    failure: str | None = None
    """What holds the job up. The record that the client has read may not show it yet."""
    queue_place: int | None = None


class AwaitChange(Request[bool], frozen=True):
    """Answered as soon as the leader knows of a later write to the job's record. False if none came."""

    job: str
    serial: int
    at_most_s: float


class GetProgress(Request[Progress | None], frozen=True):
    job: str


class NodeTimeline(msgspec.Struct, frozen=True):
    now: float
    """By the node's wall clock."""
    spans: list[TimedSpan]


class GetTimeline(Request[NodeTimeline], frozen=True):
    job: str


# Files.


class Put(Request[None], frozen=True):
    """Answered once the file is durable."""

    incarnation: str
    name: str
    checksum: int
    data: np.ndarray


class Get(Request[np.ndarray], frozen=True):
    name: str
    checksum: int


class Copy(Request[None], frozen=True):
    """Asks a node to fetch a file and keep it."""

    file: Located


class Scrub(Request[None], frozen=True):
    """Asks a node to delete those of its copies that no longer match their checksums."""

    checksums: dict[str, int]
    """By file name."""


class AwaitCopies(Request[None], frozen=True):
    """Answered once the node has no copy of a file in these folders on its way to another."""

    paths: tuple[str, ...]


class ListFolders(Request[dict[str, list[str]]], frozen=True):
    paths: tuple[str, ...]
    readable_only: bool = False
    """Leaves out the files whose last reading failed."""


class ListInputs(Request[list[InputFile]], frozen=True):
    patterns: tuple[str, ...]


class Describe(Request[list[Schema | None]], frozen=True):
    sources: tuple[Source, ...]
    options: InputOptions


class Share(msgspec.Struct, frozen=True, array_like=True):
    """The pieces that one node is to read."""

    address: str
    pieces: tuple[tuple[Source, int], ...]


class SumBy(Request[Margin], frozen=True):
    """The first share is the callee's. It passes the others on, and adds up all that comes back."""

    shares: tuple[Share, ...]
    schema: Schema
    options: InputOptions
    modes: int
    """How many of the schema's first modes the margin has."""


class HashInput(Request[str], frozen=True):
    source: Source


class Column(msgspec.Struct, frozen=True):
    """How one mode of a shard is exported."""

    path: str
    """Relative to the result folder."""
    label_type: str
    scales: np.ndarray
    """By component, in the center's order."""
    regroup: bool = False
    """Whether the rows may leave the shard's order."""


class Render(Request[dict[str, np.ndarray]], frozen=True):
    """Asks for a shard's Parquet files by path. Those that the node wrote under `staging` are left out."""

    rows: Located
    dictionary: Located
    modes: dict[int, Column]
    order: tuple[int, ...]
    staging: str | None


# An epoch: from the coordinator.


class Drafted(msgspec.Struct, frozen=True):
    """The blocks that a node was loading when an epoch ended."""

    run: int
    grid: Grid
    receipts: dict[int, Receipts]


class AsOf(msgspec.Struct, frozen=True, array_like=True):
    """Which rows a worker keeps: those as of a step of an epoch, and so of its exchange `sequence`."""

    epoch: int
    step: int
    sequence: int


class Snapshot(msgspec.Struct, frozen=True):
    """The coordinator's part of the center, as of one step. Workers keep it unopened, beside their rows."""

    step: int
    sequences: tuple[int, ...]
    """Each block's last applied exchange."""
    controller: bytes | None
    bytes_exchanged: int
    unsaved_s: float = 0.0
    """Of training since the latest version."""
    sealed_in: int = 0
    """The epoch of the step, if it is newer than the latest version."""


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


class Open(Request[Opened], frozen=True):
    """Begins an epoch on a node, and ends those before it."""

    epoch: Epoch
    incarnation: str
    coordinator: str
    layout_epoch: int
    keepers: tuple[Keeper, ...]
    """Who keeps copies of this node's files, each on another machine: first choices, then stand-ins."""
    copies: int
    listing: ListFolders
    """Answered with it, which spares a recovery a call to every node."""
    listing_timeout_s: float
    searches: tuple[int, ...]
    """The ranks whose search has not ended."""


class RecallSnapshot(Request[bytes], frozen=True):
    """The encoded snapshot that a block's worker kept from an earlier epoch."""

    epoch: Epoch
    block: int


class Recall(Request[dict[int, np.ndarray]], frozen=True):
    """A shard's rows by mode, as a block's worker kept them from an earlier epoch."""

    epoch: Epoch
    block: int
    shard: int


class Refitted(Request[None], frozen=True):
    """From a worker to its own node, before its first exchange: its private rows by mode."""

    epoch: Epoch
    shard: int
    rows: dict[int, np.ndarray]


class Confirm(Request[None], frozen=True):
    """Answered only by the incarnation that opened the epoch, so its acknowledgements still stand."""

    epoch: Epoch


class SurveyPiece(Request[Survey | None], frozen=True):
    epoch: Epoch
    source: Source
    piece: int
    schema: Schema
    options: InputOptions
    loss: str


class Prepare(Request[None], frozen=True):
    """Readies a node to read pieces and to collect its blocks."""

    epoch: Epoch
    run: int
    schema: Schema
    options: InputOptions
    loss: str
    grid: Grid
    pieces: int
    destinations: dict[int, str]
    """The address for each block that is to be built. Other blocks' entries are passed over."""
    mesh: Mesh
    read_patience_s: float
    """The longest of any node's, so that a slow server does not cost a load for each node that uses it."""


class ReadOrder(msgspec.Struct, frozen=True, array_like=True):
    source: Source
    piece: int
    """Within the file."""
    number: int
    """Within the job."""
    start: int
    """The rows before this are passed over."""


class Shuffle(Request[int], frozen=True):
    """Answered with the number of rows, once each has reached its block."""

    epoch: Epoch
    bundle: int
    orders: tuple[ReadOrder, ...]
    blocks: tuple[int, ...] | None
    """Those that lack these rows. None: all that are to be built."""


class CountLabels(Request[tuple[int, ...]], frozen=True):
    """The most labels that any of the node's blocks has, by mode. Sorts those that are not yet sorted."""

    epoch: Epoch


class SavedDictionary(msgspec.Struct, frozen=True):
    stored: Stored
    rows: dict[int, int]
    integers: dict[int, bool]
    """By mode: whether every label is a plain integer."""


class SaveDictionaries(Request[dict[int, SavedDictionary]], frozen=True):
    """Waits for the shards' offers."""

    epoch: Epoch
    sharding: Sharding
    shards: tuple[int, ...]
    folder: str


class BuiltBlock(msgspec.Struct, frozen=True):
    block: int
    content_hash: int
    totals: Totals
    repeats: int
    dropped: int
    """From the whole input."""
    extent: Extent
    seen: Seen
    """Likewise."""


class Build(Request[list[BuiltBlock]], frozen=True):
    """Has a node offer its blocks' labels, and number them by the dictionaries that come of it."""

    epoch: Epoch
    sharding: Sharding
    owners: dict[int, str]


class Rebuild(Request[list[BuiltBlock]], frozen=True):
    """The same for lost blocks, whose dictionaries are stored."""

    epoch: Epoch
    sharding: Sharding
    dictionaries: dict[int, Located]
    expected: dict[int, int]
    """Each block's content hash."""


class EndLoading(Request[None], frozen=True):
    """The layout is committed, so what was kept to repeat a step of loading can go."""

    epoch: Epoch


class MeasureBaseline(Request[list[Baseline]], frozen=True):
    epoch: Epoch
    problem: Problem


class FetchBlocks(Request[None], frozen=True):
    """Leaves the node with exactly these blocks in memory. None stands for one that it has."""

    epoch: Epoch
    blocks: dict[int, Located | None]


class SaveBlock(Request[Stored], frozen=True):
    epoch: Epoch
    folder: str
    block: int
    attempt: int


class SearchSetting(msgspec.Struct, frozen=True, kw_only=True):
    """Where a searcher finds its samples and their labels."""

    problem: Problem
    schema: Schema
    layer_sizes: tuple[tuple[int, ...], ...]
    dictionaries: tuple[Located, ...]
    """Of the shards of every mode but the slice mode, in order."""
    alike: bool
    """Whether each block is a fair sample."""
    training: tuple[Cut, ...]
    validation: tuple[Cut, ...]
    addresses: dict[int, str]
    """By block."""
    distant: frozenset[int]
    """The blocks on other hosts."""


class RunTrial(Request[float], frozen=True):
    """Answered with the score. The rows stay on the node until the next generation."""

    epoch: Epoch
    generation: int
    trial: Trial
    parent: Located | None
    setting: SearchSetting
    time_left_s: float | None
    """After which the trial is cut short, and scored as it stands."""

    @property
    def seed(self) -> int:
        return self.trial.seed

    @property
    def rank(self) -> int:
        return self.setting.problem.settings.rank


class Continue(Request[tuple[Counted | None, Stored | None]], frozen=True):
    """Matches a warm start's labels to the tensor's, and counts its patterns on the training sample."""

    epoch: Epoch
    setting: SearchSetting
    rows: Located
    earlier: Earlier | None
    file: str | None
    """Where one searcher saves the rows under the tensor's labels."""


class KeepTrial(Request[Stored], frozen=True):
    epoch: Epoch
    rank: int
    file: str


class CompareTrials(Request[tuple[float, ...]], frozen=True):
    """Answered with the stability of each of the model's components."""

    epoch: Epoch
    model: Located
    independent: tuple[Located, ...]


class EndSearch(Request[None], frozen=True):
    epoch: Epoch
    rank: int


class GetExcerpt(Request[Sample], frozen=True):
    epoch: Epoch
    problem: Problem
    cut: Cut


class GetPackedExcerpt(Request[np.ndarray], frozen=True):
    """The same, compressed. That costs less than it saves in encryption, and is done once for a cut."""

    epoch: Epoch
    problem: Problem
    cut: Cut


class ShardOrder(msgspec.Struct, frozen=True):
    dictionary: Located
    rows: Located | None
    """None before the first version."""
    relays: dict[str, list[int]] = {}
    """By address, the blocks that stage their parts there."""
    sequences: tuple[int, ...] = ()
    """The last applied exchange of each block that touches the shard."""
    kept_by: tuple[str, int] | None = None
    """The address and the block of a worker that has newer rows than `rows`."""


class Serve(Request[None], frozen=True):
    """Makes a node the owner of shards."""

    epoch: Epoch
    problem: Problem
    schema: Schema
    sharding: Sharding
    shards: dict[int, ShardOrder]
    warm_start: Located | None


class Head(msgspec.Struct, frozen=True, array_like=True):
    """A node that announces the exchanges of so many blocks."""

    address: str
    blocks: int


class Work(Request[None], frozen=True):
    """Starts a block's worker. Answered when it has finished."""

    epoch: Epoch
    problem: Problem
    block: int
    sequence: int
    owners: dict[int, str]
    plan: Plan
    relays: dict[int, str]
    """By shard, where the block does not go to the owner itself."""
    heads: tuple[Head, ...]
    """On the way up the tree."""
    step: int
    snapshot: bytes | None
    """As of that step, from which the epoch starts."""
    refit: bool
    """The block's private rows are not as of that step."""


class Apply(Request[None], frozen=True):
    """A sealed step, as far as it concerns one node."""

    epoch: Epoch
    step: int
    after: int
    """The epoch's previous step for this node, or 0. This one waits until that one has been applied."""
    rule: Rule
    exchanges: tuple[tuple[int, int], ...]
    """(block, sequence number), in order."""
    pin: bool
    """Keep the rows as of this step, to be saved and scored."""
    unpin: bool = False
    """No save is under way, so rows that were pinned can go."""


class SavedShard(msgspec.Struct, frozen=True):
    stored: Stored
    norms: dict[int, Norms]


class SaveShards(Request[dict[int, SavedShard]], frozen=True):
    epoch: Epoch
    step: int
    folder: str
    attempt: int


class ScoreBlock(Request[Score], frozen=True):
    epoch: Epoch
    step: int
    block: int
    named: bool
    """Whether the step names an exchange of the block."""


class CrossValidate(Request[HeldOut], frozen=True):
    epoch: Epoch
    step: int
    block: int
    whole: HoldingOut
    layer_sizes: tuple[tuple[int, ...], ...]
    addresses: tuple[str, ...]
    """Of every block, if the whole tensor is to be gathered."""


# An epoch: between nodes.


class Parcel(msgspec.Struct, frozen=True, array_like=True):
    block: int
    stretches: tuple[Stretch, ...]
    chunk: Chunk | None
    """The block's share of those rows of the input, if it has any."""


class Deliver(Request[None], frozen=True):
    """Entries for blocks. The receiver passes on those that are not its own."""

    epoch: Epoch
    parcels: tuple[Parcel, ...]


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


class Stage(Request[None], frozen=True):
    epoch: Epoch
    shard: int
    block: int
    sequence: int
    part: dict[int, Proposal]
    """By mode."""


class Collect(Request[dict[int, list[Proposal]]], frozen=True):
    """From an owner to a relay. By mode, the parts of these exchanges, added up as far as they can be."""

    epoch: Epoch
    shard: int
    owner: str
    problem: Problem
    rule: Rule
    exchanges: tuple[tuple[int, int], ...]
    """(block, sequence number)."""


class Sealed(msgspec.Struct, frozen=True):
    step: int
    plan: Plan | None
    """For the next period. None ends the worker."""
    carried: dict[int, Apply]
    """By block, for the worker to hand to its own node, which spares the coordinator a call."""
    snapshot: bytes | None
    """None if the fit cannot be resumed from this step."""

    def for_blocks(self, blocks: Iterable[int]) -> "Sealed":
        carried = {block: self.carried[block] for block in blocks if block in self.carried}
        return msgspec.structs.replace(self, carried=carried)


class Announcement(msgspec.Struct, frozen=True, array_like=True):
    """An exchange that is ready for a step."""

    block: int
    sequence: int
    report: Report
    sent_bytes: int
    """To and from owners of shared rows."""


class Announce(Request[Sealed], frozen=True):
    """To the first of the heads, which passes it on. The last sends a `Ready`."""

    epoch: Epoch
    exchanges: tuple[Announcement, ...]
    heads: tuple[Head, ...]


class Ready(Request[Sealed], frozen=True):
    """To the coordinator. Answered once a step names the exchanges: one step takes them all."""

    epoch: Epoch
    exchanges: tuple[Announcement, ...]


class Read(Request[dict[int, np.ndarray]], frozen=True):
    """A shard's rows by mode, as of the step that names the exchange. Waits for that step."""

    epoch: Epoch
    shard: int
    block: int
    sequence: int


class StageAndRead(Request[dict[int, np.ndarray]], frozen=True):
    """A Stage and then its Read in one round trip, for when nothing waits for the acknowledgement."""

    stage: Stage


class ReadPinned(Request[dict[int, np.ndarray]], frozen=True):
    epoch: Epoch
    shard: int
    step: int


class RelayFirst(Request[dict[int, np.ndarray]], frozen=True):
    """To a relay, for the rows that the epoch starts from. It asks the owner once for its whole row."""

    epoch: Epoch
    read: Read
    owner: str


class RelayPinned(Request[dict[int, np.ndarray]], frozen=True):
    """The same for pinned rows."""

    epoch: Epoch
    read: ReadPinned
    owner: str
