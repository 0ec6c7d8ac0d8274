"""What the roles of one node share during one epoch of one job."""

import asyncio
import functools
import math
from collections.abc import Callable
from dataclasses import dataclass, field
from typing import TypeVar

import msgspec
import numpy as np
from msgspec.structs import replace

from elastic_cp.model.block import Array, Block
from elastic_cp.model.paging.paged import is_lost, paged, part, rows_a_page
from elastic_cp.model.paging.pool import Pool
from elastic_cp.model.problem import Problem
from elastic_cp.model.subsets import Subsets
from elastic_cp.model.training.momentum import Momentum
from elastic_cp.model.training.touched_rows import thinned_modes, touched_rows
from elastic_cp.protocol.core.numerics import Numerics
from elastic_cp.protocol.core.peers import Peers
from elastic_cp.protocol.core.ports import Epoch, Host, Threads
from elastic_cp.protocol.core.stored import Stored
from elastic_cp.protocol.core.tasks import Scope, Signal
from elastic_cp.protocol.core.timeline import note_size
from elastic_cp.protocol.epochs import memory_budget
from elastic_cp.protocol.epochs.messages import AsOf, Open, PeriodState
from elastic_cp.protocol.epochs.periods import Period, Periods
from elastic_cp.protocol.storage.messages import Located
from elastic_cp.protocol.storage.store import Store
from elastic_cp.tensor.factor_files import EarlierRows
from elastic_cp.tensor.labelling.dictionary import Dictionary
from elastic_cp.tensor.layout.grid import Grid
from elastic_cp.tensor.layout.ranges import Range

T = TypeVar("T")

INLINE_BYTES = 4 << 20
"""Adding up this much holds up the event loop for under a millisecond, which a thread would cost too."""


class Span(msgspec.Struct, frozen=True, array_like=True):
    """The rows that one shard has of one of a block's layers."""

    shard: int
    start: int
    stop: int


class HeldBlock(msgspec.Struct, frozen=True):
    """A block with all that its worker needs."""

    block: Block
    margins: list[np.ndarray]
    """By mode, for the rows of the block's layer."""
    spans: list[list[Span]]
    """By mode, in the order of the rows."""
    ranges: tuple[Range, ...] = ()
    """Its slices, unless it is the stored block of its number."""


@dataclass(frozen=True)
class KeptRows:
    """What a worker last read of the center, from which a later epoch can resume."""

    position: AsOf
    snapshot: bytes
    spans: list[list[Span]]
    factors: list[Array]
    momentum: Momentum
    subsets: Subsets = field(default_factory=dict)
    """The rows that the factors and the momentum have."""
    whole: dict[int, dict[int, Array]] = field(default_factory=dict)
    """By shard and mode: every row of a few shards, of which the factors have only some."""

    def of_shard(self, shard: int) -> dict[int, Array]:
        return self.whole.get(shard) or {
            mode: part(self.factors[mode], each.start, each.stop)
            for mode, spans in enumerate(self.spans)
            for each in spans
            if each.shard == shard
        }


