"""Fixes the version of a dataset that a job reads, and the files of its window."""

from collections.abc import Collection, Sequence
from datetime import date

from msgspec.structs import replace

from elastic_cp.errors import InputError
from elastic_cp.protocol.core import label_files, traces
from elastic_cp.protocol.core.datasets import PREFIX, DatasetRecord, Pin, TileFile, VersionRead, named_by
from elastic_cp.protocol.core.label_files import Lists
from elastic_cp.protocol.core.records import Inputs, Source, Upload
from elastic_cp.protocol.core.registry import Registry
from elastic_cp.protocol.epochs import job_lists
from elastic_cp.protocol.epochs.view import Superseded, View
from elastic_cp.protocol.listing.inputs import as_inputs, fixed_inputs
from elastic_cp.protocol.storage.inventory import Inventory
from elastic_cp.protocol.storage.store import Store
from elastic_cp.protocol.windows import ranges, size_estimate
from elastic_cp.tensor.days.calendar import date_of, day_of
from elastic_cp.tensor.days.counts import UNDATED
from elastic_cp.tensor.input.columns import date_column
from elastic_cp.tensor.input.unknown.declared import Unknown
from elastic_cp.tensor.source import InputFile, InputOptions, Schema
from elastic_cp.tensor.stored import precedence, schemas, unstored
from elastic_cp.tensor.stored.batches import count_pieces
from elastic_cp.tensor.stored.columns import Holding, week_of


def existing(name: str, dataset: DatasetRecord | None) -> tuple[DatasetRecord, VersionRead]:
    if dataset is None or dataset.schema is None:
        raise InputError(f"there is no dataset {name}; `dataset list` names those of the cluster")
    own = {field: getattr(dataset, field) for field in VersionRead.__struct_fields__ if field != "epoch"}
    return dataset, replace(
        VersionRead(**own), options=label_files.bare(replace(dataset.options, unknown=None))
    )


def window_of(
    name: str,
    found: DatasetRecord | None,
    given: InputOptions,
    *,
    is_fit: bool = False,
    absent: Collection[TileFile] = (),
) -> tuple[Inputs, InputOptions]:
    """With the options completed from the dataset's. Pass the inputs through `readable`.

    Unless it `is_fit`, a result has settled which of the columns are looked at. A job with dates only counts
    the rows without one, so it goes on if their files are `absent`.
    """
    dataset, read = existing(name, found)
    if is_fit:
        precedence.refuse_other_reading(name, given, dataset.options, read.schema)
    else:
        given = precedence.on_the_results_days(given)
    options = precedence.options_of_job(
        name, given, dataset.options, read.schema, dataset.before, dataset.salt
    )
    if given.dates_by_first_column and (given.unknown or given.dated_by):
        schema = schemas.for_job(name, read.schema, replace(options, unknown=None))
    else:
        schema = schemas.for_job(name, read.schema, options)
        date_column.require_outages_dated(schema, read.schema, dataset.options, given.dated_by)
    if is_fit and date_column.looks_at_unfitted(schema, replace(given, dated_by=options.dated_by)):
        schema = date_column.with_unfitted(schema, read.schema)
    holding = holding_of(read)
    by_week = _dated_column(schema) in (None, _dated_column(read.schema))
    options = options if by_week else replace(options, emptied=())
    has_period, days = options.since or options.until, days_read(holding, schema, options)
    _refuse_unloaded(dataset, options, _period(holding, options) if by_week else None)
    skipped = set(absent) if by_week and (has_period or schema.dated_mode) else set()
    sources = tuple(
        Source(
            InputFile(
                path=f"{PREFIX}{name}/{own.file.name.partition('/')[2]}",
                size=own.file.stored.size,
                mtime_ns=0,
                fingerprint=f"{own.file.stored.checksum:016x}",
                pieces=count_pieces(own.rows),
                rows=own.rows,
            ),
            tiles=own,
        )
        for own in dataset.tile_files
        if is_read(own, days) and not (skipped and own in skipped)
    )
    if not sources or (has_period and all(own.is_undated for own in tile_files(sources))):
        held = sorted(dataset.rows_by_day)
        has = f"its dates are {date_of(held[0])} to {date_of(held[-1])}" if held else "it is empty"
        raise InputError(f"{PREFIX}{name}: there are no entries to fit; {has}")
    is_filtered = any(own.where or own.leave_out for own in (options, read.options))
    counts = unstored.for_job(read.counts, read.schema, schema, options, is_filtered=is_filtered)
    counts = replace(counts, uncounted=counts.uncounted | {UNDATED}) if skipped else counts
    counts = replace(counts, dropped_before=day_of(dataset.before)) if dataset.before and by_week else counts
    return Inputs(sources, schema, dataset=replace(read, counts=counts)), options


