"""Where a dataset's files are, and which node should take each of some equal ranges of its hashes."""

import dataclasses
import functools
import heapq
from collections import Counter
from collections.abc import Iterable, Mapping, Sequence
from operator import attrgetter

from msgspec.structs import replace

from elastic_cp.protocol.core import homes, placement
from elastic_cp.protocol.core.datasets import TileFile
from elastic_cp.protocol.core.ports import Member
from elastic_cp.protocol.core.stored import Named
from elastic_cp.protocol.epochs.view import Hindrance, View, some
from elastic_cp.protocol.storage.messages import Located
from elastic_cp.protocol.windows.parts import LocatedTiles, rows_between
from elastic_cp.tensor.days.calendar import date_of
from elastic_cp.tensor.stored.rows import HASHES, bounds

MOST_WEIGHED_RANGES, MOST_WEIGHED_FILES = 256, 16
"""To find where ranges lie, more are weighed in groups, and each only by its largest files."""


async def find(view: View, files: Iterable[Named]) -> None:
    """Enters their live holders in the view's inventory. A fit may need only a damaged copy's sound parts."""
    members = view.cluster.members
    if wanted := [each for each in files if each.name not in view.inventory.holders]:
        names, recorded = [each.name for each in wanted], {h for each in wanted for h in each.stored.holders}
        weeks = tuple(sorted({name.rpartition("/")[2].partition("-")[0] for name in names}))
        alive = members.alive()
        quick = [node for node in alive if view.spec.change or not members.is_slow(node)]
        if not view.spec.change and len(view.members) < len(quick):  # A small job leaves other nodes alone.
            quick = [node for node in quick if node.id in recorded]
        found = await view.find(names, quick, weeks)
        if quick != alive and not all(map(found.of, names)):
            found = await view.find(names, alive, weeks)
        holders = view.inventory.holders | {name: found.of(name) for name in names}
        if not view.spec.change:
            holders |= {name: found.damaged(name) for name in names if not holders[name]}
        view.inventory = dataclasses.replace(view.inventory, holders=holders)


def locate(view: View, file: Named, tiles: TileFile | None = None) -> Located:
    if not view.inventory.of(file.name):
        dates = (
            f" of {date_of(tiles.first_day)} to {date_of(tiles.last_day)}" if tiles and tiles.last_day else ""
        )
        raise Hindrance(
            f"no live node has a copy of a dataset's file{dates}, last held by {some(file.stored.holders)}"
            f" as {file.name}{tiles.if_lost() if tiles else ''}"
        )
    return view.inventory.source(file.name, file.stored)


def locate_tiles(view: View, tiles: TileFile) -> LocatedTiles:
    cancelled = locate(view, tiles.cancelled, tiles) if tiles.cancelled else None
    return LocatedTiles(tiles, locate(view, tiles.file, tiles), cancelled)


