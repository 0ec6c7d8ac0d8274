"""A client's side of an upload: input that the nodes cannot see, and a warm start's rows."""

import asyncio
import zlib
from collections.abc import Awaitable, Callable, Mapping, Sequence
from pathlib import Path

from elastic_cp.errors import ElasticError
from elastic_cp.model.block import Array
from elastic_cp.protocol.core import packing, placement
from elastic_cp.protocol.core.ports import LedgerUnavailable, Member, Network, Refused
from elastic_cp.protocol.core.records import Folder, Stored, Upload, WarmStart
from elastic_cp.protocol.core.tasks import Scope, first
from elastic_cp.protocol.nodes.roll_call import RollCall
from elastic_cp.protocol.storage.messages import Keeper, Put
from elastic_cp.protocol.storage.store import SAVED_AT_COPIES, replicate
from elastic_cp.tensor.factor_files import EarlierRows
from elastic_cp.tensor.input.files import whole_content
from elastic_cp.tensor.source import InputFile

PUT_TIMEOUT_S = 600.0
BYTES_A_TURN = 4 << 20
"""Small files stay together, since a job depends on every node that reads for it."""


class Uploader:
    """Puts each file on two machines, taking the nodes in turn."""

    def __init__(
        self,
        job: str,
        network: Network,
        members: Sequence[Member],
        alive: Callable[[], Awaitable[list[Member]]],
    ) -> None:
        if not members:
            raise ElasticError("no node of the cluster is running")
        self._network = network
        self._members, self._alive = list(members), alive
        self._keepers = placement.keepers(members)
        self._rota, self._sent_bytes = placement.spread(members), 0
        self._start = zlib.crc32(job.encode())  # Or the first node would read every job's input.

    async def send_input(self, job: str, index: int, file: InputFile) -> Upload:
        name, data = f"{packing.upload_path(job)}/{index}-{Path(file.path).name}", whole_content(file)
        return Upload(file, name, await self._send(name, packing.as_array(data)))

    async def send_warm_start(
        self, job: str, modes: Sequence[str], rows: Mapping[str, EarlierRows]
    ) -> WarmStart:
        path = f"{job}/warm"
        stored = await self._send(f"{path}/0", packing.pack(dict(rows)))
        return WarmStart(tuple(modes), Folder(path, (stored,)))

    async def _send(self, name: str, data: Array) -> Stored:
        member = self._rota[(self._start + self._sent_bytes // BYTES_A_TURN) % len(self._rota)]
        self._sent_bytes += min(len(data), BYTES_A_TURN)
        checksum, scope = packing.checksum(data), Scope()
        roll_call = RollCall(self._presumed_alive)

        async def give_up_on(keeper: Keeper) -> None:
            await first(roll_call.until_lost(keeper.incarnation), asyncio.sleep(PUT_TIMEOUT_S))
            raise Refused("disk", "no answer")

        async def put(keeper: Keeper) -> None:
            request = Put(keeper.incarnation, name, checksum, data)
            await first(self._network.call(keeper.address, request), give_up_on(keeper))

        keepers = list(map(Keeper.of, [member, *self._keepers[member.id]]))
        try:
            holders = await replicate(put, keepers, SAVED_AT_COPIES, scope)
        except Refused as refusal:
            raise ElasticError(f"the cluster could not keep a file on two machines ({refusal})") from None
        finally:
            scope.close()
        return Stored(checksum, len(data), holders)

    async def _presumed_alive(self) -> list[Member]:
        """An upload can outlast an outage of the ledger."""
        try:
            return await self._alive()
        except LedgerUnavailable:
            return self._members
