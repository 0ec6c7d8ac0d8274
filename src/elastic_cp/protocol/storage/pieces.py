"""A client sends a large file in pieces, so that a broken connection costs only one of them.

The node gathers them in memory, in order, and stores the file as a `Put` would. Each answer says where to go
on, so a piece may be lost or repeated, and the node may drop what it has.
"""

import asyncio
import contextlib
from collections.abc import Callable
from dataclasses import dataclass, field
from typing import TYPE_CHECKING

import numpy as np

from elastic_cp.protocol.core.ports import Member, Network, Refused, Unreachable
from elastic_cp.protocol.core.tasks import now
from elastic_cp.protocol.storage.messages import Get, Put, PutPiece

if TYPE_CHECKING:
    from elastic_cp.protocol.storage.store import Store

LEAST_BYTES, FIRST_BYTES, MOST_BYTES = 32 << 10, 256 << 10, 32 << 20
PIECE_S = 1.0
"""Pieces double while they take less, and halve otherwise."""
MOST_BREAKS = 5
"""In a row, on a path that has carried some of the file. Then another node is tried."""
KEPT_S = 300.0
"""How long a node waits for the next piece."""


async def send(network: Network, address: str, whole: Put, on_piece: Callable[[int], None]) -> None:
    """As `network.call`. After each piece, `on_piece` is told how many bytes the node has."""
    if (size := len(whole.data)) <= FIRST_BYTES:
        return await network.call(address, whole)
    offset, step, breaks = 0, FIRST_BYTES, 0
    while offset < size:
        data, began = whole.data[offset : offset + step], now()
        try:
            offset = await network.call(
                address, PutPiece(whole.incarnation, whole.name, whole.checksum, size, offset, data)
            )
        except Unreachable as error:
            if error.gone or breaks >= (MOST_BREAKS if offset else 1):
                raise
            step, breaks = LEAST_BYTES, breaks + 1
        else:
            step = min(2 * step, MOST_BYTES) if now() - began < PIECE_S else max(step // 2, LEAST_BYTES)
            breaks = 0
            on_piece(offset)


@dataclass
class _Gathered:
    data: bytearray = field(default_factory=bytearray)
    expiry: asyncio.TimerHandle | None = None


class Pieces:
    def __init__(self, store: "Store", me: Member) -> None:
        self._store, self._me = store, me
        self._files: dict[tuple[str, int], _Gathered] = {}

    async def put(self, piece: PutPiece) -> int:
        if piece.incarnation != self._me.incarnation:
            raise Refused("stale", "the node has restarted")
        if (key := (piece.name, piece.checksum)) not in self._files and piece.offset:
            with contextlib.suppress(Refused):  # The answer to the last piece may have been lost.
                return len(await self._store.get(Get(*key)))
            return 0
        file = self._files.setdefault(key, _Gathered())
        if piece.offset <= len(file.data) < piece.offset + len(piece.data):
            file.data += piece.data[len(file.data) - piece.offset :].data
        if file.expiry:
            file.expiry.cancel()
        if len(file.data) < piece.size:
            file.expiry = asyncio.get_running_loop().call_later(KEPT_S, self._files.pop, key, None)
            return len(file.data)
        try:
            await self._store.put(Put(piece.incarnation, *key, np.frombuffer(file.data, np.uint8)))
        finally:
            self._files.pop(key, None)
        return piece.size
