"""Commands about input data."""

import re
from collections.abc import Sequence
from functools import partial
from pathlib import Path
from typing import Annotated, Any

import elastic_cp
from elastic_cp.cli import parameters as p
from elastic_cp.cli.arguments import Argument, Option
from elastic_cp.cli.job_display import value_line
from elastic_cp.cli.output import answer, answer_json, answer_table, progress_line
from elastic_cp.client.wording import size
from elastic_cp.errors import InputError

_MOST_ROWS = 40
_END_ROWS = 7
_for_raw = partial(Option, section="With --raw")


def generate(
    folder: Annotated[Path, Argument(metavar="DIR")],
    riders: Annotated[int, Option(help="Each has about 75 nonzeros, or 17 raw taps a week.")] = 40_000_000,
    stations: int = 12_000,
    kind: Annotated[
        str, Option(help="Or neighbourhoods or lines, with far more patterns than any rank.")
    ] = "stand-in",
    change: Annotated[
        list[str] | None,
        Option(help="For those two kinds: new-fare, closed-station or lost-group. May be repeated."),
    ] = None,
    seed: int = 0,
    week: Annotated[int, Option(help="A later week has new taps, and a tenth of the riders replaced.")] = 0,
    part: Annotated[
        str | None, Option(metavar="I/N", help="Write only part I of N, counted from 0: 0/4 to 3/4.")
    ] = None,
    raw: Annotated[bool, Option("--raw", help="Write a row for each tap, in daily files.")] = False,
    weeks: Annotated[int | None, _for_raw(help="How many weeks. Default: 1.")] = None,
    format: Annotated[str | None, _for_raw(help="parquet, the default, or csv.gz.")] = None,
    late: Annotated[float | None, _for_raw(help="The share of taps that arrive up to a day late.")] = None,
    repeated: Annotated[float | None, _for_raw(help="The share that are sent twice.")] = None,
    corrected: Annotated[float | None, _for_raw(help="The share that are wrong until sent again.")] = None,
    outages: Annotated[float | None, _for_raw(help="The share of stations' hours that are lost.")] = None,
) -> None:
    """Write synthetic transit taps: a week of counts (rider x station x hour x fare), or raw taps."""
    numbers = re.fullmatch(r"(\d{1,9})/(\d{1,9})", "0/1" if part is None else part)
    if not numbers:
        raise InputError(f"--part takes I/N with 0 <= I < N, as in 0/4, not {part!r}")
    given = dict(
        weeks=weeks, format=format, late=late, repeated=repeated, corrected=corrected, outages=outages
    )
    options: dict[str, Any] = {name: value for name, value in given.items() if value is not None}
    if options and not raw:
        raise InputError(f"--{next(iter(options))} needs --raw")
    if raw and (change or kind != "stand-in"):
        raise InputError("raw taps have no --kind or --change")
    options |= {"seed": seed, "week": week, "part": (int(numbers[1]), int(numbers[2]))}
    with progress_line() as show:
        options["progress"] = lambda done, files: show("writing", f"wrote {done} of {files} files")
        if raw:
            taps = elastic_cp.generate_raw(folder, riders, stations, **options)
            said = (
                f"{taps.rows:,} rows in {len(taps.files)} files, {size(taps.size_bytes)}\n"
                f"{taps.taps:,} taps, of which {taps.late:,} are late, {taps.repeated:,} repeated and "
                f"{taps.corrected:,} corrected; {taps.lost:,} more were lost in outages"
            )
        else:
            counts = elastic_cp.generate(folder, riders, stations, kind=kind, changes=change or (), **options)
            said = f"{counts.nnz:,} nonzeros in {len(counts.files)} files, {size(counts.size_bytes)}"
    answer(f"{folder}: {said}")


def inspect(
    inputs: p.Inputs,
    flags: p.InputFlags,
    rank: Annotated[int, Option(help="For the estimate of memory.")] = 32,
    loss: Annotated[str, Option(help="Whose rules the values are checked against.")] = "poisson",
    cluster: p.DatasetCluster = None,
    as_json: p.Json = False,
) -> None:
    """Show what would be fitted: modes, sizes, skew, rows a file and a day, and the memory needed."""
    options = flags.options()
    options["loss"] = loss
    with progress_line() as show:
        show("reading", "reading the input")
        found = elastic_cp.inspect(inputs, rank, cluster=cluster, **options)
    if as_json:
        answer_json(found)
        return

    rows = [
        (
            mode.name,
            mode.column,
            mode.label_type,
            _count(mode.size, mode.size_exact),
            f"{mode.busiest_share:.2%}",
            None if mode.busy_share is None else f"{mode.busy_share:.0%}",
            ", ".join(mode.busiest) or None,
        )
        for mode in found.modes
    ]
    answer_table(("MODE", "COLUMN", "TYPE", "SIZE", "TOP LABEL", "TOP 5%", "BUSIEST"), rows)
    answer(f"\n{value_line(found.value)} (from {found.value_range[0]:g} to {found.value_range[1]:g})")
    sampled = "" if found.complete else f", of which {found.rows_read:,} were read"
    superseded = f", {found.superseded:,} superseded" if found.superseded else ""
    answer(f"rows: {_count(found.rows, found.complete)}{sampled}; {found.dropped:,} dropped{superseded}")
    answer(
        f"at rank {rank}: about {size(found.memory_bytes)} of memory, {size(found.version_bytes)} a version\n"
    )
    files = [(file.path, size(file.size_bytes), _count(file.rows, file.rows_exact)) for file in found.files]
    answer_table(("FILE", "SIZE", "ROWS"), _ends(files))
    if found.rows_by_day:
        answer("")
        days = [(day, f"{rows:,}") for day, rows in found.rows_by_day.items()]
        answer_table(("DAY", "ROWS" if found.complete else "ROWS READ"), _ends(days))
    if hidden := [m.name for m in found.modes if m.is_private or (m.gives_dates and not found.rows_by_day)]:
        answer(f"\nprivate, so without labels or dates: {', '.join(hidden)} (--public MODES shows them)")


def _count(number: int, exact: bool) -> str:
    return f"{number:,}" if exact else f"about {number:,}"


def _ends(rows: Sequence[tuple[str, ...]]) -> Sequence[tuple[str, ...]]:
    """A long list without its middle."""
    if len(rows) <= _MOST_ROWS:
        return rows
    gap = (f"({len(rows) - 2 * _END_ROWS:,} more in --json)", *[""] * (len(rows[0]) - 1))
    return [*rows[:_END_ROWS], gap, *rows[-_END_ROWS:]]
