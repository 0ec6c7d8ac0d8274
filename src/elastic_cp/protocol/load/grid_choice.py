"""Chooses a load's grid, and places its blocks."""

import math
from collections import Counter
from collections.abc import Mapping, Sequence
from functools import partial

from msgspec.structs import replace

from elastic_cp.model.losses import loss_named
from elastic_cp.protocol.core import placement
from elastic_cp.protocol.core.datasets import TileFile
from elastic_cp.protocol.core.ports import Member
from elastic_cp.protocol.core.records import Inputs, Source
from elastic_cp.protocol.core.tasks import every
from elastic_cp.protocol.epochs.allocation import block_count
from elastic_cp.protocol.epochs.stragglers import twice_if_late
from elastic_cp.protocol.epochs.view import View
from elastic_cp.protocol.listing.readers import in_turns
from elastic_cp.protocol.load import block_placement, room, shuffle_steps
from elastic_cp.protocol.load import messages as m
from elastic_cp.protocol.load.fixed_modes import fixed_modes, grid_beside
from elastic_cp.protocol.load.newcomers import KEPT_GRID_SHARE
from elastic_cp.protocol.windows import extent, ranges
from elastic_cp.protocol.windows.versions import tile_files
from elastic_cp.tensor.input.unknown.mode_match import masked_modes
from elastic_cp.tensor.labelling.labels import Labels
from elastic_cp.tensor.layout import needs
from elastic_cp.tensor.layout.grid import Grid, choose_grid, is_narrow, threads_for
from elastic_cp.tensor.layout.survey import Survey, estimate_sizes, merge_surveys
from elastic_cp.tensor.source import Schema
from elastic_cp.tensor.stored.columns import range_grid

SURVEYED_PIECES = 32
FINE_BLOCKS_A_NODE, FINE_BLOCK_ROWS, MOST_FINE_BLOCKS = 2, 1_000_000, 512
"""Each block exchanges all the shared rows, so four a node would double the time of a step."""
FEW_NODES = 32
"""Among more, a lost node's share is too small for the others to begin again, or to take second blocks."""
BUILT_WEIGHT = 0.2
"""What is left to do for a block that has all its rows, as a share of what a lost one needs."""
FAR_WEIGHT = 1.5
"""What it adds to have a block's tiles sent from other machines, beside the repair of the lost copies."""
HOMES_AT_HAND = 2 / 3
"""With this share of the workers, a change cuts the ranges for all. Another cut would displace every file."""
MOST_DOUBLED, LEAST_SHARING_NODES = 1 / 32, 4
"""The share of a refresh's ranges that may be second blocks, and the nodes whose cores each then shares."""


def resume(view: View, inputs: Inputs) -> Grid | None:
    """The grid of an interrupted load, whose blocks then stay where they are."""
    drafted = shuffle_steps.drafted(view)
    least = (
        0
        if view.spec.grid
        else KEPT_GRID_SHARE * _block_count(view, len(view.workers), shuffle_steps.rows_of(inputs))
    )
    # A block that was left behind is read again anyway, and would halve the speed of whoever took it.
    members = view.cluster.members
    is_cut_anew = (members.slow or members.roster.leaving) and not (view.spec.grid or view.spec.change)
    most = len(view.workers) if is_cut_anew else math.inf
    grid = max(
        (
            each
            for each in drafted
            if least <= each.blocks * each.threads <= most or _is_fine(view, inputs, each)
            if not (each.is_counted or block_placement.is_given_up(view, each.blocks))
        ),
        key=lambda g: len(drafted[g]),
        default=None,
    )
    if grid is not None:
        held = {block: list(nodes) for block, nodes in drafted[grid].items()}
        if view.spec.change:
            view.blocks = ranges.writers(view, view.workers, grid.blocks, held)
        else:
            place_again(view, grid, held, {})
        if _is_fine(view, inputs, grid):
            spread_the_lost(view, grid, left_to_do(view, grid), _tiles_of(inputs, grid))
        check_least_room(view, inputs, grid)
    return grid


