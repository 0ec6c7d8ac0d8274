"""`anomalies`: where some input departs from what a result expects."""

import contextlib
import math
from collections.abc import Sequence
from datetime import date
from typing import Any

import msgspec
from msgspec.structs import replace

from elastic_cp import resources
from elastic_cp.client.anomalies.findings import Anomaly, findings
from elastic_cp.client.anomalies.question import Question, question
from elastic_cp.client.api.cluster import Cluster
from elastic_cp.client.api.warm_start import require_lists
from elastic_cp.client.options import Location, checked, several
from elastic_cp.client.results.folder import ResultFolder
from elastic_cp.client.results.summary import Fingerprint
from elastic_cp.client.tables import as_paths
from elastic_cp.client.verify.entries import files_of
from elastic_cp.errors import ElasticError
from elastic_cp.model.losses import loss_named
from elastic_cp.tensor.input.files import local_files
from elastic_cp.tensor.input.overlaps import refuse_scattered
from elastic_cp.tensor.input.reading import pieces_of, read_schemas, read_whole
from elastic_cp.tensor.margins import Margin, schema_for
from elastic_cp.tensor.source import InputFile, InputOptions


def anomalies(
    result: ResultFolder | Location,
    data: Any,
    by: Sequence[str],
    *,
    baselines: Sequence[ResultFolder | Location] = (),
    cluster: Cluster | Location | None = None,
    since: date | str | None = None,
    until: date | str | None = None,
) -> list[Anomaly]:
    """The cells of the modes in `by` whose counts in `data` are far from the result's, worst first.

    `data` is in any form that `fit` takes, and covers as long a time as the result's input did. It is read
    with the result's options, but for its dates: here, or by the nodes of `cluster`, which must see it.
    With `baselines`, which are results of more weeks, the median of all is expected. Days that `data` does
    not cover are named in a `DaysLeftOut` warning. Each result's own input is read too. Where that has gone,
    cells that may be the model's own errors are counted in a `CellsLeftOut` warning.
    """
    given = [result, baselines] if isinstance(baselines, str) else [result, *baselines]
    results = [each if isinstance(each, ResultFolder) else ResultFolder(each) for each in given]
    result = results[0]
    asked = question(result, several(by))
    for each in results:
        asked.check(each)
    dates = checked(result.rank, {"since": since, "until": until})
    options = replace(result.summary.reading(), since=dates["since"], until=dates["until"])
    require_lists(result, options)
    with contextlib.ExitStack() as stack:
        paths = stack.enter_context(as_paths(data))
        if cluster is not None and not isinstance(cluster, Cluster):
            cluster = stack.enter_context(Cluster(cluster))
        if cluster is None:
            margin = _sum_here(local_files(paths), options, result.modes, asked)
        else:
            margin = cluster.margin(paths, options, result.modes, asked.modes, asked.clock)
        inputs = [_own_margin(each, asked, cluster) for each in results]
        return findings(asked, margin, results, inputs, options.span)


def _own_margin(result: ResultFolder, asked: Question, cluster: Cluster | None) -> Margin | None:
    """Of the very files that the result was fitted to. None if they have changed or cannot be read."""
    summary = result.summary
    options = replace(msgspec.convert(summary.options, InputOptions), value=summary.value)
    paths = [file.path for file in summary.inputs]
    try:
        files = files_of(result, paths)
        if not files or _identities(files) != _identities(summary.inputs):
            return None
        if cluster is None:
            margin = _sum_here(files, options, result.modes, asked, is_refit=True)
        else:
            margin = cluster.margin(paths, options, result.modes, asked.modes, asked.clock)
    except (ElasticError, OSError):
        return None
    total = summary.total or result.weights.sum()
    return margin if math.isclose(margin.sums.sum(), total, rel_tol=1e-3) else None


def _identities(files: Sequence[InputFile] | Sequence[Fingerprint]) -> list[tuple[int, str]]:
    return sorted((file.size, file.fingerprint) for file in files)


def _sum_here(
    files: list[InputFile],
    options: InputOptions,
    modes: Sequence[str],
    asked: Question,
    is_refit: bool = False,
) -> Margin:
    pieces, clock = iter(pieces_of(files)), asked.clock
    with resources.thread_pool() as pool:
        whole = read_schemas(files, options, pool, fitted=modes, is_refit=is_refit)
        schema = schema_for(clock.modes if clock else asked.modes, whole, options)

        def read(_: int) -> Margin:
            margin = Margin.empty(len(asked.modes), clock)
            for piece in pieces:
                margin.add_batches(read_whole(piece, schema, options, loss_named("poisson").first_bad))
            return margin

        try:
            total = Margin.total(list(pool.map(read, range(resources.cores()))))
        finally:
            list(pieces)  # After an error or an interrupt, the other threads find nothing left to read.
    refuse_scattered(schema, total.sightings)
    return total
