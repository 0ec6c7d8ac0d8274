"""`changes`: a table of the newest week's observed counts against those of the weeks before."""

import contextlib
from datetime import date, timedelta
from typing import Any, Unpack

import msgspec
import numpy as np
import pyarrow as pa

from elastic_cp.client.api import temporary_jobs
from elastic_cp.client.api.cluster import Cluster, connected
from elastic_cp.client.api.forwarding import forwarded
from elastic_cp.client.api.load_export import loaded
from elastic_cp.client.api.result import Result
from elastic_cp.client.api.whole_fit import fit
from elastic_cp.client.changes.comparison import Comparison, compare
from elastic_cp.client.changes.period import CannotTell
from elastic_cp.client.groups import Grouping, groupings
from elastic_cp.client.input_names import cluster_of_dataset
from elastic_cp.client.notes import warn
from elastic_cp.client.options import Location, Options, checked, settled
from elastic_cp.client.results.counts import Counted, counted, ends_of, observed_by
from elastic_cp.client.results.hidden import hidden_modes, notes_on_withheld, were_shown, why_hidden
from elastic_cp.client.results.modes import numbering_of, time_of
from elastic_cp.client.results.table_files import check_table_file, write_table_file
from elastic_cp.client.status import OnStatus
from elastic_cp.errors import STALL_TIMEOUT_S, ElasticError, InputError
from elastic_cp.tensor.days.calendar import DAYS_A_WEEK, HOURS_A_DAY
from elastic_cp.tensor.sums.tables import HOUR

COMPONENT, LISTED = "component", "listed"
AFTER_DATES, BEFORE_DATES = "after_dates", "before_dates"
LEAST_CHANGE = "least_change"
"""Keys of the table's metadata, each with its dates joined by commas."""
_ONLY_LOADED_S = 1e-3
"""A time limit. A job sums its rows as it loads them, so a mode's labels need no fitting."""


@forwarded(LISTED)
def changes(
    result: Result | Location,
    data: Any = None,
    *,
    by: str,
    out: Location | None = None,
    cluster: Cluster | Location | None = None,
    nodes: int | None = None,
    upload: bool | None = None,
    stall_timeout: float = STALL_TIMEOUT_S,
    on_status: OnStatus | None = None,
    **options: Unpack[Options],
) -> pa.Table:
    """The newest week, or `since` to `until`, against the weeks before, by a public mode or by "component".

    The columns are `label`, `before`, `after`, `change`, `low`, `high` and `listed`, and the listed rows come
    first. `change` is a share, between the ends of its 95% interval. A shift that the labels share is one
    listed row without a label. `out` names a .csv or .parquet file to write the table to.

    The counts are the result's own, unless `data` gives later ones. That is read as a warm start from the
    result would read it, and the remaining arguments are those of `fit`.
    """
    result = result if isinstance(result, Result) else Result(result)
    path = None if out is None else check_table_file(out, LISTED)
    by = result.summary.names.called(by) or by.strip().lower()
    grouping = groupings(result, [by], options.get("lookup")).get(by)
    if grouping and data is None:
        options.pop("lookup", None)
    mode = grouping.mode if grouping else by
    if mode not in (*result.modes, COMPONENT, "weekday", "hour"):
        public = [mode for mode in result.modes if not why_hidden(result, mode)]
        raise InputError(f"--by takes {COMPONENT} or one public mode, of {', '.join(public)}")
    if mode in result.modes and (why := why_hidden(result, mode)):
        raise InputError(f"the labels of {mode} are not compared: {why}")
    named = checked(result.rank, Options(since=options.pop("since", None), until=options.pop("until", None)))
    since, until = (msgspec.convert(named.get(name), date | None) for name in ("since", "until"))
    if data is not None:
        options |= Options(since=since if _ends_just_before(result, since) else None, until=until)
        options["time_limit"] = options.get("time_limit") if by == COMPONENT else _ONLY_LOADED_S
        cluster = cluster or cluster_of_dataset(data)
        omit = [own for own in result.summary.rider_modes if own != mode]
        if cluster and nodes is None and by != COMPONENT:
            with connected(cluster) as own:
                own.wait_for_ledger(stall_timeout)
                job = own.submit(
                    data, warm_start=result, upload=upload, stall_timeout=stall_timeout, **settled(options)
                )
                try:
                    result = loaded(job, omit, stall_timeout, on_status)
                finally:
                    with contextlib.suppress(ElasticError):  # Someone has deleted it, or the ledger is away.
                        job.delete()
        else:
            with temporary_jobs.deleted_if_failed(cluster, on_status) as watch:
                result = fit(
                    data,
                    warm_start=result,
                    omit=omit,
                    cluster=cluster,
                    nodes=nodes,
                    upload=upload,
                    stall_timeout=stall_timeout,
                    on_status=watch,
                    **options,
                )
            temporary_jobs.delete(cluster, result.summary.job)
    elif given := [name for name, own in options.items() if own]:
        raise InputError(f"--{given[0].replace('_', '-')} is for reading INPUT, and none is given")
    found = _counted(result, since, until)
    table = _table(
        result, by, _by_groups(result, found, grouping) if grouping else _compared(result, found, by)
    )
    if found.needs_cards:
        note = "cannot tell smaller changes from what one very busy card can make"
        warn(f"{note}; add {result.summary.unfitted_cards} to --modes", stacklevel=2)
    if path:
        write_table_file(path, [table], LISTED)
    return table


