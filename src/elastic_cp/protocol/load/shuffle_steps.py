"""The coordinator's side of the shuffle: finding what the blocks still lack, and having it read."""

import asyncio
import itertools
import math
from collections import defaultdict, deque
from collections.abc import Iterator, Mapping, Sequence

from msgspec.structs import replace

from elastic_cp.protocol.core import placement, stored_format, tree
from elastic_cp.protocol.core.mesh import MOST_DIRECT_NODES, for_shuffles
from elastic_cp.protocol.core.ports import Member
from elastic_cp.protocol.core.records import Inputs, Source
from elastic_cp.protocol.core.tasks import both, every, first
from elastic_cp.protocol.epochs import stragglers
from elastic_cp.protocol.epochs.messages import Drafted
from elastic_cp.protocol.epochs.view import View
from elastic_cp.protocol.listing.readers import readers
from elastic_cp.protocol.load import messages as m
from elastic_cp.protocol.load.late_pieces import UnderWay
from elastic_cp.protocol.load.newcomers import leave_for_newcomers
from elastic_cp.protocol.load.remote_reads import Borrowing
from elastic_cp.protocol.load.retransmission import Resending
from elastic_cp.protocol.load.room import bundles_at_once, memory_shortage
from elastic_cp.protocol.load.sums import with_sums
from elastic_cp.tensor.labelling.labels import Labels
from elastic_cp.tensor.layout import needs
from elastic_cp.tensor.layout.grid import Grid
from elastic_cp.tensor.scatter.receipts import Owed, Receipts, owed
from elastic_cp.tensor.scatter.row_format import RowFormat, Settling

BUNDLE_ROWS = 4_000_000
FEWEST_PARCEL_ROWS = 20_000
"""The last bundles shrink, so that all nodes end together, but only to so many rows for each block."""
BUNDLES_IN_FLIGHT = 2
"""A node reads one bundle while it sends another. Between machines it also reads ahead of its sending."""
ORDERS_S = 0.1
"""By then the leader has sent the first bundles to all of 500 nodes."""
ROWS_FOR_A_CONNECTION = 2000
"""Between two nodes. Fewer go by way of the mesh, whose connections are open already."""
FAILURES_EXPECTED_AFTER = 1
KEPT_ROW_BYTES = 20
"""Of a raw tap in a chunk."""
MOST_REREADS = 2
"""For the inodes' change times alone. After them, the nodes compare the rows."""


def in_order(inputs: Inputs) -> list[Source]:
    return sorted(inputs.sources, key=lambda source: source.file.path)


def pieces_of(inputs: Inputs) -> list[tuple[Source, int]]:
    """A piece's place in this list is its number."""
    return [(source, piece) for source in in_order(inputs) for piece in range(source.file.pieces)]


def rows_of(inputs: Inputs) -> int:
    return sum(source.file.rows for source in inputs.sources)


def drafted(view: View, of_keys: bool = False) -> dict[Grid, dict[int, dict[Member, Receipts]]]:
    """What earlier epochs of this run left on the view's workers, by grid and block, the fullest first."""
    found: dict[Grid, dict[int, dict[Member, Receipts]]] = defaultdict(lambda: defaultdict(dict))
    reports = [
        (drafts.grid, block, node, receipts)
        for node, drafts in _of_this_reading(view, of_keys)
        for block, receipts in drafts.receipts.items()
    ]
    for grid, block, node, receipts in sorted(
        reports, key=lambda each: (not each[-1].are_complete(), -each[-1].rows)
    ):
        found[grid][block][node] = receipts
    return found


def _of_this_reading(view: View, of_keys: bool = False) -> Iterator[tuple[Member, Drafted]]:
    for node, opened in view.opened.items():
        found = [opened.key_drafts] if of_keys else [opened.drafts, opened.add_drafts]
        yield from ((node, own) for own in found if own and own.run == view.reading)


def have_chunks(view: View) -> list[Member]:
    """The nodes that have kept any from earlier epochs."""
    return [
        node
        for node, own in view.opened.items()
        if any(
            each and each.has_chunks
            for each in (own.drafts, own.key_drafts, view.spec.change and own.add_drafts)
        )
    ]


def expects_failures(view: View) -> bool:
    """After one, unless it came so late that the load will soon be over anyway."""
    receipts = (own for grid in drafted(view).values() for nodes in grid.values() for own in nodes.values())
    return view.writer.losses() >= FAILURES_EXPECTED_AFTER + any(own.are_complete() for own in receipts)


