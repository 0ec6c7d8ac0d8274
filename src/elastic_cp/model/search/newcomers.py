"""Whether new data have labels that an earlier result's patterns have no place for, such as a new fare.

Training only adds such a label to the patterns that there are, for all their riders alike. A search parts it
out, but gains too little by that to beat the earlier result. Labels that take the place of others, as dates
do, need no new pattern.
"""

import numpy as np

from elastic_cp.model.block import Array

LEAST_SHARE = 0.005
"""Of a mode's values."""
GROWTH = 2
"""Newcomers hold this many times what has gone. A label with this many times its largest entry is one too."""
TRACE = 0.01
"""What the earlier patterns keep of a label that is set apart, so that they can win it back."""


def has_newcomers(rows: Array, margins: Array, nonnegative: bool) -> bool:
    """`rows` are the earlier result's for today's labels, and NaN for a new one."""
    return share_of_newcomers(rows, margins, nonnegative) > LEAST_SHARE


def share_of_newcomers(rows: Array, margins: Array, nonnegative: bool) -> float:
    shares, is_new = margins / margins.sum(), np.isnan(rows[:, 0])
    # A whole column sums to 1, or else its squares do.
    kept = np.nansum(rows if nonnegative else np.square(rows), axis=0, dtype=np.float64)
    gone = max(0.0, 1 - float(kept.mean()))
    if nonnegative:
        is_new |= shares > np.maximum(GROWTH * rows.max(axis=1), LEAST_SHARE)
    return max(0.0, float(shares[is_new].sum()) - GROWTH * gone)


def with_own_component(parent: list[Array], shares: list[Array]) -> list[Array]:
    """One more component takes new labels that are too rare for a random split to find.

    `shares` has a column for each mode.
    """
    sizes = [share_of_newcomers(rows, own[:, 0], True) for rows, own in zip(parent, shares, strict=True)]
    mode = int(np.argmax(sizes))
    if not 0 < sizes[mode] <= LEAST_SHARE or not (is_new := np.isnan(parent[mode][:, :1])).any():
        return parent
    rows, more = list(parent), list(shares)
    rows[mode] = np.where(is_new, shares[mode] * np.float32(TRACE), parent[mode])
    more[mode] = shares[mode] * is_new / shares[mode][is_new].sum()
    return list(map(np.hstack, zip(rows, more, strict=True)))
