"""`anomalies`: where some input departs from what a result expects."""

import contextlib
from collections.abc import Sequence
from datetime import date
from typing import Any

from msgspec.structs import replace

from elastic_cp import resources
from elastic_cp.client.anomalies.findings import Anomaly, findings, modes_behind, with_days
from elastic_cp.client.api.cluster import Cluster
from elastic_cp.client.api.warm_start import require_lists
from elastic_cp.client.options import Location, checked, several
from elastic_cp.client.results.folder import ResultFolder
from elastic_cp.client.tables import as_paths
from elastic_cp.model.losses import loss_named
from elastic_cp.tensor.input.files import local_files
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
    not cover are named in a `DaysLeftOut` warning.
    """
    given = [result, baselines] if isinstance(baselines, str) else [result, *baselines]
    results = [each if isinstance(each, ResultFolder) else ResultFolder(each) for each in given]
    result, by = results[0], several(by)
    modes = modes_behind(result, with_days(result, by))
    for baseline in results[1:]:
        modes_behind(baseline, modes)
    dates = checked(result.rank, {"since": since, "until": until})
    options = replace(result.summary.reading(), since=dates["since"], until=dates["until"])
    require_lists(result, options)
    with contextlib.ExitStack() as stack:
        paths = stack.enter_context(as_paths(data))
        if cluster is None:
            return findings(results, by, _sum_here(local_files(paths), options, result.modes, modes))
        connected = cluster if isinstance(cluster, Cluster) else stack.enter_context(Cluster(cluster))
        return findings(results, by, connected.margin(paths, options, result.modes, modes))


def _sum_here(files: list[InputFile], options: InputOptions, modes: Sequence[str], by: list[str]) -> Margin:
    pieces = iter(pieces_of(files))
    with resources.thread_pool() as pool:
        schema = schema_for(by, read_schemas(files, options, pool, fitted=modes), options)

        def read(_: int) -> Margin:
            margin = Margin.empty(len(by))
            for piece in pieces:
                margin.add_batches(read_whole(piece, schema, options, loss_named("poisson").first_bad))
            return margin

        try:
            return Margin.total(list(pool.map(read, range(resources.cores()))))
        finally:
            list(pieces)  # After an error or an interrupt, the other threads find nothing left to read.
