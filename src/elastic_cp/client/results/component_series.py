"""Each component of the first of several results, followed through the others.

Rules:
- Its counts are those that each period observed, divided among the first result's patterns.
- Similarities are means of the modes' cosines. The riders and dates, which are new in every period, do not
  count. Nor does a mode in which a result has none of the first's labels, as numbered days.
- Labels that either of two results did not observe, or that `strip` withheld, do not count in their cosine.
- Numbers that have moved on, in a mode named for days or longer periods, are compared where they overlap.
- A result that was warm-started from one in the series keeps that one's numbers, however far a component has
  moved. Any other is matched with the first, one to one, the most alike pair first.
"""

from collections.abc import Sequence
from dataclasses import dataclass, replace

import numpy as np
import pyarrow as pa

from elastic_cp.client.changes.comparison import Comparison
from elastic_cp.client.changes.period import CannotTell
from elastic_cp.client.results.counts import (
    COMPONENT,
    Counted,
    counted_against,
    ends_of,
    observed_by,
    require_read_alike,
)
from elastic_cp.client.results.division import Patterns
from elastic_cp.client.results.folder import ResultFolder
from elastic_cp.client.results.gaps import gaps
from elastic_cp.client.results.hidden import hidden_modes
from elastic_cp.client.results.kept_sums import respelled
from elastic_cp.client.results.modes import is_of_dates
from elastic_cp.client.results.observed import UNOBSERVED, doubts_of, own_doubts_at
from elastic_cp.client.results.patterns import own_patterns
from elastic_cp.client.results.people import riders_of
from elastic_cp.client.results.readings import differences, reading_of, unchecked
from elastic_cp.client.results.sides import OF_PERIODS
from elastic_cp.client.results.similarity import cosines
from elastic_cp.client.results.withheld import may_be_withheld, sizes_of
from elastic_cp.errors import InputError
from elastic_cp.model.block import Array
from elastic_cp.model.search.likeness import paired
from elastic_cp.tensor.labelling.subjects import is_among
from elastic_cp.tensor.lookup import ABSENT, rows_among

LEAST_COVERED = 0.95
"""Of a component's usual count. With less, its weight would show as a fall what was only not observed."""


@dataclass(frozen=True)
class Sizes:
    """A period's counts in the first result's patterns."""

    weights: Array
    """NaN where too little was observed."""
    shares: Array
    compared: Comparison | None
    """With the first period. None for that one."""
    drifted: Array


@dataclass(frozen=True)
class Stage:
    """One result. Each array has an entry for each of the first result's components."""

    result: ResultFolder
    numbers: Array
    """Its own component, or ABSENT where it has too few."""
    cosines: dict[str, Array]
    sizes: Sizes | str
    """Or why they cannot be told."""

    @property
    def similarities(self) -> Array:
        return np.asarray(np.mean(list(self.cosines.values()), axis=0).round(4))


def followed(results: Sequence[ResultFolder]) -> list[Stage]:
    first, modes, stages = results[0], _compared_modes(results), list[Stage]()
    for result in results:
        found = {mode: _cosines(first, result, mode) for mode in modes}
        numbers = _kept_numbers(result, stages) if stages else np.arange(first.rank)
        if numbers is None:
            numbers = _matched(np.mean(list(found.values()), axis=0))
        own = {mode: each[np.arange(first.rank), numbers] for mode, each in found.items()}
        stages.append(Stage(result, numbers, own, ""))
    return [replace(stage, sizes=sizes) for stage, sizes in zip(stages, _sizes(stages), strict=True)]


def _sizes(stages: Sequence[Stage]) -> list[Sizes | str]:
    first, found = stages[0].result, list[Sizes | str]()
    start: Sizes | str = "no later result can be compared with it"
    alike = {first.summary.identity}  # And those whose warm starts have compared the lists.
    for stage in stages[1:]:
        result = stage.result
        readings, origin = [reading_of(each.summary) for each in (first, result)], result.summary.warm_start
        if (
            origin
            and (origin.job, origin.version) in alike
            and not origin.read_differently + origin.unchecked
        ):
            alike.add(result.summary.identity)
        try:
            counted = _against(first, result)
            if result.summary.identity not in alike:
                require_read_alike(counted, differences(*readings), unchecked(*readings))
            compared, covered = counted.compared(COMPONENT, len(stages) - 1), counted.divided.covered
            found.append(_with_shares(counted, covered, compared, _drifted(counted, stage)))
            if isinstance(start, str):
                start = _of_first(first, covered)
        except CannotTell as why:
            found.append(str(why))
    return [start, *found]


def _against(first: ResultFolder, result: ResultFolder) -> Counted:
    later = observed_by(result)
    later = later._replace(sums=respelled(later.sums, observed_by(first).sums))
    since, until = ends_of(result.summary, later.period) if later.period.dates else (None, None)
    return counted_against(first, later, since, until, result.summary)


def _drifted(counted: Counted, stage: Stage) -> Array:
    """Only the later fit tells whose the counts are that lie outside the first patterns."""
    if not stage.result.summary.has_counts:
        return counted.divided.is_changed
    own = own_patterns(stage.result, counted.sides.sums.labels, bool(counted.sides.since))
    rows = {axis: each[:, stage.numbers] for axis, each in own.rows.items()}
    later = Patterns(
        own.weights[stage.numbers] * (stage.numbers != ABSENT), own.times[..., stage.numbers], rows
    )
    return replace(counted, patterns=[*counted.patterns, later]).divided.is_changed


