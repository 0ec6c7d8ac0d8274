"""The memory and disk that a job needs. `benchmarks/memory.py` compares this with measured peaks."""

import math
from collections.abc import Sequence

import msgspec

from elastic_cp.model.losses import loss_named
from elastic_cp.model.prediction import held_out
from elastic_cp.model.problem import Problem, Settings, Totals
from elastic_cp.model.scoring import zeros
from elastic_cp.model.search import row_groups, samples
from elastic_cp.model.search.tournament import MOST_SEARCHERS, may_be_wide
from elastic_cp.model.solvers.cells import CELLS_PER_SUM
from elastic_cp.model.solvers.chunks import ENTRIES_PER_LABEL
from elastic_cp.model.training import touched_rows
from elastic_cp.tensor.layout.grid import Grid
from elastic_cp.tensor.layout.peaks import (
    LEAST_SPLIT_ROWS,
    ROWS_IN_FLIGHT,
)
from elastic_cp.tensor.layout.peaks import Memory as Memory
from elastic_cp.tensor.layout.survey import Survey
from elastic_cp.tensor.source import Mode

NODE_BYTES = 25e6
"""A process with the libraries' own buffers."""
CLIENT_BYTES = 150e6
SUMMED_LABEL_BYTES = 160
"""What the client takes for each label of a shared mode, while it writes the result's sums beside the fit."""
LANE_BYTES = 128 << 20
"""A block makes tiles of its lanes when they hold this much."""
WHOLE_LANES = 2.5
"""They may hold so many times as much if all rows will fit. Each bucket then has only one tile."""
SHARE_FOR_LANES = 0.1
"""Or this part of its node's memory."""
LANE_ROW_BYTES = 15
READ_ROW_BYTES = 125
"""Of raw taps, with what the allocator keeps of them."""
SHARE_FOR_STREAMING = 0.3
"""Of a node's memory: the pages and shards that are on their way, and what the allocator keeps."""
KEY_BYTES = {"integer": 5, "text": 10}
SHARE_FOR_READING = 0.15
"""Of a host's memory. It matters where a host runs many more nodes than it has cores."""
SHARE_FOR_REPLICAS = {True: 0.4, False: 0.8}
"""Of a host's memory, by whether the loss is Poisson. The others gain less from threads."""
LABEL_BYTES = 96
"""While labels are gathered, to build a block or to search: each with its margin, and their copies."""
POISSON_COPIES = (4.25, 14)
"""Of a private row: the center's, the replica's, a pinned one, and its files on their way. Of a shared row
that a block holds: a period's five, the running averages, an exchange's on their way, and a score's."""
GENERAL_COPIES = (13, 26)
"""The same under the other losses."""
LOG_LINK_COPIES = (13, 46)
"""With the sampler's tables, the pools and the conjugate gradients."""
THREAD_COPIES = ENTRIES_PER_LABEL // CELLS_PER_SUM - 1
"""Of a shared row under those losses, for the sums of a block's further threads."""
SAMPLED_SCORE_COPIES = 5
"""Of a private row, which are in memory while a version is scored on a sample of the absent cells."""
DRAW_BYTES = 100
"""For each absent cell that a version's score draws."""
HELD_OUT_COPIES = 13
"""Of a shared row, in the replica and the float64 models by which a version's predictive fit is measured."""
SEARCH_COPIES = (4.5, 12)
"""On a node that searches: of a sample's slices, if all are solved at once, and of the shared modes."""
SEARCH_WORK = (26, 3_000_000)
"""Temporary arrays: bytes for each sampled entry, and the most entries that they cover."""


class Extent(msgspec.Struct, frozen=True, array_like=True):
    """What decides a block's memory."""

    rows: int
    """Of the input."""
    entries: int
    """After repeats are summed."""
    value_bytes: int
    layers: tuple[int, ...]
    """Labels in each mode."""
    label_bytes: tuple[float, ...]
    """The mean length of each mode's labels. 0 for integers."""
    key_bytes: int = 0
    """What a key adds to a row until the block is opened."""
    held: tuple[int, ...] = ()
    """The rows that a replica holds of each layer, if not all. A built block has those that it touches."""

    def under(self, problem: Problem) -> "Extent":
        """Of a built block, with the rows that this fit has it hold."""
        modes = touched_rows.thinned_modes(problem)
        held = (
            own if mode in modes and own <= touched_rows.MOST_TOUCHED * layer else layer
            for mode, (own, layer) in enumerate(zip(self.held or self.layers, self.layers, strict=True))
        )
        return msgspec.structs.replace(self, held=tuple(held))


def split_rows(budget: float) -> int:
    """How many rows a node with this much memory reads before it sends them."""
    return int(min(max(budget / 500, LEAST_SPLIT_ROWS), ROWS_IN_FLIGHT / 2))


def portion_rows(budget: float) -> int:
    """The same for stored rows, which are smaller."""
    return 4 * split_rows(budget)


