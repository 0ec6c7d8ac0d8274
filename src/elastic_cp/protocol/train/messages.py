"""The requests of training: to workers, to owners and their relays, and up to the coordinator."""

from collections.abc import Iterable, Mapping, Sequence
from typing import TypeAlias

import msgspec
import numpy as np

from elastic_cp.model.control.controller import Course
from elastic_cp.model.control.tally import Tally
from elastic_cp.model.exchange import Baseline, Plan, Proposal, Rule, Score, Verdict
from elastic_cp.model.paging.paged import part
from elastic_cp.model.prediction.held_out import HoldingOut
from elastic_cp.model.prediction.interval import HeldOut
from elastic_cp.model.problem import Problem
from elastic_cp.model.subsets import Subsets
from elastic_cp.protocol.core import stored_format
from elastic_cp.protocol.core.ports import Epoch, Request
from elastic_cp.protocol.core.stored import Stored
from elastic_cp.protocol.epochs.messages import AsOf
from elastic_cp.protocol.storage.messages import Get, Located
from elastic_cp.tensor.factor_files import EarlierRows
from elastic_cp.tensor.labelling.labels import Labels
from elastic_cp.tensor.layout.grid import Sharding
from elastic_cp.tensor.source import Schema

Relays: TypeAlias = tuple[dict[str, list[int]], ...]
"""For each level, from the owner down: by a relay's address, the blocks whose parts go through it."""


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
    """The last epoch in which even the slowest block got further, if that was after the latest version."""
    lineages: tuple[int, ...] = ()
    """By block, as in `Exchange`."""
    course: Course | None = None
    """If the workers can go on from this step in another epoch."""
    verdict: Verdict = Verdict.CONTINUE
    doubt: str | None = None
    unfinished: tuple[int, ...] = ()
    """With a verdict: the blocks that have yet to make their last refit."""

    @property
    def has_ended(self) -> bool:
        """Whether the shared rows are final."""
        return self.verdict is not Verdict.CONTINUE

    def has_finished(self, block: int) -> bool:
        return self.has_ended and block not in self.unfinished

    def packed(self) -> bytes:
        """Every worker gets it at every step, and most of the sequence numbers are equal."""
        return stored_format.pack(self).tobytes()

    @classmethod
    def unpacked(cls, data: bytes) -> "Snapshot":
        return stored_format.unpack(stored_format.as_array(data), cls)


class RecallSnapshot(Request[bytes], frozen=True):
    """The encoded snapshot that a block's worker kept from an earlier epoch."""

    epoch: Epoch
    block: int


class Run(msgspec.Struct, frozen=True, array_like=True):
    """Consecutive private rows."""

    mode: int
    start: int
    stop: int

    def of(self, rows: Mapping[int, np.ndarray] | Sequence[np.ndarray]) -> dict[int, np.ndarray]:
        return {self.mode: part(rows[self.mode], self.start, self.stop)}


class Recall(Request[dict[int, np.ndarray]], frozen=True):
    """A shard's rows by mode, as a block's worker kept them from an earlier epoch."""

    epoch: Epoch
    block: int
    shard: int
    run: Run | None = None
    """In place of the shard's."""


class Refitted(Request[None], frozen=True):
    """From a worker to its own node, before its first exchange: its private rows by mode."""

    epoch: Epoch
    shard: int
    rows: dict[int, np.ndarray]


class EarlierShard(msgspec.Struct, frozen=True):
    """A private shard of the version that a warm start was exported from."""

    rows: Get
    dictionary: Get
    places: tuple[int, ...]
    """Each of its columns' in the warm start."""


class ShardOrder(msgspec.Struct, frozen=True):
    dictionary: Located
    rows: Located | None
    """None before the first version."""
    relays: Relays = ()
    sequences: tuple[int, ...] = ()
    """The last applied exchange of each block that touches the shard."""
    kept_by: tuple[str, int] | None = None
    """The address and the block of a worker that has newer rows than `rows`."""
    run: Run | None = None
    """The part of them that is wanted."""
    earlier: EarlierShard | None = None


