"""A node's part in loading a dataset without its long mode: it counts its files' rows, and only cells travel.

Rules:
- A node counts without being in the job's epoch, so a question that few nodes fit never enlists the others.
  Its table lasts for as long as the coordinator asks it to.
- Among many nodes, requests follow the mesh, whose connections are open. Each row of the mesh adds up a
  block's cells before they go down the column of the block's node.
- No call is repeated. A failure ends the epoch, and the next counts anew on other holders.

See journal/counting-cells-where-they-lie.md.
"""

import asyncio
import itertools
import math
import statistics
from collections import defaultdict
from collections.abc import Awaitable, Callable, Collection, Coroutine, Iterable, Sequence
from dataclasses import dataclass, field
from functools import partial
from typing import Any, TypeVar

import numpy as np
from msgspec.structs import replace

from elastic_cp.model.losses import loss_named
from elastic_cp.model.paging.pool import Pool
from elastic_cp.protocol.core import stored_format
from elastic_cp.protocol.core.mesh import Mesh
from elastic_cp.protocol.core.peers import Peers
from elastic_cp.protocol.core.ports import Epoch, Host, Party, Refused, Request, Threads, Unreachable
from elastic_cp.protocol.core.tasks import Scope, every
from elastic_cp.protocol.core.timeline import note_size, span
from elastic_cp.protocol.epochs.session import Session
from elastic_cp.protocol.load.drafts import Drafts
from elastic_cp.protocol.windows.parts import LocatedTiles, Parts
from elastic_cp.protocol.windows.scans import MOST_CELLS, Scanner, cells_worth_counting
from elastic_cp.tensor.blocks.builder import BlockBuilder
from elastic_cp.tensor.blocks.cell_builder import opened_from
from elastic_cp.tensor.blocks.draft import Draft
from elastic_cp.tensor.layout.grid import Grid
from elastic_cp.tensor.layout.survey import Survey, merge_surveys
from elastic_cp.tensor.scatter.receipts import Stretch, Unsent
from elastic_cp.tensor.scatter.row_format import RowFormat
from elastic_cp.tensor.stored.window import Question
from elastic_cp.tensor.sums.cells import Cells, totals

T = TypeVar("T")

HELD_S = 30.0
"""After the coordinator was last heard."""


class CountCells(Request[Survey | None], frozen=True):
    """Answered with a survey of the rows that were kept, or with None where they have too many cells."""

    epoch: Epoch
    party: Party
    question: np.ndarray
    """Packed."""
    files: dict[str, tuple[LocatedTiles, ...]]
    """By the address of the node that counts them."""
    rows: int
    """Of all nodes' files."""
    rows_a_node: float | None
    """Their mean, so that one with only late rows does not decide. None once the grid is for cells."""

    def add(self, replies: Sequence[Survey | None]) -> Survey | None:
        return merge_surveys(found) if len(found := list(filter(None, replies))) == len(replies) else None


class HoldCells(Request[float], frozen=True):
    """Says how much longer these nodes' tables are needed. Answered with the share that they have counted."""

    epoch: Epoch
    counters: list[str]
    seconds: float


class SumCells(Request[list[Cells]], frozen=True):
    """One block's cells in the tables of these nodes."""

    epoch: Epoch
    counters: list[str]
    grid: Grid
    block: int


class OpenCells(Request[None], frozen=True):
    """Leaves the node with a draft of the block, as a shuffle of one piece would."""

    epoch: Epoch
    block: int
    form: RowFormat
    loss: str
    counters: list[str]
    mesh: Mesh | None


async def ask_counters(
    peers: Peers,
    me: str,
    counters: Collection[str],
    mesh: Mesh | None,
    request: Callable[[list[str]], Request[T]],
) -> list[T]:
    """Each callee answers for a group of them. Without a mesh, each is a group of its own."""
    groups = defaultdict(list)
    for counter in counters:
        groups[mesh.next_hop(me, counter) if mesh else counter].append(counter)
    try:
        return await every(
            peers.call_or_report(own[0] if len(own) == 1 else hop, request(own))
            for hop, own in groups.items()
        )
    except Unreachable as error:
        raise Refused("stale", str(error)) from None


@dataclass
class _Table:
    threads: Threads
    scope: Scope = field(default_factory=Scope)
    end: asyncio.TimerHandle | None = None
    share_done: float = 0.0
    counted: tuple[Question, list[Cells]] | None = None


