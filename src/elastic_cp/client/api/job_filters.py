"""Jobs' filters and paths, as a listing shows them. Labels appear by the rules of `results/privacy.py`."""

import contextlib
from collections.abc import Collection

import msgspec
from msgspec.structs import replace

from elastic_cp.client.results.privacy import has_long_number, is_always_public
from elastic_cp.client.status import Status
from elastic_cp.protocol.access.control import ASK_TIMEOUT_S, Control
from elastic_cp.protocol.core import distance, headcount, label_files
from elastic_cp.protocol.core.ports import LedgerUnavailable, Member
from elastic_cp.protocol.core.records import PUBLIC_NOTE, JobRecord
from elastic_cp.protocol.core.stored import Folder
from elastic_cp.protocol.core.tasks import few_at_a_time
from elastic_cp.protocol.storage import small_files
from elastic_cp.tensor.labelling import filtered_users
from elastic_cp.tensor.labelling.shown import is_public_by_name
from elastic_cp.tensor.source import Filter

READS_AT_ONCE = 16
_NOTHING = label_files.JobLists()


def shown_filters(record: JobRecord, whole: tuple[Filter, ...] | None = None) -> tuple[str, ...]:
    """Each `--where` and `--leave-out`. `whole` has the labels of the former, which the record lacks."""
    assert record.spec is not None
    options = record.spec.options
    where = (own if _names_nobody(own, record) else replace(own, labels=()) for own in whole or options.where)
    return (*map(str, where), *(f"{mode}!=..." for mode, _ in options.leave_out))


class FilterLabels:
    """Reads the paths, and the labels that may be shown, from the jobs' files, once for each job."""

    def __init__(self, control: Control, timeout_s: float = ASK_TIMEOUT_S) -> None:
        self._control, self._timeout_s = control, timeout_s
        self._read: dict[str, label_files.JobLists] = {}
        """By the file's folder."""

    async def read(self, records: Collection[JobRecord]) -> None:
        """The latest first, for a short while. A listing does not wait for nodes that are away."""
        folders = {own.lists.path: own.lists for own in records if own.lists and _has_more_to_show(own)}
        self._read = {path: own for path, own in self._read.items() if path in folders}
        if unread := [folder for path, folder in reversed(folders.items()) if path not in self._read]:
            with contextlib.suppress(TimeoutError, LedgerUnavailable):
                async with distance.timeout(self._timeout_s):
                    alive = await self._control.alive()
                    await few_at_a_time((self._read_one(alive, own) for own in unread), READS_AT_ONCE)

    def put_in(self, status: Status, record: JobRecord) -> Status:
        own = self._of(record)
        return replace(
            status,
            filters=shown_filters(record, own.options.where),
            common_filters=tuple(at for at, each in enumerate(own.options.where) if _is_common(each, record)),
            inputs=own.patterns or status.inputs,
        )

    def paths_of(self, record: JobRecord) -> tuple[str, ...]:
        return self._of(record).patterns

    def _of(self, record: JobRecord) -> label_files.JobLists:
        return self._read.get(record.lists.path if record.lists else "", _NOTHING)

    async def _read_one(self, alive: list[Member], folder: Folder) -> None:
        name, stored = folder.name(0), folder.files[0]
        if (
            data := await small_files.read(self._control.network, alive, name, stored, self._timeout_s)
        ) is not None:
            whole = label_files.unpack(data, label_files.JobLists)
            shown = label_files.Lists(tuple(replace(own, listed=None) for own in whole.options.where))
            self._read[folder.path] = label_files.JobLists(shown, patterns=whole.patterns)


def _named_public(record: JobRecord) -> list[str]:
    return (
        msgspec.json.decode(record.spec.notes.get(PUBLIC_NOTE, "[]"), type=list[str]) if record.spec else []
    )


def _has_more_to_show(record: JobRecord) -> bool:
    if record.spec is None or (record.ended and record.change):  # Its file is gone.
        return False
    named = _named_public(record)
    return any("*" in path for path in record.spec.inputs) or any(
        is_always_public(own.name, own.time_part, named) or is_public_by_name(own.name, named)
        for own in record.spec.options.where
    )


def _names_nobody(own: Filter, record: JobRecord) -> bool:
    return is_always_public(own.name, own.time_part, _named_public(record)) or _is_common(own, record)


def _is_common(own: Filter, record: JobRecord) -> bool:
    if (layout := record.layout) is None or any(map(has_long_number, own.labels)):
        return False
    if (riders := headcount.riders_of(layout)) is None or not headcount.are_surely_riders(layout):
        return False
    return filtered_users.are_common(own, riders.source, layout.in_filters)
