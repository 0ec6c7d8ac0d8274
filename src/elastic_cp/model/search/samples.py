"""Samples that stand for the whole tensor, whatever the sizes of its slices. A sample is a block by itself.

A slice's values are scaled so that it counts as much as in the tensor, on average over samples. The heavier
it is, the likelier it comes. Under the losses for counts, a very heavy one comes in pieces, among the rest.
Giants that would drown the rest count for less than they should, or else come whole (`giants.py`).
"""

import math
from collections.abc import Iterable, Iterator, Sequence
from typing import Any

import msgspec
import numpy as np
from msgspec.structs import replace

from elastic_cp import libraries
from elastic_cp.model.block import Array, Block, run_of_slices
from elastic_cp.model.losses import loss_named, loss_of
from elastic_cp.model.mask import Mask
from elastic_cp.model.paging import paged
from elastic_cp.model.problem import Problem, Settings, Totals
from elastic_cp.model.search.giants import giants_in
from elastic_cp.model.search.row_groups import held_places
from elastic_cp.model.search.tournament import MOST_SEARCHERS, USUAL_RANK
from elastic_cp.model.solvers.chunks import other_sizes, slices_holding
from elastic_cp.model.training.masked_samples import for_a_trial
from elastic_cp.model.training.slice_rows import selected

TRAINING = (16, 2_000_000, 6_000_000)
SIGNED_TRAINING = (10, 1_000_000, 4_000_000)
VALIDATION = (4, 400_000, 6_000_000)
"""A sample's nonzeros: for each entry of the shared rows, at least, and at most. A trial takes a step on the
common one before it is scored there. With a third as many, the trial that learns them by heart would win."""
SIGNED_VALIDATION = (4, 1_500_000, 3_000_000)
"""Squares are far more uneven than counts, and it is on the common sample that a trial prunes."""
LEAST_SCALE, LONG_SLICE, SMALL_TENSOR = 1 / 4, 12, VALIDATION[1]
"""See `scale_of_trials`. The last two are in nonzeros."""
SLICES_PER_COMPONENT = 16
"""The least that a step of a trial rests on."""
COUNTED = 16_000_000
"""The nonzeros, over all searchers, on which an earlier result's patterns are counted."""
LEAST_COUNTED = 300_000
"""By each searcher. Fewer are not worth another node."""
ALIKE = 1.25
"""Hashed blocks are fair samples, unless one has this many times the mean block's entries or weight."""
POOL, LEAST_POOL = 4.0, 1 << 16
"""A block draws from so many times its sample, and from so many slices. Fewer would miss the busier ones."""
PIECE, HEAVY = 2, 16
"""In mean slices: the most that a visit should stand for, and the weight from which a slice is cut up."""
VISITS = 64
"""Its pieces are larger if there would be more."""
MARKS_AT_ONCE = 1 << 12
WHOLE_VISITS = 8
"""Of a giant that keeps its weight, at which the noise of pieces would outweigh all the other slices."""


class Cut(msgspec.Struct, frozen=True, array_like=True):
    """What a block is to give to a sample."""

    block: int
    part: float
    """Of its entries."""
    seed: int
    whole: bool = False
    """Whether every slice must show all its entries."""
    for_all: bool = False
    """Whether every searcher asks for the same, so that it is worth keeping."""
    leading: bool = False
    """Whether the first slices will do, which cost nothing to cut."""
    pool: float = math.inf
    """All but the heavy slices are drawn from the first ones, which hold so many times its part."""


class Sample(msgspec.Struct, frozen=True, eq=False):
    """Or one block's part of it. Blocks of one layer of the slice mode give the same slices."""

    block: Block
    """With the values as they are in the tensor."""
    scales: np.ndarray
    """By slice, for the values."""
    places: np.ndarray = msgspec.field(default_factory=lambda: np.zeros(0))
    """Of a block's part, where each slice belongs in the sample, from 0 to 1."""
    lighter: np.ndarray | None = None
    """Where giants keep their weight: by slice, what would scale them down."""

    def lightened(self) -> "Sample":
        scales = self.scales if self.lighter is None else self.scales * self.lighter
        return Sample(self.block, scales, self.places)

    def runs(self) -> Iterator["Sample"]:
        """Of slices, each in memory."""
        if not (paged.is_paged(self.block.values) and len(self.scales)):
            yield self
            return
        first = 0
        while first < len(self.scales):
            end = slices_holding(self.block, first, 2 * LEAST_COUNTED)
            yield Sample(run_of_slices(self.block, first, end), self.scales[first:end])
            first = end

    def weighed(self, values: Array | None = None, unit: float = 1.0) -> Block:
        """With its values, or these in their place, times their slices' scales and in this unit."""
        values = self.block.values if values is None else values
        # The reciprocal of a tiny unit may not fit float32.
        scales = (self.scales / unit).astype(np.float64 if values.dtype.kind == "f" else np.float32)
        scales = np.repeat(scales, np.diff(self.block.starts))
        scales *= values
        return msgspec.structs.replace(self.block, values=scales.astype(np.float32, copy=False))


