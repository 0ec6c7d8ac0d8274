"""Samples that stand for the whole tensor, whatever the sizes of its slices. A sample is a block by itself.

Each slice gets a part of the sample's entries in proportion to its weight, and its values are scaled so that
it counts as much as in the tensor. A light slice therefore comes by chance, and a heavy one several times.
Under the losses for counts, a slice that is too long for that shows only some of its entries each time.
"""

import math
from collections.abc import Sequence

import msgspec
import numpy as np

from elastic_cp.model.block import Array, Block
from elastic_cp.model.losses import loss_of
from elastic_cp.model.problem import Problem, Totals
from elastic_cp.model.search.tournament import MOST_SEARCHERS

TRAINING = (40, 2_000_000, 16_000_000)
VALIDATION = (15, 1_000_000, 4_000_000)
"""A sample's nonzeros: for each entry of the shared rows, at least, and at most."""
COUNTED = 64_000_000
"""The nonzeros, over all searchers, on which an earlier result's patterns are counted."""
ALIKE = 1.25
"""Hashed blocks are fair samples, unless one has this many times the mean block's entries or weight."""
LONG, VISITS = 16, 64
"""A slice of so many times the mean is long. It shows more if it would otherwise come more often."""


class Cut(msgspec.Struct, frozen=True, array_like=True):
    """What a block is to give to a sample."""

    block: int
    part: float
    """Of its entries."""
    seed: int
    whole: bool = False
    """Whether every slice must show all its entries."""


class Sample(msgspec.Struct, frozen=True, eq=False):
    """Or one block's part of it. Blocks of one layer of the slice mode give the same slices."""

    block: Block
    """With the values as they are in the tensor."""
    scales: np.ndarray
    """By slice, for the values."""

    def weighed(self, values: Array | None = None) -> Block:
        """With its values, or these in their place, times their slices' scales."""
        values = self.block.values if values is None else values
        return msgspec.structs.replace(
            self.block, values=values * np.repeat(self.scales, np.diff(self.block.starts))
        )


def is_searched(problem: Problem) -> bool:
    """Not under gamma and Rayleigh, where every search that was tried led to a worse fit than none."""
    return not (problem.assigning or loss_of(problem).positive)


def searches_as_poisson(problem: Problem) -> bool:
    """The losses for sparse, non-negative data weigh cells differently, and have much the same components."""
    loss = loss_of(problem)
    return loss.nonnegative and not loss.positive


def are_alike(blocks: Sequence[Totals], hashed: bool) -> bool:
    sizes = np.array([(each.nnz, each.absolute, each.squares) for each in blocks])
    return hashed and bool((sizes.max(axis=0) <= ALIKE * sizes.mean(axis=0)).all())


def training_cuts(problem: Problem, alike: bool, block: int) -> tuple[Cut, ...]:
    """From the searcher's own block and those after it, if they can stand for the tensor."""
    layers, part = problem.grid[problem.slice_mode], _part(problem, *TRAINING)
    # Not much is gained by fetching a part of one more block.
    first, count = (
        _layer(problem, block, problem.slice_mode),
        max(1, round(part * layers)) if alike else layers,
    )
    chosen = [(first + each) % layers for each in range(count)]
    # Whole blocks cost less to give than most of each.
    return _cuts(
        problem,
        chosen,
        part * layers / count if part * layers < 0.75 * count else 1.0,
        seed=1 + block * alike,
    )


