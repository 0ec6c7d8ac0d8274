"""What the disks know of a dataset's erasures, whatever the ledger goes back to.

Rules:
- A receipt has the digests of all labels that were erased up to one version. It lacks their salt, so it tells
  nothing without a record of that dataset.
- An erasure is confirmed only once two machines have its receipt. Every other machine gets one too, or
  if that is large, an empty stub which says that there is one. The leader carries none.
- A receipt leaves a disk only for one that covers it, or of a later era. It outlasts the dataset's deletion,
  and the manual's script carries it across every restore.
- The operator's word to undo erasures begins an era, in the ledger and in every later receipt. So no old disk
  or backup can have them repeated.
"""

import asyncio
import contextlib
import hashlib
import re
from collections import defaultdict
from collections.abc import Iterable, Mapping
from functools import partial
from typing import NamedTuple, TypeVar

import msgspec

from elastic_cp.errors import InputError
from elastic_cp.protocol.changes.notes import Notes
from elastic_cp.protocol.core import label_files, stored_format
from elastic_cp.protocol.core.backup_folders import RECEIPTS
from elastic_cp.protocol.core.datasets import DatasetRecord
from elastic_cp.protocol.core.peers import Caller, ask
from elastic_cp.protocol.core.ports import Host, Member, Refused, Request, Unreachable
from elastic_cp.protocol.core.tasks import Signal, few_at_a_time, first, now
from elastic_cp.protocol.epochs.view import Cluster, Hindrance, View
from elastic_cp.protocol.storage import saved_records, small_files
from elastic_cp.protocol.storage.messages import Copy, Located, Put
from elastic_cp.protocol.storage.replication import SAVED_AT_COPIES, SLOW_COPY_S
from elastic_cp.protocol.storage.saved_records import TIMEOUT_S, Listings
from elastic_cp.protocol.storage.store import Store
from elastic_cp.tensor.stored import erasures

T = TypeVar("T")

SENT_AT_ONCE = 16
LEAST_COPIES, BYTES_OF_COPIES = 5, 64 << 20
STUB = "stub"
FORMAT = 4
"""The first that had receipts. A restore carries them to whichever release made the backup."""
_NAME = re.compile(f"(([0-9]+)-([0-9]+)-([0-9a-f]+)-([0-9a-f]+))-([0-9a-f]+|{STUB})")


class Receipt(msgspec.Struct, frozen=True):
    erased: dict[str, bytes] = {}
    """Digests, by column."""
    unlisted: str = ""


class Stem(NamedTuple):
    """What a receipt's name tells. Its checksum follows."""

    version: int
    era: int
    salt: str
    """A mark of it. A dataset that is deleted and begun again has another."""
    history: str
    """A ledger that has gone back gives the same number to another erasure."""

    @staticmethod
    def of(record: DatasetRecord) -> "Stem":
        salt = hashlib.blake2b(key=record.salt, digest_size=8, person=b"receipt").hexdigest()
        history = hashlib.blake2b(f"{record.erased_by} {bool(record.addendum)}".encode(), digest_size=8)
        return Stem(record.erased_in, record.era, salt, history.hexdigest())

    def name(self, ending: str) -> str:
        return f"{self.version:010d}-{self.era}-{self.salt}-{self.history}-{ending}"


class MakeReceipt(Request[str], frozen=True):
    """Asks a node to write one from a dataset's notes. Answered with its name, once it is durable."""

    incarnation: str
    folder: str
    stem: Stem
    notes: Located
    unlisted: str


async def make(host: Host, store: Store, request: MakeReceipt) -> str:
    erased = (await store.load(request.notes, Notes, insist=False)).erased
    data = await host.threads.compute(lambda: stored_format.pack(Receipt(erased, request.unlisted), FORMAT))
    name = request.stem.name(f"{(checksum := stored_format.checksum(data)):x}")
    await store.put(Put(request.incarnation, f"{request.folder}/{name}", checksum, data))
    return name