def holding_of(read: VersionRead) -> Holding:
    return Holding(read.name, read.schema, read.long_mode, read.options.day_starts_s)


def days_read(dataset: Holding, schema: Schema, options: InputOptions) -> range | None:
    """None for all, since another column may put any week's rows in the period."""
    by_week = _dated_column(schema) in (None, _dated_column(dataset.schema))
    return (
        _period(dataset, options) if by_week and not (schema.rival_dates or schema.unfitted_dates) else None
    )


def is_read(file: TileFile, days: range | None) -> bool:
    return days is None or (file.first_day < days.stop and days.start <= file.last_day) or file.is_undated


def _period(dataset: Holding, options: InputOptions) -> range:
    margin = options.day_starts_s != dataset.day_starts_s
    return range(day_of(options.since or date.min) - margin, day_of(options.until or date.max) + margin + 1)


def _refuse_unloaded(dataset: DatasetRecord, options: InputOptions, window: range | None) -> None:
    closed, first = set(map(day_of, options.closed or ())), day_of(dataset.before or date.min)
    for monday in dataset.lacking_mondays:
        days = [day for day in range(max(monday, first), monday + 7) if window is None or day in window]
        if not closed.issuperset(days):
            said = monday + 6 if days[0] == first else days[0]  # The first date only takes a drop back.
            gone = "unloaded" if week_of(monday) in dataset.unloaded else "once dropped"
            yes = " --yes" * (said == first or gone != "unloaded")
            raise InputError(
                f"the week of {date_of(monday)} was {gone} from dataset {dataset.name}, and lacks rows. "
                "Add its files again, with those that had its late rows. If a new export has brought it "
                f"back, add that once more with --refill {date_of(said)}{yes}. "
                "Or choose other dates with --since and --until. To go on without those rows, say "
                f"--closed {date_of(days[0])}..{date_of(days[-1])}"
            )


def readable(inputs: Inputs, inventory: Inventory) -> Inputs:
    """The holders of a dataset's files can read them as they would uploads. The ledger is spared that."""
    assert inputs.dataset is not None
    holding = holding_of(inputs.dataset)

    def completed(source: Source, tiles: TileFile) -> Source:
        file, listed = tiles.file, tiles.cancelled
        holders = tuple(node.id for node in inventory.of(file.name)) or file.stored.holders
        upload = Upload(source.file, file.name, replace(file.stored, holders=holders))
        cancelled = inventory.source(listed.name, listed.stored).addresses if listed else ()
        return replace(source, upload=upload, holding=holding, cancelled_at=cancelled)

    return replace(inputs, sources=tuple(completed(own, own.tiles) for own in inputs.sources if own.tiles))


async def job_inputs(view: View) -> Inputs:
    """Of a job that fits, be they files or a dataset."""
    if named_by(view.spec.inputs) is None:
        return await fixed_inputs(view)
    record = view.writer.record
    is_of_its_add = view.spec.add and not record.pin
    inputs = None if is_of_its_add else await view.cluster.registry.inputs(record)
    # A tiny job's list is written before its completed options, which may have been lost with a leader.
    if inputs is None or (inputs.sources and not (record.said or record.layout)):
        inputs = await job_lists.fix_inputs(view, await pinned(view))
    if not inputs.sources:  # The job has been deleted.
        raise Superseded
    return await located(view, inputs)


