"""Local steps for the losses that keep factors non-negative.

The gradient of an entry is its rise less its fall, and a step multiplies the entry by fall / rise. The fall
comes from the nonzeros alone. The rise is a sum over all cells. Where an absent cell costs about its model,
the rise is Poisson's closed form times a discount, and only the discount is sampled. Under a beta above 1
it is likewise what the component would have alone, times a sampled surcharge for the others.
"""

import math
from collections.abc import Sequence

import numpy as np

from elastic_cp.model.block import Array, Block
from elastic_cp.model.losses import NonnegativeLoss
from elastic_cp.model.solvers import giant_rows
from elastic_cp.model.solvers.absent import EveryCell, drop_nonzeros
from elastic_cp.model.solvers.arithmetic import all_but_each, blend, column_sums, row_dots
from elastic_cp.model.solvers.cells import Cells
from elastic_cp.model.solvers.chunks import Chunk, other_sizes
from elastic_cp.model.solvers.exposure import observed_shares
from elastic_cp.model.solvers.steps import JOINT_PACE, LISTED_CELLS_PER_ENTRY, Steps

LEAST_MODEL = np.float32(1e-25)
TINY = np.float32(1e-30)
LEAST_SHARE = 1e-5
"""No component holds less of a row than this, since a multiplicative step cannot bring back a zero."""
DRAWS_PER_DISCOUNT = 3
DRAWS_PER_ENTRY = (1 / 32, 2)
"""The least and the most."""
MANY_DRAWS_PER_ENTRY = 0.2
"""Beyond this the zeros matter enough for shorter steps, and for taking the nonzeros out of their sample."""
MOST_REDRAWS = 4.0
"""Nearly sure ones attract most draws, and leave few for the absent cells. Momentum would keep their noise
going for hundreds of passes, so fine steps draw up to so many times as often."""
LEAST_SLICE_STEP = 0.4
PRIOR = 0.01
"""The weight, against the sample, of the slope that a component would have alone. It decides where no drawn
cell touches an entry."""
ALONE_SHARE = 0.1
"""See `_slope_alone`. With 1, a fit at rank 128 still drifted down."""
LEAST_ABSENT = 1e-3
"""Of an entry's cells. Taking the nonzeros from a closed form in float32 cannot resolve much less."""
MOST_GROWTH = 2.0
"""Of an entry in a step, under the beta loss or with damping. Its ratio has no bound where the model is far
below a value, and all modes take their steps at once."""
LEAST_RISE = 0.2
"""A sampled rise is not believed below this part of what the component would have alone."""


