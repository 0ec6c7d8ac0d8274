"""Fills a staging folder with one version's factors and its `result.json`."""

import asyncio
import contextlib
import secrets
import time
from collections.abc import Awaitable, Callable, Mapping
from pathlib import Path
from typing import Any

import msgspec

from elastic_cp.client.api import warm_start
from elastic_cp.client.api.description import Describer, Description
from elastic_cp.client.api.history import events_of, history_of
from elastic_cp.client.results.counts import with_changes
from elastic_cp.client.results.draft import Draft
from elastic_cp.client.results.layout import FACTORS, WANTED
from elastic_cp.client.results.readings import for_sharing
from elastic_cp.client.results.similarity import similarities
from elastic_cp.client.results.spread import with_tally
from elastic_cp.client.results.summary import (
    Fingerprint,
    FittedRank,
    Spread,
    Summary,
)
from elastic_cp.client.results.synced import write_files
from elastic_cp.errors import InputError, Stalled
from elastic_cp.model.control.controller import barriers_in
from elastic_cp.model.losses import loss_named
from elastic_cp.model.prediction.held_out import is_out_of_reach
from elastic_cp.protocol.access import shard_renderer
from elastic_cp.protocol.access.control import Control
from elastic_cp.protocol.access.early_labels import HeldLabels
from elastic_cp.protocol.access.export_files import Destination, Exported, ExportStalled, export
from elastic_cp.protocol.access.label_files import whole_inputs
from elastic_cp.protocol.access.patience import Patience
from elastic_cp.protocol.core.records import LOAD_PHASES, Found, Inputs, JobRecord
from elastic_cp.tensor.sums.tables import Sums


async def export_into(
    control: Control,
    job: str,
    version: int | None,
    describer: Describer,
    places: tuple[Path, str],
    stall_timeout_s: float,
    began: float | None,
    progress: Callable[[int, int], None],
    exporter: Callable[[Control, str, int | None, Destination, float], Awaitable[Exported]] = export,
    labels: dict[int, HeldLabels] | None = None,
) -> None:
    """The result is `<staging>/result`. `places` has the staging folder, and where nodes write instead.

    `began` is when the whole job did, if this process ran all of it.
    """
    (staging, for_nodes), omit = places, describer.omit
    export_began, is_early = time.monotonic(), False
    folder = staging / shard_renderer.RESULT
    by_nodes: list[str] = []
    described: Description | None = None
    inputs: Inputs | None = None
    compared: dict[str, Any] = {}

    def begin(record: JobRecord) -> None:
        """An early export's time counts from the job's end."""
        nonlocal export_began, is_early
        export_began, is_early = time.monotonic() if is_early else export_began, not record.ended
        describer.begin_for_export(record)

    def prepare(folders: list[str]) -> None:
        for name in (FACTORS, *folders):
            (folder / name).mkdir()
        (staging / shard_renderer.UNFINISHED).mkdir()

    async def write(path: str, *pieces: memoryview) -> None:
        await asyncio.to_thread(write_part, folder / path, *pieces)

    def summary_of(exported: Exported) -> Summary:
        assert described
        whole = _with_version(described.whole, exported, inputs)
        return msgspec.structs.replace(
            for_sharing(whole, omit) if omit else whole,
            common_labels=described.shared.common_labels,
            warm_start=described.shared.warm_start,
            **compared,
        )

    async def compare(exported: Exported, *, reads_long: bool) -> None:
        """It goes on beside the writing of the long mode, unless it needs that. Margins have no version."""
        assert described
        is_due = exported.manifest.version and exported.layout.has_earlier_weeks
        if is_due and described.compares_long == reads_long:
            summary = summary_of(exported)
            compared.update(await asyncio.to_thread(_compared, summary, folder, described.sums, reads_long))

    async def describe(exported: Exported) -> None:
        nonlocal described, inputs
        patience = Patience(stall_timeout_s)
        inputs = await patience.during(whole_inputs(control, exported.record, patience))
        if inputs and not inputs.sources:
            raise InputError(f"job {job} was deleted during its export")
        described = await describer.made()
        await asyncio.to_thread(write_files, folder, described.files)
        await compare(exported, reads_long=False)

    row_order = secrets.token_hex(8) if labels else None
    destination = Destination(
        write, prepare, for_nodes, omit, progress, describe, by_nodes.append, begin, labels or {}
    )
    try:
        exported = await exporter(control, job, version, destination, stall_timeout_s)
    except ExportStalled as error:
        raise Stalled(str(error)) from None
    finally:
        describer.forget()
    await compare(exported, reads_long=True)
    summary, record = summary_of(exported), exported.record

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
    msgspec.structs.replace(summary, seconds=seconds, row_order=row_order).write(folder)


