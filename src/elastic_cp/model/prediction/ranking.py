"""What the ranks of a small dense table are compared by: their loss on the same held-out cells.

The predictive fit of such a table is too rough for that, and each rank's is off in its own way. Here a tenth
of the cells at a time is unknown, and the version's model is shaken and fitted again without them.
journal/choosing-the-rank.md has the measurements.
"""

import functools
import math
from collections.abc import Callable, Sequence

import numpy as np

from elastic_cp.model.block import Array, Block
from elastic_cp.model.losses import Loss, loss_of
from elastic_cp.model.null_model import full_margins
from elastic_cp.model.prediction.general import deviances, predicted_at
from elastic_cp.model.prediction.smoothing import is_sparse
from elastic_cp.model.prediction.splitting import with_observed_zeros
from elastic_cp.model.problem import Problem
from elastic_cp.model.solvers.dense import Table, model_of
from elastic_cp.model.training.slice_rows import cells_of, margins_of

FOLDS = 10
FITTED_CELLS = 1 << 17
"""Over all folds that are scored. A larger table needs fewer."""
LEAST_SHARED_ROWS = 0.1
"""Of all rows. With fewer, nearly all that is overfitted is in the slices, which the predictive fit shows."""
FILLED_SWEEPS, SWEEPS = 2, 30
"""In the first, the null model fills the unknown cells, which frees a component that lived on them."""
MULTIPLICATIVE_SWEEPS = 4
"""For each of those."""
SHAKE = 0.5
"""The part of a model that is replaced by noise. Unshaken, it would remember the unknown cells."""
LEAST_CONTRAST = 0.1
"""The mean square of the values' relative distance from the null model, for multiplicative steps to move."""


def folds_of(problem: Problem) -> int:
    """None where ranks are compared by their predictive fits. That does not depend on the rank."""
    shape = problem.shape
    is_long = shape[problem.slice_mode] > (1 - LEAST_SHARED_ROWS) * sum(shape)
    if is_long or is_sparse(problem.totals.nnz, shape):
        return 0
    return min(FOLDS, FITTED_CELLS // math.prod(shape))


def held_out_deviances(
    problem: Problem, tensor: Block, factors: list[Array], folds: Sequence[int], stopped: Callable[[], bool]
) -> tuple[float, float]:
    """The model's and the null model's, at the cells of these folds. NaN if they cannot be told."""
    loss, margins = loss_of(problem), full_margins(tensor, margins_of(tensor))
    tensor, (x, known) = with_observed_zeros(tensor), np.zeros((2, *tensor.sizes))
    cells, observed = tuple(cells_of(tensor)), tensor.observed_at(0, tensor.starts, tensor.indices)
    x[cells], known[cells] = loss.exposed(tensor.values.astype(np.float64), observed)
    shares = [each[:, None] / each.sum() for each in margins]
    means = model_of(shares) * (0 if loss.signed else margins[0].sum())
    contrast = (known * (x - means) ** 2 / (means + 1e-300)).sum() if loss.nonnegative else math.inf
    if contrast < LEAST_CONTRAST * (known * x).sum():
        return math.nan, math.nan
    table, times = Table(problem, margins), MULTIPLICATIVE_SWEEPS if loss.nonnegative else 1
    fold_of_cell, sums = np.random.default_rng(0).permutation(x.size).reshape(x.shape) % FOLDS, np.zeros(2)
    with np.errstate(all="ignore"):
        for fold in folds:
            held = (fold_of_cell == fold) & (known > 0)
            model, filled = _shaken(loss, factors, shares, fold), np.where(known * ~held, x, means)
            for weights in times * FILLED_SWEEPS * [np.ones(x.shape)] + times * SWEEPS * [known * ~held]:
                if stopped():
                    return math.nan, math.nan
                model = table.swept(filled, weights, model)
            m = predicted_at(problem, model, np.nonzero(held))
            if not loss.binary:  # Or one wild guess would decide. The held-out values must not bound it.
                m = np.clip(
                    m, loss.model_for(-_ceilings(-filled)[held]), loss.model_for(_ceilings(filled)[held])
                )
            seen = known[held] if loss.robust else 1.0  # Its threshold is for what was observed.
            sums += [
                deviances(loss, seen * x[held], seen * each) @ (known[held] / seen**2)
                for each in (m, loss.model_for(means[held]))
            ]
    return float(sums[0]), float(sums[1])


def score(terms: Sequence[tuple[float, float]], fit: float) -> float | None:
    """The share that is explained. A version that was cut short counts for no more than its own `fit`."""
    own, null = sum(each for each, _ in terms), sum(each for _, each in terms)
    return min(1 - own / null, fit) if null > 0 and math.isfinite(own) else None


def _shaken(loss: Loss, factors: list[Array], shares: list[Array], seed: int) -> list[Array]:
    """A log link's components cancel each other, so that noise would take its rates out of all bounds."""
    random, shaken = np.random.default_rng(seed), []
    for rows, share in zip((each.astype(np.float64) for each in factors), shares, strict=True):
        if loss.nonnegative:
            noise = rows.sum(axis=0) * share * random.exponential(1, rows.shape)
        else:
            noise = rows if loss.log_link else rows.std(axis=0) * random.normal(size=rows.shape)
        shaken.append(rows + SHAKE * (noise - rows))
    return shaken


def _ceilings(x: Array) -> Array:
    """For each cell, the least of its labels' largest values."""
    modes = set(range(x.ndim))
    largest = (x.max(axis=tuple(modes - {mode}), keepdims=True) for mode in modes)
    return np.asarray(functools.reduce(np.minimum, largest))
