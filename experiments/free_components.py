"""Fits free components beside an earlier result's fixed ones, so that a new pattern is not credited to them.

A free component always finds something, so it is admitted only on these terms:
- It gains in likelihood, where each label may also be quieter or busier in all earlier patterns alike. So
  noise, a closure and a wet day are no patterns.
- The counts that it leaves follow the earlier patterns more closely than before. A Poisson fit matches each
  label's count in each component, so taking away what the earlier period had too can only spoil that match.
- It is unlike every earlier pattern, and no mere part of one: it stands out from them where it lies.

New riders who follow the margins stand out at no label, and gain too little for that. So the margins are
tried as one more fixed pattern, which has no parameters to pay for.

See journal/new-patterns.md.
"""

import math
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from elastic_cp.model.block import Array, Block, run_of_slices
from elastic_cp.model.kernel import Kernel
from elastic_cp.model.search.samples import LEAST_COUNTED
from elastic_cp.model.training.slice_rows import INNER

MOST_PATTERNS = 3
LEAST_SHARE = 0.005
"""Of the counts. Less is a few riders of the sample."""
STEPS, PATIENCE, PROGRESS = 12, 2, 0.1
"""Of EM: the most, and how many may pass without gaining that part of the component's price."""
NATS = 2.0
"""The least that each parameter must gain. Real trips come in parties, and pass one nat by chance."""
NATS_A_COUNT = 0.1
"""And each of its counts. With less, an earlier pattern has only drifted."""
MOST_RISE = 1.25
"""Of a label against the median one. What it has beyond that is left to a new pattern."""
ALIKE = 0.8
"""Bhattacharyya's coefficient. From here on a free component is an earlier one that has changed."""
LEAST_PROMINENCE = 1.0
"""Nats for each count of the earlier patterns in its cells. With less, a part of them has grown."""
PRIOR = 0.5
"""Jeffreys', in mean values: a label that a pattern had no count at is not impossible in it."""
LEAST_MENDED, LEAST_NATS = 0.33, 25.0
"""The part and the amount of the misfit that the margins must take away."""
_TINY = 1e-30


class _Division(NamedTuple):
    """Each field is by mode."""

    levels: list[Array]
    """What each label's row in the earlier patterns is multiplied by."""
    rows: list[Array]
    old: list[Array]
    new: list[Array]
    """Each label's counts in the earlier and in the free components, in mean values."""

    @property
    def is_large(self) -> bool:
        return bool(self.new[0][:, -1].sum() >= LEAST_SHARE * self.old[0].sum())

    @property
    def parameters(self) -> float:
        """Of the last free component: the labels that it has counts at."""
        return sum(float(counts[:, -1].clip(max=1).sum()) for counts in self.new)


def with_new_patterns(
    block: Block, unit: float, rows: Sequence[Array], margins: Sequence[Array], weights: Array, threads: int
) -> list[Array] | None:
    """The earlier `rows` with a column for each new pattern, or else None. A new label's row is NaN."""
    some = run_of_slices(block, 0, int(np.searchsorted(block.starts[:-1], LEAST_COUNTED)))
    kernel, levels = Kernel(some, len(weights), unit, threads=threads), [np.ones(len(own)) for own in rows]
    counts = [np.outer(each, weights) for each in margins]
    for _ in range(1 + PATIENCE * any(np.isnan(own[:, 0]).any() for own in rows)):
        fixed = list(map(_completed, rows, counts))
        without = _Divider(kernel, some, fixed, weights)
        counts = (found := without.divided(levels, [own[:, :0] for own in fixed])).old
    for _ in range(PATIENCE):
        found = without.after(found)
    for rank in range(len(weights) + 1, len(weights) + MOST_PATTERNS + 1):
        beside = _Divider(Kernel(some, rank, unit, threads=threads), some, fixed, weights)
        best = beside.with_one_more(found)
        if best is None or without.loss(found) - beside.loss(best) <= NATS * best.parameters:
            break
        found, without = best, beside
    more = without.prominent_patterns(found) if found.new[0].size else beside.thin_pattern(found)
    return more and [np.column_stack(pair) for pair in zip(fixed, more, strict=True)]


