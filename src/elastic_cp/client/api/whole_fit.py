"""The whole job in one call: submit, wait and export, on a cluster of its own if none is given."""

import contextlib
import os
import time
from collections.abc import Sequence
from pathlib import Path
from typing import TYPE_CHECKING, Any, Unpack

from elastic_cp import objects
from elastic_cp.client.api import cluster_size
from elastic_cp.client.input_names import cluster_of_dataset, paths_in
from elastic_cp.client.options import Location, Options, Ranks, checked_ranks, settled
from elastic_cp.client.results.held import HeldFolder
from elastic_cp.client.results.staging_folder import check_destination, nearest_folder
from elastic_cp.client.scratch import working_folder
from elastic_cp.client.status import OnStatus
from elastic_cp.errors import ON_ANY_MACHINE, STALL_TIMEOUT_S, ElasticError, InputError, require_whole_package
from elastic_cp.resources import parse_memory, work_folder

if TYPE_CHECKING:
    from elastic_cp.client.api.cluster import Cluster
    from elastic_cp.client.api.job import Job
    from elastic_cp.client.api.result import Result

_ON_THIS_MACHINE = (
    "on this machine. Files are fitted on a local cluster unless --cluster names the one that has them"
)


def fit(
    data: Any,
    rank: Ranks | None = None,
    out: Location | None = None,
    *,
    cluster: "Cluster | Location | None" = None,
    nodes: int | None = None,
    memory: int | str | None = None,
    warm_start: "Result | Location | None" = None,
    omit: Sequence[str] = (),
    overwrite: bool = False,
    upload: bool | None = None,
    stall_timeout: float = STALL_TIMEOUT_S,
    work_dir: Location | None = None,
    on_status: OnStatus | None = None,
    **options: Unpack[Options],
) -> "Result":
    """Fits `data` and returns the result, which says whether it converged.

    Of several ranks, each is fitted, and the result is the one that predicts best. A warm start gives the
    rank, the modes and the loss, unless they are given. `memory`, in bytes or as `8GB`, is the most that the
    fit's own processes use; what does not fit goes to the disk. The result lacks the modes in `omit`.

    `data` is a file, folder or glob, or a list of them; a pandas, Polars or Arrow table, or a dict of
    columns; `Coordinates`, or a tuple of its fields; or a NumPy, SciPy or pyttb tensor. Without `out`, the
    result's files last as long as the returned object or a copy. Raises InputError, Stalled or JobFailed.
    """
    began = time.monotonic()
    ranks = None if rank is None and warm_start is not None else checked_ranks(rank)
    options, cluster = settled(options), cluster or cluster_of_dataset(data)
    if cluster is not None and (nodes is not None or work_dir is not None):
        raise InputError(
            "--nodes and --work-dir are for a fit's own cluster, so they cannot go with --cluster"
        )
    if (memory := parse_memory(memory)) and cluster is not None:
        raise InputError("--memory cannot go with --cluster; give it to `cluster up` or `node`")

    with contextlib.ExitStack() as stack, contextlib.ExitStack() as unless_returned:
        stack.enter_context(objects.patience(stall_timeout))
        held = None
        if out is None:
            held = HeldFolder()
            unless_returned.callback(held.remove)
            out = held.folder / "result"
        check_destination(out, overwrite)

        starting = None
        if cluster is None:
            require_whole_package("a fit on this machine")
            from elastic_cp.cluster import local

            beside = None if objects.is_url(out) else nearest_folder(Path(out))
            work = Path(work_dir) if work_dir is not None else work_folder(beside)
            work = stack.enter_context(working_folder(work))
            if (paths := paths_in(data)) is None:
                from elastic_cp.client.indices import counted_as
                from elastic_cp.client.tables import as_paths
                from elastic_cp.client.unknown import given_cells

                if isinstance(warm_start, str | os.PathLike):
                    from elastic_cp.client.api.result import Result

                    warm_start = Result(warm_start)
                absent = options.get("absent") or (warm_start and warm_start.summary.options.get("absent"))
                data = given_cells(data) if absent == "unknown" else data
                paths = stack.enter_context(as_paths(counted_as(warm_start, data), work))
            count = (
                cluster_size.nodes_for(paths, options.get("grid"), memory, options.get("loss"))
                if nodes is None
                else nodes
            )
            starting = stack.enter_context(local.starting(count, work, memory=memory))
            cluster, data, upload = starting.folder, paths, bool(upload)

        # Imported only now, so that the nodes start meanwhile.
        from elastic_cp.client.api.cluster import Cluster

        if not isinstance(cluster, Cluster):
            cluster = stack.enter_context(Cluster(cluster))
        if starting:
            starting.wait()
            cluster.wait_for_nodes()
        else:
            cluster.wait_for_ledger(stall_timeout)
        job = cluster.submit(
            data, ranks, warm_start=warm_start, upload=upload, stall_timeout=stall_timeout, **options
        )
        try:
            result = job.finish(
                out,
                omit=omit,
                overwrite=overwrite,
                stall_timeout=stall_timeout,
                began=began,
                on_status=on_status,
            )
        except (ElasticError, OSError) as error:
            if starting and isinstance(error, InputError) and str(error).endswith(ON_ANY_MACHINE):
                raise InputError(str(error).replace(ON_ANY_MACHINE, _ON_THIS_MACHINE)) from None
            if not job.has_succeeded:
                raise
            where = _rescue(job) if starting else f"on the cluster, as job {job.id}"
            kind = type(error) if isinstance(error, ElasticError) else ElasticError
            raise kind(f"{error}. The finished fit is kept {where}") from None
        if held:
            result.hold(held)
        unless_returned.pop_all()
        return result


def _rescue(job: "Job") -> str:
    """A fit's own cluster is about to go, and its factors with it."""
    for parent in (Path.cwd(), work_folder()):
        with contextlib.suppress(ElasticError, OSError):
            return f"in {job.export(parent / f'result-{job.id}', stall_timeout=0).path}"
    return "nowhere, since no folder here could take it either"
