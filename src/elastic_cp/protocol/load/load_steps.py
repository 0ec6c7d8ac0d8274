"""The coordinator's side of loading: from a list of files to a committed layout and blocks in memory."""

import math
import sys
from collections.abc import Awaitable, Callable, Sequence
from typing import NamedTuple

from msgspec.structs import replace

from elastic_cp.model.exchange import Baseline
from elastic_cp.model.problem import Problem, Totals
from elastic_cp.model.search.samples import are_alike
from elastic_cp.protocol.core import bounds, headcount, placement, stored_format
from elastic_cp.protocol.core.ports import Member, fail_together
from elastic_cp.protocol.core.records import Inputs, JobRecord, Layout
from elastic_cp.protocol.core.stored import Folder, Stored
from elastic_cp.protocol.core.tasks import beside, both, earliest
from elastic_cp.protocol.epochs import durability
from elastic_cp.protocol.epochs.view import Recover, View, by_node
from elastic_cp.protocol.listing.readers import check_readers
from elastic_cp.protocol.load import (
    cell_steps,
    checks,
    grid_choice,
    open_steps,
    room,
    row_checks,
    shuffle_steps,
    sums,
)
from elastic_cp.protocol.load import messages as m
from elastic_cp.protocol.load.admission import admitted, refuse_two_spellings
from elastic_cp.protocol.load.block_masks import Loaded, masking
from elastic_cp.protocol.load.fixed_modes import fixed_modes
from elastic_cp.protocol.windows.versions import tile_files
from elastic_cp.tensor.days import incomplete
from elastic_cp.tensor.days.counts import DayCounts
from elastic_cp.tensor.days.period import checked_period
from elastic_cp.tensor.days.two_columns import with_same_dates
from elastic_cp.tensor.input.columns.date_column import require_one_period
from elastic_cp.tensor.input.unknown.mode_match import modes_of_time
from elastic_cp.tensor.labelling import filtered_users, riders, users
from elastic_cp.tensor.labelling.labels import Labels
from elastic_cp.tensor.layout import needs
from elastic_cp.tensor.layout.grid import Grid, Sharding, plan_shards
from elastic_cp.tensor.scatter.receipts import Unsent
from elastic_cp.tensor.source import LEAST_RIDERS, Schema, Seen

COUNTS_ASKED, COUNTS_AWAITED = 16, 4


async def load(
    view: View, inputs: Inputs, meanwhile: Callable[[], Awaitable[None]], on_built: Callable[[Layout], None]
) -> None:
    """Goes on from what earlier epochs left on the nodes. Ends with the layout in the ledger.

    `meanwhile` is other work of the coordinator's, which must end before that, and can wait until it is idle.
    `on_built` gets the layout while the sums are yet to be saved.
    """
    writer = view.writer
    grid, opening = await _fill_blocks(view, _as_loaded(view, inputs))

    async def build() -> Made:
        return await make_labels(view, await planning)

    async def save_sums() -> list[Stored]:
        return (await both(sums.save(view, labels_path(view), (await planning).count), meanwhile()))[0]

    # These begin while blocks are still opened or sorted. So the last leaves only its own part to do.
    with (
        beside(_plan_shards(view, grid, shuffle_steps.rows_of(inputs))) as planning,
        beside(build()) as building,
        beside(save_sums()) as summing,
    ):
        await (opening() if opening else row_checks.require_one_state(view, inputs, grid))
        writer.enter("build")
        layout, notes = await _laid_out(view, inputs, grid, await planning, await building)
        on_built(layout)
        folder = with_sums(view, layout.dictionaries, await summing)
    noting = await writer.quoting([("--unknown: a note on its list", note) for note in notes])
    senders = (*view.owners, *view.blocks) if writer.deferral.lasts else ()  # Or third copies cost a write.
    folder = await durability.secured(view, folder, senders)  # Last, since it judges for the commit.
    layout, problem = replace(layout, dictionaries=folder), layout.problem

    def commit(record: JobRecord) -> JobRecord:
        shape, counts = (" x ".join(f"{n:,}" for n in numbers) for numbers in (problem.shape, grid.counts))
        one_host = layout.loaded or fail_together(node.address for node in view.members)
        record = replace(record, layout=layout, one_host=one_host)
        text = f"read {problem.totals.nnz:,} nonzeros of {shape} into {counts} blocks"
        return noting(writer.noted(record, text))

    await writer.write_soon(commit)


