"""Which sums of a later period differ from the earlier periods' by more than they ordinarily do.

Rules:
- Each label is compared over the slots that both sides observed.
- What the other labels share is its shift. It is judged against that, but must itself have moved.
- Its variation begins as counting noise. It is widened until it covers how unevenly its days have changed,
  how its earlier weeks differ, and how the labels of like size differ now.
- Of a few labels, several may truly have changed. Their differences count only if most are far apart, and
  where earlier weeks tell better, only up to half of their shift.
- A fall must exceed what may have been lost, and a rise what may have been found. Either must also exceed
  what one very busy card can have made.
- Where the fit has left the cards out, a move that one could make must also stand out from their `tail`.
- Under four earlier periods cannot show how much periods differ, so a usual spread is then added.
"""

from dataclasses import dataclass, replace
from statistics import median_low
from typing import NamedTuple

import numpy as np

from elastic_cp.client.changes.variation import (
    PRIOR_FREEDOM,
    TELLING,
    TINY,
    Variation,
    deviates,
    least_score,
    median_of,
    moderated,
    pooled,
)
from elastic_cp.client.changes.weeks import Weeks
from elastic_cp.model.block import Array

CLOSED = 1 / 8
"""A label with less than this part of its usual count is shut, and says nothing of the others."""
LEAST_VOTERS, MANY_LABELS, ENOUGH_WEEKS = 3, 10, 4
USUAL_SPREAD, WIDE_SPREAD = 0.02, 0.05
"""Of a count from week to week, as shares: what is assumed of any label, and the most that a few can show."""
MOST_OF_A_CARD = 15_000
"""Events a week: one every 40 seconds, day and night."""
MOST_TAIL = 4.0
_FAR, _EVENT, _SURE = 3.0, 6.0, 3.5
"""In standard deviations."""
_MEDIAN_SQUARE, _MOST_OF_KNOWN, _MOST_OF_OVERLAPPING = 0.455, 4, 2
_MOST_OF_COMMON, _LEAST_WORTH = 30, 1e-4
"""Bounds of a label's worth. The second is of a row's, for an input that repeats the earlier one exactly."""


class Pair(NamedTuple):
    """Two sides' sums over what both observed."""

    after: Array
    before: Array
    """On the later side's slots."""
    times: Array
    """Of how many such counts `before` is the mean."""
    weeks: Array
    """How many weeks `after` spans. 0 where nothing is compared."""

    def deviates(self, level: Array | float = 1.0, margin: Array | float = 0.0) -> Array:
        """With `before` multiplied by `level`."""
        return deviates(self.after, self.before * level, self.times / level, margin)

    def sizes(self, level: Array | float = 1.0) -> Array:
        return np.asarray((self.after + self.before * level) / 2 / np.maximum(self.weeks, 1))


class Shift(NamedTuple):
    """What the labels of each group were multiplied by together."""

    level: Array
    others: Array
    """By label, the same without itself."""
    weights: Array
    """Of each label's ratio in it."""
    is_open: Array
    """The labels that have counts, and are not shut."""
    dispersion: Array
    """A first guess."""

    def blur(self, pair: Pair, dispersion: Array) -> Array:
        """By how much the noise of `others` multiplies each label's variance."""
        own = dispersion / (pair.after + pair.before * self.level + 1)
        rest, parts = self.weights.sum(axis=0) - self.weights, self.weights**2 * own
        return np.asarray(1 + (parts.sum(axis=0) - parts).clip(0) / (rest + 1e-6) ** 2 / own)

    def squares(self, pair: Pair) -> Array:
        return np.asarray(pair.deviates(self.others) ** 2 / self.blur(pair, self.dispersion))


