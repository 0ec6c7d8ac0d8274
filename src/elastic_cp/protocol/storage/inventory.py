"""Which live nodes hold which files, and replacing the copies that are lost.

The holders in the ledger say where a file was made durable. What a node has now is asked of the node, and
every read checks the checksum, so an old or empty disk can only look like a missing copy.
"""

import asyncio
import dataclasses
import functools
import itertools
import math
from collections import defaultdict
from collections.abc import Awaitable, Callable, Collection, Iterable, Iterator, Mapping, Sequence
from typing import TypeVar

from msgspec.structs import replace
from xxhash import xxh3_64_intdigest

from elastic_cp.protocol.core import placement
from elastic_cp.protocol.core.peers import Caller
from elastic_cp.protocol.core.ports import Member, Refused, Request, Unreachable
from elastic_cp.protocol.core.records import JobRecord
from elastic_cp.protocol.core.stored import Folder, Stored
from elastic_cp.protocol.core.tasks import every, now
from elastic_cp.protocol.core.tree_calls import ask_each
from elastic_cp.protocol.core.zones import Topology
from elastic_cp.protocol.storage.messages import DAMAGED, Copy, ListFolders, Located

T = TypeVar("T")

MOST_TARGETS = 64
"""That one repair tries for a file."""
FILES_AT_A_TIME = 2000
NAMES_A_STEP = 20_000
"""The leader goes through so many between two turns of the loop that renews its lease."""
ASKED_AT_ONCE = 6
SCATTER_WIDTH = 16


@dataclasses.dataclass(frozen=True)
class Inventory:
    holders: dict[str, list[Member]]
    """By file name."""
    unreadable: frozenset[str] = frozenset()
    """Files of which every copy failed at its last reading, or may not be durable yet."""
    silent: frozenset[Member] = frozenset()
    """Nodes that gave no listing."""
    is_usable: Callable[[Member], bool] = lambda _: True

    @classmethod
    async def take(
        cls,
        caller: Caller,
        members: Sequence[Member],
        paths: Iterable[str],
        timeout_s: float,
        *,
        readable_only: bool = False,
        starts: tuple[str, ...] = ("",),
    ) -> "Inventory":
        """Nodes that do not answer in time count as holding nothing."""
        request = ListFolders(tuple(paths), readable_only, starts)
        if not request.paths:
            return cls({})
        replies = await ask_each(caller, members, request, timeout_s)
        holders, entered = defaultdict[str, list[Member]](list), 0
        for member, listing in zip(members, replies, strict=True):
            if (entered := entered + _enter(holders, member, listing)) > NAMES_A_STEP:
                entered = await asyncio.sleep(0, 0)
        silent = (member for member, listing in zip(members, replies, strict=True) if listing is None)
        return cls(dict(holders), silent=frozenset(silent))

    @classmethod
    def from_listings(cls, listings: Iterable[tuple[Member, Mapping[str, list[str]] | None]]) -> "Inventory":
        holders, silent = defaultdict[str, list[Member]](list), set()
        for member, listing in listings:
            _enter(holders, member, listing)
            silent.update([member] * (listing is None))
        return cls(dict(holders), silent=frozenset(silent))

    @classmethod
    async def for_files(
        cls,
        caller: Caller,
        members: Sequence[Member],
        names: Collection[str],
        timeout_s: float,
        starts: tuple[str, ...] = ("",),
    ) -> "Inventory":
        """A copy that could not be read, or is not yet synced, counts only where there is no other."""
        readable = await cls.take(
            caller, members, folders_of(names), timeout_s, readable_only=True, starts=starts
        )
        if len(names) > NAMES_A_STEP:
            await asyncio.sleep(0)
        wanting = folders_of(itertools.filterfalse(readable.holders.__contains__, names))
        others = await cls.take(caller, members, wanting, timeout_s)
        unreadable = frozenset(others.holders.keys() - readable.holders.keys())
        return cls(others.holders | readable.holders, unreadable, readable.silent | others.silent)

    def of(self, name: str) -> list[Member]:
        return self.holders.get(name, [])

    def damaged(self, name: str) -> list[Member]:
        """The nodes that have found their copies damaged. They are not among its holders."""
        return self.of(name + DAMAGED)

    def locate(self, folder: Folder, index: int) -> Located:
        return self.source(folder.name(index), folder.files[index])

    def source(self, name: str, file: Stored) -> Located:
        holders = self.of(name)
        last = tuple(member.address for member in holders if not self.is_usable(member))
        zones = tuple(member.zone for member in holders)
        addresses = tuple(member.address for member in holders)
        return Located(name, file.checksum, addresses, last, zones if any(zones) else ())

    def adds_to(self, earlier: "Inventory") -> bool:
        return any(not set(holders) <= set(earlier.of(name)) for name, holders in self.holders.items())

    def missing(self, folder: Folder) -> list[int]:
        return [index for index in range(len(folder.files)) if not self.of(folder.name(index))]

    def can_read(self, folder: Folder, index: int = 0) -> bool:
        """What can be made again is not worth waiting for a disk that may never read it."""
        return bool(self.of(name := folder.name(index))) and name not in self.unreadable


