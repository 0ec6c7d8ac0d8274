"""`changes`: a table of the newest week's observed counts against those of the weeks before."""

import contextlib
from datetime import date, timedelta
from typing import Any, Unpack

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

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
from elastic_cp.client.results.counts import Counted, counted, observed_by
from elastic_cp.client.results.hidden import WITHHELD, hidden_modes, why_hidden
from elastic_cp.client.results.modes import numbering_of, time_of
from elastic_cp.client.results.odd_hours import ODD_HOURS
from elastic_cp.client.results.privacy import how_to_show
from elastic_cp.client.results.shown_changes import Shown, shown_by
from elastic_cp.client.results.table_files import check_table_file, write_table_file
from elastic_cp.client.status import OnStatus
from elastic_cp.errors import STALL_TIMEOUT_S, ElasticError, InputError
from elastic_cp.tensor.days.calendar import DAYS_A_WEEK, HOURS_A_DAY
from elastic_cp.tensor.sums.tables import HOUR

COMPONENT, LISTED, NEW_PATTERNS = "component", "listed", "(new patterns)"
AFTER_DATES, BEFORE_DATES = "after_dates", "before_dates"
"""Keys of the table's metadata, each with its dates joined by commas."""
LEAST_CHANGE, SURE_CHANGE = "least_change", "sure_change"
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
    listed row without a label, and those that may not be shown are one row, "(withheld)".
    `out` names a .csv or .parquet file to write the table to.

    The counts are the result's own, unless `data` gives later ones. That is read as a warm start from the
    result would read it, and the remaining arguments are those of `fit`.
    """
    result = result if isinstance(result, Result) else Result(result)
    path = None if out is None else check_table_file(out, LISTED)
    if data is None:
        result = result._with_public(options.pop("public", None) or ())
    by = result.summary.names.called(by) or by.strip().lower()
    grouping = groupings(result, [by], options.get("lookup")).get(by)
    if grouping and data is None:
        options.pop("lookup", None)
    mode = grouping.mode if grouping else by
    if mode not in (*result.modes, COMPONENT, "weekday", "hour"):
        public = [mode for mode in result.modes if not why_hidden(result, mode)]
        raise InputError(f"--by takes {COMPONENT} or one public mode, of {', '.join(public)}")
    if mode in result.modes and (why := why_hidden(result._with_public(options.get("public") or ()), mode)):
        raise InputError(f"the labels of {mode} are not compared: {why}")
    named = checked(result.rank, Options(since=options.pop("since", None), until=options.pop("until", None)))
    since, until = (msgspec.convert(named.get(name), date | None) for name in ("since", "until"))
    if data is not None:
        options |= Options(since=since if _ends_just_before(result, since) else None, until=until)
        options["time_limit"] = options.get("time_limit") if by == COMPONENT else _ONLY_LOADED_S
        cluster = cluster or cluster_of_dataset(data)
        omit = [own for own in result.summary.rider_modes if own != mode]
        if (since or until) and not result.summary.without_dates_of(omit).dates:
            omit = []  # A result that lacks a mode is made for sharing, and would lack these dates too.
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
    found = counted(result, since, until)
    table = _table(result, found, by, mode, _shown(result, found, by, grouping))
    if unusual := found.sides.unusual:
        dates = f" ({', '.join(map(str, unusual))})" * bool(table.schema.metadata[AFTER_DATES.encode()])
        warn(f"unusual earlier days, such as holidays, are left out{dates}", stacklevel=2)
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


def _shown(result: Result, found: Counted, by: str, grouping: Grouping | None) -> Shown:
    if grouping and grouping.mode not in found.modes:
        raise CannotTell(f"the result has no sums by {grouping.mode}; fit with --modes that have {by}")
    if grouping or by in found.modes:
        return shown_by(result, found, grouping.mode if grouping else by, grouping.of if grouping else None)
    return Shown.in_full(found.compared(by) if by == COMPONENT else _by_time(result, found, by))


def _by_time(result: Result, found: Counted, by: str) -> Comparison:
    """The sums have days and hours in place of the modes that are made from the dated column."""
    sides, time = found.sides, time_of(result, by) if by in result.modes else by
    has_hours = time in ("hour", "hour-of-week") and HOUR in sides.sums.labels
    if not (sides.since and (has_hours or time == "weekday")):
        raise CannotTell(f"the result has no sums by {by} that weeks have in common; name another mode")
    sums, observed = sides.summed(HOUR if has_hours else None)
    if has_hours and sides.odd_hours:
        warn(f"hours that {ODD_HOURS} are left out of both sides", stacklevel=4)
    places = sides.sums.labels[HOUR].values if has_hours else np.zeros(1, int)
    if time != "hour":
        days = np.arange(DAYS_A_WEEK)[:, None]
        is_own = (sides.slots == days)[:, None]
        is_lost = [
            (is_own & side).any(axis=2) & ~(is_own & side & observed).any(axis=2)
            for side in (sides.weeks == 0, sides.weeks > 0)
        ]
        sums = (sums * is_own).reshape(-1, len(sides.slots))
        observed = (observed & ~np.any(is_lost, axis=0)[..., None]).reshape(sums.shape)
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


def _table(result: Result, counts: Counted, by: str, mode: str, shown: Shown) -> pa.Table:
    found, is_shown = shown.compared, shown.is_shown
    labels = pa.array(map(str, found.labels), pa.string())
    if by == COMPONENT and by not in result.modes:
        labels = pa.array(result.components).take(found.labels)
    elif by in result.modes and pa.types.is_boolean(result.labels(by).type):
        labels = labels.cast(pa.bool_()).cast(pa.string())
    if shown.note:
        changed = ", ".join(labels.take(shown.changed).to_pylist())
        note = f"the table leaves out {shown.note}; {how_to_show([mode])} says that they name nobody"
        warn(note + f". Of those, {changed} changed" * bool(changed), stacklevel=3)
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
    if shown.note:
        before, after = (float(own[~is_shown].sum()) for own in (found.before, found.after))
        rest = {"before": before, "after": after, "change": after / before - 1 if before else None}
        row = {"label": WITHHELD, **(rest if shown.is_whole else {}), LISTED: shown.has_changed}
        at = int(np.count_nonzero(found.listed & is_shown)) if shown.has_changed else len(table)
        table = pa.concat_tables([table[:at], pa.Table.from_pylist([row], table.schema), table[at:]])
    if by == COMPONENT and by not in result.modes and (new := counts.divided.unexplained):
        row = {"label": NEW_PATTERNS, "before": 0.0, "after": new, LISTED: True}
        table = pa.concat_tables([pa.Table.from_pylist([row], table.schema), table])
    total = found.shared
    if not (total or pc.any(table[LISTED]).as_py()):
        total = found.total if found.total.listed else counts.compared(None).total
    if total and total.listed:
        row = {name: own if np.isfinite(own) else None for name, own in total._asdict().items()}
        table = pa.concat_tables([pa.Table.from_pylist([row], table.schema), table])
    is_dated = bool(result.summary.without_dates_of(hidden_modes(result)).dates)  # They may be private too.
    sides = {AFTER_DATES: found.after_dates, BEFORE_DATES: found.before_dates}
    return table.replace_schema_metadata(
        {key: ",".join(map(str, own * is_dated)) for key, own in sides.items()}
        | {LEAST_CHANGE: f"{found.least[is_shown].min(initial=np.inf):.2g}"}
        | {SURE_CHANGE: f"{found.sure[is_shown].min(initial=np.inf):.2g}"}
    )
