"""A second pass within a period, for blocks with too few entries a row for mini-batches.

The block sees how its own counts have changed since its last exchange, and from that predicts the center
after the coming step. Its second pass starts there. When the counts stop changing, the prediction is the
center itself, so the fit converges where plain EM does. See journal/local-steps-on-wide-tensors.md.
"""

import numpy as np

from elastic_cp.model.block import Array
from elastic_cp.model.kernel import mixed

TELLING_ENTRIES = 32
"""With so many at a label, a block takes the others' counts there to change half as much as its own. Four
overshot on two tensors of three."""
LEAST_LEFT = 0.25
"""Of an entry, since EM cannot bring back a zero."""
_ROWS_AT_ONCE = 2048


def leverages(entries: Array, shares: Array) -> Array:
    """By row, the change in all blocks' counts for each in this one's, which has these entries and shares."""
    others = np.maximum(1 / np.maximum(shares, 1e-30) - 1, 0)
    return np.asarray(1 + others * (entries / (entries + TELLING_ENTRIES)), np.float32)


def predict_center(
    counts: Array, scale: float, held: Array, center: Array, mass: Array, by_row: Array
) -> None:
    """Writes it over the pass's `counts`, which `scale` turns into those of the tensor.

    `center * mass` is the sum of all blocks' counts, of which this one's are `held`.
    """
    for first in range(0, len(counts), _ROWS_AT_ONCE):
        run = slice(first, first + _ROWS_AT_ONCE)
        change = mixed((counts[run], scale / mass), (held[run], -1 / mass))
        change *= by_row[run, None]
        change += center[run]
        np.maximum(change, LEAST_LEFT * center[run], out=counts[run])
