"""`expected`: what a result expects in each cell of a few modes, as if every cell had been observed."""

import math
from collections.abc import Iterable, Iterator, Mapping, Sequence
from datetime import date
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np
import pyarrow as pa

from elastic_cp.client.anomalies.question import Question
from elastic_cp.client.api.cluster import Cluster
from elastic_cp.client.api.forwarding import forwarded
from elastic_cp.client.api.margins import later_reading, margin_of
from elastic_cp.client.groups import Grouping, groupings, modes_behind
from elastic_cp.client.indices import counted_as
from elastic_cp.client.notes import warn
from elastic_cp.client.options import Location, Options, Where, several
from elastic_cp.client.results.counted_days import counted_weekdays
from elastic_cp.client.results.folder import ResultFolder
from elastic_cp.client.results.gaps import gaps
from elastic_cp.client.results.hidden import WITHHELD
from elastic_cp.client.results.imputed_shares import Filling
from elastic_cp.client.results.modes import (
    has_the_dates,
    hours_at,
    is_of_dates,
    mode_of_days,
    time_of,
)
from elastic_cp.client.results.observed import WHOLE, Doubts, doubts_at
from elastic_cp.client.results.old_closed_dates import doubtful_dates, is_cut_elsewhere
from elastic_cp.client.results.strays import doubts_of_filling, without_strays
from elastic_cp.client.results.sums import MOST_SORTED, Scales, summed
from elastic_cp.client.results.table_files import check_table_file, write_table_file
from elastic_cp.client.results.thinned import with_thinned
from elastic_cp.client.tables import as_paths
from elastic_cp.client.unknown import given_cells
from elastic_cp.errors import InputError
from elastic_cp.model.block import Array
from elastic_cp.model.losses import loss_named
from elastic_cp.tensor.arrays import as_arrow, is_text
from elastic_cp.tensor.days.calendar import DAYS_A_WEEK, HOURS_A_DAY, days_of, weekdays_of
from elastic_cp.tensor.factor_files import require_a_match
from elastic_cp.tensor.lookup import ABSENT, rows_among
from elastic_cp.tensor.margins import MOST_CELLS, Margin, check_size

EXPECTED, OBSERVED = "expected", "observed"
MOST_SHRINKAGE = 0.05
_LEAST_MEAN = 0.1
"""Of the values' root mean square."""


class _Axis(NamedTuple):
    """One mode of the table."""

    mode: str
    parts: dict[str, Array]
    """Where `--by` names the weekday or the hour in its place: those columns, for each group of labels."""
    groups: Array | None = None
    """Each label's group."""