class MultiplicativeSteps(Steps):
    pace = 1.0
    fine_step = 1 / 4
    momentum = 0.95
    draws_per_entry = 1.0
    """Where the rise is not a discount on a closed form."""
    overshoots = False
    """Whether a fall grows faster than the model shrinks, whatever the loss's degree."""

    def __init__(
        self,
        loss: NonnegativeLoss,
        ridge: float,
        block: Block,
        blocks: float,
        random: np.random.Generator,
        replicated: bool,
        thinning: float = 1.0,
        giants: giant_rows.Giants | None = None,
    ) -> None:
        """The blocks' steps of shared rows are averaged, so each is linear. Slices may be `replicated`.

        `thinning` multiplies all slopes alike. See `units.py`.
        """
        super().__init__(ridge * thinning, block, blocks, random)
        self._loss, self._thinning = loss, thinning
        self._replicated, self._giants = replicated, giants or giant_rows.Giants()
        # A ridge makes the rise grow with the row, so the plain ratio would overshoot.
        self._damping = 1 / (1 / loss.damping + bool(ridge))
        self._power = loss.degree or 1.0
        self._grows_freely = self._power == self._damping == 1 and not self.overshoots
        self._discounted = loss.near_zero is not None and self.near_closed_form and not self.listed
        self._anchored = self._discounted or (self._power > 1 and not self.listed)
        """Whether only the rise's ratio to a closed form is sampled."""
        if self._power != 1 or self.listed or self.overshoots:
            self.pace = min(1.0, JOINT_PACE / (len(block.sizes) - (not replicated)))
        if self._power > 1:
            self.momentum = Steps.momentum  # Its sampled rise is too noisy for more.
        self._slope_at_zero = loss.near_zero.coefficient if loss.near_zero else 0.0
        self._draws_per_entry = 0.5 if self._discounted else self.draws_per_entry
        self._absent_share = 1.0
        """Of the latest draws, where those at nonzeros are dropped."""
        self._mean_rises: list[Array | None] = [None] * (len(block.sizes) - 1)

    def begin(self, others: Sequence[Array]) -> None:
        super().begin(others)
        self._falls: list[Array] = []
        self._rises: list[Array] = []
        self._shares: list[Array] = []
        self._other_guides = list(map(self._guide, others))
        self._sums = [column_sums(guide) for guide in self._other_guides]
        self._squares = [column_sums(other * other) for other in others] if self._ridge else []
        self._sizes = list(map(_typical, others)) if self._discounted else self._sums
        self._many_draws = self._draws_per_entry > MANY_DRAWS_PER_ENTRY and not self.listed
        # Large odds sit at the nonzeros. With their rise moved over to their fall, the rest varies little.
        self._absent_only = self._many_draws and self._loss.binary

    def refit(self, chunk: Chunk, rows: Array, step: float) -> Array:
        if self._replicated:
            return self._multiplied(chunk, rows, step)
        return self._with_giants_solved(chunk, rows, step)

    def start_replicated(self, chunk: Chunk, rows: Array, step: float) -> Array:
        """The mean of the blocks' own optima is near the tensor's, which the steps then reach."""
        return self._with_giants_solved(chunk, rows, step)

    @property
    def _penalty(self) -> Array:
        """For each square of a row's entries."""
        return np.asarray(self._ridge * np.prod(self._squares or self._sums, axis=0))

    def _with_giants_solved(self, chunk: Chunk, rows: Array, step: float) -> Array:
        giants = [each - chunk.first for each in self._giants.slices if 0 <= each - chunk.first < len(rows)]
        rows = rows.copy() if giants else rows
        for at in giants:
            own = chunk.part(slice(at, at + 1))
            rows[at] = giant_rows.stepped(self._loss, self._block, own, rows[at], self.others, self._penalty)
        moved = self._multiplied(chunk, rows, step)
        moved[giants] = rows[giants]
        return moved

    def _multiplied(self, chunk: Chunk, rows: Array, step: float) -> Array:
        self._weigh(
            chunk, rows, 1 / max(self._absent_share**2, 1 / MOST_REDRAWS) if step <= self.fine_step else 1
        )
        fall = chunk.nonzeros.sum_into_slices(self._fall_weights, self.others)
        rise = self._drawn.sum_into_slices(self._rise_weights, self.others)
        product = np.prod(self._sums, axis=0)
        if self._anchored:
            seen = self._drawn.sum_into_slices(self._stands_for, self._other_guides)
            present = (
                chunk.nonzeros.sum_into_slices(self._present, self.others) if self._absent_only else None
            )
            means = chunk.nonzeros.per_slice(chunk.x**2) / (chunk.nonzeros.per_slice(chunk.x) + TINY)
            alone = self._slope_alone(rows, np.prod(self._sizes, axis=0), means[:, None])
            rise = self._discount(rise, seen, alone, self._exposed(chunk, rows, 0, product), present)
        elif not self.listed:
            fall, rise = self._steadied(fall, rise, rows, product)
        if self._ridge:
            rise += _narrow(2 * self._ridge * np.prod(self._squares, axis=0)) * rows
        rise += TINY
        ratio = 1 + self._damping * (fall / rise - 1) if self._replicated else (fall / rise) ** self._damping
        if self._many_draws:
            ratio = 1 + max(step, LEAST_SLICE_STEP) * (ratio - 1)
        ratio, self.slice_weights = self._limited(ratio, rise)
        return self._revived(rows * ratio, rise, product)

    def add(self, chunk: Chunk, rows: Array) -> None:
        if self.listed and not self._replicated:
            self._weigh(chunk, rows)  # Or the other modes would correct the error that the refit just did.
        # Far from dense, the refit's weights serve again, with the rows that they were computed from.
        rows = self._weighed_rows
        falls = chunk.nonzeros.sum_into_others(self._fall_weights, rows, self.others)
        rises = self._drawn.sum_into_others(self._rise_weights, rows, self.others)
        products = self._products = all_but_each([column_sums(self._guide(rows)), *self._sums])[1:]
        if self._anchored:
            seen = self._drawn.sum_into_others(self._stands_for, self._guide(rows), self._other_guides)
            present: Sequence[Array | None] = [None] * len(seen)
            if self._absent_only:
                present = chunk.nonzeros.sum_into_others(self._present, rows, self.others)
            rests = all_but_each([_typical(rows), *self._sizes])[1:]
            for mode, product in enumerate(products):
                alone = self._slope_alone(self.others[mode], rests[mode], chunk.x.max(initial=0))
                mass = self._exposed(chunk, rows, 1 + mode, product)
                rises[mode] = self._discount(rises[mode], seen[mode], alone, mass, present[mode])
        elif not self.listed:
            for mode, other in enumerate(self.others):
                falls[mode], rises[mode] = self._steadied(falls[mode], rises[mode], other, products[mode])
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
        moves = []
        for mode, (other, fall, rise) in enumerate(zip(self.others, self._falls, self._rises, strict=True)):
            scale_error = (column_sums(other * fall) + TINY) / (column_sums(other * rise) + TINY)
            fall *= _narrow(scale_error ** (scale_shares[mode] - 1))
            mean_rise = self._mean_rises[mode] = blend(self._mean_rises[mode], rise / fraction + TINY, rate)
            ratio = np.maximum(1 + (self._damping * rate / fraction) * (fall - rise) / mean_rise, 0)
            ratio, self.other_weights[mode] = self._limited(ratio, mean_rise)
            moved = self._revived(other * ratio, mean_rise, self._products[mode], self._giants.rest)
            moves.append((moved - other) / rate)
        return moves

    def bounded(self, moved: Array, rows: Array | None) -> Array:
        least = LEAST_MODEL if rows is None else np.maximum(0.1 * rows, LEAST_MODEL)
        return np.asarray(np.maximum(moved, least))

    def extrapolate(self, rows: Array, before: Array, part: float) -> Array:
        """Each column keeps its sum. The loss does not hold a scale that the slices make up for."""
        ahead = self.extrapolate_slices(rows, before, part)
        return np.asarray(ahead * _narrow((column_sums(rows) + TINY) / (column_sums(ahead) + TINY)))

    def extrapolate_slices(self, rows: Array, before: Array, part: float) -> Array:
        growth = np.clip(rows / (before + TINY), 1 / 2, 2)
        return np.asarray(rows * (1 + part * (growth - 1)))

    def _guide(self, rows: Array) -> Array:
        return rows if self._power == 1 else rows**self._power

    def _all_cells(self, chunk: Chunk, rows: Array, draws_per_entry: float) -> tuple[Cells, Array]:
        """Under a beta above 1 a full slice's cells are listed. Its noise could outweigh all other slices."""
        drawn, sizes = super()._all_cells(chunk, rows, draws_per_entry), other_sizes(self._block)
        if self.listed or self._power <= 1:
            return drawn
        is_full = np.diff(chunk.nonzeros.starts) >= math.prod(sizes) / LISTED_CELLS_PER_ENTRY
        return EveryCell(sizes).in_place_of(*drawn, is_full) if is_full.any() else drawn

    def _limited(self, ratio: Array, rise: Array) -> tuple[Array, Array]:
        """The ratio and its weight. A step that is cut short weighs as much more, which keeps its pull."""
        if self._grows_freely:
            return ratio, rise
        return np.minimum(ratio, MOST_GROWTH), rise * np.maximum((ratio - 1) / (MOST_GROWTH - 1), 1)

    def _revived(self, rows: Array, rise: Array, product: Array, part: float = 1.0) -> Array:
        if self._power > 1:
            # The rise vanishes with the entry, so it is no measure of what a revived entry would cost.
            rise = np.broadcast_to(_narrow(product ** (1 / self._power)) + TINY, rows.shape)
        totals = row_dots(rows, rise)[:, None]
        # A component that is all but absent from this block must not be inflated to fill its share.
        return np.asarray(np.maximum(rows, LEAST_SHARE * part * totals / (rise + 1e-6 * rise.max())))

    def _thinned(self, numbers: Array) -> Array:
        return numbers if self._thinning == 1 else numbers * self._thinning

    def _model(self, cells: Cells, rows: Array) -> Array:
        m = cells.predict(rows, self.others)
        return np.asarray(np.maximum(m, LEAST_MODEL, out=m))

    def _weigh(self, chunk: Chunk, rows: Array, redraws: float = 1.0) -> None:
        """Works out the fall at the chunk's nonzeros, and the rise at cells that stand for all of its own."""
        self._weighed_rows = rows
        m = self._model(chunk.nonzeros, rows)
        x, weights = self._loss.exposed(chunk.x, chunk.observed)
        self._fall_weights, self._present = np.minimum(self._loss.fall(self._thinned(x), m), 1e28), chunk.x
        self._drawn, stands_for = self._all_cells(chunk, rows, redraws * self._draws_per_entry)
        self._stands_for = self.observed(chunk, self._drawn, stands_for)
        if chunk.observed is not None:
            self._fall_weights, self._present = self._fall_weights * weights, chunk.observed
            if self._loss.binary and not self._absent_only:  # A 1 weighs more than its cell does in the rise.
                self._fall_weights -= (weights - chunk.observed) * self._loss.rise(m)
        if self._absent_only:
            self._fall_weights *= self._loss.rise(m)
            drop_nonzeros(self._drawn, self._stands_for, chunk.nonzeros)
            self._absent_share = (1 + int(np.count_nonzero(self._stands_for))) / (1 + len(self._stands_for))
        slopes = self._loss.rise(m if self.dense else self._model(self._drawn, rows))
        self._rise_weights = self._thinned(self._stands_for) * slopes
        if self._discounted and len(slopes):
            # The cells follow the model, so this is the mean discount. A small one needs few draws.
            discount = 1 - float(slopes.mean()) / self._slope_at_zero
            wanted = float(np.clip(DRAWS_PER_DISCOUNT * discount, *DRAWS_PER_ENTRY))
            self._draws_per_entry += 0.2 * (wanted - self._draws_per_entry)

    def _exposed(self, chunk: Chunk, rows: Array, place: int, product: Array) -> Array:
        """The observed part of a closed form, for each row of the slice mode (0) or of another."""
        mask, own = self._block.mask, self._block.slice_mode
        if mask is None:
            return product
        if not self._shares or (own in mask.modes and not place):
            guides = [*self._other_guides[:own], self._guide(rows), *self._other_guides[own:]]
            mask = mask.taken(own, np.arange(chunk.first, chunk.first + len(rows)))
            self._shares = observed_shares(mask, guides, sorted(range(len(guides)), key=own.__ne__))
        return np.asarray(product * self._shares[place])

    def _slope_alone(self, rows: Array, rest: Array, values: Array) -> Array:
        """For each entry, at a cell of its component where the other modes' rows multiply to `rest`.

        The model there is taken to be at most a part of the `values`. An entry that is too large has all
        its draws at its peak, so with a slope that fell as it grew, it would grow without end.
        """
        if not self._discounted:
            return np.asarray(rows ** (self._power - 1))
        # Binary data has its large odds at the nonzeros, and its rise is that of the absent cells.
        most = 0 if self._loss.binary else ALONE_SHARE * self._loss.model_for(values)
        return self._loss.rise(np.minimum(rows * _narrow(rest), most))

    def _discount(
        self,
        sampled: Array,
        seen: Array,
        alone: Array,
        product: Array,
        present: Array | None,
    ) -> Array:
        """The closed form times the sample's mean slope. Unlike a difference, this cannot fall below zero.

        `seen` is what `sampled` would be if every slope were 1, or the other modes' part of the component's
        own. `present` is the same sum over the nonzeros, where the sample leaves them out.
        """
        mass = _narrow(product)
        if present is not None:
            mass = np.maximum(mass - present, LEAST_ABSENT * mass)
        prior = PRIOR * mass + TINY
        sampled += prior * alone
        seen += prior
        sampled /= seen
        sampled *= mass
        return sampled

    def _steadied(self, fall: Array, rise: Array, rows: Array, product: Array) -> tuple[Array, Array]:
        """Lifts a sampled rise until it is safe to divide by, and the fall alike to keep the gradient."""
        alone = _narrow(self._thinned(product)) * np.maximum(rows, LEAST_MODEL) ** (self._power - 1)
        lift = np.maximum(LEAST_RISE * alone - rise, 0)
        return fall + lift, rise + lift


def _typical(rows: Array) -> Array:
    """Each column's size at the rows that make up most of its sum."""
    return np.asarray(np.einsum("ij,ij->j", rows, rows, dtype=np.float64) / (column_sums(rows) + TINY))


def _narrow(numbers: Array) -> Array:
    return np.minimum(numbers, 1e30).astype(np.float32)
