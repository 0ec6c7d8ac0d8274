"""Fills a staging folder with one version's factors and its `result.json`."""

import asyncio
import contextlib
import datetime
import os
import time
from collections.abc import Awaitable, Callable, Collection
from pathlib import Path

import msgspec

from elastic_cp.client.api import public, warm_start
from elastic_cp.client.api.exported_sums import fetched_sums, keep_sums
from elastic_cp.client.api.label_facts import with_label_facts
from elastic_cp.client.api.previous import keep_previous, with_earlier_labels
from elastic_cp.client.results.counts import with_changes
from elastic_cp.client.results.folder import ResultFolder
from elastic_cp.client.results.layout import FACTORS, WANTED
from elastic_cp.client.results.readings import for_sharing, with_reading_compared
from elastic_cp.client.results.similarity import similarities
from elastic_cp.client.results.summary import (
    FORMAT,
    DatasetVersion,
    Event,
    Fingerprint,
    FittedRank,
    SavedVersion,
    Spread,
    Summary,
)
from elastic_cp.errors import InputError, Stalled
from elastic_cp.model.control.controller import barriers_in
from elastic_cp.model.losses import loss_named
from elastic_cp.model.prediction.held_out import is_out_of_reach
from elastic_cp.protocol.access import shard_renderer
from elastic_cp.protocol.access.control import Control
from elastic_cp.protocol.access.export_files import Destination, Exported, ExportStalled, export
from elastic_cp.protocol.access.file_download import warm_rows
from elastic_cp.protocol.access.label_files import whole_inputs
from elastic_cp.protocol.access.patience import Patience
from elastic_cp.protocol.core.records import LOAD_PHASES, Found, Inputs, JobRecord
from elastic_cp.tensor.days.calendar import EPOCH, weekday_bounds
from elastic_cp.tensor.stored import precedence
from elastic_cp.version import __version__


async def export_into(
    control: Control,
    job: str,
    version: int | None,
    omit: Collection[str],
    places: tuple[Path, str],
    stall_timeout_s: float,
    began: float | None,
    progress: Callable[[int, int], None],
    exporter: Callable[[Control, str, int | None, Destination, float], Awaitable[Exported]] = export,
) -> None:
    """The result is `<staging>/result`. `places` has the staging folder, and where nodes write instead.

    `began` is when the whole job did, if this process ran all of it.
    """
    staging, for_nodes = places
    export_began = time.monotonic()
    folder = staging / shard_renderer.RESULT
    summary: Summary | None = None
    by_nodes: list[str] = []
    needs_long = False

    def prepare(folders: list[str]) -> None:
        for name in (FACTORS, *folders):
            (folder / name).mkdir()
        (staging / shard_renderer.UNFINISHED).mkdir()

    async def write(path: str, data: memoryview) -> None:
        await asyncio.to_thread(write_part, folder / path, data)

    async def describe(exported: Exported) -> None:
        nonlocal summary, needs_long
        record = exported.record
        patience = Patience(stall_timeout_s)
        inputs = await patience.during(whole_inputs(control, record, patience))
        if inputs and not inputs.sources:
            raise InputError(f"job {job} was deleted during its export")
        summary = public.recorded(_summary(exported, inputs), record)
        summary, judged = await patience.during(with_label_facts(summary, control, record, patience))
        summary = with_reading_compared(summary)
        sums = await patience.during(fetched_sums(control, record, summary, patience))
        whole, summary = summary, for_sharing(summary, omit) if omit else summary
        await asyncio.to_thread(keep_sums, folder, sums, whole, summary)
        if record.warm_start:
            long, size = summary.modes[summary.slice_mode], summary.shape[summary.slice_mode]
            has_long = warm_start.is_compared_though_long(long, size, summary.public)
            kept = [name for name in summary.modes if name not in omit and (name != long or has_long)]
            rows = await patience.during(warm_rows(control, record, patience)) if kept else {}
            rows = {mode: own for mode, own in rows.items() if mode in kept and not own.is_sample}
            summary = with_earlier_labels(summary, rows, judged)
            keep_previous(record, rows, folder)
        if exporter is not export or not exported.layout.has_earlier_weeks:
            return
        # It goes on beside the writing of the long mode, unless it needs that.
        needs_long = any(summary.modes[summary.slice_mode] in own.labels for own in sums.values())
        needs_long |= bool(summary.made_from(summary.modes[summary.slice_mode])[1])
        summary = summary if needs_long else await asyncio.to_thread(_compared, summary, folder)

    try:
        destination = Destination(write, prepare, for_nodes, omit, progress, describe, by_nodes.append)
        record = (await exporter(control, job, version, destination, stall_timeout_s)).record
    except ExportStalled as error:
        raise Stalled(str(error)) from None
    assert summary is not None
    if needs_long:
        summary = await asyncio.to_thread(_compared, summary, folder, reads_long=True)

    seconds = {
        "load": sum(record.seconds.get(phase, 0.0) for phase in LOAD_PHASES),
        "fit": record.fit_seconds,
        "export": time.monotonic() - export_began,
    }
    worked_s = sum(seconds.values())
    if began is None:
        last = record.phases[-1].end if record.phases else record.submitted_at
        total_s = max(worked_s, last - record.submitted_at + seconds["export"])
    else:
        total_s = time.monotonic() - began
    seconds |= {"wait": max(0.0, total_s - worked_s), "total": total_s}
    (staging / WANTED).write_bytes(msgspec.json.encode(by_nodes))
    msgspec.structs.replace(summary, seconds=seconds).write(folder)