@forwarded(EXPECTED)
def expected(
    result: ResultFolder | Location,
    by: Sequence[str],
    *,
    out: Location | None = None,
    per_week: bool = False,
    beside: Any = None,
    since: date | str | None = None,
    until: date | str | None = None,
    closed: Sequence[date | str] | None = None,
    unknown: Any = None,
    where: Where = None,
    multiline: bool = False,
    allow_overlap: bool = False,
    count_rows: bool = False,
    cluster: Cluster | Location | None = None,
    lookup: Mapping[str, Any] | None = None,
) -> "pa.Table | Path":
    """The model's mean summed over the modes that `by` does not name, in the column `expected`.

    With `out`, a .csv or .parquet file, the table is written a part at a time, and the path is returned.
    `per_week` gives one average week of the result's period. `beside` is input in any form that `fit` takes,
    whose sums become the column `observed`. The arguments after it are for that input, as in `anomalies`.
    So is `lookup`, whose columns `by` may name.
    """
    result, names = result if isinstance(result, ResultFolder) else ResultFolder(result), several(by)
    if result.summary.omitted_components:
        raise InputError(f"{result.location} lacks components that strip left out; use the whole result")
    _refuse_if_shrunk(result)
    names = [result.summary.names.called(name) or name.strip() for name in names]
    asked, grouped = names, groupings(result, names, lookup)
    names = modes_behind(asked, grouped)
    axes, path = _axes(result, names), None if out is None else check_table_file(out, EXPECTED)
    modes, observed, left = [axis.mode for axis in axes], None, None
    doubts, weekdays = (
        with_thinned(result, doubts_of_filling(result)),
        _whole_weekdays(result, names) if per_week else [],
    )
    if lacking := gaps(result, doubts, weekdays):
        note = f"{result.location} observed too little of {', '.join(lacking)} to tell what is expected there"
        warn(f"{note}; a sum over that is too low, and what is wholly unknown is left empty", stacklevel=2)
    scale, scales = _for_one_week(result, names) if per_week else (1.0, {})
    for mode, parts in without_strays(result, [mode_of_days(result), *result.modes] * per_week).items():
        scales = {**scales, mode: parts * scales.get(mode, 1.0)}
    sums = summed(result, modes, scales)
    if beside is not None:
        if loss_named(result.summary.loss_name).binary:
            raise InputError(f"{result.location} expects cells with a 1, which --beside's sums do not count")
        check_size([result.shape[result.mode_index(mode)] for mode in modes])
        stated = Options(since=since, until=until, closed=closed, unknown=unknown, where=where)
        stated |= Options(allow_overlap=allow_overlap, lookup=None if grouped else lookup)
        options = later_reading(result, stated, multiline, count_rows)
        beside = given_cells(beside) if result.summary.only_given else beside
        with as_paths(counted_as(result, beside)) as paths:
            margin = margin_of(result, paths, options, Question(modes, modes, None, None), cluster)
        observed = _on_own_labels(result, axes, margin, grouped.values())
        left = float(margin.sums.sum() - observed.sum())
    elif any(each is not None for each in (since, until, closed, unknown, where)):
        raise InputError(
            "--unknown, --where, --since, --until and --closed are for the input of --beside, "
            "and none is given"
        )
    tables: Iterable[pa.Table] = (
        table.select([*names, *table.column_names[len(names) :]])
        for table in _tables(result, axes, sums, scale, observed, doubts, weekdays)
    )
    sizes = [result.shape[result.mode_index(mode)] for mode in modes]
    if grouped:
        check_size(sizes)
        tables = (_by_groups(each, asked, grouped.values()) for each in [pa.concat_tables(tables)])
    elif math.prod(sizes) <= MOST_CELLS and max(sizes) <= MOST_SORTED:
        tables = (
            each.sort_by([(name, "ascending") for name in names]) for each in [pa.concat_tables(tables)]
        )
    if withheld := [
        name for name, mode in zip(asked, names, strict=True) if mode in result.summary.withheld_parts
    ]:
        note = f"the rows by {', '.join(withheld)} lack the labels that strip withheld, which are the last"
        warn(f"{note} row; use the whole result", stacklevel=2)
        rest = {EXPECTED: _of_the_withheld(result, modes, scale, scales), OBSERVED: left}
        tables = _with_last_row(tables, withheld, rest)
    if path is None:
        return pa.concat_tables(tables)
    write_table_file(path, tables, EXPECTED)
    return path


def _of_the_withheld(
    result: ResultFolder, modes: Sequence[str], scale: float, scales: Scales
) -> float | None:
    """None unless the components are shares of the mean."""
    loss, parts = loss_named(result.summary.loss_name), result.summary.withheld_parts
    if loss.binary or not loss.nonnegative:
        return None
    kept = np.prod([1 - np.array(parts[mode]) for mode in modes if mode in parts], axis=0)
    weights = math.prod((own @ result.matrix(mode) for mode, own in scales.items()), start=result.weights)
    return float(scale * weights @ (1 - kept) / loss.model_for(np.ones(())))


def _with_last_row(
    tables: Iterable[pa.Table], named: Sequence[str], row: dict[str, Any]
) -> Iterator[pa.Table]:
    """A column of numbers cannot say "(withheld)", and is empty."""
    for table in tables:
        yield table
    texts = [name for name in named if is_text(table.schema.field(name).type)]
    yield pa.Table.from_pylist([row | dict.fromkeys(texts, WITHHELD)], table.schema)


def _by_groups(table: pa.Table, by: Sequence[str], grouped: Iterable[Grouping]) -> pa.Table:
    """A group is left empty only if all its labels are."""
    for own in grouped:
        labels = table[own.mode].combine_chunks().dictionary_encode()
        groups = pa.array(own.of(labels.dictionary).tolist(), pa.string()).take(labels.indices)
        table = table.set_column(table.column_names.index(own.mode), own.name, groups)
    figures = table.column_names[len(by) :]
    sums = table.group_by(by, use_threads=False).aggregate([(name, "sum") for name in figures])
    sums = sums.select([*by, *(f"{name}_sum" for name in figures)]).rename_columns([*by, *figures])
    return sums.sort_by([(name, "ascending") for name in by])


