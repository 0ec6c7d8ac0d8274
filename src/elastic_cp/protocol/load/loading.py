"""The coordinator's side of loading: from a list of files to a committed layout and blocks in memory."""

import itertools
import math
from collections import Counter
from collections.abc import Sequence
from functools import partial

from msgspec.structs import replace

from elastic_cp.errors import InputError
from elastic_cp.model.exchange import Baseline
from elastic_cp.model.problem import Problem, Totals
from elastic_cp.model.search.samples import are_alike
from elastic_cp.protocol.core import bounds, packing, placement
from elastic_cp.protocol.core.ports import Member, fail_together
from elastic_cp.protocol.core.records import Inputs, JobRecord, Layout, Source
from elastic_cp.protocol.core.tasks import both, every
from elastic_cp.protocol.epochs.allocation import block_count
from elastic_cp.protocol.epochs.view import Recover, View, by_node, some
from elastic_cp.protocol.listing.readers import check_readers, readers
from elastic_cp.protocol.load import messages as m
from elastic_cp.protocol.load import rewrites, room, shuffling
from elastic_cp.protocol.load.admission import admitted, refuse_two_spellings
from elastic_cp.protocol.load.repeats import SampleRows, sample_rows
from elastic_cp.tensor import needs
from elastic_cp.tensor.calendar import joined_hours
from elastic_cp.tensor.grid import Grid, Sharding, choose_grid, plan_shards, threads_for
from elastic_cp.tensor.labels import Labels
from elastic_cp.tensor.period import checked_period
from elastic_cp.tensor.repeats import verdict
from elastic_cp.tensor.repeats.counts import Equals
from elastic_cp.tensor.scatter.receipts import Receipts
from elastic_cp.tensor.source import Schema
from elastic_cp.tensor.survey import Survey, estimate_sizes, merge_surveys

SURVEYED_PIECES = 32
KEPT_GRID_SHARE = 0.75
"""A load goes on with its grid unless that has less than this share of the blocks it could have now."""
TWINS_AFTER_FAILURES = 3
NODES_A_SPARE = 64
"""One in so many gets no block, the leader first. A lost block would else halve some survivor's speed."""


async def load(view: View, inputs: Inputs) -> None:
    """Goes on from what earlier epochs left on the nodes. Ends with the layout in the ledger."""
    writer, spec = view.writer, view.spec
    writer.enter("survey")
    await check_readers(view, inputs.sources)
    vocabularies: dict[int, Labels] = {}
    if (grid := _resume(view, inputs)) is None:
        survey = await _survey(view, inputs)
        grid = _choose_grid(view, inputs, survey)
        if not shuffling.drafted(view)[grid]:  # Those blocks would have another one.
            texts = enumerate(mode.texts for mode in survey.modes)
            vocabularies = {mode: own for mode, own in texts if own is not None and mode != grid.slice_mode}

    writer.enter("shuffle")
    drafts = [shuffling.drafted(view)[grid], *shuffling.drafted(view, of_keys=True).values()]
    earlier = [each for own in drafts for nodes in own.values() for each in nodes.values()]
    await shuffling.shuffle(view, inputs, grid, range(grid.blocks), _twins(view, inputs, grid), vocabularies)

    writer.enter("labels")
    sharding, _ = await both(_plan_shards(view, grid), _require_one_state(view, inputs, earlier))

    writer.enter("build")
    blocks, shards = by_node(view.blocks), by_node(view.owners)
    path = packing.folder_path(view.epoch, packing.LAST_STEP, "dictionaries")
    building = view.each(blocks, lambda node: m.Build(view.epoch, sharding, view.owners_of(blocks[node])))
    saving = view.each(
        shards, lambda node: m.SaveDictionaries(view.epoch, sharding, tuple(shards[node]), path)
    )
    built_by_node, saved_by_node = await both(building, saving)
    built = sorted(itertools.chain(*built_by_node.values()), key=lambda each: each.block)
    saved = {shard: each for reply in saved_by_node.values() for shard, each in reply.items()}
    dictionaries = view.folder(path, [{shard: each.stored for shard, each in saved.items()}])
    layer_sizes = _layer_sizes(sharding, saved)
    problem = Problem(
        settings=spec.settings,
        shape=tuple(map(sum, layer_sizes)),
        grid=grid.counts,
        slice_mode=grid.slice_mode,
        totals=_add_totals([block.totals for block in built]),
        warm=writer.record.warm_start is not None,
        assigning=spec.assigns is not None,
        threads=grid.threads,
    )
    spec.options.require_matches(built[0].unsent.seen, has_entries=problem.totals.nnz > 0)
    if problem.totals.nnz == 0:
        raise _no_entries(inputs)
    unsent, tallies = built[0].unsent, [block.tally for block in built]
    if not writer.record.warm_start:
        spec.options.require_lists_used(unsent.seen)
    days = joined_hours(day for tally in tallies for day in tally.hours)
    period = checked_period(days, spec.options.closed_by_filters(unsent.seen))
    equals = Equals.total([tally.equals for tally in tallies])
    await _refuse_repeats(view, inputs, equals)
    await refuse_two_spellings(view, inputs.schema, unsent.seen, dictionaries)
    problem = await admitted(view, problem, inputs.schema, dictionaries)
    memory = tuple(needs.block_memory(block.extent, grid, spec.settings) for block in built)
    room.check_room(view, memory, problem.shape, problem.totals.nnz)
    measured, _ = await both(
        view.each(blocks, lambda _: m.MeasureBaseline(view.epoch, problem)), view.confirm()
    )
    terms = list(itertools.chain(*measured.values()))
    layout = Layout(
        epoch=view.epoch.number,
        schema=_resolve_label_types(inputs.schema, saved),
        grid=grid,
        sharding=sharding,
        problem=problem,
        baseline=Baseline(math.fsum(t.null for t in terms), math.fsum(t.saturated for t in terms)),
        repeats=sum(tally.repeats for tally in tallies),
        dropped=unsent.dropped + sum(tally.void for tally in tallies),
        superseded=unsent.superseded + sum(tally.superseded for tally in tallies),
        equal_rows=equals.rows,
        **period._asdict(),
        layer_sizes=layer_sizes,
        dictionaries=dictionaries,
        content_hashes=tuple(block.content_hash for block in built),
        alike=are_alike([block.totals for block in built], grid.bounds is None, problem),
        loaded=placement.share_a_host(view.members),
        memory=memory,
    )

    def commit(record: JobRecord) -> JobRecord:
        shape, counts = (" x ".join(f"{n:,}" for n in numbers) for numbers in (problem.shape, grid.counts))
        one_host = layout.loaded or fail_together(node.address for node in view.members)
        record = replace(record, layout=layout, one_host=one_host)
        text = f"read {problem.totals.nnz:,} nonzeros of {shape} into {counts} blocks"
        return writer.noted(record, text)

    await writer.write(commit)


