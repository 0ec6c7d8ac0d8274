"""Lays a margin of the input beside the earlier periods', and lists the cells that are far apart."""

import functools
from collections.abc import Collection, Iterator, Sequence
from typing import Any

import msgspec
import numpy as np

from elastic_cp.client.anomalies import outages
from elastic_cp.client.anomalies.days import DaysLeftOut, date_of, partial_days
from elastic_cp.client.anomalies.listed_cells import Judged, judged
from elastic_cp.client.anomalies.other_modes import ModelWithout, spread
from elastic_cp.client.anomalies.periods import Axis, Period, calendar_scales, counted, modelled
from elastic_cp.client.anomalies.question import WEEKDAY, Question
from elastic_cp.client.anomalies.stored import stored
from elastic_cp.client.anomalies.units import common_unit, label_worths, require_like_unit, require_like_value
from elastic_cp.client.changes.verdict import CLOSED, WIDE_SPREAD
from elastic_cp.client.changes.weeks import Slack, Weeks
from elastic_cp.client.groups import Grouping
from elastic_cp.client.notes import warn
from elastic_cp.client.results.folder import ResultFolder
from elastic_cp.client.results.gaps import gaps
from elastic_cp.client.results.lengths import NAME_THE_PERIOD, length_ratio
from elastic_cp.client.results.modes import has_the_dates, numbering_of
from elastic_cp.client.results.observed import Doubts, doubts_of
from elastic_cp.client.results.odd_hours import clock_changes, cut_short, dates_between, ordinary_cells
from elastic_cp.client.results.outage_lists import listed
from elastic_cp.client.results.summary import Summary
from elastic_cp.client.results.withheld import may_be_withheld
from elastic_cp.errors import InputError
from elastic_cp.model.block import Array
from elastic_cp.tensor.days import calendar, incomplete
from elastic_cp.tensor.days.calendar import DAY_NAMES, DAYS_A_WEEK, HOURS_A_DAY, HOURS_A_WEEK, named_weekdays
from elastic_cp.tensor.input.columns.timestamps import HOUR_S
from elastic_cp.tensor.margins import Margin
from elastic_cp.tensor.source import NOTHING_SEEN, InputOptions


class CellsLeftOut(UserWarning):
    """Some cells could not be told from a model's own errors, an earlier holiday or any week's changes."""


class Anomaly(msgspec.Struct, frozen=True):
    labels: dict[str, Any]
    """None stands for all of a mode's. A day that is unusual as a whole has only a `weekday`."""
    observed: float
    expected: float
    score: float
    """In standard deviations of an ordinary cell, whichever the direction."""


