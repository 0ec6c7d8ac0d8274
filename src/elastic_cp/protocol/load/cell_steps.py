"""The coordinator's side of loading a dataset without its long mode. `cell_counts.py` is the nodes'."""

import asyncio
import contextlib
import math
import statistics
from collections import Counter, defaultdict
from collections.abc import Awaitable, Callable, Iterable
from typing import Never, TypeVar

from msgspec.structs import replace

from elastic_cp.protocol.core import placement, stored_format
from elastic_cp.protocol.core.mesh import arrange
from elastic_cp.protocol.core.ports import Member, Refused, Request
from elastic_cp.protocol.core.records import Inputs
from elastic_cp.protocol.core.tasks import Scope, every, first, now
from elastic_cp.protocol.core.timeline import span
from elastic_cp.protocol.core.tree import WIDEST
from elastic_cp.protocol.epochs.view import Recover, View, by_node, some
from elastic_cp.protocol.load import grid_choice, row_checks, shuffle_steps
from elastic_cp.protocol.load.cell_counts import HELD_S, CountCells, HoldCells, OpenCells, ask_counters
from elastic_cp.protocol.load.messages import Prepare
from elastic_cp.protocol.load.sums import with_sums
from elastic_cp.protocol.nodes.heartbeats import TICK_S
from elastic_cp.protocol.nodes.speeds import UNANSWERED
from elastic_cp.protocol.windows import progress, ranges
from elastic_cp.protocol.windows.parts import LocatedTiles
from elastic_cp.protocol.windows.versions import tile_files
from elastic_cp.tensor.layout.grid import Grid
from elastic_cp.tensor.layout.survey import Survey, estimate_sizes
from elastic_cp.tensor.scatter.row_format import RowFormat, Settling
from elastic_cp.tensor.stored.cell_counter import columns_of_cells
from elastic_cp.tensor.stored.window import Question

T = TypeVar("T")

MOST_LOSSES = 3
"""A count begins anew after each failure. After so many the rows are shuffled, which keeps its progress."""
ROWS_A_COUNTER = 8_000_000
"""A node gets further files until it has so many, since its table and its messages cost as much as they."""
COUNT_S = 1.0
"""Roughly what so many take a node of the usual speed, with their sending."""


async def fill_blocks(view: View, inputs: Inputs) -> Grid | None:
    """Chooses the grid too. None where the rows must be shuffled."""

    async def count_and_open(count: _Count) -> Grid | None:
        if (survey := await count.survey(is_bound=True)) is None:
            return None
        if not survey.rows:
            raise row_checks.no_entries(view, inputs)
        _note_cells(view, entries := min(survey.rows, math.prod(estimate_sizes(survey, survey.rows))))
        grid = replace(grid_choice.place_grid(view, _with_rows(inputs, entries), survey), is_counted=True)
        await count.open(_with_rows(inputs, entries), grid, range(grid.blocks))
        return grid

    if (
        inputs.dataset
        and columns_of_cells(_question(view, inputs), inputs.schema.modes)
        and view.writer.losses() < MOST_LOSSES
    ):
        view.writer.enter("shuffle")
        if grid := await _counting(view, inputs, count_and_open):
            return grid
    _note_cells(view, math.inf)
    return None


async def fill_again(view: View, inputs: Inputs, grid: Grid, blocks: Iterable[int]) -> None:
    async def count_and_open(count: _Count) -> None:
        assert view.writer.record.layout
        await count.survey(is_bound=False)
        await count.open(_with_rows(inputs, view.writer.record.layout.problem.totals.nnz), grid, blocks)

    await _counting(view, inputs, count_and_open)


def _note_cells(view: View, cells: float) -> None:
    if not view.cluster.allocation.keeps_share(view.epoch.job, cells):
        raise Recover


def _question(view: View, inputs: Inputs) -> Question:
    holding = inputs.sources[0].holding
    assert holding
    return Question(holding, inputs.schema, view.spec.options, view.spec.settings.loss)


def _with_rows(inputs: Inputs, rows: int) -> Inputs:
    """As if it had so many, for what plans blocks by the rows."""
    each = math.ceil(rows / len(inputs.sources))
    return replace(
        inputs, sources=tuple(replace(own, file=replace(own.file, rows=each)) for own in inputs.sources)
    )


async def _counting(view: View, inputs: Inputs, work: Callable[["_Count"], Awaitable[T]]) -> T:
    members = view.cluster.members
    cut_off = {callee for _, callee in members.cuts(0.0)}
    able = [
        node for node in members.prompt() if node.works and members.is_usable(node) and node not in cut_off
    ]
    able, time = placement.unburdened(able, view.cluster.host.me), now()
    files = await view.cluster.host.threads.quick(lambda: _files_by_node(view, inputs, set(able), time))
    count = _Count(view, inputs, files, able if len(files) > WIDEST else [])
    try:
        return await first(work(count), count.keep_holding(), count.until_one_is_lost())
    finally:
        Scope().spawn(count.let_go())


