"""The coordinator's side of loading: from a list of files to a committed layout and blocks in memory."""

import asyncio
import itertools
import math
from collections import Counter, defaultdict, deque
from collections.abc import Sequence

from msgspec.structs import replace

from elastic_cp.errors import InputError
from elastic_cp.model.exchange import Baseline
from elastic_cp.model.problem import Problem, Totals
from elastic_cp.protocol.core import messages as m
from elastic_cp.protocol.core import packing, placement
from elastic_cp.protocol.core.ports import Member
from elastic_cp.protocol.core.records import Folder, Inputs, JobRecord, Layout, Source
from elastic_cp.protocol.core.tasks import every
from elastic_cp.protocol.epochs.view import Hindrance, View, by_node, some
from elastic_cp.protocol.load.admission import admitted
from elastic_cp.protocol.load.listing import check_readers, readers
from elastic_cp.tensor.grid import Grid, Sharding, choose_grid, plan_shards
from elastic_cp.tensor.source import Schema
from elastic_cp.tensor.survey import Survey, estimate_needs, estimate_sizes, merge_surveys

SURVEYED_PIECES = 32
BUNDLE_ROWS = 4_000_000
BUNDLES_IN_FLIGHT = 2
"""A node reads one bundle while it sends another."""
BUNDLE_MEMORY_BYTES = 300e6
SHARE_FOR_BUNDLES = 0.15
"""Of a host's memory. It matters where a host runs many more nodes than it has cores."""


async def load(view: View, inputs: Inputs) -> None:
    """Ends with the layout in the ledger."""
    writer, spec = view.writer, view.spec
    writer.enter("survey")
    await check_readers(view, inputs.sources)
    grid = await _choose_grid(view, inputs)

    writer.enter("shuffle")
    dropped = await _shuffle(view, inputs, grid, range(grid.blocks))

    writer.enter("labels")
    sharding = await _plan_shards(view, grid, sum(source.file.rows for source in inputs.sources))
    blocks, shards = by_node(view.blocks), by_node(view.owners)
    await view.each(blocks, lambda node: m.SendOffers(view.epoch, sharding, view.owners_of(blocks[node])))
    path = packing.folder_path(view.epoch, packing.LAST_STEP, "dictionaries")
    replies = await view.each(
        shards, lambda node: m.SaveDictionaries(view.epoch, sharding, tuple(shards[node]), path)
    )
    saved = {shard: each for reply in replies.values() for shard, each in reply.items()}
    dictionaries = view.folder(path, [{shard: each.stored for shard, each in saved.items()}])
    layer_sizes = _layer_sizes(sharding, saved)

    writer.enter("build")
    built = await _build(view, sharding, dictionaries, range(grid.blocks), {})
    problem = Problem(
        settings=spec.settings,
        shape=tuple(map(sum, layer_sizes)),
        grid=grid.counts,
        slice_mode=grid.slice_mode,
        totals=_add_totals([block.totals for block in built]),
        warm=writer.record.warm_start is not None,
    )
    if problem.totals.nnz == 0:
        raise _no_entries(inputs)
    problem = await admitted(view, problem, inputs.schema, dictionaries)
    measured = await view.each(blocks, lambda _: m.MeasureBaseline(view.epoch, problem))
    terms = list(itertools.chain(*measured.values()))
    layout = Layout(
        epoch=view.epoch.number,
        schema=_resolve_label_types(inputs.schema, saved),
        grid=grid,
        sharding=sharding,
        problem=problem,
        baseline=Baseline(math.fsum(t.null for t in terms), math.fsum(t.saturated for t in terms)),
        repeats=sum(block.repeats for block in built),
        dropped=dropped,
        layer_sizes=layer_sizes,
        dictionaries=dictionaries,
        content_hashes=tuple(block.content_hash for block in built),
    )

    def commit(record: JobRecord) -> JobRecord:
        shape, counts = (" x ".join(f"{n:,}" for n in numbers) for numbers in (problem.shape, grid.counts))
        record = replace(record, layout=layout, one_host=placement.share_a_host(view.members))
        return writer.noted(record, f"loaded {problem.totals.nnz:,} nonzeros of {shape} into {counts} blocks")

    await view.confirm()
    await writer.write(commit)


async def rebuild(view: View, inputs: Inputs, layout: Layout, blocks: Sequence[int]) -> None:
    """Reads the whole input again for blocks of which no copy is left."""
    await check_readers(view, inputs.sources)
    await _shuffle(view, inputs, layout.grid, blocks)
    expected = dict(enumerate(layout.content_hashes))
    await _build(view, layout.sharding, layout.dictionaries, blocks, expected)


def shortage(view: View, sizes: Sequence[int], rows: int, grid: Grid) -> str | None:
    """Why the placed blocks do not fit on their nodes' hosts, if they do not."""
    needs = estimate_needs(sizes, rows, view.spec.settings.rank, grid.counts, grid.slice_mode)
    memory = _host_memory(view)
    # A full disk is a fault, and no fault of the job's: copies go elsewhere, or the job stalls for room.
    free = max(opened.free_bytes for opened in view.opened.values())
    for host, blocks in Counter(node.host for node in view.blocks).items():
        if (wanted := blocks * needs.memory_bytes_per_block) > memory[host]:
            return (
                f"it needs {wanted / 1e9:.1f} GB of memory on {host}, which has {memory[host] / 1e9:.1f} GB"
            )
        wanted = needs.disk_bytes * placement.copy_count(view.members) * blocks // grid.blocks
        if view.writer.record.layout is None and 0 < free < wanted:
            return (
                f"it needs about {wanted / 1e9:.1f} GB of disk a host, and none has over {free / 1e9:.1f} GB"
            )
    return None


