"""How the modes that `--public` names get from a job's submission into its result."""

from collections.abc import Sequence

import msgspec
from msgspec.structs import replace

from elastic_cp.client.results.folder import ResultFolder
from elastic_cp.client.results.summary import Event, Summary
from elastic_cp.errors import InputError
from elastic_cp.protocol.core.records import PUBLIC_NOTE, JobRecord


def notes_on(
    given: Sequence[str], asked: Sequence[str] | None, earlier: ResultFolder | None
) -> dict[str, str]:
    """`asked` is `--modes`. Without it, the modes are known only once the input has been read."""
    if asked:
        spelled = [each.strip().lower() for each in asked]
        known = {form for each in spelled for form in (each, each.rpartition(":")[2], each.replace(":", "-"))}
        for name in (name for name in given if name.strip().lower() not in known):
            raise InputError(f"--public {name}: there is no such mode; the modes are {', '.join(asked)}")
    # With their columns, so that `time:date` does not speak for a later `born:date`.
    inherited = map(earlier.summary.names.asked_as, earlier.summary.public) if earlier else ()
    names = [*inherited, *given]
    return {PUBLIC_NOTE: msgspec.json.encode(names).decode()} if names else {}


def recorded(summary: Summary, record: JobRecord) -> Summary:
    """A name that is no mode's shows nothing, so it costs a note and not the fit."""
    assert record.spec
    names = msgspec.json.decode(record.spec.notes.get(PUBLIC_NOTE, "[]"), type=list[str])
    found = {name: summary.names.called(name) for name in names}
    notes = [
        Event(record.submitted_at, "note", f"--public {name} names no mode")
        for name, mode in found.items()
        if mode is None
    ]
    public = [mode for mode in summary.modes if mode in found.values()]
    return replace(summary, public=public, events=[*notes, *summary.events])
