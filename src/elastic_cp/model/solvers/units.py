"""The data's unit. Rows are float32, so they are kept near it whatever the values' magnitude."""

import math

import numpy as np

from elastic_cp.model.block import Array
from elastic_cp.model.losses import loss_named
from elastic_cp.model.problem import Problem

LOG_UNITS = 256.0
"""A log link's unit is a power of this, so that ordinary counts stay as they are."""
LEAST_DENSITY, LEAST_THINNING = 1e-8, 1e-24


def unit_of(problem: Problem) -> float:
    """The size of a typical value, or 1 if the loss takes the values as they are."""
    if loss_named(problem.settings.loss).degree is None:
        return 1.0
    return math.sqrt(problem.totals.squares / problem.totals.nnz) * thinning(problem)


def thinning(problem: Problem) -> float:
    """What keeps a very sparse tensor within float32 under a beta below 1, and is otherwise 1.

    The model may be as small as the density, and its slope grows without bound as it shrinks. So the unit is
    this much smaller, and the steps multiply their slopes by it.
    """
    degree = loss_named(problem.settings.loss).degree
    density = problem.totals.nnz / math.prod(problem.shape)
    return min(max(density / LEAST_DENSITY, LEAST_THINNING), 1.0) if degree and degree < 1 else 1.0


def values_unit(problem: Problem) -> float:
    """What the steps divide the values by. A log link's rows stay as they are, and its rates are divided."""
    if not loss_named(problem.settings.loss).log_link:
        return unit_of(problem)
    mean = problem.totals.absolute / problem.totals.nnz if problem.totals.absolute else 1.0
    return float(LOG_UNITS ** round(math.log(mean, LOG_UNITS)))


def scaled(numbers: Array, scale: float) -> Array:
    """A float32 copy. The scale itself may be beyond float32."""
    if 1e-30 < scale < 1e30 and numbers.dtype != np.float64:
        return np.asarray(np.multiply(numbers, scale, dtype=np.float32))
    return np.asarray(numbers * np.float64(scale), dtype=np.float32)


def rescaled(problem: Problem, mode: int, rows: Array) -> Array:
    """Rows whose slice mode alone carries the data's unit, with that spread over all modes to fit float32."""
    unit = unit_of(problem)
    power = 1 / len(problem.shape) - (mode == problem.slice_mode)
    return np.asarray(rows * np.float64(unit**power), np.float32)


def ridge_in_units(problem: Problem) -> float:
    degree = loss_named(problem.settings.loss).degree or 0
    unit = unit_of(problem)
    return min(problem.settings.ridge * unit ** (2 - degree) * (unit / values_unit(problem)), 1e20)


def ridge_for_counts(problem: Problem) -> float:
    """Poisson's, as far as float32 rows can follow it. At this much, the model is 1e-15 of the values."""
    return min(problem.settings.ridge, 1e30 * problem.totals.nnz / problem.totals.absolute)
