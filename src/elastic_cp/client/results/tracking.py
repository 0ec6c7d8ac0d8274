"""Each component of the first of several results, followed through the others.

Rules:
- Patterns are compared by the mean of their modes' cosines. The riders and dates, which are new in every
  period, do not count. Nor does a mode in which a result has none of the first's labels, as numbered days.
- Labels that either of two results did not observe, or that `strip` withheld, do not count in their cosine.
- Numbers that have moved on, in a mode named for days or longer periods, are compared where they overlap.
- A result that was warm-started from one in the series keeps that one's numbers, however far a component has
  moved. Any other is matched with the first, one to one, the most alike pair first.
"""

import contextlib
from collections.abc import Sequence
from dataclasses import dataclass, replace

import msgspec
import numpy as np
import pyarrow as pa

from elastic_cp.client.results.comparison import LEAST_KEPT, LEAST_SIMILARITY
from elastic_cp.client.results.counted_days import counted_weekdays
from elastic_cp.client.results.first_selves import of_length_one
from elastic_cp.client.results.folder import ResultFolder
from elastic_cp.client.results.gaps import gaps, may_lack_much
from elastic_cp.client.results.hidden import hidden_modes
from elastic_cp.client.results.lookup import ABSENT, rows_among
from elastic_cp.client.results.modes import has_the_dates, is_of_dates, mode_of_days, plural
from elastic_cp.client.results.names import is_among
from elastic_cp.client.results.observed import UNOBSERVED, doubts_of, own_doubts_at, weekdays_at
from elastic_cp.client.results.overlap import LEAST_CHANGE
from elastic_cp.client.results.people import riders_of
from elastic_cp.client.results.periods import dates_tell_length
from elastic_cp.client.results.readings import differences, reading_of, unchecked
from elastic_cp.client.results.strays import without_strays
from elastic_cp.client.results.withheld import may_be_withheld, sizes_of
from elastic_cp.errors import InputError
from elastic_cp.model.block import Array
from elastic_cp.model.search.likeness import paired
from elastic_cp.tensor.days.calendar import DAYS_A_WEEK, day_of, weekdays_of
from elastic_cp.tensor.source import InputOptions


@dataclass(frozen=True)
class Stage:
    """One result. Each array has an entry for each of the first result's components."""

    result: ResultFolder
    numbers: Array
    """Its own component, or ABSENT where it has too few."""
    cosines: dict[str, Array]
    observed: Array
    """The part of the component that lies where this result observed."""
    has_unseen_gaps: bool = False
    """It lacks labels of a mode that some result omits, so nothing tells which components they were in."""

    @property
    def has_sizes(self) -> Array:
        """Otherwise its weight would show as a fall what was only not observed."""
        is_whole = (self.observed > 1 - LEAST_CHANGE) & (not self.has_unseen_gaps)
        return np.asarray((self.numbers != ABSENT) & is_whole)

    @property
    def similarities(self) -> Array:
        return np.asarray(np.mean(list(self.cosines.values()), axis=0).round(4))

    @property
    def weights(self) -> Array:
        return self.result.weights[self.numbers]

    @property
    def shares(self) -> Array:
        return np.asarray(np.abs(self.weights) / (np.abs(self.result.weights).sum() or 1))


def followed(results: Sequence[ResultFolder]) -> list[Stage]:
    first, modes, stages = results[0], _compared_modes(results), list[Stage]()
    patterns = {mode: (first.labels(mode), of_length_one(first.matrix(mode))) for mode in modes}
    omitted = {mode for result in results for mode in result.summary.omitted_modes}
    for result in results:
        cosines = {}
        for mode, (labels, before) in patterns.items():
            rows, now = rows_among(result.labels(mode), labels), of_length_one(result.matrix(mode))
            if is_among(mode, "day date week month quarter year period") and _has_moved_on(
                labels, result.labels(mode)
            ):
                before = before * np.isin(np.arange(len(labels)), rows)[:, None]
                now = now * (rows != ABSENT)[:, None]
            before, now = (
                of_length_one(own * _are_compared(*pair, mode)[:, None])
                for own, pair in ((before, (first, result)), (now, (result, first)))
            )
            cosines[mode] = np.abs(before[rows[rows != ABSENT]].T @ now[rows != ABSENT])
        numbers = _kept_numbers(result, stages) if stages else np.arange(first.rank)
        if numbers is None:
            numbers = _matched(np.mean(list(cosines.values()), axis=0))
        own = {mode: each[np.arange(first.rank), numbers] for mode, each in cosines.items()}
        dark = [mode for mode in omitted if may_lack_much(result, mode)]
        stages.append(
            Stage(result, numbers, own, np.ones(first.rank), bool(dark or result.summary.omitted_gaps))
        )
    return [replace(stage, observed=_observed_parts(stage, stages, modes)) for stage in stages]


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
    return np.asarray(_are_observed((result, other), mode, labels) & ~is_withheld)


def _are_observed(results: Sequence[ResultFolder], mode: str, labels: pa.Array) -> Array:
    return np.asarray(
        np.max([own_doubts_at(result, mode, labels) for result in results], axis=0) < UNOBSERVED
    )