def _compared(
    summary: Summary, folder: Path, sums: Mapping[str, Sums | None], reads_long: bool
) -> dict[str, Any]:
    """The summary's similarities and changes. Nodes may have written the long mode elsewhere."""
    summary.write(folder)
    result = Draft(folder, sums)
    long = summary.modes[summary.slice_mode]
    if long in result.exported_modes and not (reads_long and result.files(long)):
        result.exported_modes = tuple(mode for mode in result.exported_modes if mode != long)
    changed = with_changes(result)
    found = {name: getattr(changed, name) for name in ("changes", "changed_components", "unexplained")}
    return found | {"similarities": similarities(result)}


def write_part(path: Path, *pieces: memoryview) -> None:
    """In place, since a failed export is thrown away whole. A file that is there is a node's, and whole."""
    with contextlib.suppress(FileExistsError), path.open("xb") as file:
        file.writelines(pieces[:-1])
        shard_renderer.write_out(file, pieces[-1])


def _why_no_predictive_fit(exported: Exported) -> str | None:
    problem = exported.layout.at_rank(exported.manifest.rank).problem
    if exported.manifest.predictive_interval or problem.fixed or problem.assigning:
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


def _with_version(loaded: Summary, exported: Exported, inputs: Inputs | None) -> Summary:
    """Fills the blanks of a description."""
    record, layout, manifest = exported.record, exported.layout, exported.manifest
    files = [source.file for source in inputs.sources] if inputs else []
    history = [saved for saved in history_of(record) if saved.rank == manifest.rank]
    found = record.searches.get(manifest.rank, Found())
    spread = {
        mode: Spread.of([norms.sums[c] for c in exported.order], [norms.squares[c] for c in exported.order])
        for mode, norms in zip(loaded.modes, manifest.norms, strict=True)
        if loss_named(loaded.loss_name).nonnegative
    }
    if exported.tally is not None:
        long = loaded.modes[loaded.slice_mode]
        spread[long] = with_tally(spread[long], exported.tally)
    return msgspec.structs.replace(
        loaded,
        options=loaded.options | {"rank": manifest.rank},
        version=manifest.version,
        converged=exported.converged,
        loss=manifest.score.loss,
        standard_error=manifest.score.variance**0.5,
        fit=layout.baseline.fit(manifest.score.loss),
        predictive_interval=manifest.predictive_interval,
        no_predictive_fit=_why_no_predictive_fit(exported),
        rank=manifest.rank,
        ranks=_ranks(exported),
        best_ranks=record.best_ranks,
        weights=exported.weights.tolist(),
        exchanges=manifest.exchanges,
        global_exchanges=manifest.exchanges,
        barriers=barriers_in(manifest.controller),
        search_trials=found.standings.trials,
        bytes_exchanged=manifest.bytes_exchanged,
        phase_seconds=record.seconds,
        copies_on_one_host=record.one_host,
        history=[saved for saved in history if saved.version <= manifest.version],
        events=[*loaded.events, *warm_start.events_in(record), *events_of(record)],
        inputs=[] if layout.dataset else msgspec.convert(files, list[Fingerprint], from_attributes=True),
        spread=spread,
    )
