"""Commands about the jobs of a standing cluster."""

from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import elastic_cp
from elastic_cp.cli import parameters as p
from elastic_cp.cli.arguments import Argument, Exit, Option
from elastic_cp.cli.job_display import (
    announce,
    change_line,
    observing,
    showing_stalls,
    status_line,
    tensor_lines,
    watching,
)
from elastic_cp.cli.output import NOT_CONVERGED, answer, answer_json, answer_table, say
from elastic_cp.client.status import Node, Status
from elastic_cp.client.wording import duration, moment
from elastic_cp.errors import STALL_TIMEOUT_S, InputError
from elastic_cp.protocol.core.ports import fail_together

if TYPE_CHECKING:
    from elastic_cp.protocol.core.dataset_states import DatasetState

_MACHINES_SHOWN = 8
_ONE_HOST = "note: both saved copies are on one host"


def status(
    cluster: p.ClusterPath,
    job: Annotated[str | None, Argument(metavar="[JOB]")] = None,
    as_json: p.Json = False,
) -> None:
    """Show one job, or else the nodes and the jobs that have not ended."""
    from elastic_cp.protocol.access.overview import UNLED  # Other commands start without the protocol.

    if job is not None:
        with showing_stalls(cluster) as connected:
            return _show_job(connected.job(job).status(), as_json)
    with observing(cluster) as observer:
        nodes, active, notes = observer.survey()
        # A silent leader must not be waited for twice.
        is_led = any(node.alive and "coordinator" in node.roles for node in nodes)
        notes = notes if is_led or not nodes or UNLED in notes else [UNLED, *notes]
        _show_cluster(nodes, active, notes, observer.datasets() if is_led else [], as_json)


def _about(job: Status) -> list[str]:
    more = f" and {len(job.machines) - _MACHINES_SHOWN} more" if len(job.machines) > _MACHINES_SHOWN else ""
    machines = " ".join(job.machines[:_MACHINES_SHOWN]) + more
    submitter = f"{job.submitter}, with priority" if job.priority else job.submitter
    facts = {"name": job.name, "submitted by": submitter, "machines": machines}
    return [f"{what}: {fact}" for what, fact in facts.items() if fact]


def _show_job(found: Status, as_json: bool) -> None:
    if as_json:
        answer_json(found)
        return
    lines = [f"job {found.job}: {status_line(found)}", *_about(found), *tensor_lines(found)]
    if found.ended and found.reason:
        lines.append(f"reason: {found.reason}")
    if found.stragglers:
        lines.append(f"stragglers: {', '.join(found.stragglers)}")
    answer("\n".join([*lines, _ONE_HOST] if found.copies_on_one_host else lines))


def _show_cluster(
    nodes: list[Node], active: list[Status], notes: list[str], datasets: list["DatasetState"], as_json: bool
) -> None:
    one_host = fail_together(node.address for node in nodes)
    if as_json:
        answer_json(
            {
                "nodes": nodes,
                "jobs": active,
                "datasets": datasets,
                "copies_on_one_host": one_host,
                "notes": notes,
            }
        )
        return
    columns: dict[str, list[object]] = {
        "NODE": [node.id for node in nodes],
        "MACHINE": [node.machine for node in nodes],
        "ZONE": [node.zone for node in nodes],
        "PID": [node.pid for node in nodes],
        "STATE": [node.condition for node in nodes],
        "ROLES": [",".join(node.roles) or None for node in nodes],
    }
    if not any(columns["ZONE"]):
        del columns["ZONE"]
    answer_table(list(columns), list(zip(*columns.values(), strict=True)))
    for machine, reasons in {node.machine: node.in_the_way for node in nodes if node.in_the_way}.items():
        answer("\n  ".join([f"{machine} is not yet safe to stop:", *reasons]))
    for each in active:
        answer("\n  ".join([f"job {each.job}: {status_line(each)}", *_about(each)]))
    for own in datasets:
        rows = "" if own.rows is None else f" {own.rows:,} rows,"
        answer(f"dataset {own.name}: version {own.version},{rows} {own.copies.fewest} copies")
    for note in notes:
        answer(f"note: {note}")
    if one_host:
        answer(_ONE_HOST)


