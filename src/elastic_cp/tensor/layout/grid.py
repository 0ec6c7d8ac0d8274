"""Which block an entry goes to, and which shard a factor row belongs to.

A layer is one part of one mode. Layers that the same blocks touch form a group, and each group is cut into
shards. Shards are ranges of the labels' hashes, so a layer's rows are in hash order however it is sharded.
"""

import bisect
import functools
import itertools
import math
import sys
from collections.abc import Collection, Iterator, Sequence
from typing import Literal

import msgspec
import numpy as np

from elastic_cp.errors import InputError
from elastic_cp.model.block import Array
from elastic_cp.model.losses import loss_named
from elastic_cp.model.problem import Settings
from elastic_cp.tensor.bindings import call
from elastic_cp.tensor.labelling.labels import Labels, ranges_of
from elastic_cp.tensor.layout.survey import ModeSurvey, Survey, estimate_sizes, heaviest_shares
from elastic_cp.tensor.source import Schema

MOST_WANTED_BLOCKS = 2048
"""Unless there are more nodes. At 10,000, a few nodes were too busy with them to keep a leader."""
TOLERATED_OVERLOAD = 3.0
"""The busiest block's rows over the mean, past which it pays to share the long mode's rows."""
SMALL_BLOCK_ROWS = 250_000
"""A block this small is never overloaded: a pass over it takes less time than an exchange."""
FEW_CELLS_ROWS = 64 * SMALL_BLOCK_ROWS
"""The same if the whole tensor has no more cells than that, so that the rows cost only their loading."""
PRIVATE_ROWS_WORTH = 4.0
"""How many times more rows a grid may exchange if it keeps the long mode private, which converges faster."""
WHOLE_SLICES_WORTH, FEW_SLICES = 4, 4096
"""Where no mode has more labels, the slice mode may be so many times shorter if the mask leaves it whole."""
OWNER_INTAKE_BYTES = 8 << 20
"""What the owner of a shard of a split mode should receive in one round of exchanges."""
MAX_SHARDS_PER_LAYER = 64
ENTRIES_A_SHARED_ROW = 32
"""A block with fewer spends more time and memory on its replica than on its entries."""
CHEAP_REPLICA_FLOATS = 1 << 19


class Grid(msgspec.Struct, frozen=True):
    """Blocks are numbered in row-major order."""

    counts: tuple[int, ...]
    """Layers in each mode."""
    slice_mode: int
    bounds: tuple[tuple[int | str, ...], ...] | None = None
    """For a partition by ranges: in each mode, the least label of every part but the first."""
    threads: int = 1
    """How many nodes' cores work on each block."""
    in_hash_order: bool = False
    """Whether the slice mode's parts are equal ranges of its labels' hashes, as a dataset's files are."""
    is_counted: bool = False
    """Whether the blocks are built from a dataset's rows as counted by cell, and not from shuffled ones."""

    @property
    def blocks(self) -> int:
        return math.prod(self.counts)

    @property
    def hash_ranges(self) -> int:
        """Into how many ranges the blocks cut the hashes of the slice mode."""
        return self.counts[self.slice_mode] if self.in_hash_order else 1

    def parts(self, mode: int, labels: Labels) -> Array:
        """The part of the mode that each label lies in (uint32)."""
        if self.bounds is None:
            return self.parts_by_hash(mode, labels.hashes())
        parts = np.empty(len(labels), np.uint32)
        if labels.text is None:
            bounds = Labels(np.array(self.bounds[mode], np.int64))
        else:
            bounds = Labels.from_strings([str(bound) for bound in self.bounds[mode]])
        call("labels_parts_by_range", labels.pointer(), bounds.pointer(), parts)
        return parts

    def parts_by_hash(self, mode: int, hashes: Array) -> Array:
        if self.in_hash_order and mode == self.slice_mode:
            return ranges_of(hashes, self.counts[mode])
        parts = np.empty(len(hashes), np.uint32)
        call("labels_parts_by_hash", hashes, len(hashes), mode, self.counts[mode], parts)
        return parts


