"""What every fit on counts must conserve. The checks are always on.

A failed check ends the epoch, and the next one starts from the latest version. The third fails the job.
journal/checking-a-fit-as-it-runs.md has the errors of clean fits, from which the tolerances were set.
"""

import numpy as np

from elastic_cp.model.block import Array
from elastic_cp.model.kernel import entries_in_a_sum
from elastic_cp.model.problem import Problem

ROUNDING = 1e-3
"""Of the tensor's total, and the least for a label's or a column's."""
STRAY = 1e-4
"""Of all counts: what may be missing or on other labels besides, since the smallest rows have a floor."""
DROPPED = 3e-5
"""Of all counts, for each component. The last refit sets negligible entries to zero."""


class FailedCheck(Exception):
    """The fit has lost, doubled or misplaced counts, or has mixed two steps. That is a bug."""


def require_no_deficit(counts: Array, total: float, what: str) -> None:
    """Before differences of counts are raised to zero."""
    if (deficit := -np.minimum(counts, 0).sum(dtype=np.float64)) > STRAY * total:
        raise FailedCheck(f"{what} is {deficit:.6g} below zero, in a tensor of {total:.6g}")


def rounding_of_counts(problem: Problem, busiest: float = 1.0) -> float:
    """Of a label's, where the busiest label has this part of a block. Each term of a sum may be rounded."""
    rows = sum(problem.shape) - problem.shape[problem.slice_mode]
    return ROUNDING + min(entries_in_a_sum(rows), problem.totals.nnz) * min(busiest, 1) * 2.0**-24


def require_labels(
    mode: int, fitted: Array, observed: Array, total: float, unsure: float, rounding: float, *, fills: bool
) -> None:
    """EM divides each count among the components, so whole passes leave every label its observed total.

    Up to `unsure` counts may be missing, and as many spare. A fit that `fills` unknown cells adds more.
    """
    signs = (-1,) if fills else (-1, 1)
    astray = max(np.maximum(sign * (fitted - observed) - rounding * observed, 0).sum() for sign in signs)
    if astray > STRAY * total + unsure:
        raise FailedCheck(f"mode {mode} has {astray:.6g} of {total:.6g} counts on other labels")


def require_totals(problem: Problem, sums: Array, mass: Array) -> None:
    """Of a final version, from its columns' sums by mode, and the components' counts in the center."""
    fitted, total, settings = float(np.prod(sums, axis=0).sum()), problem.totals.total, problem.settings
    # A ridge keeps the model below the counts, and under a mask each mode fills in what was not observed.
    is_short = fitted < (1 - ROUNDING - DROPPED * settings.rank) * total and not settings.ridge
    if is_short or (fitted > (1 + ROUNDING) * total and not problem.is_masked):
        raise FailedCheck(f"the fitted total is {fitted:.6g}, and the observed one {total:.6g}")
    for mode in set(range(len(sums))) - {problem.slice_mode, *problem.fixed}:
        # By their counts, since a component that has died out has none to divide by.
        error = np.abs(sums[mode] - 1) @ mass / mass.sum()
        if error > rounding_of_counts(problem) and not problem.is_masked:
            raise FailedCheck(f"the columns of mode {mode} miss a sum of 1 by {error:.3g}")
