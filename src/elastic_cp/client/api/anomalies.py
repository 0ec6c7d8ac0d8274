"""`anomalies`: where some input departs from what a result expects."""

import contextlib
import math
import os
from collections.abc import Mapping, Sequence
from datetime import date
from functools import partial
from typing import Any, Literal

import msgspec
from msgspec.structs import replace

from elastic_cp.client.anomalies.findings import Anomaly, findings
from elastic_cp.client.anomalies.like_readings import Rows, is_read_alike
from elastic_cp.client.anomalies.other_modes import filters_against, to_be_summed
from elastic_cp.client.anomalies.question import Question, question
from elastic_cp.client.anomalies.units import require_kind_of_value
from elastic_cp.client.api.busy_cards import beyond_one_card
from elastic_cp.client.api.cluster import Cluster, connected
from elastic_cp.client.api.forwarding import forwarded
from elastic_cp.client.api.margins import later_reading, margin_of, sum_again
from elastic_cp.client.groups import groupings, modes_behind
from elastic_cp.client.indices import counted_as
from elastic_cp.client.input_names import DATASET, cluster_of_dataset, dataset_in
from elastic_cp.client.options import Location, Options, Where, several
from elastic_cp.client.results.folder import ResultFolder
from elastic_cp.client.results.summary import Fingerprint
from elastic_cp.client.snapshots import DELTA_VERSION
from elastic_cp.client.tables import as_paths
from elastic_cp.errors import ElasticError, InputError
from elastic_cp.tensor.days.calendar import DAYS_A_WEEK
from elastic_cp.tensor.input.files import local_files
from elastic_cp.tensor.margins import Margin
from elastic_cp.tensor.source import Filter, InputFile, InputOptions

LATE_SHARE = 0.02
"""By which late rows and erasures may have changed a dataset's days, for them to be the result's input."""


class _NotHere(Exception):
    """The paths have no input of the result that can be read."""


@forwarded()
def anomalies(
    result: ResultFolder | Location,
    data: Any,
    by: Sequence[str],
    *,
    baselines: Sequence[ResultFolder | Location] | ResultFolder | Location = (),
    cluster: Cluster | Location | None = None,
    since: date | str | None = None,
    until: date | str | None = None,
    closed: Sequence[date | str] | None = None,
    unknown: Any = None,
    value_is: Literal["count", "amount"] | None = None,
    where: Where = None,
    multiline: bool = False,
    allow_overlap: bool = False,
    count_rows: bool = False,
    earlier: Any = None,
    read_alike: bool = False,
    lookup: Mapping[str, Any] | None = None,
) -> list[Anomaly]:
    """The cells of the modes in `by` whose counts in `data` are far from the result's, worst first.

    `data` is in any form that `fit` takes. It is read with the result's options, but for its period: here, or
    by the nodes of `cluster` if they see it. Unless both have dates, it must be as long as the result's.
    With `baselines`, which are results of more weeks, the mean of all is expected. Days that `data` does
    not cover are named in a `DaysLeftOut` warning.

    Each result's own input is read too, and `earlier` gives it where it was a table or has moved. Without it,
    the sums that the result carries are used. Where it has none, a `CellsLeftOut` warning counts the cells
    that only its model could judge.

    A result whose rows were chosen otherwise than those of `data` is refused, unless you say `read_alike`.
    `by` may name a column of a `lookup`, as `fit` takes one, in place of the mode that it groups.
    """
    given = (
        [result, baselines]
        if isinstance(baselines, str | os.PathLike | ResultFolder)
        else [result, *baselines]
    )
    results = [each if isinstance(each, ResultFolder) else ResultFolder(each) for each in given]
    result = results[0]
    grouped = groupings(result, several(by), lookup)
    asked = question(result, modes_behind(several(by), grouped))
    for own_grouping in grouped.values():
        if own_grouping.mode not in asked.modes:
            raise InputError(f"--by {own_grouping.name}: days and hours cannot be grouped")
    for each in results:
        asked.check(each)
    stated = Options(since=since, until=until, closed=closed, unknown=unknown, where=where, value_is=value_is)
    stated |= Options(allow_overlap=allow_overlap, lookup=None if grouped else lookup)
    options = later_reading(result, stated, multiline, count_rows)
    require_kind_of_value(options)
    summed, left_out = to_be_summed(asked, results, options.unknown)
    with contextlib.ExitStack() as stack:
        paths = stack.enter_context(as_paths(counted_as(result, data)))
        named = cluster or cluster_of_dataset(data) or cluster_of_dataset(earlier)
        cluster = stack.enter_context(connected(named)) if named else None
        dark = filters_against(result, options, left_out)
        reading = replace(options, where=options.where + dark)
        margin = margin_of(result, paths, reading, summed, cluster)
        # Only its sum tells of a dataset's own outages.
        if margin.unknown and (wider := to_be_summed(asked, results, margin.unknown)[0]) != summed:
            margin = margin_of(result, paths, reading, summed := wider, cluster)
        places = [paths] if earlier is None else [stack.enter_context(as_paths(earlier))]
        is_stored = result.summary.dataset or dataset_in(earlier)
        refusal = InputError(f"--earlier is not the very input that {result.location} was fitted to")
        if earlier is not None and not (is_stored or _own_files(result, places[0])):
            raise refusal
        # Files cannot be told to be a dataset's without reading them, so only those of `earlier` are tried.
        tried = [
            _own_rows(
                each,
                places * (earlier is not None or not each.summary.dataset),
                summed,
                dark,
                options.value_is,
                cluster,
            )
            for each in results
        ]
        if earlier is not None and isinstance(tried[0], str):
            raise InputError(f"{refusal}: {tried[0]}; without --earlier the result's own sums judge")
        own_rows = [each if isinstance(each, Rows) else None for each in tried]
        later = Rows(reading, margin, partial(sum_again, cluster, paths, result=result, asked=summed), paths)
        alike, inputs = [], []
        for each, own in zip(results, own_rows, strict=True):
            if read_alike or is_read_alike(each, own, result, later, options, asked.modes):
                alike.append(each)
                inputs.append(own.margin if own else None)
        erased = max(
            0.0 if own else _erased_since(each, paths, cluster)
            for each, own in zip(alike, inputs, strict=True)
        )
        found = findings(asked, summed, margin, alike, inputs, options, left_out, erased, grouped.values())

        def sum_by(modes: Sequence[str], more: tuple[Filter, ...]) -> Margin:
            clock = asked.clock and replace(asked.clock, by=tuple(modes), slots=DAYS_A_WEEK)
            wanted = Question(list(modes), list(modes), None, clock if modes[1:] else None)
            own = cluster._unjudged() if cluster and dataset_in(paths) else cluster
            return sum_again(own, paths, replace(reading, where=reading.where + more), result, wanted)

        return beyond_one_card(found, alike, grouped.values(), len(margin.days), sum_by)


