"""Divides each slice's total among fixed patterns, so that the outcome depends on that slice alone.

EM stops short of the optimum, which need not be unique, so it can turn a rounding into 1% of a count. Hence
nothing of the block enters a slice's sums: not its mean value, its columns' sums, or its order of labels.
"""

import itertools
from collections.abc import Callable, Sequence

import numpy as np
from msgspec.structs import replace

from elastic_cp import libraries
from elastic_cp.model.block import Array, Block, run_of_slices
from elastic_cp.model.kernel import Inner, Kernel
from elastic_cp.model.solvers.exposure import shares_of_columns
from elastic_cp.model.training import alike_patterns
from elastic_cp.model.training.slice_rows import CHUNK_ENTRIES, INNER, selected, slice_totals

LONG = 1 << 20
"""Entries. Sorting a longer slice would take too much memory, so it is fitted thoroughly instead."""
CLOSE = INNER._replace(tolerance=1e-4)
"""About as closely as any fit leaves its own rows, so that its input gets the same counts again."""
THOROUGH = Inner(200, 1e-5)
STEEP = Inner(200, 1e-7)
NEGLIGIBLE = 1e-4
LARGEST_PRODUCT_BITS = 40
_MIXER = np.uint64(0x9E3779B97F4A7C15)


def divided(
    block: Block,
    shared: Sequence[Array],
    stopped: Callable[[], bool],
    column_sum: float = 1.0,
    zeros: Array | None = None,
) -> Array:
    """By Poisson likelihood. `shared` has positive rows, and that sum over all labels, here or not.

    `zeros` takes the result in place of a new array.
    Under a mask the counts are at full exposure.
    """
    rank, lengths = shared[0].shape[1], np.diff(block.starts)
    counts = np.zeros((len(lengths), rank), np.float32) if zeros is None else zeros
    # Only the ratios within a row matter, and at this scale no product underflows.
    largest = np.float32(2 ** (LARGEST_PRODUCT_BITS // len(shared)))
    chances = [rows / rows.max(axis=1, keepdims=True) * largest for rows in shared]
    keys = [_keys(rows) for rows in chances]
    lender = Kernel(run_of_slices(block, 0, 0), rank)
    lender.set_chances(chances)
    del chances
    mean_patterns = [rows.mean(axis=1, dtype=np.float64) / column_sum for rows in shared]
    observed = _observed(block, shared, column_sum)
    long = np.flatnonzero(lengths > LONG)
    evenly = np.searchsorted(block.starts, np.arange(0, len(block.values), CHUNK_ENTRIES))
    for first, end in itertools.pairwise(np.unique([*evenly, *long, *(long + 1), len(lengths)])):
        run = run_of_slices(block, first, end)
        seen = observed[first:end] if len(observed) > 1 else observed
        if stopped() or not len(run.values):
            continue
        totals, is_long = slice_totals(run), lengths[first] > LONG
        entries, unit = (run, totals[0]) if is_long else (_canonical(run, keys, totals), 1.0)
        exposure, is_steep = seen if block.mask else None, _are_steep(run, totals)
        own = _fitted(entries, lender, rank, unit, exposure, THOROUGH if is_long else CLOSE)
        if is_steep.any():
            steep = selected(entries, np.repeat(is_steep, lengths[first:end]))
            own[is_steep] = _fitted(steep, lender, rank, unit, exposure, STEEP)[is_steep]
        own *= (seen := np.broadcast_to(seen, own.shape))
        if not is_long or len(run.values) * rank <= alike_patterns.MOST_NUMBERS:
            for slices, shares in alike_patterns.shares(run, shared, mean_patterns, seen, stopped):
                own[slices] = shares * ((shares >= NEGLIGIBLE) | is_steep[slices, None])
        scales = totals / np.maximum(own.sum(axis=1, dtype=np.float64), 1e-300)
        counts[first:end] = own / seen * scales[:, None]
    return counts


def _fitted(run: Block, lender: Kernel, rank: int, unit: float, seen: Array | None, inner: Inner) -> Array:
    own, kernel = np.full((len(run.starts) - 1, rank), unit / rank, np.float32), Kernel(run, rank, unit)
    kernel.borrow_shared(lender)
    kernel.set_slices(own, np.ones(rank), own)
    kernel.set_inner(inner)
    kernel.expose_slices(seen)
    kernel.refit(len(run.values), drop_negligible=inner != STEEP)
    return own


def _are_steep(run: Block, totals: Array) -> Array:
    """The slices of which a negligible part is more than an entry, and so may be a whole pattern's."""
    is_steep, has_entries = np.zeros(len(totals), np.bool_), np.diff(run.starts) > 0
    if NEGLIGIBLE * totals.max() > run.values.min():
        least = np.minimum.reduceat(run.values, run.starts[:-1][has_entries])
        is_steep[has_entries] = NEGLIGIBLE * totals[has_entries] > least
    return is_steep


def _observed(block: Block, shared: Sequence[Array], column_sum: float) -> Array:
    """The share of each slice's components, or one row for all."""
    own, rank = block.slice_mode, shared[0].shape[1]
    if block.mask is None:
        return np.ones((1, rank), np.float32)
    slices = np.broadcast_to(np.float32(0), (block.sizes[own], rank))
    columns = [[*shared[:own], slices, *shared[own:]][m] / np.float32(column_sum) for m in block.mask.modes]
    return shares_of_columns(block.mask, columns, [own])[0]


def _keys(rows: Array) -> Array:
    """A hash of each row's numbers."""
    keys = np.zeros(len(rows), np.uint64)
    for column in rows.T:
        keys = _stirred(keys, column.view(np.uint32))
    return keys


def _stirred(keys: Array, more: Array) -> Array:
    keys = (keys ^ more) * _MIXER
    return np.asarray(keys ^ (keys >> np.uint64(32)))


def _canonical(run: Block, keys: list[Array], totals: Array) -> Block:
    """Each slice's entries in an order that their rows and values decide, and as parts of its total."""
    given = run.indices.astype(np.uint32)  # With narrow indices the kernel may multiply in another order.
    indices, values = np.empty(given.shape, np.uint32), np.empty(len(given), np.float32)
    marks, tables = (
        np.empty(2 * np.diff(run.starts).max(), np.int64),
        np.array(list(map(libraries.address, keys))),
    )
    shape, numbers = (run.starts, len(totals), len(keys), tables), (run.values.astype(np.float64), totals)
    libraries.call(
        libraries.load("model", "dividing"), "canonical", *shape, given, *numbers, marks, indices, values
    )
    return replace(run, indices=indices, values=values)
