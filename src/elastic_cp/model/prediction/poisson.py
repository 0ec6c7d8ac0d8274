"""What a Poisson model gains on the null model at held-out counts. Both are told each count's slice."""

import math
from collections.abc import Sequence

import numpy as np

from elastic_cp.model.block import Array, Block
from elastic_cp.model.prediction.estimate import Estimate, chosen_noise, scatter
from elastic_cp.model.prediction.holdout_split import Fit, Held, without
from elastic_cp.model.prediction.smoothed_model import blended, smoothed_mix
from elastic_cp.model.problem import Problem, is_sparse
from elastic_cp.model.solvers.exposure import shares_of_columns
from elastic_cp.model.training.masked_samples import shared_lifts
from elastic_cp.model.training.poisson import TINY
from elastic_cp.model.training.slice_rows import expected_counts, margins_of

INFLUENCE = (2, 1.5)
"""A row is a sum of counts' parts, and each has drawn the row's other counts to its own components too. So a
shared row, and a slice's, loses this many times a count's part without it. See journal/predictive-fit.md."""


def gain_afresh(problem: Problem, tensor: Block, held: Held, fit: Fit) -> Estimate:
    """Of a new fit to the rest, scaled to the whole tensor."""
    factors = fit(rest := without(tensor, held), None)
    sums = np.array([rows.sum(axis=0, dtype=np.float64) for rows in factors])
    total = rest.values.sum(dtype=np.float64)
    exposure = _exposure(rest, held, factors, sums, margins := margins_of(rest), total)
    gains = _gains(problem, _at(held, factors, sums), sums.prod(axis=0), _at(held, margins), total, exposure)
    scale = problem.totals.total / held.x.sum()
    return Estimate(float(gains @ held.x * scale), float(scatter(gains * held.x, held.x).sum() * scale**2))


def optimism(
    problem: Problem,
    block: Block,
    held: Held,
    margins: Sequence[Array],
    factors: Sequence[Array],
    sums: Array,
) -> Estimate:
    """How much more the block's counts gain for having been fitted. `sums` are the factors' column sums."""
    own, total, weights = problem.slice_mode, problem.totals.total, sums.prod(axis=0)
    observed, of_null = exposure = _exposure(block, held, factors, sums, margins, total)
    rows, margins = _at(held, factors, sums), _at(held, margins)
    chances = math.prod(rows)
    model = chances @ weights + TINY
    fitted = np.log(model / (total * math.prod(each / total for each in margins)) + 1e-30)
    fitted -= np.log(((rows[own] * observed) @ weights + TINY) * of_null / margins[own])

    parts = chances * (held.x / model)[:, None]
    for mode, each in enumerate(rows):
        drawn = INFLUENCE[mode == own] * parts
        rows[mode] = np.maximum(each - drawn, 0) / np.maximum(1 - drawn, each + TINY)
    if problem.has_private_slices:  # Then the block has all of a slice, whose row can be fitted again.
        shared = [each for mode, each in enumerate(factors) if mode != own]
        counts = expected_counts(without(block, held), shared, weights / weights.sum())
        rows[own] = counts[held.cells[own]] / (weights + TINY)
    rest = [np.where(each > (1 + 1e-9) * held.x, each - held.x, 0) for each in margins]
    gains, sizes = _gains(problem, rows, weights, rest, total - held.x, exposure), held.x * held.stands_for
    lost, noise = (fitted - gains) * sizes, scatter(gains * sizes, sizes) @ (1 / held.stands_for)
    chosen = lost * (0 if is_sparse(problem.totals.nnz, problem.shape) else chosen_noise(problem.shape))
    lost = lost + chosen
    return Estimate(
        float(lost.sum()), float(scatter(lost, sizes).sum()), float(noise), float(abs(chosen.sum()))
    )


def _exposure(
    block: Block, held: Held, factors: Sequence[Array], sums: Array, margins: Sequence[Array], total: float
) -> tuple[Array, Array]:
    """At each held count: the observed share of its slice's components, and how much likelier its cell is
    within that slice under the null model than under the product of the tensor's own margins.

    The cell's own weight is the same under every model, and is left out.
    """
    if (mask := block.mask) is None:
        return np.ones((1, 1)), np.ones(1)
    own, lifts = block.slice_mode, shared_lifts(block)
    lifts.insert(own, np.ones(1))
    columns = [
        np.column_stack([factors[mode] / (sums[mode] + TINY), margins[mode] * lifts[mode] / total])
        for mode in mask.modes
    ]
    shares = shares_of_columns(mask, columns, [own])[0].take(held.cells[own], axis=0, mode="clip")
    at_cells = math.prod(each.take(at, mode="clip") for each, at in zip(lifts, held.cells, strict=True))
    return shares[:, :-1], at_cells / shares[:, -1]


def _gains(
    problem: Problem,
    rows: list[Array],
    weights: Array,
    margins: list[Array],
    total: Array | float,
    exposure: tuple[Array, Array],
) -> Array:
    """For each count, of the smoothed model. Neither model could expect a label that is nowhere else."""
    own, totals = problem.slice_mode, problem.totals
    lifts = smoothed_mix(rows[own] * weights, weights / weights.sum(), totals.total / totals.nnz)
    lifts /= ((lifts * exposure[0]).sum(axis=1) * exposure[1])[:, None]
    for mode in set(range(len(rows))) - {own}:
        lifts *= rows[mode] * (total / margins[mode])[:, None]
    return np.where(np.min(margins, axis=0) > 0, np.log(blended(lifts.sum(axis=1), 1.0)), 0.0)


def _at(held: Held, by_mode: Sequence[Array], sums: Array | None = None) -> list[Array]:
    """Each mode's rows at the held entries, as parts of their columns' `sums`."""
    units = np.ones(len(by_mode)) if sums is None else sums + TINY
    return [rows[at] / unit for rows, at, unit in zip(by_mode, held.cells, units, strict=True)]