async def _laid_out(
    view: View, inputs: Inputs, grid: Grid, sharding: Sharding, made: "Made"
) -> tuple[Layout, Sequence[str]]:
    """Checks the tensor, or refuses it. With the notes on its unknown cells."""
    writer, spec, (whole, saved, dictionaries) = view.writer, view.spec, made
    built, tally, unsent = whole.blocks, whole.tally, whole.unsent
    layer_sizes = _layer_sizes(sharding, saved)
    problem = Problem(
        settings=spec.settings,
        shape=tuple(map(sum, layer_sizes)),
        grid=grid.counts,
        slice_mode=grid.slice_mode,
        totals=_add_totals([block.totals for block in built]),
        warm=writer.record.warm_start is not None,
        assigning=spec.assigns is not None,
        fixed=fixed_modes(spec.settings, inputs.schema),
        threads=grid.threads,
    )
    checksums, counts = await checks.checked(view, inputs, whole), DayCounts(tally.incomplete)
    unsent += Unsent(seen=Seen(counts=inputs.dataset.counts if inputs.dataset else counts))
    require_one_period(inputs.schema, unsent.seen, spec.options)
    spec.options.require_matches(unsent.seen, has_entries=problem.totals.nnz > 0)
    if problem.totals.absolute == 0:
        raise row_checks.no_entries(view, inputs)
    if not writer.record.warm_start:
        spec.options.require_lists_used(unsent.seen)
    schema = with_same_dates(inputs.schema, unsent.seen) if spec.options.dated_by else inputs.schema
    days = tally.hours if schema.dated_mode else unsent.seen.day_hours or tally.hours
    tensor = Loaded(schema, problem, sharding, dictionaries, layer_sizes, list(dict(days)))
    masked = await masking(view, tensor, unsent.seen)
    parts = [schema.modes[mode].time_part for mode in modes_of_time(schema)]
    period = checked_period(days, spec.options, masked.named_days, unsent.seen, parts)
    if period.day_shares:  # Only the first folding tells which of the absent dates were declared.
        masked = await masking(view, tensor._replace(day_shares=period.day_shares), unsent.seen)
    if not inputs.dataset:  # Its rows were judged when they were added.
        await row_checks.refuse_repeats(view, inputs, tally.equals, unsent)
    seen = inputs.dataset.seen if inputs.dataset else unsent.seen
    await refuse_two_spellings(view, inputs.schema, seen, dictionaries)
    problem = await admitted(view, problem, inputs.schema, dictionaries, masked.dark_cells)
    problem = replace(problem, is_masked=masked.mask is not None)
    memory = tuple(needs.block_memory(block.extent.under(problem), grid, spec.settings) for block in built)
    room.check_room(view, memory, problem.shape, problem.totals.nnz)
    measure = m.MeasureBaseline(view.epoch, problem, masked.unobserved)
    terms = await view.total([(node, measure) for node in dict.fromkeys(view.blocks)])
    baseline = Baseline(math.fsum(t.null for t in terms), math.fsum(t.saturated for t in terms))
    counted = len(unsent.seen.riders)
    if not inputs.dataset:
        said = spec.options.riders or ""
        if schema.mode_called(said) or "riders" not in spec.options.borrowed:
            schema = riders.as_said(schema, said)
        if mode := headcount.riders_of_files(schema, problem):
            counted = sum(own.used.get(schema.modes.index(mode), 0) for own in saved.values())
    layout = Layout(
        epoch=view.epoch.number,
        schema=_resolve_label_types(schema, saved),
        grid=grid,
        sharding=sharding,
        problem=replace(problem, deviance=baseline.null - baseline.saturated),
        baseline=baseline,
        repeats=tally.repeats,
        dropped=unsent.dropped + tally.void,
        incomplete=incomplete.dropped_rows(
            unsent.seen, has_period=bool(spec.options.since or spec.options.until)
        ),
        incomplete_days=incomplete.of(unsent.seen),
        in_filters=filtered_users.of_many(unsent.seen.users | seen.users),
        superseded=unsent.superseded + tally.superseded,
        equal_rows=0 if inputs.dataset else tally.equals.rows,
        **period._asdict(),
        has_personal_times=not any(block.has_two_times for block in built),
        common_labels=users.of_all_shards(saved[shard].common for shard in sorted(saved)),
        riders=min(counted, LEAST_RIDERS) or None,
        layer_sizes=layer_sizes,
        dictionaries=dictionaries,
        content_hashes=tuple(block.content_hash for block in built),
        alike=are_alike([block.totals for block in built], grid.bounds is None, problem),
        loaded=placement.share_a_host(view.members),
        memory=memory,
        checksums=checksums,
        cancelled=min(tally.cancelled, sys.float_info.max),
        dataset=inputs.dataset and replace(inputs.dataset, counts=DayCounts(), rows_by_day={}),
    )

    return layout, masked.notes