def _compared(summary: Summary, folder: Path, *, reads_long: bool = False) -> Summary:
    """With its similarities and changes. Nodes may have written the long mode elsewhere."""
    summary.write(folder)
    result = ResultFolder(folder)
    long = summary.modes[summary.slice_mode]
    if long in result.exported_modes and not (reads_long and result.files(long)):
        result.exported_modes = tuple(mode for mode in result.exported_modes if mode != long)
    return msgspec.structs.replace(with_changes(result), similarities=similarities(result))


def write_part(path: Path, data: memoryview) -> None:
    """In place, since a failed export is thrown away whole. A file that is there is a node's, and whole."""
    with contextlib.suppress(FileExistsError), path.open("xb") as file:
        file.write(data)
        file.flush()
        os.fsync(file.fileno())


def history_of(record: JobRecord) -> list[SavedVersion]:
    lines = [msgspec.structs.replace(line, rank=line.rank or record.rank) for line in record.versions]
    return msgspec.convert(lines, list[SavedVersion], from_attributes=True)


def events_of(record: JobRecord) -> list[Event]:
    return msgspec.convert(record.events, list[Event], from_attributes=True)


def _why_no_predictive_fit(exported: Exported) -> str | None:
    problem = exported.layout.at_rank(exported.manifest.rank).problem
    if exported.manifest.predictive_interval or problem.fixed:
        return None
    if is_out_of_reach(problem):
        return "it cannot be measured on a tensor of this size with several long modes, at this rank"
    return "its measurement was cut short, or gave no number"


def _ranks(exported: Exported) -> list[FittedRank]:
    """The exported version, and the final version of each other rank that has one."""
    versions = exported.record.finals | {exported.manifest.rank: exported.manifest}
    return [
        FittedRank(rank, exported.layout.baseline.fit(each.score.loss), each.predictive_interval)
        for rank, each in sorted(versions.items())
    ]


def _summary(exported: Exported, inputs: Inputs | None) -> Summary:
    record, layout, manifest, spec = exported.record, exported.layout, exported.manifest, exported.record.spec
    assert spec is not None
    modes = [mode.name for mode in layout.schema.modes]
    first = layout.schema.modes[0]
    files = [source.file for source in inputs.sources] if inputs else []
    history = [saved for saved in history_of(record) if saved.rank == manifest.rank]
    found = record.searches.get(manifest.rank, Found())
    stored = layout.dataset
    reading = (
        precedence.options_of_result(spec.options, stored.options, stored.schema) if stored else spec.options
    )
    return Summary(
        format=FORMAT,
        software_version=__version__,
        job=record.id,
        version=manifest.version,
        converged=exported.converged,
        loss_name=spec.settings.loss,
        epsilon=layout.problem.epsilon,
        loss=manifest.score.loss,
        standard_error=manifest.score.variance**0.5,
        sampling=layout.problem.sampling,
        null_loss=layout.baseline.null,
        saturated_loss=layout.baseline.saturated,
        fit=layout.baseline.fit(manifest.score.loss),
        predictive_interval=manifest.predictive_interval,
        no_predictive_fit=_why_no_predictive_fit(exported),
        rank=manifest.rank,
        ranks=_ranks(exported),
        best_ranks=record.best_ranks,
        weights=exported.weights.tolist(),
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
        exchanges=manifest.exchanges,
        global_exchanges=manifest.exchanges,
        barriers=barriers_in(manifest.controller),
        search_trials=found.standings.trials,
        bytes_exchanged=manifest.bytes_exchanged,
        seconds={},
        phase_seconds=record.seconds,
        copies_on_one_host=record.one_host,
        options={
            **msgspec.to_builtins(spec.settings),
            **msgspec.to_builtins(msgspec.structs.replace(reading, zone_rules=None)),
            "rank": manifest.rank,
            "grid": spec.grid,
            "partition": spec.partition,
            "owners": spec.owners,
            "time_limit": spec.time_limit_s,
        },
        warm_start=warm_start.origin_in(spec),
        grid=list(layout.grid.counts),
        slice_mode=layout.grid.slice_mode,
        layer_sizes=[list(sizes) for sizes in layout.layer_sizes],
        history=[saved for saved in history if saved.version <= manifest.version],
        events=[*warm_start.events_in(record), *events_of(record)],
        inputs=[] if layout.dataset else msgspec.convert(files, list[Fingerprint], from_attributes=True),
        dataset=msgspec.convert(layout.dataset, DatasetVersion | None, from_attributes=True),
        dates=[EPOCH + datetime.timedelta(day) for day in layout.days],
        dated_by=dated.name if (dated := layout.schema.dated_mode) else None,
        on_service_days=[mode.name for mode in layout.schema.modes if mode.has_service_days],
        slight_dates=[EPOCH + datetime.timedelta(day) for day in layout.slight_days],
        has_partial_days=bool(layout.partial_days),
        partial_dates=[EPOCH + datetime.timedelta(day) for day in layout.partial_days],
        day_shares=[(EPOCH + datetime.timedelta(day), share) for day, share in layout.day_shares],
        weekday_hours=layout.weekday_hours,
        weekday_bounds=weekday_bounds(layout.days, layout.slight_days, layout.partial_days),
        spread={
            mode: Spread.of(
                [norms.sums[c] for c in exported.order], [norms.squares[c] for c in exported.order]
            )
            for mode, norms in zip(modes, manifest.norms, strict=True)
            if loss_named(spec.settings.loss).nonnegative
        },
        unknown_in=layout.schema if spec.options.unknown and not spec.settings.only_given else None,
        date_orders={mode.name: mode.date_order for mode in layout.schema.modes if mode.date_order},
    )