def _keeps_chunks(view: View, grid: Grid, rows: int) -> bool:
    """Otherwise a lost block costs a whole reading, so failures could hold the load for ever.

    An add between machines keeps them from the start. Within one host that would forgo the shared memory.
    """
    is_spread_add = view.spec.change and not placement.share_a_host(view.members)
    if not (have_chunks(view) if view.writer.record.layout else is_spread_add or expects_failures(view)):
        return False
    least, chunks = needs.least_memory(rows, grid, view.spec.settings), KEPT_ROW_BYTES * rows // grid.blocks
    memory = replace(least, building=least.building + chunks)
    return not memory_shortage(view, [memory] * grid.blocks, spills=False)


async def _earlier_vocabularies(view: View, grid: Grid) -> dict[int, Labels] | None:
    """Rows that travel without any suit all blocks."""
    found = {own.vocabulary_hash: node for node, own in _of_this_reading(view) if own.grid == grid}
    if len(found) == 1 and 0 not in found:
        return await view.call(found.popitem()[1], m.GetVocabularies(view.epoch, view.reading))
    return {} if found else None


async def shuffle(
    view: View,
    inputs: Inputs,
    grid: Grid,
    blocks: Sequence[int],
    vocabularies: dict[int, Labels] | None = None,
    digests: dict[str, str] | None = None,
) -> None:
    """Completes the placed blocks. `digests` gets those of the files whose last pieces this epoch reads."""
    pieces, rows = len(pieces_of(inputs)), rows_of(inputs)
    if (earlier := await _earlier_vocabularies(view, grid)) is not None:
        vocabularies = earlier
    form = replace(RowFormat.for_rows(inputs.schema, grid, pieces, rows), vocabularies=vocabularies or {})
    form = with_sums(form, view.spec)
    placed = {block: view.blocks[block] for block in blocks}
    keeps = _keeps_chunks(view, grid, rows)
    holders: dict[int, Member] = {}
    if form.settling == Settling.ADD_EQUALS and _lacking(view, form, placed):
        begun = drafted(view, of_keys=True)
        count = max(begun, key=lambda each: len(begun[each]), default=grid).blocks
        keys = RowFormat.for_keys(inputs.schema, count, pieces, rows)
        spare = itertools.cycle(view.blocks)
        holders = {block: next(iter(begun[keys.grid][block]), next(spare)) for block in range(count)}
        await _complete(view, inputs, keys, holders, [], keeps=keeps)
    await _complete(
        view,
        inputs,
        form,
        placed,
        sorted({node.address for node in holders.values()}),
        keeps=keeps,
        digests=digests,
    )


def _lacking(view: View, form: RowFormat, placed: Mapping[int, Member]) -> list[Owed]:
    drafts = drafted(view, form.is_of_keys)[form.grid]
    receipts = {
        block: drafts[block].get(node) or Receipts.none(form.pieces) for block, node in placed.items()
    }
    return list(owed(form.pieces, receipts))


