"""Which of another period's labels may be those whose rows `strip` withheld.

A copy cannot name them, and records only their part of each component. So a label that it lacks is not
compared, unless it is far busier than all of them together were.
"""

from collections.abc import Sequence

import numpy as np
import pyarrow as pa

from elastic_cp.client.results.summary import Summary
from elastic_cp.model.block import Array
from elastic_cp.tensor.lookup import ABSENT, rows_among

MOST_GROWTH = 4


def may_be_withheld(copy: Summary, mode: str, held: pa.Array, labels: pa.Array, sizes: Array) -> Array:
    """`held` are the copy's labels. `labels` are all of the other period's, which has these `sizes` there."""
    if mode not in copy.withheld_parts:
        return np.zeros(len(labels), bool)
    weights = np.abs(copy.weights)
    share = weights @ copy.withheld_parts[mode] / (weights.sum() or 1)
    return np.asarray((rows_among(labels, held) == ABSENT) & (sizes <= MOST_GROWTH * share * sizes.sum()))


def sizes_of(rows: Array, weights: Array | Sequence[float]) -> Array:
    return np.asarray(np.abs(rows) @ np.abs(weights))
