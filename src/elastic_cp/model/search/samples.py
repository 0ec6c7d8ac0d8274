"""Samples of whole slices, put together from the blocks' last slices. A sample is a block by itself.

Training gauges the leading slices, and would be misled by those that the first center knows by heart.
"""

import math
from collections.abc import Sequence

import msgspec
import numpy as np

from elastic_cp.model.block import Array, Block, run_of_slices
from elastic_cp.model.losses import loss_of
from elastic_cp.model.problem import Problem
from elastic_cp.model.search.tournament import MOST_SEARCHERS

TRAINING = (40, 2_000_000, 16_000_000)
VALIDATION = (15, 1_000_000, 6_000_000)
"""A sample's nonzeros: for each entry of the shared rows, at least, and at most."""
FEWER_FOR_OTHERS = 4
"""Losses that are not searched with the Poisson kernel train on samples so many times smaller."""
ALIKE = 1.25
"""Hashed blocks are fair samples, unless one has this many times the mean block's nonzeros."""
HEAVY_TIMES_MEAN = 16
PIECE_COUNTS_PER_COMPONENT = 128
"""A piece has a row of its own, which must rest on enough entries to be close to the whole slice's."""


class Cut(msgspec.Struct, frozen=True, array_like=True):
    """The last part of a block's slices."""

    block: int
    part: float


class Excerpt(msgspec.Struct, frozen=True, eq=False):
    """What a block gives to a sample. Blocks of one layer of the slice mode give the same slices."""

    block: Block
    places: np.ndarray
    """Where each slice belongs in the sample, from 0 to 1."""


def is_searched(problem: Problem) -> bool:
    """Not under gamma and Rayleigh, where every search that was tried led to a worse fit than none."""
    return not (problem.assigning or loss_of(problem).positive)


def searches_as_poisson(problem: Problem) -> bool:
    """The losses for sparse, non-negative data weigh cells differently, and have much the same components."""
    loss = loss_of(problem)
    return loss.nonnegative and not loss.positive


def are_alike(block_entries: Sequence[int], hashed: bool) -> bool:
    return (
        hashed
        and bool(block_entries)
        and max(block_entries) * len(block_entries) <= ALIKE * sum(block_entries)
    )


def training_cuts(problem: Problem, alike: bool, block: int) -> tuple[Cut, ...]:
    """From the searcher's own block and those after it, if they can stand for the tensor.

    A warm start only looks for large changes, and makes do with less.
    """
    layers, fewer = problem.grid[problem.slice_mode], 1 if searches_as_poisson(problem) else FEWER_FOR_OTHERS
    part = _part(problem, *(VALIDATION if problem.warm else TRAINING), fewer=fewer)
    if not alike:
        return _cuts(problem, range(layers), part)
    first, count = _layer(problem, block, problem.slice_mode), math.ceil(part * layers)
    # A whole block costs its own node nothing, and the more slices, the less a trial learns by heart.
    part = 1.0 if problem.has_private_slices and searches_as_poisson(problem) else part * layers / count
    return _cuts(problem, [(first + each) % layers for each in range(count)], part)