class InTurn:
    """A Caller with few calls under way to each node. A node goes on with any copy that it was asked for."""

    def __init__(
        self,
        caller: Caller,
        rest_after: Callable[[float], Awaitable[None]] | None = None,
        at_once: int = ASKED_AT_ONCE,
    ) -> None:
        """`rest_after` is given each call's seconds."""
        self._caller, self._rest_after = caller, rest_after
        self._turns: dict[str, asyncio.Semaphore] = defaultdict(lambda: asyncio.Semaphore(at_once))

    async def call(self, address: str, request: Request[T]) -> T:
        async with self._turns[address]:
            began, reply = now(), await self._caller.call(address, request)
            if self._rest_after:
                await self._rest_after(now() - began)
            return reply


async def repair(
    caller: Caller,
    files: Mapping[str, Stored],
    alive: Sequence[Member],
    usable: Sequence[Member],
    known: Sequence[Member],
    timeout_s: float,
    topology: Topology,
) -> tuple[dict[str, Stored], bool]:
    """Returns the files with their holders as they now are, and whether no copy is wanting."""
    inventory = await Inventory.for_files(caller, alive, files, timeout_s)
    if await replace_copies(caller, files, inventory, usable, known, topology):
        inventory = await Inventory.for_files(caller, alive, files, timeout_s)
    mended, lacking = tally(files, inventory, usable, topology)
    return mended, not lacking


async def replace_copies(
    caller: Caller,
    files: Mapping[str, Stored],
    inventory: Inventory,
    usable: Sequence[Member],
    known: Sequence[Member],
    topology: Topology,
    sound: set[tuple[str, Member]] | None = None,
    homes: Mapping[str, Sequence[Member]] | None = None,
) -> bool:
    """Gives every file its copies, spread over usable machines. False if there was nothing to try.

    A copy may take any time, so the caller must stop this when a usable node is lost. The copies that it
    writes or reads are added to `sound`. A file's `homes` are tried first.
    """
    sound = set() if sound is None else sound
    inventory = dataclasses.replace(inventory, is_usable=set(usable).__contains__)
    if not usable or not (
        lacking := [name for name in wanting(files, inventory, usable, topology) if inventory.of(name)]
    ):
        return False
    replica_holders, copies = placement.replica_holders(usable, known, topology), placement.copy_count(usable)

    async def mend(turn: int, name: str) -> None:
        kept = list(filter(inventory.is_usable, inventory.of(name)))
        start, source = turn % len(usable), inventory.source(name, files[name])
        nearby = [*filter(inventory.is_usable, (homes or {}).get(name, ()))]
        nearby += replica_holders[kept[0].id] if kept else []
        nodes = targets(kept, [*nearby, *usable[start:], *usable[:start]], copies, topology)
        for target in itertools.islice(nodes, MOST_TARGETS):
            if await copy_to(caller, target, source, sound):
                kept.append(target)
        # The next loss may be near, so the older copies must prove sound, or be replaced.
        older = filter(inventory.is_usable, inventory.of(name))
        source = replace(
            source, addresses=tuple(dict.fromkeys([*source.addresses, *(each.address for each in kept)]))
        )
        await every(copy_to(caller, holder, source, sound) for holder in older)

    await every(itertools.starmap(mend, enumerate(lacking)))
    return True


