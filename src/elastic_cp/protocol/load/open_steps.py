"""The coordinator's side of loading from a dataset: each block is a range of hashes, opened where it lies.

A fit that cuts the tensor in another way has the rows shuffled from the tiles, as from any files.
"""

import itertools
import math
from collections.abc import Awaitable, Callable, Iterable, Sequence

from msgspec.structs import replace

from elastic_cp.protocol.core import stored_format
from elastic_cp.protocol.core.mesh import for_shuffles
from elastic_cp.protocol.core.ports import Member
from elastic_cp.protocol.core.records import Inputs, Spec
from elastic_cp.protocol.core.tasks import both, every
from elastic_cp.protocol.epochs import stragglers
from elastic_cp.protocol.epochs.handouts import Handout, hand_out
from elastic_cp.protocol.epochs.view import View, by_node
from elastic_cp.protocol.load import shuffle_steps
from elastic_cp.protocol.load.messages import Prepare
from elastic_cp.protocol.load.opener import OpenWindow
from elastic_cp.protocol.load.sums import with_sums
from elastic_cp.protocol.windows import progress, ranges
from elastic_cp.protocol.windows.parts import LocatedTiles
from elastic_cp.protocol.windows.versions import holding_of, tile_files
from elastic_cp.tensor.layout.grid import MOST_WANTED_BLOCKS, Grid
from elastic_cp.tensor.scatter.row_format import RowFormat, Settling
from elastic_cp.tensor.stored.window import Question


def long_mode_of(inputs: Inputs, spec: Spec) -> int | None:
    """The mode of the dataset's long column, if the job's blocks can be ranges of it."""
    if inputs.dataset is None or spec.partition != "hash":
        return None
    modes, column = inputs.schema.modes, inputs.dataset.schema.modes[inputs.dataset.long_mode].source.lower()
    if any(len(mode.derived_from) > 1 or column in mode.derived_from for mode in modes):
        return None  # Their labels are in no list of the tiles.
    for at, mode in enumerate(modes):
        fits_grid = not spec.grid or (
            len(spec.grid) == len(modes)
            and min(spec.grid) > 0
            and math.prod(spec.grid) == spec.grid[at] <= MOST_WANTED_BLOCKS
        )
        is_free = spec.assigns in (None, mode.name) and mode.name not in (spec.settings.fix or ())
        if mode.source.lower() == column and fits_grid and is_free:
            return at
    return None


async def open_blocks(view: View, inputs: Inputs, grid: Grid, blocks: Iterable[int]) -> None:
    await (await prepared(view, inputs, grid, blocks))()


async def prepared(
    view: View, inputs: Inputs, grid: Grid, blocks: Iterable[int]
) -> Callable[[], Awaitable[object]]:
    """Readies the nodes. The function opens the placed blocks that they do not have from an earlier epoch."""
    spec, placed = view.spec, {block: view.blocks[block] for block in blocks}
    (form, question), drafted = asked(inputs, spec, grid), shuffle_steps.drafted(view)[grid]
    lacking = [
        block
        for block, node in placed.items()
        if not (node in drafted[block] and drafted[block][node].are_complete())
    ]
    due = by_node(view.blocks, lacking)
    mesh = for_shuffles(view.cluster.members.known(), view.mesh)
    places = stored_format.pack(({block: node.address for block, node in placed.items()}, mesh, []))
    how = view.epoch, view.writer.record.reading, form, spec.options, question.loss, places, 0.0
    prepare = Prepare(*how, squeeze=False, opens_ranges=True, shunned=stragglers.slowest(view))
    view.begin_loading()
    _, orders = await both(
        view.each(view.members, lambda _: prepare),
        requests(view, inputs, form, question, lacking, shuffle_steps.rows_of(inputs)),
    )
    view.go_on("loading")
    by_block = {own.block: own for own in orders}

    async def open_on(node: Member, own: list[int]) -> None:
        for block in own:
            await view.call(node, by_block[block])

    return lambda: progress.showing(view, due, every(open_on(node, own) for node, own in due.items()))


def asked(inputs: Inputs, spec: Spec, grid: Grid) -> tuple[RowFormat, Question]:
    assert inputs.dataset is not None
    schema = replace(inputs.schema, keeps_zeros=spec.settings.only_given)
    form = with_sums(RowFormat(schema, grid, Settling.ADD_EQUALS, 1, 0), spec)
    return form, Question(holding_of(inputs.dataset), schema, spec.options, spec.settings.loss)


async def requests(
    view: View, inputs: Inputs, form: RowFormat, question: Question, blocks: Sequence[int], rows: int
) -> list[OpenWindow]:
    handout, files = await both(
        hand_out(view, by_node(view.blocks, blocks), question), _files_by_block(view, inputs, blocks)
    )
    return [OpenWindow(view.epoch, at, form, handout, some, rows, more) for at, (some, more) in files.items()]


async def _files_by_block(
    view: View, inputs: Inputs, blocks: Sequence[int]
) -> dict[int, tuple[tuple[LocatedTiles, ...], Handout | None]]:
    """Neighbours that meet the same files share one list, so the leader names each file about twice."""
    files, count = tile_files(inputs.sources), len(view.blocks)
    size = ranges.group_size(files, count)
    groups = {at: list(own) for at, own in itertools.groupby(sorted(blocks), lambda block: block // size)}
    located = await ranges.located_by_range(view, files, count, groups, size)
    if size == 1:
        return {block: (own, None) for block, own in zip(groups, located, strict=True)}
    handouts = await every(
        hand_out(view, by_node(view.blocks, group), own)
        for group, own in zip(groups.values(), located, strict=True)
    )
    return {block: ((), own) for group, own in zip(groups.values(), handouts, strict=True) for block in group}