class Sharding(msgspec.Struct, frozen=True, dict=True):
    """The shards of the unsplit modes come first, then those of the split modes by mode and part."""

    counts: tuple[int, ...]
    """As in the grid."""
    per_layer: tuple[int, ...]
    """Shards in a layer of each mode. The same in all unsplit modes, which share theirs."""

    @property
    def count(self) -> int:
        return self._firsts[-1]

    def modes_of(self, shard: int) -> tuple[int, ...]:
        mode = self._split_mode_of(shard)
        return tuple(m for m, count in enumerate(self.counts) if count == 1) if mode is None else (mode,)

    def layer_of(self, shard: int, mode: int) -> int:
        """The part of `mode`, one of the shard's modes, that the shard holds rows of."""
        if self.counts[mode] == 1:
            return 0
        return (shard - self._firsts[mode]) // self.per_layer[mode]

    def blocks_of(self, shard: int) -> Sequence[int]:
        """Ascending."""
        blocks = math.prod(self.counts)
        mode = self._split_mode_of(shard)
        if mode is None:
            return range(blocks)
        stride = math.prod(self.counts[mode + 1 :])
        starts = range(self.layer_of(shard, mode) * stride, blocks, stride * self.counts[mode])
        return [block for start in starts for block in range(start, start + stride)]

    def shards_of(self, block: int) -> list[int]:
        """Ascending."""
        return sorted({shard for mode in range(len(self.counts)) for shard in self.layer_shards(block, mode)})

    def layer_shards(self, block: int, mode: int) -> range:
        """The shards whose rows, one after another, make the block's layer of a mode."""
        part = block // math.prod(self.counts[mode + 1 :]) % self.counts[mode]
        first = 0 if self.counts[mode] == 1 else self._firsts[mode] + part * self.per_layer[mode]
        return range(first, first + self.per_layer[mode])

    def is_private(self, shard: int) -> bool:
        mode = self._split_mode_of(shard)
        return mode is not None and self.counts[mode] == math.prod(self.counts)

    def places(self, mode: int, hashes: Array) -> Array:
        """For labels with these hashes, which of its layer's shards holds each, counting from 0."""
        places: Array = (hashes >> 32) * self.per_layer[mode] >> 32
        return places.view(np.int64)

    def place_of(self, shard: int, mode: int) -> int:
        """Which of its layer's shards this is, counting from 0."""
        first = 0 if self.counts[mode] == 1 else self._firsts[mode]
        return (shard - first) % self.per_layer[mode]

    @functools.cached_property
    def _firsts(self) -> list[int]:
        """By mode, where its shards would begin if it is split; and last their number."""
        unsplit = self.per_layer[self.counts.index(1)] if 1 in self.counts else 0
        own = (count * each * (count > 1) for count, each in zip(self.counts, self.per_layer, strict=True))
        return list(itertools.accumulate(own, initial=unsplit))

    def _split_mode_of(self, shard: int) -> int | None:
        if not 0 <= shard < self.count:
            raise IndexError(f"there is no shard {shard}")
        return None if shard < self._firsts[0] else bisect.bisect(self._firsts, shard) - 1