def targets(kept: list[Member], nodes: Sequence[Member], copies: int, topology: Topology) -> Iterator[Member]:
    """Where to try a copy next, while the caller adds to `kept`. A copy close by is better than none."""
    tried = set()
    for must_spread in (True, False):
        for node in nodes:
            if is_whole(kept, copies, topology):
                return
            if node in tried or node.machine in (machines := {member.machine for member in kept}):
                continue
            if len(machines) + must_spread < copies or topology.are_spread([*kept, node]):
                tried.add(node)
                yield node


def is_whole(holders: Collection[Member], copies: int, topology: Topology) -> bool:
    return len({member.machine for member in holders}) >= copies and topology.are_spread(holders)


def unproven(
    files: Mapping[str, Stored],
    inventory: Inventory,
    usable: Sequence[Member],
    sound: Collection[tuple[str, Member]],
) -> list[tuple[str, Member]]:
    """The copies that remain of files which have lost a holder, or are about to, and have not been read.

    Such a file need not be wanting: fewer machines are asked for fewer copies, and it may have had a spare.
    """
    counted, ids = set(usable), {member.id for member in usable}
    return [
        (name, holder)
        for name, file in files.items()
        if not (counted.issuperset(inventory.of(name)) and ids.issuperset(file.holders))
        for holder in inventory.of(name)
        if holder in counted and (name, holder) not in sound
    ]


async def prove(
    caller: Caller,
    files: Mapping[str, Stored],
    inventory: Inventory,
    usable: Sequence[Member],
    sound: set[tuple[str, Member]],
) -> bool:
    """Has each unproven copy read, and mended if need be. False if there was none."""
    inventory = dataclasses.replace(inventory, is_usable=set(usable).__contains__)
    copies = unproven(files, inventory, usable, sound)
    await every(
        copy_to(caller, holder, inventory.source(name, files[name]), sound) for name, holder in copies
    )
    return bool(copies)


def tally(
    files: Mapping[str, Stored], inventory: Inventory, usable: Sequence[Member], topology: Topology
) -> tuple[dict[str, Stored], list[str]]:
    """The files with their holders, and those that want copies. These keep their absent holders too."""
    lacking = wanting(files, inventory, usable, topology)
    holders = {name: [member.id for member in inventory.of(name)] for name in files}
    for name in lacking:
        holders[name] += files[name].holders
    mended = {
        name: replace(file, holders=tuple(dict.fromkeys(holders[name]))) for name, file in files.items()
    }
    return mended, lacking


@dataclasses.dataclass
class Tally:
    """What a repair has left."""

    mended: dict[str, Stored]
    """The files whose holders are not the recorded ones."""
    wanting: list[str]
    groups: set[frozenset[Member]]
    """The holders of each file, but for those whose copies are unproven."""
    has_unproven: bool = False

    @classmethod
    async def of(
        cls,
        files: Mapping[str, Stored],
        inventory: Inventory,
        usable: Sequence[Member],
        topology: Topology,
        sound: Collection[tuple[str, Member]],
    ) -> "Tally":
        whole = cls({}, [], set())
        for part in in_parts(files):
            doubted = set(unproven(part, inventory, usable, sound))
            mended, lacking = tally(part, inventory, usable, topology)
            whole.mended |= {n: file for n, file in mended.items() if {*file.holders} != {*part[n].holders}}
            whole.wanting += lacking
            whole.groups |= {
                frozenset(m for m in inventory.of(n) if not doubted or (n, m) not in doubted) for n in part
            }
            whole.has_unproven |= bool(doubted)
            await asyncio.sleep(0)
        return whole