async def _complete(
    view: View,
    inputs: Inputs,
    form: RowFormat,
    placed: Mapping[int, Member],
    key_holders: list[str],
    *,
    keeps: bool,
    digests: dict[str, str] | None = None,
) -> None:
    """Pieces go to whichever node is free and can read them."""
    spec, pieces, work = view.spec, pieces_of(inputs), _lacking(view, form, placed)
    mesh = for_shuffles(view.cluster.members.known(), view.mesh)
    prepare = m.Prepare(
        view.epoch,
        view.reading,
        form,
        spec.options,
        spec.settings.loss,
        stored_format.pack(({name: node.address for name, node in placed.items()}, mesh, key_holders)),
        max(opened.read_patience_s for opened in view.opened.values()),
        squeeze=not placement.share_a_host(view.members),
        compares=view.writer.record.rewrites >= MOST_REREADS,
        is_direct=form.rows >= ROWS_FOR_A_CONNECTION * len(view.members) ** 2
        and len(view.members) <= MOST_DIRECT_NODES,
        keeps_chunks=keeps,
        shunned=stragglers.slowest(view),
    )
    # A node that passes the plan down the tree could get rows first, and then take seconds over it.
    is_first = view.cluster.members.slow or (prepare.squeeze and len(view.members) > tree.WIDEST)
    if is_first:
        view.begin_loading()
    kept = await view.each(view.members if is_first else have_chunks(view), lambda _: prepare)
    resending = Resending(view, kept, work, of_keys=form.is_of_keys)
    borrowing = Borrowing(view, is_allowed=not prepare.compares)
    queues_of = _queues(view, pieces, work := resending.unread, borrowing)
    view.go_on("loading")

    sizes = [source.file.rows / source.file.pieces for source, _ in pieces]
    unordered = total_rows = max(1.0, sum(sizes[each.piece] for each in work))
    bundle_rows = min(BUNDLE_ROWS, total_rows / max(1, len(queues_of) * BUNDLES_IN_FLIGHT))
    bundles, read, under_way = itertools.count(), 0, UnderWay(view)
    room = {
        host: asyncio.Semaphore(max(BUNDLES_IN_FLIGHT, most)) for host, most in bundles_at_once(view).items()
    }

    assigned: dict[Member, float] = defaultdict(float)
    ahead: set[Member] = set()

    def may_read_ahead(node: Member, order: m.ReadOrder) -> bool:
        """Not beyond its share of what others could read, since its link may be what holds it back."""
        is_its_share = order.source.machines or assigned[node] < total_rows / len(queues_of)
        return bool(prepare.squeeze and is_its_share and any(queues_of[node]))

    def next_request(node: Member, queue: deque[Owed]) -> m.Shuffle:
        nonlocal unordered
        even_share = max(unordered / (len(queues_of) * BUNDLES_IN_FLIGHT), FEWEST_PARCEL_ROWS * len(placed))
        taken = _take(queue, sizes, min(bundle_rows, even_share))
        unordered -= (size := sum(sizes[each.piece] for each in taken))
        assigned[node] += size
        orders = tuple(m.ReadOrder(*pieces[each.piece], each.piece, each.start) for each in taken)
        wanting = taken[0].blocks if len(taken[0].blocks) < len(placed) else None
        reads_ahead, hashes = may_read_ahead(node, orders[0]), digests is not None
        return m.Shuffle(view.epoch, next(bundles), orders, wanting, form.is_of_keys, reads_ahead, hashes)

    async def feed(node: Member) -> None:
        nonlocal read
        async with room[node.host]:
            for queue in queues_of[node]:
                while queue:
                    request = await borrowing.at_hand(next_request(node, queue))
                    await resending.after(order.number for order in request.orders if order.start)
                    with under_way.reading(node, request):
                        shuffled = await view.call(node, request)
                    read += shuffled.rows
                    if request.reads_ahead:
                        ahead.add(node)
                    if digests is not None:
                        digests.update(shuffled.digests)
                    view.writer.done = min(1.0, read / total_rows)
            if node in ahead:
                ahead.remove(node)
                with under_way.reading(
                    node, last := m.Shuffle(view.epoch, next(bundles), (), None, form.is_of_keys)
                ):
                    await view.call(node, last)

    asyncio.get_running_loop().call_later(ORDERS_S, view.is_shuffling.set)
    feeding = (feed(node) for _ in range(BUNDLES_IN_FLIGHT) for node in queues_of)
    leaving = leave_for_newcomers(
        view, lambda: (read + total_rows - unordered) / 2 / total_rows if work else 1.0
    )
    sending = first(every([resending.run(), *feeding]), under_way.leave_the_late(), leaving)
    await both(view.each((node for node in view.members if node not in kept), lambda _: prepare), sending)
    view.is_shuffling.set()
    await borrowing.end()


def _queues(
    view: View, pieces: Sequence[tuple[Source, int]], work: Sequence[Owed], borrowing: Borrowing
) -> Mapping[Member, list[deque[Owed]]]:
    """One queue for each set of readers. A node first takes from those that the fewest nodes share."""
    queues: dict[Sequence[Member] | None, deque[Owed]] = defaultdict(deque)
    queue_by_path: dict[str, deque[Owed]] = {}
    for each in sorted(work, key=lambda each: (-len(each.blocks), hash(each.blocks))):
        source = pieces[each.piece][0]
        if source.name not in queue_by_path:
            able = borrowing.readers(source, readers(view, source))
            if lagging := view.blind.lagging:
                able = [node for node in able if node.machine not in lagging] or able
            if able is not view.workers and view.cluster.host.me not in view.unburdened:
                able = [node for node in able if node != view.cluster.host.me] or able
            queue_by_path[source.name] = queues[None if able is view.workers else tuple(able)]
        queue_by_path[source.name].append(each)
    queues_of = defaultdict(list)
    for key, queue in sorted(queues.items(), key=lambda item: len(item[0]) if item[0] else math.inf):
        for node in key or view.workers:
            queues_of[node].append(queue)
    return queues_of


def _take(queue: deque[Owed], sizes: Sequence[float], rows: float) -> list[Owed]:
    """At least one, and as many more for the same blocks as come nearest to `rows`.

    Stopping short would leave every node a last small bundle, to be read and sent after all the rest.
    """
    taken = [queue.popleft()]
    rows -= sizes[taken[0].piece]
    while queue and queue[0].blocks == taken[0].blocks and rows >= sizes[queue[0].piece] / 2:
        taken.append(queue.popleft())
        rows -= sizes[taken[-1].piece]
    return taken