def _observed_parts(stage: Stage, stages: Sequence[Stage], modes: Sequence[str]) -> Array:
    """By the components of the first stage, or for that one by those of the second."""
    other = stages[stage is stages[0]]
    parts = np.ones(other.result.rank)
    for mode in modes:
        if not (is_observed := _are_observed([stage.result], mode, other.result.labels(mode))).all():
            rows = np.abs(other.result.matrix(mode))
            parts *= 1 - rows[~is_observed].sum(axis=0) / rows.sum(axis=0).clip(1e-30)
    if mode_of_days(other.result) not in modes:
        parts *= _parts_on_weekdays(other.result, stage.result.summary.weekdays)
    return np.asarray(parts[other.numbers] * _parts_on_counted_dates(stage.result, stages)[stage.numbers])


def _counted(result: ResultFolder) -> Array:
    """By weekday. All 0 where that is not known."""
    with contextlib.suppress(InputError):
        if result.summary.weekdays:
            return counted_weekdays(result)
    return np.array(result.summary.weekdays or [0] * DAYS_A_WEEK)


def _parts_on_counted_dates(result: ResultFolder, stages: Sequence[Stage]) -> Array:
    """Of each component, where some of a weekday's dates were closed or dark, and another period has more."""
    options, counts = msgspec.convert(result.summary.options, InputOptions), _counted(result)
    if not ((dates := result.summary.dates) and counts.any()):
        return np.ones(result.rank)
    span = np.arange(day_of(options.since or min(dates)), day_of(options.until or max(dates)) + 1)
    most = np.max([_counted(stage.result) for stage in stages], axis=0)
    due = np.bincount(weekdays_of(span), minlength=DAYS_A_WEEK).clip(counts, most)
    growth, mode = np.where(counts > 0, due / counts.clip(1), 1), mode_of_days(result)
    if mode and (days := weekdays_at(result, mode, result.labels(mode))) is not None:
        rows = np.abs(result.matrix(mode)) + 1e-30
        whole = growth[days] * without_strays(result, [mode]).get(mode, 1.0)
        return np.asarray(rows.sum(axis=0) / (whole @ rows)).clip(max=1)
    return np.full(result.rank, counts.sum() / (counts @ growth) if dates_tell_length(result) else 1.0)


def _parts_on_weekdays(result: ResultFolder, weekdays: Sequence[int]) -> Array | float:
    """Of each component, on the weekdays that another period has. Without a mode of days, all weigh alike."""
    own, is_there = np.array(result.summary.weekdays), np.array(weekdays) > 0
    # A Tuesday after a Monday lacks nothing: it is as long.
    if is_there.all() or sum(weekdays) >= own.sum():
        return 1.0
    if (mode := mode_of_days(result)) and (
        days := weekdays_at(result, mode, result.labels(mode))
    ) is not None:
        rows = np.abs(result.matrix(mode))
        return np.asarray(1 - rows[~is_there[days]].sum(axis=0) / rows.sum(axis=0).clip(1e-30))
    return float(own[is_there].sum() / own.sum()) if dates_tell_length(result) else 1.0


def drifted(stage: Stage, first: Stage) -> Array:
    """A component that lies mostly on what was not observed cannot be said to have moved."""
    is_told = np.minimum(stage.observed, first.observed) >= LEAST_KEPT
    return np.asarray((stage.numbers == ABSENT) | (is_told & (stage.similarities < LEAST_SIMILARITY)))


def caveats(stages: Sequence[Stage], names: Sequence[str]) -> list[str]:
    """What keeps the results with these names from being compared in full."""
    notes, first = [], reading_of(stages[0].result.summary)
    alike = {stages[0].result.summary.identity}  # And those whose warm starts have compared the lists.
    served = np.any([own for stage in stages if (own := stage.result.summary.weekdays)], axis=0)
    for name, result in zip(names, (stage.result for stage in stages), strict=True):
        weekdays = [count or not served[day] for day, count in enumerate(result.summary.weekdays)]
        unnamed = [f"some {plural(result, mode)}" for mode in result.summary.omitted_gaps]
        if lacking := gaps(result, doubts_of(result), weekdays, hidden_modes(result)) + unnamed:
            notes.append(f"{name} did not observe {', '.join(lacking)}, so that is not compared")
        days, first_days = (int(_counted(each).sum()) for each in (result, stages[0].result))
        if days and first_days and days != first_days and _has_a_period(result):
            notes.append(
                f"{name} has {days:,} days where the first has {first_days:,}, and weights sum over those"
            )
        if options := differences(first, reading_of(result.summary)):
            notes.append(f"{name} was read differently from the first, by {', '.join(options)}")
        origin = result.summary.warm_start
        if (
            origin
            and (origin.job, origin.version) in alike
            and not (origin.read_differently + origin.unchecked)
        ):
            alike.add(result.summary.identity)
        if result.summary.identity not in alike and (options := unchecked(first, reading_of(result.summary))):
            stripped = f"a list of {', '.join(options)} was stripped"
            notes.append(f"{name} may have been read differently from the first: {stripped}")
    return notes


def _has_a_period(result: ResultFolder) -> bool:
    mode = mode_of_days(result)
    return bool(mode and has_the_dates(result, mode)) or dates_tell_length(result)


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