def place_again(
    view: View, grid: Grid, held: Mapping[int, Sequence[Member]], on_disk: Mapping[int, Sequence[Member]]
) -> None:
    """The leader and the ledger's hosts take a lost block only if no other node is idle."""
    able = {*view.unburdened, *(node for nodes in held.values() for node in nodes)}
    takers = [node for node in view.workers if node in able]
    takers = takers if grid.blocks <= len(takers) else view.workers
    view.blocks = placement.place_blocks(grid.blocks, takers, held, on_disk)


def finer(view: View, inputs: Inputs, grid: Grid) -> Grid | None:
    """With several blocks a node, a lost node's can be built again on as many. They are joined to train."""
    count = _fine_count(view, inputs, grid)
    is_due = view.writer.losses() if grid.in_hash_order else shuffle_steps.expects_failures(view)
    if not (count and is_due) or _is_fine(view, inputs, grid):
        return None
    return replace(
        grid, counts=tuple(count if at == grid.slice_mode else 1 for at in range(len(grid.counts)))
    )


def place_finer(view: View, inputs: Inputs, grid: Grid, found: Survey | None) -> Grid:
    """In the place of a grid that is placed, if there is cause and room for one. Ranges have no survey."""
    rows, before, settings = shuffle_steps.rows_of(inputs), view.blocks, view.spec.settings
    if not (fine := finer(view, inputs, grid)) or block_placement.has_no_room(view, fine.blocks):
        return grid
    if found:
        extent = needs.average_extent(found, estimate_sizes(found, rows), rows, fine, inputs.schema.key)
        memory = needs.block_memory(extent, fine, settings)
    else:
        memory = needs.least_memory(rows, fine, settings)
    view.blocks = placement.place_blocks(fine.blocks, view.workers, {}, {})
    spread_the_lost(view, fine, {}, _tiles_of(inputs, fine))
    if _fits_twice(view, memory):
        return fine
    view.blocks = before
    return grid


def _tiles_of(inputs: Inputs, grid: Grid) -> list[TileFile]:
    return tile_files(inputs.sources) if grid.in_hash_order else []


def _fine_count(view: View, inputs: Inputs, grid: Grid) -> int:
    """0 unless the job's blocks could be joined again."""
    spec, workers = view.spec, len(view.workers)
    count = min(
        FINE_BLOCKS_A_NODE * workers, shuffle_steps.rows_of(inputs) // FINE_BLOCK_ROWS, MOST_FINE_BLOCKS
    )
    is_plain = not (spec.grid or grid.bounds or spec.change) and grid.threads == 1
    has_private_slices = grid.counts[grid.slice_mode] == grid.blocks
    return count if is_plain and has_private_slices and count >= 2 * workers and workers <= FEW_NODES else 0


def _is_fine(view: View, inputs: Inputs, grid: Grid) -> bool:
    return 0 < _fine_count(view, inputs, grid) < 1.5 * grid.blocks


def _fits_twice(view: View, memory: needs.Memory) -> bool:
    """A node may come to have twice its share of the blocks."""
    return room.all_fits(
        view, [replace(memory, kept=2 * memory.building, fitting=2 * memory.fitting)] * len(view.blocks)
    )


def spread_the_lost(view: View, grid: Grid, left: Mapping[int, float], files: Sequence[TileFile]) -> None:
    """Places them by the work that each node has `left` for its other blocks, and near a dataset's files."""
    work, counts = dict.fromkeys(placement.spread(view.workers), 0.0), Counter[Member]()
    for block, share in left.items():
        work[view.blocks[block]] += share
        counts[view.blocks[block]] += 1
    most, by_range = 2 * math.ceil(grid.blocks / len(work)), ranges.by_range(files, grid.blocks)
    for block in sorted(set(range(grid.blocks)).difference(left)):
        held = Counter(node.machine for own in by_range[block] for node in view.inventory.of(own.file.name))
        far = {machine: 1 - count / len(by_range[block]) for machine, count in held.items()}
        cost = {
            node: work[node] + FAR_WEIGHT * far.get(node.machine, 1) for node in work if counts[node] < most
        }
        view.blocks[block] = node = min(cost, key=cost.__getitem__)
        work[node] += 1.0 + FAR_WEIGHT * far.get(node.machine, bool(files))
        counts[node] += 1