def wanting(
    names: Iterable[str], inventory: Inventory, usable: Sequence[Member], topology: Topology
) -> list[str]:
    copies, counted = placement.copy_count(usable), set(usable)
    are_enough = functools.cache(lambda *holders: is_whole(counted.intersection(holders), copies, topology))
    return [name for name in names if not are_enough(*inventory.of(name))]


def too_few(files: Mapping[str, Stored], inventory: Inventory, usable: Sequence[Member]) -> dict[str, Stored]:
    """Those that lack a copy, and not merely a distance between theirs. The fewest come first."""
    copies, counted = placement.copy_count(usable), set(usable)
    machines = functools.cache(lambda *holders: len({each.machine for each in counted.intersection(holders)}))
    counts = {name: count for name in files if (count := machines(*inventory.of(name))) < copies}
    return {name: files[name] for name in sorted(counts, key=lambda name: (counts[name], files[name].size))}


def scattered(name: str, usable: Sequence[Member]) -> tuple[Member, ...]:
    """Targets that differ by file, so that all links share a repair. They stay as others come and go."""
    stride = math.ceil(len(usable) / SCATTER_WIDTH) or 1
    some = usable[xxh3_64_intdigest(name.encode()) % stride :: stride]
    return tuple(sorted(some, key=lambda node: xxh3_64_intdigest(f"{name} {node.id}".encode())))


def in_parts(files: Mapping[str, T]) -> Iterator[dict[str, T]]:
    """A leader must go on answering heartbeats, so it looks at a large dataset a part at a time."""
    items = iter(files.items())
    while part := dict(itertools.islice(items, FILES_AT_A_TIME)):
        yield part


def _enter(
    holders: Mapping[str, list[Member]], member: Member, listing: Mapping[str, list[str]] | None
) -> int:
    """Returns the number of its names. `holders` makes a list for each new one."""
    for path, names in (listing or {}).items():
        for name in names:
            holders[f"{path}/{name}"].append(member)
    return sum(map(len, (listing or {}).values()))


def folders_of(names: Iterable[str]) -> list[str]:
    return list(dict.fromkeys(name.rpartition("/")[0] for name in names))


def with_holders(record: JobRecord, mended: Mapping[str, Stored]) -> JobRecord:
    """The record with the holders of those files that it still keeps. The same object if none changed."""
    if all(mended.get(name, file) == file for name, file in record.files().items()):
        return record

    def fresh(folder: Folder) -> Folder:
        files = (mended.get(folder.name(index), file) for index, file in enumerate(folder.files))
        return Folder(folder.path, tuple(files))

    layout, warm = record.layout, record.warm_start
    if layout:
        layout = replace(
            layout, dictionaries=fresh(layout.dictionaries), blocks=layout.blocks and fresh(layout.blocks)
        )
    if run := record.earlier_run:
        run = (
            replace(run[0], dictionaries=fresh(run[0].dictionaries)),
            replace(run[1], shards=fresh(run[1].shards)),
        )
    return replace(
        record,
        layout=layout,
        earlier_run=run,
        searches={
            rank: replace(each, models=tuple(map(fresh, each.models)))
            for rank, each in record.searches.items()
        },
        manifests=tuple(replace(manifest, shards=fresh(manifest.shards)) for manifest in record.manifests),
        lists=record.lists and fresh(record.lists),
        quotes=tuple(map(fresh, record.quotes)),
        warm_start=warm and replace(warm, rows=fresh(warm.rows)),
        uploads=tuple(replace(each, stored=mended.get(each.name, each.stored)) for each in record.uploads),
    )


async def copy_to(caller: Caller, target: Member, file: Located, sound: set[tuple[str, Member]]) -> bool:
    try:
        await caller.call(target.address, Copy(file))
    except (Refused, Unreachable):
        return False
    sound.add((file.name, target))
    return True