def lanes_bytes(rows: int, budget: float = math.inf) -> float:
    """With the tiles that are being made of them."""
    return min(rows * LANE_ROW_BYTES, WHOLE_LANES * min(LANE_BYTES, SHARE_FOR_LANES * budget))


def _spillable_copies(settings: Settings) -> float:
    """Of a private row."""
    if settings.is_poisson:
        return POISSON_COPIES[0]
    return GENERAL_COPIES[0] - SAMPLED_SCORE_COPIES * (not loss_named(settings.loss).closed_form)


def average_extent(
    survey: Survey, sizes: Sequence[int], rows: int, grid: Grid, key: Sequence[Mode] = ()
) -> Extent:
    """Takes every row for an entry, since a sample says little about repeats."""
    each = math.ceil(rows / grid.blocks)
    layers = tuple(math.ceil(size / count) for size, count in zip(sizes, grid.counts, strict=True))
    lengths = tuple(mode.sample.labels.mean_bytes() for mode in survey.modes)
    # The widest of several columns is taken for the slice mode's. A row's number in its piece takes 3 bytes.
    widths = sorted(KEY_BYTES.get(column.kind, 0) for column in key)
    return Extent(each, each, survey.value_bytes, layers, lengths, sum(widths[:-1] or widths) + 3 * bool(key))


def block_memory(extent: Extent, grid: Grid, settings: Settings) -> Memory:
    others = [layer for mode, layer in enumerate(extent.layers) if mode != grid.slice_mode]
    entry_bytes = len(others) * (2 if max(others) <= 2**16 else 4) + extent.value_bytes
    modes = list(zip(extent.layers, extent.label_bytes, grid.counts, strict=True))
    row_bytes = 4 + sum(12 + 2.6 * length for _, length, _ in modes)
    holding_out, afresh = _predicting_bytes(extent, grid, settings)
    labels = sum(layer * (LABEL_BYTES + 4 * length) for layer, length, _ in modes)
    slices, length, parts = modes[grid.slice_mode]
    rounds = extent.rows * LANE_ROW_BYTES // LANE_BYTES
    tiles = extent.rows * (entry_bytes + 3 + extent.key_bytes)
    tiles += int(min(rounds * slices, extent.rows / 2) * (12 + length)) if length else 0
    spillable = _spillable_copies(settings) * (parts == grid.blocks)
    return Memory(
        reading=int(min(extent.rows, ROWS_IN_FLIGHT) * row_bytes),
        building=int(tiles + labels),
        kept=extent.entries * entry_bytes,
        searching=_searching_bytes(extent, grid, settings, entry_bytes),
        fitting=_training_bytes(extent, grid, settings)
        + _scoring_bytes(extent, grid, settings)
        + holding_out,
        afresh=afresh,
        tiles_mb=tiles // 10**6,
        rows_mb=int(slices * 4 * settings.rank * spillable / 1e6),
    )


def _copies(settings: Settings) -> tuple[float, int]:
    if loss_named(settings.loss).log_link:
        return LOG_LINK_COPIES
    return POISSON_COPIES if settings.is_poisson else GENERAL_COPIES


def shared_rows_bytes(problem: Problem) -> int:
    """The part of a block's training that does not grow with its slices."""
    rows = sum(problem.shape) - problem.shape[problem.slice_mode]
    return rows * 4 * problem.settings.rank * _copies(problem.settings)[1]


def threads_for_room(sizes: Sequence[int], settings: Settings, nodes: int, has_bytes: int) -> int:
    """The fewest of a host's nodes that must share a block, so that the replicas leave it room."""
    replica_bytes = (sum(sizes) - max(sizes)) * 4 * settings.rank * _copies(settings)[1]
    least = replica_bytes * nodes / (SHARE_FOR_REPLICAS[settings.is_poisson] * has_bytes)
    return next((count for count in range(1, nodes) if count >= least and nodes % count == 0), nodes)


def _training_bytes(extent: Extent, grid: Grid, settings: Settings) -> int:
    private, shared = _copies(settings)
    shared += THREAD_COPIES * (grid.threads > 1 and not settings.is_poisson)
    copies: list[float] = [shared] * len(extent.layers)
    if grid.counts[grid.slice_mode] == grid.blocks:
        copies[grid.slice_mode] = private
    held = extent.held or extent.layers
    rows = sum(own * 4 * settings.rank * each for own, each in zip(held, copies, strict=True))
    renumbered = 4 * (len(held) - 1) * extent.entries * (held != extent.layers)
    return int(rows + 64 * sum(extent.layers) + renumbered)


