"""`--fix`: modes that keep a warm start's rows while the others are trained.

Rules:
- A fixed mode is shared and whole. Owners ignore what is proposed for it, and no local step moves it.
- Nothing is searched, and the components keep their columns.
- Non-negative columns are scaled to sum to 1 over the labels that the input has. A new label gets its share
  of the input in every component, so it speaks for none of them. Where absent cells are unknown, that share
  would follow its number of cells, so there it gets the level of an average label.
"""

import numpy as np

from elastic_cp.model.block import Array
from elastic_cp.model.losses import loss_of
from elastic_cp.model.problem import Problem
from elastic_cp.model.training.assign_replica import FLOOR


def held_rows(problem: Problem, earlier: Array, margins: Array) -> Array:
    """For all of a mode's labels. `earlier` has a row of NaN for each new one."""
    if not loss_of(problem).nonnegative:
        return earlier
    margins = np.ones(len(margins)) if problem.settings.only_given else margins
    largest, shares = earlier.max(axis=1, keepdims=True), (margins / margins.sum())[:, None]
    if problem.settings.only_given:  # Its given cells may all have been 0.
        largest = np.where(largest <= 1e-30, 1 / len(earlier), largest)
    is_known = largest > 1e-30
    known = np.where(is_known, np.maximum(earlier, largest * np.float64(FLOOR)), 0)
    known *= (shares[is_known].sum() or FLOOR) / np.maximum(known.sum(axis=0), 1e-300)
    return np.where(is_known, known, shares).astype(np.float32)
