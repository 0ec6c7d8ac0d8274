"""A comparison by a mode's labels or their groups, as it may be shown. `changes` and the pages ask here.

Rules:
- Everything is summed and compared first. What may not be shown then becomes one row, the rest.
- A row needs ten riders on each side on which it has a count. So does the rest, which the total would give
  away: the least busy rows join it until it has them.
- A fit counts a label's riders over its whole period, and the most that any nine have there. That speaks
  for a side which has all of those rows, or more than those nine.
- Days for which nobody has recorded that need more rows than nine riders make, and than the busiest card.
"""

from collections.abc import Callable
from typing import NamedTuple

import numpy as np
import pyarrow as pa

from elastic_cp.client.changes.comparison import Comparison
from elastic_cp.client.results import label_tables
from elastic_cp.client.results.counts import Counted
from elastic_cp.client.results.folder import ResultFolder
from elastic_cp.client.results.hidden import are_shown, is_shown_in_part, were_rare, were_shown
from elastic_cp.client.results.layout import EARLIER, OWN
from elastic_cp.client.results.sides import Sides
from elastic_cp.model.block import Array
from elastic_cp.tensor.days.calendar import DAYS_A_WEEK, day_of
from elastic_cp.tensor.labelling.users import HANDFUL, UNMEASURED, decoded
from elastic_cp.tensor.sums.busiest import LEAST_ROWS_A_WEEK
from elastic_cp.tensor.sums.tables import DAY

RIDERS_ROWS_A_DAY = 4
"""At one label: two trips, each with a way back."""


class Shown(NamedTuple):
    compared: Comparison
    is_shown: Array
    """By its label."""
    changed: Array
    """The rows that are listed and may be named, but whose figures are withheld."""
    has_changed: bool = False
    """Whether there are such rows, also if their names are withheld."""
    note: str | None = None
    """What is withheld."""
    is_whole: bool = True
    """False for a stripped copy that lacks some labels' sums, so that the rest has no figures."""

    @staticmethod
    def in_full(compared: Comparison) -> "Shown":
        return Shown(compared, np.ones(len(compared.labels), bool), np.zeros(0, int))


class _Side(NamedTuple):
    """What tells how many riders each label has on one side."""

    sums: Array
    """(labels, days), in rows."""
    is_counted: Array
    """Whether a fit has counted ten."""
    is_open: Array
    """(labels, days): where no fit has found fewer, or bounded what nine have."""
    busiest: Array

    def may_show(self, groups: Array) -> Array:
        """By group, which are numbered from 0."""

        def summed(values: Array) -> Array:
            totals = np.zeros((groups.max() + 1, *values.shape[1:]))
            np.add.at(totals, groups, values)
            return totals

        whole, days = summed(self.sums).sum(axis=1), summed(self.sums * self.is_open)
        card, weeks = summed(self.busiest), max(1, self.sums.shape[1] / DAYS_A_WEEK)
        has_a_crowd = days.max(axis=1, initial=0) > (HANDFUL - 1) * RIDERS_ROWS_A_DAY
        is_beyond_a_handful = whole > (HANDFUL - 1) * np.maximum(card, LEAST_ROWS_A_WEEK * weeks)
        has_ten = (summed(self.is_counted) > 0) | (has_a_crowd & (days.sum(axis=1) > card))
        return np.asarray((whole == 0) | has_ten | is_beyond_a_handful)


