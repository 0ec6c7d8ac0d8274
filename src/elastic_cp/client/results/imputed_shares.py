"""How much of each of a result's figures the model has filled in, because its cells were not observed."""

import numpy as np
import pyarrow as pa

from elastic_cp.client.results.folder import ResultFolder
from elastic_cp.client.results.observed import UNOBSERVED, WHOLE, doubts_of, folding_of, own_doubts_at
from elastic_cp.client.results.similarity import places_among
from elastic_cp.model.block import Array

LEAST_FILLED = 0.005
"""Less does not show in a figure of two digits."""
_CELLS_AT_ONCE = 1 << 16


class Filling:
    """A stripped copy lacks the list of outages, and knows only each label's part over all components."""

    def __init__(self, result: ResultFolder) -> None:
        self._result, self._by_label = result, dict[str, Array]()
        folding, doubts = folding_of(result.summary), doubts_of(result)
        self.is_any = folding is not None or any(doubts.values())
        modes = [result.modes[mode] for mode in folding.modes] if folding else []
        if not (folding and set(modes) <= set(result.exported_modes)):
            modes = [mode for mode in doubts if mode in result.exported_modes]
            parts = [
                (_shares(result, mode) * self.at(mode, result.labels(mode))).sum(axis=0) for mode in modes
            ]
            self.by_component: Array = np.max([np.zeros(result.rank), *parts], axis=0)
            return
        found = folding.folded(
            {at: result.labels(mode) for at, mode in zip(folding.modes, modes, strict=True)}
        )
        shares = [_shares(result, mode) for mode in modes]
        self._by_label = {mode: np.zeros(own.shape) for mode, own in zip(modes, shares, strict=True)}
        for first in range(0, len(found.weights), _CELLS_AT_ONCE):
            cells, lost = (
                found.cells[first : first + _CELLS_AT_ONCE].T,
                1 - found.weights[first : first + _CELLS_AT_ONCE],
            )
            rows = [own[at] for own, at in zip(shares, cells, strict=True)]
            for at, mode in enumerate(modes):
                others = np.prod([np.ones(rows[0].shape), *rows[:at], *rows[at + 1 :]], axis=0)
                np.add.at(self._by_label[mode], cells[at], lost[:, None] * others)
        self.by_component = (self._by_label[modes[0]] * shares[0]).sum(axis=0)

    def at(self, mode: str, labels: pa.Array) -> Array:
        """(labels, rank): the part of each one's value in each component. It is 1 on a missing day."""
        result = self._result
        doubts = np.repeat(own_doubts_at(result, mode, labels)[:, None] / WHOLE, result.rank, axis=1)
        if mode not in self._by_label:
            return doubts
        exact = np.vstack([self._by_label[mode], np.zeros(result.rank)])[
            places_among(labels, result.labels(mode))
        ]
        return np.asarray(np.maximum(exact, doubts * (doubts >= UNOBSERVED / WHOLE)))


def _shares(result: ResultFolder, mode: str) -> Array:
    rows = np.abs(result.matrix(mode))
    return np.asarray(rows / rows.sum(axis=0, dtype=np.float64).clip(1e-300))
