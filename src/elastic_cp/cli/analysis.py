"""Commands that ask results about other cells and other periods."""

import math
import warnings
from pathlib import Path
from typing import Annotated

from elastic_cp.cli import later_input
from elastic_cp.cli import parameters as p
from elastic_cp.cli.arguments import Argument, Exit, Option
from elastic_cp.cli.job_display import watching
from elastic_cp.cli.output import NOT_CONVERGED, answer, answer_json, answer_table, say
from elastic_cp.errors import STALL_TIMEOUT_S


def expected(
    result_dir: p.ResultDir,
    by: Annotated[str, Option(metavar="MODE,MODE", help="The modes to keep, such as station,hour-of-week.")],
    out: Annotated[Path, Option(metavar="FILE", help="The table to write, as .csv or .parquet.")],
    per_week: Annotated[bool, Option("--per-week", help="For one average week of the period.")] = False,
    beside: Annotated[
        list[str] | None, Option(metavar="INPUT", help="Add its sums as the column `observed`. Repeatable.")
    ] = None,
    since: later_input.Since = None,
    until: later_input.Until = None,
    closed: later_input.Closed = None,
    unknown: later_input.Unknown = None,
    where: later_input.Where = None,
    multiline: later_input.Multiline = False,
    allow_overlap: later_input.AllowOverlap = False,
    count_rows: later_input.CountRows = False,
    cluster: Annotated[str | None, Option(help="Have this cluster's nodes read --beside.")] = None,
    lookup: later_input.Lookup = None,
    as_json: p.Json = False,
) -> None:
    """Write what the model expects in each cell of some modes, as if every cell had been observed."""
    from elastic_cp.client.api import expectations

    with warnings.catch_warnings(record=True) as notes:
        expectations.expected(
            result_dir,
            by.split(","),
            out=out,
            per_week=per_week,
            beside=beside or None,
            since=since,
            until=until,
            closed=closed.split(",") if closed else None,
            unknown=unknown,
            where=where or None,
            multiline=multiline,
            allow_overlap=allow_overlap,
            count_rows=count_rows,
            cluster=cluster,
            lookup=p.files_by_mode("--lookup", lookup) if lookup else None,
        )
    for note in notes:
        say(str(note.message))
    if as_json:
        answer_json({"out": str(out)})
    else:
        answer(str(out))


def score(
    result_dir: p.ResultDir,
    inputs: p.Inputs,
    flags: p.InputFlags,
    mode: Annotated[str | None, Option(help="The mode to fit anew. Default: the riders.")] = None,
    time_limit: Annotated[
        float | None, Option(metavar="SECONDS", help="Stop fitting it after this long.")
    ] = None,
    nodes: Annotated[int | None, Option(help="Of the local cluster.")] = None,
    cluster: Annotated[str | None, Option(help=p.CLUSTER_HELP + " Default: start a local one.")] = None,
    upload: p.Upload = None,
    stall_timeout: p.StallTimeout = STALL_TIMEOUT_S,
    as_json: p.Json = False,
) -> None:
    """Say how well a result's patterns explain INPUT, with its riders fitted to them."""
    from elastic_cp.client.api import score_job

    options = flags.options()
    options["time_limit"] = time_limit
    with warnings.catch_warnings(record=True) as notes, watching(cluster) as on_status:
        found = score_job.score(
            result_dir,
            inputs,
            mode=mode,
            cluster=cluster,
            nodes=nodes,
            upload=upload,
            stall_timeout=stall_timeout,
            on_status=on_status,
            **options,
        )
    for note in notes:
        say(str(note.message))
    if as_json:
        answer_json(found)
    else:
        answer(f"fit {found.fit:.4f} on this input, against {found.own_fit:.4f} on the result's own")
        outcome = "fitted anew" if found.converged else "fitted anew, and did NOT converge"
        answer(f"loss {found.loss:.10g}, {found.nnz:,} nonzeros; the rows of {found.refitted} were {outcome}")
        for name, count in found.new_labels.items():
            answer(f"new labels of {name}: {count:,}")
    if not found.converged:
        raise Exit(NOT_CONVERGED)


