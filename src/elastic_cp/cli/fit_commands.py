"""Commands that start a fit."""

import contextlib
from pathlib import Path
from typing import Annotated

import elastic_cp
from elastic_cp.cli import parameters as p
from elastic_cp.cli.arguments import RUNNING, Exit, Option
from elastic_cp.cli.clusters import Memory
from elastic_cp.cli.job_display import advising, announce, showing_stalls, watching
from elastic_cp.cli.output import NOT_CONVERGED, answer, answer_json, say
from elastic_cp.client.results.staging_folder import check_destination
from elastic_cp.client.scratch import working_folder
from elastic_cp.errors import STALL_TIMEOUT_S
from elastic_cp.resources import work_folder

_DEMO_RIDERS = 20_000
_DEMO_STATIONS = 120
_DEMO_RANK = 12


def fit(
    inputs: p.Inputs,
    out: p.Out,
    flags: p.FitFlags,
    rank: p.Rank = None,
    nodes: Annotated[
        int | None,
        Option(section=RUNNING, help="Of the local cluster. Default: suited to the input and the machine."),
    ] = None,
    memory: Memory = None,
    cluster: Annotated[str | None, Option(help=p.CLUSTER_HELP + " Default: start a local one.")] = None,
    warm_start: p.WarmStart = None,
    overwrite: p.Overwrite = False,
    upload: p.Upload = None,
    stall_timeout: p.StallTimeout = STALL_TIMEOUT_S,
    work_dir: Annotated[
        Path | None,
        Option(section=RUNNING, help="Where the local cluster keeps its files. Default: beside the result."),
    ] = None,
    as_json: p.Json = False,
) -> None:
    """Fit a tensor and write the result."""
    connecting = showing_stalls(cluster) if cluster else contextlib.nullcontext()
    with connecting as connected, watching(cluster) as on_status:
        result = elastic_cp.fit(
            inputs,
            p.ranks(rank),
            out,
            nodes=nodes,
            memory=memory,
            cluster=connected,
            warm_start=warm_start,
            overwrite=overwrite,
            upload=upload,
            stall_timeout=stall_timeout,
            work_dir=work_dir,
            on_status=on_status,
            **flags.options(),
        )
    announce(result.summary, out, as_json)
    if not result.converged:
        raise Exit(NOT_CONVERGED)


def submit(
    inputs: p.Inputs,
    cluster: p.ClusterPath,
    flags: p.FitFlags,
    rank: p.Rank = None,
    warm_start: p.WarmStart = None,
    upload: p.Upload = None,
    as_json: p.Json = False,
) -> None:
    """Queue a fit on a cluster, print the job's id and return."""
    with advising(cluster), showing_stalls(cluster) as connected:
        job = connected.submit(inputs, p.ranks(rank), warm_start=warm_start, upload=upload, **flags.options())
    if as_json:
        answer_json({"job": job.id})
    else:
        answer(job.id)


def demo(out: p.Out = "demo-result", overwrite: p.Overwrite = False) -> None:
    """Generate a small week of transit taps, fit it on a local cluster, and write the result and report."""
    check_destination(out, overwrite)
    with working_folder(work_folder()) as scratch:
        folder = scratch / "week"
        generated = elastic_cp.generate(folder, _DEMO_RIDERS, _DEMO_STATIONS)
        say(f"generated {generated.nnz:,} nonzeros (--riders {_DEMO_RIDERS} --stations {_DEMO_STATIONS})")
        with watching(None) as on_status:
            result = elastic_cp.fit(
                folder, _DEMO_RANK, out, week_starts="monday", overwrite=overwrite, on_status=on_status
            )
    page = result.report()
    announce(result.summary, out, as_json=False)
    answer(f"report: {page}")
    if not result.converged:
        raise Exit(NOT_CONVERGED)
