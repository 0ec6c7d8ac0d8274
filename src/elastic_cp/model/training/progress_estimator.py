"""Follows the progress of a fit under any loss but Poisson, slice by slice, on the block's leading slices.

Only changes matter here, and they are a few parts in 100,000. So the absent cells are drawn once, and where
the model is large. The score's sample may not follow the model, and is several times as noisy.
"""

import math
from collections.abc import Callable, Sequence

import numpy as np

from elastic_cp.model.block import Array, Block
from elastic_cp.model.exchange import ProgressEstimate
from elastic_cp.model.losses import Huber, NearZero, loss_of
from elastic_cp.model.null_model import full_margins, full_total
from elastic_cp.model.problem import Problem
from elastic_cp.model.scoring.zeros import ZERO
from elastic_cp.model.solvers.arithmetic import column_sums, row_dots
from elastic_cp.model.solvers.cells import Cells, padded
from elastic_cp.model.solvers.chunks import Chunk, Chunker
from elastic_cp.model.solvers.steps import Steps
from elastic_cp.model.solvers.units import ridge_in_units, values_unit
from elastic_cp.model.training.groups import Groups

LEAST_LOG_DRAWS = 1 << 19
"""Over the whole tensor. Under a log link, one cell of a smaller sample can outweigh all the rest."""
THOROUGH_LOG_DRAWS = 4
"""A progress estimate that confirms convergence has so many times as many."""


