"""The part of a result that follows from its job's load alone, made while the nodes still train."""

import asyncio
import datetime
import importlib
from collections.abc import Collection, Mapping
from typing import NamedTuple

import msgspec

from elastic_cp.client.api import component_names, public, warm_start
from elastic_cp.client.api.exported_sums import fetched_sums, files_of_sums
from elastic_cp.client.api.label_facts import with_label_facts
from elastic_cp.client.api.previous import previous_files, with_earlier_labels
from elastic_cp.client.results.layout import EARLIER, OWN
from elastic_cp.client.results.readings import for_sharing, with_reading_compared
from elastic_cp.client.results.sum_files import unwritten_sums
from elastic_cp.client.results.summary import FORMAT, DatasetVersion, Summary
from elastic_cp.protocol.access.control import Control
from elastic_cp.protocol.access.erased_filter import later_pruner, others
from elastic_cp.protocol.access.export_files import basis_of
from elastic_cp.protocol.access.file_download import warm_rows
from elastic_cp.protocol.access.label_files import with_lists
from elastic_cp.protocol.access.patience import Patience
from elastic_cp.protocol.core import headcount
from elastic_cp.protocol.core.records import JobRecord
from elastic_cp.protocol.core.tasks import abandon
from elastic_cp.tensor.days.calendar import EPOCH, weekday_bounds
from elastic_cp.tensor.labelling.riders import are_riders
from elastic_cp.tensor.source import Schema
from elastic_cp.tensor.stored import precedence
from elastic_cp.tensor.sums.tables import Sums
from elastic_cp.version import __version__


class Description(NamedTuple):
    """Its summaries have blanks for a version's figures, and for the job's history and input files."""

    whole: Summary
    shared: Summary
    """Without the omitted modes, and with the labels of the warm start."""
    files: dict[str, bytes]
    """The sums and the earlier factors, by their paths within the result."""
    sums: dict[str, Sums | None]
    """By whose they are, as those files give them. Empty without earlier weeks to compare with."""
    compares_long: bool
    """Whether a comparison with earlier weeks reads the long mode."""


class Describer:
    """Makes one job's description in the background, and again if what it is made from has changed."""

    def __init__(self, control: Control, omit: Collection[str], stall_timeout_s: float) -> None:
        self.omit, self._control, self._patience = omit, control, Patience(stall_timeout_s)
        self._making: asyncio.Task[Description] | None = None
        self._made_from: object = None

    def begin(self, record: JobRecord) -> None:
        if (made_from := basis_of(record)) != self._made_from:
            self.forget()
            if record.layout:
                self._patience.moved()
                self._making, self._made_from = asyncio.ensure_future(self._make(record)), made_from

    def heed(self, record: JobRecord) -> None:
        """Of a job that is being waited for."""
        if not record.ended:
            self.begin(record)

    def begin_for_export(self, record: JobRecord) -> None:
        """Files that were out of reach during the fit may be back, so no earlier wait or failure counts."""
        self._patience.moved()
        if (making := self._making) and making.done() and (making.cancelled() or making.exception()):
            self.forget()
        self.begin(record)

    async def made(self) -> Description:
        assert self._making
        return await self._making

    def forget(self) -> None:
        if self._making:
            abandon(self._making)
        self._making = self._made_from = None

    async def until_cancelled(self) -> None:
        """Takes the background's work along when it ends."""
        try:
            await asyncio.Future()
        finally:
            self.forget()

    async def _make(self, record: JobRecord) -> Description:
        return await self._patience.during(_described(self._control, record, self.omit, self._patience))


async def _described(
    control: Control, record: JobRecord, omit: Collection[str], patience: Patience
) -> Description:
    record = await with_lists(control, record, patience)
    summary = public.recorded(summary_of_the_load(record), record)
    summary, judged = await with_label_facts(summary, control, record, patience)
    whole = with_reading_compared(summary)
    sums = await fetched_sums(control, record, whole, patience)
    if (pruner := await later_pruner(control, record)) and EARLIER in sums:
        sums[EARLIER] = sums[EARLIER].lacking(pruner.are_erased)
    summary, long = for_sharing(whole, omit) if omit else whole, whole.modes[whole.slice_mode]
    files = await asyncio.to_thread(files_of_sums, sums, whole, summary)
    if record.warm_start:
        has_long = warm_start.is_compared_though_long(long, summary.shape[summary.slice_mode], summary.public)
        kept = [name for name in summary.modes if name not in omit and (name != long or has_long)]
        rows = await warm_rows(control, record, patience) if kept else {}
        rows = {mode: own for mode, own in rows.items() if mode in kept and not own.is_sample}
        summary = with_earlier_labels(summary, rows, judged)
        files |= await asyncio.to_thread(previous_files, record, others(pruner, rows) if pruner else rows)
    compares_long = any(long in own.labels for own in sums.values()) or bool(summary.made_from(long)[1])
    assert record.layout
    read = await asyncio.to_thread(_for_a_comparison, files) if record.layout.has_earlier_weeks else {}
    return Description(whole, summary, files, read, compares_long)


