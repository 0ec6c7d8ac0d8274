"""What a fit minimises: its loss and the ridge penalty."""

import math
from collections.abc import Sequence

import numpy as np

from elastic_cp.model.block import Array
from elastic_cp.model.exchange import Baseline, Score
from elastic_cp.model.losses import loss_of
from elastic_cp.model.problem import Problem

CLEARLY_WORSE = 0.01
"""Of a plain model's distance from the saturated one."""


def objective(problem: Problem, loss: float, sums: Sequence[Array], squares: Sequence[Array]) -> float:
    """From the sums and the sums of squares of each factor's columns. docs/losses.md defines the penalty."""
    settings = problem.settings
    if not settings.ridge:
        return loss
    if settings.is_poisson:
        squares = [squares[mode] if mode == problem.slice_mode else each**2 for mode, each in enumerate(sums)]
    return loss + settings.ridge * float(np.prod(squares, axis=0).sum())


def is_clearly_short(problem: Problem, baseline: Baseline, score: Score, reached: float) -> bool:
    """Whether a plain model beats the objective `reached` by so much that a stationary point there is no
    convergence.
    """
    if problem.fixed:
        return False  # The plain model may be out of its reach.
    if not problem.settings.ridge:
        return baseline.fit(score.loss) < -CLEARLY_WORSE
    if not loss_of(problem).log_link:
        return False
    # A ridge rightly takes a fit below the null model, but not below a constant that pays the same penalty.
    constant = _of_best_constant(problem)
    allowed = CLEARLY_WORSE * (constant - baseline.saturated) + 2 * math.sqrt(score.variance)
    return reached > constant + allowed + 1e-6 * abs(constant)


def _of_best_constant(problem: Problem) -> float:
    """Split evenly over the components. A log link's loss is linear in the value, so the mean serves."""
    cells, settings = float(math.prod(problem.shape)), problem.settings
    mean = problem.totals.total / cells
    levels = np.linspace(0, 1, 10_001) * math.log(max(mean, 1e-300))
    losses = loss_of(problem).value(np.full_like(levels, mean), levels)
    return cells * float(np.min(losses + settings.ridge / settings.rank * levels**2))
