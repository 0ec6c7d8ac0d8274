"""How many labels of a mode each component has: is it forty thousand riders, or two staff cards?"""

import numpy as np

from elastic_cp.client.results.folder import ResultFolder
from elastic_cp.client.results.summary import Spread
from elastic_cp.model.block import Array

HEAVY_SHARE = 0.05
MEMBER_SHARE = 0.35
"""Well away from the shares that a few taps make, such as the half of a commuter's mornings."""


def memberships(counts: Array) -> Array:
    """`counts` has a row for each component."""
    return np.asarray(counts > MEMBER_SHARE * counts.sum(axis=0))


def spread_of(result: ResultFolder, mode: str) -> Spread | None:
    """From the factor if it is there whole. A signed column has length 1, so its squares are shares."""
    if mode not in result.exported_modes or mode in result.summary.erased_labels:
        return result.summary.spread.get(mode)
    weights = result.weights[:, None]

    def sums(rows: Array) -> Array:
        columns = rows.T if result.nonnegative else np.square(rows.T)  # As they lie in memory.
        figures = []
        for column, members in zip(columns, memberships(columns * weights), strict=True):
            heavy = column[column >= HEAVY_SHARE]
            figures.append(
                [column.sum(), np.square(column).sum(), np.count_nonzero(members), len(heavy), heavy.sum()]
            )
        return np.array(figures, np.float64).T

    total, squares, members, counts, shares = np.sum(result.map_parts(mode, sums), axis=0).tolist()
    heavy = [(int(count), round(share, 4)) for count, share in zip(counts, shares, strict=True)]
    effective = Spread.of(total, squares).effective
    if not result.nonnegative:
        return Spread(effective, heavy=heavy)
    return Spread(effective, list(map(int, members)), heavy, MEMBER_SHARE)
