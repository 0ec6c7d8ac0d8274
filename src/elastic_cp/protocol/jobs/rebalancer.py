"""The leader moves a dataset's files to their homes: new machines take their share, and spare copies go.

A copy is dropped only after every home has read its own, and the record names the homes. `storage/spares.py`
keeps that safe beside another leader.
"""

import asyncio
import contextlib
import functools
import zlib
from collections import defaultdict, deque
from collections.abc import Sequence
from typing import NamedTuple

from msgspec.structs import replace

from elastic_cp.protocol.core import placement
from elastic_cp.protocol.core.datasets import DatasetRecord
from elastic_cp.protocol.core.peers import ask
from elastic_cp.protocol.core.ports import Member, Refused, Unreachable
from elastic_cp.protocol.core.records import JobRecord
from elastic_cp.protocol.core.stored import Named
from elastic_cp.protocol.core.tasks import every, first, now
from elastic_cp.protocol.core.zones import Topology
from elastic_cp.protocol.epochs.messages import GetRoom
from elastic_cp.protocol.jobs.catalog import Catalog
from elastic_cp.protocol.jobs.duties import Duties
from elastic_cp.protocol.jobs.file_homes import homes_by_file
from elastic_cp.protocol.jobs.purger import REMOVE_TIMEOUT_S
from elastic_cp.protocol.jobs.upkeep import AUDIT_EVERY_S, STOCK_TIMEOUT_S, Upkeep
from elastic_cp.protocol.nodes.membership import Membership
from elastic_cp.protocol.storage.inventory import Inventory, in_parts, is_whole
from elastic_cp.protocol.storage.messages import Copy, DropSpares, Located, MarkSpares

CALM_S = 20.0
"""Machines come in groups, and each one changes the homes."""
LANE_BYTES, BATCH_FILES = 4 << 30, 10_000
"""Each batch ends with a write of the whole record. Until then its files take room twice."""
LONGEST_READ_S = 600.0
RESERVE_BYTES = 4 << 30
"""A move leaves this much of a disk free, or the dataset's size if that is less."""


class Move(NamedTuple):
    file: Named
    holders: list[Member]
    homes: tuple[Member, ...]

    def spares(self) -> list[Member]:
        return [node for node in self.holders if node not in self.homes]

    def newcomers(self) -> list[Member]:
        return [node for node in self.homes if node not in self.holders]


async def plan(
    record: DatasetRecord, found: Inventory, usable: Sequence[Member], known: Sequence[Member], leader: Member
) -> list[Move]:
    """A file stays as it is while one of its homes cannot be used."""
    topology, copies, can_be_used = Topology(usable), placement.copy_count(known), set(usable)
    homes, moves = await homes_by_file(record, known, leader), []

    @functools.cache
    def are_ready(nodes: tuple[Member, ...]) -> bool:
        return can_be_used.issuperset(nodes) and is_whole(nodes, copies, topology)

    for part in in_parts({file.name: file for file in record.current_files()}):
        for name, file in part.items():
            nodes, holders = homes.get(name, ()), found.of(name)
            if holders and {*holders} != {*nodes} and are_ready(nodes):
                moves.append(Move(file, holders, nodes))
        await asyncio.sleep(0)
    return sorted(moves, key=lambda move: zlib.crc32(move.file.name.encode()))  # To spread the load.


