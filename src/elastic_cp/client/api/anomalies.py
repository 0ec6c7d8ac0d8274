"""`anomalies`: where some input departs from what a result expects."""

import contextlib
import math
import os
import warnings
from collections.abc import Sequence
from datetime import date
from typing import Any, Literal

import msgspec
from msgspec.structs import replace

from elastic_cp.client.anomalies.findings import Anomaly, CellsLeftOut, findings
from elastic_cp.client.anomalies.other_modes import filters_against, to_be_summed
from elastic_cp.client.anomalies.question import Question, question
from elastic_cp.client.anomalies.units import require_kind_of_value
from elastic_cp.client.api.cluster import Cluster, connected
from elastic_cp.client.api.margins import later_reading, margin_of, sum_here
from elastic_cp.client.indices import counted_as
from elastic_cp.client.input_names import DATASET, cluster_of_dataset, dataset_in
from elastic_cp.client.options import Location, Options, Where, several
from elastic_cp.client.results.folder import ResultFolder
from elastic_cp.client.results.summary import Fingerprint
from elastic_cp.client.snapshots import DELTA_VERSION
from elastic_cp.client.tables import as_paths
from elastic_cp.client.verify.entries import files_of
from elastic_cp.errors import ElasticError, InputError
from elastic_cp.tensor.margins import Margin
from elastic_cp.tensor.source import Filter, InputFile, InputOptions
from elastic_cp.tensor.stored.precedence import is_among

LATE_SHARE = 0.02
"""By which late rows and erasures may have changed a dataset's days, for them to be the result's input."""


def anomalies(
    result: ResultFolder | Location,
    data: Any,
    by: Sequence[str],
    *,
    baselines: Sequence[ResultFolder | Location] = (),
    cluster: Cluster | Location | None = None,
    since: date | str | None = None,
    until: date | str | None = None,
    closed: Sequence[date | str] | None = None,
    unknown: Any = None,
    value_is: Literal["count", "amount"] | None = None,
    where: Where = None,
    multiline: bool = False,
    earlier: Any = None,
) -> list[Anomaly]:
    """The cells of the modes in `by` whose counts in `data` are far from the result's, worst first.

    `data` is in any form that `fit` takes. It is read with the result's options, but for its period: here, or
    by the nodes of `cluster`, which must see it. Unless both have dates, it must be as long as the result's.
    With `baselines`, which are results of more weeks, the median of all is expected. Days that `data` does
    not cover are named in a `DaysLeftOut` warning.

    Each result's own input is read too, and `earlier` gives it where it was a table or has moved. Without it,
    cells that may be the model's own errors are counted in a `CellsLeftOut` warning.
    """
    given = [result, baselines] if isinstance(baselines, str) else [result, *baselines]
    results = [each if isinstance(each, ResultFolder) else ResultFolder(each) for each in given]
    result = results[0]
    asked = question(result, several(by))
    for each in results:
        asked.check(each)
    summed, left_out = to_be_summed(asked, results)
    stated = Options(since=since, until=until, closed=closed, unknown=unknown, where=where, value_is=value_is)
    options = later_reading(result, stated, multiline)
    require_kind_of_value(options)
    with contextlib.ExitStack() as stack:
        paths = stack.enter_context(as_paths(counted_as(result, data)))
        named = cluster or cluster_of_dataset(data) or cluster_of_dataset(earlier)
        cluster = stack.enter_context(connected(named)) if named else None
        dark = filters_against(result, options, left_out)
        margin = margin_of(result, paths, replace(options, where=options.where + dark), summed, cluster)
        places = [paths] if earlier is None else [stack.enter_context(as_paths(earlier))]
        is_stored = result.summary.dataset or dataset_in(earlier)
        refusal = InputError(f"--earlier is not the very input that {result.location} was fitted to")
        if earlier is not None and not (is_stored or _own_files(result, places[0])):
            raise refusal
        # Files cannot be told to be a dataset's without reading them, so only those of `earlier` are tried.
        tried = [
            _own_margin(
                each,
                places * (earlier is not None or not each.summary.dataset),
                summed,
                dark,
                _added(each, options),
                options.value_is,
                cluster,
            )
            for each in results
        ]
        if earlier is not None and isinstance(tried[0], str):
            raise InputError(f"{refusal}: {tried[0]}; without --earlier the model alone judges")
        inputs = [each if isinstance(each, Margin) else None for each in tried]
        for each in (each for each, own in zip(results, inputs, strict=True) if own is None):
            if added := _added(each, options):
                _name_the_untried(each, added)
        return findings(asked, summed, margin, results, inputs, options, left_out)


