"""Copies of a dataset's record on the nodes, for when the ledger goes back to a version whose files are gone.

Each is saved before the files of earlier versions are removed. It is taken up only if the ledger's version
lacks files, and the copy is of the same history and lacks none.
"""

import asyncio
import contextlib
import functools
import itertools
from collections.abc import Callable, Container, Mapping, Sequence
from typing import TypeAlias

from msgspec.structs import replace

from elastic_cp.protocol.core import placement, registry, stored_format
from elastic_cp.protocol.core.backup_folders import RECORDS
from elastic_cp.protocol.core.datasets import DatasetRecord
from elastic_cp.protocol.core.peers import Caller, ask
from elastic_cp.protocol.core.ports import Entry, Member, Refused, Unreachable
from elastic_cp.protocol.core.tasks import every
from elastic_cp.protocol.core.zones import Topology
from elastic_cp.protocol.nodes.membership import Membership
from elastic_cp.protocol.storage.inventory import targets
from elastic_cp.protocol.storage.messages import Get, ListAll, Put

TIMEOUT_S = 30.0
MOST_TRIES = 8

Copies: TypeAlias = Mapping[Member, Sequence[str]]
"""The names in that folder, by node."""
Listings: TypeAlias = Mapping[Member, Mapping[str, list[str]]]
"""For the nodes that have answered, the names in each folder of one dataset."""


async def list_disks(
    caller: Caller,
    members: Membership,
    dataset_id: str,
    timeout_s: float = TIMEOUT_S,
    *,
    is_purging: bool = False,
) -> Listings:
    alive, request = members.alive(), ListAll(dataset_id, is_purging)
    answers = await every(
        members.while_alive(node, ask(caller, node.address, request, timeout_s)) for node in alive
    )
    pairs = zip(alive, answers, strict=True)
    return {node: each for node, each in pairs if each is not None and not node.lacks_disk}


def are_all(listings: Listings, members: Membership) -> bool:
    return members.nodes.keys() <= {node.id for node in listings}


async def present_in(listings: Listings) -> set[str]:
    present = set[str]()
    for listing in listings.values():
        present.update(f"{path}/{each}" for path, names in listing.items() for each in names)
        await asyncio.sleep(0)
    return present


def version_in(name: str) -> int:
    """Of a copy, by its name within the folder."""
    number = name.partition("-")[0]
    return int(number) if number.isdecimal() else 0


def is_of(name: str, record: DatasetRecord) -> bool:
    return record.exists and name.rpartition("-")[0] == _stem(record.version, record.changes[-1].job)


async def save(caller: Caller, record: DatasetRecord, copies: Copies, usable: Sequence[Member]) -> int:
    """Returns how many nodes have it. Full disks must not hold up the sweep that would empty them."""
    kept = [node for node in usable if any(is_of(name, record) for name in copies.get(node, ()))]
    nodes = targets(kept, usable, placement.copy_count(usable), Topology(usable))
    encoded = functools.cache(lambda: stored_format.as_array(registry.encode(record)))
    for node in itertools.islice(nodes, MOST_TRIES if record.exists else 0):
        checksum = stored_format.checksum(encoded())
        name = f"{record.id}/{RECORDS}/{_stem(record.version, record.changes[-1].job)}-{checksum:x}"
        with contextlib.suppress(Refused, Unreachable, TimeoutError):
            async with asyncio.timeout(TIMEOUT_S):
                await caller.call(node.address, Put(node.incarnation, name, checksum, encoded()))
            kept.append(node)
    return len(kept)


def copies_in(record: DatasetRecord, listings: Listings, folder: str = RECORDS) -> Copies:
    return {node: each.get(f"{record.id}/{folder}", []) for node, each in listings.items()}


async def later(
    caller: Caller, record: DatasetRecord, copies: Copies, present: Container[str]
) -> DatasetRecord | None:
    """The latest that comes from `record`, and whose files are all present."""
    for name in _names(copies, lambda version: version > record.version):
        saved = await read(caller, record, name, copies)
        if saved and record.changes[-1] in saved.changes and is_whole(saved, present):
            return saved
    return None


async def earlier(
    caller: Caller, record: DatasetRecord, copies: Copies, present: Container[str]
) -> DatasetRecord | None:
    """The latest from which `record` comes, as far as it remembers, and whose files are all present."""
    for name in _names(copies, lambda version: version < record.version):
        saved = await read(caller, record, name, copies)
        is_forgotten = version_in(name) <= record.changes[0].version
        if saved and (is_forgotten or saved.changes[-1] in record.changes) and is_whole(saved, present):
            return saved
    return None


def _names(copies: Copies, is_wanted: Callable[[int], bool]) -> list[str]:
    return sorted(
        {name for own in copies.values() for name in own if is_wanted(version_in(name))}, reverse=True
    )


async def read(caller: Caller, record: DatasetRecord, name: str, copies: Copies) -> DatasetRecord | None:
    for node in (node for node, names in copies.items() if name in names and version_in(name)):
        request = Get(f"{record.id}/{RECORDS}/{name}", int(name.rpartition("-")[2], 16))
        if (data := await ask(caller, node.address, request, TIMEOUT_S)) is not None:
            return registry.decode(Entry(data.tobytes(), 0), DatasetRecord)
    return None


def is_whole(record: DatasetRecord, present: Container[str]) -> bool:
    return all(each.name in present for each in record.current_files())


def taken_up(saved: DatasetRecord, version: int, record: DatasetRecord) -> DatasetRecord:
    """In place of that version. Yet later ones may be lost, so it counts as restored."""
    if record.version != version:
        return record
    restored = replace(saved.restored(), restored_in=saved.version)  # Even if nothing is left of it.
    restored = replace(restored, era=max(saved.era, record.era))
    return replace(restored, claim=max(saved.claim, record.claim), claimed_by=None, marked=record.marked)


def _stem(version: int, job: str) -> str:
    """With its job, since a ledger that has gone back gives the same number to another version."""
    return f"{version:010d}-{job}"
