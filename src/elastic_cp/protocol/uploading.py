"""A client's side of an upload: input that the nodes cannot see, and a warm start's rows."""

import asyncio
import contextlib
import itertools
from collections.abc import Awaitable, Callable, Mapping, Sequence
from pathlib import Path

from elastic_cp.errors import ElasticError, InputError
from elastic_cp.model.block import Array
from elastic_cp.protocol import packing, placement
from elastic_cp.protocol.messages import Keeper, Put
from elastic_cp.protocol.ports import LedgerUnavailable, Member, Network, Refused
from elastic_cp.protocol.records import Folder, Stored, Upload, WarmStart
from elastic_cp.protocol.store import SAVED_AT_COPIES, replicate
from elastic_cp.protocol.tasks import Scope, first
from elastic_cp.tensor.factor_files import EarlierRows
from elastic_cp.tensor.source import InputFile

PUT_TIMEOUT_S = 600.0
CHECK_NODES_S = 2.0


class Uploader:
    """Puts each file on two machines, taking the nodes in turn."""

    def __init__(
        self, network: Network, members: Sequence[Member], alive: Callable[[], Awaitable[list[Member]]]
    ) -> None:
        if not members:
            raise ElasticError("no node of the cluster is running")
        self._network = network
        self._alive = alive
        self._keepers = placement.keepers(members)
        self._rota = itertools.cycle(placement.spread(members))

    async def send_input(self, job: str, index: int, file: InputFile) -> Upload:
        path = Path(file.path)
        name, data = f"{packing.upload_path(job)}/{index}-{path.name}", path.read_bytes()
        if (len(data), path.stat().st_mtime_ns) != (file.size, file.mtime_ns):
            raise InputError(f"{file.path}: the file changed while it was being sent")
        return Upload(file, name, await self._send(name, packing.as_array(data)))

    async def send_warm_start(
        self, job: str, modes: Sequence[str], rows: Mapping[str, EarlierRows]
    ) -> WarmStart:
        path = f"{job}/warm"
        stored = await self._send(f"{path}/0", packing.pack(dict(rows)))
        return WarmStart(tuple(modes), Folder(path, (stored,)))

    async def _send(self, name: str, data: Array) -> Stored:
        checksum, member, scope = packing.checksum(data), next(self._rota), Scope()

        async def put(keeper: Keeper) -> None:
            request = Put(keeper.incarnation, name, checksum, data)
            await first(self._network.call(keeper.address, request), self._give_up_on(keeper))

        keepers = list(map(Keeper.of, [member, *self._keepers[member.id]]))
        try:
            holders = await replicate(put, keepers, SAVED_AT_COPIES, scope)
        except Refused as refusal:
            raise ElasticError(f"the cluster could not keep a file on two machines ({refusal})") from None
        finally:
            scope.close()
        return Stored(checksum, len(data), holders)

    async def _give_up_on(self, keeper: Keeper) -> None:
        """A paused node never answers, so its copy goes elsewhere once the leader has given it up."""
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(PUT_TIMEOUT_S):
                while True:
                    await asyncio.sleep(CHECK_NODES_S)
                    with contextlib.suppress(LedgerUnavailable):
                        if keeper not in map(Keeper.of, await self._alive()):
                            break
        raise Refused("disk", "no answer")
