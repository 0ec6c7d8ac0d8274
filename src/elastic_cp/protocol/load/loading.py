"""The coordinator's side of loading: from a list of files to a committed layout and blocks in memory."""

import asyncio
import itertools
import math
from collections import Counter, defaultdict, deque
from collections.abc import Sequence

from msgspec.structs import replace

from elastic_cp.errors import InputError
from elastic_cp.model.exchange import Baseline
from elastic_cp.model.losses import loss_named
from elastic_cp.model.problem import Problem, Totals
from elastic_cp.protocol.core import messages as m
from elastic_cp.protocol.core import packing
from elastic_cp.protocol.core import placement
from elastic_cp.protocol.epochs.view import Crew, Hindrance, by_node, some
from elastic_cp.protocol.load.listing import check_readers, readers
from elastic_cp.protocol.core.ports import Member
from elastic_cp.protocol.core.records import Folder, Inputs, JobRecord, Layout, Source
from elastic_cp.protocol.core.tasks import every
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


async def load(crew: Crew, inputs: Inputs) -> None:
    """Ends with the layout in the ledger."""
    pen, spec = crew.pen, crew.spec
    pen.enter("survey")
    await check_readers(crew, inputs.sources)
    grid = await _choose_grid(crew, inputs)

    pen.enter("shuffle")
    dropped = await _shuffle(crew, inputs, grid, range(grid.blocks))

    pen.enter("labels")
    sharding = await _plan_shards(crew, grid, sum(source.file.rows for source in inputs.sources))
    blocks, shards = by_node(crew.blocks), by_node(crew.owners)
    await crew.each(blocks, lambda node: m.SendOffers(crew.epoch, sharding, crew.owners_of(blocks[node])))
    path = packing.folder_path(crew.epoch, packing.LAST_STEP, "dictionaries")
    replies = await crew.each(
        shards, lambda node: m.SaveDictionaries(crew.epoch, sharding, tuple(shards[node]), path)
    )
    saved = {shard: each for reply in replies.values() for shard, each in reply.items()}
    dictionaries = crew.folder(path, [{shard: each.stored for shard, each in saved.items()}])
    layer_sizes = _layer_sizes(sharding, saved)

    pen.enter("build")
    built = await _build(crew, sharding, dictionaries, range(grid.blocks), {})
    problem = Problem(
        settings=spec.settings,
        shape=tuple(map(sum, layer_sizes)),
        grid=grid.counts,
        slice_mode=grid.slice_mode,
        totals=_add_totals([block.totals for block in built]),
        warm=pen.record.warm_start is not None,
    )
    if problem.totals.nnz == 0:
        raise _no_entries(inputs)
    loss_named(spec.settings.loss).check_tensor(problem.shape, problem.totals)
    measured = await crew.each(blocks, lambda _: m.MeasureBaseline(crew.epoch, problem))
    terms = list(itertools.chain(*measured.values()))
    layout = Layout(
        epoch=crew.epoch.number,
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
        record = replace(record, layout=layout, one_host=placement.share_a_host(crew.members))
        return pen.noted(record, f"loaded {problem.totals.nnz:,} nonzeros of {shape} into {counts} blocks")

    await crew.confirm()
    await pen.write(commit)


async def rebuild(crew: Crew, inputs: Inputs, layout: Layout, blocks: Sequence[int]) -> None:
    """Reads the whole input again for blocks of which no copy is left."""
    await check_readers(crew, inputs.sources)
    await _shuffle(crew, inputs, layout.grid, blocks)
    expected = dict(enumerate(layout.content_hashes))
    await _build(crew, layout.sharding, layout.dictionaries, blocks, expected)


def shortage(crew: Crew, sizes: Sequence[int], rows: int, grid: Grid) -> str | None:
    """Why the placed blocks do not fit on their nodes' hosts, if they do not."""
    needs = estimate_needs(sizes, rows, crew.spec.settings.rank, grid)
    memory = _host_memory(crew)
    # A full disk is a fault, and no fault of the job's: copies go elsewhere, or the job stalls for room.
    free = max(opened.free_bytes for opened in crew.opened.values())
    for host, blocks in Counter(node.host for node in crew.blocks).items():
        if (wanted := blocks * needs.memory_bytes_per_block) > memory[host]:
            return (
                f"it needs {wanted / 1e9:.1f} GB of memory on {host}, which has {memory[host] / 1e9:.1f} GB"
            )
        wanted = needs.disk_bytes * placement.copy_count(crew.members) * blocks // grid.blocks
        if crew.pen.record.layout is None and 0 < free < wanted:
            return (
                f"it needs about {wanted / 1e9:.1f} GB of disk a host, and none has over {free / 1e9:.1f} GB"
            )
    return None


async def _choose_grid(crew: Crew, inputs: Inputs) -> Grid:
    spec, pieces = crew.spec, _pieces(inputs)
    rows = sum(source.file.rows for source in inputs.sources)

    async def survey_all(chosen: Sequence[tuple[Source, int]]) -> list[Survey]:
        calls = []
        for turn, (source, piece) in enumerate(chosen):
            able = readers(crew, source)
            request = m.SurveyPiece(
                crew.epoch, source, piece, inputs.schema, spec.options, spec.settings.loss
            )
            calls.append((able[turn % len(able)], request))
        return [found for found in await every(crew.call(*call) for call in calls) if found]

    count = min(SURVEYED_PIECES, len(pieces), max(4, len(crew.workers)))
    # Pieces may be empty, so a sample that finds nothing proves nothing.
    surveys = await survey_all([pieces[i * len(pieces) // count] for i in range(count)]) or await survey_all(
        pieces
    )
    if not surveys:
        raise _no_entries(inputs)
    merged = merge_surveys(surveys)
    blocks = placement.block_count(len(crew.workers), rows)
    grid = choose_grid(merged, rows, inputs.schema, blocks, spec.settings.rank, spec.grid, spec.partition)
    crew.blocks = placement.place_blocks(grid.blocks, crew.workers, {}, {})
    # Only the labels that were seen are certain. The check is repeated once all are counted.
    _check_room(crew, estimate_sizes(merged, merged.rows), rows, grid)
    return grid


def _check_room(crew: Crew, sizes: Sequence[int], rows: int, grid: Grid) -> None:
    if reason := shortage(crew, sizes, rows, grid):
        if len(crew.members) < len(crew.cluster.members.nodes):
            raise Hindrance(f"the job is too large for the nodes that can be used: {reason}")
        raise InputError(f"the job is too large for the cluster: {reason}")


async def _shuffle(crew: Crew, inputs: Inputs, grid: Grid, blocks: Sequence[int]) -> int:
    """Hands out the pieces to whichever node is free and can read them. Returns the rows dropped."""
    spec = crew.spec
    queues: dict[Sequence[Member] | None, deque[tuple[Source, int]]] = defaultdict(deque)
    for source in inputs.sources:
        able = readers(crew, source)
        queues[None if able is crew.workers else tuple(able)].extend(
            (source, i) for i in range(source.file.pieces)
        )
    queues_of: dict[Member, list[deque[tuple[Source, int]]]] = defaultdict(list)
    for key, queue in sorted(queues.items(), key=lambda item: item[0] is None):
        for node in key or crew.workers:
            queues_of[node].append(queue)

    crew.go_on("loading")
    destinations = {block: crew.blocks[block].address for block in blocks}
    patience_s = max(opened.read_patience_s for opened in crew.opened.values())
    prepare = m.Prepare(
        crew.epoch, inputs.schema, spec.options, spec.settings.loss, grid, destinations, patience_s
    )
    await crew.each(crew.members, lambda _: prepare)

    total_rows = max(1, sum(source.file.rows for source in inputs.sources))
    bundle_rows = min(BUNDLE_ROWS, total_rows / (len(queues_of) * BUNDLES_IN_FLIGHT))
    bundles = itertools.count()
    read = dropped = 0

    room = {
        host: asyncio.Semaphore(max(BUNDLES_IN_FLIGHT, int(SHARE_FOR_BUNDLES * memory / BUNDLE_MEMORY_BYTES)))
        for host, memory in _host_memory(crew).items()
    }

    async def feed(node: Member) -> None:
        async with room[node.host]:
            await drain(node)

    async def drain(node: Member) -> None:
        nonlocal read, dropped
        for queue in queues_of[node]:
            while queue:
                shuffled = await crew.call(
                    node, m.Shuffle(crew.epoch, next(bundles), _take(queue, bundle_rows))
                )
                read, dropped = read + shuffled.rows, dropped + shuffled.dropped
                crew.pen.done = min(1.0, read / total_rows)

    await every(feed(node) for _ in range(BUNDLES_IN_FLIGHT) for node in queues_of)
    return dropped


async def _plan_shards(crew: Crew, grid: Grid, entries: int) -> Sharding:
    counts = await crew.each(crew.blocks, lambda _: m.CountLabels(crew.epoch))
    layer_rows = tuple(map(max, zip(*counts.values(), strict=True)))
    _check_room(
        crew, [rows * parts for rows, parts in zip(layer_rows, grid.counts, strict=True)], entries, grid
    )
    rank = crew.spec.settings.rank
    shared_bytes = (
        4 * rank * sum(rows for rows, parts in zip(layer_rows, grid.counts, strict=True) if parts == 1)
    )
    owners = crew.spec.owners or placement.owner_count(crew.workers, grid.blocks, shared_bytes)
    sharding = plan_shards(grid, layer_rows, rank, owners)
    crew.place_shards(sharding)
    return sharding


async def _build(
    crew: Crew, sharding: Sharding, dictionaries: Folder, blocks: Sequence[int], expected: dict[int, int]
) -> list[m.BuiltBlock]:
    located = [crew.inventory.locate(dictionaries, shard) for shard in range(sharding.count)]
    placed = by_node(crew.blocks, blocks)

    def request(node: Member) -> m.Build:
        own = {shard: located[shard] for shard in crew.owners_of(placed[node])}
        return m.Build(crew.epoch, sharding, own, {b: expected[b] for b in placed[node] if b in expected})

    built = itertools.chain(*(await crew.each(placed, request)).values())
    return sorted(built, key=lambda each: each.block)


def _host_memory(crew: Crew) -> Counter[str]:
    memory: Counter[str] = Counter()
    for node in crew.members:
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