def _erased_since(result: ResultFolder, paths: list[str], cluster: Cluster | None) -> float:
    """At most this part of what it counted has since been erased from the dataset that is read."""
    summary, read = result.summary, result.summary.dataset
    if not (read and cluster and dataset_in(paths) == read.name):
        return 0.0
    return max(0, cluster.dataset(read.name).show().erased_rows - read.erased_rows.rows) / (
        summary.nnz + summary.repeats
    )


def _is_of_delta(result: ResultFolder) -> bool:
    names = [os.path.basename(file.path) for file in result.summary.inputs]
    return bool(names) and all(name.startswith(DELTA_VERSION) for name in names)


def _own_files(result: ResultFolder, paths: list[str]) -> list[InputFile]:
    """Those at `paths`, if they are the very files that the result was fitted to."""
    try:
        files = local_files(paths)
    except (ElasticError, OSError):
        return []
    # A Delta table gives its rows in another order each time, so its copies are known by their version.
    own, theirs = (
        sorted(os.path.basename(file.path) for file in each) for each in (result.summary.inputs, files)
    )
    is_that_version = own == theirs and _is_of_delta(result)
    return files if is_that_version or _identities(files) == _identities(result.summary.inputs) else []


def _own_rows(
    result: ResultFolder,
    places: list[list[str]],
    asked: Question,
    dark: tuple[Filter, ...],
    value_is: Literal["count", "amount"] | None,
    cluster: Cluster | None,
) -> Rows | str:
    """The result's own input, where it was or else at one of `places`. Or why the last is not that."""
    summary = result.summary
    options = replace(msgspec.convert(summary.options, InputOptions), value=summary.value, value_is=value_is)
    own = [DATASET + summary.dataset.name] if summary.dataset else [file.path for file in summary.inputs]

    def sums_of(paths: list[str], options: InputOptions) -> Margin:
        if summary.dataset or dataset_in(paths):
            since, until = min(summary.dates, default=None), max(summary.dates, default=None)
            options = replace(options, since=options.since or since, until=options.until or until)
        if dataset_in(paths):
            options = summary.dated_as_fitted(options)
        if not (
            cluster
            if dataset_in(paths)
            else local_files(paths)
            if summary.dataset
            else _own_files(result, paths)
        ):
            raise _NotHere
        return sum_again(cluster, paths, options, result, asked)

    total, why_not = summary.total or result.weights.sum(), "it cannot be read here"
    for paths in filter(None, [own, *(each for each in places if each != own)]):
        tolerance = LATE_SHARE if summary.dataset and (paths is own or summary.dates) else 1e-3
        try:
            margin = (summed := partial(sums_of, paths))(options)
            if math.isclose(found := margin.sums.sum(), total, rel_tol=tolerance):
                lit = replace(options, where=options.where + dark)
                return Rows(lit, summed(lit) if dark else margin, summed)
            why_not = f"it has a total of {found:,.0f} where that had {total:,.0f}"
        except _NotHere:
            continue
        except (ElasticError, OSError) as error:
            why_not = str(error)
    return why_not


def _identities(files: Sequence[InputFile] | Sequence[Fingerprint]) -> list[tuple[int, str]]:
    return sorted((file.size, file.fingerprint) for file in files)