def _for_a_comparison(files: Mapping[str, bytes]) -> dict[str, Sums | None]:
    importlib.import_module("numpy.ma")  # NumPy would do so in the first median, once the fit has ended.
    return {whose: unwritten_sums(files, whose) for whose in (OWN, EARLIER)}


def summary_of_the_load(record: JobRecord) -> Summary:
    layout, spec = record.layout, record.spec
    assert layout
    assert spec
    modes, first, stored = [mode.name for mode in layout.schema.modes], layout.schema.modes[0], layout.dataset
    reading = (
        precedence.options_of_result(spec.options, stored.options, stored.schema) if stored else spec.options
    )
    counts_rows = reading.count_rows and not layout.schema.value
    unused = (*layout.schema.others, *filter(None, [stored and (stored.schema.value or "").lower()]))
    aside = unused if counts_rows and unused else None  # With no such column, it was said of later ones.
    reading = msgspec.structs.replace(reading, count_rows=counts_rows, set_aside=aside)
    riders = headcount.mode_of_riders(layout)
    return Summary(
        format=FORMAT,
        software_version=__version__,
        job=record.id,
        version=0,
        converged=False,
        loss_name=spec.settings.loss,
        epsilon=layout.problem.epsilon,
        loss=0.0,
        standard_error=0.0,
        sampling=layout.problem.sampling,
        null_loss=layout.baseline.null,
        saturated_loss=layout.baseline.saturated,
        fit=0.0,
        rank=spec.settings.rank,
        weights=[],
        component_names=component_names.recorded_in(spec),
        modes=modes,
        typed_modes={
            mode.name: "bytes" if mode.as_hex else "integers"
            for mode in layout.schema.modes
            if mode.as_hex or (mode.kind == "integer" and mode.label_type != "bool" and not mode.time_part)
        },
        omitted_modes=[],
        shape=list(layout.problem.shape),
        value=layout.schema.value,
        total=layout.problem.totals.total,
        squares=layout.problem.totals.squares,
        first_index=first.declared[0]
        if first.declared and first.first_index is not None
        else first.first_index,
        nnz=layout.problem.totals.nnz,
        repeats=layout.repeats,
        dropped_rows=layout.dropped,
        incomplete_rows=layout.incomplete,
        incomplete=layout.incomplete_days,
        superseded_rows=layout.superseded,
        equal_rows=layout.equal_rows,
        exchanges=0.0,
        bytes_exchanged=0,
        seconds={},
        phase_seconds={},
        copies_on_one_host=False,
        options={
            **msgspec.to_builtins(spec.settings),
            **msgspec.to_builtins(msgspec.structs.replace(reading, zone_rules=None)),
            "rank": spec.settings.rank,
            "grid": spec.grid,
            "partition": spec.partition,
            "owners": spec.owners,
            "time_limit": spec.time_limit_s,
        },
        warm_start=warm_start.origin_in(spec),
        grid=list(layout.grid.counts),
        slice_mode=layout.grid.slice_mode,
        layer_sizes=[list(sizes) for sizes in layout.layer_sizes],
        history=[],
        events=[],
        inputs=[],
        dataset=msgspec.convert(layout.dataset, DatasetVersion | None, from_attributes=True),
        dates=[EPOCH + datetime.timedelta(day) for day in layout.days],
        riders=None if riders is None or not headcount.are_surely_riders(layout) else modes[riders],
        is_aggregate=not headcount.why_withheld(layout),
        unfitted_cards=_unfitted_cards(layout.schema),
        dated_by=dated.name if (dated := layout.schema.dated_mode) else None,
        on_service_days=[mode.name for mode in layout.schema.modes if mode.has_service_days],
        slight_dates=[EPOCH + datetime.timedelta(day) for day in layout.slight_days],
        has_partial_days=bool(layout.partial_days),
        partial_dates=[EPOCH + datetime.timedelta(day) for day in layout.partial_days],
        day_shares=[(EPOCH + datetime.timedelta(day), share) for day, share in layout.day_shares],
        weekday_hours=layout.weekday_hours,
        weekday_bounds=weekday_bounds(layout.days, layout.slight_days, layout.partial_days),
        unknown_in=layout.schema if spec.options.unknown and not spec.settings.only_given else None,
        date_orders={mode.name: mode.date_order for mode in layout.schema.modes if mode.date_order},
    )


def _unfitted_cards(schema: Schema) -> str | None:
    if any(are_riders(mode.name) for mode in schema.modes):
        return None
    names = *schema.others, *(mode.source for mode in (*schema.filters, *schema.key))
    return next(filter(are_riders, names), None)
