"""The shared rows that a block's entries touch, and the block as its replica numbers it.

A sum of Poisson counts is a Poisson count. So the labels at which a block has no entry can be merged into one
empty label, and the block's loss, its counts and its slices' rows stay exactly what they were. That label is
the last of its mode, and its row is the `Subset`'s rest. See journal/touched-rows.md.
"""

from collections.abc import Sequence

import numpy as np
from msgspec.structs import replace

from elastic_cp.model.block import Array, Block
from elastic_cp.model.paging.paged import mapped, pieces_of
from elastic_cp.model.problem import Problem, is_sparse
from elastic_cp.model.subsets import Subset, Subsets

LEAST_FLOATS = 1 << 19
"""Of a layer. A smaller one costs a node little, and whole copies let more failures resume from memory."""
MOST_TOUCHED = 0.75
"""Of a layer's rows. A block that touches more holds them all, and needs no second copy of its indices."""
_ENTRIES_AT_ONCE = 1 << 18


def thinned_modes(problem: Problem) -> list[int]:
    """Those of which a block may hold only some rows.

    Under a mask a block has counts at every label, and `tied` moves every row. An assignment must not depend
    on the block even by a rounding.
    """
    settings = problem.settings
    if not settings.is_poisson or problem.is_masked or problem.assigning or settings.method == "tied":
        return []
    return [
        mode
        for mode, (size, layers) in enumerate(zip(problem.shape, problem.grid, strict=True))
        if mode != problem.slice_mode and not problem.is_private(mode)
        if size * settings.rank >= LEAST_FLOATS * layers and is_sparse(problem.totals.nnz, problem.shape)
    ]


def touched_rows(problem: Problem, block: Block) -> Subsets:
    """Of the block's layers, in the modes where it holds no others. They depend on its entries alone."""
    found = {mode: _touched(block, mode) for mode in thinned_modes(problem)}
    return {mode: subset for mode, subset in found.items() if subset}


def _touched(block: Block, mode: int) -> Subset | None:
    flags, column = np.zeros(block.sizes[mode], np.bool_), mode - (mode > block.slice_mode)
    for piece in pieces_of(block.indices):
        for first in range(0, len(piece), _ENTRIES_AT_ONCE):
            flags[piece[first : first + _ENTRIES_AT_ONCE, column]] = True
            if np.count_nonzero(flags) > MOST_TOUCHED * len(flags):
                return None
    return Subset.of(flags) if len(flags) else None


def thinned(block: Block, margins: Sequence[Array], subsets: Subsets) -> tuple[Block, list[Array]]:
    """The block with only these rows and their rests, and its margins.

    Those still have every label, the subset's first, and then a zero. So they outnumber the block's rows.
    """
    sizes, margins, numbers = list(block.sizes), list(margins), {}
    if not subsets:
        return block, margins
    for mode, subset in subsets.items():
        flags, sizes[mode] = subset.flags(), subset.count + 1
        numbers[mode - (mode > block.slice_mode)] = np.cumsum(flags, dtype=np.uint32) - flags
        margins[mode] = np.concatenate([margins[mode][flags], margins[mode][~flags], [0.0]])
    longest = max(size for mode, size in enumerate(sizes) if mode != block.slice_mode)

    def renumbered(indices: Array) -> Array:
        result = np.empty(indices.shape, np.uint16 if longest <= 1 << 16 else np.uint32)
        for first in range(0, len(indices), _ENTRIES_AT_ONCE):
            run = slice(first, first + _ENTRIES_AT_ONCE)
            for column, given in enumerate(indices[run].T):
                result[run, column] = numbers[column].take(given) if column in numbers else given
        return result

    return replace(block, sizes=tuple(sizes), indices=mapped(block.indices, renumbered)), margins


def has_rest(block: Block, margins: Sequence[Array], mode: int) -> bool:
    """Of a block that may be `thinned`, with its margins."""
    return block.sizes[mode] < len(margins[mode])


def by_row(block: Block, margins: Sequence[Array]) -> list[Array]:
    """The margins of a block that may be `thinned`, with one for each rest."""
    return [
        np.append(own[: size - 1], own[size - 1 :].sum()) if size < len(own) else own
        for size, own in zip(block.sizes, margins, strict=True)
    ]


def own_shares(block: Block, margins: Sequence[Array], mode: int) -> Array:
    """For each row of a shared mode, the part of its label's counts that the block has."""
    size, column = block.sizes[mode], mode - (mode > block.slice_mode)
    sums, step = np.zeros(size), max(_ENTRIES_AT_ONCE, 4 * size)
    for first in range(0, len(block.values), step):
        sums += np.bincount(
            block.indices[first : first + step][:, column], block.values[first : first + step], size
        )
    return (sums / np.maximum(margins[mode][:size], 1e-300)).astype(np.float32)
