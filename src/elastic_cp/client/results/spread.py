"""How many labels of a mode each component has: is it forty thousand riders, or two staff cards?"""

import numpy as np

from elastic_cp.client.results.folder import ResultFolder
from elastic_cp.client.results.summary import Spread
from elastic_cp.model.block import Array
from elastic_cp.tensor.members import MEMBER_SHARE, tallied


def spread_of(result: ResultFolder, mode: str) -> Spread | None:
    """From the factor, if not yet counted. A signed column has length 1, so its squares are shares."""
    kept = result.summary.spread.get(mode)
    if (
        mode not in result.exported_modes
        or mode in result.summary.erased_labels
        or (kept and kept.member_share)
    ):
        return kept

    def sums(rows: Array) -> Array:
        columns = rows.T if result.nonnegative else np.square(rows.T)  # As they lie in memory.
        norms = [(column.sum(), np.square(column).sum()) for column in columns]
        return np.vstack([np.transpose(norms), tallied(columns, result.weights)])

    figures = np.sum(result.map_parts(mode, sums), axis=0)
    spread = with_tally(Spread.of(*figures[:2].tolist()), figures[2:])
    return spread if result.nonnegative else Spread(spread.effective, heavy=spread.heavy)


def with_tally(spread: Spread, tally: Array) -> Spread:
    members, counts, shares = tally.tolist()
    heavy = [(int(count), round(share, 4)) for count, share in zip(counts, shares, strict=True)]
    return Spread(spread.effective, list(map(int, members)), heavy, MEMBER_SHARE)
