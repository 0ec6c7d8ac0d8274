"""A node's pass over some files of a dataset, a portion at a time, for whatever builds no block of them."""

import contextlib
from collections.abc import AsyncIterator, Callable, Iterator, Sequence
from dataclasses import dataclass
from functools import partial

from elastic_cp.model.paging.pool import Pool
from elastic_cp.protocol.core.ports import Threads
from elastic_cp.protocol.core.tasks import both, few_at_a_time
from elastic_cp.protocol.windows.parts import FILES_AT_ONCE, PORTION_ROWS, LocatedTiles, Parts, rows_between
from elastic_cp.tensor.layout.needs import portion_rows
from elastic_cp.tensor.source import Mode
from elastic_cp.tensor.stored.batches import ALL_HASHES, Coded, coded, prefixes_of
from elastic_cp.tensor.stored.cell_counter import CellCounter
from elastic_cp.tensor.stored.file_reader import Cut, OpenFile, Portion, steps
from elastic_cp.tensor.stored.window import Question, Window
from elastic_cp.tensor.sums.cells import FEW_CELLS, CellCounts

CELLS_A_ROW, MOST_CELLS = 32, 1 << 30
"""A large table must not have far more cells than rows, since other ways would then be quicker."""
BYTES_A_CELL = 16
"""Of a node's memory, for its table and for those that it adds up."""


def cells_worth_counting(rows: float, memory_bytes: float) -> float:
    """For a node with so many rows."""
    return max(FEW_CELLS, min(CELLS_A_ROW * rows, MOST_CELLS, memory_bytes / BYTES_A_CELL))


@dataclass(frozen=True)
class Scanner:
    parts: Parts
    threads: Threads
    pool: Pool
    question: Question
    on_share_done: Callable[[float], None] = lambda _: None

    async def count(
        self, located: Sequence[LocatedTiles], modes: Sequence[Mode], most_cells: float
    ) -> CellCounts | None:
        """The rows by the cells of these modes. None where those are too many."""
        async with self._opened(located) as (files, window):
            counter = await self.threads.compute(lambda: CellCounter(window, modes))
            if counter.cells > most_cells:
                return None
            await self._each(located, files, ALL_HASHES, counter.add)
        return await self.threads.compute(counter.finish)

    async def read(
        self, located: Sequence[LocatedTiles], add: Callable[[Coded], None], hashes: range = ALL_HASHES
    ) -> None:
        """`add` is called in a thread, with the rows of the long column's labels that have these hashes."""

        def add_cuts(window: Window, _: int, cuts: Iterator[Cut]) -> None:
            for rows in coded(window, cuts, hashes):
                add(rows)

        for own in located:
            async with self._opened([own]) as (files, window):
                await self._each([own], files, hashes, partial(add_cuts, window))

    @contextlib.asynccontextmanager
    async def _opened(self, located: Sequence[LocatedTiles]) -> AsyncIterator[tuple[list[OpenFile], Window]]:
        async with self.parts.holding_small(located):
            opening = (self.parts.open(own, self.question.read_columns) for own in located)
            files = await few_at_a_time(opening, FILES_AT_ONCE)
            yield files, await self.threads.compute(lambda: Window(self.question, files))

    async def _each(
        self,
        located: Sequence[LocatedTiles],
        files: Sequence[OpenFile],
        hashes: range,
        add: Callable[[int, Iterator[Cut]], None],
    ) -> None:
        """Each portion is read while the one before it is added."""
        (low, high), most_rows, due = (
            prefixes_of(hashes),
            min(PORTION_ROWS, portion_rows(self.pool.budget)),
            [],
        )
        for file, own in enumerate(each.tiles for each in located):
            if (first := max(low, own.low)) < (end := min(high, own.high)):
                due += [
                    (file, step) for step in steps(first, end, rows_between([own], first, end), most_rows)
                ]

        async def read(at: int) -> list[Portion]:
            wanted = [
                (located[file], files[file], self.question.read_columns) for file, _ in due[at : at + 1]
            ]
            return await self.parts.portions(wanted, *due[at][1], self.pool) if wanted else []

        portions = await read(0)
        for at, (file, step) in enumerate(due):
            self.on_share_done(at / len(due))
            adding = self.threads.compute(partial(add, file, portions[0].cuts(*step)))
            _, portions = await both(adding, read(at + 1))
