"""Commands about the rows that a cluster keeps."""

import sys
from collections.abc import Callable, Iterator
from typing import TYPE_CHECKING, Annotated, TypeVar

import msgspec

from elastic_cp.cli import parameters as p
from elastic_cp.cli.arguments import Argument, Option
from elastic_cp.cli.job_display import change_line, showing_stalls, watching
from elastic_cp.cli.output import answer, answer_json, answer_table, say
from elastic_cp.client.wording import size
from elastic_cp.errors import STALL_TIMEOUT_S, InputError, LargeDrop

if TYPE_CHECKING:
    from elastic_cp.client.api.datasets import DatasetFacts
    from elastic_cp.protocol.core.datasets import Changed

T = TypeVar("T")


Name = Annotated[str, Argument(metavar="NAME")]
Yes = Annotated[
    bool, Option("--yes", help="Confirm a drop of over half of the days, and of more than seven.")
]
NoKey = Annotated[
    bool,
    Option("--no-key", help="Every row counts, although a column that is not stored seems to be an id."),
]
EqualRows = Annotated[
    bool | None,
    Option(
        "--equal-rows-are-usual/--equal-rows-are-rare",
        help="Without a key: whether to take rows that equal stored ones, from now on.",
    ),
]
Moved = Annotated[
    list[str] | None,
    Option(
        metavar="OLD/=NEW/",
        help="With a key: sort a moved folder's files by its new path.",
    ),
]
Reverts = Annotated[
    bool | None,
    Option("--reverts/--no-reverts", help="With a key: whether a corrected row that comes again counts."),
]
SettledBefore = Annotated[
    str | None,
    Option(metavar="DATE", help="With a key, if an add asks: the first day that may still be corrected."),
]
Edited = Annotated[
    bool, Option("--edited", help="If an add asks: files that have changed only lack erased riders.")
]
_DryRun = Annotated[bool, Option("--dry-run", help="Only say what would go.")]


def _is_at_a_terminal() -> bool:
    return all(stream is not None and stream.isatty() for stream in (sys.stdin, sys.stderr))


def _ask(question: str) -> None:
    say(f"{question} [y/N]")
    if sys.stdin.readline().strip().lower() not in ("y", "yes"):
        raise InputError("that was not confirmed, so nothing was changed")


def confirmed(change: Callable[[bool], T], yes: bool) -> T:
    """Makes a change, which is told `yes`. At a terminal, a large drop is asked about and not refused."""
    try:
        return change(yes)
    except LargeDrop as error:
        if not _is_at_a_terminal():
            raise
        from elastic_cp.protocol.core.drops import CONFIRM

        _ask(f"{str(error).removesuffix(CONFIRM)}Go on?")
    return change(True)


def moves(given: list[str] | None) -> dict[str, str]:
    return dict(map(_move, given or ()))


def _move(text: str) -> tuple[str, str]:
    """The slash tells the two apart where a folder's own name has an equals sign."""
    old, _, new = text.partition("/=" if "/=" in text else "=")
    if not (old and new):
        raise InputError(f"--moved takes two folders, as OLD/=NEW/, and not {text!r}")
    return old, new


def add(
    name: Name,
    inputs: p.Inputs,
    cluster: p.ClusterPath,
    flags: p.ReadingFlags,
    no_key: NoKey = False,
    equal_rows_are_usual: EqualRows = None,
    drop_before: Annotated[
        str | None, Option(metavar="DATE", help="Also drop the days before this, in the same version.")
    ] = None,
    yes: Yes = False,
    moved: Moved = None,
    reverts: Reverts = None,
    settled_before: SettledBefore = None,
    edited: Edited = False,
    refill: Annotated[
        str | None,
        Option(metavar="DATE", help="Take back the drop of the days from this on, or end its week's unload."),
    ] = None,
    upload: p.Upload = None,
    submitter: p.Submitter = None,
    priority: p.Priority = False,
    stall_timeout: p.StallTimeout = STALL_TIMEOUT_S,
    as_json: p.Json = False,
) -> None:
    """Store the rows of the files that are not in yet. The first add fixes the columns and the options."""
    options = flags.options() | {"submitter": submitter, "priority": priority}

    def change(yes: bool) -> "Changed":
        with showing_stalls(cluster) as connected, watching(cluster, fits=False) as on_status:
            return connected.dataset(name).add(
                inputs,
                no_key=no_key,
                equal_rows_are_usual=equal_rows_are_usual,
                drop_before=drop_before,
                yes=yes,
                moved=moves(moved),
                reverts=reverts,
                settled_before=settled_before,
                edited=edited,
                refill=refill,
                upload=upload,
                stall_timeout=stall_timeout,
                on_status=on_status,
                **options,
            )

    changed = confirmed(change, yes)
    _announce(name, changed, as_json)


