"""A node's part in loading a dataset without its long mode: it counts its files' rows, and only cells travel.

Each block's cells are added up in a tree of its own, so every node sends its table once and receives about as
much. The tables last as long as the epoch. See journal/counting-cells-where-they-lie.md.
"""

import math
from functools import partial

import numpy as np
from msgspec.structs import replace

from elastic_cp.model.losses import loss_named
from elastic_cp.protocol.core.ports import Epoch, Refused, Request
from elastic_cp.protocol.core.tasks import both, every
from elastic_cp.protocol.core.timeline import note_size
from elastic_cp.protocol.epochs.handouts import Handout, received
from elastic_cp.protocol.epochs.session import Session
from elastic_cp.protocol.load.drafts import Drafts
from elastic_cp.protocol.windows.parts import LocatedTiles, Parts
from elastic_cp.protocol.windows.scans import Scanner, cells_worth_counting
from elastic_cp.tensor.blocks.builder import BlockBuilder
from elastic_cp.tensor.blocks.cell_builder import opened_from
from elastic_cp.tensor.blocks.draft import Draft
from elastic_cp.tensor.layout.grid import Grid
from elastic_cp.tensor.scatter.receipts import Stretch
from elastic_cp.tensor.scatter.row_format import RowFormat
from elastic_cp.tensor.stored.window import Question
from elastic_cp.tensor.sums.cells import CellCounts, total

BRANCHES = 8


class CountCells(Request[int | None], frozen=True):
    """Answered with the rows that were kept, or with None where they have too many cells."""

    epoch: Epoch
    question: Handout
    files: tuple[LocatedTiles, ...]
    rows: int
    """Of all nodes' files."""
    rows_a_node: float | None
    """Their mean, so that one with only late rows does not decide. None once the grid is for cells."""


class SumCells(Request[CellCounts], frozen=True):
    """One block's cells, of the callee and of the nodes below it."""

    epoch: Epoch
    grid: Grid
    block: int
    below: list[str]


class OpenCells(Request[None], frozen=True):
    """Leaves the node with a draft of the block, as a shuffle of one piece would."""

    epoch: Epoch
    block: int
    form: RowFormat
    loss: str
    counters: list[str]


class DropCells(Request[None], frozen=True):
    epoch: Epoch


class CellTables:
    def __init__(self, session: Session, parts: Parts, drafts: Drafts) -> None:
        self._session, self._parts, self._drafts = session, parts, drafts
        self._own: tuple[Question, CellCounts] | None = None

    async def count(self, request: CountCells) -> int | None:
        session = self._session
        note_size(session.opened.party, request.rows)
        question = await received(session, request.question, Question)
        scanner = Scanner(
            self._parts, session.threads, session.pool, question, partial(setattr, session, "share_done")
        )
        memory = min(session.pool.budget, session.host.me.memory_bytes)
        most = cells_worth_counting(request.rows_a_node, memory) if request.rows_a_node else math.inf
        if (counts := await scanner.count(request.files, question.schema.modes, most)) is None:
            return None
        self._own = question, counts
        return await session.threads.compute(lambda: int(counts.counts.sum(dtype=np.int64)))

    async def sum(self, request: SumCells) -> CellCounts:
        if self._own is None:
            raise Refused("stale", "the node has no counted cells")
        (question, own), compute = self._own, self._session.threads.compute
        cutting = compute(lambda: own.of_block(question.schema, request.grid, request.block))
        first, others = await both(cutting, self._sums_of(request))
        return await compute(lambda: total([first, *others])) if others else first

    async def open(self, request: OpenCells) -> None:
        form, block, compute = request.form, request.block, self._session.threads.compute
        parts = await self._sums_of(SumCells(request.epoch, form.grid, block, request.counters))
        cells = await compute(lambda: total(parts))
        parts.clear()
        pool, binary = self._session.pool_for_loading(form.grid, form.rows), loss_named(request.loss).binary
        opened = await compute(lambda: opened_from(cells, form, block, binary, pool))
        builder = BlockBuilder(form, block)
        builder.adopt(opened)
        self._drafts.by_block[block] = draft = Draft(builder, form.pieces)
        draft.accept([Stretch(0, 0, opened.rows, cells.unsent)], None)

    async def drop(self, _: DropCells) -> None:
        self._own = None

    async def _sums_of(self, request: SumCells) -> list[CellCounts]:
        """Of the nodes below, in a few parts."""
        size = -(-len(request.below) // BRANCHES) or 1
        groups = (request.below[at : at + size] for at in range(0, len(request.below), size))
        return await every(
            self._session.peers.insist(own[0], replace(request, below=own[1:])) for own in groups
        )