def plan_shards(
    grid: Grid, layer_rows: Sequence[int], rank: int, owners: int, most: int = sys.maxsize
) -> Sharding:
    """The split modes get `most` shards in all, or else one for each layer."""
    layers = sum(count for count in grid.counts if count > 1)
    per_layer, most_a_layer = [], min(MAX_SHARDS_PER_LAYER, max(1, most // max(layers, 1)))
    for count, rows in zip(grid.counts, layer_rows, strict=True):
        sharers = grid.blocks // count
        by_size = max(1, math.ceil(4 * rank * rows * sharers / OWNER_INTAKE_BYTES))
        per_layer.append(owners if count == 1 else min(by_size, sharers, most_a_layer))
    return Sharding(grid.counts, tuple(per_layer))


def is_narrow(sizes: Sequence[int], rank: int) -> bool:
    """Whether a replica of the shared modes costs a node little."""
    return (sum(sizes) - max(sizes)) * rank <= CHEAP_REPLICA_FLOATS


def threads_for(
    sizes: Sequence[int], total_rows: int, nodes_by_host: Sequence[int], settings: Settings
) -> int:
    """How many nodes of a host should share one block, and so one replica. See journal/large-modes.md.

    Under a log link or with only the given cells, most of a step is outside the loops that threads share.
    """
    shared = sum(sizes) - max(sizes)
    if loss_named(settings.loss).log_link or settings.only_given or is_narrow(sizes, settings.rank):
        return 1
    wanted, most = ENTRIES_A_SHARED_ROW * shared * sum(nodes_by_host) / total_rows, min(nodes_by_host)
    return min((count for count in range(1, most) if count >= wanted and most % count == 0), default=most)


def choose_grid(
    survey: Survey,
    total_rows: int,
    schema: Schema,
    blocks: int,
    wanted: tuple[int, ...] | None,
    partition: Literal["hash", "ranges"],
    threads: int = 1,
    masked: Collection[int] = (),
    *,
    log_link: bool = False,
) -> Grid:
    """The wanted grid, or the one with `blocks` blocks that exchanges the fewest rows and overloads none.

    `masked` are the modes along which the cells' weights may differ. With any, or under a `log_link`, only a
    grid that keeps the slices whole is fitted rightly, so that is chosen however uneven its blocks are.
    """
    sizes = estimate_sizes(survey, total_rows)
    worth = WHOLE_SLICES_WORTH if max(sizes) <= FEW_SLICES else 1
    worths = [size if mode in masked else size * worth for mode, size in enumerate(sizes)]
    slice_mode = worths.index(max(worths))
    if wanted is None and (masked or log_link):
        counts = tuple(blocks if mode == slice_mode else 1 for mode in range(len(sizes)))
    elif wanted is None:
        counts = _cheapest_counts(sizes, heaviest_shares(survey, total_rows), total_rows, blocks, slice_mode)
    else:
        _check_wanted(wanted, schema, max(MOST_WANTED_BLOCKS, blocks))
        counts = tuple(wanted)
    if partition == "hash":
        return Grid(counts, slice_mode, threads=threads)
    bounds = (_bounds(mode, count, total_rows) for mode, count in zip(survey.modes, counts, strict=True))
    return Grid(counts, slice_mode, tuple(bounds), threads)


def _check_wanted(wanted: tuple[int, ...], schema: Schema, most: int) -> None:
    written = "x".join(map(str, wanted))
    if len(wanted) != len(schema.modes):
        names = ", ".join(mode.name for mode in schema.modes)
        raise InputError(f"--grid {written} needs one number for each of the modes: {names}")
    if min(wanted) < 1 or math.prod(wanted) > most:
        raise InputError(f"--grid {written} must have positive numbers and at most {most:,} blocks")


def _cheapest_counts(
    sizes: Sequence[int], shares: Sequence[float], total_rows: int, blocks: int, slice_mode: int
) -> tuple[int, ...]:
    def overload(counts: tuple[int, ...]) -> float:
        busiest = (max(share, 1 / size) for share, size in zip(shares, sizes, strict=True))
        return math.prod(1 + share * (count - 1) for share, count in zip(busiest, counts, strict=True))

    def cost(counts: tuple[int, ...]) -> float:
        rows = sum(size / count for size, count in zip(sizes, counts, strict=True) if count < blocks)
        return rows / PRIVATE_ROWS_WORTH if counts[slice_mode] == blocks else rows

    # Splitting the four longest modes is choice enough, and keeps the search short with eight.
    splittable = sorted(range(len(sizes)), key=lambda mode: -sizes[mode])[:4]
    overloads = {}
    for factors in _factorisations(blocks, len(splittable)):
        by_mode = dict(zip(splittable, factors, strict=True))
        counts = tuple(by_mode.get(mode, 1) for mode in range(len(sizes)))
        overloads[counts] = overload(counts)
    small_rows = FEW_CELLS_ROWS if math.prod(sizes) <= SMALL_BLOCK_ROWS else SMALL_BLOCK_ROWS
    small = small_rows * blocks / max(total_rows, 1)
    limit = max(TOLERATED_OVERLOAD, small, 1.25 * min(overloads.values()))
    balanced = [counts for counts in overloads if overloads[counts] <= limit]
    private = tuple(blocks if mode == slice_mode else 1 for mode in range(len(sizes)))
    return min(balanced, key=lambda counts: (cost(counts), counts != private, overloads[counts]))


def _factorisations(number: int, factors: int) -> Iterator[tuple[int, ...]]:
    if factors == 1:
        yield (number,)
        return
    for first in range(number, 0, -1):
        if number % first == 0:
            yield from ((first, *rest) for rest in _factorisations(number // first, factors - 1))


def _bounds(mode: ModeSurvey, count: int, total_rows: int) -> tuple[int | str, ...]:
    """Equal ranges of indices; or, for text and for integers that are mostly gaps, of the sampled labels."""
    extent = mode.declared
    if extent is None and mode.span and mode.span[1] - mode.span[0] <= total_rows:
        extent = mode.span[0], mode.span[1] - mode.span[0] + 1
    if extent is not None:
        return tuple(extent[0] + extent[1] * part // count for part in range(1, count))
    sample = sorted(mode.sample.labels.to_list())
    if mode.sample.labels.text is not None:
        sample.sort(key=lambda label: len(label.encode()))
    return tuple(sample[len(sample) * part // count] for part in range(1, count)) if sample else ()