@dataclass(frozen=True)
class Verdict:
    """Its arrays are (labels, groups)."""

    pair: Pair
    """In events."""
    worth: Array
    level: Array
    others: Array
    """The shift of each group, and the same without each label."""
    variation: Variation
    score: Array
    """Standard deviations above the shift. It is 0 unless the count itself has moved that way."""
    relative: Array
    """The same, whatever the count itself has done."""
    blur: Array
    assumed: Array | float
    tail: float
    rise: Array
    fall: Array
    """What the scores allow for beside the `variation`. See `Shift.blur`, `_assumed`, `tail_of`, `Slack`."""

    @property
    def after(self) -> Array:
        return np.asarray(self.pair.after * self.worth)

    @property
    def before(self) -> Array:
        return np.asarray(self.pair.before * self.worth)

    def of_totals(self) -> Variation:
        """As (groups, 1): what each group's total has from those of its labels that have not moved."""
        sizes = self.pair.sizes() * self.worth**2 * (np.abs(self.score) < _FAR) + TINY
        parts = sizes / sizes.sum(axis=0)
        # Their dispersions come from one pool, and so err together.
        dispersion, error = self.variation.dispersion * parts, self.variation.doubt**0.5 * parts
        return Variation(dispersion.sum(axis=0)[:, None], error.sum(axis=0)[:, None] ** 2)

    def are_shared(self, after: Array, before: Array) -> Array:
        """By group, whether the shift makes half of this change in the total, whichever label is left out."""
        sign, rest = np.sign(after - before), [each.sum(axis=0) - each for each in self.pair[:2]]
        has_moved = sign * deviates(rest[0], rest[1], self.pair.times) >= 2
        is_half = sign * (self.others - 1) * before >= np.abs(after - before) / 2
        return np.asarray((has_moved & (is_half | (before == 0))).all(axis=0))

    def listed(self, chance: float) -> Array:
        """Where nothing has changed, anything is listed with at most this chance."""
        return np.asarray(np.abs(self.score) >= self._least_score(chance))

    def least_moves(self, chance: float) -> Array:
        """What a count must move by to be `listed` half the time, and then nine times in ten."""
        score, dispersion = self._least_score(chance), self.variation.dispersion
        noise = np.sqrt(self.pair.before * (1 + 1 / self.pair.times) * self.blur)
        measured = noise * self.variation.t(score) * np.sqrt(dispersion)
        of_a_card = np.minimum(measured * self.tail, MOST_OF_A_CARD * self.pair.weeks)
        bar = np.max([measured, of_a_card, noise * score * np.sqrt(dispersion + self.assumed)], axis=0)
        # The shift may run the other way, and a count that has risen varies more.
        sure = bar + _SURE * noise * np.sqrt(dispersion + self.assumed)
        sure += np.abs(self.others - 1) * self.pair.before
        sure *= np.sqrt(1 + sure / (self.pair.before + 1))
        return np.asarray((np.stack([bar, sure]) + self.fall) * self.worth)

    def _least_score(self, chance: float) -> float:
        return least_score(chance / max(1, int(np.count_nonzero(self.pair.after + self.pair.before))))


def judge(
    weeks: Weeks,
    *,
    has_shift: bool = True,
    least: Variation | None = None,
    of_weeks: bool = False,
    overlap: bool = False,
    tail: float = 1.0,
) -> Verdict:
    """`least` is what is known of the variation beforehand. Labels that differ far more have changed.

    Counts `of_weeks` also vary by what lasts a whole week, which their days cannot show.
    Labels that `overlap` share each change, so that many move at once. With enough weeks, that is no noise.
    """
    worth = np.ones((1, 1)) if weeks.worth is None else weeks.worth
    sums, exposure = weeks.events(), weeks.exposure
    sides = Weeks(sums, exposure).sides()
    pair = _pair(*sides)
    shift = _shift(pair, has_shift)
    sizes, voters = pair.sizes(shift.others), np.count_nonzero(shift.is_open)
    variation, has_weeks = Variation(np.ones(sizes.shape), np.zeros(sizes.shape)), len(sums) > ENOUGH_WEEKS
    if sums.shape[-1] > 2 and (voters < MANY_LABELS or not has_weeks):
        # Where the weeks before can tell, a holiday in this one is not taken for noise.
        days = Weeks(sums[1:], exposure[1:]).sides() if has_weeks else sides
        variation = variation.at_least(*moderated(*_of_days(days, has_shift), sizes, sizes))
    if len(sums) > 2:
        squares, freedom = _of_weeks(sums[1:], exposure[1:], has_shift)
        usual = pair.before / np.maximum(pair.weeks, 1)
        if of_weeks:
            freedom = freedom * ~_has_switched(_pair(sums[0], exposure[0], sums[1], exposure[1]))
        variation = variation.at_least(*moderated(squares, freedom, usual, sizes))
    if least:
        variation = variation.at_least(least.dispersion, least.freedom)
    dispersion, freedom = _of_labels(pair, shift, variation.dispersion, has_weeks)
    if overlap and has_weeks:
        dispersion = np.minimum(dispersion, _MOST_OF_OVERLAPPING * variation.dispersion)
    elif least and has_shift:
        dispersion = np.minimum(dispersion, _MOST_OF_KNOWN * variation.dispersion)
        freedom = np.array(PRIOR_FREEDOM[1])
    variation = variation.at_least(dispersion, freedom)
    assumed = _assumed(pair, shift, sizes, len(sums) - 1) if of_weeks and not has_weeks else 0.0
    rise, fall = weeks.rise.of(pair.before * worth) / worth, weeks.fall.of(pair.after * worth) / worth

    def score(level: Array | float, blur: Array | float) -> Array:
        gap = pair.after - pair.before * level
        slack = np.minimum(np.abs(gap), np.where(gap < 0, fall, rise))
        found = pair._replace(after=pair.after - np.sign(gap) * slack).deviates(level, 0.5)
        may_be_a_card = shift.is_open & (pair.before > 0) & (np.abs(gap) < MOST_OF_A_CARD * pair.weeks)
        scores = variation.score(found / np.sqrt(variation.dispersion * blur) / tail**may_be_a_card)
        most = np.abs(found) / np.sqrt((variation.dispersion + assumed) * blur)
        return np.asarray(scores.clip(-most, most))

    blur = shift.blur(pair, variation.dispersion)
    relative, plain = score(shift.others, blur), score(1.0, 1.0)
    both = relative * (plain * np.sign(relative) >= _FAR)
    return Verdict(
        pair, worth, shift.level, shift.others, variation, both, relative, blur, assumed, tail, rise, fall
    )