class CellTables:
    """The tables that a node has counted, by epoch."""

    def __init__(self, host: Host, peers: Peers, parts: Parts) -> None:
        self._host, self._peers, self._parts, self._me = host, peers, parts, host.me.address
        self._tables: dict[Epoch, _Table] = {}

    def handlers(self) -> dict[type, Callable[[Any], Coroutine[Any, Any, Any]]]:
        return {CountCells: self._count, HoldCells: self._hold, SumCells: self._sum}

    def _ask(
        self, counters: Collection[str], request: Callable[[list[str]], Request[T]]
    ) -> Awaitable[list[T]]:
        return ask_counters(self._peers, self._me, counters, None, request)

    async def _count(self, request: CountCells) -> Survey | None:
        epoch, files = request.epoch, request.files
        note_size(request.party, request.rows)
        if list(files) != [self._me]:
            surveys = await self._ask(files, lambda own: replace(request, files={own[0]: files[own[0]]}))
            return await self._host.threads.quick(lambda: request.add(surveys))
        table = self._tables.setdefault(epoch, _Table(self._host.threads.of(request.party)))
        self._keep(epoch, HELD_S)
        return await table.scope.once((), partial(self._count_own, table, request))

    async def _count_own(self, table: _Table, request: CountCells) -> Survey | None:
        host, files = self._host, request.files[self._me]
        pool = host.pools.of(request.epoch.job) if host.pools else Pool()
        question = await host.threads.quick(lambda: stored_format.unpack(request.question, Question))
        scanner = Scanner(self._parts, table.threads, pool, question, partial(setattr, table, "share_done"))
        memory = min(pool.budget, host.me.memory_bytes)
        most, modes = cells_worth_counting(request.rows_a_node or math.inf, memory), question.schema.modes

        async def in_halves(own: Sequence[LocatedTiles]) -> list[Cells]:
            """Other files may meet here than in the first count, where each was within the bound."""
            if counts := await scanner.count(own, modes, most if len(own) > 1 else MOST_CELLS):
                return [await table.threads.compute(counts.compact)]
            assert len(own) > 1
            return [*await in_halves(own[: len(own) // 2]), *await in_halves(own[len(own) // 2 :])]

        with span("CountCells", epoch=request.epoch.number):
            if (counts := await scanner.count(files, modes, most)) is None:
                table.counted = None if request.rows_a_node else (question, await in_halves(files))
                return None
            table.counted, table.share_done = (question, [counts]), 1.0
            return await table.threads.compute(lambda: counts.survey(question.schema))

    async def _hold(self, request: HoldCells) -> float:
        if request.counters != [self._me]:
            shares = await self._ask(request.counters, lambda own: replace(request, counters=own))
            return statistics.fmean(shares)
        if table := self._tables.get(request.epoch):
            self._keep(request.epoch, request.seconds)
        return table.share_done if table else 0.0

    def _keep(self, epoch: Epoch, seconds: float) -> None:
        if (table := self._tables[epoch]).end:
            table.end.cancel()
        table.end = asyncio.get_running_loop().call_later(
            seconds, lambda: self._tables.pop(epoch).scope.close()
        )

    async def _sum(self, request: SumCells) -> list[Cells]:
        table = self._tables.get(request.epoch)
        if request.counters != [self._me]:
            parts = await self._ask(request.counters, lambda own: replace(request, counters=own))
            return await (table or self._host).threads.compute(lambda: _packed(itertools.chain(*parts)))
        if table is None or table.counted is None:
            raise Refused("stale", f"{self._host.me.id} no longer has the cells that it counted")
        question, tables = table.counted
        own = (each.dense().of_block(question.schema, request.grid, request.block) for each in tables)
        return await table.threads.compute(lambda: [each.compact() for each in own])


def _packed(parts: Iterable[Cells]) -> list[Cells]:
    return [own.compact() for own in totals(list(parts))]


async def open_cells(session: Session, drafts: Drafts, request: OpenCells) -> None:
    form, block, compute = request.form, request.block, session.threads.compute
    with span("gather cells"):
        parts = await ask_counters(
            session.peers,
            session.host.me.address,
            request.counters,
            request.mesh,
            lambda own: SumCells(request.epoch, own, form.grid, block),
        )
        tables = await compute(lambda: list(totals(list(itertools.chain(*parts)))))
    parts.clear()
    pool, binary = session.pool_for_loading(form.grid, form.rows), loss_named(request.loss).binary
    opened = await compute(lambda: opened_from(tables, form, block, binary, pool))
    builder = BlockBuilder(form, block)
    builder.adopt(opened)
    drafts.by_block[block] = draft = Draft(builder, form.pieces)
    draft.accept([Stretch(0, 0, opened.rows, sum((own.unsent for own in tables), Unsent()))], None)