class AssignmentOrder(msgspec.Struct, frozen=True):
    """The private rows of a block that was joined from ranges. See `assignment/range_assignment.py`."""

    shard: int
    sequence: int
    parts: tuple[ShardOrder, ...]
    saves: dict[int, tuple[tuple[str, int, Run], ...]]
    """The stored shards that the node saves in its place, each with its parts' addresses, shards and rows."""
    spills: bool = False


class Serve(Request[None], frozen=True):
    """Makes a node the owner of shards."""

    epoch: Epoch
    problem: Problem
    schema: Schema
    sharding: Sharding
    shards: dict[int, ShardOrder]
    warm_start: Located | None
    dictionaries: tuple[Located, ...] = ()
    """Of every mode but the slice mode, if the rows of `warm_start` have another job's labels."""
    assigned: AssignmentOrder | None = None
    warm_pieces: tuple[Located, ...] = ()
    is_early: bool = False
    """Whether another may take its place, if a search finds better rows."""
    warm_from: str | None = None
    """The address of the owner that loads `warm_start`, if that is not this one."""


class GetFirstRows(Request[dict[str, EarlierRows]], frozen=True):
    """What a search found or a warm start brought, by mode. The node loads it once for all who ask."""

    epoch: Epoch
    file: Located
    pieces: tuple[Located, ...]
    labels: dict[str, Labels]
    """A large mode keeps only the rows that may match these. Without any, the reply is the file as it is."""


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
    plan: Plan | None
    """None if the block has made its last refit."""
    relays: dict[int, tuple[str, ...]]
    """By shard, those on the way to the owner, if there are any."""
    heads: tuple[Head, ...]
    """On the way up the tree."""
    step: int
    snapshot: bytes | None
    """As of that step, from which the epoch starts."""
    refit: tuple[Run, ...]
    """Those of the block's private rows that are not as of that step."""
    lineage: int = 0
    outlives: bool = False
    """Whether its periods are to run on when the epoch ends."""
    goes_on: bool = False
    """Whether the block's worker has a period from an earlier epoch, which takes the place of the plan."""
    is_late: bool = False
    """Whether `step` has let it in after the epoch's start."""
    inherits: bool = False
    """Whether the center and the controller have an earlier worker's counts and progress estimate."""
    keeps: tuple[int, ...] = ()
    """Shards that it reads whole, whichever rows the block touches, so that a later epoch can resume."""


class BackUp(Request[None], frozen=True):
    """To another node than the block's: keep a copy of its final private rows, until they are saved."""

    epoch: Epoch
    block: int
    position: AsOf
    address: str
    mode: int
    shard: int


class Hurry(Request[None], frozen=True):
    """The period before this exchange is to end at once. Unless its plan is brief, it proposes nothing."""

    epoch: Epoch
    block: int
    sequence: int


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
    admitted: tuple[int, ...] = ()
    """Blocks whose workers start from the rows as of this step."""
    sequences: tuple[int, ...] = ()
    """With `pin`: each block's last exchange, which every shard must have."""


class SavedShards(msgspec.Struct, frozen=True):
    stored: dict[int, Stored]
    """By shard."""
    norms: dict[int, np.ndarray]
    """By mode: the sums and the sums of squares of their rows' columns."""

    @classmethod
    def joined(cls, terms: Sequence["SavedShards"]) -> "SavedShards":
        total = cls({}, {})
        for term in terms:
            total.stored.update(term.stored)
            total.norms.update({mode: total.norms.get(mode, 0) + each for mode, each in term.norms.items()})
        return total


class SaveShards(Request[SavedShards], frozen=True):
    epoch: Epoch
    step: int
    folder: str
    attempt: int
    is_previewed: bool = False

    def add(self, replies: Sequence[SavedShards]) -> SavedShards:
        return SavedShards.joined(replies)


class WeighShards(Request[int], frozen=True):
    """The bytes that one copy of the node's pinned shards takes on a disk."""

    epoch: Epoch
    step: int

    def add(self, replies: Sequence[int]) -> int:
        return sum(replies)


class ScoreBlock(Request[Score], frozen=True):
    epoch: Epoch
    step: int
    block: int
    named: bool
    """Whether the step names an exchange of the block."""

    def add(self, replies: Sequence[Score]) -> Score:
        return Score(sum(term.loss for term in replies), sum(term.variance for term in replies))