class ProgressEstimator:
    """Works in the steps' units."""

    def __init__(
        self, problem: Problem, index: int, block: Block, margins: list[Array], steps: Steps, chunker: Chunker
    ) -> None:
        self._block, self._groups = block, Groups(problem, index, block, margins)
        self._steps, self._chunker, self._private = steps, chunker, problem.has_private_slices
        unit, mode = values_unit(problem), block.slice_mode
        self._loss, self._ridge = loss_of(problem).in_units(unit), ridge_in_units(problem)
        draws = LEAST_LOG_DRAWS * self._loss.log_link * (THOROUGH_LOG_DRAWS if problem.thorough else 1)
        self._draws_per_entry = max(1.0, draws / problem.totals.nnz)
        total = full_total(problem, block)
        shares = [margin[:, None] / total for margin in full_margins(block, margins, problem)]
        level = 0.0 if self._loss.signed else total / unit
        self._means = [level * shares.pop(mode), *shares]
        self._losses, self._null, self._saturated, self._sizes = np.zeros((4, self._groups.slices))
        self._known = 0
        """The slices whose null losses are."""
        self._absent: dict[int, tuple[Cells, Array] | None] = {}
        """By a chunk's first slice."""

    @property
    def has_seen_all(self) -> bool:
        return self._known == self._groups.slices

    def progress_estimate(self, center: Sequence[Array], step: float) -> ProgressEstimate:
        """`center` begins with the slice mode's rows."""
        rows, others = center[0][: self._groups.slices].copy(), center[1:]
        self._steps.begin(others)
        for run, chunk in self._chunker.chunks(len(rows)):
            if self._private:
                # They were fitted to this replica's own rows, and that would hide the center's progress.
                rows[run] = self._steps.refit(chunk, rows[run], step)
            self.note(chunk, rows[run])
        return self.of_noted(rows, others)

    def note(self, chunk: Chunk, rows: Array) -> None:
        """Takes in a chunk as it has just been refitted, as far as its slices are estimated."""
        count, steps = min(len(rows), self._groups.slices - chunk.first), self._steps
        if count <= 0:
            return
        run, estimated = slice(chunk.first, chunk.first + count), chunk.part(slice(0, count))
        if run.stop > self._known:
            self._note_first(run, estimated, rows[:count])
        losses = steps.refitted_losses(chunk, rows) if steps.knows_losses else None
        if losses is None:
            of_model = self._slice_losses(steps.others, self._loss.near_zero, np.asarray)
            losses = of_model(estimated, rows[:count], self._absent_of(estimated, rows[:count]))
        self._losses[run] = losses[:count] + steps.prior_costs(rows[:count])

    def _absent_of(self, chunk: Chunk, rows: Array) -> tuple[Cells, Array] | None:
        if chunk.first not in self._absent:
            self._absent[chunk.first] = self._steps.absent_cells(chunk, rows, self._draws_per_entry)
        return self._absent[chunk.first]

    def _note_first(self, run: slice, chunk: Chunk, rows: Array) -> None:
        steps, loss, x = self._steps, self._loss, chunk.x.astype(np.float64)
        own, *shared = self._means[0][run], *self._means[1:]
        self._known = run.stop
        if steps.knows_losses:
            self._null[run] = steps.null_losses(chunk, [own, *shared])
        else:
            absent = self._absent_of(chunk, rows)
            self._null[run] = self._slice_losses(shared, loss.null_near_zero, loss.model_for)(
                chunk, own, absent
            )
        self._saturated[run] = chunk.nonzeros.per_slice(loss.least_of_entries(x, chunk.observed))
        self._sizes[run] = chunk.nonzeros.per_slice((x != 0) * loss.sensitivity(x + (x == 0)))

    def of_noted(self, rows: Array, others: Sequence[Array]) -> ProgressEstimate:
        """Once every estimated slice has been noted."""
        rows, losses = rows[: self._groups.slices], self._losses
        total = float(losses.sum())
        if self._ridge:
            total += self._ridge * float(np.prod([column_sums(x * x) for x in (rows, *others)], axis=0).sum())
        nulls = self._groups.raised_exactly(self._null - self._saturated, self._sizes) + self._saturated
        return ProgressEstimate(
            total, float(nulls.sum()), self._groups.sums(nulls - losses, rows), float(self._saturated.sum())
        )

    def _slice_losses(
        self, others: Sequence[Array], near_zero: NearZero | None, link: Callable[[Array], Array]
    ) -> Callable[[Chunk, Array, tuple[Cells, Array] | None], Array]:
        loss, others = self._loss, [padded(other) for other in others]
        near_zero = near_zero if self._steps.near_closed_form else None
        wide = [other.astype(np.float64) for other in others]
        squared = near_zero is not None and near_zero.power == 2
        sums = np.asarray(math.prod(x.T @ x if squared else x.sum(axis=0) for x in wide))

        def of_chunk(chunk: Chunk, rows: Array, absent: tuple[Cells, Array] | None) -> Array:
            rows = padded(rows)
            m = chunk.nonzeros.predict(rows, others, exactly=True)
            losses = chunk.nonzeros.per_slice(
                loss.of_entries(chunk.x.astype(np.float64), link(m), chunk.observed)
            )
            if self._steps.dense:
                return losses
            cost = guess = np.zeros(len(rows))
            if absent:
                cells, stands_for = absent
                drawn = cells.predict(rows, others, exactly=True)
                observed = self._block.observed_at(chunk.first, cells.starts, cells.indices)
                cost = cells.per_slice(stands_for * loss.of_entries(ZERO, link(drawn), observed))
            if near_zero is None or (absent and self._steps.listed):
                return np.asarray(losses + cost)
            # The sample tells only how the absent cells' cost compares with a closed form.
            if absent:
                guess = near_zero.coefficient * cells.per_slice(stands_for * drawn**near_zero.power)
            whole = (
                row_dots(rows @ sums, rows) - self._steps.lost_squares(chunk, rows)
                if squared
                else rows @ sums
            )
            own = m**near_zero.power * (1 if absent or chunk.observed is None else chunk.observed)
            closed = near_zero.coefficient * (whole - chunk.nonzeros.per_slice(own))
            estimate = closed * np.divide(cost, guess, np.ones(len(rows)), where=guess > 0)
            if absent and isinstance(loss, Huber):
                # Far beyond the threshold, the components' magnitudes are the closer bound.
                bound, drawn = (
                    2 * loss.parameter * each for each in _magnitudes(chunk, rows, others, absent)
                )
                estimate = np.where(bound < closed, np.maximum(bound + cost - drawn, 0), estimate)
            return np.asarray(losses + estimate)

        return of_chunk


def _magnitudes(
    chunk: Chunk, rows: Array, others: Sequence[Array], absent: tuple[Cells, Array]
) -> tuple[Array, Array]:
    """Each slice's sum of the components' magnitudes at its absent cells: the true one, and the sample's."""
    (cells, stands_for), rows, others = absent, np.abs(rows), list(map(np.abs, others))
    whole = rows @ math.prod(other.sum(axis=0, dtype=np.float64) for other in others)
    present = chunk.nonzeros.per_slice(chunk.nonzeros.predict(rows, others, exactly=True))
    return whole - present, cells.per_slice(stands_for * cells.predict(rows, others, exactly=True))