def findings(
    asked: Question,
    wider: Question,
    margin: Margin,
    results: Sequence[ResultFolder],
    inputs: Sequence[Margin | None],
    options: InputOptions,
    left_out: Doubts,
    erased: float,
    grouped: Collection[Grouping] = (),
) -> list[Anomaly]:
    """Worst first. `inputs` has the margin of each result's own input, where that could be read.

    The margins are those of the `wider` question, and lack the rows of the labels in `left_out`.
    The part `erased` of the earlier counts may be of riders whom the input lacks for that reason.
    """
    if not margin.sums.any():
        raise InputError("the input has no entries")
    for baseline in results[1:]:
        require_like_value(baseline, options)
        if options.value_is == "amount":
            require_like_unit(baseline, results[0])
    if left_out:
        dark = ", ".join(gaps(results[0], left_out, ()))
        note = f"an earlier period observed too little of {dark}, so that is left out of all periods"
        warn(note, CellsLeftOut, 3)
        results = [ModelWithout(each, left_out, results[0]) for each in results]
    clock, labels = wider.clock, (each.to_arrow() for each in margin.labels)
    axes = [Axis.of(results[0], mode, seen) for mode, seen in zip(wider.modes, labels, strict=False)]
    unit = common_unit(margin)

    def count(own: Margin, options: InputOptions) -> Period:
        """`--since` and `--until` may be of another column than the days are."""
        if clock is None or not has_the_dates(results[0], clock.days):
            own, options = msgspec.structs.replace(own, seen=NOTHING_SEEN), InputOptions()
        return counted(own, axes, options, unit)

    now, earlier, parts = count(margin, options), list[Period](), list[Array]()
    first = modelled(results[0], axes, clock, now, unit)
    layout = results[0], {own.mode: own.texts for own in axes}, now.cells.shape, asked.is_by_hour
    named = [*filter(None, (options.since, options.until))]
    ends = [calendar.date_of(day) for day, _ in margin.days] + named * (bool(margin.days) or len(named) > 1)
    later_list, spans = listed(results[0], options, margin), [own.summary.ends for own in results]
    shares, dimmed = ordinary_cells(ends, [day for own in spans for day in own], *layout, [later_list])
    shares, dimmed_before = shares * outages.observed(results[0], options, margin, axes, first), 0.0
    for summed, result in zip(inputs, results, strict=True):
        held = [axis for axis in axes if axis.mode in result.exported_modes]
        own = first if result is results[0] else modelled(result, held, clock, now, unit)
        if len(held) < len(axes):
            own = spread(own, result, axes, now.cells + (1 - shares) * first.cells)
        its = msgspec.convert(result.summary.options, InputOptions)
        lists = later_list, listed(result, its, summed)
        part, share = ordinary_cells(result.summary.ends, ends, *layout, lists)
        part = part * (outages.known(result, axes, clock, own) & ~_withheld(result, axes, now))
        dimmed_before += share / len(results)
        if summed:
            true = count(summed, its)
            # A counted period that is too wide for its days cannot be cut to the input's.
            if not (clock and clock.slots == 1) or _has_the_days_of(true, now):
                part = part * outages.exact(outages.observed(result, its, summed, axes, own), true)
                own = true
        elif len(held) == len(axes) and not left_out and (kept := stored(result, wider, axes, own)):
            own, part = kept[0], part * kept[1]
        earlier.append(own)
        ratio, doubt = (1.0, None) if clock else length_ratio(margin, options, result)
        if doubt:
            warn(doubt, DaysLeftOut, 3)
        parts.append(part / ratio)
    is_judged, are_whole = _whole_days(now, earlier)
    if asked.is_by_hour:
        shares = shares * _uncut(
            now, earlier[0], options, msgspec.convert(results[0].summary.options, InputOptions)
        )
    is_compared = is_judged[:, None] & functools.reduce(np.logical_or, parts, np.zeros(now.cells.shape, bool))
    due = first.cells * shares * is_judged[:, None]
    _name_the_unknown(now.cells * is_judged[:, None], due, is_compared, results[0])
    _name_the_touched(now.cells * is_judged[:, None], shares == 0)

    weeks = np.maximum(now.weekdays, 1) if now.cells.shape[1] > 1 else np.ones(1)
    exposures = [outages.exact(shares, now) * (weeks * is_judged)[:, None]]
    for own, part, votes in zip(earlier, parts, are_whole | ~are_whole.any(axis=0), strict=True):
        length = weeks / calendar_scales(now.weekdays, own.weekdays) if len(weeks) > 1 else weeks
        exposures.append(part * (length * votes)[:, None])
    exposure = np.stack(np.broadcast_arrays(*map(_narrowed, exposures)))
    sums = np.stack([own.cells for own in (now, *earlier)]) * (exposure > 0)
    more = _more_incomplete(margin, [own.summary for own in results])
    if now.timeline and not asked.is_by_hour:  # A day may have an hour more or less.
        odd = [hour for own in (ends, *spans) for _, hour in clock_changes(dates_between(own), options)]
        share = min(0.5, now.timeline.week()[:, odd[:1]].sum() / now.timeline.week().sum())
        dimmed, dimmed_before = max(dimmed, share), max(dimmed_before, share)
    if (share := max(dimmed, dimmed_before)) > WIDE_SPREAD:
        warn(
            f"outages may have taken {share:.0%} of any count, so no smaller move is listed", CellsLeftOut, 3
        )
    slack = Slack(max(-more, 0), dimmed_before), Slack(max(more, 0) + erased * due.sum(), dimmed)
    cells = Weeks(sums, exposure, label_worths([margin, *filter(None, inputs)], axes), *slack)
    shape, count_of_modes = [len(axis.labels) for axis in axes], len(asked.modes)
    cells, columns = (
        cells.over(shape, range(count_of_modes, len(axes))),
        {own.mode: own.labels for own in axes[:count_of_modes]},
    )
    for grouping in grouped:
        at = asked.modes.index(grouping.mode)
        names, groups = np.unique(grouping.of(axes[at].texts), return_inverse=True)
        cells, columns[grouping.mode] = (
            cells.grouped([*map(len, columns.values())], at, groups),
            names.tolist(),
        )
    cells = cells if all(own.has_counted_hours for own in earlier) else cells.summed(-1)
    found = judged(
        asked, cells, [*map(len, columns.values())], is_counted=all(own.is_counted for own in earlier)
    )
    for note in _doubts(found):
        warn(note, CellsLeftOut, 3)

    called, days = {own.mode: own.name for own in grouped}, numbering_of(results[0], WEEKDAY)
    far: list[tuple[Any, ...]] = [
        (dict.fromkeys(asked.by) | ({} if day is None else {WEEKDAY: days.label(day, "weekday")}), *its)
        for day, *its in found.wholes
    ]
    by_name = [
        *columns.items(),
        (asked.time, _times(asked, results[0], now)),
        (asked.hour, range(HOURS_A_DAY)),
    ]
    for cell in map(tuple, np.argwhere(found.scores)):
        rows = (*cell[:-1], *divmod(cell[-1], HOURS_A_DAY)) if asked.hour else cell
        its_labels = {name: column[row] for (name, column), row in zip(by_name, rows, strict=False)}
        figures = found.seen[cell], found.expected[cell], float(found.scores[cell])
        far.append(({name: its_labels[name] for name in asked.by}, *figures))
    return [
        Anomaly({called.get(mode, mode): own[mode] for mode in own}, _rounded(after), _rounded(before), score)
        for own, after, before, score in sorted(far, key=lambda own: -own[-1])
    ]