class CrossValidate(Request[HeldOut], frozen=True):
    epoch: Epoch
    step: int
    block: int
    whole: HoldingOut
    time_left_s: float | None
    """After that, a small sample must do."""


class FitAfresh(Request[HeldOut], frozen=True):
    epoch: Epoch
    block: int
    problem: Problem
    baseline: Baseline
    counts_rows: bool
    layer_sizes: tuple[tuple[int, ...], ...]
    addresses: tuple[str, ...]
    """Of every block."""
    time_left_s: float | None
    is_compared: bool
    """Whether the job has several ranks, so that a narrower interval may decide between them."""


class Stage(Request[None], frozen=True):
    prompt = True
    epoch: Epoch
    shard: int
    block: int
    sequence: int
    part: dict[int, Proposal]
    """By mode."""


class Collect(Request[dict[int, list[Proposal]]], frozen=True):
    """To a relay, from the node above it. By mode, the step's terms, added up as far as they can be."""

    prompt = True
    epoch: Epoch
    shard: int
    step: int
    caller: str
    problem: Problem
    rule: Rule
    exchanges: tuple[tuple[int, int], ...]
    """(block, sequence number)."""
    below: Relays


class Sealed(msgspec.Struct, frozen=True):
    step: int
    plan: Plan | None
    """For the next period. None ends the worker."""
    apply: Apply
    """What all nodes' `Apply` have in common."""
    carried: dict[int, int]
    """By block, its node's `after`, where the worker hands the step to its node in place of a call."""
    snapshot: bytes | None
    """None if the fit cannot be resumed from this step."""

    def for_blocks(self, blocks: Iterable[int]) -> "Sealed":
        carried = {block: self.carried[block] for block in blocks if block in self.carried}
        return msgspec.structs.replace(self, carried=carried)


class Ready(Request[Sealed], frozen=True):
    """Exchanges that are ready. Answered once a step names them: one step takes them all."""

    epoch: Epoch
    exchanges: dict[int, int]
    """Sequence numbers by block."""
    tally: Tally
    sent_bytes: int
    """To and from owners of shared rows."""


class Announce(Request[Sealed], frozen=True):
    """To the first of the heads, which adds it to others and passes them on."""

    ready: Ready
    heads: tuple[Head, ...]

    @property
    def epoch(self) -> Epoch:
        return self.ready.epoch


class Read(Request[dict[int, np.ndarray]], frozen=True):
    """A shard's rows by mode, as of the step that names the exchange. Waits for that step."""

    prompt = True
    epoch: Epoch
    shard: int
    block: int
    sequence: int
    subsets: Subsets = msgspec.field(default_factory=dict)
    """The rows that are wanted, each subset with its rest."""


class StageAndRead(Request[dict[int, np.ndarray]], frozen=True):
    """A Stage and then its Read in one round trip, for when nothing waits for the acknowledgement."""

    prompt = True
    stage: Stage
    subsets: Subsets = msgspec.field(default_factory=dict)


class ReadPinned(Request[dict[int, np.ndarray]], frozen=True):
    epoch: Epoch
    shard: int
    step: int
    run: Run | None = None
    subsets: Subsets = msgspec.field(default_factory=dict)


class RelayFirst(Request[dict[int, np.ndarray]], frozen=True):
    """To a relay, for the rows that the epoch starts from. It asks once for all its blocks."""

    prompt = True
    epoch: Epoch
    read: Read
    onward: tuple[str, ...]
    """Any further relays, and then the owner."""


class RelayPinned(Request[dict[int, np.ndarray]], frozen=True):
    """The same for pinned rows."""

    epoch: Epoch
    read: ReadPinned
    onward: tuple[str, ...]


def relayed(read: Read | ReadPinned, onward: tuple[str, ...]) -> Request[dict[int, np.ndarray]]:
    if not onward:
        return read
    return (
        RelayFirst(read.epoch, read, onward)
        if isinstance(read, Read)
        else RelayPinned(read.epoch, read, onward)
    )