def list_all(cluster: p.ClusterPath, as_json: p.Json = False) -> None:
    """List the datasets."""
    with showing_stalls(cluster) as connected:
        states = connected.datasets()
    if as_json:
        answer_json(states)
        return
    rows = [
        (each.name, each.version, _rows(each.rows), size(each.copies.bytes), each.copies.fewest)
        for each in states
    ]
    answer_table(("DATASET", "VERSION", "ROWS", "SIZE", "COPIES"), rows)


def show(name: Name, cluster: p.ClusterPath, as_json: p.Json = False) -> None:
    """Show a dataset's version, columns, size and copies, and the rows of each day."""
    with showing_stalls(cluster) as connected:
        facts = connected.dataset(name).show()
    if as_json:
        answer_json(facts)
        return
    lines = {
        "version": facts.version,
        "rows": _rows(facts.rows),
        "dates": " to ".join(map(str, facts.dates)),
        "dated by": facts.dated_by,
        "dropped before": facts.dropped_before,
        "columns": ", ".join(facts.columns),
        "value": facts.value,
        "key": ", ".join(facts.key) or ("none, so every row counts" if facts.no_key else None),
        "equal rows": "usual" if facts.equal_rows_are_usual else None,
        "order": facts.order,
        "reverts corrections": {True: "yes", False: "no", None: None}[facts.reverts],
        "bytes": f"{facts.bytes:,} in one copy",
        "copies": facts.copies.fewest,
    }
    answer("\n".join([*(f"{what}: {fact}" for what, fact in lines.items() if fact), *_notes(facts)]))
    if facts.rows_by_day:
        answer("")
        answer_table(("DAY", "ROWS"), [(day, f"{rows:,}") for day, rows in facts.rows_by_day.items()])


def _rows(count: int | None) -> str:
    return "(withheld)" if count is None else f"{count:,}"


def _notes(facts: "DatasetFacts") -> Iterator[str]:
    for job, kind in facts.changing.items():
        yield f"under way: dataset {kind}, as job {job}"
    if not facts.confirmed:
        yield "note: no coordinator has confirmed its copies and erasures; ask again in a moment"
    if facts.copies.out_of_reach:
        yield f"note: no running node has {facts.copies.out_of_reach:,} of its {facts.copies.files:,} files"
    troubles = dict.fromkeys(
        facts.copies.absent_weeks, "out of reach. If its machines are gone for good, run"
    )
    troubles |= dict.fromkeys(facts.copies.damaged_weeks, "damaged beyond mending. Run")
    for monday, trouble in sorted(troubles.items()):
        yield (
            f"note: a file of the week of {monday} is {trouble} `elastic-cp dataset unload "
            f"{facts.name} --week {monday}`, and add that week's files again"
        )
    for monday in facts.unloaded_weeks:
        yield f"note: the week of {monday} lacks rows until all files that had any are added again"
    if facts.moving:
        yield f"note: {facts.moving:,} of its files are on their way to other machines"
    if facts.keeps_files:
        yield "note: no file is removed until `elastic-cp dataset keep-files --undo`"
    if facts.restored_in is not None:
        yield (
            f"note: a restore or `cluster resume` took it back to version {facts.restored_in}. "
            "No job reads it until you have repeated any later erasures, and run "
            f"`elastic-cp dataset reopen {facts.name}`"
        )
    if facts.erasure:
        awaited = [*(f"job {job}" for job in facts.erasure.jobs), *facts.erasure.machines]
        yield f"erasure: pending{' on ' if awaited else ''}{', '.join(awaited)}"
    elif facts.erased_in:
        yield "erasure: complete"
    if facts.jobs_before_erasure:
        jobs = " ".join(facts.jobs_before_erasure)
        yield f"note: these jobs may still hold an erased label, until `elastic-cp delete JOB`: {jobs}"
    if facts.erased_in:
        yield (
            "note: results from before the erasure, and of plain files, may still hold "
            "an erased label. `elastic-cp erase RESULT_DIR... --labels MODE=FILE` finds and removes it"
        )


