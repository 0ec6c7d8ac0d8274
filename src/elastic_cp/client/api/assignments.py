"""Which components each card, or label of another mode, follows."""

import contextlib
import os
from collections.abc import Sequence
from datetime import date
from pathlib import Path
from typing import Any

import numpy as np
import pyarrow as pa

from elastic_cp import objects
from elastic_cp.client.api import temporary_jobs
from elastic_cp.client.api.cluster import Cluster
from elastic_cp.client.api.fixed_result import FixedResult
from elastic_cp.client.api.forwarding import forwarded
from elastic_cp.client.api.result import Result
from elastic_cp.client.api.whole_fit import fit
from elastic_cp.client.input_names import cluster_of_dataset
from elastic_cp.client.notes import warn
from elastic_cp.client.options import Location, Where
from elastic_cp.client.results.assignment import require_counts, sizes_of, write_assignment, writers_for
from elastic_cp.client.results.staging_folder import staged
from elastic_cp.client.scratch import working_folder
from elastic_cp.client.status import OnStatus
from elastic_cp.errors import STALL_TIMEOUT_S, InputError
from elastic_cp.model.losses import loss_named
from elastic_cp.resources import work_folder


@forwarded()
def assign(
    result: Result | Location,
    data: Any = None,
    *,
    out: Location | None = None,
    summary: bool = False,
    mode: str | None = None,
    since: date | str | None = None,
    until: date | str | None = None,
    closed: Sequence[date | str] | None = None,
    unknown: Any = None,
    where: Where = None,
    multiline: bool = False,
    allow_overlap: bool = False,
    count_rows: bool = False,
    cluster: Cluster | Location | None = None,
    nodes: int | None = None,
    memory: int | str | None = None,
    upload: bool | None = None,
    stall_timeout: float = STALL_TIMEOUT_S,
    on_status: OnStatus | None = None,
) -> Path | str | pa.Table:
    """Writes a new folder of Parquet: `label`, `component`, `member_of`, `count` and `c0`, `c1`, ...

    `mode` is by default the longest that may be people, or else the longest that is not a time.
    Without `data` these are the result's own labels. With it, its labels are fitted on a cluster against the
    result's other modes, which do not move. `data` is read with the result's options, and the remaining
    arguments are those of `fit`.

    With `summary` it returns a table of `component`, `name` and `riders`, which counts each label once, for
    its largest component. `out` may then be left out.
    """
    if out is None and not summary:
        raise InputError("give --out for each label's row, or --summary for the components' sizes")
    with objects.patience(stall_timeout):
        fixed = FixedResult(result.location if isinstance(result, Result) else result, mode)
    if isinstance(result, Result) and fixed.summary.identity != result.summary.identity:
        raise InputError(f"{result.location} was overwritten after it was opened; open it again")
    loss = loss_named(fixed.summary.loss_name)
    folder = None if out is None else os.fspath(out) if objects.is_url(out) else Path(out)
    if not loss.nonnegative:
        raise InputError(
            f"{fixed.location} has the {loss.name} loss, whose components are not counts to assign"
        )
    if fixed.summary.only_given:
        raise InputError(f"{fixed.location} was fitted with --absent unknown, so it has no counts to assign")
    if data is None:
        if any(each is not None for each in (since, until, closed, where)):
            raise InputError("--where, --since, --until and --closed are for an INPUT, and none is given")
        if unknown is not None:
            raise InputError("--unknown is for an INPUT, and none is given; a result knows its own list")
        require_counts(fixed, fixed.assigned)
    if isinstance(folder, Path) and folder.is_dir() and any(folder.iterdir()):
        raise InputError(f"{folder} is not empty; choose a new or empty folder")
    with (
        objects.patience(stall_timeout),
        contextlib.ExitStack() as at_last,
        staged(folder, overwrite=False) if folder else working_folder(work_folder()) as staging,
        writers_for(fixed, fixed.assigned) if folder else contextlib.nullcontext() as mapped,
    ):

        def answer(rows: Result, unit: float = 1.0) -> Path | str | pa.Table:
            if mapped:
                write_assignment(rows, fixed.assigned, staging / "result", mapped, unit)
            return sizes_of(rows, fixed.assigned, fixed.summary.component_names, unit) if summary else folder

        if data is None:
            return answer(fixed, 1 / float(loss.model_for(np.ones(()))))
        cluster = cluster or cluster_of_dataset(data)
        said: dict[str, Any] = {"count_rows": True} if count_rows else {}  # Else the result's word holds.
        with temporary_jobs.deleted_if_failed(cluster, on_status) as watch:
            fitted = fit(
                data,
                fixed.rank,
                staging / "fitted",
                cluster=cluster,
                nodes=nodes,
                memory=memory,
                warm_start=fixed,
                loss="poisson",
                since=since,
                until=until,
                closed=closed,
                unknown=unknown,
                where=where,
                multiline=multiline or fixed.summary.reading().multiline,
                allow_overlap=allow_overlap,
                **said,
                upload=upload,
                stall_timeout=stall_timeout,
                on_status=watch,
            )
        at_last.callback(temporary_jobs.delete, cluster, fitted.summary.job)
        for note in fitted.summary.notes_on_dark_rows:
            warn(note, stacklevel=2)
        return answer(fitted)