class Made(NamedTuple):
    built: m.BuiltBlocks
    saved: dict[int, m.SavedDictionary]
    dictionaries: Folder


async def make_labels(view: View, sharding: Sharding, earlier: Folder | None = None) -> Made:
    """Of the placed blocks and shards. With the `earlier` dictionaries, the blocks stay drafts."""
    epoch, path = view.epoch, labels_path(view)

    def save(shards: list[int]) -> m.SaveDictionaries:
        expected = {shard: earlier.files[shard].checksum for shard in shards} if earlier else None
        return m.SaveDictionaries(epoch, sharding, tuple(shards), path, expected)

    builds = [
        (node, m.Build(epoch, sharding, view.owners_of(own), path, only_offers=earlier is not None))
        for node, own in by_node(view.blocks).items()
    ]
    saves = [(node, save(own)) for node, own in by_node(view.owners).items()]
    built, saved = await both(view.total(builds), view.total(saves))
    return Made(built, saved, view.folder(path, [{shard: own.stored for shard, own in saved.items()}]))


def with_sums(view: View, dictionaries: Folder, summed: Sequence[Stored]) -> Folder:
    return view.folder(dictionaries.path, [dict(enumerate([*dictionaries.files, *summed]))])


def labels_path(view: View) -> str:
    return stored_format.folder_path(view.epoch, stored_format.LAST_STEP, "dictionaries")


async def rebuild(view: View, inputs: Inputs, layout: Layout, blocks: Sequence[int]) -> None:
    """For blocks of which no copy is left.

    Those that have all their rows get an epoch of their own, or failures could keep them from being stored.
    So does each turn of those that there is no room to build at once. A dataset's are never stored.
    """
    drafts = shuffle_steps.drafted(view)[layout.grid]
    unstored = () if layout.grid.in_hash_order else blocks
    filled = [b for b in unstored if (own := drafts[b].get(view.blocks[b])) and own.are_complete()]
    due = await _make_room_to_build(view, layout, filled or blocks)
    if not filled:
        await fill_again(view, inputs, layout.grid, due)
    inputs = _as_loaded(view, inputs)
    schema = replace(inputs.schema, same_dates=layout.schema.same_dates)
    tensor = Loaded(
        schema, layout.problem, layout.sharding, layout.dictionaries, layout.layer_sizes, layout.days
    )
    unobserved = (await masking(view, tensor._replace(day_shares=layout.day_shares))).unobserved
    placed, hashes = by_node(view.blocks, due), dict(enumerate(layout.content_hashes))

    def request(node: Member) -> m.Rebuild:
        own = {
            shard: view.inventory.locate(layout.dictionaries, shard) for shard in view.owners_of(placed[node])
        }
        return m.Rebuild(
            view.epoch,
            tuple(placed[node]),
            layout.sharding,
            own,
            {b: hashes[b] for b in placed[node] if b in hashes},
            unobserved,
        )

    await view.each(placed, request)
    if len(due) < len(blocks):
        raise Recover


async def _make_room_to_build(view: View, layout: Layout, blocks: Sequence[int]) -> list[int]:
    """Returns those that can now be built at once."""
    due = by_node(view.blocks, blocks)
    short = room.building_in_turn(view, layout.memory).intersection(node.host for node in due)
    spilling = m.FetchBlocks(view.epoch, dict.fromkeys(range(layout.grid.blocks)), spills=True)
    await view.each((node for node in view.members if node.host in short), lambda _: spilling)
    return sorted(block for node, own in due.items() for block in (own[:1] if node.host in short else own))


async def fill_again(view: View, inputs: Inputs, grid: Grid, blocks: Sequence[int]) -> None:
    if grid.in_hash_order:
        await open_steps.open_blocks(view, _as_loaded(view, inputs), grid, blocks)
    elif grid.is_counted:
        await cell_steps.fill_again(view, _as_loaded(view, inputs), grid, blocks)
    else:
        await check_readers(view, inputs.sources)
        await shuffle_steps.shuffle(view, _as_loaded(view, inputs), grid, blocks)