def left_to_do(view: View, grid: Grid) -> dict[int, float]:
    """For the blocks whose drafts are where they are placed."""
    drafts = shuffle_steps.drafted(view)[grid]
    found = ((block, drafts[block].get(node)) for block, node in enumerate(view.blocks))
    return {block: BUILT_WEIGHT if own.are_complete() else 1.0 for block, own in found if own}


async def survey(view: View, inputs: Inputs) -> Survey | None:
    """None if no row is kept."""
    spec, pieces = view.spec, shuffle_steps.pieces_of(inputs)

    async def survey_all(chosen: Sequence[tuple[Source, int]]) -> list[Survey]:
        calls = []
        for node, (source, piece) in zip(in_turns(view, (each for each, _ in chosen)), chosen, strict=True):
            request = m.SurveyPiece(
                view.epoch, source, piece, inputs.schema, spec.options, spec.settings.loss
            )
            calls.append((node, [source], partial(view.call, request=request)))
        return [found for found in await every(twice_if_late(view, *call) for call in calls) if found]

    count = min(SURVEYED_PIECES, len(pieces), max(4, len(view.workers)))
    # Pieces may be empty, so a sample that finds nothing proves nothing.
    surveys = await survey_all([pieces[i * len(pieces) // count] for i in range(count)]) or await survey_all(
        pieces
    )
    return merge_surveys(surveys) if surveys else None


def _threads(view: View, sizes: Sequence[int], rows: int, workers: Sequence[Member]) -> int:
    """For each block: as many as its entries call for, or more if there is no room for so many replicas."""
    nodes, memory = Counter(node.host for node in workers), block_placement.host_memory(view)
    settings, fewest = view.spec.settings, min(nodes.values())
    for_room = (needs.threads_for_room(sizes, settings, own, memory[host]) for host, own in nodes.items())
    return max(threads_for(sizes, rows, list(nodes.values()), settings), min(max(for_room), fewest))


def place_grid(view: View, inputs: Inputs, merged: Survey) -> Grid:
    spec, rows = view.spec, shuffle_steps.rows_of(inputs)
    workers = block_placement.workers_to_cut_for(view) or view.workers
    by_host, threads = list(Counter(node.host for node in workers).values()), 1
    if spec.grid is None and spec.assigns is None and not spec.settings.fix:
        threads = _threads(view, estimate_sizes(merged, rows), rows, workers)
    places = sum(nodes // threads for nodes in by_host)
    is_wide = not is_narrow(estimate_sizes(merged, rows), spec.settings.rank)
    blocks = _block_count(view, places, rows, spread_out=is_wide)
    masked = masked_modes(inputs.schema, spec.options)
    log_link = loss_named(spec.settings.loss).log_link
    grid = choose_grid(
        merged, rows, inputs.schema, blocks, spec.grid, spec.partition, threads, masked, log_link=log_link
    )
    # Other grids need a number with many factors.
    if spec.grid is None and len(by_host) > 1 and grid.counts[grid.slice_mode] == blocks:
        blocks = min(blocks, places - places // placement.NODES_A_SPARE)
        counts = tuple(min(count, blocks) for count in grid.counts)
        grid = choose_grid(merged, rows, inputs.schema, blocks, counts, spec.partition, threads, masked)
    if spec.assigns is not None:
        is_assigned = [mode.name == spec.assigns for mode in inputs.schema.modes]
        grid = Grid(tuple(blocks if each else 1 for each in is_assigned), is_assigned.index(True))
    if fixed := fixed_modes(spec.settings, inputs.schema):
        grid = grid_beside(fixed, estimate_sizes(merged, rows), blocks)
    block_placement.note_cut(view, workers, grid.blocks)
    me = view.cluster.host.me
    others = [node for node in placement.unburdened(workers, me) if node != me]
    has_spares = places >= placement.NODES_A_SPARE and grid.blocks <= len(others)
    view.blocks = placement.place_blocks(grid.blocks, others if has_spares else workers, {}, {})
    # Only the labels that were seen are certain. The check is repeated once all are counted.
    sizes = estimate_sizes(merged, merged.rows)
    memory = needs.block_memory(
        needs.average_extent(merged, sizes, rows, grid, inputs.schema.key), grid, spec.settings
    )
    room.check_room(view, [memory] * grid.blocks, sizes)
    return grid


def place_ranges(
    view: View,
    schema: Schema,
    long_mode: int,
    files: Sequence[TileFile],
    rows: int,
    lost_files: Sequence[TileFile] = (),
) -> Grid:
    """For a dataset with these files."""
    workers = block_placement.workers_to_cut_for(view) or view.workers
    spec, takers = view.spec, placement.unburdened(workers, view.cluster.host.me)
    homes, drafted = len(ranges.all_homes(view)), shuffle_steps.drafted(view)
    most = min(len(takers), homes)
    count = _block_count(view, most, rows)
    if spec.add and set(view.blocks) <= set(takers) and shares_cores(view, len(view.blocks)):
        kept = len(view.blocks)  # By the refresh's add.
        if _block_count(view, kept, rows) == kept and not block_placement.has_no_room(view, kept):
            block_placement.note_cut(view, workers, kept)
            return range_grid(len(schema.modes), long_mode, kept)
    if spec.change:
        if spec.inputs:
            extent.require_room(spec.change, files, lost_files)
        counts = [
            _block_count(view, extent.most_ranges(nodes, files), extent.rows_a_week(files, rows))
            for nodes in (homes if len(takers) >= homes * HOMES_AT_HAND else most, most)
        ]
        counts[:0] = () if spec.inputs else (begun.blocks for begun in drafted)
        count = next((own for own in counts if not block_placement.has_no_room(view, own)), counts[-1])
    grid = range_grid(len(schema.modes), long_mode, math.prod(spec.grid) if spec.grid else count)
    block_placement.note_cut(view, workers, grid.blocks)
    held = {block: list(nodes) for block, nodes in drafted[grid].items()}
    if spec.change:
        apart = shares_cores(view, grid.blocks)
        view.blocks = ranges.writers(view, takers if apart else workers, grid.blocks, held, apart=apart)
    else:
        takers = takers if grid.blocks <= len(takers) else workers
        view.blocks = placement.place_blocks(
            grid.blocks, takers, held, ranges.holders(view, files, grid.blocks)
        )
    return grid


def shares_cores(view: View, count: int) -> bool:
    """Whether a refresh that lacks a few nodes can keep so many ranges, with one more on some hosts.

    That slows their passes a little. Another cut would lose the head start, and the files' stored sums.
    """
    if not ((spec := view.writer.record.spec) and spec.add) or spec.grid:
        return False
    hosts = Counter(node.host for node in view.unburdened)
    is_few = 0 < count - hosts.total() <= min(MOST_DOUBLED * count, len(hosts))
    return is_few and min(hosts.values()) >= LEAST_SHARING_NODES


def _block_count(view: View, workers: int, rows: int, *, spread_out: bool = False) -> int:
    """A job that has stalled on a share may have lacked memory."""
    spread_out |= view.cluster.allocation.has_stalled_on_a_share(view.epoch.job)
    return block_count(view.writer.record, workers, rows, spread_out=spread_out)


def check_least_room(view: View, inputs: Inputs, grid: Grid) -> None:
    room.check_room(
        view, [needs.least_memory(shuffle_steps.rows_of(inputs), grid, view.spec.settings)] * grid.blocks, ()
    )


def vocabularies(view: View, grid: Grid, found: Survey) -> dict[int, Labels]:
    if shuffle_steps.drafted(view)[grid]:  # Those blocks have another one.
        return {}
    texts = enumerate(mode.texts for mode in found.modes)
    return {mode: own for mode, own in texts if own is not None and mode != grid.slice_mode}
