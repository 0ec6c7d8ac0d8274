"""How many labels of a mode each component has: is it forty thousand riders, or two staff cards?"""

import numpy as np

from elastic_cp.client.results.folder import ResultFolder
from elastic_cp.client.results.summary import Spread
from elastic_cp.model.block import Array

HEAVY_SHARE = 0.05


def spread_of(result: ResultFolder, mode: str) -> Spread | None:
    """From the factor if the result has it. None for signed factors, whose entries are no shares."""
    if not result.nonnegative or mode not in result.exported_modes:
        return result.summary.spread.get(mode)
    weights = result.weights.astype(np.float32)

    def sums(rows: Array) -> Array:
        amounts = rows * weights
        largest = amounts.argmax(axis=1)[amounts.any(axis=1)]
        squares = np.einsum("ij,ij->j", rows, rows, dtype=np.float64)
        members, heavy = np.bincount(largest, None, result.rank), rows >= HEAVY_SHARE
        total = rows.sum(axis=0, dtype=np.float64)
        return np.stack([total, squares, members, heavy.sum(axis=0), rows.sum(axis=0, where=heavy)])

    total, squares, members, counts, shares = np.sum(result.map_parts(mode, sums), axis=0).tolist()
    heavy = [(int(count), round(share, 4)) for count, share in zip(counts, shares, strict=True)]
    return Spread(Spread.of(total, squares).effective, list(map(int, members)), heavy)