async def _choose_grid(view: View, inputs: Inputs) -> Grid:
    spec, pieces = view.spec, _pieces(inputs)
    rows = sum(source.file.rows for source in inputs.sources)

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
        raise _no_entries(inputs)
    merged = merge_surveys(surveys)
    blocks = placement.block_count(len(view.workers), rows)
    grid = choose_grid(merged, rows, inputs.schema, blocks, spec.settings.rank, spec.grid, spec.partition)
    view.blocks = placement.place_blocks(grid.blocks, view.workers, {}, {})
    # Only the labels that were seen are certain. The check is repeated once all are counted.
    _check_room(view, estimate_sizes(merged, merged.rows), rows, grid)
    return grid


def _check_room(view: View, sizes: Sequence[int], rows: int, grid: Grid) -> None:
    if reason := shortage(view, sizes, rows, grid):
        if len(view.members) < len(view.cluster.members.nodes):
            raise Hindrance(f"the job is too large for the nodes that can be used: {reason}")
        raise InputError(f"the job is too large for the cluster: {reason}")


async def _shuffle(view: View, inputs: Inputs, grid: Grid, blocks: Sequence[int]) -> int:
    """Hands out the pieces to whichever node is free and can read them. Returns the rows dropped."""
    spec = view.spec
    queues: dict[Sequence[Member] | None, deque[tuple[Source, int]]] = defaultdict(deque)
    for source in inputs.sources:
        able = readers(view, source)
        queues[None if able is view.workers else tuple(able)].extend(
            (source, i) for i in range(source.file.pieces)
        )
    queues_of: dict[Member, list[deque[tuple[Source, int]]]] = defaultdict(list)
    for key, queue in sorted(queues.items(), key=lambda item: item[0] is None):
        for node in key or view.workers:
            queues_of[node].append(queue)

    view.go_on("loading")
    destinations = {block: view.blocks[block].address for block in blocks}
    patience_s = max(opened.read_patience_s for opened in view.opened.values())
    prepare = m.Prepare(
        view.epoch, inputs.schema, spec.options, spec.settings.loss, grid, destinations, patience_s
    )
    await view.each(view.members, lambda _: prepare)

    total_rows = max(1, sum(source.file.rows for source in inputs.sources))
    bundle_rows = min(BUNDLE_ROWS, total_rows / (len(queues_of) * BUNDLES_IN_FLIGHT))
    bundles = itertools.count()
    read = dropped = 0

    room = {
        host: asyncio.Semaphore(max(BUNDLES_IN_FLIGHT, int(SHARE_FOR_BUNDLES * memory / BUNDLE_MEMORY_BYTES)))
        for host, memory in _host_memory(view).items()
    }

    async def feed(node: Member) -> None:
        async with room[node.host]:
            await drain(node)

    async def drain(node: Member) -> None:
        nonlocal read, dropped
        for queue in queues_of[node]:
            while queue:
                shuffled = await view.call(
                    node, m.Shuffle(view.epoch, next(bundles), _take(queue, bundle_rows))
                )
                read, dropped = read + shuffled.rows, dropped + shuffled.dropped
                view.writer.done = min(1.0, read / total_rows)

    await every(feed(node) for _ in range(BUNDLES_IN_FLIGHT) for node in queues_of)
    return dropped


async def _plan_shards(view: View, grid: Grid, entries: int) -> Sharding:
    counts = await view.each(view.blocks, lambda _: m.CountLabels(view.epoch))
    layer_rows = tuple(map(max, zip(*counts.values(), strict=True)))
    _check_room(
        view, [rows * parts for rows, parts in zip(layer_rows, grid.counts, strict=True)], entries, grid
    )
    rank = view.spec.settings.rank
    shared_bytes = (
        4 * rank * sum(rows for rows, parts in zip(layer_rows, grid.counts, strict=True) if parts == 1)
    )
    owners = view.spec.owners or placement.owner_count(view.workers, grid.blocks, shared_bytes)
    sharding = plan_shards(grid, layer_rows, rank, owners)
    view.place_shards(sharding)
    return sharding


async def _build(
    view: View, sharding: Sharding, dictionaries: Folder, blocks: Sequence[int], expected: dict[int, int]
) -> list[m.BuiltBlock]:
    located = [view.inventory.locate(dictionaries, shard) for shard in range(sharding.count)]
    placed = by_node(view.blocks, blocks)

    def request(node: Member) -> m.Build:
        own = {shard: located[shard] for shard in view.owners_of(placed[node])}
        return m.Build(view.epoch, sharding, own, {b: expected[b] for b in placed[node] if b in expected})

    built = itertools.chain(*(await view.each(placed, request)).values())
    return sorted(built, key=lambda each: each.block)


def _host_memory(view: View) -> Counter[str]:
    memory: Counter[str] = Counter()
    for node in view.members:
        memory[node.host] += node.memory_bytes
    return memory


def _pieces(inputs: Inputs) -> list[tuple[Source, int]]:
    return [(source, piece) for source in inputs.sources for piece in range(source.file.pieces)]


def _take(queue: deque[tuple[Source, int]], rows: float) -> tuple[tuple[Source, int], ...]:
    """At least one piece, and as many more as fit in `rows`."""
    taken: list[tuple[Source, int]] = []
    while queue:
        file = queue[0][0].file
        rows -= file.rows / file.pieces
        if taken and rows < 0:
            break
        taken.append(queue.popleft())
    return tuple(taken)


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
