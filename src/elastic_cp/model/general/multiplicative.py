"""Local steps for the losses that keep factors non-negative.

The gradient of an entry is its rise less its fall, and a step multiplies the entry by fall / rise. The fall
comes from the nonzeros alone. The rise is a sum over all cells. Where an absent cell costs about its model,
the rise is Poisson's closed form times a discount, and only the discount is sampled.
"""

from collections.abc import Sequence

import numpy as np

from elastic_cp.model.block import Array, Block
from elastic_cp.model.general.cells import Cells
from elastic_cp.model.general.steps import Chunk, Steps, all_but_each, blend, column_sums
from elastic_cp.model.losses import NonnegativeLoss

LEAST_MODEL = np.float32(1e-25)
TINY = np.float32(1e-30)
LEAST_SHARE = 1e-5
"""No component holds less of a row than this, since a multiplicative step cannot bring back a zero."""
PRIOR_SHARE = 0.01
"""The weight of "no discount" against the sample, which decides where no drawn cell touches an entry."""
NOISY_DRAWS_PER_ENTRY = 0.5
"""Where the zeros need more draws than this, a slice's step shrinks with the plan's, to average the noise."""
LEAST_RISE = 0.2
"""A sampled rise is not believed below this part of what the component would have alone."""


class MultiplicativeSteps(Steps):
    pace = 1.0

    def __init__(
        self, loss: NonnegativeLoss, ridge: float, block: Block, blocks: int, random: np.random.Generator
    ) -> None:
        super().__init__(ridge, block, blocks, random)
        self._loss = loss
        # A ridge makes the rise grow with the row, so the plain ratio would overshoot.
        self._damping = 1 / (1 / loss.damping + bool(ridge))
        self._power = loss.degree or 1.0
        self._discounted = loss.near_zero is not None and not self.listed
        self._slope_at_zero = loss.near_zero.coefficient if loss.near_zero else 0.0
        self._draws_per_entry = 0.25 if self._discounted else 1.0
        self._falls: list[Array] = []
        self._rises: list[Array] = []
        self._mean_rises: list[Array | None] = [None] * (len(block.sizes) - 1)
        self._sums: list[Array] = []
        self._squares: list[Array] = []

    def begin(self, others: Sequence[Array]) -> None:
        super().begin(others)
        self._falls, self._rises = [], []
        self._sums = [column_sums(self._guide(other)) for other in others]
        if self._ridge:
            self._squares = [column_sums(other * other) for other in others]

    def refit(self, chunk: Chunk, rows: Array, step: float) -> Array:
        chunk.falls = rows, self._fall_weights(chunk, rows)
        fall = chunk.nonzeros.sum_into_slices(chunk.falls[1], self.others)
        cells, stands_for, slopes = self._absent(chunk, rows)
        rise = cells.sum_into_slices(stands_for * slopes, self.others)
        product = np.prod(self._sums, axis=0)
        if self._discounted:
            rise = self._discount(rise, cells.sum_into_slices(stands_for, self.others), product)
        elif not self.listed:
            fall, rise = self._steadied(fall, rise, rows, product)
        if self._ridge:
            rise += _narrow(2 * self._ridge * np.prod(self._squares, axis=0)) * rows
        rise += TINY
        ratio = self._damped(fall / rise)
        if self._draws_per_entry > NOISY_DRAWS_PER_ENTRY and not self.listed:
            ratio = 1 + step * (ratio - 1)
        return _revived(rows * ratio, rise)

    def add(self, chunk: Chunk, rows: Array) -> None:
        # The weights of the refit serve again, with the rows that they were computed from.
        assert chunk.falls is not None
        rows, weights = chunk.falls
        falls = chunk.nonzeros.sum_into_others(weights, rows, self.others)
        cells, stands_for, slopes = self._absent(chunk, rows)
        rises = cells.sum_into_others(stands_for * slopes, rows, self.others)
        products = all_but_each([column_sums(self._guide(rows)), *self._sums])[1:]
        if self._discounted:
            seen = cells.sum_into_others(stands_for, rows, self.others)
            rises = list(map(self._discount, rises, seen, products))
        elif not self.listed:
            for mode, product in enumerate(products):
                falls[mode], rises[mode] = self._steadied(
                    falls[mode], rises[mode], self.others[mode], product
                )
        if self._ridge:
            products = all_but_each([column_sums(rows * rows), *self._squares])[1:]
            for rise, other, product in zip(rises, self.others, products, strict=True):
                rise += _narrow(2 * self._ridge * product) * other
        if self._falls:
            for total, part in zip(self._falls + self._rises, falls + rises, strict=True):
                total += part
        else:
            self._falls, self._rises = falls, rises

    def finish(self, fraction: float, rate: float, scale_shares: Sequence[float]) -> list[Array]:
        steps = []
        for mode, (other, fall, rise) in enumerate(zip(self.others, self._falls, self._rises, strict=True)):
            scale_error = (column_sums(other * fall) + TINY) / (column_sums(other * rise) + TINY)
            fall *= _narrow(scale_error ** (scale_shares[mode] - 1))
            mean_rise = self._mean_rises[mode] = blend(self._mean_rises[mode], rise / fraction + TINY, rate)
            ratio = np.maximum(1 + (fall - rise) / (fraction * mean_rise), 1 - 1 / rate)
            if self._damping != 1:
                ratio = 1 + (self._damped(np.maximum(1 + rate * (ratio - 1), 0)) - 1) / rate
            # The floor is on where the step ends, so that a noisy mini-batch is not cut off on one side.
            ends = _revived(other * (1 + rate * (ratio - 1)), mean_rise)
            steps.append((ends - other) / rate)
        return steps

    def curvatures(self, rows: Array, others: Sequence[Array]) -> list[Array]:
        products = all_but_each([column_sums(self._guide(part)) for part in (rows, *others)])
        return [product[None] for product in products]

    def bounded(self, moved: Array, rows: Array | None) -> Array:
        return np.asarray(
            np.maximum(moved, LEAST_MODEL if rows is None else np.maximum(0.1 * rows, LEAST_MODEL))
        )

    def extrapolate(self, rows: Array, before: Array, part: float) -> Array:
        growth = np.clip(rows / (before + TINY), 1 / 2, 2)
        return np.asarray(rows * (1 + part * (growth - 1)))

    def _guide(self, rows: Array) -> Array:
        return rows if self._power == 1 else rows**self._power

    def _damped(self, ratio: Array) -> Array:
        return ratio if self._damping == 1 else ratio**self._damping

    def _model(self, cells: Cells, rows: Array) -> Array:
        m = cells.predict(rows, self.others)
        return np.asarray(np.maximum(m, LEAST_MODEL, out=m))

    def _fall_weights(self, chunk: Chunk, rows: Array) -> Array:
        weights = self._loss.fall(chunk.x, self._model(chunk.nonzeros, rows))
        return np.asarray(np.minimum(weights, 1e28, out=weights))

    def _absent(self, chunk: Chunk, rows: Array) -> tuple[Cells, Array, Array]:
        """Cells that stand for all the chunk's, how many each stands for, and the rise at each."""
        if chunk.absent is None or not (self._discounted or self.listed):
            chunk.absent = self._all_cells(chunk, rows, self._draws_per_entry)
        cells, stands_for = chunk.absent
        slopes = self._loss.rise(self._model(cells, rows))
        if self._discounted and len(slopes):
            # The cells follow the model, so this is the mean discount. A small one needs few draws.
            discount = 1 - float(slopes.mean()) / self._slope_at_zero
            self._draws_per_entry += 0.2 * (min(max(4 * discount, 1 / 32), 2) - self._draws_per_entry)
        return cells, stands_for, slopes

    def _discount(self, sampled: Array, seen: Array, product: Array) -> Array:
        """The closed form times the sample's mean slope. Unlike a difference, this cannot fall below zero.

        `seen` is what `sampled` would be if every slope were 1.
        """
        prior = _narrow(PRIOR_SHARE * product) + TINY
        sampled += prior * self._slope_at_zero
        seen += prior
        sampled /= seen
        sampled *= _narrow(product)
        return sampled

    def _steadied(self, fall: Array, rise: Array, rows: Array, product: Array) -> tuple[Array, Array]:
        """Lifts a sampled rise until it is safe to divide by, and the fall alike to keep the gradient."""
        alone = _narrow(product) * np.maximum(rows, LEAST_MODEL) ** (self._power - 1)
        lift = np.maximum(LEAST_RISE * alone - rise, 0)
        return fall + lift, rise + lift


def _revived(rows: Array, rise: Array) -> Array:
    totals = np.einsum("ij,ij->i", rows, rise)[:, None]
    # A component that is all but absent from this block must not be inflated to fill its share.
    return np.asarray(np.maximum(rows, LEAST_SHARE * totals / (rise + 1e-6 * rise.max())))


def _narrow(numbers: Array) -> Array:
    return np.minimum(numbers, 1e30).astype(np.float32)
