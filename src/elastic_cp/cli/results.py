"""Commands that write, check and present results."""

import time
import warnings
from collections.abc import Collection
from pathlib import Path
from typing import Annotated, Any, Literal

import elastic_cp
from elastic_cp.cli import later_input
from elastic_cp.cli import parameters as p
from elastic_cp.cli.arguments import Option
from elastic_cp.cli.job_display import announce, showing_stalls, status_line
from elastic_cp.cli.output import answer, answer_json, answer_table, progress_line, say
from elastic_cp.client.time_left import TimeLeft
from elastic_cp.errors import ElasticError

_MOST_ANOMALIES = 30

_Public = Annotated[
    list[str] | None, Option(metavar="MODES", help="Further modes whose labels may be shown to others.")
]


def export(
    job: p.JobId,
    cluster: p.ClusterPath,
    out: p.Out,
    version: Annotated[int | None, Option(help="Default: the latest saved.")] = None,
    omit_mode: Annotated[
        list[str] | None, Option(metavar="MODE", help="Leave out this mode's labels and rows. Repeatable.")
    ] = None,
    overwrite: p.Overwrite = False,
    stall_timeout: p.StallTimeout = 60.0,
    as_json: p.Json = False,
) -> None:
    """Write a saved version of a job as a result folder."""
    with showing_stalls(cluster) as connected, progress_line() as show:
        result = connected.job(job, stall_timeout=stall_timeout).export(
            out,
            version=version,
            omit=omit_mode or (),
            overwrite=overwrite,
            stall_timeout=stall_timeout,
            on_status=lambda status: show("export", status_line(status)),
        )
    announce(result.summary, out, as_json)


def verify(
    result_dir: p.ResultDir,
    inputs: p.Inputs,
    cluster: Annotated[
        str | None, Option("--cluster", help="Its nodes read a dataset, or files that this machine lacks.")
    ] = None,
    as_json: p.Json = False,
) -> None:
    """Recompute the loss and the fit in float64, from the exported factors and the input."""
    with progress_line() as show:
        time_left = TimeLeft()

        def on_step(step: str, done: float) -> None:
            show(step, f"{step} {done:.0%}{time_left.words(step, done, time.monotonic())}")

        found = elastic_cp.verify(result_dir, inputs, cluster=cluster, on_step=on_step)
    if as_json:
        answer_json(found)
    if not found.agrees:
        raise ElasticError("; ".join(found.disagreements))
    if not as_json:
        loss = f"loss {found.loss:.10g} (relative difference {found.relative_error:.1e})"
        version = f" of the dataset's version {found.dataset_version}" * bool(found.dataset_version)
        sample = "; the absent cells were checked by a sample" * found.is_sampled
        answer(f"verified: {loss}, fit {found.fit:.6f}, {found.nnz:,} nonzeros{version}{sample}")


def report(
    result_dir: p.ResultDir,
    out: Annotated[str | None, Option(help="Default: report.html in the result.")] = None,
    public: _Public = None,
    show_mode: Annotated[list[str] | None, Option(metavar="MODE", help="As --public, for one mode.")] = None,
    hide_mode: Annotated[list[str] | None, Option(metavar="MODE", help="Leave this mode out too.")] = None,
    names: p.Names = None,
) -> None:
    """Write one self-contained HTML page that shows each component."""
    result, named, hide = elastic_cp.Result(result_dir), _names(public) + (show_mode or []), hide_mode or ()
    page = result.report(out, public=named, hide=hide, names=names)
    _say_hidden(result.hidden_modes(named), result.exported_modes, hide, result.withheld_labels(named, hide))
    answer(str(page))


def table(
    result_dir: p.ResultDir,
    out: Annotated[Path, Option(metavar="FILE", help="The table to write, as .csv or .parquet.")],
    public: _Public = None,
    names: p.Names = None,
) -> None:
    """Write the public modes as one long table, for a spreadsheet or a BI tool."""
    result, named = elastic_cp.Result(result_dir), _names(public)
    result.table(out, public=named, names=names)
    _say_hidden(result.hidden_modes(named), result.exported_modes, (), result.withheld_labels(named))
    answer(str(out))