def is_searched(problem: Problem) -> bool:
    return not (problem.assigning or problem.fixed)


def searches_as_poisson(problem: Problem) -> bool:
    """The losses for sparse, non-negative data weigh cells differently, and have much the same components."""
    loss = loss_of(problem)
    return loss.nonnegative and not loss.positive


def are_alike(blocks: Sequence[Totals], hashed: bool, problem: Problem) -> bool:
    """Squares are far more uneven than counts, so they are judged only for a loss that may go by them."""
    by_squares = not searches_as_poisson(problem)
    sizes = np.array([(each.nnz, each.absolute, each.squares * by_squares) for each in blocks])
    return hashed and bool((sizes.max(axis=0) <= ALIKE * sizes.mean(axis=0)).all())


def training_cuts(problem: Problem, alike: bool, block: int, far: Iterable[int] = ()) -> tuple[Cut, ...]:
    """From the searcher's own block and those after it, if they can stand for the tensor. `far` ones last."""
    mode, sizes = problem.slice_mode, TRAINING if searches_as_poisson(problem) else SIGNED_TRAINING
    layers, part = problem.grid[mode], _part(problem, *sizes)
    # Not much is gained by fetching a part of one more block, and a whole one costs nothing to cut.
    count = max(1, round(part * layers)) if alike else layers
    own, avoided = _layer(problem, block, mode), {_layer(problem, each, mode) for each in far}
    chosen = sorted(range(layers), key=lambda layer: (layer in avoided, (layer - own) % layers))[:count]
    part *= layers / count
    part = part if part < 0.75 else 1.0
    return _cuts(
        problem, chosen, part, 1 + block * alike, for_all=not alike, pool=_pool_of(problem, alike, part)
    )


def validation_sizes(settings: Settings) -> tuple[int, int, int]:
    return SIGNED_VALIDATION if loss_named(settings.loss).signed else VALIDATION


