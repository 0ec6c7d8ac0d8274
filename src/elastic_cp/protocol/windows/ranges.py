"""Where a dataset's files are, and which node should take each of some equal ranges of its hashes."""

import dataclasses
import functools
from collections import Counter
from collections.abc import Iterable, Sequence

from elastic_cp.protocol.core import homes
from elastic_cp.protocol.core.datasets import TileFile
from elastic_cp.protocol.core.ports import Member
from elastic_cp.protocol.core.stored import Named
from elastic_cp.protocol.epochs.view import Hindrance, View, some
from elastic_cp.protocol.storage.inventory import Inventory
from elastic_cp.protocol.storage.messages import Located
from elastic_cp.protocol.windows.parts import LocatedTiles, rows_between
from elastic_cp.tensor.days.calendar import date_of
from elastic_cp.tensor.stored.rows import HASHES, bounds


async def find(view: View, files: Iterable[Named]) -> None:
    """Enters their live holders in the view's inventory. A fit may need only a damaged copy's sound parts."""
    members = view.cluster.members
    if names := [each.name for each in files if each.name not in view.inventory.holders]:
        weeks = tuple(sorted({name.rpartition("/")[2].partition("-")[0] for name in names}))
        alive, timeout_s = members.alive(), 2 * members.patience_s
        quick = [node for node in alive if view.spec.change or not members.is_slow(node)]
        found = await Inventory.for_files(view.down, quick, names, timeout_s, weeks)
        if quick != alive and not all(map(found.of, names)):
            found = await Inventory.for_files(view.down, alive, names, timeout_s, weeks)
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


def by_range(files: Iterable[TileFile], count: int) -> list[list[TileFile]]:
    found: list[list[TileFile]] = [[] for _ in range(count)]
    for file in files:
        for own in found[file.low * count // HASHES : (file.high - 1) * count // HASHES + 1]:
            own.append(file)
    return found


async def located_by_range(
    view: View, files: Iterable[TileFile], count: int, wanted: Iterable[int] | None = None
) -> list[tuple[LocatedTiles, ...]]:
    """For all ranges, or the `wanted` ones. A year's files would hold up the leader for seconds."""

    def find_all() -> list[tuple[LocatedTiles, ...]]:
        found, located = by_range(files, count), functools.cache(functools.partial(locate_tiles, view))
        return [tuple(map(located, found[at])) for at in (range(count) if wanted is None else wanted)]

    return await view.cluster.host.threads.quick(find_all)


def holders(view: View, files: Sequence[TileFile], count: int) -> dict[int, list[Member]]:
    """For each range, the nodes that have nearly as much of it as any. Its home, if that is one."""
    found, order = {}, homes.in_order(view.workers, view.cluster.members.known())
    for index, own in enumerate(by_range(files, count)):
        held = Counter[Member]()
        for file in own:
            rows = round(rows_between([file], *bounds(index, count)))
            held.update(dict.fromkeys(view.inventory.of(file.file.name), rows))
        best = [node for node, rows in held.items() if rows >= homes.MOSTLY * max(held.values())]
        home = order[index * len(order) // count]
        found[index] = [home] if home in best or not best or view.spec.change else best
    return found