def _refuse_if_shrunk(result: ResultFolder) -> None:
    """By the model's own sum over the observed cells. Values around zero have no sum to hold it against."""
    summary = result.summary
    total = summary.nnz if loss_named(summary.loss_name).binary else summary.total
    if not (summary.options.get("ridge") and total) or summary.only_given:
        return
    if total < 0 or total**2 < _LEAST_MEAN**2 * summary.nnz * (summary.squares or 0):
        return
    shortest = min(result.exported_modes, key=lambda mode: result.shape[result.mode_index(mode)])
    filled = np.average(Filling(result).by_component, weights=np.abs(result.weights))
    found = sum(sums.sum() for _, sums in summed(result, [shortest], {})) * (1 - filled)
    if found < (1 - MOST_SHRINKAGE) * total:
        raise InputError(
            f"{result.location} was fitted with --ridge {summary.options['ridge']}, which has shrunk its "
            f"sums to {found / total:.0%} of the input's; use a fit with a smaller ridge or none"
        )


def _axes(result: ResultFolder, names: list[str]) -> list[_Axis]:
    """The longest first, and one that is grouped last."""
    if not names or len({*names, EXPECTED, OBSERVED}) < len(names) + 2:
        raise InputError(f"--by takes one or more different modes, of {', '.join(result.exported_modes)}")
    own = [name for name in names if name in result.modes]
    axes = [_Axis(mode, {}) for mode in sorted(own, key=lambda mode: -result.shape[result.mode_index(mode)])]
    if own == names:
        return axes
    days, parts = mode_of_days(result), {}
    time = time_of(result, days) if days and days not in own else None
    if days and time and (hours := hours_at(result, days)) is not None:
        parts["weekday"] = hours // HOURS_A_DAY % DAYS_A_WEEK
        parts |= {"hour": hours % HOURS_A_DAY} if time == "hour-of-week" else {}
    for name in set(names).difference(parts):
        result.mode_index(name)
    asked = [name for name in parts if name in names and name not in own]
    distinct, groups = np.unique(
        np.column_stack([parts[name] for name in asked]), axis=0, return_inverse=True
    )
    return [*axes, _Axis(str(days), dict(zip(asked, distinct.T.copy(), strict=True)), groups.ravel())]


def _whole_weekdays(result: ResultFolder, by: Sequence[str]) -> list[int]:
    """One with an earlier release's closed date is unobserved. The table must keep it apart."""
    summary, days = result.summary, mode_of_days(result)
    if not (summary.may_be_cut and (closed := doubtful_dates(summary))):
        return summary.weekdays
    is_apart = days in by or ("weekday" in by and "weekday" not in result.modes)
    if not (days and is_apart and has_the_dates(result, days)):
        raise InputError(
            f"{result.location} has rows on the closed date {closed[0]}, and its release did not record how "
            "many, which --per-week needs; fit that period again, or omit --per-week"
        )
    return [own * all(each.weekday() != day for each in closed) for day, own in enumerate(summary.weekdays)]


