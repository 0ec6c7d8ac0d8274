"""Which live nodes hold which files, and replacing the copies that are lost.

The holders in the ledger say where a file was made durable. What a node has now is asked of the node, and
every read checks the checksum, so an old or empty disk can only look like a missing copy.
"""

import asyncio
import itertools
from collections import defaultdict
from collections.abc import Collection, Iterable, Mapping, Sequence
from dataclasses import dataclass

from msgspec.structs import replace

from elastic_cp.protocol.core import placement
from elastic_cp.protocol.core.peers import Caller, ask
from elastic_cp.protocol.core.ports import Member, Refused, Unreachable
from elastic_cp.protocol.core.records import Folder, JobRecord, Stored
from elastic_cp.protocol.core.tasks import every
from elastic_cp.protocol.storage.messages import Copy, ListFolders, Located, Scrub

COPY_TIMEOUT_S = 300.0


@dataclass(frozen=True)
class Inventory:
    holders: dict[str, list[Member]]
    """By file name."""
    unreadable: frozenset[str] = frozenset()
    """Files of which every copy failed at its last reading."""

    @classmethod
    async def take(
        cls,
        caller: Caller,
        members: Sequence[Member],
        paths: Iterable[str],
        timeout_s: float,
        *,
        readable_only: bool = False,
    ) -> "Inventory":
        """Nodes that do not answer in time count as holding nothing."""
        request = ListFolders(tuple(paths), readable_only)
        if not request.paths:
            return cls({})
        replies = await every(ask(caller, member.address, request, timeout_s) for member in members)
        return cls.from_listings(zip(members, replies, strict=True))

    @classmethod
    def from_listings(cls, listings: Iterable[tuple[Member, Mapping[str, list[str]] | None]]) -> "Inventory":
        holders = defaultdict(list)
        for member, listing in listings:
            for path, names in (listing or {}).items():
                for name in names:
                    holders[f"{path}/{name}"].append(member)
        return cls(dict(holders))

    @classmethod
    async def for_files(
        cls, caller: Caller, members: Sequence[Member], names: Collection[str], timeout_s: float
    ) -> "Inventory":
        """A copy whose last reading failed counts only where there is no other."""
        readable = await cls.take(caller, members, folders_of(names), timeout_s, readable_only=True)
        wanting = folders_of(name for name in names if not readable.of(name))
        others = (await cls.take(caller, members, wanting, timeout_s)).holders
        return cls(others | readable.holders, frozenset(others.keys() - readable.holders.keys()))

    def of(self, name: str) -> list[Member]:
        return self.holders.get(name, [])

    def locate(self, folder: Folder, index: int) -> Located:
        name = folder.name(index)
        return Located(name, folder.files[index].checksum, tuple(member.address for member in self.of(name)))

    def adds_to(self, earlier: "Inventory") -> bool:
        return any(not set(holders) <= set(earlier.of(name)) for name, holders in self.holders.items())

    def missing(self, folder: Folder) -> list[int]:
        return [index for index in range(len(folder.files)) if not self.of(folder.name(index))]

    def can_read(self, folder: Folder, index: int = 0) -> bool:
        """What can be made again is not worth waiting for a disk that may never read it."""
        return bool(self.of(name := folder.name(index))) and name not in self.unreadable


async def repair(
    caller: Caller,
    files: Mapping[str, Stored],
    alive: Sequence[Member],
    usable: Sequence[Member],
    known: Sequence[Member],
    timeout_s: float,
) -> tuple[dict[str, Stored], bool]:
    """Brings every file to its number of copies on usable machines.

    Returns the files with their holders as they now are, and whether no copy is wanting.
    """
    if not usable:
        return {}, False
    inventory = await Inventory.for_files(caller, alive, files, timeout_s)
    keepers, copies = placement.keepers(usable, known), placement.copy_count(usable)
    complete, copied = True, dict[str, int]()

    async def mend(turn: int, name: str) -> Stored:
        nonlocal complete
        file, found = files[name], list(inventory.of(name))
        kept = [member for member in found if member.id in keepers]
        start = turn % len(usable)
        nearby = keepers[kept[0].id] if kept else []
        source = Located(name, file.checksum, tuple(member.address for member in found))
        for target in itertools.islice(itertools.chain(nearby, usable[start:], usable[:start]), 64):
            machines = {member.machine for member in kept}
            if len(machines) >= copies or not found:
                break
            if target.machine not in machines and await _copy(caller, target, source):
                kept.append(target)
                found.append(target)
                copied[name] = len(found)
        holders = [member.id for member in found]
        if len({member.machine for member in kept}) < copies:
            complete = False
            holders += file.holders
        return replace(file, holders=tuple(dict.fromkeys(holders)))

    mended = await every(itertools.starmap(mend, enumerate(files)))
    if copied and complete:  # Reading a file to copy it may have shown that a listed copy was damaged.
        after = await Inventory.for_files(caller, alive, copied, timeout_s)
        complete = all(len(after.of(name)) >= count for name, count in copied.items())
    return dict(zip(files, mended, strict=True)), complete


async def scrub(caller: Caller, files: Mapping[str, Stored], alive: Sequence[Member]) -> None:
    """Has the holders read their copies, so that the next repair finds the damaged ones missing."""
    held: dict[str, dict[str, int]] = defaultdict(dict)
    for name, file in files.items():
        for holder in file.holders:
            held[holder][name] = file.checksum
    await every(
        ask(caller, node.address, Scrub(held[node.id]), COPY_TIMEOUT_S) for node in alive if node.id in held
    )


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
    return replace(
        record,
        layout=layout,
        searches={
            rank: replace(each, models=tuple(map(fresh, each.models)))
            for rank, each in record.searches.items()
        },
        manifests=tuple(replace(manifest, shards=fresh(manifest.shards)) for manifest in record.manifests),
        warm_start=warm and replace(warm, rows=fresh(warm.rows)),
        uploads=tuple(replace(each, stored=mended.get(each.name, each.stored)) for each in record.uploads),
    )


async def _copy(caller: Caller, target: Member, file: Located) -> bool:
    try:
        async with asyncio.timeout(COPY_TIMEOUT_S):
            await caller.call(target.address, Copy(file))
    except (Refused, Unreachable, TimeoutError):
        return False
    return True
