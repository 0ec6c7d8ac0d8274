"""The command that runs the weekly job."""

from typing import TYPE_CHECKING, Annotated

from elastic_cp.cli import datasets as d
from elastic_cp.cli import parameters as p
from elastic_cp.cli.arguments import Exit, Option
from elastic_cp.cli.job_display import announce, change_line, showing_stalls, watching
from elastic_cp.cli.output import NOT_CONVERGED, answer, say
from elastic_cp.client.status import Status
from elastic_cp.errors import STALL_TIMEOUT_S

if TYPE_CHECKING:
    from elastic_cp.client.api.result import Result


def refresh(
    dataset: d.Name,
    inputs: p.Inputs,
    cluster: p.ClusterPath,
    out: p.Out,
    weeks: Annotated[int, Option(metavar="N", help="The weeks to fit. They end on --until.")],
    flags: p.RefreshFlags,
    until: Annotated[
        str | None, Option(metavar="YYYY-MM-DD", help="The last date to fit. Default: last Sunday.")
    ] = None,
    warm_start: p.WarmStart = None,
    rank: p.Rank = None,
    keep: Annotated[bool, Option("--keep", help="Drop no earlier days.")] = False,
    yes: d.Yes = False,
    no_key: d.NoKey = False,
    equal_rows_are_usual: d.EqualRows = None,
    moved: d.Moved = None,
    reverts: d.Reverts = None,
    settled_before: d.SettledBefore = None,
    edited: d.Edited = False,
    overwrite: p.Overwrite = False,
    upload: p.Upload = None,
    stall_timeout: p.StallTimeout = STALL_TIMEOUT_S,
    as_json: p.Json = False,
) -> None:
    """Add the new files to a dataset, drop its old days, fit its last weeks and write the result."""
    latest: list[Status] = []

    def run(yes: bool) -> "Result":
        with showing_stalls(cluster) as connected, watching(cluster) as show:

            def on_status(status: Status) -> None:
                latest[:] = [status]
                show(status)

            return connected.refresh(
                dataset,
                inputs,
                weeks,
                out,
                warm_start=warm_start,
                rank=p.ranks(rank),
                keep=keep,
                yes=yes,
                no_key=no_key,
                equal_rows_are_usual=equal_rows_are_usual,
                moved=d.moves(moved),
                reverts=reverts,
                settled_before=settled_before,
                edited=edited,
                upload=upload,
                overwrite=overwrite,
                stall_timeout=stall_timeout,
                on_status=on_status,
                **flags.options() | {"until": until},
            )

    result = d.confirmed(run, yes)
    (say if as_json else answer)(change_line(latest[0].dataset, latest[0].changed))
    announce(result.summary, out, as_json)
    if not result.converged:
        raise Exit(NOT_CONVERGED)