def _ends_just_before(result: Result, since: date | None) -> bool:
    """Whether it has the week before, so that the input's earlier rows need not be read."""
    try:
        dates = observed_by(result).period.dates
    except CannotTell:
        return False
    return bool(since and dates and timedelta(0) < since - dates[-1] <= timedelta(DAYS_A_WEEK))


def _by_groups(result: Result, found: Counted, grouping: Grouping) -> Comparison:
    """A withheld label counts for no group, or the others' figures would give its own away."""
    if (mode := grouping.mode) not in found.modes:
        raise CannotTell(f"the result has no sums by {mode}; fit with --modes that have {grouping.name}")
    labels = found.sides.sums.labels[mode].as_text().to_arrow()
    is_shown = were_shown(result, mode, labels)
    groups = grouping.of(labels, is_shown)
    for note in () if is_shown.all() else notes_on_withheld(result, set(result.modes) - {mode}):
        warn(f"the table leaves out {note}", stacklevel=3)
    return found.grouped(mode, np.where(is_shown, groups, "").tolist())


def _counted(result: Result, since: date | None, until: date | None) -> Counted:
    if (period := observed_by(result).period).dates:
        until = until or ends_of(result.summary, period)[1]
        since = since or max(until - timedelta(DAYS_A_WEEK - 1), period.dates[0])
    elif since or until:
        raise CannotTell("the result has no dates, so --since and --until choose nothing; omit them")
    return counted(result, since, until)


def _compared(result: Result, found: Counted, by: str) -> Comparison:
    if by in found.modes or by == COMPONENT:
        return found.compared(by)
    return _by_time(result, found, by)


def _by_time(result: Result, found: Counted, by: str) -> Comparison:
    """The sums have days and hours in place of the modes that are made from the dated column."""
    sides, time = found.sides, time_of(result, by) if by in result.modes else by
    has_hours = time in ("hour", "hour-of-week") and HOUR in sides.sums.labels
    if not (sides.since and (has_hours or time == "weekday")):
        raise CannotTell(f"the result has no sums by {by} that weeks have in common; name another mode")
    sums, observed = sides.summed(HOUR if has_hours else None)
    places = sides.sums.labels[HOUR].values if has_hours else np.zeros(1, int)
    if time != "hour":
        days = np.arange(DAYS_A_WEEK)[:, None]
        sums = (sums * (sides.slots == days)[:, None]).reshape(-1, len(sides.slots))
        observed = np.tile(observed, (DAYS_A_WEEK, 1))
        places = (days * (HOURS_A_DAY if has_hours else 1) + places).ravel()
    labels = places.tolist()
    if by in result.modes:
        labels = [numbering_of(result, by).label(place, time_of(result, by)) for place in labels]
    counts, *earlier = sides.counts(labels, sums, observed, found.worth)
    return compare(
        counts,
        earlier,
        since=sides.since,
        until=sides.until,
        tables=found.tables,
        finer=lambda: found.finest,
        tail=found.tail,
    )


def _table(result: Result, by: str, found: Comparison) -> pa.Table:
    is_component = by == COMPONENT and by not in result.modes
    labels = pa.array(
        [result.components[own] if is_component else str(own) for own in found.labels], pa.string()
    )
    is_shown = were_shown(result, by, labels) if by in result.modes else np.ones(len(labels), bool)
    if not is_shown.all():
        for note in notes_on_withheld(result, set(result.modes) - {by}):
            warn(f"the table leaves out {note}", stacklevel=3)
    if unknown := np.count_nonzero(is_shown & ~found.is_compared):
        note = f"cannot tell for {unknown:,} of the labels, which have no weekday that both sides observed"
        warn(f"{note}; compare a week in which they have no outage", stacklevel=3)
    names = "before", "after", "change", "low", "high"
    figures = {name: np.where(found.is_compared, getattr(found, name), np.nan) for name in names}
    figures["low"][found.before == 0] = np.nan
    columns = {name: pa.array(own, mask=~np.isfinite(own)) for name, own in figures.items()}
    table = pa.table({"label": labels, **columns, LISTED: found.listed})
    order = np.lexsort((-np.abs(found.after - found.before), ~found.listed))
    table = table.take(order[is_shown[order]])
    if found.shared:
        row = {name: own if np.isfinite(own) else None for name, own in found.shared._asdict().items()}
        table = pa.concat_tables([pa.Table.from_pylist([row], table.schema), table])
    is_dated = bool(result.summary.without_dates_of(hidden_modes(result)).dates)  # They may be private too.
    sides = {AFTER_DATES: found.after_dates, BEFORE_DATES: found.before_dates}
    return table.replace_schema_metadata(
        {key: ",".join(map(str, own * is_dated)) for key, own in sides.items()}
        | {LEAST_CHANGE: f"{found.least[is_shown].min(initial=np.inf):.2g}"}
    )
