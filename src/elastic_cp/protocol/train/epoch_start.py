"""Begins an epoch: every block on a node, and every shard as of the latest saved version or a newer step."""

import dataclasses
import itertools

from elastic_cp.model.losses import loss_of
from elastic_cp.model.search.tournament import is_wide
from elastic_cp.protocol.assignment.momentum import TakeMomentum
from elastic_cp.protocol.assignment.range_assignment import Assignment, private_shard, saver
from elastic_cp.protocol.core.ports import Member
from elastic_cp.protocol.core.records import Layout, Manifest
from elastic_cp.protocol.core.stored import Folder
from elastic_cp.protocol.core.tasks import both
from elastic_cp.protocol.epochs.view import Stall, View, by_node, some
from elastic_cp.protocol.search import generation_steps
from elastic_cp.protocol.search.warm_rows import located_pieces
from elastic_cp.protocol.storage.messages import Located
from elastic_cp.protocol.train import messages as m
from elastic_cp.protocol.train import ranks
from elastic_cp.protocol.train.earlier_version import earlier_shards
from elastic_cp.protocol.train.live_center import KeptRange, Start, can_go_on_from
from elastic_cp.protocol.train.lost_versions import await_holders
from elastic_cp.protocol.train.routes import Routes
from elastic_cp.tensor.layout.ranges import Range

OWNERS_A_COPY = 24
"""So many owners of a wide tensor get their own first rows from one, which alone fetches them all."""


def require_files(view: View, layout: Layout) -> None:
    """Stalls the job unless live nodes have all that the center is restored from, or can make it."""
    record = view.writer.record
    if (loss := lost_labels(view, layout)) and ranks.are_fitted(record):
        raise Stall(loss)
    if loss := lost_version(view):
        kept = (each for opened in view.opened.values() for each in opened.positions.values())
        if ranks.are_fitted(record) or not any(can_go_on_from(each, view) for each in kept):
            raise Stall(loss)
        await_holders(view, loss)
    elif record.warm_start and not record.latest:
        _require(view, record.warm_start.rows, "the warm start's part")


def lost_labels(view: View, layout: Layout) -> str | None:
    return _loss(view, layout.dictionaries, "the labels of shard")


def lost_version(view: View) -> str | None:
    latest = view.writer.record.latest
    return _loss(view, latest.shards, f"version {latest.version} of shard") if latest else None


async def is_given_up(view: View, manifest: Manifest) -> bool:
    """Whether an earlier version is lost. The job stalls first, unless it has waited for that one before."""
    if view.inventory.missing(manifest.shards) and not (await view.take_inventory()).missing(manifest.shards):
        return False  # Its holders have returned during the epoch.
    if loss := _loss(view, manifest.shards, f"version {manifest.version} of shard"):
        await_holders(view, loss)
    return loss is not None


def _saved_rows(view: View, shard: int) -> Located | None:
    """Private rows that are in neither a version nor a worker's memory are refitted."""
    latest = view.writer.record.latest
    return (
        view.inventory.locate(latest.shards, shard)
        if latest and view.inventory.of(latest.shards.name(shard))
        else None
    )


