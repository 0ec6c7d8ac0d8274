"""Where the center starts, for the losses whose factors take either sign."""

import math

import numpy as np

from elastic_cp.model.block import Array
from elastic_cp.model.losses import loss_named
from elastic_cp.model.problem import Problem


def signed_rows(problem: Problem, mode: int, margins: Array, noise: Array, earlier: Array | None) -> Array:
    """The first rows for a loss whose factors take either sign. `noise` is uniform in [0, 1)."""
    loss = loss_named(problem.settings.loss)
    if earlier is not None:
        # Under a logarithmic link a row of zeros means a rate of 1, so a new label starts as the mean one.
        known = ~np.isnan(earlier[:, 0])
        new = earlier[known].mean(axis=0) if known.any() and not loss.signed else 0
        return np.where(known[:, None], earlier, new)
    if mode == problem.slice_mode and (loss.signed or problem.warm):
        return np.zeros_like(noise)  # The replicas solve for these.
    if loss.signed:
        return random_signed_rows(problem, mode, margins, noise)

    # The null model's logarithm is a sum with a term for each mode, and each term is a component.
    order = [problem.slice_mode, *(n for n in range(len(problem.shape)) if n != problem.slice_mode)]
    terms = min(len(order), max(problem.settings.rank // 2, 1))
    rows = (noise - 0.5) * (0.1 if mode == problem.slice_mode else 3.0)
    rows[:, :terms] = 1
    own = order.index(mode)
    if own < terms:
        rows[:, own] = np.log(_relative(problem, mode, margins) + 0.01)
    if own == 0:
        cells = problem.totals.nnz if problem.settings.only_given else math.prod(problem.shape)
        rows[:, 0] += math.log(problem.totals.absolute) - math.log(cells)
    return rows


def random_signed_rows(problem: Problem, mode: int, margins: Array, noise: Array) -> Array:
    return np.asarray(np.sqrt(_relative(problem, mode, margins))[:, None] * (noise - 0.4))


def _relative(problem: Problem, mode: int, margins: Array) -> Array:
    """Margins, against the mode's mean one."""
    return np.asarray(margins * (problem.shape[mode] / problem.totals.absolute))