def judge_totals(weeks: Weeks, labels: Verdict, *, of_weeks: bool = False, tail: float = 1.0) -> Verdict:
    """Of all labels together. The groups become labels."""
    together = weeks.summed(1).shaped(lambda cells: cells.swapaxes(1, 2))
    sizes = labels.pair.sizes() * labels.worth + TINY
    worth = np.average(labels.worth * np.ones(sizes.shape), axis=0, weights=sizes)[:, None]
    slack = (own.in_total(worth.min()) for own in (weeks.rise, weeks.fall))
    whole = Weeks(together.sums / worth[..., None], together.exposure, None, *slack)
    found = judge(whole, has_shift=False, least=labels.of_totals(), of_weeks=of_weeks, tail=tail)
    return replace(found, worth=worth)


def tail_of(weeks: Weeks) -> float:
    """By what factor the rarest moves of an ordinary week exceed those of normal noise, as busy cards' do.

    Enough weeks show it. It is then the middle week's, so that no single event counts.
    """
    sums, exposure = weeks.events(), weeks.exposure
    if len(sums) > ENOUGH_WEEKS:
        steps = zip(sums[1:], exposure[1:], sums[2:], exposure[2:], strict=False)
        # Normal noise gives up to 1.1, and one week in twenty reaches about twice as far beyond that.
        tail = 1 + 2 * (median_low(_tail_of_a_step(_pair(*sides)) for sides in steps) - 1.1)
    else:
        tail = _tail_beyond_days(Weeks(sums, exposure).sides())
    return float(np.clip(tail, 1, MOST_TAIL))


def _tail_of_a_step(pair: Pair) -> float:
    """From one week to the next, at the label that has moved furthest, or nearly so among very many."""
    shift, sizes = _shift(pair, True), pair.sizes()
    if (voters := np.count_nonzero(shift.is_open)) < MANY_LABELS:
        return 1.0
    squares, rank = shift.squares(pair), 1 + voters // 250
    ratios = (squares / pooled(squares, 1.0 * shift.is_open, sizes).at(sizes)[0])[shift.is_open]
    return float(np.sqrt(np.sort(ratios)[-rank]) / least_score((rank - 0.3) / voters))