def by_range(files: Iterable[TileFile], count: int, size: int = 1) -> list[list[TileFile]]:
    """For each group of `size` neighbours among the ranges."""
    found: list[list[TileFile]] = [[] for _ in range(0, count, size)]
    for file in files:
        met = _ranges_of(file, count)
        for own in found[met[0] // size : met[-1] // size + 1]:
            own.append(file)
    return found


def group_size(files: Sequence[TileFile], count: int) -> int:
    """How many of `count` ranges a file meets on average. So many neighbours have nearly the same files."""
    return max(1, count * sum(own.high - own.low for own in files) // (HASHES * max(1, len(files))))


def meeting(files: Iterable[LocatedTiles], index: int, count: int) -> tuple[LocatedTiles, ...]:
    return tuple(own for own in files if index in _ranges_of(own.tiles, count))


def _ranges_of(file: TileFile, count: int) -> range:
    return range(file.low * count // HASHES, (file.high - 1) * count // HASHES + 1)


async def located_by_range(
    view: View, files: Iterable[TileFile], count: int, wanted: Iterable[int] | None = None, size: int = 1
) -> list[tuple[LocatedTiles, ...]]:
    """For all groups, or the `wanted` ones. A year's files would hold up the leader for seconds."""
    by_holders: dict[tuple[Member, ...], Located] = {}

    @functools.cache
    def located(own: TileFile) -> LocatedTiles:
        """Few files differ in their holders."""
        like = by_holders.get(holders := tuple(view.inventory.of(own.file.name)))
        if like is None or own.cancelled:
            by_holders[holders] = (whole := locate_tiles(view, own)).file
            return whole
        return LocatedTiles(own, replace(like, name=own.file.name, checksum=own.file.stored.checksum), None)

    def find_all() -> list[tuple[LocatedTiles, ...]]:
        found = by_range(files, count, size)
        return [tuple(map(located, found[at])) for at in (range(len(found)) if wanted is None else wanted)]

    return await view.cluster.host.threads.quick(find_all)


def all_homes(view: View) -> list[Member]:
    known = view.cluster.members.known()
    return homes.in_order(known, known, view.cluster.host.me)


def homes_of(view: View, count: int) -> list[Member]:
    order = all_homes(view)
    return [order[index * len(order) // count] for index in range(count)]


def writers(
    view: View,
    nodes: Sequence[Member],
    count: int,
    held: Mapping[int, Iterable[Member]],
    *,
    apart: bool = False,
) -> list[Member]:
    """Each range's node in a change: one that has `held` it in an earlier epoch, or else its home.

    The others go to the least busy workers, and if possible to one that keeps the copies of their home.
    With `apart` they go to as many machines instead.
    """
    home_of, workers = homes_of(view, count), set(nodes)
    placed = {index: node for index in range(count) for node in held.get(index, ()) if node in workers}
    load = Counter(placed.values())
    for index, home in enumerate(home_of):
        if index not in placed and home in workers and load[home] * len(workers) < count:
            placed[index] = home
            load[home] += 1
    homeless = [index for index in range(count) if index not in placed]
    mates = placement.replica_holders(view.cluster.members.known()) if homeless else {}
    able, spread = set(placement.unburdened(nodes, view.cluster.host.me)), placement.spread(nodes)
    spread = spread[::-1] if apart else spread  # The first machines and nodes tend to have other duties.
    by_load = sorted((load[node], node not in able, at, node) for at, node in enumerate(spread))
    for index in homeless:
        while by_load[0][0] < load[idlest := by_load[0][-1]]:
            heapq.heapreplace(by_load, (load[idlest], *by_load[0][1:]))
        near = (node for node in mates[home_of[index].id][:2] if node in able and load[node] == load[idlest])
        placed[index] = node = idlest if apart else next(near, idlest)
        load[node] += 1
    return [placed[index] for index in range(count)]


def holders(view: View, files: Sequence[TileFile], count: int) -> dict[int, list[Member]]:
    """For each range, the nodes that have nearly as much of it as any. Its home, if that is one."""
    if len(order := all_homes(view)) != count:
        order = homes.in_order(view.workers, view.cluster.members.known(), view.cluster.host.me)
    found = {index: [order[index * len(order) // count]] for index in range(count)}
    size = group_size(files, count) if count > MOST_WEIGHED_RANGES else 1
    for first, own in zip(range(0, count, size), by_range(files, count, size), strict=True):
        indices, held = range(first, min(first + size, count)), Counter[Member]()
        if size == 1 and all(found[first][0] in view.inventory.of(file.file.name) for file in own):
            continue
        low, high = bounds(first, count)[0], bounds(indices[-1], count)[1]
        for file in heapq.nlargest(MOST_WEIGHED_FILES, own, key=attrgetter("rows")):
            held.update(
                dict.fromkeys(view.inventory.of(file.file.name), round(rows_between([file], low, high)))
            )
        least = homes.MOSTLY * max(held.values(), default=0)
        if best := [node for node, rows in held.items() if rows >= least]:
            found |= {index: best for index in indices if found[index][0] not in best}
    return found