def _added(result: ResultFolder, options: InputOptions) -> tuple[Filter, ...]:
    """The command's filters that the fit had not. Their labels need not occur in its input."""
    said = (own for own in options.where if not own.is_inherited)
    fitted = result.summary.reading().where
    return tuple(replace(own, is_inherited=True) for own in said if not is_among(own, fitted))


def _shown(filters: Sequence[Filter]) -> str:
    return " ".join(f"--where {own}" for own in filters)


def _name_the_untried(result: ResultFolder, added: Sequence[Filter]) -> None:
    warnings.warn(
        f"{result.location} was fitted without {_shown(added)}, which cannot be tried on its input; "
        "if that had rows which the filter leaves out, they are still expected",
        CellsLeftOut,
        3,
    )


def _is_of_delta(result: ResultFolder) -> bool:
    names = [os.path.basename(file.path) for file in result.summary.inputs]
    return bool(names) and all(name.startswith(DELTA_VERSION) for name in names)


def _own_files(result: ResultFolder, paths: list[str]) -> list[InputFile]:
    """Those at `paths`, if they are the very files that the result was fitted to."""
    try:
        files = files_of(result, paths)
    except (ElasticError, OSError):
        return []
    # A Delta table gives its rows in another order each time, so its copies are known by their version.
    own, theirs = (
        sorted(os.path.basename(file.path) for file in each) for each in (result.summary.inputs, files)
    )
    is_that_version = own == theirs and _is_of_delta(result)
    return files if is_that_version or _identities(files) == _identities(result.summary.inputs) else []


def _own_margin(
    result: ResultFolder,
    places: list[list[str]],
    asked: Question,
    dark: tuple[Filter, ...],
    added: tuple[Filter, ...],
    value_is: Literal["count", "amount"] | None,
    cluster: Cluster | None,
) -> Margin | str:
    """Of the result's own input, where it was or else at one of `places`. Or why the last is not that."""
    summary = result.summary
    options = replace(msgspec.convert(summary.options, InputOptions), value=summary.value, value_is=value_is)
    own = [DATASET + summary.dataset.name] if summary.dataset else [file.path for file in summary.inputs]

    def summed(paths: list[str], options: InputOptions) -> Margin | None:
        if summary.dataset or dataset_in(paths):
            since, until = min(summary.dates, default=None), max(summary.dates, default=None)
            options = replace(options, since=options.since or since, until=options.until or until)
        if dataset_in(paths):
            options = summary.dated_as_fitted(options)
            return cluster.margin(paths, options, result.modes, asked.modes, asked.clock) if cluster else None
        if not (files := files_of(result, paths) if summary.dataset else _own_files(result, paths)):
            return None
        if cluster is None:
            return sum_here(files, options, result.modes, asked, is_refit=True)
        return cluster.margin(paths, options, result.modes, asked.modes, asked.clock)

    total, why_not = summary.total or result.weights.sum(), "it cannot be read here"
    for paths in filter(None, [own, *(each for each in places if each != own)]):
        tolerance = LATE_SHARE if summary.dataset and (paths is own or summary.dates) else 1e-3
        try:
            if not (margin := summed(paths, options)):
                continue
            if math.isclose(found := margin.sums.sum(), total, rel_tol=tolerance):
                margin = summed(paths, replace(options, where=options.where + dark)) if dark else margin
                break
            why_not = f"it has a total of {found:,.0f} where that had {total:,.0f}"
        except (ElasticError, OSError) as error:
            why_not = str(error)
    else:
        return why_not
    try:
        kept = summed(paths, replace(options, where=options.where + added)) if added else None
    except InputError:  # An input that was filtered already may lack the column.
        kept = None
        _name_the_untried(result, added)
    if kept and (share := kept.sums.sum() / found) < 1 - LATE_SHARE:
        raise InputError(
            f"{_shown(added)} keeps {share:.0%} of what {result.location} was fitted to, so the rest would "
            "seem to be missing; compare with a fit that has this filter, or omit it"
        )
    return margin or why_not


def _identities(files: Sequence[InputFile] | Sequence[Fingerprint]) -> list[tuple[int, str]]:
    return sorted((file.size, file.fingerprint) for file in files)
