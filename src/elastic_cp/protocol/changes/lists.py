"""The options that a dataset's next version keeps. Their lists name no erased label, and no dropped day."""

from collections.abc import Mapping
from datetime import date
from typing import NamedTuple

from msgspec.structs import replace

from elastic_cp.protocol.changes import messages as m
from elastic_cp.protocol.core import packing
from elastic_cp.protocol.core.datasets import DatasetRecord
from elastic_cp.protocol.core.stored import Named
from elastic_cp.protocol.epochs.view import View
from elastic_cp.protocol.windows.versions import with_outages
from elastic_cp.tensor.days.calendar import date_of, day_of
from elastic_cp.tensor.source import InputOptions, Schema, Seen
from elastic_cp.tensor.stored import precedence, unlisting
from elastic_cp.tensor.stored.pruning import Pruner

MOST_RECORDED_BYTES = 32_768
"""A longer list of outages lies in a file of the version."""


class Kept(NamedTuple):
    stored: InputOptions
    options: InputOptions

    @property
    def adds_facts(self) -> bool:
        return precedence.adds_facts(self.options, self.stored)


async def kept(
    view: View, dataset: DatasetRecord, columns: Schema, before: date | None, erased: Mapping[str, bytes]
) -> Kept:
    """`erased` has all the digests, by column."""
    spec, stored = view.spec, dataset.options
    if dataset.outages and not _may_write(view, dataset):
        return Kept(stored, replace(stored, dated_by=stored.dated_by or spec.options.dated_by))
    stored = (await with_outages(view, dataset)).options

    def after() -> InputOptions:
        own = precedence.options_to_keep(spec.options, stored, columns) if spec.inputs else stored
        own = replace(own, dated_by=stored.dated_by or spec.options.dated_by)
        own = replace(own, unlisted=unlisting.united(stored.unlisted, spec.options.unlisted))
        own = unlisting.without(own, own.unlisted, dataset.salt)
        has_lists = own.unknown or own.where
        return Pruner(columns, own, erased, dataset.salt).pruned(own, before) if has_lists else own

    return Kept(stored, await view.cluster.host.threads.compute(after))


def with_dates_left_out(dataset: DatasetRecord, seen: Seen) -> DatasetRecord:
    """No fit sees the rows that an add's filters left out, and their dates are not missing.

    Those that were left out by their date are closed. The others are days without rows.
    """
    options = dataset.options
    closed = tuple(sorted({*(options.closed or ()), *map(date_of, seen.skipped_days)})) or options.closed
    served = sorted({*options.emptied, *map(date_of, seen.served_days - seen.skipped_days)})
    emptied = (
        own
        for own in served
        if own >= (dataset.before or date.min) and not dataset.rows_by_day.get(day_of(own))
    )
    return replace(dataset, options=replace(options, closed=closed, emptied=tuple(emptied)))


async def saved(view: View, dataset: DatasetRecord, new: Kept) -> DatasetRecord:
    """With the new options, and the file of their outages."""
    if (unknown := new.options.unknown) == new.stored.unknown and dataset.outages:
        return replace(dataset, options=replace(new.options, unknown=dataset.options.unknown))
    is_long = unknown and len(unknown.packed or "") > MOST_RECORDED_BYTES
    if not (unknown and is_long and _may_write(view, dataset)):
        return replace(dataset, options=new.options, outages=None)
    name = f"{dataset.claim_folder}/outages"
    stored = await view.call(view.workers[0], m.SaveNotes(view.epoch, name, packing.pack(unknown)))
    options = replace(new.options, unknown=replace(unknown, packed=None))
    return replace(dataset, options=options, outages=Named(name, stored))


def _may_write(view: View, dataset: DatasetRecord) -> bool:
    """A drop must work on full disks. It leaves a file for the next add to prune, unless that names ids."""
    if view.spec.inputs or (view.spec.change and view.spec.change.erases):
        return True
    named = map(str.lower, dataset.options.unknown.columns if dataset.options.unknown else ())
    return bool(dataset.schema and dataset.schema.modes[dataset.long_mode].name.lower() in named)