def _uncut(now: Period, before: Period, options: InputOptions, fitted: InputOptions) -> Array:
    """By weekday and hour: 0 where an end of either input has cut it short."""
    found, first_hour = np.ones((1, *now.cells.shape[1:])), options.day_starts_s // HOUR_S
    for own, other, its in ((now, before, options), (before, now, fitted)):
        if own.is_counted and own.timeline and other.timeline and other.has_true_hours:
            usual = other.timeline.week() / np.maximum(other.weekdays, 1)[:, None]
            for day, step, end in (
                (min(days := own.timeline.days), 1, its.since),
                (max(days), -1, its.until),
            ):
                hours = cut_short(days[day], usual[day % DAYS_A_WEEK], first_hour, step, is_named=bool(end))
                found[0, day % DAYS_A_WEEK, hours] = 0
                if hours:
                    when = f"{DAY_NAMES[day % DAYS_A_WEEK]}'s hours {', '.join(map(str, hours[::step]))}"
                    warn(
                        f"an end of an input may have cut short {when}, so they are not judged",
                        CellsLeftOut,
                        4,
                    )
    return found


def _more_incomplete(margin: Margin, earlier: Sequence[Summary]) -> float:
    """The amount that it lacks for an empty cell, less the earlier periods' in as many days."""
    rows, days = sum(own.rows for _, own in margin.days), len(margin.days)
    before = [
        own.incomplete.rows * own.mean_value * (days / len(own.dates) if days and own.dates else 1)
        for own in earlier
        if own.incomplete
    ]
    return incomplete.of(margin.seen).rows * (margin.sums.sum() / rows if rows else 1) - sum(before) / len(
        earlier
    )


def _withheld(result: ResultFolder, axes: Sequence[Axis], now: Period) -> Array:
    """As (labels, 1, 1)."""
    sums = now.cells.sum(axis=(1, 2)).reshape([len(axis.labels) for axis in axes])
    found, summary = np.zeros(sums.shape, bool), result.summary
    for number, axis in enumerate(axes):
        if axis.mode in summary.withheld_parts:
            sizes = sums.sum(axis=tuple({*range(len(axes))} - {number}), keepdims=True)
            own = may_be_withheld(summary, axis.mode, result.labels(axis.mode), axis.texts, sizes.ravel())
            found |= own.reshape(sizes.shape)
    return found.reshape(-1, 1, 1)


def _rounded(amount: float) -> float:
    """So that whole cents are whole again after their way through the unit."""
    return float(f"{amount:.14g}")


def _name_the_unknown(cells: Array, due: Array, is_compared: Array, result: ResultFolder) -> None:
    """A closure leaves nothing of the input there, so then the model's cells, `due`, tell how much it is."""
    whole, own = ("the input", cells) if cells[~is_compared].any() else ("what was expected", due)
    if not (part := own[~is_compared].sum() / (own.sum() or 1)):
        return
    lacking = gaps(result, doubts_of(result), result.summary.weekdays)
    lacking += ["the labels that strip withheld"] * bool(result.summary.withheld_parts)
    names = ", ".join(lacking or ["its declared outages"])
    note = f"{part:.1%} of {whole} lies where the earlier period observed too little ({names})"
    if not cells[is_compared].any():
        raise InputError(f"{note}; compare it with another period")
    warn(f"{note}, and is not judged; add an ordinary week with --baseline", CellsLeftOut, 4)


def _name_the_touched(cells: Array, is_touched: Array) -> None:
    if part := (cells * is_touched).sum() / (cells.sum() or 1):
        note = f"{part:.1%} of the input lies in cells that an outage, the clocks or its own end touched"
        if not (cells * ~is_touched).any():
            raise InputError(f"{note}; fit with --modes that have the outage's column or the week's hours")
        warn(f"{note}, and is not judged", CellsLeftOut, 4)