def jobs(cluster: p.ClusterPath, as_json: p.Json = False) -> None:
    """List the jobs, oldest first."""
    with observing(cluster) as observer:
        found = observer.jobs()
    if as_json:
        answer_json(found)
        return
    answer_table(
        (
            "JOB",
            "SUBMITTED",
            "STATE",
            "RANK",
            "VERSION",
            "FIT",
            "INPUT",
            "MODES",
            "WHERE",
            "PERIOD",
            "BY",
            "NAME",
        ),
        [
            (
                each.job,
                moment(each.submitted_at),
                each.condition,
                None if each.change else each.rank,
                each.version,
                None if each.fit is None else f"{each.fit:.4f}",
                each.task or each.inputs[0] + (" ..." if len(each.inputs) > 1 else ""),
                ",".join(each.modes or ()) or None,
                " ".join(each.filters) or None,
                f"{each.since or ''}..{each.until or ''}" if each.since or each.until else None,
                each.submitter,
                each.name,
            )
            for each in found
        ],
    )


def versions(job: p.JobId, cluster: p.ClusterPath, as_json: p.Json = False) -> None:
    """List a job's saved versions, oldest first."""
    with elastic_cp.Cluster(cluster) as connected:
        found = connected.job(job).versions()
    if as_json:
        answer_json(found)
        return
    answer_table(
        ("VERSION", "LOSS", "FIT", "TIME", "EXCHANGES", "RANK"),
        [
            (v.version, f"{v.loss:.10g}", f"{v.fit:.6f}", duration(v.seconds), f"{v.exchanges:.1f}", v.rank)
            for v in found
        ],
    )


def wait(
    job: p.JobId,
    cluster: p.ClusterPath,
    out: Annotated[str | None, Option(help="Then write the result to this folder.")] = None,
    overwrite: p.Overwrite = False,
    stall_timeout: p.StallTimeout = STALL_TIMEOUT_S,
    as_json: p.Json = False,
) -> None:
    """Follow a job until it ends. The exit status is that of `fit`."""
    with showing_stalls(cluster) as connected, watching(cluster) as on_status:
        waited = connected.job(job, stall_timeout=stall_timeout)
        if out:
            result = waited.finish(out, overwrite=overwrite, stall_timeout=stall_timeout, on_status=on_status)
        else:
            final = waited.wait(stall_timeout=stall_timeout, on_status=on_status)
    if out:
        announce(result.summary, out, as_json)
    elif as_json:
        answer_json(final)
    else:
        answer(change_line(final.dataset, final.changed) if final.change else status_line(final))
    if not (result.converged if out else final.state == "converged"):
        raise Exit(NOT_CONVERGED)


def logs(job: p.JobId, cluster: p.ClusterPath, as_json: p.Json = False) -> None:
    """Show what has happened to a job."""
    with elastic_cp.Cluster(cluster) as connected:
        events = connected.job(job).logs()
    if as_json:
        answer_json(events)
        return
    for event in events:
        answer(f"{moment(event.time)}  {event.kind:<7}  {event.text}")


def trace(
    job: p.JobId, cluster: p.ClusterPath, out: Annotated[Path, Option(help="The JSON file to write.")]
) -> None:
    """Write what every node spent its time on, as a trace that Perfetto opens."""
    with elastic_cp.Cluster(cluster) as connected:
        missing = connected.job(job).trace(out)
    if missing:
        say(f"note: the trace lacks the nodes that did not answer: {', '.join(missing)}")
    answer(f"trace: {out}")


def cancel(job: p.JobId, cluster: p.ClusterPath) -> None:
    """End a job. Its latest saved version can still be exported."""
    with elastic_cp.Cluster(cluster) as connected:
        answer(f"job {job}: {connected.job(job).cancel().condition}")


def restart(job: p.JobId, cluster: p.ClusterPath) -> None:
    """Give up an unfinished job's versions, and run it again from its input."""
    with elastic_cp.Cluster(cluster) as connected:
        answer(f"job {job}: {connected.job(job).restart().state}")


def delete(
    cluster: p.ClusterPath,
    jobs: Annotated[list[str] | None, Argument(metavar="[JOB...]")] = None,
    older_than: Annotated[
        str | None, Option(metavar="AGE", help="All jobs that ended at least so long ago, such as 7d or 12h.")
    ] = None,
    mine: Annotated[bool, Option("--mine", help="Of those, only the ones under your login.")] = False,
) -> None:
    """Remove jobs and their data from every node, also from nodes that return later."""
    if bool(jobs) == (older_than is not None) or (jobs and mine):
        raise InputError("name the jobs, or else give --older-than AGE, with or without --mine")
    with elastic_cp.Cluster(cluster) as connected:
        if jobs:
            connected.delete(*jobs)
        elif not (jobs := connected.delete_older_than(older_than or "", mine=mine)):
            say(f"no job {'of yours ' * mine}ended so long ago")
    for job in dict.fromkeys(jobs or ()):
        answer(f"job {job}: deleted")