def _for_one_week(result: ResultFolder, by: Sequence[str]) -> tuple[float, Scales]:
    """What the whole model is multiplied by, and what each label of its days is."""
    summary = result.summary
    if not any(summary.weekdays) or is_cut_elsewhere(summary):
        raise InputError(
            f"{result.location} does not tell how many whole days it has, which --per-week needs; "
            "fit a mode of time, and name the period with --since and --until"
        )
    counts, days = counted_weekdays(result), mode_of_days(result)
    if counts.max() > 1 and loss_named(summary.loss_name).binary:
        raise InputError(
            f"{result.location} has the chance of a 1 in its whole period, which does not tell that of one "
            "week; fit one week, or counts"
        )
    for mode in (
        mode for mode in by if counts.max() > 1 and mode in result.modes and is_of_dates(result, mode)
    ):
        if has_the_dates(result, mode):
            raise InputError(f"an average week has no {mode}; leave it out of --by, or omit --per-week")
    if len(distinct := np.unique(counts[counts > 0])) == 1:
        return 1 / float(distinct[0]), {}
    if not (days and has_the_dates(result, days)) or (hours := hours_at(result, days)) is None:
        raise InputError(
            f"{result.location} has more of some weekdays than of others, and no mode that tells them apart, "
            "which --per-week needs; fit whole weeks"
        )
    return 1.0, {days: 1 / counts.clip(1)[hours // HOURS_A_DAY % DAYS_A_WEEK]}


def _on_own_labels(
    result: ResultFolder, axes: list[_Axis], margin: Margin, grouped: Iterable[Grouping]
) -> Array:
    """The input's sums, in the order of the model's. A new label counts with another of its group."""
    modes = [axis.mode for axis in axes]
    is_long = result.shape[result.mode_index(modes[0])] > MOST_SORTED
    labels = [
        result.stored(modes[0]).labels() if is_long else result.labels(modes[0]),
        *map(result.labels, modes[1:]),
    ]
    sums = np.zeros([len(each) for each in labels])
    if not margin.sums.size:
        return sums
    rows = [rows_among(theirs.to_arrow(), own) for theirs, own in zip(margin.labels, labels, strict=True)]
    if axes[-1].parts and time_of(result, modes[-1]) == "date":
        rows[-1] = _of_like_weekdays(margin.labels[-1].to_arrow(), labels[-1])
    elif any(
        is_of_dates(result, mode) and (own == ABSENT).all() for mode, own in zip(modes, rows, strict=True)
    ):
        raise InputError("the input of --beside has none of the result's dates; say weekday for them in --by")
    for mode, theirs, own in zip(modes, margin.labels, rows, strict=True):
        require_a_match(mode, theirs.to_arrow(), own)
    for grouping in grouped:
        at = modes.index(grouping.mode)
        members = {group: row for row, group in enumerate(grouping.of(labels[at]))}
        new = np.flatnonzero(rows[at] == ABSENT)
        groups = grouping.of(margin.labels[at].to_arrow().take(new), False)
        rows[at][new] = [members.get(group, ABSENT) for group in groups]
    known = margin.sums[np.ix_(*(each != ABSENT for each in rows))]
    np.add.at(sums, np.ix_(*(each[each != ABSENT] for each in rows)), known)
    if lacking := [mode for mode, each in zip(modes, rows, strict=True) if ABSENT in each]:
        left = margin.sums.sum() - known.sum()
        note = f"{OBSERVED} leaves out {left:,.0f} at labels of {', '.join(lacking)} that the result lacks"
        warn(note, stacklevel=3)
    return sums


def _of_like_weekdays(dates: pa.Array, own: pa.Array) -> Array:
    """For each date, the row of one of the result's that is on its weekday."""
    if (theirs := days_of(dates)) is None or (ours := days_of(own)) is None:
        raise InputError("the input of --beside has labels that are no dates where the result has dates")
    rows = np.full(DAYS_A_WEEK, ABSENT)
    rows[weekdays_of(ours)] = np.arange(len(ours))
    return np.asarray(rows[weekdays_of(theirs)])


def _are_unknown(axis: _Axis, doubts: Array) -> Array:
    """By label, or by group."""
    is_known = doubts < WHOLE
    return np.asarray(~is_known if axis.groups is None else np.bincount(axis.groups, is_known) == 0)


def _tables(
    result: ResultFolder,
    axes: list[_Axis],
    sums: Iterator[tuple[pa.Array, Array]],
    scale: float,
    observed: Array | None,
    doubts: Doubts,
    weekdays: Sequence[int],
) -> Iterator[pa.Table]:
    inner, done = [result.labels(axis.mode) for axis in axes[1:]], 0
    if axes[0].parts:
        labels, values = zip(*sums, strict=True)
        sums = iter([(pa.concat_arrays(labels), np.concatenate(values))])
    for leading, own in sums:
        figures = {EXPECTED: scale * own.reshape(len(leading), *map(len, inner))}
        if observed is not None:
            figures[OBSERVED] = observed[done : done + len(leading)]
        done += len(leading)
        if (groups := axes[-1].groups) is not None:
            figures = {name: each @ np.eye(groups.max() + 1)[groups] for name, each in figures.items()}
        columns, places = dict[str, pa.Array](), np.indices(figures[EXPECTED].shape, np.int32)
        is_unknown = np.zeros(places[0].shape, bool)
        for axis, own_labels, place in zip(axes, [leading, *inner], places, strict=True):
            if (found := doubts_at(result, axis.mode, own_labels, doubts, weekdays)).any():
                is_unknown |= _are_unknown(axis, found)[place]
            named = {name: as_arrow(each) for name, each in axis.parts.items()} or {axis.mode: own_labels}
            columns |= {name: each.take(as_arrow(place.ravel())) for name, each in named.items()}
        columns |= {name: as_arrow(each.ravel()) for name, each in figures.items()}
        if is_unknown.any():
            columns[EXPECTED] = pa.array(figures[EXPECTED].ravel(), mask=is_unknown.ravel())
        yield pa.table(columns)
    result.check_unchanged()