def validation_cuts(problem: Problem, alike: bool) -> tuple[Cut, ...]:
    """Spread over several layers, so that no node has much to send."""
    layers, part = problem.grid[problem.slice_mode], _part(problem, *validation_sizes(problem.settings))
    count = min(layers, max(MOST_SEARCHERS // 2, math.ceil(part * layers))) if alike else layers
    return _cuts(
        problem,
        [layers - 1 - each * layers // count for each in range(count)],
        part * layers / count,
        0,
        for_all=True,
        pool=_pool_of(problem, alike, part * layers / count),
    )


def _pool_of(problem: Problem, alike: bool, part: float) -> float:
    """Drawing by weight sorts all of the pool's slices. With short ones, that costs more than the trials."""
    if not (alike and searches_as_poisson(problem)):
        return math.inf
    slices = problem.shape[problem.slice_mode] / problem.grid[problem.slice_mode]
    return 1.0 if scale_of_trials(problem) < 1 else max(POOL, LEAST_POOL / (part * slices))


def counting_cuts(problem: Problem, alike: bool, blocks: Sequence[int]) -> list[tuple[Cut, ...]]:
    """For the searchers of these blocks, samples of whole slices that do not overlap."""
    layers, part = problem.grid[problem.slice_mode], min(1.0, COUNTED / problem.totals.nnz)
    own = {_layer(problem, block, problem.slice_mode): place for place, block in enumerate(blocks)}
    chosen = list(own) if alike and len(own) >= part * layers else range(layers)
    return [
        _cuts(problem, mine, part * layers / len(chosen), 1, whole=True, leading=alike)
        for place in range(len(blocks))
        for mine in [[layer for layer in chosen if own.get(layer, layer % len(blocks)) == place]]
    ]


def excerpt(problem: Problem, block: Block, all_margins: Sequence[Array], cut: Cut) -> Sample:
    """Nothing but the slice mode's margins decides which slices come, how often, and where."""
    margins = all_margins[problem.slice_mode]
    block = block if cut.whole else for_a_trial(problem, block)
    if cut.leading:
        count = math.ceil(cut.part * len(margins))
        return Sample(_leading(block, count), np.ones(count), _middles(margins[:count]))
    loss, totals = loss_of(problem), problem.totals
    random = np.random.default_rng([cut.seed, _layer(problem, cut.block, problem.slice_mode)])
    mean, usual = totals.nnz / problem.shape[problem.slice_mode], margins * (totals.nnz / totals.absolute)
    # Pieces are as noisy as single events, which would drown the ill-conditioned patterns of a dense table.
    may_cut = loss.nonnegative and not cut.whole and 2 * totals.nnz < math.prod(problem.shape)
    heavy = (usual > HEAVY * mean) & may_cut
    if cut.part >= 1 and not heavy.any():
        return Sample(run_of_slices(block, 0, len(usual)), np.ones(len(usual)), _middles(usual))
    giants, (pool, part) = giants_in(problem, block, all_margins, heavy), _pool(cut, heavy)
    margins, usual, heavy, starts = margins[pool], usual[pool], heavy[pool], block.starts[:-1][pool]
    lengths, budgets = block.starts[1:][pool] - starts, part * usual
    pieces = np.maximum(PIECE * mean, budgets / VISITS)
    # Only a loss that scales with its values lets a slice count for others.
    rates = np.clip(budgets / pieces, part, np.where(heavy, VISITS, part if loss.log_link else 1))
    lighter, is_cut = np.ones(len(rates)), heavy
    # Blocks that share a giant may differ on whether it is plain, but must agree on its visits and length.
    if giants and not (giants.are_plain and problem.has_private_slices):
        # Whole, it takes no more entries than in pieces.
        longest = np.maximum(lengths, 1) if problem.has_private_slices else _cells_in_a_slice(problem)
        visits = np.minimum(budgets // longest, WHOLE_VISITS)
        is_cut = heavy & (visits < 1)
        rates = np.where(heavy & ~is_cut, np.minimum(rates, visits), rates)
    # Drawn at even gaps in the order of weight, so that every sample has much the same weights.
    grades = (np.log1p(usual) * 1024).astype(np.uint16)  # These sort ten times as fast.
    by_weight, times = np.argsort(grades, kind="stable"), np.zeros(len(rates), np.int64)
    times[by_weight] = np.diff(np.floor(np.cumsum(rates[by_weight]) + random.random()), prepend=0)
    weights = part / np.where(rates < 1, rates + 1e-30, np.maximum(times, 1))

    slices = np.repeat(np.arange(len(times)), times)
    phases = (_runs(np.zeros_like(times), times) + random.random(len(times))[slices]) / times[slices]
    places = np.where(times[slices] > 1, phases, _middles(usual * weights * (times == 1))[slices])
    order = np.argsort(places, kind="stable")
    slices, phases, places = slices[order], phases[order], places[order]

    if giants and giants.are_plain:
        weights[heavy] *= giants.weights
    elif giants:
        lighter[heavy] = giants.weights
    taken, scales, parted = lengths[slices], weights[slices], is_cut[slices]
    gaps, lightening = (
        (margins / pieces)[slices[parted]],
        lighter[slices] if lighter.min(initial=1) < 1 else None,
    )
    # These are as long as the block's slices, and a node that spills has no room for them beside the sample.
    del lengths, usual, budgets, pieces, rates, by_weight, times, weights
    starts, slices = starts[slices], slices if isinstance(pool, slice) else pool[slices]
    events, taken[parted] = _events(block, slices[parted], gaps, phases[parted])
    scales[parted] *= gaps
    starts[parted], at_events = -1, _runs((np.cumsum(taken) - taken)[parted], taken[parted])
    indices, values = (_copied_runs(each, starts, taken) for each in (block.indices, block.values))
    indices[at_events], values[at_events] = block.indices.take(events, axis=0), 1
    mask = block.mask and block.mask.taken(block.slice_mode, slices)
    taken_block = _block(block, block.sizes, taken, indices, values, mask)
    if loss.signed and not cut.whole:
        taken_block = _at_held_rows(problem, taken_block, all_margins)
    return Sample(taken_block, np.sqrt(scales) if loss.signed else scales, places, lightening)


def _at_held_rows(problem: Problem, block: Block, margins: Sequence[Array]) -> Block:
    """Without the entries that a searcher would drop (`held_rows.py`), as far as a block can tell."""
    kept = []
    for column, mode in enumerate(n for n in range(len(margins)) if n != problem.slice_mode):
        if problem.grid[mode] == 1 and len(held := held_places(problem, margins[mode])) < len(margins[mode]):
            kept.append(
                np.bincount(held, minlength=len(margins[mode])).astype(bool)[block.indices[:, column]]
            )
    return selected(block, np.all(kept, axis=0)) if kept else block


def _pool(cut: Cut, heavy: Array) -> tuple[Array | slice, Array | float]:
    """The slices to draw from, and the part of each one's weight that the sample is to have."""
    if cut.pool * cut.part > 1:
        return slice(None), cut.part
    count = math.ceil(cut.pool * cut.part * len(heavy))
    pool = np.append(np.arange(count), count + np.flatnonzero(heavy[count:]))
    return pool, np.where(heavy[pool], cut.part, 1 / cut.pool)


def _leading(block: Block, slices: int) -> Block:
    """It is paged if the block is."""
    run = run_of_slices(replace(block, indices=block.indices[:0], values=block.values[:0]), 0, slices)
    indices, values = (paged.part(each, 0, int(run.starts[-1])) for each in (block.indices, block.values))
    return replace(run, indices=indices, values=values)


def _cells_in_a_slice(problem: Problem) -> float:
    return math.prod(problem.shape) / problem.shape[problem.slice_mode]


def _events(block: Block, slices: Array, gaps: Array, phases: Array) -> tuple[Array, Array]:
    """The entries met at even gaps along each slice's summed values, and how many those are.

    So a large value is never missed, and the visits to a slice, whose phases differ, see different entries.
    """
    distinct, which = np.unique(slices, return_inverse=True)
    lengths = np.diff(block.starts)[distinct]
    entries = _runs(block.starts[distinct], lengths)
    sums = np.append(0, np.cumsum(block.values[entries], dtype=np.float64))
    ends = np.cumsum(lengths)[which]
    firsts = sums[ends - lengths[which]] + phases * gaps
    counts = np.ceil((sums[ends] - firsts) / gaps).astype(np.int64).clip(0)
    marks = np.repeat(firsts, counts) + np.repeat(gaps, counts) * _runs(np.zeros_like(counts), counts)
    # In the order of the slices, and a window at a time, the search stays in the cache.
    order, found = np.argsort(which, kind="stable"), np.empty(len(marks), np.int64)
    places = _runs((np.cumsum(counts) - counts)[order], counts[order])
    for some in (places[first : first + MARKS_AT_ONCE] for first in range(0, len(places), MARKS_AT_ONCE)):
        own = marks[some]
        low, high = np.searchsorted(sums[1:-1], [own.min(), own.max()], "right")
        found[some] = entries[low + np.searchsorted(sums[1 + low : 1 + high], own, "right")]
    return found, counts


def assemble(
    problem: Problem,
    layer_sizes: Sequence[Sequence[int]],
    alike: bool,
    excerpts: Sequence[tuple[Cut, Sample]],
) -> Sample:
    """Each other mode has all its rows, one layer after another."""
    mode, blocks = problem.slice_mode, [each.block for _, each in excerpts]
    if len(blocks) == 1:
        return excerpts[0][1]
    others = [n for n in range(len(problem.shape)) if n != mode]
    kind = np.uint16 if max(problem.shape[n] for n in others) <= 1 << 16 else np.uint32
    offsets = [[sum(layer_sizes[n][: _layer(problem, cut.block, n)]) for n in others] for cut, _ in excerpts]
    indices = np.concatenate(
        [b.indices + np.array(o, kind) if any(o) else b.indices for b, o in zip(blocks, offsets, strict=True)]
    )
    values, lengths = (
        np.concatenate([b.values for b in blocks]),
        np.concatenate([np.diff(b.starts) for b in blocks]),
    )

    scales = np.concatenate([each.scales for _, each in excerpts])
    lighter = None
    if any(each.lighter is not None for _, each in excerpts):
        parts = [np.ones(len(each.scales)) if each.lighter is None else each.lighter for _, each in excerpts]
        lighter = np.concatenate(parts)
    if alike and problem.has_private_slices:
        mask = _joined_mask(problem, blocks, offsets, np.arange(len(lengths)))
        return Sample(
            _block(blocks[0], problem.shape, lengths, indices, values, mask), scales, lighter=lighter
        )

    # The layers' slices are interleaved, and the parts of one slice are joined.
    places = np.concatenate([each.places for _, each in excerpts])
    visits = np.concatenate(
        [(_layer(problem, cut.block, mode) << 32) + np.arange(len(each.places)) for cut, each in excerpts]
    )
    order = np.lexsort((visits, places))
    firsts, lengths = (np.cumsum(lengths) - lengths)[order], lengths[order]
    begins = np.flatnonzero(np.diff(visits[order], prepend=-1))
    indices = _copied_runs(indices.astype(kind, copy=False), firsts, lengths)
    values = _copied_runs(values, firsts, lengths)
    slices = np.empty_like(order)
    slices[order] = np.repeat(np.arange(len(begins)), np.diff(begins, append=len(order)))
    mask = _joined_mask(problem, blocks, offsets, slices)
    sample = _block(blocks[0], problem.shape, np.add.reduceat(lengths, begins), indices, values, mask)
    # A giant keeps its weight if any part of it has a pattern of its own.
    lighter = None if lighter is None else np.minimum.reduceat(lighter[order], begins)
    return Sample(sample, np.maximum.reduceat(scales[order], begins), lighter=lighter)


def _joined_mask(
    problem: Problem, blocks: Sequence[Block], offsets: Sequence[Sequence[int]], slices: Array
) -> Mask | None:
    """`slices` has the sample's slice for each of the blocks', one block after another."""
    if not (masks := [block.mask for block in blocks if block.mask]):
        return None
    own, rows = problem.slice_mode, []
    if own not in masks[0].modes and all(problem.grid[mode] == 1 for mode in masks[0].modes):
        return masks[0]
    by_block = np.split(slices, np.cumsum([block.sizes[own] for block in blocks])[:-1])
    for block, firsts, numbers in zip(blocks, offsets, by_block, strict=True):
        others = [first + np.arange(size) for first, size in zip(firsts, other_sizes(block), strict=True)]
        rows.append([*others[:own], numbers, *others[own:]])
    sizes = [*problem.shape[:own], int(slices.max(initial=-1)) + 1, *problem.shape[own + 1 :]]
    return Mask.joined(masks, rows, sizes)


def wanted_entries(shared_rows: int, rank: int, per_parameter: int, least: int, most: int) -> int:
    return min(max(per_parameter * shared_rows * min(rank, 32), least), most)


def scale_of_trials(problem: Problem) -> float:
    """The part that a trial needs of the least samples and memory, which suit long slices at the usual rank.

    A trial's noise and its time go by its slices, and few components need few of those. A tensor that fits
    into the common sample keeps all of it. See journal/searching-short-slices.md.
    """
    settings, entries = problem.settings, problem.totals.nnz
    if problem.warm or not settings.is_poisson or entries <= SMALL_TENSOR:
        return 1.0
    length = entries / problem.shape[problem.slice_mode]
    return min(max(settings.rank / USUAL_RANK, length / LONG_SLICE, LEAST_SCALE), 1.0)


def _part(problem: Problem, per_parameter: int, least: int, most: int) -> float:
    least = math.ceil(least * scale_of_trials(problem))
    shared_rows = sum(problem.shape) - problem.shape[problem.slice_mode]
    entries = wanted_entries(shared_rows, problem.settings.rank, per_parameter, least, most)
    return min(1.0, entries / problem.totals.nnz)


def _runs(firsts: Array, lengths: Array) -> Array:
    """The positions in these runs, one run after another."""
    positions = np.repeat(firsts - (np.cumsum(lengths) - lengths), lengths)
    positions += np.arange(len(positions))
    return positions


def _copied_runs(entries: Array, firsts: Array, lengths: Array) -> Array:
    """These runs, one after another. One whose first entry is negative is left for the caller to fill."""
    if paged.is_paged(entries):
        return entries.take(_runs(firsts, lengths) * np.repeat(firsts >= 0, lengths), axis=0)
    copy = np.empty((int(lengths.sum()), *entries.shape[1:]), entries.dtype)
    width = entries.itemsize * math.prod(entries.shape[1:])
    libraries.call(
        libraries.load("model", "cells"), "copy_runs", len(firsts), firsts, lengths, width, entries, copy
    )
    return copy


def _middles(weights: Array) -> Array:
    """Of stretches of these lengths, laid end to end from 0 to 1."""
    return np.asarray((np.cumsum(weights) - weights / 2) / (weights.sum() + 1e-30))


def _layer(problem: Problem, block: int, mode: int) -> int:
    return block // math.prod(problem.grid[mode + 1 :]) % problem.grid[mode]


def _cuts(problem: Problem, layers: Sequence[int], part: float, seed: int, **options: Any) -> tuple[Cut, ...]:
    chosen = set(layers)
    blocks = (
        block for block in range(problem.blocks) if _layer(problem, block, problem.slice_mode) in chosen
    )
    return tuple(Cut(block, min(1.0, part), seed, **options) for block in blocks)


def _block(
    like: Block, sizes: Sequence[int], lengths: Array, indices: Array, values: Array, mask: Mask | None
) -> Block:
    sizes = tuple(len(lengths) if mode == like.slice_mode else size for mode, size in enumerate(sizes))
    starts = np.concatenate([[0], np.cumsum(lengths)])
    return replace(like, sizes=sizes, starts=starts, indices=indices, values=values, mask=mask)