def changes(
    result_dir: p.ResultDir,
    by: Annotated[str, Option(metavar="MODE", help="A public mode, such as station, or component.")],
    flags: p.InputFlags,
    inputs: Annotated[
        list[str] | None, Argument(metavar="[INPUT...]", help="Later rows. Default: the result's own sums.")
    ] = None,
    out: Annotated[
        Path | None, Option(metavar="FILE", help="The table to write, as .csv or .parquet.")
    ] = None,
    read_alike: Annotated[
        bool, Option("--read-alike", help="INPUT has the result's kinds of rows, whatever its filters.")
    ] = False,
    nodes: Annotated[int | None, Option(help="Of the local cluster that reads INPUT.")] = None,
    cluster: Annotated[str | None, Option(help="Have this cluster's nodes read INPUT.")] = None,
    upload: p.Upload = None,
    stall_timeout: p.StallTimeout = STALL_TIMEOUT_S,
    as_json: p.Json = False,
) -> None:
    """Compare the newest week's counts, or those of --since to --until, with the weeks before."""
    from elastic_cp.client.api import changes as api

    options = flags.options()
    options["read_alike"] = read_alike
    with warnings.catch_warnings(record=True) as notes, watching(cluster) as on_status:
        table = api.changes(
            result_dir,
            inputs or None,
            by=by,
            out=out,
            cluster=cluster,
            nodes=nodes,
            upload=upload,
            stall_timeout=stall_timeout,
            on_status=on_status,
            **options,
        )
    for note in notes:
        say(str(note.message))
    after, before = (
        table.schema.metadata[key.encode()].decode() for key in (api.AFTER_DATES, api.BEFORE_DATES)
    )
    if after:
        say(f"{_span(after)} against the same weekdays of {_span(before)}")
    least, sure = (float(table.schema.metadata[key.encode()]) for key in (api.LEAST_CHANGE, api.SURE_CHANGE))
    if least < math.inf:
        say(f"a change cannot be told if it is under about {max(least, 0.01):.0%}, or more in small counts")
        say(f"in the steadiest count, one of {math.ceil(100 * sure)}% is found nine times in ten")
    if as_json:
        return answer_json(table.to_pylist())
    if not (listed := table.filter(table[api.LISTED]).to_pylist()):
        return answer("nothing has changed by more than it ordinarily does")
    forms = {"before": "{:,.1f}", "after": "{:,.0f}"} | dict.fromkeys(("change", "low", "high"), "{:+.1%}")
    answer_table(
        [by.upper(), *map(str.upper, forms)],
        (
            [
                "(all together)" if row["label"] is None else row["label"],
                *(None if row[name] is None else form.format(row[name]) for name, form in forms.items()),
            ]
            for row in listed
        ),
    )


def _span(dates: str) -> str:
    each = dates.split(",")
    return f"{each[0]} to {each[-1]} ({len(each)} whole days)" if len(each) > 1 else dates


def track(
    results: Annotated[list[str], Argument(metavar="RESULT_DIR...", help="The earliest first.")],
    out: Annotated[
        list[str] | None,
        Option(metavar="FILE", help="Write the page (.html), or the table (.csv or .parquet). Repeatable."),
    ] = None,
    as_json: p.Json = False,
) -> None:
    """Follow each component through a series of results, and flag those that drift from the first."""
    from elastic_cp.client.api import track_output

    with warnings.catch_warnings(record=True) as notes:
        rows = track_output.track(results, out=out or ()).to_pylist()
    for note in notes:
        say(str(note.message))
    if as_json:
        return answer_json(rows)
    forms = {
        "column": "{}",
        "weight": "{:,.1f}",
        "share": "{:.1%}",
        "change": "{:+.1%}",
        "similarity": "{:.3f}",
    }
    answer_table(
        ["COMPONENT", "RESULT", "UNTIL", *map(str.upper, forms), ""],
        (
            [
                row["component"],
                results[number % len(results)],
                row["until"],
                *(None if row[name] is None else form.format(row[name]) for name, form in forms.items()),
                "drifted" * bool(row["drifted"]),
            ]
            for number, row in enumerate(rows)
        ),
    )
    compared = (name.removeprefix("similarity_") for name in rows[0] if name.startswith("similarity_"))
    say(f"the similarity is of {', '.join(compared)}")
    if not out:
        say("--out track.html draws this as a page")
