"""Estimates how many of its files' rows a job on a dataset keeps, so that a small question is a small job."""

import math
from collections.abc import Awaitable, Callable, Sequence
from datetime import date

from msgspec.structs import replace

from elastic_cp.errors import InputError
from elastic_cp.protocol.core.datasets import DatasetRecord
from elastic_cp.protocol.core.records import Inputs, JobRecord, Source
from elastic_cp.protocol.core.tasks import every
from elastic_cp.protocol.epochs.view import View
from elastic_cp.protocol.listing.messages import SurveyPiece
from elastic_cp.protocol.listing.readers import in_turns
from elastic_cp.tensor.days.calendar import day_of
from elastic_cp.tensor.source import InputOptions
from elastic_cp.tensor.stored import schemas
from elastic_cp.tensor.stored.batches import BATCH_ROWS

LEAST_SHARE = 1 / 32
"""A row that is left out is still read."""
USUAL_CELLS = 16_000_000
"""Of a tensor without the long mode. One with over twice as many is counted again, for a larger share."""
SAMPLED_FILES = 4
LEAST_SAMPLED_ROWS = 4 * SAMPLED_FILES * BATCH_ROWS


def recorded_rows(dataset: DatasetRecord, job: JobRecord) -> float:
    """The rows of the job's period by the record, unless a sample must tell what a filter keeps."""
    assert job.spec is not None
    options = job.spec.options
    rows = dataset.rows if options.dated_by else _rows_between(dataset, options)
    return math.inf if job.lists and rows >= LEAST_SAMPLED_ROWS else rows


def guessed_cells(dataset: DatasetRecord, job: JobRecord) -> float:
    """Infinity, unless the job has so many rows that it matters, and they can probably be counted by cell."""
    assert job.spec is not None
    options, stored = job.spec.options, dataset.schema
    if stored is None or stored.value or min(dataset.rows, recorded_rows(dataset, job)) <= USUAL_CELLS:
        return math.inf
    try:
        modes = schemas.for_job(dataset.name, stored, options).modes if options.modes else stored.modes
    except InputError:  # The job's first epoch says so.
        return math.inf
    long_column = stored.modes[dataset.long_mode].source.lower()
    is_long = (mode.source.lower() == long_column or len(mode.derived_from) > 1 for mode in modes)
    return math.inf if any(is_long) else USUAL_CELLS


def _rows_between(dataset: DatasetRecord, options: InputOptions) -> int:
    first, last = day_of(options.since or date.min), day_of(options.until or date.max)
    return sum(count for day, count in dataset.rows_by_day.items() if first <= day <= last)


async def kept_share(
    view: View, dataset: DatasetRecord, inputs: Inputs, located: Callable[[], Awaitable[Inputs]]
) -> float:
    """The record has each day's rows. What a filter keeps takes a sample."""
    options, files = view.spec.options, [own.tiles for own in inputs.sources if own.tiles]
    rows = sum(own.rows for own in files)
    if (
        options.where
        and rows >= LEAST_SAMPLED_ROWS
        and not view.cluster.allocation.is_counted(view.epoch.job)
    ):
        return await _sampled(view, await located())
    own, stored = inputs.schema.dated_mode, dataset.schema and dataset.schema.dated_mode
    if not (stored and (options.since or options.until)) or (own or stored).source != stored.source:
        return 1.0
    return _rows_between(dataset, options) / max(1, rows)


def scaled(sources: Sequence[Source], share: float) -> tuple[Source, ...]:
    share = min(max(share, LEAST_SHARE), 1.0)
    return tuple(
        replace(own, file=replace(own.file, rows=math.ceil(share * own.file.rows))) for own in sources
    )


async def _sampled(view: View, inputs: Inputs) -> float:
    """The most of any file, since a filter may keep some weeks whole. A batch may be longer than it says."""
    spec, count = view.spec, min(SAMPLED_FILES, len(inputs.sources))
    by_date = sorted(inputs.sources, key=lambda own: own.tiles.first_day if own.tiles else 0)
    chosen = [by_date[(len(by_date) - 1) * at // max(1, count - 1)] for at in range(count)]
    surveys = await every(
        view.call(node, SurveyPiece(view.epoch, own, 0, inputs.schema, spec.options, spec.settings.loss))
        for node, own in zip(in_turns(view, chosen), chosen, strict=True)
    )
    pairs = zip(surveys, chosen, strict=True)
    return max((each.rows / min(BATCH_ROWS, own.file.rows) for each, own in pairs if each), default=0.0)