def shown_by(
    result: ResultFolder,
    found: Counted,
    mode: str,
    groups_of: Callable[[pa.Array, Array], Array] | None = None,
) -> Shown:
    """`groups_of` is given the labels, and which of them must have a group. An empty one is none."""
    labels = found.sides.sums.labels[mode].as_text().to_arrow()
    is_named, groups = are_shown(result, mode, labels), np.arange(len(labels))
    if groups_of:
        names, groups = np.unique(groups_of(labels, is_named), return_inverse=True)
        compared, may_be_named = found.grouped(mode, names.tolist(), groups), names != ""
    else:
        compared, may_be_named = found.compared(mode), is_named
    is_nameable = may_be_named if groups_of else were_shown(result, mode, labels)
    is_shown = is_nameable.copy()
    sides = _sides(result, found.sides, mode, is_named) if is_shown_in_part(result, mode) else []
    for side in sides:
        is_shown &= side.may_show(groups)
    few = np.count_nonzero(~is_shown)
    for _ in sides:  # What covers one side may have a count on the other.
        for side, counts in zip(sides, (compared.after, compared.before), strict=True):
            if not side.may_show(is_shown[groups].astype(int))[0]:
                order = np.lexsort((counts, compared.listed))
                is_shown[order[(is_shown & (counts > 0))[order]][:1]] = False
    has_changed, is_whole = compared.listed & may_be_named & ~is_shown, mode not in found.sides.sums.withheld
    changed = np.flatnonzero(has_changed & is_nameable)
    covers = np.count_nonzero(~is_shown) - few
    notes = [
        f"{few:,} of the {'groups' if groups_of else 'labels'} of {mode}, which hold long numbers or are not "
        f"known to have {HANDFUL} riders on each side" * bool(few),
        f"{covers} more, which would give their counts away" * bool(covers),
        "the labels that strip withheld" * (not is_whole),
    ]
    note = ", and ".join(filter(None, notes)) or None
    return Shown(compared, is_shown, changed, bool(has_changed.any()), note, is_whole)


def _sides(result: ResultFolder, sides: Sides, mode: str, is_named: Array) -> list[_Side]:
    """The later and the earlier."""
    labels, origin, worth = sides.sums.labels[mode], result.summary.warm_start, result.summary.event_worth
    sums, is_own = sides.summed(mode)[0], np.arange(len(sides.weeks)) < (len(sides.periods[0].dates) or 1)
    is_later, was_rare = sides.weeks == 0, were_rare(result, mode, labels.as_text().to_arrow())
    is_compared = np.isin(sides.slots, sides.slots[is_later]) & np.isin(sides.slots, sides.slots[~is_later])
    first = day_of(origin.dates[0]) if origin and origin.dates else 0
    days = np.array([day_of(day) for own in sides.periods for day in own.dates] or [first] * len(is_own))
    fits = [(_totals(result, OWN, sides, mode, None), is_own, ~is_named)]
    if len(sides.periods) > 1:
        is_its = ~is_own & (days >= first)
        fits.append((_totals(result, EARLIER, sides, mode, first), is_its, ~is_named | was_rare))
    texts = labels.as_text().to_list()
    busiest = [np.array([own.get(mode, {}).get(text, 0.0) for text in texts]) for own in sides.busiest]
    common = label_tables.unpacked(result.summary.common_labels)[mode]
    codes = label_tables.looked_up(labels.as_text().to_arrow(), common)
    is_measured = (codes > UNMEASURED)[:, None] & is_own

    def side(columns: Array) -> _Side:
        is_counted = (sums * (is_measured & columns)).sum(axis=1) > decoded(codes)
        is_rare, card = np.zeros(len(texts), bool), np.zeros(len(texts))
        for (totals, its_columns, has_few), most in zip(fits, busiest, strict=True):
            own = sums[:, columns & its_columns].sum(axis=1)
            is_counted |= ~has_few & (own > 0) & np.isclose(own, totals, rtol=1e-9)
            is_rare |= has_few & (own > 0)
            card += most * (own > 0)
        return _Side(
            sums[:, columns] / worth, is_counted, ~(is_rare[:, None] | is_measured[:, columns]), card / worth
        )

    return [side(is_later & is_compared), side(~is_later & is_compared)]


def _totals(result: ResultFolder, whose: str, sides: Sides, mode: str, first: int | None) -> Array:
    """Of each label in the period whose riders were counted, which begins on the `first` day."""
    sums, labels = result.sums(whose), sides.sums.labels[mode]
    if sums and first and DAY in sums.labels:
        sums = sums.taken(DAY, np.flatnonzero(sums.labels[DAY].values >= first))
    if sums is None or (totals := sums.over(mode)) is None:
        return np.zeros(len(labels))
    return np.asarray(np.append(totals, 0)[labels.as_text().positions_in(sums.labels[mode].as_text())])