def _tail_beyond_days(sides: tuple[Array, ...]) -> float:
    """Cards come and go, so they move many labels either way, and by more than those labels' days explain.

    A true fall that is uneven also leaves some labels above the shift, but it raises none.
    """
    shift = _shift(pair := _pair(*sides), True)
    if (voters := np.count_nonzero(shift.is_open)) < MANY_LABELS:
        return 1.0
    sizes, rank = pair.sizes(shift.others), max(LEAST_VOTERS, int(voters) // 20)
    of_days = moderated(*_of_days(sides, True), sizes, sizes)[0].clip(1) if sides[0].shape[-1] > 2 else 1.0
    both = np.stack([pair.deviates(shift.others), pair.deviates()]) / np.sqrt(of_days)
    moves = np.sort(both[:, shift.is_open])
    either_way = np.clip(np.min([-moves[:, rank - 1], moves[:, -rank]]), 0, None)
    return float((either_way / least_score(2 * (rank - 0.3) / voters)) ** 2 - 1)


def _pair(after: Array, exposure: Array, earlier: Array, seen: Array) -> Pair:
    """The last axis is summed."""
    scales = np.divide(
        exposure, seen, out=np.zeros(np.broadcast_shapes(exposure.shape, seen.shape)), where=seen > 0
    )
    before, slots = (earlier * scales).sum(axis=-1).clip(0), np.count_nonzero(scales, axis=-1).clip(1)
    weighed = np.abs(earlier) + 1e-9
    times = ((weighed * scales).sum(axis=-1) + TINY) / ((weighed * scales**2).sum(axis=-1) + TINY)
    weeks = np.broadcast_to((exposure * (scales > 0)).sum(axis=-1) / slots, before.shape)
    return Pair((after * (scales > 0)).sum(axis=-1).clip(0), before, times, weeks)


def _shift(pair: Pair, has_shift: bool) -> Shift:
    """It is that of the labels near the median one, so that no busy label makes its own."""
    has_counts, one = pair.after + pair.before > 0, np.ones(())

    def are_open(level: Array) -> Array:
        usual = pair.before * level
        return np.asarray(has_counts & ((pair.after > CLOSED * usual) | (usual < TELLING)))

    if not has_shift or len(pair.after) < 2:
        return Shift(np.ones(pair.after.shape[1:]), one, np.zeros(pair.after.shape), are_open(one), one)
    is_open = are_open(np.minimum(1, 2 * (pair.after.sum(axis=0) + 0.5) / (pair.before.sum(axis=0) + 0.5)))
    votes = is_open & (pair.before >= TELLING)
    level = _median_level(pair, is_open, votes)
    squares, sizes = pair.deviates(level) ** 2, pair.sizes(level)
    if (voters := np.count_nonzero(is_open)) >= MANY_LABELS:
        dispersion = pooled(squares, 1.0 * is_open, sizes).at(sizes)[0]
    else:
        dispersion = np.maximum(np.sort(squares[is_open])[voters // 2], 1) if voters else one
    is_near = is_open & (squares <= _FAR**2 * dispersion)
    have_stayed = is_open & ~is_near & (pair.deviates() ** 2 <= _FAR**2 * dispersion)
    is_shared = 4 * (have_stayed & votes).sum(axis=0) < votes.sum(axis=0)
    is_voted = (votes.sum(axis=0) >= LEAST_VOTERS) & is_near.any(axis=0)
    is_near = np.where(is_voted, np.where(is_shared, is_near, have_stayed), is_open)
    after, before = (each * is_near / dispersion for each in pair[:2])
    level = (after.sum(axis=0) + 0.5) / (before.sum(axis=0) + 0.5)
    others = (after.sum(axis=0) - after + 0.5) / (before.sum(axis=0) - before + 0.5)
    return Shift(level, others, before, are_open(others), dispersion)


def _median_level(pair: Pair, is_open: Array, votes: Array) -> Array:
    ratios = np.where(votes, pair.after / np.maximum(pair.before, TINY), np.nan)
    medians = median_of(ratios, 0)[0]
    after, before = ((each * is_open).sum(axis=0) + 0.5 for each in pair[:2])
    return np.asarray(np.where(votes.sum(axis=0) >= LEAST_VOTERS, medians, after / before).clip(1e-9))


def _of_labels(pair: Pair, shift: Shift, known: Array, has_weeks: bool) -> tuple[Array, Array]:
    """A dispersion and its degrees of freedom, from how the labels differ now. So much is `known` already."""
    squares, sizes = pair.deviates(shift.others) ** 2 / shift.blur(pair, known), pair.sizes(shift.others)
    if (voters := np.count_nonzero(shift.is_open)) >= MANY_LABELS:
        scale = known if has_weeks else 1.0
        factor, freedom = pooled(squares / scale, 1.0 * shift.is_open, sizes, may_grow=not has_weeks).at(
            sizes
        )
        return scale * factor, np.minimum(freedom, PRIOR_FREEDOM[1])
    if (
        voters < LEAST_VOTERS
        or (typical := np.sort((squares / known)[shift.is_open])[(voters - 1) // 2]) <= 1
    ):
        return known, np.zeros(())
    more = (typical / _MEDIAN_SQUARE - 1) * np.median(known[shift.is_open])
    more = more * np.maximum(sizes / np.median(sizes[shift.is_open]), 1)
    if has_weeks:
        return known + np.minimum(more, sizes * (np.log(shift.level) / 2) ** 2), np.array(PRIOR_FREEDOM[1])
    return known + more, np.array(voters + 1)


def _assumed(pair: Pair, shift: Shift, sizes: Array, earlier: int) -> Array:
    """The dispersion that is added where so few `earlier` weeks cannot show how much weeks differ."""
    spread, voters = USUAL_SPREAD / earlier**0.5, np.count_nonzero(shift.is_open)
    if LEAST_VOTERS <= voters < MANY_LABELS:
        shares = (pair.deviates(shift.others) ** 2 - 1).clip(0) / (sizes + TINY)
        typical = np.sort(shares[shift.is_open])[(voters - 1) // 2] / _MEDIAN_SQUARE
        spread = min((spread**2 + typical) ** 0.5, WIDE_SPREAD)
    return np.asarray(spread**2 * sizes)


def _has_switched(step: Pair) -> Array:
    """Whether a label has shut or opened since the week before. Its own past is then no noise."""
    low, high = np.minimum(step.after, step.before), np.maximum(step.after, step.before)
    return np.asarray((low <= CLOSED * high) & (high >= TELLING))


def _of_weeks(sums: Array, exposure: Array, has_shift: bool) -> tuple[Array, Array]:
    """Each label's mean square, and its degrees of freedom, from each earlier period against the others."""
    whole, seen = sums.sum(axis=0), exposure.sum(axis=0)
    squares, count = np.zeros((2, *sums.shape[1:3]))
    for own, its in zip(sums, exposure, strict=True):
        pair = _pair(own, its, whole - own, seen - its)
        squares += _shift(pair, has_shift).squares(pair)
        count += pair.after + pair.before > 0
    return squares / count.clip(1), (count - 1).clip(0)


def _of_days(sides: tuple[Array, ...], has_shift: bool) -> tuple[Array, Array]:
    """The same from how unevenly its slots have changed. One that is far off is an event, and is left out."""
    shape = sides[0].shape
    slots = _pair(*(np.broadcast_to(each, shape)[..., None] for each in sides))
    flat = Pair(*(each.reshape(len(each), -1) for each in slots))
    shift = _shift(flat, has_shift)
    level, blur = (
        np.broadcast_to(each, flat.after.shape).reshape(shape)
        for each in (shift.others, shift.blur(flat, shift.dispersion))
    )
    slots = slots._replace(before=slots.before * level, times=slots.times / level)
    is_kept = shift.is_open.reshape(shape)
    with np.errstate(all="ignore"):  # Of a label without counts.
        ratios = np.where(is_kept & (slots.before >= TELLING), slots.after / slots.before, np.nan)
        own = median_of(ratios, -1)
        for _ in range(2):
            after, before = ((each * is_kept).sum(axis=-1, keepdims=True) + 0.5 for each in slots[:2])
            squares = slots.deviates(np.where(own > 0, own, after / before)) ** 2 / blur
            typical = median_of(np.where(is_kept, squares, np.nan), -1)
            is_kept, own = is_kept & (squares <= _EVENT**2 * np.maximum(typical / _MEDIAN_SQUARE, 1)), own * 0
    freedom = (is_kept.sum(axis=-1) - 1.0).clip(0)
    return (squares * is_kept).sum(axis=-1) / freedom.clip(1), freedom


def with_true_worth(weeks: Weeks) -> Weeks:
    """Rows that are sums already vary far less than single amounts of their size would. The slots tell."""
    if weeks.worth is None:
        return weeks
    slots = _pair(*(each[..., None] for each in weeks.sides()))
    slots = Pair(*(each.reshape(len(each), -1) for each in slots))
    has_both = (slots.after > 0) & (slots.before > 0)
    if np.count_nonzero(has_both) < TELLING:
        return weeks
    after, before = ((each * has_both).sum(axis=1, keepdims=True) + TINY for each in slots[:2])
    squares = slots.deviates(after / before) ** 2
    if np.median((squares / weeks.worth)[has_both]) > _MEDIAN_SQUARE / 4:
        return weeks
    own = (squares * has_both).sum(axis=1) / (has_both.sum(axis=1) - 1).clip(1)
    common = np.median(squares[has_both]) / _MEDIAN_SQUARE
    worth = own.clip(common, _MOST_OF_COMMON * common)[:, None]
    return replace(weeks, worth=worth.clip(_LEAST_WORTH * weeks.worth, weeks.worth))