def _files_by_node(
    view: View, inputs: Inputs, able: set[Member], time: float
) -> dict[Member, list[LocatedTiles]]:
    """Each goes to the least busy node that holds it. One that none could count soon is read from afar.

    Of equal holders it takes the one that would end first, by its speed and other jobs' counts.
    """

    def end(node: Member) -> float:
        speed = max(view.cluster.members.speeds.usual.get(node.machine, 1.0), UNANSWERED)
        return max(time, until.get(node.id, time)) + COUNT_S / speed

    files, until = tile_files(inputs.sources), view.cluster.counting_until
    found, rows = defaultdict[Member, list[LocatedTiles]](list), Counter[Member]()
    most = max(ROWS_A_COUNTER, 1.5 * sum(own.rows for own in files) / max(1, len(able)))
    for file in sorted(files, key=lambda own: -own.rows):
        holders = [node for node in view.inventory.of(file.file.name) if node in able and rows[node] < most]
        begun = [node for node in holders if 0 < rows[node] < ROWS_A_COUNTER]
        node = min(begun or holders or able or view.workers, key=lambda own: (rows[own], end(own)))
        if node not in found:
            until[node.id] = end(node)
        found[node].append(ranges.locate_tiles(view, file))
        rows[node] += file.rows
    return dict(found)


class _Count:
    """One count of the job's rows. Most of the nodes that do it may be outside the view."""

    def __init__(
        self, view: View, inputs: Inputs, files: dict[Member, list[LocatedTiles]], relays: list[Member]
    ) -> None:
        self._view, self._inputs = view, inputs
        self._files = {node.address: tuple(own) for node, own in files.items()}
        known, me = view.cluster.members.known(), view.cluster.host.me
        self._mesh = arrange(known, relays) if relays else None
        self._own_mesh = arrange(known, [*relays, me]) if relays else None
        """The leader passes on no cells, but its calls take its own open connections."""
        self._outsiders = sorted({*files, *relays}.difference(view.members), key=lambda node: node.id)

    async def survey(self, *, is_bound: bool) -> Survey | None:
        """None if any node would have too many cells."""
        view, inputs, quick = self._view, self._inputs, self._view.cluster.host.threads.quick
        asked = await quick(lambda: stored_format.pack(_question(view, inputs)))
        mean = sum(own.rows for own in tile_files(inputs.sources)) / len(self._files) if is_bound else None
        request = CountCells(
            view.epoch, view.writer.record.party, asked, {}, shuffle_steps.rows_of(inputs), mean
        )
        view.go_on("loading")
        with span("call CountCells", calls=len(self._files)):
            surveys = await self._ask(lambda own: replace(request, files={at: self._files[at] for at in own}))
        return await quick(lambda: request.add(surveys))

    async def open(self, inputs: Inputs, grid: Grid, blocks: Iterable[int]) -> None:
        view, spec = self._view, self._view.spec
        form = with_sums(
            RowFormat(inputs.schema, grid, Settling.ADD_EQUALS, 1, shuffle_steps.rows_of(inputs)), spec
        )
        placed, loss = {block: view.blocks[block].address for block in blocks}, spec.settings.loss
        places = stored_format.pack((placed, view.mesh, []))
        prepare = Prepare(
            view.epoch, view.writer.record.reading, form, spec.options, loss, places, 0.0, squeeze=False
        )
        await view.each(view.members, lambda _: prepare)

        async def open_on(node: Member, own: list[int]) -> None:
            for block in own:
                await view.call(node, OpenCells(view.epoch, block, form, loss, list(self._files), self._mesh))

        await every(open_on(node, own) for node, own in by_node(view.blocks, placed).items())

    async def keep_holding(self) -> Never:
        while True:
            await asyncio.sleep(progress.ASK_EVERY_S)
            self._view.writer.done = statistics.fmean(await self._hold(HELD_S))

    async def let_go(self) -> None:
        with contextlib.suppress(Refused):  # The tables then end by themselves.
            await self._hold(0.0)

    async def until_one_is_lost(self) -> Never:
        """The epoch's monitor looks after the nodes of the view."""
        members = self._view.cluster.members
        while True:
            silent = set(members.suspects())
            if lost := [node.id for node in self._outsiders if node in silent or not members.is_alive(node)]:
                raise Recover(f"no answer from {some(lost)}")
            await members.changed.wait(TICK_S)

    def _hold(self, seconds: float) -> Awaitable[list[float]]:
        return self._ask(lambda own: HoldCells(self._view.epoch, own, seconds))

    def _ask(self, request: Callable[[list[str]], Request[T]]) -> Awaitable[list[T]]:
        cluster = self._view.cluster
        return ask_counters(cluster.peers, cluster.host.me.address, self._files, self._own_mesh, request)
