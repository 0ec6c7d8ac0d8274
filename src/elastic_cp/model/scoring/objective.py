"""What a fit minimises: its loss and the ridge penalty."""

from collections.abc import Sequence

import numpy as np

from elastic_cp.model.block import Array
from elastic_cp.model.problem import Problem


def objective(problem: Problem, loss: float, sums: Sequence[Array], squares: Sequence[Array]) -> float:
    """From the sums and the sums of squares of each factor's columns. docs/losses.md defines the penalty."""
    settings = problem.settings
    if not settings.ridge:
        return loss
    if settings.is_poisson:
        squares = [squares[mode] if mode == problem.slice_mode else each**2 for mode, each in enumerate(sums)]
    return loss + settings.ridge * float(np.prod(squares, axis=0).sum())