async def serve(
    view: View, layout: Layout, start: Start, assignment: Assignment | None = None, *, is_early: bool = False
) -> Start:
    if (loss := lost_version(view)) and not start.sources:
        raise Stall(loss)
    first_rows = generation_steps.starting_rows(view) if start.is_fresh else None
    warm_rows = view.inventory.locate(first_rows, 0) if first_rows else None
    shards, routes = by_node(view.owners), Routes(view, layout.problem)
    warm = view.writer.record.warm_start
    dictionaries = (
        generation_steps.shared_dictionaries(view, layout) if warm and warm.rows == first_rows else ()
    )
    pieces = located_pieces(view) if warm and warm.rows == first_rows else ()
    earlier = await earlier_shards(view, layout) if warm and warm.rows == first_rows else {}
    assigned = _assignment_orders(view, assignment, start) if assignment else {}
    sharing = list(shards) if is_wide(layout.problem) else []
    warm_from = {node: sharing[at - at % OWNERS_A_COPY].address for at, node in enumerate(sharing)}

    def request(node: Member) -> m.Serve:
        orders = {
            shard: m.ShardOrder(
                view.inventory.locate(layout.dictionaries, shard),
                _saved_rows(view, shard),
                routes.of_shard[shard],
                tuple(start.snapshot.sequences[block] for block in layout.sharding.blocks_of(shard)),
                (kept.node.address, kept.block) if (kept := start.sources.get(shard)) else None,
                earlier=earlier.get(shard),
            )
            for shard in shards[node]
            if not (assignment and layout.sharding.is_private(shard))
        }
        needs_warm = not all(map(layout.sharding.is_private, orders)) or not layout.problem.is_private(
            layout.problem.slice_mode
        )
        return m.Serve(
            view.epoch,
            layout.problem,
            layout.schema,
            layout.sharding,
            orders,
            warm_rows if needs_warm else None,
            dictionaries if needs_warm else (),
            assigned.get(node),
            pieces if needs_warm else (),
            is_early,
            warm_from.get(node),
        )

    if assignment and start.sources and loss_of(layout.problem).by_counts:
        await both(view.each(shards, request), _hand_momentum_out(view, start))
    else:
        await view.each(shards, request)
    return dataclasses.replace(start, routes=routes)


async def _hand_momentum_out(view: View, start: Start) -> None:
    holders = itertools.cycle(start.sources.values())
    new = zip((node for node in view.blocks if not view.opened[node].positions), holders, strict=False)
    await view.calls([(node, TakeMomentum(view.epoch, kept.node.address, kept.block)) for node, kept in new])


def _assignment_orders(view: View, assignment: Assignment, start: Start) -> dict[Member, m.AssignmentOrder]:
    mode, locate = assignment.stored.problem.slice_mode, view.inventory.locate

    def order(kept: KeptRange, shard: int, part: Range) -> m.ShardOrder:
        start = part.start + (
            kept.start - kept.range.start if kept.holder else -assignment.shards[shard].start
        )
        return m.ShardOrder(
            locate(assignment.stored.dictionaries, shard),
            _saved_rows(view, shard),
            kept_by=(kept.holder.node.address, kept.holder.block) if kept.holder else None,
            run=m.Run(mode, start, start + part.size),
        )

    orders = {
        node: m.AssignmentOrder(
            private_shard(assignment.layout, block),
            start.snapshot.sequences[block],
            tuple(
                order(kept, *each)
                for kept in start.ranges[block]
                for each in assignment.shards_of(kept.range).items()
            ),
            {},
            bool(assignment.piece),
        )
        for block, node in enumerate(view.blocks)
    }
    for shard, slices in assignment.shards.items():
        orders[saver(view, assignment.parts_of(slices))].saves[shard] = private_parts(
            view, assignment, slices
        )
    return orders


def private_parts(view: View, assignment: Assignment, slices: Range) -> tuple[tuple[str, int, m.Run], ...]:
    """The address, shard and rows of each, in order."""
    mode = assignment.stored.problem.slice_mode
    return tuple(
        (view.blocks[block].address, private_shard(assignment.layout, block), m.Run(mode, at, at + own.size))
        for own, block, at in assignment.parts_of(slices)
    )


def _require(view: View, folder: Folder, what: str) -> None:
    if loss := _loss(view, folder, what):
        raise Stall(loss)


def _loss(view: View, folder: Folder, what: str) -> str | None:
    if missing := view.inventory.missing(folder):
        holders = folder.files[missing[0]].holders
        more = f" (nor of {some(missing[1:])})" if len(missing) > 1 else ""
        return f"no live node has a copy of {what} {missing[0]}, last held by {some(holders)}{more}"
    return None