def by_stem(names: Iterable[str]) -> dict[Stem, list[str]]:
    found = defaultdict(list)
    for parts in filter(None, map(_NAME.fullmatch, sorted(names))):
        found[Stem(int(parts[2]), int(parts[3]), parts[4], parts[5])].append(parts[0])
    return found


def names_in(record: DatasetRecord, listings: Listings) -> set[str]:
    return {name for each in saved_records.copies_in(record, listings, RECEIPTS).values() for name in each}


def joined(one: Mapping[str, bytes], other: Mapping[str, bytes]) -> dict[str, bytes]:
    return {**one, **{column: erasures.joined(one.get(column, b""), own) for column, own in other.items()}}


async def leave(view: View, record: DatasetRecord) -> None:
    """After the commit of an erasure, and before its job ends."""
    if await hand_out(view.cluster, view.down, record, {}) < SAVED_AT_COPIES:
        raise Hindrance("the rows are erased, but fewer than two disks take the erasure's receipt")


async def hand_out(cluster: Cluster, caller: Caller, record: DatasetRecord, listings: Listings) -> int:
    """To one node of each machine that is not listed with it. Returns how many have more than a stub.

    Once two have it, the rest get as long again. While the notes are lost, it is made from the addendum.
    """
    if not ((notes := record.addendum or record.notes) and (record.erased_in or record.era)):
        return 0
    folder, stem, me = f"{record.id}/{RECEIPTS}", Stem.of(record), cluster.host.me
    stub, copies = stem.name(STUB), saved_records.copies_in(record, listings, RECEIPTS)
    usable = [node for node in cluster.members.usable() if node in listings or not listings]
    name = next((own for own in by_stem(names_in(record, listings)).get(stem, ()) if own != stub), None)
    holders = [node for node, names in copies.items() if name in names]
    has_notes = _having(notes.name, listings) or [
        node for node in cluster.members.alive() if node.id in notes.stored.holders
    ]
    has_notes.sort(key=lambda node: node.id == me.id)
    source = Located(notes.name, notes.stored.checksum, tuple(node.address for node in has_notes))
    makers = list(dict.fromkeys([*(node for node in has_notes if node in usable), *usable]))
    unlisted = await _unlisted(cluster, caller, record) if name is None and has_notes else None
    for node in makers[: saved_records.MOST_TRIES]:
        if unlisted is None:
            break
        asked = MakeReceipt(node.incarnation, folder, stem, source, unlisted)
        if name := await cluster.members.while_alive(node, ask(caller, node.address, asked, TIMEOUT_S)):
            holders.append(node)
            break
    if not name:
        return 0
    served, wanting = {node.machine for node in holders}, defaultdict(list)
    for node in sorted(usable, key=lambda node: node.machine == me.machine):
        if node.machine not in served:
            wanting[node.machine].append(node)
    lacking = max(LEAST_COPIES, BYTES_OF_COPIES // max(1, notes.stored.size)) - len(served)
    began, changed, path, checksum = now(), Signal(), f"{folder}/{name}", _checksum(name)

    async def serve(nodes: list[Member]) -> None:
        nonlocal lacking
        for node in nodes:
            if lacking > 0:
                lacking -= 1
                addresses = tuple(each.address for each in holders[-LEAST_COPIES:])
                if await _is_done(caller, node, Copy(Located(path, checksum, addresses, (me.address,)))):
                    holders.append(node)
                    served.add(node.machine)
                    return changed.notify()
                lacking += 1
            elif any(stub in copies.get(each, ()) for each in nodes) or await _is_done(
                caller, node, _stub(node, record, stem)
            ):
                return

    async def lose_patience() -> list[None]:
        await changed.until(lambda: len(served) >= SAVED_AT_COPIES)
        await asyncio.sleep(max(SLOW_COPY_S, now() - began))
        return []

    await first(few_at_a_time(map(serve, wanting.values()), SENT_AT_ONCE), lose_patience())
    return len(served)


async def _unlisted(cluster: Cluster, caller: Caller, record: DatasetRecord) -> str | None:
    """None if the dataset's lists are out of reach."""
    if not (record.options.unlisted == label_files.FILED and (file := record.lists)):
        return record.options.unlisted
    data = await small_files.read(caller, cluster.members.alive(), file.name, file.stored, TIMEOUT_S)
    return None if data is None else label_files.unpack(data, label_files.Lists).unlisted


async def hand_on(caller: Caller, record: DatasetRecord, listings: Listings, spared: set[str]) -> None:
    """Those from before a deletion, to new disks, since these will pass for old ones."""
    copies, nodes = (
        saved_records.copies_in(record, listings, RECEIPTS),
        {own.machine: own for own in listings},
    )

    async def serve(node: Member, stem: Stem, names: list[str]) -> None:
        if stem.name(STUB) not in names:
            path = f"{record.id}/{RECEIPTS}/{names[0]}"
            addresses = tuple(each.address for each in _having(path, listings)[:LEAST_COPIES])
            if await _is_done(caller, node, Copy(Located(path, _checksum(names[0]), addresses))):
                return
        await _is_done(caller, node, _stub(node, record, stem))

    for stem, names in by_stem(spared).items():
        if stem.version < record.deleted_in:
            served = {node.machine for node, own in copies.items() if not set(names).isdisjoint(own)}
            lacking = (node for machine, node in nodes.items() if machine not in served)
            await few_at_a_time((serve(node, stem, names) for node in lacking), SENT_AT_ONCE)


async def _is_done(caller: Caller, node: Member, request: Put | Copy) -> bool:
    with contextlib.suppress(Refused, Unreachable, TimeoutError):
        async with asyncio.timeout(TIMEOUT_S):
            await caller.call(node.address, request)
        return True
    return False


def _stub(node: Member, record: DatasetRecord, stem: Stem) -> Put:
    empty = stored_format.as_array(b"")
    return Put(
        node.incarnation, f"{record.id}/{RECEIPTS}/{stem.name(STUB)}", stored_format.checksum(empty), empty
    )


async def read(
    cluster: Cluster, record: DatasetRecord, names: Iterable[str], listings: Listings
) -> Receipt | None:
    """From any of these files."""
    for name in (own for own in names if not own.endswith(STUB)):
        if found := await _load(
            cluster, f"{record.id}/{RECEIPTS}/{name}", _checksum(name), Receipt, listings
        ):
            return found
    return None


async def inherited(view: View, record: DatasetRecord) -> dict[str, bytes]:
    """The digests that a deleted dataset has left to the next of its name."""
    listings, own = (
        await saved_records.list_disks(view.down, view.cluster.members, record.id),
        Stem.of(record),
    )
    erased, latest = dict[str, bytes](), 0
    for stem, names in by_stem(names_in(record, listings)).items():
        if (stem.salt, stem.era) == (own.salt, own.era) and (
            found := await read(view.cluster, record, names, listings)
        ):
            erased = await view.cluster.host.threads.compute(partial(joined, erased, found.erased))
            latest = max(latest, stem.version)
    if latest < own.version:
        raise InputError(
            f"no running node can tell who was erased from the earlier dataset {record.name}. Start its "
            f"machines; or run `elastic-cp dataset delete {record.name} --forget-erasures`, and repeat them"
        )
    return erased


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
    if addresses := tuple(node.address for node in _having(path, listings)):
        with contextlib.suppress(Refused, Unreachable):
            store = Store(cluster.host, cluster.peers)
            return await store.load(Located(path, checksum, addresses), kind, insist=False)
    return None


def _having(path: str, listings: Listings) -> list[Member]:
    folder, _, name = path.rpartition("/")
    return [node for node, each in listings.items() if name in each.get(folder, ())]


def _checksum(name: str) -> int:
    return int(name.rpartition("-")[2], 16)
