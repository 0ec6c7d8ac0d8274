"""The coordinator's side of loading a dataset without its long mode. `cell_counts.py` is the nodes'."""

import math
from collections import Counter, defaultdict
from collections.abc import Iterable

from msgspec.structs import replace

from elastic_cp.protocol.core import stored_format
from elastic_cp.protocol.core.ports import Member
from elastic_cp.protocol.core.records import Inputs
from elastic_cp.protocol.core.tasks import both, every
from elastic_cp.protocol.epochs.handouts import hand_out
from elastic_cp.protocol.epochs.view import View, by_node
from elastic_cp.protocol.load import grid_choice, row_checks, shuffle_steps
from elastic_cp.protocol.load.cell_counts import CountCells, DropCells, OpenCells
from elastic_cp.protocol.load.messages import Prepare
from elastic_cp.protocol.load.sums import with_sums
from elastic_cp.protocol.windows import progress, ranges
from elastic_cp.protocol.windows.parts import LocatedTiles
from elastic_cp.protocol.windows.versions import tile_files
from elastic_cp.tensor.layout.grid import Grid
from elastic_cp.tensor.layout.survey import estimate_sizes
from elastic_cp.tensor.scatter.row_format import RowFormat, Settling
from elastic_cp.tensor.stored.cell_counter import columns_of_cells
from elastic_cp.tensor.stored.window import Question

MOST_LOSSES = 3
"""A count begins anew after each failure. After so many the rows are shuffled, which keeps its progress."""


async def fill_blocks(view: View, inputs: Inputs) -> Grid | None:
    """Chooses the grid too. None where the rows must be shuffled."""
    if (
        not (inputs.dataset and columns_of_cells(_question(view, inputs), inputs.schema.modes))
        or view.writer.losses() >= MOST_LOSSES
    ):
        return None
    view.writer.enter("shuffle")
    survey, counted = await both(grid_choice.survey(view, inputs), _count(view, inputs, is_bound=True))
    if survey is None:
        raise row_checks.no_entries(view, inputs)
    if counted is None:
        return None
    rows = sum(counted.values())
    entries = min(rows, math.prod(estimate_sizes(survey, rows)))
    if 2 * entries < rows:  # A busy label then has hardly more cells than any other.
        survey = replace(survey, modes=tuple(own.without_heavy() for own in survey.modes))
    grid = replace(grid_choice.place_grid(view, _with_rows(inputs, entries), survey), is_counted=True)
    await _open(view, _with_rows(inputs, entries), grid, range(grid.blocks), list(counted))
    return grid


async def fill_again(view: View, inputs: Inputs, grid: Grid, blocks: Iterable[int]) -> None:
    counted, layout = await _count(view, inputs, is_bound=False), view.writer.record.layout
    assert layout
    assert counted is not None
    await _open(view, _with_rows(inputs, layout.problem.totals.nnz), grid, blocks, list(counted))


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


async def _count(view: View, inputs: Inputs, *, is_bound: bool) -> dict[Member, int] | None:
    """The rows that each node has counted. None if any would have too many cells."""
    files = await view.cluster.host.threads.quick(lambda: _files_by_node(view, inputs))
    asked, rows = await hand_out(view, files, _question(view, inputs)), shuffle_steps.rows_of(inputs)
    view.go_on("loading")
    mean = sum(own.rows for own in tile_files(inputs.sources)) / len(files) if is_bound else None
    counting = view.each(files, lambda node: CountCells(view.epoch, asked, tuple(files[node]), rows, mean))
    replies = await progress.showing(view, files, counting)
    counted = {node: own for node, own in replies.items() if own is not None}
    if len(counted) < len(replies):
        await view.each(counted, lambda _: DropCells(view.epoch))
        return None
    return counted


def _files_by_node(view: View, inputs: Inputs) -> dict[Member, list[LocatedTiles]]:
    """Each goes to the least busy worker that holds it, unless that one has far more than its share."""
    files, workers = tile_files(inputs.sources), set(view.workers)
    found, rows = defaultdict[Member, list[LocatedTiles]](list), Counter[Member]()
    most = 1.5 * sum(own.rows for own in files) / len(workers)
    for file in sorted(files, key=lambda own: -own.rows):
        holders = [
            node for node in view.inventory.of(file.file.name) if node in workers and rows[node] < most
        ]
        node = min(holders or view.workers, key=rows.__getitem__)
        found[node].append(ranges.locate_tiles(view, file))
        rows[node] += file.rows
    return dict(found)


async def _open(
    view: View, inputs: Inputs, grid: Grid, blocks: Iterable[int], counters: list[Member]
) -> None:
    spec, placed = view.spec, {block: view.blocks[block] for block in blocks}
    form = with_sums(
        RowFormat(inputs.schema, grid, Settling.ADD_EQUALS, 1, shuffle_steps.rows_of(inputs)), spec
    )
    places = stored_format.pack(({block: node.address for block, node in placed.items()}, view.mesh, []))
    run, loss, addresses = view.writer.record.reading, spec.settings.loss, [node.address for node in counters]
    prepare = Prepare(view.epoch, run, form, spec.options, loss, places, 0.0, squeeze=False)
    await view.each(view.members, lambda _: prepare)

    async def open_on(node: Member, own: list[int]) -> None:
        for block in own:
            first = block % len(addresses)  # Each block's tree has other inner nodes.
            await view.call(
                node, OpenCells(view.epoch, block, form, loss, addresses[first:] + addresses[:first])
            )

    await every(open_on(node, own) for node, own in by_node(view.blocks, placed).items())
    await view.each(counters, lambda _: DropCells(view.epoch))
