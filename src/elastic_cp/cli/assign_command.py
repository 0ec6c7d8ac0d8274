"""The command that says which components each label follows."""

import contextlib
import warnings
from typing import Annotated, Any

import elastic_cp
from elastic_cp.cli import later_input
from elastic_cp.cli import parameters as p
from elastic_cp.cli.arguments import Argument, Option
from elastic_cp.cli.clusters import Memory
from elastic_cp.cli.job_display import showing_stalls, watching
from elastic_cp.cli.output import answer, answer_json, answer_table, say
from elastic_cp.errors import STALL_TIMEOUT_S


def assign(
    result_dir: p.ResultDir,
    out: Annotated[str | None, Option(help="A new folder for the Parquet files.")] = None,
    summary: Annotated[
        bool, Option("--summary", help="Print how many riders have each component as their largest.")
    ] = False,
    inputs: Annotated[
        list[str] | None,
        Argument(metavar="[INPUT...]", help="Fit these labels against the result's other modes."),
    ] = None,
    mode: Annotated[str | None, Option(help="Default: the cards, or the longest private mode.")] = None,
    since: later_input.Since = None,
    until: later_input.Until = None,
    closed: later_input.Closed = None,
    unknown: later_input.Unknown = None,
    where: later_input.Where = None,
    multiline: later_input.Multiline = False,
    allow_overlap: later_input.AllowOverlap = False,
    count_rows: later_input.CountRows = False,
    nodes: Annotated[int | None, Option(help="Of the local cluster that fits INPUT.")] = None,
    memory: Memory = None,
    cluster: Annotated[str | None, Option(help=p.CLUSTER_HELP + " Default: start a local one.")] = None,
    upload: p.Upload = None,
    stall_timeout: p.StallTimeout = STALL_TIMEOUT_S,
    as_json: p.Json = False,
) -> None:
    """Write each card, or label of another mode, with its components and its expected counts."""
    from elastic_cp.client.results.people import mode_to_assign

    result = elastic_cp.Result(result_dir)
    if mode is None:
        mode = mode_to_assign(result)
        say(f"assigning the labels of {mode} (--mode chooses another)")
    connecting = showing_stalls(cluster) if cluster and inputs else contextlib.nullcontext(cluster)
    with (
        connecting as connected,
        watching(cluster) as on_status,
        warnings.catch_warnings(record=True) as notes,
    ):
        found: Any = elastic_cp.assign(
            result,
            inputs or None,
            out=out,
            summary=summary,
            mode=mode,
            since=since,
            until=until,
            closed=closed.split(",") if closed else None,
            unknown=unknown,
            where=where or None,
            multiline=multiline,
            allow_overlap=allow_overlap,
            count_rows=count_rows,
            cluster=connected,
            nodes=nodes,
            memory=memory,
            upload=upload,
            stall_timeout=stall_timeout,
            on_status=on_status,
        )
    for note in notes:
        say(str(note.message))
    if summary and as_json:
        answer_json(found.to_pylist())
    elif summary:
        rows = (
            [own["component"] or "(no count)", own["name"], f"{own['riders']:,}"] for own in found.to_pylist()
        )
        answer_table(["COMPONENT", "NAME", "RIDERS"], rows)
    elif as_json:
        answer_json({"out": str(out)})
    else:
        answer(str(out))
