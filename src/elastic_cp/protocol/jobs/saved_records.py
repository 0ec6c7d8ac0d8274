"""Copies of a dataset's record on the nodes, for when the ledger goes back to a version whose files are gone.

Each is saved before the files of earlier versions are removed. It is taken up only if the ledger's version
lacks files, and the copy comes from that version and lacks none.
"""

import asyncio
import contextlib
import functools
import itertools
from collections.abc import Container, Mapping, Sequence
from typing import TypeAlias

from msgspec.structs import replace

from elastic_cp.protocol.core import packing, placement, registry
from elastic_cp.protocol.core.datasets import DatasetRecord
from elastic_cp.protocol.core.peers import Caller, ask
from elastic_cp.protocol.core.ports import Entry, Member, Refused, Unreachable
from elastic_cp.protocol.core.zones import Topology
from elastic_cp.protocol.storage.inventory import targets
from elastic_cp.protocol.storage.messages import Get, Put

FOLDER = "records"
TIMEOUT_S = 30.0
MOST_TRIES = 8

Copies: TypeAlias = Mapping[Member, Sequence[str]]
"""The names in that folder, by node."""


def version_in(name: str) -> int:
    """Of a copy, by its name within the folder."""
    number = name.partition("-")[0]
    return int(number) if number.isdecimal() else 0


def is_of(name: str, record: DatasetRecord) -> bool:
    return record.exists and name.rpartition("-")[0] == _stem(record)


async def save(caller: Caller, record: DatasetRecord, copies: Copies, usable: Sequence[Member]) -> None:
    """As far as the disks allow. Full ones must not hold up the sweep that would empty them."""
    kept = [node for node in usable if any(is_of(name, record) for name in copies.get(node, ()))]
    nodes = targets(kept, usable, placement.copy_count(usable), Topology(usable))
    encoded = functools.cache(lambda: packing.as_array(registry.encode(record)))
    for node in itertools.islice(nodes, MOST_TRIES if record.exists else 0):
        checksum = packing.checksum(encoded())
        name = f"{record.id}/{FOLDER}/{_stem(record)}-{checksum:x}"
        with contextlib.suppress(Refused, Unreachable, TimeoutError):
            async with asyncio.timeout(TIMEOUT_S):
                await caller.call(node.address, Put(node.incarnation, name, checksum, encoded()))
            kept.append(node)


async def later(
    caller: Caller, record: DatasetRecord, copies: Copies, present: Container[str]
) -> DatasetRecord | None:
    """The latest that comes from `record`, and whose files are all present."""
    found = [
        (name, node.address)
        for node, names in copies.items()
        for name in names
        if version_in(name) > record.version
    ]
    for name, address in sorted(found, reverse=True):
        request = Get(f"{record.id}/{FOLDER}/{name}", int(name.rpartition("-")[2], 16))
        if (data := await ask(caller, address, request, TIMEOUT_S)) is not None:
            saved = registry.decode(Entry(data.tobytes(), 0), DatasetRecord)
            if record.changes[-1] in saved.changes and is_whole(saved, present):
                return saved
    return None


def is_whole(record: DatasetRecord, present: Container[str]) -> bool:
    return all(each.name in present for each in record.current_files())


def taken_up(saved: DatasetRecord, version: int, record: DatasetRecord) -> DatasetRecord:
    """In place of that version. Yet later ones may be lost, so it counts as restored."""
    if record.version != version:
        return record
    return replace(saved, claim=max(saved.claim, record.claim), claimed_by=None).restored()


def _stem(record: DatasetRecord) -> str:
    """With its job, since a ledger that has gone back gives the same number to another version."""
    return f"{record.version:010d}-{record.changes[-1].job}"