@dataclass
class Session:
    opened: Open
    host: Host
    peers: Peers
    store: Store
    numerics: Numerics
    blocks: dict[int, HeldBlock]
    """Taken over from the previous epoch where the layout is the same."""
    kept: dict[int, KeptRows]
    """By block, and taken over with it."""
    spare: list[HeldBlock] = field(default_factory=list)
    """Ranges that the node holds only to hand them out, or to join them anew."""
    periods: Periods = field(default_factory=Periods)
    scope: Scope = field(default_factory=Scope)
    copies_put_off: Signal = field(default_factory=Signal, init=False)
    giving: asyncio.Lock = field(default_factory=asyncio.Lock, init=False)
    """Held while a range is squeezed. With many threads at work, a slow node would miss its heartbeats."""
    share_done: float = field(default=0.0, init=False)
    """Of the range of a dataset that it is opening or writing."""
    paces: list[float] = field(default_factory=list, init=False)
    """The entries a second of its latest periods."""
    continued: "dict[int, asyncio.Task[dict[int, Array] | None]]" = field(default_factory=dict, init=False)
    """By shard, a warm start's private rows until its worker takes them."""
    handouts: dict[int, Array] = field(default_factory=dict, init=False)
    """Packed, by checksum."""
    dictionaries: dict[str, Dictionary] = field(default_factory=dict, init=False)
    """By the file's name, those that its blocks were built with, until loading ends."""
    first_files: "dict[str, asyncio.Task[dict[str, EarlierRows]]]" = field(default_factory=dict, init=False)
    """By name, until training begins."""
    could_not_spill: bool = field(default=False, init=False)
    """In the epoch before."""

    def __post_init__(self) -> None:
        """What the disk has not given back is not taken over."""
        note_size(self.opened.party, 0)
        self.could_not_spill, self.pool.was_refused = self.pool.was_refused, False

        def is_sound(held: HeldBlock) -> bool:
            return not is_lost(held.block.indices, held.block.values)

        self.spare = [held for held in (*self.blocks.values(), *self.spare) if held.ranges and is_sound(held)]
        self.blocks = {at: held for at, held in self.blocks.items() if not held.ranges and is_sound(held)}
        self.kept = {
            index: rows
            for index, rows in self.kept.items()
            if (index in self.blocks or self.spare or not rows.position.has_shared)
            and not is_lost(*rows.factors)
        }
        self.periods.keep_only(lambda period: period.after.lineage > self.opened.rolled_back_in)
        for index, period in self.periods.by_block.items():
            if not self._can_go_on(index, period):
                period.stop()
        self.first_counts = {at: (each.counts, each.subsets) for at, each in self.periods.by_block.items()}
        """By block, as of the epoch's start, with the rows that they are of."""

    def _can_go_on(self, index: int, period: Period) -> bool:
        """A period that was hurried has dropped its work, unless it was a brief one."""
        worker, kept = period.worker, self.kept.get(index)
        if not worker or worker.scope.closed or index not in self.blocks:
            return False
        has_rows = worker.refitting or (kept and kept.position.exchange == period.after)
        is_dropped = worker.is_hurried and worker.plan and worker.plan.passes and not worker.plan.brief
        return bool(has_rows and not is_dropped)

    def period_states(self) -> dict[int, PeriodState]:
        return {
            index: PeriodState(each.after, bool(each.worker), bool(each.worker and not each.worker.plan))
            for index, each in self.periods.by_block.items()
        }

    def holdings(self) -> list[HeldBlock]:
        """All its entries, each block with its ranges."""
        own = (
            replace(held, ranges=held.ranges or (Range(index, 0, len(held.block.starts) - 1),))
            for index, held in self.blocks.items()
        )
        return [*own, *self.spare]

    @functools.cached_property
    def pool(self) -> Pool:
        return self.host.pools.of(self.epoch.job) if self.host.pools else Pool()

    def pool_for_loading(self, grid: Grid, rows: int) -> Pool:
        """`rows` are those of all the blocks."""
        note_size(self.opened.party, rows)
        self.pool.room = memory_budget.room_for_loading(self.pool, self.host.cores, grid, rows)
        return self.pool

    async def subsets_of(self, problem: Problem, block: int) -> Subsets:
        """The rows that a block holds of its layers. If it may hold only some, it must be on this node."""
        if not (modes := thinned_modes(problem)):
            return {}
        find = functools.partial(touched_rows, problem, self.blocks[block].block)
        return await self.scope.once(("touched rows", block, *modes), lambda: self.threads.compute(find))

    async def make_room_for(self, problem: Problem) -> None:
        """Spills as much of the blocks as the fit needs."""
        note_size(self.opened.party, problem.totals.nnz)
        pool, blocks = self.pool, {index: held.block for index, held in self.blocks.items()}
        subsets = [await self.subsets_of(problem, index) for index in blocks if index in self.blocks]
        if (room := memory_budget.room_for_fitting(pool, problem, [*blocks.values()], subsets)) == math.inf:
            pool.room = room
        else:
            await self.scope.once(("room", *self.blocks), functools.partial(self.spill_blocks, room))

    async def spill_blocks(self, room: float) -> None:
        """Leaves at most `room` bytes of their entries in memory."""
        pool = self.pool

        def in_pages(block: Block) -> Block:
            rows = rows_a_page(pool, block.indices)
            return replace(block, indices=paged(pool, block.indices), values=paged(pool, block.values, rows))

        pool.room = 0  # A plain block is in memory while it is cut up.
        for index, held in list(self.blocks.items()):
            block = await self.threads.compute(functools.partial(in_pages, held.block))
            self.blocks[index] = replace(held, block=block)
        pool.room = room
        await self.threads.compute(pool.make_room)

    @property
    def epoch(self) -> Epoch:
        return self.opened.epoch

    @property
    def threads(self) -> Threads:
        return self.host.threads.of(self.opened.party)

    async def soon(self, work: Callable[[], T], size_bytes: int) -> T:
        """For arithmetic that others wait for, on so many bytes."""
        return work() if size_bytes <= INLINE_BYTES else await self.threads.quick(work)

    async def dictionary(self, file: Located) -> Dictionary:
        return self.dictionaries.get(file.name) or await self.store.load(file, Dictionary)

    async def first_rows(self, file: Located) -> dict[str, EarlierRows]:
        """Those that the shared rows begin as. All who ask on this node share one fetch."""
        if file.name not in self.first_files:
            self.first_files[file.name] = self.scope.spawn(self.store.load(file, dict[str, EarlierRows]))
        return await self.scope.outcome(self.first_files[file.name])

    async def save(self, name: str, value: object) -> Stored:
        return await self.store.save(name, value, self.opened.replica_holders, self.opened.copies, self.scope)
