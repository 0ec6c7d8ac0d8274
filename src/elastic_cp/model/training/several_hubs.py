"""Giants of several modes that drown the other patterns together, though none does alone (`drowning.py`)."""

from collections.abc import Sequence

import numpy as np

from elastic_cp.model.block import Array, Block, run_of_slices
from elastic_cp.model.kernel import column_sums
from elastic_cp.model.paging.paged import pieces_of
from elastic_cp.model.solvers.arithmetic import all_but_each
from elastic_cp.model.solvers.chunks import slices_holding
from elastic_cp.model.solvers.dominance import (
    LEAST_GAP,
    LEAST_REST,
    MOST_HUBS,
    PEELED,
    beside,
    hubs_of,
    is_noise,
    rest_beside,
    rest_beside_hubs,
)
from elastic_cp.model.solvers.ill_conditioning import TINY
from elastic_cp.model.training.block_loss import predictions
from elastic_cp.model.training.slice_rows import margins_of, selected

LEAST_STEP = 200
"""The smallest hub over the rest. With less, the rest is only the tail of uneven patterns."""
LEAST_ENTRIES = 128
"""Of the rest. Fewer are stray counts, and no patterns to lose."""
UNEVEN = 10
"""The mean of the hubs' entries over their median."""
LEAST_OWN_PART = 0.05
"""Of a component's square: what no mix of the others gives. With less it is a copy."""
FAR = 10
"""The model misses a count that is so many times as large."""
JUDGED_ENTRIES = 1 << 21
"""The leading ones, so that no copy of a large block is made."""


def is_drowned_by_several_modes(block: Block, margins: Sequence[Array], factors: Sequence[Array]) -> bool:
    """Whether giant slices and hubs leave next to no counts, with patterns that this model had room for."""
    own = margins[block.slice_mode]
    giants = own > max(own.sum() / MOST_HUBS, MOST_HUBS * np.median(own[own > 0][:PEELED]))
    held = np.cumsum(np.diff(block.starts) * ~giants)
    leading = run_of_slices(block, 0, min(len(held), int(np.searchsorted(held, JUDGED_ENTRIES)) + 1))
    if giants.any():
        others = selected(leading, np.repeat(~giants[: len(leading.starts) - 1], np.diff(leading.starts)))
        runs = (run_of_slices(block, each, each + 1) for each in np.flatnonzero(giants).tolist())
        left = 1 - sum(run.values.sum(dtype=np.float64) for run in runs) / block.values.sum(dtype=np.float64)
    elif block.values[:PEELED].mean(dtype=np.float64) > LEAST_GAP * float(block.values[:PEELED].min()):
        others, left = leading, 1.0
    else:
        return False  # So few counts would be a handful of entries.
    alone = min(rest_beside_hubs(each) for mode, each in enumerate(margins) if mode != block.slice_mode)
    hubs = hubs_of(others)
    modes = len({hub.mode for hub in hubs}) + bool(giants.any())
    if modes < 2 or left * rest_beside(hubs) >= min(2 * modes * LEAST_REST, alone / LEAST_GAP):
        return False
    if min(hub.share for hub in hubs) < LEAST_STEP * rest_beside(hubs):
        return False
    is_rest = beside(hubs, others.indices)
    rest = selected(others, is_rest)
    if len(rest.values) < LEAST_ENTRIES or _is_tail(rest.values, others.values[~is_rest]):
        return False
    are_giants = _giant_components(factors, rest)
    return (not are_giants.all() or _include_a_copy(factors, are_giants)) and _is_patterned(rest)


def misses_light_counts(block: Block, factors: Sequence[Array]) -> bool:
    """Whether most of what the model leaves lies in next to no counts, while it wastes a component.

    Uneven hubs look like steep patterns, and only the fitted model tells the two apart.
    """
    leading = run_of_slices(block, 0, slices_holding(block, 0, PEELED))
    if not LEAST_ENTRIES <= len(leading.values) <= JUDGED_ENTRIES:
        return False
    x, m = map(np.concatenate, zip(*(run[2:] for run in predictions(leading, factors)), strict=True))
    is_missed, deviances = x > FAR * m, m - x + x * (np.log(x + TINY) - np.log(m + TINY))
    if is_missed.sum() < LEAST_ENTRIES or x[is_missed].sum() >= LEAST_REST * x.sum():
        return False
    is_clear = x > FAR * m + x.min()  # A single count may fall anywhere.
    if deviances[is_clear].sum() <= deviances[~is_clear].sum():
        return False
    rest = selected(leading, is_missed)
    return _include_a_copy(factors, _giant_components(factors, rest)) and _is_patterned(rest)


def _is_patterned(rest: Block) -> bool:
    margins = margins_of(rest)
    return not is_noise(rest, margins, float(margins[0].sum()), 0, np.ones(len(margins[0]), bool))


def _giant_components(factors: Sequence[Array], rest: Block) -> Array:
    masses = np.prod([column_sums(rows) for rows in factors], axis=0)
    return np.asarray(masses >= LEAST_STEP * rest.values.sum(dtype=np.float64))


def _include_a_copy(factors: Sequence[Array], components: Array) -> bool:
    """Whether the others of these could do the work of one, with other rows of a single mode."""
    if components.sum() < 2:
        return False
    sums, cosines = [column_sums(rows)[components] for rows in factors], []
    for rows, own in zip(factors, sums, strict=True):
        shares = (piece[:, components] / own for piece in pieces_of(rows))
        gram = np.asarray(sum((each.T / (each.sum(axis=1) + TINY)) @ each for each in shares))
        cosines.append(gram / np.sqrt(np.outer(np.diag(gram), np.diag(gram))))
    return any(np.linalg.eigvalsh(each)[0] < LEAST_OWN_PART for each in all_but_each(cosines))


def _is_tail(rest: Array, hubs: Array) -> bool:
    """Whether the hubs' counts lie in a few cells, from which their entries fall off to the rest's size.

    Patterns that are steep in every mode look so, and the rest is then a part of them.
    """
    return bool(np.median(hubs) < min(float(rest.max()), hubs.mean(dtype=np.float64) / UNEVEN))
