"""Multiplicative steps on a block whose patterns are ill-conditioned, after a Newton step for each slice's
row.

The search has found the shared rows (`search/als_trial.py`). Multiplicative steps alone would never find
the slices' rows to go with them, and would meanwhile lead the shared rows away. See `ill_conditioning.py`.
"""

import numpy as np

from elastic_cp.model.block import Array
from elastic_cp.model.solvers import ill_conditioning
from elastic_cp.model.solvers.arithmetic import row_dots
from elastic_cp.model.solvers.cells import Cells
from elastic_cp.model.solvers.chunks import Chunk
from elastic_cp.model.solvers.multiplicative import LEAST_MODEL, MultiplicativeSteps
from elastic_cp.model.solvers.steps import NO_VALUE


class IllConditionedSteps(MultiplicativeSteps):
    def refit(self, chunk: Chunk, rows: Array, step: float) -> Array:
        return super().refit(chunk, rows if self._replicated else self._solved(chunk, rows), step)

    def refit_hurriedly(self, chunk: Chunk, rows: Array, step: float, effort: int) -> Array:
        return self.refit_late(chunk, rows, step)

    def refit_late(self, chunk: Chunk, rows: Array, step: float) -> Array:
        return super().refit(chunk, rows, step)

    def start_replicated(self, chunk: Chunk, rows: Array, step: float) -> Array:
        return super().refit(chunk, self._solved(chunk, rows), step)

    def _solved(self, chunk: Chunk, rows: Array) -> Array:
        if not len(chunk.x):
            return rows
        moved = self._newton(chunk, rows)
        return np.where((self._losses(chunk, moved) < self._losses(chunk, rows))[:, None], moved, rows)

    def _newton(self, chunk: Chunk, rows: Array) -> Array:
        loss, gradient, sizes = self._loss, np.zeros(rows.shape), np.full(len(rows), ill_conditioning.TINY)
        for cells, x, stands_for, m in self._cells(chunk, rows):
            gradient += cells.sum_into_slices(stands_for * loss.derivative(x, m), self.others)
            sizes += cells.per_slice(stands_for * m * loss.rise(m)) / loss.damping
        gram = ill_conditioning.shared_hessian(
            rows, self.others, ill_conditioning.power_of(loss, float(chunk.x.mean()))
        )
        # Along the row itself, the curvature is known exactly.
        lengths = (row_dots(rows @ gram, rows) / sizes)[:, None]
        descent = -lengths * (gradient + 2 * self._penalty * rows)
        penalties = 2 * lengths * self._penalty if self._ridge else None
        return ill_conditioning.stepped(gram, rows, descent, penalties).astype(np.float32)

    def _losses(self, chunk: Chunk, rows: Array) -> Array:
        losses = (self._penalty * np.square(rows, dtype=np.float64)).sum(axis=1)
        for cells, x, stands_for, m in self._cells(chunk, rows):
            losses += cells.per_slice(stands_for * self._loss.value(x, m))
        return np.asarray(losses)

    def _cells(self, chunk: Chunk, rows: Array) -> list[tuple[Cells, Array, Array, Array]]:
        """The nonzeros and any absent cells: their values, how many each stands for, and the model."""
        parts: list[tuple[Cells, Array, Array]] = [(chunk.nonzeros, chunk.x.astype(np.float64), np.ones(1))]
        if absent := self.absent_cells(chunk, rows):
            parts.append((absent[0], NO_VALUE, absent[1]))
        return [
            (cells, x, stands_for, np.maximum(cells.predict(rows, self.others, exactly=True), LEAST_MODEL))
            for cells, x, stands_for in parts
        ]
