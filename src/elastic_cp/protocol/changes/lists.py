"""The options that a dataset's next version keeps. Their lists name no erased label, and no dropped day."""

from collections.abc import Mapping
from datetime import date
from typing import NamedTuple

from msgspec.structs import replace

from elastic_cp.protocol.changes import messages as m
from elastic_cp.protocol.core import label_files
from elastic_cp.protocol.core.datasets import DatasetRecord
from elastic_cp.protocol.core.label_files import Lists
from elastic_cp.protocol.core.ports import Refused
from elastic_cp.protocol.core.stored import Named
from elastic_cp.protocol.epochs.view import Hindrance, View
from elastic_cp.protocol.windows.versions import with_lists
from elastic_cp.tensor.days.calendar import date_of, day_of
from elastic_cp.tensor.source import InputOptions, Schema, Seen
from elastic_cp.tensor.stored import filter_erasure, precedence
from elastic_cp.tensor.stored.list_cleanup import Pruner


class Kept(NamedTuple):
    stored: InputOptions
    options: InputOptions

    @property
    def adds_facts(self) -> bool:
        return precedence.adds_facts(self.options, self.stored)


async def opened(view: View, dataset: DatasetRecord) -> DatasetRecord:
    """The whole record. A change that can leave the lists as they are goes on without them if it must."""
    try:
        return await with_lists(view, dataset)
    except (Hindrance, Refused):
        if _must_rewrite(view, dataset):
            raise
        return dataset


async def kept(
    view: View, dataset: DatasetRecord, columns: Schema, before: date | None, erased: Mapping[str, bytes]
) -> Kept:
    """`erased` has all the digests, by column."""
    spec, stored = view.spec, dataset.options
    if label_files.lacks_labels(stored) or (stored.unknown and stored.unknown.packed is None):
        return Kept(stored, replace(stored, dated_by=stored.dated_by or spec.options.dated_by))

    def after() -> InputOptions:
        own = precedence.options_to_keep(spec.options, stored, columns) if spec.inputs else stored
        own = replace(own, dated_by=stored.dated_by or spec.options.dated_by)
        own = replace(own, unlisted=filter_erasure.united(stored.unlisted, spec.options.unlisted))
        own = filter_erasure.without(own, own.unlisted, dataset.salt)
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


async def saved(view: View, old: DatasetRecord, new: DatasetRecord) -> DatasetRecord:
    """The bare record of the next version. Its lists get a new file if they differ from those of `old`."""
    if label_files.lacks_labels(new.options):
        return new
    if (own := Lists.of(new.options)) == Lists():
        return replace(new, lists=None, outages=None)
    if own == Lists.of(old.options) and old.lists and not old.outages:
        return replace(new, options=label_files.bare(new.options))
    if (own.unknown and own.unknown.packed is None) or (
        own == Lists.of(old.options) and not _must_rewrite(view, old)
    ):
        return _with_the_old_lists(old, new)
    name, data = (
        f"{old.claim_folder}/lists",
        await view.cluster.host.threads.quick(lambda: label_files.pack(own)),
    )
    try:
        stored = await view.call(view.workers[0], m.SaveNotes(view.epoch, name, data))
    except Refused as refusal:
        if refusal.code != "disk" or _must_rewrite(view, old):
            raise
        return _with_the_old_lists(old, new)
    return replace(new, options=label_files.bare(new.options), lists=Named(name, stored), outages=None)


def _with_the_old_lists(old: DatasetRecord, new: DatasetRecord) -> DatasetRecord:
    """As the ledger has them."""
    options = Lists.of(old.options).put_in(new.options)
    options = label_files.bare(options) if old.lists else options
    if old.outages and options.unknown:
        options = replace(options, unknown=replace(options.unknown, packed=None))
    return replace(new, options=options)


def _must_rewrite(view: View, dataset: DatasetRecord) -> bool:
    """A drop must work on full disks. It leaves a file for the next add to prune, unless that names ids."""
    if view.spec.inputs or (view.spec.change and view.spec.change.erases):
        return True
    named = map(str.lower, dataset.options.unknown.columns if dataset.options.unknown else ())
    return bool(dataset.schema and dataset.schema.modes[dataset.long_mode].name.lower() in named)