def _as_loaded(view: View, inputs: Inputs) -> Inputs:
    return replace(inputs, schema=replace(inputs.schema, keeps_zeros=view.spec.settings.only_given))


async def _fill_blocks(view: View, inputs: Inputs) -> tuple[Grid, Callable[[], Awaitable[object]] | None]:
    """A dataset's ranges are filled only by the function that it returns."""
    writer = view.writer
    if (long_mode := open_steps.long_mode_of(inputs, view.spec)) is not None:
        writer.enter("shuffle")
        files, rows = tile_files(inputs.sources), shuffle_steps.rows_of(inputs)
        ranges = grid_choice.resume(view, inputs) or grid_choice.place_ranges(
            view, inputs.schema, long_mode, files, rows
        )
        ranges = grid_choice.place_finer(view, inputs, ranges, None)
        grid_choice.check_least_room(view, inputs, ranges)
        return ranges, await open_steps.prepared(view, inputs, ranges, range(ranges.blocks))

    writer.enter("survey")
    await check_readers(view, inputs.sources)
    if counted := await cell_steps.fill_blocks(view, inputs):
        return counted, None
    vocabularies: dict[int, Labels] = {}
    grid = grid_choice.resume(view, inputs)
    if grid is None or grid_choice.finer(view, inputs, grid):
        if (survey := await grid_choice.survey(view, inputs)) is None:
            raise row_checks.no_entries(view, inputs)
        grid = grid_choice.place_finer(
            view, inputs, grid or grid_choice.place_grid(view, inputs, survey), survey
        )
        vocabularies = grid_choice.vocabularies(view, grid, survey)
    writer.enter("shuffle")
    await shuffle_steps.shuffle(view, inputs, grid, range(grid.blocks), vocabularies=vocabularies)
    writer.enter("labels")
    return grid, None


async def _plan_shards(view: View, grid: Grid, rows: int) -> Sharding:
    """Blocks that are cut by hashes have about as many labels each, so the first few stand for all."""
    nodes = list(dict.fromkeys(view.blocks))
    asked = nodes if grid.bounds else nodes[:: math.ceil(len(nodes) / COUNTS_ASKED)]
    counting = (view.call(node, m.CountLabels(view.epoch)) for node in asked)
    counts = await earliest(counting, len(asked) if grid.bounds else COUNTS_AWAITED)
    layer_rows = tuple(map(max, zip(*counts, strict=True)))
    rank = view.spec.settings.rank
    shared_bytes = (
        4 * rank * sum(rows for rows, parts in zip(layer_rows, grid.counts, strict=True) if parts == 1)
    )
    owners = view.spec.owners or placement.owner_count(view.workers, grid.blocks, shared_bytes, view.mesh)
    sharding = plan_shards(grid, layer_rows, rank, owners, bounds.most_blocks(len(view.writer.record.ranks)))
    sharding = room.cut_for_spilling(view, grid, sharding, layer_rows, rows)
    view.place_shards(sharding)
    return sharding


def _layer_sizes(sharding: Sharding, saved: dict[int, m.SavedDictionary]) -> tuple[tuple[int, ...], ...]:
    sizes = [[0] * count for count in sharding.counts]
    for shard, dictionary in saved.items():
        for mode, rows in dictionary.rows.items():
            sizes[mode][sharding.layer_of(shard, mode)] += rows
    return tuple(map(tuple, sizes))


def _add_totals(terms: list[Totals]) -> Totals:
    return Totals(
        nnz=sum(term.nnz for term in terms),
        total=math.fsum(term.total for term in terms),
        absolute=math.fsum(term.absolute for term in terms),
        squares=math.fsum(term.squares for term in terms),
        largest=max(term.largest for term in terms),
    )


def _resolve_label_types(schema: Schema, saved: dict[int, m.SavedDictionary]) -> Schema:
    text = {mode for each in saved.values() for mode, integers in each.integers.items() if not integers}
    modes = (
        replace(mode, label_type="string" if index in text else "int64")
        if mode.label_type == "auto"
        else mode
        for index, mode in enumerate(schema.modes)
    )
    return replace(schema, modes=tuple(modes))