async def pinned(view: View) -> Inputs:
    """Of the newest version. They are yet to be fixed in the ledger."""
    writer, registry, name = view.writer, view.cluster.registry, named_by(view.spec.inputs)
    assert name is not None

    async def newest() -> DatasetRecord:
        own = writer.uncommitted
        return own.dataset if own else existing(name, await current(registry, name))[0]

    if (pin := writer.record.pin) is None or pin.epoch != view.epoch.number:
        # Nodes may have rows of another version, or those of a refresh's add.
        rereads = writer.record.rereads + bool(pin or view.spec.add)
        pin = Pin(name, (await newest()).version, view.epoch.number)
        await writer.write(lambda record: replace(record, pin=pin, rereads=rereads))
    dataset = await with_lists(view, await newest())
    unsaved = writer.uncommitted.unsaved if writer.uncommitted else {}
    undated = [own for own in dataset.tile_files if own.is_undated and own.named()[-1].name not in unsaved]
    await ranges.find(view, (file for own in undated for file in own.named()))
    absent = [own for own in undated if not all(view.inventory.of(file.name) for file in own.named())]
    found, options = await view.cluster.host.threads.compute(
        lambda: window_of(name, dataset, as_said(view), is_fit=view.spec.assigns is None, absent=absent)
    )
    view.spec = traces.having_read(writer.record, view.spec, dataset)
    await complete_options(view, options, dataset.options)
    share = await size_estimate.kept_share(view, dataset, found, lambda: located(view, found))
    read = found.dataset and replace(found.dataset, epoch=pin.epoch)
    sources = found.sources if share >= 1 else size_estimate.scaled(found.sources, share)
    return as_inputs(view, sources, found.schema, read)


async def with_lists(view: View, dataset: DatasetRecord) -> DatasetRecord:
    """The whole record of a bare one."""
    store, options = Store(view.cluster.host, view.cluster.peers), dataset.options
    await ranges.find(view, filter(None, [dataset.lists, dataset.outages]))
    if dataset.lists:
        data = await store.fetch(ranges.locate(view, dataset.lists))
        options = (await view.cluster.host.threads.quick(lambda: label_files.unpack(data, Lists))).put_in(
            options
        )
    if dataset.outages:
        options = replace(options, unknown=await store.load(ranges.locate(view, dataset.outages), Unknown))
    return replace(dataset, options=options)


async def located(view: View, inputs: Inputs) -> Inputs:
    if (uncommitted := view.writer.uncommitted) and not uncommitted.saved.is_set():
        view.inventory.holders.update(uncommitted.unsaved)
    await ranges.find(view, (file for own in tile_files(inputs.sources) for file in own.named()))
    return await view.cluster.host.threads.quick(lambda: readable(inputs, view.inventory))


async def current(registry: Registry, name: str) -> DatasetRecord | None:
    """For the leader, which has decoded every record that has not changed since."""
    return (await registry.readable_datasets())[0].get(name) or await registry.dataset(name)


def as_said(view: View) -> InputOptions:
    """An earlier epoch or run may have completed the spec's options from another version."""
    if _is_add_of_refresh(view):
        return view.spec.options
    return view.writer.whole_record.said or view.spec.options


async def complete_options(view: View, options: InputOptions, dataset: InputOptions | None = None) -> None:
    """`dataset` has the options of the version that a fit reads."""
    said, view.spec = as_said(view), replace(view.spec, options=options)
    if not _is_add_of_refresh(view):
        await job_lists.save(view, view.spec, said, dataset)


def _is_add_of_refresh(view: View) -> bool:
    """The job's record then keeps the options of its fit."""
    return bool(view.spec.change and (spec := view.writer.record.spec) and spec.add)


def tile_files(sources: Sequence[Source]) -> list[TileFile]:
    return [own.tiles for own in sources if own.tiles]


def _dated_column(schema: Schema) -> str | None:
    return schema.dated_mode.source.lower() if schema.dated_mode else None
