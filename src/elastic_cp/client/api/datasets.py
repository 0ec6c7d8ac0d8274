"""Rows that a cluster keeps, so that later fits need not read their files again."""

import contextlib
from collections.abc import Callable, Iterable, Iterator, Mapping
from datetime import date
from typing import Any, Unpack

import msgspec
from msgspec.structs import replace

from elastic_cp import objects
from elastic_cp.client.api.bridge import Bridge
from elastic_cp.client.api.job import Job
from elastic_cp.client.api.statuses import kind_of_change
from elastic_cp.client.input_names import paths_in
from elastic_cp.client.options import Location, Options, checked, checked_date, with_list_read
from elastic_cp.client.status import OnStatus
from elastic_cp.client.tables import as_paths
from elastic_cp.errors import STALL_TIMEOUT_S, InputError, LargeDrop
from elastic_cp.model.problem import Settings
from elastic_cp.protocol.access.control import Control
from elastic_cp.protocol.access.datasets import dataset_record, dataset_state, delete_dataset
from elastic_cp.protocol.core import drops, traces
from elastic_cp.protocol.core.dataset_states import DatasetState, Pending
from elastic_cp.protocol.core.datasets import PREFIX, Change, Changed, DatasetRecord, checked_name, named_by
from elastic_cp.protocol.core.records import Spec
from elastic_cp.tensor.days.calendar import date_of
from elastic_cp.tensor.source import BY_NAME, InputOptions
from elastic_cp.tensor.stored import erasures, filter_erasure

_OF_FITS = {"since", "until"}


class DatasetFacts(DatasetState, frozen=True, kw_only=True):
    """docs/datasets.md describes each field."""

    dates: tuple[date, ...]
    dated_by: str | None
    bytes: int
    columns: tuple[str, ...]
    value: str | None
    key: tuple[str, ...]
    no_key: bool
    equal_rows_are_usual: bool
    order: str | None
    reverts: bool | None
    dropped_before: date | None
    unloaded_weeks: tuple[date, ...]
    erased_in: int | None
    erased_rows: int
    rows_by_day: dict[str, int]
    changing: dict[str, str] = msgspec.field(default_factory=dict)


Submit = Callable[[Spec, bool | None, float], Job]
"""Is told whether to upload, and the stall timeout."""


