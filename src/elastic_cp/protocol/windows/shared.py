"""The blocks that a node has opened from datasets, kept for other jobs that ask the same.

Rules:
- A key names every file that was read, and files never change, so a kept block is never out of date.
- Nobody writes to a kept block. Each job that takes one counts it against its own memory.
- No job has reserved the memory of the others, so all go once the node uses half of what it may.
- All go in the sweep after an erasure or a deletion, which is not done before that. Other sweeps leave them.
"""

import asyncio
from collections.abc import Awaitable, Callable
from dataclasses import dataclass, field

from msgspec.structs import replace

from elastic_cp.model.block import Array
from elastic_cp.model.paging.paged import is_paged
from elastic_cp.model.paging.pool import Claim, Pool
from elastic_cp.protocol.core.ports import Host
from elastic_cp.protocol.core.tasks import now
from elastic_cp.tensor.blocks.tile_opener import Opened
from elastic_cp.tensor.scatter.receipts import Unsent

KEPT_S = 600.0
MOST_BLOCKS = 64
SHARE_FOR_BLOCKS, SHARE_IN_USE = 1 / 4, 1 / 2
"""Of the node's memory: the most that is kept, and the most that may be in use while any is."""
LOOK_EVERY_S = 0.25


@dataclass(eq=False)
class _Kept:
    key: object
    used_at: float
    found: tuple[Opened, Unsent] | None = None
    size_bytes: int = 0
    has_ended: asyncio.Event = field(default_factory=asyncio.Event)
    """The opening, in whatever way."""


class SharedWindows:
    def __init__(self, host: Host) -> None:
        self._host = host
        self._kept: list[_Kept] = []
        self._next_look: asyncio.TimerHandle | None = None

    def forget(self) -> None:
        """Also those that are being opened."""
        self._kept = []

    async def get(
        self, key: object, pool: Pool, open_anew: Callable[[], Awaitable[tuple[Opened, Unsent]]]
    ) -> tuple[Opened, Unsent]:
        if (kept := next((each for each in self._kept if each.key == key), None)) is None:
            return await self._open_for_all(key, open_anew)
        await kept.has_ended.wait()
        if kept.found:
            opened, unsent = kept.found
            if (claim := Claim(pool)).grow(opened.block.indices.nbytes + opened.block.values.nbytes):
                kept.used_at = now()
                return replace(opened, claim=claim), unsent
        return await open_anew()

    async def _open_for_all(
        self, key: object, open_anew: Callable[[], Awaitable[tuple[Opened, Unsent]]]
    ) -> tuple[Opened, Unsent]:
        self._kept.append(kept := _Kept(key, now()))
        try:
            opened, unsent = await open_anew()
            if kept in self._kept and not is_paged(opened.block.indices):
                labels = sum(len(each) * (8 + each.mean_bytes()) for each in opened.labels)
                kept.size_bytes = round(labels) + sum(each.nbytes for each in _arrays(opened))
                if kept.size_bytes <= SHARE_FOR_BLOCKS * self._host.me.memory_bytes and self._has_room():
                    for array in _arrays(opened):
                        array.flags.writeable = False
                    kept.found, kept.used_at = (replace(opened, claim=None), unsent), now()
            return opened, unsent
        finally:
            kept.has_ended.set()
            self._trim()

    def _has_room(self) -> bool:
        return self._host.resident_bytes() < SHARE_IN_USE * self._host.me.memory_bytes

    def _trim(self) -> None:
        """The least recently used go first."""
        room, staying = SHARE_FOR_BLOCKS * self._host.me.memory_bytes * self._has_room(), []
        for each in sorted(self._kept, key=lambda each: -each.used_at)[:MOST_BLOCKS]:
            is_wanted = each.found and each.size_bytes <= room and now() - each.used_at < KEPT_S
            if is_wanted or not each.has_ended.is_set():
                room -= each.size_bytes
                staying.append(each)
        self._kept = staying
        if self._next_look:
            self._next_look.cancel()
        if staying:
            self._next_look = asyncio.get_running_loop().call_later(LOOK_EVERY_S, self._trim)


def _arrays(opened: Opened) -> list[Array]:
    return [opened.block.starts, opened.block.indices, opened.block.values, *opened.margins]
