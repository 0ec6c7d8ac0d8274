"""How much of the value one event is, where that is no count but an amount such as cents.

Rules:
- Values are counts, unless most labels have an empty cell where counts could not be empty by chance.
- They are counts too if cells of 1 are common: a rough model also expects much in empty cells.
- The unit is otherwise the variance over the mean, at the median label. So no one label's event moves it.
"""

import numpy as np

from elastic_cp.model.block import Array

NEVER_EMPTY = 20
"""A Poisson count with this mean is 0 twice in a billion."""
LEAST_LABELS, LEAST_ONES = 5, 0.01


def unit_of(seen: Array, earlier: Array) -> float:
    """The arrays are (labels, days, hours). What a whole label or the whole network lacks tells nothing."""
    seen, earlier = (each.reshape(len(each), -1) for each in (seen, earlier))
    is_in_both = seen.any(axis=1) & earlier.any(axis=1)
    if np.count_nonzero(is_in_both) < LEAST_LABELS or (seen[seen > 0] <= 1).mean() >= LEAST_ONES:
        return 1.0
    seen, expected = seen[is_in_both] * earlier.any(axis=0), earlier[is_in_both]
    for axis in (0, 1):
        now, before = (each.sum(axis=axis, keepdims=True) for each in (seen, expected))
        expected = expected * _over(now, before)
    if ((seen == 0) & (expected >= NEVER_EMPTY)).any(axis=1).mean() <= 0.5:
        return 1.0
    # The earlier noise is independent of this period's, so counts and a model give the same mean.
    return max(1.0, float(np.median(_over((seen * (seen - expected)).sum(axis=1), seen.sum(axis=1)))))


def _over(amounts: Array, totals: Array) -> Array:
    return np.asarray(np.divide(amounts, totals, out=np.zeros(totals.shape), where=totals > 0))