class Dataset:
    """From `Cluster.dataset`. It stands for `dataset:NAME` wherever input is taken.

    Each change is a job, which is waited for as in `Job.wait`. It happens whole or not at all.
    """

    def __init__(self, name: str, control: Control, bridge: Bridge, submit: Submit) -> None:
        self.name = checked_name(name.removeprefix(PREFIX))
        self._control, self._run, self._submit = control, bridge.run, submit

    def __repr__(self) -> str:
        return f"<Dataset {self.name}>"

    def __fspath__(self) -> str:
        return PREFIX + self.name

    def add(
        self,
        data: Any,
        *,
        no_key: bool = False,
        equal_rows_are_usual: bool | None = None,
        drop_before: date | str | None = None,
        yes: bool = False,
        moved: Mapping[str, Location] | None = None,
        reverts: bool | None = None,
        settled_before: date | str | None = None,
        edited: bool = False,
        refill: date | str | None = None,
        upload: bool | None = None,
        stall_timeout: float = STALL_TIMEOUT_S,
        on_status: OnStatus | None = None,
        **options: Unpack[Options],
    ) -> Changed:
        """Stores the rows of `data`, in any form that `fit` takes. The first add fixes the options.

        A first add of files that seem to have an id needs a `key`, or `no_key` for every row to count.
        `equal_rows_are_usual` lets rows pass that equal others by chance, until an add gives False.
        `drop_before` and `yes` are as in `drop`.
        `moved` has added files or their folders, each with the path by which it is to sort from now on.
        `reverts` says once whether the feed takes corrections back, by sending a corrected row again.
        `settled_before` is the first day that the feed may still correct, where an add asks for it.
        `edited` says that files which have changed only lack erased riders, where an add asks that.
        `refill` takes back the drop of that date and later ones, or says that its unloaded week is whole.
        """
        change = change_of_add(
            self.name, drop_before, yes, no_key, equal_rows_are_usual, moved, reverts, settled_before, edited
        )
        change = replace(change, refills=None if refill is None else checked_date("--refill", refill))
        with self._spec_of_add(data, change, options) as spec:
            job = self._submit(spec, "from_memory" in spec.notes or upload, stall_timeout)
        return _outcome(job, stall_timeout, on_status)

    @contextlib.contextmanager
    def _spec_of_add(self, data: Any, change: Change, options: Options) -> Iterator[Spec]:
        """For `add` and `Cluster.refresh`. A table lies in files for as long as the block lasts."""
        if options.get("unknown") is not None and (
            record := self._run(self._control.registry.dataset(self.name))
        ):
            options = with_list_read(options, record.options)
        values = {name: value for name, value in checked(1, options).items() if value is not None}
        party = {name: values.pop(name) for name in ("submitter", "priority") if name in values}
        for name in values.keys() - {"rank"} - ({*InputOptions.__struct_fields__} - _OF_FITS):
            raise InputError(f"--{name.replace('_', '-')} is for a fit of the dataset, and not for an add")
        if change.no_key and values.get("key"):
            raise InputError("--key names what identifies a row, so it cannot go with --no-key")
        notes = {"from_memory": "yes"} if paths_in(data) is None else {}
        with as_paths(data) as paths:
            if named_by(tuple(paths)):
                raise InputError("a dataset is made from files or tables, and not from another dataset")
            spec = self._spec(change, InputOptions.for_new_job(values))
            yield replace(spec, inputs=tuple(paths), notes=notes, **party)

    def drop(
        self,
        before: date | str,
        *,
        yes: bool = False,
        dry_run: bool = False,
        dated_by: str | None = None,
        stall_timeout: float = STALL_TIMEOUT_S,
        on_status: OnStatus | None = None,
    ) -> Changed:
        """Removes the days before this date. A `dry_run` only counts them.

        A date after the last day is refused. Without `yes`, a drop of most of the days raises `LargeDrop`.
        """
        change = Change(dataset=self.name, before=checked_date("--before", before), yes=yes, dry_run=dry_run)
        self._record()
        return self._change(change, stall_timeout, on_status, dated_by)

    def unload(
        self,
        week: date | str,
        *,
        dated_by: str | None = None,
        stall_timeout: float = STALL_TIMEOUT_S,
        on_status: OnStatus | None = None,
    ) -> Changed:
        """Takes out this date's week, from Monday to Sunday. Adding its files again brings it back."""
        change = Change(dataset=self.name, unloads=checked_date("--week", week))
        self._record()
        return self._change(change, stall_timeout, on_status, dated_by)

    def erase(
        self,
        labels: Mapping[str, Location | Iterable[object]],
        *,
        exact_labels: bool = False,
        dry_run: bool = False,
        stall_timeout: float = STALL_TIMEOUT_S,
        on_status: OnStatus | None = None,
    ) -> Changed:
        """Removes the rows of these labels for good. Each column has a file of them, or the labels.

        It is refused if the dataset has one in another spelling, unless `exact_labels` keeps those apart.
        A `dry_run` only counts the rows.
        """
        from elastic_cp.client.api.result_erasure import labels_to_erase
        from elastic_cp.protocol.access.windows import until_whole

        given, record = labels_to_erase(labels), self._record()
        assert record.schema
        as_listed: dict[str, dict[str, str]] = {}
        for name, own in (each for each in given.items() if each[1]):
            column = erasures.column_called(self.name, record.schema, name)
            pairs = zip(erasures.as_stored(own, column, record.options), own, strict=True)
            as_listed.setdefault(column.name, {}).update(pairs)
        lists = {name: sorted(own) for name, own in as_listed.items()}
        erases = tuple(
            (name, erasures.digests(own, record.salt, as_listed[name], are_exact=exact_labels))
            for name, own in lists.items()
        )
        unlisted = ""
        if record.options.where or record.options.leave_out:
            options = self._run(until_whole(self._control, record, stall_timeout)).options
            unlisted = filter_erasure.digests(lists, options, record.salt)
        try:
            change = Change(dataset=self.name, erases=erases, salt=record.salt, dry_run=dry_run)
            return self._change(change, stall_timeout, on_status, unlisted=unlisted)
        except InputError as error:
            listed = [as_listed[name][label] for name, own in lists.items() for label in own]
            raise InputError(erasures.with_labels(str(error), listed)) from None

    def reopen(self, *, stall_timeout: float = STALL_TIMEOUT_S, on_status: OnStatus | None = None) -> Changed:
        """Says that you have repeated any erasures after the backup from which it was restored."""
        self._record()
        return self._change(Change(dataset=self.name, reopens=True), stall_timeout, on_status)

    def delete(self, *, forget_erasures: bool = False) -> None:
        """Removes it from every node, also from those that return later. Jobs that read it go on.

        A new dataset of its name leaves its erased labels out too, unless you `forget_erasures`.
        """
        self._run(delete_dataset(self._control, self.name, keeps_erasures=not forget_erasures))

    def show(self) -> DatasetFacts:
        jobs = self._run(self._control.registry.unended_jobs())  # First, so that no change falls between.
        changing = {
            job.id: kind_of_change(job.spec.add or job.spec)
            for job in traces.changes_of(self.name, jobs.values())
            if job.spec and job.change and not (job.is_committed or job.change.dry_run)
        }
        record, state = self._run(dataset_state(self._control, self.name))
        if erasing := [job for job in changing if changing[job] == "erase"]:
            earlier = state.erasure or Pending((), ())
            state = replace(state, erasure=replace(earlier, jobs=tuple(sorted({*earlier.jobs, *erasing}))))
        assert record.schema
        days = {date_of(day): rows for day, rows in sorted(record.rows_by_day.items()) if rows}
        days = days if (dated := record.schema.dated_mode) else {}
        return DatasetFacts(
            **msgspec.structs.asdict(state),
            dates=(min(days), max(days)) if days else (),
            dated_by="+".join(dated.sources) if dated else None,
            bytes=state.copies.bytes,
            columns=tuple("+".join(mode.sources) for mode in record.schema.modes),
            value=record.schema.value,
            key=tuple(column.source for column in record.schema.key),
            no_key=record.no_key,
            equal_rows_are_usual=record.equal_rows_are_usual,
            order=(record.options.order or BY_NAME) if record.schema.key else None,
            reverts=record.reverts,
            dropped_before=record.before,
            unloaded_weeks=tuple(map(date_of, record.lacking_mondays)),
            erased_in=record.erased_in or None,
            erased_rows=record.erased_rows.rows,
            rows_by_day={str(day): rows for day, rows in days.items()},
            changing=changing,
        )

    def _record(self) -> DatasetRecord:
        """Raises InputError if there is no such dataset."""
        return self._run(dataset_record(self._control, self.name))

    def _spec(self, change: Change, options: InputOptions) -> Spec:
        settings = Settings(rank=1, loss="gaussian")  # It allows any value. Each fit checks for its own loss.
        return Spec(inputs=(), options=options, settings=settings, change=change)

    def _change(
        self,
        change: Change,
        stall_timeout: float,
        on_status: OnStatus | None,
        dated_by: str | None = None,
        unlisted: str = "",
    ) -> Changed:
        options = InputOptions.for_new_job(checked(1, {"dated_by": dated_by}) | {"unlisted": unlisted})
        job = self._submit(self._spec(change, options), False, stall_timeout)
        return _outcome(job, stall_timeout, on_status)