def _of_first(first: ResultFolder, covered_beside_next: Array) -> Sizes:
    """A weekday or a label that it lacks altogether shows only beside another period."""
    counted, own = _against(first, first), observed_by(first)
    divided, ends = counted.divided, (counted.sides.since, counted.sides.until)
    has_gaps = any(table.unknown is not None and table.unknown.any() for table in own.sums.tables)
    has_gaps |= bool(ends[0] and ends[1] and len(own.period.dates) <= (ends[1] - ends[0]).days)
    covered = np.minimum(divided.covered, covered_beside_next if has_gaps else 1)
    return _with_shares(counted, covered, None, divided.is_changed)


def _with_shares(counted: Counted, covered: Array, compared: Comparison | None, drifted: Array) -> Sizes:
    """A weight has all that the period observed, also in cells that the comparison leaves out."""
    divided = replace(counted, sides=counted.sides.as_observed()).divided
    counts = divided.sums[:, counted.sides.weeks == 0].sum(axis=1)
    weights = np.where(covered >= LEAST_COVERED, counts, np.nan)
    return Sizes(weights, weights / ((counts.sum() + divided.unexplained) or 1), compared, drifted)


def _cosines(first: ResultFolder, result: ResultFolder, mode: str) -> Array:
    labels, later = first.labels(mode), result.labels(mode)
    before, now = (
        one.matrix(mode) * _are_compared(one, other, mode)[:, None]
        for one, other in ((first, result), (result, first))
    )
    if is_among(mode, OF_PERIODS) and _has_moved_on(labels, later):
        before = before * (rows_among(labels, later) != ABSENT)[:, None]
        now = now * (rows_among(later, labels) != ABSENT)[:, None]
    return cosines(labels, before, later, now)


def _has_moved_on(first: pa.Array, later: pa.Array) -> bool:
    """Whether both are runs of numbers, whose two ends have moved the same way."""
    if not all(pa.types.is_integer(own.type) for own in (first, later)):
        return False
    old, new = (set(own.to_pylist()) for own in (first, later))
    both, gone, come = old & new, old - new, new - old
    if not (both and gone and come):
        return False
    low, high = sorted((gone, come), key=min)
    return bool(max(low) < min(both) and max(both) < min(high))


def _are_compared(result: ResultFolder, other: ResultFolder, mode: str) -> Array:
    labels, sizes = result.labels(mode), sizes_of(result.matrix(mode), result.weights)
    is_withheld = may_be_withheld(other.summary, mode, other.labels(mode), labels, sizes)
    doubts = np.maximum(*(own_doubts_at(each, mode, labels) for each in (result, other)))
    return np.asarray((doubts < UNOBSERVED) & ~is_withheld)


def caveats(stages: Sequence[Stage], names: Sequence[str]) -> list[str]:
    """What keeps the results with these names from being compared in full."""
    notes, unknown = [], dict[str, list[str]]()
    served = np.any([own for stage in stages if (own := stage.result.summary.weekdays)], axis=0)
    for name, stage in zip(names, stages, strict=True):
        result = stage.result
        weekdays = [count or not served[day] for day, count in enumerate(result.summary.weekdays)]
        if lacking := gaps(result, doubts_of(result), weekdays, hidden_modes(result)):
            notes.append(f"{name} did not observe {', '.join(lacking)}, so that is not compared")
        if isinstance(stage.sizes, str):
            unknown.setdefault(stage.sizes, []).extend([name] * (stage is not stages[0]))
            continue
        days, first_days = (sum(each.summary.weekdays) for each in (result, stages[0].result))
        if stage.sizes.compared and stage.sizes.compared.after_dates and days != first_days:
            notes.append(
                f"{name} has {days:,} days where the first has {first_days:,}, and weights sum over those"
            )
    return notes + [
        f"the counts of {', '.join(own)} cannot be told: {why}" for why, own in unknown.items() if own
    ]


def _compared_modes(results: Sequence[ResultFolder]) -> list[str]:
    first = results[0]
    for result in results:
        if set(result.modes) != set(first.modes):
            raise InputError(
                f"{result.location} has the modes {', '.join(result.modes)}, "
                f"but {first.location} has {', '.join(first.modes)}"
            )
        if result.summary.loss_name != first.summary.loss_name:
            raise InputError(
                f"{result.location} has the {result.summary.loss_name} loss, "
                f"but {first.location} has {first.summary.loss_name}"
            )
    riders = riders_of(first)
    held = [mode for mode in first.modes if all(mode in result.exported_modes for result in results)]
    lasting = [mode for mode in held if mode not in riders and not is_of_dates(first, mode)]
    if not (modes := [mode for mode in lasting if _keeps_a_label(results, mode)]):
        raise InputError(
            "the results share no labels but riders and dates, so their patterns cannot be compared"
        )
    return modes


def _keeps_a_label(results: Sequence[ResultFolder], mode: str) -> bool:
    first = results[0].labels(mode)
    return all((rows_among(later.labels(mode), first) != ABSENT).any() for later in results[1:])


def _kept_numbers(result: ResultFolder, earlier: Sequence[Stage]) -> Array | None:
    origin = result.summary.warm_start
    for stage in earlier:
        if origin and stage.result.summary.identity == (origin.job, origin.version):
            return stage.numbers if stage.result.rank == result.rank else None
    return None


def _matched(likeness: Array) -> Array:
    (first_rank, rank), size = likeness.shape, max(likeness.shape)
    numbers = paired(np.pad(1 + likeness, [(0, size - first_rank), (0, size - rank)]))[0][:first_rank]
    return np.where(numbers < rank, numbers, ABSENT)