def validation_cuts(problem: Problem, alike: bool) -> tuple[Cut, ...]:
    """Spread over several layers, so that no node has much to send."""
    layers, part = problem.grid[problem.slice_mode], _part(problem, *VALIDATION)
    count = min(layers, max(MOST_SEARCHERS // 2, math.ceil(part * layers))) if alike else layers
    return _cuts(
        problem, [layers - 1 - each * layers // count for each in range(count)], part * layers / count, 0
    )


def counting_cuts(problem: Problem, alike: bool, blocks: Sequence[int]) -> list[tuple[Cut, ...]]:
    """For the searchers of these blocks, samples of whole slices that do not overlap."""
    layers, part = problem.grid[problem.slice_mode], min(1.0, COUNTED / problem.totals.nnz)
    own = {_layer(problem, block, problem.slice_mode): place for place, block in enumerate(blocks)}
    chosen = list(own) if alike and len(own) >= part * layers else range(layers)
    return [
        _cuts(problem, mine, part * layers / len(chosen), 0, whole=True)
        for place in range(len(blocks))
        for mine in [[layer for layer in chosen if own.get(layer, layer % len(blocks)) == place]]
    ]


def excerpt(problem: Problem, block: Block, margins: Array, cut: Cut) -> Sample:
    """`margins` are the slice mode's. Nothing else decides which slices come, and how often."""
    loss, totals, lengths = loss_of(problem), problem.totals, np.diff(block.starts)
    random = np.random.default_rng([cut.seed, _layer(problem, cut.block, problem.slice_mode)])
    mean = totals.nnz / problem.shape[problem.slice_mode]
    usual = margins * (totals.nnz / totals.absolute)
    if cut.part >= 1 and (cut.whole or not loss.nonnegative or usual.max(initial=0) <= LONG * mean):
        return Sample(block, np.ones(len(lengths), np.float32))
    sizes, budgets = lengths if problem.has_private_slices else usual, cut.part * usual
    if cut.whole or not loss.nonnegative:
        # Only a loss that scales with its values lets a slice count for others.
        shown, rates = (
            sizes,
            np.clip(budgets / mean, cut.part / 2, 1) if not loss.log_link else cut.part + 0 * usual,
        )
    else:
        shown = np.minimum(sizes, np.maximum(LONG * mean, budgets / VISITS))
        rates = np.clip(
            budgets / np.maximum(shown, 1e-30), cut.part >= 1, np.where(usual > LONG * mean, VISITS, 1)
        )
    times = np.diff(np.floor(np.cumsum(rates) + random.random()), prepend=0).astype(np.int64)
    slices = np.repeat(np.arange(len(times)), times)
    visits = np.arange(len(slices)) - np.repeat(np.cumsum(times) - times, times)
    order = np.argsort((visits + random.random(len(times))[slices]) / times[slices])
    slices, phases = slices[order], ((visits + random.random(len(times))[slices]) / times[slices])[order]

    # Each visit takes every so many entries, which are sorted, and another visit takes others.
    taken = np.ceil(lengths * (shown / np.maximum(sizes, 1e-30)) - 1e-6).astype(np.int64)[slices]
    strides, starts = lengths[slices] / np.maximum(taken, 1), np.concatenate([[0], np.cumsum(taken)])
    firsts = block.starts[slices] + strides * (0.999 * phases + 5e-4 - starts[:-1])
    entries = (np.repeat(firsts, taken) + np.repeat(strides, taken) * np.arange(starts[-1])).astype(np.int64)
    weights = strides / np.where(rates < 1, rates, times)[slices] * cut.part
    scales = np.ones(len(slices)) if loss.log_link else np.sqrt(weights) if loss.signed else weights
    return Sample(
        _block(block, block.sizes, taken, block.indices.take(entries, axis=0), block.values.take(entries)),
        scales.astype(np.float32),
    )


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
    if alike and problem.has_private_slices:
        return Sample(_block(blocks[0], problem.shape, lengths, indices, values), scales)

    # The layers' slices are interleaved, and the parts of one slice are joined.
    places = np.concatenate([(np.arange(len(each.scales)) + 0.5) / len(each.scales) for _, each in excerpts])
    layers = np.repeat(
        [_layer(problem, cut.block, mode) for cut, _ in excerpts], [len(b.starts) - 1 for b in blocks]
    )
    order = np.lexsort((layers, places))
    firsts, lengths = (np.cumsum(lengths) - lengths)[order], lengths[order]
    entries = np.repeat(firsts - (np.cumsum(lengths) - lengths), lengths) + np.arange(lengths.sum())
    begins = np.flatnonzero(np.diff(places[order], prepend=-1) + np.abs(np.diff(layers[order], prepend=-1)))
    weighed = np.add.reduceat(scales[order] * lengths, begins)
    lengths = np.add.reduceat(lengths, begins)
    sample = _block(
        blocks[0],
        problem.shape,
        lengths,
        indices.astype(kind, copy=False).take(entries, axis=0),
        values.take(entries),
    )
    return Sample(sample, (weighed / np.maximum(lengths, 1)).astype(np.float32))


def wanted_entries(shared_rows: int, rank: int, per_parameter: int, least: int, most: int) -> int:
    return min(max(per_parameter * shared_rows * min(rank, 32), least), most)


def _part(problem: Problem, *sizes: int) -> float:
    shared_rows = sum(problem.shape) - problem.shape[problem.slice_mode]
    entries = wanted_entries(shared_rows, problem.settings.rank, *sizes)
    return min(1.0, entries / problem.totals.nnz)


def _layer(problem: Problem, block: int, mode: int) -> int:
    return block // math.prod(problem.grid[mode + 1 :]) % problem.grid[mode]


def _cuts(
    problem: Problem, layers: Sequence[int], part: float, seed: int, whole: bool = False
) -> tuple[Cut, ...]:
    chosen = set(layers)
    blocks = (
        block for block in range(problem.blocks) if _layer(problem, block, problem.slice_mode) in chosen
    )
    return tuple(Cut(block, min(1.0, part), seed, whole) for block in blocks)


def _block(like: Block, sizes: Sequence[int], lengths: Array, indices: Array, values: Array) -> Block:
    sizes = tuple(len(lengths) if mode == like.slice_mode else size for mode, size in enumerate(sizes))
    return Block(sizes, like.slice_mode, np.concatenate([[0], np.cumsum(lengths)]), indices, values)