def drop(
    name: Name,
    cluster: p.ClusterPath,
    before: Annotated[str, Option(metavar="YYYY-MM-DD", help="The first date to keep.")],
    yes: Yes = False,
    dry_run: _DryRun = False,
    dated_by: p.DatedBy = None,
    stall_timeout: p.StallTimeout = STALL_TIMEOUT_S,
    as_json: p.Json = False,
) -> None:
    """Remove the earlier days. No later add brings them back."""

    def change(yes: bool) -> "Changed":
        with showing_stalls(cluster) as connected, watching(cluster, fits=False) as on_status:
            return connected.dataset(name).drop(
                before,
                yes=yes,
                dry_run=dry_run,
                dated_by=dated_by,
                stall_timeout=stall_timeout,
                on_status=on_status,
            )

    _announce(name, confirmed(change, yes), as_json)


def unload(
    name: Name,
    cluster: p.ClusterPath,
    week: Annotated[str, Option(metavar="YYYY-MM-DD", help="Any of its days, from Monday to Sunday.")],
    dated_by: p.DatedBy = None,
    stall_timeout: p.StallTimeout = STALL_TIMEOUT_S,
    as_json: p.Json = False,
) -> None:
    """Take out one week, as when it is lost. Adding its files again brings it back."""
    with showing_stalls(cluster) as connected, watching(cluster, fits=False) as on_status:
        changed = connected.dataset(name).unload(
            week, dated_by=dated_by, stall_timeout=stall_timeout, on_status=on_status
        )
    _announce(name, changed, as_json)


def erase(
    name: Name,
    cluster: p.ClusterPath,
    labels: p.Labels,
    exact_labels: p.OtherSpellings = False,
    dry_run: _DryRun = False,
    stall_timeout: p.StallTimeout = STALL_TIMEOUT_S,
    as_json: p.Json = False,
) -> None:
    """Remove riders' rows for good. No later add brings them back."""
    with showing_stalls(cluster) as connected:
        dataset, lists = connected.dataset(name), p.files_by_mode("--labels", labels)
        with watching(cluster, fits=False) as on_status:
            changed = dataset.erase(
                lists,
                exact_labels=exact_labels,
                dry_run=dry_run,
                stall_timeout=stall_timeout,
                on_status=on_status,
            )
        _announce(name, changed, as_json)
        if not changed.erased:
            say("note: no row had any of these labels, so check their spelling")
        elif changed.labels_absent:
            later = "" if dry_run else ". Later adds leave them out too"
            say(f"note: {changed.labels_absent:,} of the labels had no row{later}")
        for note in () if dry_run else _notes(dataset.show()):
            say(note)


def reopen(
    name: Name,
    cluster: p.ClusterPath,
    stall_timeout: p.StallTimeout = STALL_TIMEOUT_S,
    as_json: p.Json = False,
) -> None:
    """Let a restored dataset be read, once you have repeated any erasures that came after its backup."""
    with showing_stalls(cluster) as connected, watching(cluster, fits=False) as on_status:
        changed = connected.dataset(name).reopen(stall_timeout=stall_timeout, on_status=on_status)
    _announce(name, changed, as_json)


def delete(
    name: Name,
    cluster: p.ClusterPath,
    yes: Annotated[bool, Option("--yes", help="Do not ask at a terminal.")] = False,
    forget_erasures: Annotated[
        bool, Option("--forget-erasures", help="Let a new dataset of this name have its erased riders.")
    ] = False,
) -> None:
    """Remove a dataset from every node, also from nodes that return later."""
    with showing_stalls(cluster) as connected:
        dataset = connected.dataset(name)
        if not yes and _is_at_a_terminal() and name in (own.name for own in connected.datasets()):
            _ask(f"Delete dataset {name}, with its {_rows(dataset.show().rows)} rows, for good?")
        dataset.delete(forget_erasures=forget_erasures)
    answer(f"dataset {name}: deleted")


def keep_files(
    cluster: p.ClusterPath, undo: Annotated[bool, Option("--undo", help="Let them move again.")] = False
) -> None:
    """Keep every dataset's files where they are, while running machines are backed up."""
    with showing_stalls(cluster) as connected:
        connected.keep_dataset_files(undo=undo)
    answer("the datasets' files may move again" if undo else "the datasets' files stay where they are")


def _announce(name: str, changed: "Changed", as_json: bool) -> None:
    if as_json:
        answer_json(changed)
    else:
        answer(change_line(name, msgspec.structs.asdict(changed)))