def strip(
    result_dir: p.ResultDir,
    out: p.Out,
    public: _Public = None,
    omit_mode: Annotated[
        list[str] | None, Option(metavar="MODE", help="Leave this mode out too. Repeatable.")
    ] = None,
    all_components: Annotated[
        bool, Option("--all-components", help="Keep even those that a handful of riders make.")
    ] = False,
    overwrite: p.Overwrite = False,
) -> None:
    """Copy a result without its private modes' labels and rows, so that it can be shared."""
    result, named, omit = elastic_cp.Result(result_dir), _names(public), omit_mode or ()
    hidden = result.hidden_modes(named)  # Before the copy may take the result's place.
    withheld = result.withheld_labels(named, omit)
    stripped = result.strip(
        out, public=named, omit=omit, all_components=all_components, overwrite=overwrite
    ).summary
    _say_hidden(hidden, result.exported_modes, omit, withheld)
    if stripped.omitted_components:
        names = ", ".join(f"c{number}" for number in stripped.omitted_components)
        say(f"left out {names}, which a handful of private labels make; the others are numbered anew")
        say("if those labels name nobody, --public for their mode keeps these components")
    answer(f"{out}: without {', '.join(stripped.omitted_modes) or 'its report, and with every mode'}")


def _names(lists: list[str] | None) -> list[str]:
    return [name for each in lists or () for name in each.split(",")]


def _say_hidden(
    reasons: dict[str, str], held: Collection[str], on_request: Collection[str], withheld: list[str]
) -> None:
    for note in withheld:
        say(f"hid {note}")
    for mode, reason in reasons.items():
        if mode in held and mode not in on_request:
            say(f"hid the labels of {mode}: {reason}")


def anomalies(
    result_dir: p.ResultDir,
    inputs: p.Inputs,
    by: Annotated[str, Option(metavar="MODE,MODE", help="The modes to compare by, such as station,weekday.")],
    baseline: Annotated[
        list[str] | None, Option(metavar="RESULT", help="Another earlier week to judge against. Repeatable.")
    ] = None,
    cluster: Annotated[str | None, Option(help="Have this cluster's nodes read INPUT.")] = None,
    since: later_input.Since = None,
    until: later_input.Until = None,
    closed: later_input.Closed = None,
    unknown: later_input.Unknown = None,
    where: later_input.Where = None,
    multiline: later_input.Multiline = False,
    allow_overlap: later_input.AllowOverlap = False,
    count_rows: later_input.CountRows = False,
    value_is: Annotated[
        Literal["count", "amount"] | None, Option(help="What the value is, unless the result records that.")
    ] = None,
    earlier: Annotated[
        list[str] | None, Option(metavar="INPUT", help="The result's own input, if it has moved. Repeatable.")
    ] = None,
    read_alike: Annotated[
        bool,
        Option("--read-alike", help="The periods have the same kinds of rows, though their filters differ."),
    ] = False,
    lookup: later_input.Lookup = None,
    as_json: p.Json = False,
) -> None:
    """List where INPUT departs from what a result expects, worst first."""
    from elastic_cp.client.results.modes import label_text, numbering_of, time_of
    from elastic_cp.tensor.days.calendar import DAY_NAMES

    result, names = elastic_cp.Result(result_dir), by.split(",")
    with progress_line() as show, warnings.catch_warnings(record=True) as notes:
        show("reading", "reading the input")
        found = elastic_cp.anomalies(
            result,
            inputs,
            names,
            baselines=baseline or (),
            cluster=cluster,
            since=since,
            until=until,
            closed=closed.split(",") if closed else None,
            unknown=unknown,
            where=where or None,
            multiline=multiline,
            allow_overlap=allow_overlap,
            count_rows=count_rows,
            value_is=value_is,
            earlier=earlier or None,
            read_alike=read_alike,
            lookup=p.files_by_mode("--lookup", lookup) if lookup else None,
        )
    for note in notes:
        say(str(note.message))
    is_partial = any(note.category in (elastic_cp.DaysLeftOut, elastic_cp.CellsLeftOut) for note in notes)
    if as_json:
        answer_json(found)
    elif not found:
        answer("no anomalies in what could be judged" if is_partial else "no anomalies")
    else:
        times = {name: time_of(result, name) if name in result.modes else "weekday" for name in names}
        numberings = {name: numbering_of(result, name) for name in (*names, "weekday")}

        def cells(labels: dict[str, Any]) -> list[str]:
            if None in labels.values():
                day = labels.get("weekday")
                whole = "the input" if day is None else DAY_NAMES[numberings["weekday"].place(day, "weekday")]
                return [f"all of {whole}", *[""] * (len(names) - 1)]
            return [label_text(label, times[name], numberings[name]) for name, label in labels.items()]

        rows = [
            [*cells(each.labels), f"{each.observed:,.0f}", f"{each.expected:,.1f}", f"{each.score:.1f}"]
            for each in found[:_MOST_ANOMALIES]
        ]
        answer_table([*map(str.upper, names), "OBSERVED", "EXPECTED", "SCORE"], rows)
        if len(found) > len(rows):
            answer(f"({len(found) - len(rows):,} more in --json)")