def _scoring_bytes(extent: Extent, grid: Grid, settings: Settings) -> int:
    cells = math.prod(extent.layers)
    listed = max(zeros.EXACT_TENSOR_CELLS // grid.blocks, zeros.EXACT_CELLS_PER_ENTRY * extent.entries)
    if loss_named(settings.loss).closed_form or cells <= listed:
        return 0
    return DRAW_BYTES * max(zeros.TENSOR_SAMPLE // grid.blocks, zeros.LEAST_BLOCK_SAMPLE)


def _predicting_bytes(extent: Extent, grid: Grid, settings: Settings) -> tuple[int, int]:
    """What the predictive fit takes on each block, and what on the one node that fits the tensor afresh."""
    shape = tuple(layer * count for layer, count in zip(extent.layers, grid.counts, strict=True))
    entries = extent.entries * grid.blocks
    totals = Totals(entries, 0.0, 0.0, 0.0, 0.0)  # Only their number matters.
    problem = Problem(
        settings=settings, shape=shape, grid=grid.counts, slice_mode=grid.slice_mode, totals=totals
    )
    if not held_out.is_fitted_afresh(problem):
        shared_rows = sum(extent.layers) - extent.layers[grid.slice_mode]
        return (0 if settings.is_poisson else HELD_OUT_COPIES * 4 * settings.rank * shared_rows), 0
    whole = msgspec.structs.replace(extent, entries=entries, layers=shape, held=())
    alone = Grid((1,) * len(shape), grid.slice_mode)
    return 0, _training_bytes(whole, alone, settings) + _scoring_bytes(whole, alone, settings)


def _searching_bytes(extent: Extent, grid: Grid, settings: Settings, entry_bytes: int) -> int:
    shape = [layer * count for layer, count in zip(extent.layers, grid.counts, strict=True)]
    shared_rows, entries = sum(shape) - shape[grid.slice_mode], max(1, extent.entries * grid.blocks)
    training, validation = (
        min(entries, samples.wanted_entries(shared_rows, settings.rank, *sizes))
        for sizes in (samples.TRAINING, samples.validation_sizes(settings))
    )
    row_bytes, work = 4 * settings.rank, SEARCH_WORK[0] * min(training + validation, SEARCH_WORK[1])
    most = row_groups.MOST_HELD if may_be_wide(settings) else shared_rows
    held_sizes = [min(size, most) for mode, size in enumerate(shape) if mode != grid.slice_mode]
    if not loss_named(settings.loss).signed:
        # Rows are grouped before a trial has made its copies.
        rows = max(SEARCH_COPIES[1] * row_bytes * sum(held_sizes), row_groups.BYTES_PER_ROW * max(held_sizes))
        return 2 * (training + validation) * entry_bytes + rows + LABEL_BYTES * shared_rows + work
    # Least squares grows twice the rank. It has its samples in 32 bits too, and one sorted by every mode.
    held = (training + validation) * entry_bytes + (len(shape) * training + validation) * 4 * len(shape)
    held += 16 * training  # The values are weighed in float64.
    # Its own sample is smaller. The entries above are counted generously, or `heavy-label` would be under.
    drawn = min(entries, samples.wanted_entries(shared_rows, settings.rank, *samples.SIGNED_TRAINING))
    slices = shape[grid.slice_mode] * max(drawn, validation) / entries
    copies = 2 * row_bytes * (SEARCH_COPIES[0] * slices + SEARCH_COPIES[1] * sum(held_sizes))
    return int(held + copies + LABEL_BYTES * shared_rows + work)


def least_memory(rows: int, grid: Grid, settings: Settings) -> Memory:
    """Of an average block, where only the number of rows is known."""
    each, modes = rows // grid.blocks, len(grid.counts)
    return block_memory(Extent(each, 1, 1, (1,) * modes, (0,) * modes), grid, settings)


def client_bytes(extent: Extent, grid: Grid) -> float:
    modes = list(zip(extent.layers, extent.label_bytes, grid.counts, strict=True))
    del modes[grid.slice_mode]
    return CLIENT_BYTES + sum(own * count * (SUMMED_LABEL_BYTES + 4 * length) for own, length, count in modes)


def host_bytes(nodes: Sequence[Sequence[Memory]], has_bytes: int) -> int:
    """The peak of a host's nodes, each with its blocks. With less memory, fewer of them read at once."""
    blocks, firsts = [each for node in nodes for each in node], [node[0] for node in nodes if node]
    buffers = [each.reading for each in firsts]
    reading = min(sum(buffers), max([SHARE_FOR_READING * has_bytes, *buffers]))
    loading = reading + sum(each.building for each in blocks)
    return max(int(NODE_BYTES * len(nodes) + loading), fitting_bytes(nodes))


def fitting_bytes(nodes: Sequence[Sequence[Memory]]) -> int:
    """The same once the blocks are loaded."""
    blocks = [each for node in nodes for each in node]
    searching = sum(sorted(node[0].searching for node in nodes if node)[-MOST_SEARCHERS:])
    working = sum(each.kept for each in blocks) + max(searching, sum(each.fitting for each in blocks))
    working += max((each.afresh for each in blocks), default=0)
    return int(NODE_BYTES * len(nodes) + working)


def version_bytes(shape: Sequence[int], rank: int) -> int:
    """For one copy of one version."""
    return 4 * rank * sum(shape)