def _completed(rows: Array, counts: Array) -> Array:
    """A pattern has the new labels as far as others have gone, as weeks do, or as all patterns have."""
    is_new, rows, shares = np.isnan(rows[:, 0]), np.nan_to_num(rows), _columns(counts)
    gone, sizes, new = (
        (1 - rows.sum(axis=0)).clip(0),
        _columns(counts.sum(axis=0)),
        shares[is_new].sum(axis=0),
    )
    room = np.minimum(new, gone + max(0.0, (new - gone) @ sizes))
    rows[is_new], rows[~is_new] = (
        _columns(shares[is_new]) * room,
        _columns(rows[~is_new]) * (1 - room).clip(0),
    )
    return _columns(rows)


class _Divider:
    """Divides the counts among the earlier patterns and as many free ones as the kernel has room for."""

    def __init__(self, kernel: Kernel, block: Block, fixed: list[Array], weights: Array) -> None:
        self._kernel, self._entries, self._slices = kernel, len(block.values), len(block.starts) - 1
        self._fixed, self._shares = fixed, weights / weights.sum()
        self._priors = (PRIOR * kernel.unit / (weights + PRIOR * kernel.unit)).astype(np.float32)
        kernel.set_inner(INNER)
        kernel.forget_slices()

    def divided(self, levels: list[Array], free: list[Array]) -> _Division:
        def visit_all() -> None:
            self._kernel.seek(0)
            self._kernel.advance(self._entries)

        rows = [
            np.column_stack([_columns((own + self._priors) * level[:, None]), _columns(more)])
            for own, level, more in zip(self._fixed, levels, free, strict=True)
        ]
        counts, rank = self._kernel.count_in_full(visit_all, rows), len(self._shares)
        old, new = ([each[:, part].copy() for each in counts] for part in (slice(rank), slice(rank, None)))
        return _Division(levels, rows, old, new)

    def after(self, last: _Division) -> _Division:
        """One step of EM."""
        levels = []
        for level, rows, old in zip(last.levels, last.rows, last.old, strict=True):
            seen, expected = old.sum(axis=1), rows[:, : old.shape[1]] @ old.sum(axis=0)
            moved = level * (seen + PRIOR) / (expected + PRIOR)
            order = np.argsort(moved)
            median = moved[order[np.searchsorted(seen[order].cumsum(), seen.sum() / 2)]]
            levels.append(np.minimum(moved / median, MOST_RISE, dtype=np.float32))
        return self.divided(levels, last.new)

    def loss(self, division: _Division) -> float:
        self._kernel.set_shared(division.rows)
        self._kernel.expose_slices_to(division.rows)
        return float(self._kernel.progress_estimate(self._slices).sum())

    def with_one_more(self, start: _Division) -> _Division | None:
        """Begins at the labels that have too much in all patterns together, and failing that, in any."""
        pairs = list(zip(start.old, (own * start.old[0].sum(axis=0) for own in self._fixed), strict=True))
        in_all = [_gap(old.sum(axis=1), usual.sum(axis=1)).clip(0) ** 2 for old, usual in pairs]
        in_some = [(_gap(old, usual).clip(0) ** 2).sum(axis=1) for old, usual in pairs]
        return self._fitted(start, in_all) or self._fitted(start, in_some)

    def prominent_patterns(self, found: _Division) -> list[Array] | None:
        """Without the parts of earlier patterns that have grown alone, whose counts go back to those."""
        kept = [n for n in range(found.new[0].shape[1]) if self._prominence(found, n) >= LEAST_PROMINENCE]
        return [_columns(counts[:, kept]) for counts in found.new] if kept else None

    def thin_pattern(self, start: _Division) -> list[Array] | None:
        """The earlier margins. Today's would explain any wet day."""
        step = self.divided(start.levels, [own @ self._shares[:, None] for own in self._fixed])
        misfit, left = self._misfits(start)[0], self._misfits(step)[0]
        is_mended = misfit - left > max(LEAST_MENDED * misfit, LEAST_NATS)
        return [each[:, -1] for each in step.rows] if is_mended and step.is_large else None

    def _fitted(self, start: _Division, free: list[Array]) -> _Division | None:
        """The step that mends the match most, if that pays."""
        free = [np.column_stack(pair) for pair in zip(start.new, free, strict=True)]
        step = self.divided([each.clip(max=1) for each in start.levels], free)
        best, most, waited, (of_shapes, of_sizes) = None, -math.inf, 0, self._misfits(start)
        for _ in range(STEPS):
            shapes, sizes = self._misfits(step := self.after(step))
            price = _price(start, step, of_shapes, shapes)
            # To take an earlier pattern's place is charged for, and to take its growth earns nothing.
            gain = of_shapes - shapes + min(0.0, of_sizes - sizes) - price
            if gain > most and self._likeness(step) < ALIKE:
                best, most, waited = step, gain, -1 if gain > most + PROGRESS * price else waited
            if (waited := waited + 1) == PATIENCE:
                break
        return best if best and best.is_large and most > 0 else None

    def _prominence(self, found: _Division, number: int) -> float:
        """What a free component gains alone, for each count that the earlier patterns have in its cells."""
        shares = [_columns(counts[:, number]) for counts in found.new]
        covered = [own @ _columns(old) / (own @ own) for own, old in zip(shares, found.old, strict=True)]
        beneath = float(found.old[0].sum(axis=0) @ np.prod(covered, axis=0))

        def loss_beside(column: int) -> float:
            """A repeated column adds nothing, and fills the kernel's rank."""
            columns = [*range(len(self._shares)), *[column] * found.new[0].shape[1]]
            return self.loss(found._replace(rows=[each.take(columns, axis=1) for each in found.rows]))

        return (loss_beside(0) - loss_beside(len(self._shares) + number)) / (beneath + _TINY)

    def _gaps(self, division: _Division) -> list[Array]:
        parts = zip(division.old, self._fixed, division.levels, strict=True)
        return [_gap(old, _columns(own * level[:, None]) * old.sum(axis=0)) for old, own, level in parts]

    def _misfits(self, division: _Division) -> tuple[float, float]:
        """How far the earlier patterns' counts are from those patterns, and their sizes from their shares."""
        sizes = division.old[0].sum(axis=0)
        of_shapes = sum(float(np.square(each).sum()) for each in self._gaps(division))
        return of_shapes, float(np.square(_gap(sizes, self._shares * sizes.sum())).sum())

    def _likeness(self, division: _Division) -> float:
        pairs = zip(division.new, self._fixed, strict=True)
        return float(np.prod([np.sqrt(_columns(new[:, -1])) @ np.sqrt(own) for new, own in pairs], 0).max())


def _price(start: _Division, step: _Division, misfit: float, left: float) -> float:
    """What chance may take off the `misfit`. Any counts take noise along, and a rider's come together."""
    taken = 1 - float(step.old[0].sum() / start.old[0].sum())
    dispersion = 2 * left / (1 + sum(float(old.clip(max=1).sum()) for old in step.old))
    return max(
        NATS * step.parameters + taken * misfit,
        dispersion * step.parameters,
        NATS_A_COUNT * float(step.new[0][:, -1].sum()),
    )


def _gap(counts: Array, expected: Array) -> Array:
    """After Freeman and Tukey: its square is in nats, and stays bounded where nothing was expected."""
    return np.asarray(np.sqrt(2 * (counts + PRIOR)) - np.sqrt(2 * (expected + PRIOR)))


def _columns(rows: Array) -> Array:
    """That sum to 1."""
    return np.asarray((positive := rows + _TINY) / positive.sum(axis=0), np.float32)