class Balancing:
    def __init__(self, members: Membership, catalog: Catalog, upkeep: Upkeep, duties: Duties) -> None:
        self._members, self._catalog, self._upkeep, self._duties = members, catalog, upkeep, duties
        self._plans: dict[str, tuple[tuple[int, int], list[Move]]] = {}
        """By dataset, with the version and the generation of the membership for which each was made."""
        self._due_at: dict[str, float] = {}

    def moving(self, record: DatasetRecord) -> int:
        return len(self._moves(record.name))

    async def note_count(self, record: DatasetRecord, found: Inventory) -> None:
        members = self._members
        occasion = record.version, members.generation
        moves = await plan(record, found, members.usable(), members.known(), self._upkeep.down().leader)
        if not self._moves(record.name):
            self._due_at[record.name] = now() + CALM_S
        self._plans[record.name] = occasion, moves

    async def move(self) -> None:
        """One batch at a time, until none is due."""
        while due := [name for name, at in self._due_at.items() if at <= now() and self._moves(name)]:
            name = min(due, key=self._due_at.__getitem__)
            has_moved = await self._duties.turn(f"moving the files of dataset {name}", self._take_turn(name))
            self._due_at[name] = max(self._due_at[name], now() + (0.0 if has_moved else AUDIT_EVERY_S))

    def _moves(self, name: str) -> list[Move]:
        occasion, moves = self._plans.get(name, (None, []))
        return moves if occasion == (self._catalog.datasets[name].version, self._members.generation) else []

    async def _take_turn(self, name: str) -> bool:
        members, record = self._members, self._catalog.datasets[name]
        if self._catalog.keeps_files or self._catalog.rollback.lost:
            return False
        generation = members.generation
        moved = await first(
            self._move_a_batch(record), members.changed.until(lambda: members.generation != generation)
        )
        if moved:
            occasion, moves = self._plans[name]
            moves = moves[BATCH_FILES:] + moves[:BATCH_FILES]  # Those that cannot move must not bar the rest.
            self._plans[name] = occasion, [each for each in moves if each.file.name not in moved]
            if not self._moves(name):
                self._upkeep.repairs.make_due(record.id)
        return bool(moved)

    async def _move_a_batch(self, record: DatasetRecord) -> set[str]:
        down, moves = self._upkeep.down(), self._moves(record.name)[:BATCH_FILES]
        sources = {node.machine for move in moves for node in move.holders}
        lanes = min(
            len(sources), len({node.machine for move in moves for node in move.newcomers() or move.homes})
        )
        batch = await self._with_room(
            moves, lanes * LANE_BYTES, min(RESERVE_BYTES, self._upkeep.copies(record).bytes)
        )
        spares = _spares_by_node(batch)
        given = await every(
            ask(down, node.address, MarkSpares(spares[node]), STOCK_TIMEOUT_S) for node in spares
        )
        marks = dict(zip(spares, given, strict=True))
        if not (moved := await self._copy(batch, lanes)):
            return set()
        await self._outlast_readers(record.name)
        holders = {
            each.file.name: replace(each.file.stored, holders=tuple(node.id for node in each.homes))
            for each in moved
        }
        await self._catalog.update_dataset(record.name, lambda old: old.with_holders(holders))
        await self._catalog.scan()  # It ends this leader if the ledger has gone back.
        if self._catalog.keeps_files:
            return set()
        await every(
            ask(down, node.address, DropSpares(mark, names), REMOVE_TIMEOUT_S)
            for node, names in _spares_by_node(moved).items()
            if (mark := marks[node])
        )
        return set(holders)

    async def _with_room(self, moves: Sequence[Move], most_bytes: int, reserve_bytes: int) -> list[Move]:
        down, nodes = (
            self._upkeep.down(),
            list(dict.fromkeys(node for each in moves for node in each.newcomers())),
        )
        free = await every(ask(down, node.address, GetRoom(), STOCK_TIMEOUT_S) for node in nodes)
        room, batch = {node: (each or 0) - reserve_bytes for node, each in zip(nodes, free, strict=True)}, []
        for move in moves:
            size = move.file.stored.size
            if most_bytes > 0 and all(room[node] >= size for node in move.newcomers()):
                batch.append(move)
                most_bytes -= size
                room |= {node: room[node] - size for node in move.newcomers()}
        return batch

    async def _copy(self, batch: Sequence[Move], lanes: int) -> list[Move]:
        """Returns the moves after which every home has a sound copy."""
        down, waiting, moved = self._upkeep.down(), deque(batch), []

        async def lane() -> None:
            while waiting:
                move, began = waiting.popleft(), now()
                file = Located(
                    move.file.name, move.file.stored.checksum, tuple(n.address for n in move.holders)
                )
                with contextlib.suppress(Refused, Unreachable):
                    for node in move.homes:
                        await down.call(node.address, Copy(file))
                    moved.append(move)
                await self._upkeep.rest_after(now() - began)

        await every(lane() for _ in range(lanes))
        return moved

    async def _outlast_readers(self, name: str) -> None:
        """An epoch looks for its files where they were when it began."""

        def readers() -> set[tuple[str, int]]:
            return {(job.id, job.epoch) for job in self._catalog.unended.values() if _uses(job, name)}

        earlier = readers()
        await first(
            self._catalog.changed.until(lambda: not earlier & readers()), asyncio.sleep(LONGEST_READ_S)
        )


def _spares_by_node(moves: Sequence[Move]) -> dict[Member, tuple[str, ...]]:
    names = defaultdict(list)
    for move in moves:
        for node in move.spares():
            names[node].append(move.file.name)
    return {node: tuple(each) for node, each in names.items()}


def _uses(job: JobRecord, name: str) -> bool:
    used = job.pin or job.change
    return job.state in ("loading", "running") and used is not None and used.dataset == name
