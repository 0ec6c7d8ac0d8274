"""The way of the blocks' sums by day and label into a job's stored files.

The nodes of each row of the mesh add theirs up along a small tree, whose root saves one file. These files
follow the dictionaries in their folder, so they are committed, copied, repaired, made again and deleted with
them. An export adds them up.
"""

import asyncio
import functools
import math
from collections import defaultdict
from collections.abc import Iterable

import msgspec
import numpy as np

from elastic_cp.model.block import Array
from elastic_cp.protocol.core import stored_format, tree
from elastic_cp.protocol.core.ports import Epoch, Member, Request
from elastic_cp.protocol.core.records import PUBLIC_NOTE, Layout, Spec
from elastic_cp.protocol.core.stored import Stored
from elastic_cp.protocol.core.tasks import every
from elastic_cp.protocol.epochs import stragglers
from elastic_cp.protocol.epochs.session import Session
from elastic_cp.protocol.epochs.view import View, by_node
from elastic_cp.protocol.load.shuffler import Shuffler
from elastic_cp.tensor.blocks.draft import Draft
from elastic_cp.tensor.scatter.row_format import RowFormat
from elastic_cp.tensor.sums.tables import Sums, total
from elastic_cp.tensor.sums.tally import summed_modes

FAN_IN = 5
"""A block's sums can take a megabyte, and 50 ms of a slow machine's core."""


class GetSums(Request[np.ndarray | None], frozen=True):
    """Waits for the node's blocks. Answered with their sums and those of the nodes `below`, packed."""

    epoch: Epoch
    below: tuple[str, ...]


class SaveSums(Request[Stored | None], frozen=True):
    epoch: Epoch
    below: tuple[str, ...]
    name: str


def with_sums(form: RowFormat, spec: Spec) -> RowFormat:
    """Rows that are stored or assigned make no result that could keep them."""
    if form.is_stored or spec.assigns:
        return form
    public = msgspec.json.decode(spec.notes.get(PUBLIC_NOTE, "[]"), type=list[str])
    summed = summed_modes(form.schema, form.grid.slice_mode, public)
    return msgspec.structs.replace(form, summed=summed, has_outages=spec.options.unknown is not None)


async def save(view: View, folder: str, first: int) -> list[Stored]:
    """The coordinator's side. The files are numbered from `first` on."""
    nodes, rows = dict.fromkeys(view.blocks), defaultdict[int, list[Member]](list)
    for node in nodes:
        rows[view.mesh.place(node.address).row if len(nodes) > tree.WIDEST else 0].append(node)
    busy = {node.address for node, shards in by_node(view.owners).items() if len(shards) > 1}
    busy.update(stragglers.slowest(view))
    calls = []
    for number, row in enumerate(rows.values(), first):
        root, *below = sorted(
            reversed(row), key=lambda node: node.address in busy or node.address not in view.mesh
        )
        calls.append((root, SaveSums(view.epoch, tuple(own.address for own in below), f"{folder}/{number}")))
    return list(filter(None, await view.calls(calls)))


class Summing:
    """A node's side."""

    def __init__(self, session: Session, shuffler: Shuffler) -> None:
        self._session, self._shuffler = session, shuffler

    async def save(self, request: SaveSums) -> Stored | None:
        if (packed := await self.get(GetSums(request.epoch, request.below))) is None:
            return None
        store, opened = self._session.store, self._session.opened
        return await store.save_bytes(
            request.name, packed, opened.replica_holders, opened.copies, self._session.scope
        )

    async def get(self, request: GetSums) -> Array | None:
        """The earliest are added first, so a late node leaves only its own to add."""
        session, below, compute = self._session, request.below, self._session.threads.compute
        whole, turn, size = list[Sums](), asyncio.Lock(), math.ceil(len(below) / FAN_IN) or 1

        def add(part: Draft | Array) -> None:
            if isinstance(part, Draft):
                with part.whole() as builder:
                    parts = [*whole, *filter(None, [builder.sums()])]
            else:
                parts = [*whole, stored_format.unpack(part, Sums)]
            whole[:] = [total(parts, self._shuffler.plan.form.grid.blocks)] if parts else []

        async def add_own() -> None:
            for draft in await self._shuffler.whole_drafts():
                async with turn:
                    await compute(functools.partial(add, draft))

        async def add_from(at: int) -> None:
            packed = await session.peers.insist(below[at], GetSums(request.epoch, below[at + 1 : at + size]))
            if packed is not None:
                async with turn:
                    await compute(lambda: add(packed))

        await every([add_own(), *map(add_from, range(0, len(below), size))])
        return await compute(lambda: stored_format.pack(whole[0].narrowed())) if whole else None


def total_of(packed: Iterable[Array], blocks: int) -> Sums:
    return total((stored_format.unpack(each, Sums) for each in packed), blocks)


def files_of(layout: Layout) -> range:
    """In the folder of its dictionaries. A job that an earlier release loaded has none."""
    return range(layout.sharding.count, len(layout.dictionaries.files))