async def rebuild(view: View, inputs: Inputs, layout: Layout, blocks: Sequence[int]) -> None:
    """Reads the whole input again for blocks of which no copy is left."""
    await check_readers(view, inputs.sources)
    await shuffling.shuffle(view, inputs, layout.grid, blocks)
    placed, hashes = by_node(view.blocks, blocks), dict(enumerate(layout.content_hashes))

    def request(node: Member) -> m.Rebuild:
        own = {
            shard: view.inventory.locate(layout.dictionaries, shard) for shard in view.owners_of(placed[node])
        }
        return m.Rebuild(
            view.epoch, layout.sharding, own, {b: hashes[b] for b in placed[node] if b in hashes}
        )

    await view.each(placed, request)


def _resume(view: View, inputs: Inputs) -> Grid | None:
    """The grid of an interrupted load, whose blocks then stay where they are."""
    drafted = shuffling.drafted(view)
    least = (
        0
        if view.spec.grid
        else KEPT_GRID_SHARE * block_count(view.writer.record, len(view.workers), shuffling.rows_of(inputs))
    )
    grid = max(
        (each for each in drafted if each.blocks * each.threads >= least),
        key=lambda g: len(drafted[g]),
        default=None,
    )
    if grid is not None:
        held = {block: list(nodes) for block, nodes in drafted[grid].items()}
        view.blocks = placement.place_blocks(grid.blocks, view.workers, held, {})
        room.check_room(
            view, [needs.least_memory(shuffling.rows_of(inputs), grid, view.spec.settings)] * grid.blocks, ()
        )
    return grid


def _twins(view: View, inputs: Inputs, grid: Grid) -> list[Member]:
    """A lost block costs a whole reading, so failures that come faster would hold the load for ever."""
    if view.writer.losses() < TWINS_AFTER_FAILURES:
        return []
    twins, least = (
        shuffling.place_twins(view, grid),
        needs.least_memory(shuffling.rows_of(inputs), grid, view.spec.settings),
    )
    return [] if room.memory_shortage(view, [least] * grid.blocks, twins) else twins


