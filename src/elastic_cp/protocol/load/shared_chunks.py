"""Within one host, parcels only say where their chunks lie.

An arena is written again only after every block has answered that it has its chunk. A block that reads it
later, for a repeated request, has the receipt already, and so drops what it reads.
"""

import asyncio
import logging

from msgspec.structs import replace

from elastic_cp.protocol.core.ports import Refused
from elastic_cp.protocol.load import messages as m
from elastic_cp.protocol.load.courier import Courier
from elastic_cp.tensor.scatter.arenas import Arena
from elastic_cp.tensor.scatter.chunks import Chunk

FEWEST_LENT_ROWS = 400_000
KEPT_FOR_S = 3.0
"""An arena that no bundle takes in this time is given back."""

log = logging.getLogger(__name__)


class Lender:
    def __init__(self) -> None:
        self._spare: list[tuple[Arena, asyncio.TimerHandle]] = []
        self._is_possible = True

    def arena(self, rows: int, size: int, blocks: int) -> Arena | None:
        if rows < FEWEST_LENT_ROWS or not self._is_possible:
            return None
        if self._spare:
            arena, expiry = self._spare.pop()
            expiry.cancel()
            return arena
        try:
            return Arena(size, blocks)
        except OSError as error:
            self._give_up(error)
            return None

    async def send(self, courier: Courier, parcels: list[m.Parcel], arena: Arena | None) -> None:
        if arena is None:
            return await courier.send(parcels)
        try:
            await courier.send(_lent(parcel, arena) for parcel in parcels)
        except Refused as refusal:
            if refusal.code != "unshared":
                raise
            self._give_up(refusal)
            return await courier.send(parcels)
        arena.clear()
        self._spare.append((arena, asyncio.get_running_loop().call_later(KEPT_FOR_S, self._spare.pop, 0)))

    def let_go(self) -> None:
        while self._spare:
            self._spare.pop()[1].cancel()

    def _give_up(self, cause: Exception) -> None:
        log.info("chunks go through sockets: %s", cause)
        self._is_possible = False


def chunk_of(parcel: m.Parcel) -> Chunk | None:
    """Its receipt must be entered before anything is awaited."""
    try:
        return parcel.loan.copy() if parcel.loan else parcel.chunk
    except OSError as error:
        raise Refused("unshared", str(error)) from None


def _lent(parcel: m.Parcel, arena: Arena) -> m.Parcel:
    loan = None if parcel.chunk is None else arena.lend(parcel.chunk)
    return replace(parcel, chunk=None, loan=loan) if loan else parcel