def validation_cuts(problem: Problem, alike: bool) -> tuple[Cut, ...]:
    """Spread over many layers, so that no node has much to send."""
    layers, part = problem.grid[problem.slice_mode], _part(problem, *VALIDATION)
    count = min(layers, max(MOST_SEARCHERS, math.ceil(part * layers))) if alike else layers
    return _cuts(
        problem, [layers - 1 - each * layers // count for each in range(count)], part * layers / count
    )


def excerpt(problem: Problem, block: Block, margins: Array, part: float) -> Excerpt:
    """`margins` are the slice mode's.

    A run of slices has all of a heavy slice or none, and so is no fair sample. So each heavy slice gives its
    part of its entries, dealt at random into pieces that are spread among the other slices.
    """
    slices = math.ceil(part * len(margins))
    skipped, places = len(margins) - slices, (np.arange(slices) + 0.5) / max(1, slices)
    totals, mean = problem.totals, problem.totals.absolute / problem.shape[problem.slice_mode]
    piece = max(
        PIECE_COUNTS_PER_COMPONENT * problem.settings.rank * totals.absolute / totals.nnz,
        HEAVY_TIMES_MEAN * mean,
    )
    heavy = np.flatnonzero(margins > 2 * piece)
    if not (len(heavy) and searches_as_poisson(problem)):
        return Excerpt(run_of_slices(block, skipped, len(margins)), places)

    light = np.setdiff1d(np.arange(skipped, len(margins)), heavy)
    lengths, random = [np.diff(block.starts)[light]], np.random.default_rng(0)
    entries, all_places = [_entries(block.starts[light], lengths[0])], [places[light - skipped]]
    for each in heavy:
        first, end = block.starts[each : each + 2]
        pieces, taken = math.ceil(part * margins[each] / piece), round(part * (end - first))
        entries.append(first + random.permutation(end - first)[:taken])
        lengths.append(np.diff(np.arange(pieces + 1) * taken // pieces))
        all_places.append((np.arange(pieces) + (each + 0.25) / len(margins)) / pieces)
    chosen = np.concatenate(entries)
    taken_block = _block(
        block, block.sizes, np.concatenate(lengths), block.indices[chosen], block.values[chosen]
    )
    return Excerpt(taken_block, np.concatenate(all_places))


def assemble(
    problem: Problem,
    layer_sizes: Sequence[Sequence[int]],
    alike: bool,
    excerpts: Sequence[tuple[Cut, Excerpt]],
) -> Block:
    """Each other mode has all its rows, one layer after another."""
    mode, blocks = problem.slice_mode, [each.block for _, each in excerpts]
    if len(blocks) == 1:
        return blocks[0]
    others = [n for n in range(len(problem.shape)) if n != mode]
    kind = np.uint16 if max(problem.shape[n] for n in others) <= 1 << 16 else np.uint32
    indices = [block.indices.astype(kind, copy=False) for block in blocks]
    if not problem.has_private_slices:
        for place, (cut, _) in enumerate(excerpts):
            offsets = [sum(layer_sizes[n][: _layer(problem, cut.block, n)]) for n in others]
            indices[place] = indices[place] + np.array(offsets, kind)
    all_indices, values = np.concatenate(indices), np.concatenate([block.values for block in blocks])
    lengths = np.concatenate([np.diff(block.starts) for block in blocks])
    if alike and problem.has_private_slices and all((np.diff(each.places) > 0).all() for _, each in excerpts):
        return _block(blocks[0], problem.shape, lengths, all_indices, values)

    places = np.concatenate([each.places for _, each in excerpts])
    layers = np.concatenate(
        [np.full(len(each.places), _layer(problem, cut.block, mode)) for cut, each in excerpts]
    )
    order = np.lexsort((layers, places))
    entries = _entries((np.cumsum(lengths) - lengths)[order], lengths[order])
    begins = np.flatnonzero(np.diff(places[order], prepend=-1) + np.abs(np.diff(layers[order], prepend=-1)))
    lengths = np.add.reduceat(lengths[order], begins)
    return _block(blocks[0], problem.shape, lengths, all_indices.take(entries, axis=0), values[entries])


def wanted_entries(shared_rows: int, rank: int, per_parameter: int, least: int, most: int) -> int:
    return min(max(per_parameter * shared_rows * min(rank, 32), least), most)


def _part(problem: Problem, *sizes: int, fewer: int = 1) -> float:
    shared_rows = sum(problem.shape) - problem.shape[problem.slice_mode]
    entries = wanted_entries(shared_rows, problem.settings.rank, *sizes)
    return min(1.0, entries / problem.totals.nnz / fewer)


def _layer(problem: Problem, block: int, mode: int) -> int:
    return block // math.prod(problem.grid[mode + 1 :]) % problem.grid[mode]


def _cuts(problem: Problem, layers: Sequence[int], part: float) -> tuple[Cut, ...]:
    chosen = set(layers)
    blocks = (
        block for block in range(problem.blocks) if _layer(problem, block, problem.slice_mode) in chosen
    )
    return tuple(Cut(block, min(1.0, part)) for block in blocks)


def _entries(firsts: Array, lengths: Array) -> Array:
    """The positions in these runs, one run after another."""
    return np.asarray(np.repeat(firsts - (np.cumsum(lengths) - lengths), lengths) + np.arange(lengths.sum()))


def _block(like: Block, sizes: Sequence[int], lengths: Array, indices: Array, values: Array) -> Block:
    sizes = tuple(len(lengths) if mode == like.slice_mode else size for mode, size in enumerate(sizes))
    return Block(sizes, like.slice_mode, np.concatenate([[0], np.cumsum(lengths)]), indices, values)
