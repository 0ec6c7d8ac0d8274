"""What the disks know of a dataset's erasures, whatever the ledger goes back to.

Rules:
- A receipt has the digests of all labels that were erased up to one version. It lacks their salt, so it tells
  nothing without a record of that dataset.
- An erasure is confirmed only once two machines have its receipt. Every other machine gets one too.
- A receipt leaves a disk only for one that covers it, or of a later era. It outlasts the dataset's deletion,
  and the manual's script carries it across every restore.
- The operator's word to undo erasures begins an era, in the ledger and in every later receipt. So no old disk
  or backup can have them repeated.
"""

import asyncio
import contextlib
import hashlib
import re
from collections.abc import Iterable, Mapping
from typing import NamedTuple, TypeVar

import msgspec

from elastic_cp.model.block import Array
from elastic_cp.protocol.changes.notes import Notes
from elastic_cp.protocol.core import packing
from elastic_cp.protocol.core.backup_folders import RECEIPTS
from elastic_cp.protocol.core.datasets import DatasetRecord
from elastic_cp.protocol.core.peers import Caller
from elastic_cp.protocol.core.ports import Member, Refused, Unreachable
from elastic_cp.protocol.core.tasks import Signal, few_at_a_time, first, now
from elastic_cp.protocol.epochs.view import Cluster, Hindrance, View
from elastic_cp.protocol.storage.messages import Located, Put
from elastic_cp.protocol.storage.replication import SAVED_AT_COPIES, SLOW_COPY_S
from elastic_cp.protocol.storage.saved_records import TIMEOUT_S, Listings
from elastic_cp.protocol.storage.store import Store
from elastic_cp.tensor.stored import erasures

T = TypeVar("T")

SENT_AT_ONCE = 16
_NAME = re.compile("[0-9]+-([0-9]+)-[0-9a-f]+-[0-9a-f]+")


class Receipt(msgspec.Struct, frozen=True):
    erased: dict[str, bytes] = {}
    """Digests, by column."""
    unlisted: str = ""


class Packed(NamedTuple):
    name: str
    """Within the folder: the version, the era, a mark of the salt, and the checksum."""
    data: Array


def packed(record: DatasetRecord, erased: Mapping[str, bytes]) -> Packed:
    data = packing.pack(Receipt(dict(sorted(erased.items())), record.options.unlisted))
    stem = f"{record.erased_in:010d}-{record.era}-{_mark_of_salt(record)}"
    return Packed(f"{stem}-{packing.checksum(data):x}", data)


def eras(names: Iterable[str]) -> dict[str, int]:
    """Of those that are receipts."""
    return {name: int(found[1]) for name in names if (found := _NAME.fullmatch(name))}


def fits(name: str, record: DatasetRecord) -> bool:
    """Whether it was made with this record's salt. A dataset that is deleted and begun again has another."""
    return record.exists and f"-{_mark_of_salt(record)}-" in name


def joined(one: Mapping[str, bytes], other: Mapping[str, bytes]) -> dict[str, bytes]:
    return {**one, **{column: erasures.joined(one.get(column, b""), own) for column, own in other.items()}}


async def leave(view: View, record: DatasetRecord, erased: Mapping[str, bytes]) -> None:
    """After the commit of an erasure, and before its job ends."""
    receipt = await view.cluster.host.threads.compute(lambda: packed(record, erased))
    if await hand_out(view.down, record, receipt, view.cluster.members.usable()) < SAVED_AT_COPIES:
        raise Hindrance("the rows are erased, but fewer than two disks take the erasure's receipt")


async def hand_out(caller: Caller, record: DatasetRecord, receipt: Packed, nodes: Iterable[Member]) -> int:
    """To one node of each machine. Returns how many took it. After two, the rest get as long again."""
    by_machine: dict[str, list[Member]] = {}
    for node in nodes:
        by_machine.setdefault(node.machine, []).append(node)
    path, checksum = f"{record.id}/{RECEIPTS}/{receipt.name}", packing.checksum(receipt.data)
    began, holders, changed = now(), [], Signal()

    async def put(own: list[Member]) -> None:
        for node in own:
            with contextlib.suppress(Refused, Unreachable, TimeoutError):
                async with asyncio.timeout(TIMEOUT_S):
                    await caller.call(node.address, Put(node.incarnation, path, checksum, receipt.data))
                holders.append(node)
                return changed.notify()

    async def lose_patience() -> list[None]:
        await changed.until(lambda: len(holders) >= SAVED_AT_COPIES)
        await asyncio.sleep(max(SLOW_COPY_S, now() - began))
        return []

    await first(few_at_a_time(map(put, by_machine.values()), SENT_AT_ONCE), lose_patience())
    return len(holders)


async def read(cluster: Cluster, record: DatasetRecord, name: str, listings: Listings) -> Receipt | None:
    path, checksum = f"{record.id}/{RECEIPTS}/{name}", int(name.rpartition("-")[2], 16)
    return await _load(cluster, path, checksum, Receipt, listings)


async def erased_in(
    cluster: Cluster, record: DatasetRecord, listings: Listings
) -> tuple[dict[str, bytes], bool]:
    """The digests in the record's own notes, and whether all of them could be read."""
    erased, is_all = dict[str, bytes](), True
    for file in filter(None, [record.notes, record.addendum] if record.erased_in else ()):
        if notes := await _load(cluster, file.name, file.stored.checksum, Notes, listings):
            erased = await cluster.host.threads.compute(lambda: joined(erased, notes.erased))  # noqa: B023
        is_all &= notes is not None
    return erased, is_all


async def _load(cluster: Cluster, path: str, checksum: int, kind: type[T], listings: Listings) -> T | None:
    folder, _, name = path.rpartition("/")
    if addresses := tuple(node.address for node, each in listings.items() if name in each.get(folder, ())):
        with contextlib.suppress(Refused, Unreachable):
            store = Store(cluster.host, cluster.peers)
            return await store.load(Located(path, checksum, addresses), kind, insist=False)
    return None


def _mark_of_salt(record: DatasetRecord) -> str:
    return hashlib.blake2b(key=record.salt, digest_size=16, person=b"receipt").hexdigest()