def change_of_add(
    name: str,
    drop_before: date | str | None,
    yes: bool,
    no_key: bool,
    equal_rows_are_usual: bool | None,
    moved: Mapping[str, Location] | None,
    reverts: bool | None,
    settled_before: date | str | None,
    edited: bool,
) -> Change:
    return Change(
        dataset=name,
        before=None if drop_before is None else checked_date("--drop-before", drop_before),
        yes=yes,
        no_key=no_key,
        equal_rows_are_usual=equal_rows_are_usual,
        moved=tuple((_folder(old), _folder(new)) for old, new in (moved or {}).items()),
        reverts=reverts,
        edited=edited,
        settled_before=None if settled_before is None else checked_date("--settled-before", settled_before),
    )


@contextlib.contextmanager
def telling_large_drops() -> Iterator[None]:
    """A job's failure is only text."""
    try:
        yield
    except InputError as error:
        if str(error).endswith(drops.CONFIRM):
            raise LargeDrop(str(error)) from None
        raise


def _folder(path: Location) -> str:
    return objects.absolute(path).rstrip("/")


def _outcome(job: Job, stall_timeout: float, on_status: OnStatus | None) -> Changed:
    with telling_large_drops():
        status = job.wait(stall_timeout=stall_timeout, on_status=on_status)
    return msgspec.convert({"job": job.id, **status.changed}, Changed, strict=False)