async def _survey(view: View, inputs: Inputs) -> Survey:
    spec, pieces = view.spec, shuffling.pieces_of(inputs)

    async def survey_all(chosen: Sequence[tuple[Source, int]]) -> list[Survey]:
        calls = []
        for turn, (source, piece) in enumerate(chosen):
            able = readers(view, source)
            request = m.SurveyPiece(
                view.epoch, source, piece, inputs.schema, spec.options, spec.settings.loss
            )
            calls.append((able[turn % len(able)], request))
        return [found for found in await every(view.call(*call) for call in calls) if found]

    count = min(SURVEYED_PIECES, len(pieces), max(4, len(view.workers)))
    # Pieces may be empty, so a sample that finds nothing proves nothing.
    surveys = await survey_all([pieces[i * len(pieces) // count] for i in range(count)]) or await survey_all(
        pieces
    )
    if not surveys:
        raise spec.options.nothing_passes() if spec.options.where else _no_entries(inputs)
    return merge_surveys(surveys)


def _choose_grid(view: View, inputs: Inputs, merged: Survey) -> Grid:
    spec, rows = view.spec, shuffling.rows_of(inputs)
    by_host, threads = list(Counter(node.host for node in view.workers).values()), 1
    if spec.grid is None and spec.assigns is None:
        threads = threads_for(estimate_sizes(merged, rows), rows, by_host, spec.settings)
    places = sum(nodes // threads for nodes in by_host)
    blocks = block_count(view.writer.record, places, rows)
    grid = choose_grid(merged, rows, inputs.schema, blocks, spec.grid, spec.partition, threads)
    # Other grids need a number with many factors.
    if spec.grid is None and len(by_host) > 1 and grid.counts[grid.slice_mode] == blocks:
        blocks = min(blocks, places - places // NODES_A_SPARE)
        counts = tuple(min(count, blocks) for count in grid.counts)
        grid = choose_grid(merged, rows, inputs.schema, blocks, counts, spec.partition, threads)
    if spec.assigns is not None:
        is_assigned = [mode.name == spec.assigns for mode in inputs.schema.modes]
        grid = Grid(tuple(blocks if each else 1 for each in is_assigned), is_assigned.index(True))
    others = [node for node in view.workers if node != view.cluster.host.me]
    has_spares = places >= NODES_A_SPARE and grid.blocks <= len(others)
    view.blocks = placement.place_blocks(grid.blocks, others if has_spares else view.workers, {}, {})
    # Only the labels that were seen are certain. The check is repeated once all are counted.
    sizes = estimate_sizes(merged, merged.rows)
    memory = needs.block_memory(needs.average_extent(merged, sizes, rows, grid), grid, spec.settings)
    room.check_room(view, [memory] * grid.blocks, sizes)
    return grid


async def _require_one_state(view: View, inputs: Inputs, earlier: Sequence[Receipts]) -> None:
    """Begins the load again if a file may have been written to between its pieces, with its time put back.

    A new owner, mode or hard link looks the same, so that fails no job. On some mounts it always does,
    so the last reading is judged by its rows.
    """
    request = m.FindRewritten(view.epoch)
    paths = sorted(filter(None, (await view.each(view.members, lambda _: request)).values()))
    is_last = view.writer.record.rereads >= shuffling.MOST_REREADS
    if paths or (not is_last and await rewrites.since(view, inputs, earlier)):
        if is_last:
            raise InputError(f"{paths[0]}: the file keeps changing while it is read; fit a copy of it")
        name = paths[0] if paths else "a file"
        text = f"{name} may have been written to while it was read; reading the input again"
        await view.writer.write(
            lambda record: view.writer.noted(replace(record, rereads=record.rereads + 1), text)
        )
        raise Recover


async def _refuse_repeats(view: View, inputs: Inputs, equals: Equals) -> None:
    sources, schema, options = shuffling.in_order(inputs), inputs.schema, view.spec.options
    files, nodes = [source.file for source in sources], {node.address: node for node in view.members}
    # A job is asked only what the release that accepted it would have asked.
    orders = verdict.orders(files, equals, schema, options) if options.reader_edition >= 5 else []
    while orders:
        found = await sample_rows(
            SampleRows(tuple((sources[order.file], order) for order in orders), schema, options),
            lambda source: [node.address for node in readers(view, source)],
            lambda address, request: view.call(nodes[address], request),
        )
        orders = await view.cluster.host.threads.compute(
            partial(verdict.refuse_repeats, files, found, schema)
        )


async def _plan_shards(view: View, grid: Grid) -> Sharding:
    counts = await view.each(view.blocks, lambda _: m.CountLabels(view.epoch))
    layer_rows = tuple(map(max, zip(*counts.values(), strict=True)))
    rank = view.spec.settings.rank
    shared_bytes = (
        4 * rank * sum(rows for rows, parts in zip(layer_rows, grid.counts, strict=True) if parts == 1)
    )
    owners = view.spec.owners or placement.owner_count(view.workers, grid.blocks, shared_bytes, view.mesh)
    sharding = plan_shards(grid, layer_rows, rank, owners, bounds.most_blocks(len(view.writer.record.ranks)))
    view.place_shards(sharding)
    return sharding


def _no_entries(inputs: Inputs) -> InputError:
    return InputError(
        f"{some([source.file.path for source in inputs.sources])}: there are no nonzero entries"
    )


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