def _doubts(judged: Judged) -> Iterator[str]:
    if judged.doubtful:
        yield (
            f"{judged.doubtful:,} of the cells differ from the model while their labels' totals hardly do, "
            "as with its own errors; they can be judged only where the result's input can be read, so give "
            "it with --earlier"
        )
    if judged.common:
        yield (
            f"{judged.common:,} of the cells have hours that fell silent, but hours as busy have come alive "
            "at other labels, so they cannot be told from an ordinary week's"
        )
    if days := ", ".join(DAY_NAMES[day] for day in judged.after_holidays):
        yield (
            f"the earlier period had far less on {days}, so a fall then cannot be judged, "
            "and an outage may be missed; add an ordinary week with --baseline"
        )


def _whole_days(now: Period, earlier: Sequence[Period]) -> tuple[Array, Array]:
    """The days that are judged, and for each earlier period those that it has whole. Names the others."""
    timelines = [each.timeline for each in earlier if each.timeline]
    if now.timeline is None:
        return np.ones(1, bool), np.ones((len(earlier), 1), bool)
    own, weeks = now.timeline.week(), np.array([each.week() for each in timelines])
    weeks /= np.maximum([each.weekdays for each in earlier], 1)[..., None]
    daily = weeks.sum(axis=2)
    mean = (weeks.sum(axis=0) + own / np.maximum(now.weekdays, 1)[:, None]) / (len(weeks) + 1)
    cut = [partial_days(each, mean, at_edges=False) for each in timelines]
    are_whole = daily > CLOSED * daily.max(axis=0)
    for whole, days in zip(are_whole, cut, strict=True):
        whole[list(days)] = False
    usual = (weeks * are_whole[..., None]).sum(axis=0) / np.maximum(are_whole.sum(axis=0), 1)[:, None]

    partial = partial_days(now.timeline, usual, at_edges=all(each.has_true_hours for each in earlier))
    is_absent = ~now.timeline.has_weekdays() & (daily.max(axis=0) >= 1)
    is_absent[[day % DAYS_A_WEEK for day in now.timeline.closed]] = False
    absent = {day: DAY_NAMES[day] for day in np.flatnonzero(is_absent)}
    lacking = {day: text for each in cut for day, text in each.items() if not are_whole[:, day].any()}
    notes = [
        f"{subject} has nothing on {', '.join(texts)}"
        for subject, texts in (
            ("the input", [*dict(sorted((absent | partial).items())).values(), *now.timeline.absent_dates()]),
            ("the earlier period", [text for day, text in sorted(lacking.items()) if own[day].any()]),
        )
        if texts
    ]
    is_judged, note = now.timeline.has_weekdays(), ", and ".join(notes)
    is_judged[[*partial, *lacking]] = False
    if not is_judged.any():
        raise InputError(f"{note}; anomalies need at least one whole day")
    is_folded = now.cells.shape[1] == 1
    if is_folded and (own.any(axis=1) & ~is_judged).any():
        raise InputError(
            f"{note}; --by makes too many cells to set part of a day aside, so name shorter modes, "
            "or keep whole days with --since and --until"
        )
    if note:
        advice = f", so {NAME_THE_PERIOD}" * any(each.partial for each in (now.timeline, *timelines))
        warn(f"{note}; only whole days are judged{advice}", DaysLeftOut, 4)
    if is_folded:
        has_all = are_whole[:, is_judged].all(axis=1, keepdims=True)
        return np.ones(1, bool), has_all if has_all.any() else ~has_all
    return is_judged, are_whole


def _has_the_days_of(period: Period, now: Period) -> bool:
    days = [each.timeline.week().any(axis=1).tolist() for each in (period, now) if each.timeline]
    return days[0] == days[1] and bool((calendar_scales(now.weekdays, period.weekdays) == 1).all())


def _narrowed(cells: Array) -> Array:
    """Without the axes along which they are all alike, but for the days'."""
    for axis in (0, 2):
        if (cells == (first := cells.take([0], axis))).all():
            cells = first
    return cells


def _times(asked: Question, result: ResultFolder, now: Period) -> Sequence[Any]:
    """The labels of the last axis, as the mode in `--by` has them."""
    if not (asked.clock and now.timeline and asked.time == asked.clock.days):
        return range(HOURS_A_WEEK)
    if asked.clock.time == "date":
        return [_one_date(asked.clock.days, own) for own in now.timeline.by_weekday()]
    labels = result.labels(asked.clock.days)
    if (weekdays := named_weekdays(labels)) is None:
        return [asked.clock.numbering.label(place, asked.clock.time) for place in range(HOURS_A_WEEK)]
    names = dict(zip(weekdays.tolist(), labels.to_pylist(), strict=True))
    return [names.get(day, name) for day, name in enumerate(DAY_NAMES)]


def _one_date(mode: str, days: dict[int, Array]) -> Any:
    if len(days) > 1:
        raise InputError(
            f"dates are compared by their weekdays, and the input has over a week; say weekday for {mode}"
        )
    return next(map(date_of, days), None)
