"""A node's stored files: keeping them, copying them to other machines, fetching and deleting them."""

import asyncio
import contextlib
import functools
from collections.abc import Awaitable, Callable, Sequence
from typing import TypeVar

from elastic_cp.model.block import Array
from elastic_cp.protocol import packing
from elastic_cp.protocol.messages import Copy, Get, Keeper, ListFolders, Located, Put, Retention, Scrub
from elastic_cp.protocol.peers import Peers
from elastic_cp.protocol.ports import Host, Refused, Unreachable
from elastic_cp.protocol.records import Stored
from elastic_cp.protocol.tasks import Scope, Signal, first_found

T = TypeVar("T")

SAVED_AT_COPIES = 2
MOST_WAITING_BYTES = 1 << 30
"""Spare copies that a slow disk may fall behind by."""
FETCH_TIMEOUT_S = 120.0
INSIST_SILENCES = 4
"""For how many of the network's silences a fetch is repeated: enough for the leader to judge the cut."""


async def replicate(
    put: Callable[[Keeper], Awaitable[None]], keepers: Sequence[Keeper], copies: int, scope: Scope
) -> tuple[str, ...]:
    """Starts `copies` copies, and returns the holders once two are durable. The rest follow within `scope`.

    Keepers must be on different machines. One that fails is replaced by the next.
    """
    waiting = iter(keepers)
    holders: list[str] = []
    failures: list[str] = []
    changed = Signal()
    busy = copies

    async def make_copy() -> None:
        nonlocal busy
        try:
            for keeper in waiting:
                try:
                    await put(keeper)
                except (Refused, Unreachable) as error:
                    failures.append(f"{keeper.id}: {error}")
                else:
                    holders.append(keeper.id)
                    return
        finally:
            busy -= 1
            changed.notify()

    for _ in range(copies):
        scope.spawn(make_copy())
    await changed.until(lambda: len(holders) >= SAVED_AT_COPIES or not busy)
    if len(holders) < SAVED_AT_COPIES:
        raise Refused("disk", "; ".join(failures) or "fewer than two machines can keep files")
    return tuple(holders)


class Store:
    def __init__(self, host: Host, peers: Peers) -> None:
        self._host = host
        self._peers = peers
        self._waiting_bytes = 0

    async def save(
        self, name: str, value: object, keepers: Sequence[Keeper], copies: int, scope: Scope
    ) -> Stored:
        """Writes a value here and to other machines. Returns once it is durable on two."""
        data = await self._host.threads.compute(lambda: packing.pack(value))
        checksum = await self._checksum(data)

        async def put(keeper: Keeper) -> None:
            await self._peers.call(keeper.address, Put(keeper.incarnation, name, checksum, data))

        holders = await replicate(put, [Keeper.of(self._host.me), *keepers], copies, scope)
        return Stored(checksum, len(data), holders)

    async def load(self, file: Located, kind: type[T], *, insist: bool = True) -> T:
        """Insisting has unreachable holders reported as cuts, so that the next epoch gets another crew."""
        data = await self._fetch(file, insist=insist)
        return await self._host.threads.quick(lambda: packing.unpack(data, kind))

    async def put(self, request: Put) -> None:
        if request.incarnation != self._host.me.incarnation:
            raise Refused("stale", "the node has restarted")
        if await self._checksum(request.data) != request.checksum:
            raise Refused("disk", f"{request.name} was damaged on its way")
        await self._write(request.name, request.data)

    async def get(self, request: Get) -> Array:
        try:
            if (found := await self._host.disk.read(request.name)) is not None:
                if await self._checksum(data := packing.as_array(found)) == request.checksum:
                    return data
                # Once it is gone, the next repair sees that a copy is missing.
                await self._host.disk.delete(request.name)
        except OSError as error:
            raise Refused("missing", f"{self._host.me.id} cannot read {request.name}: {error}") from None
        raise Refused("missing", f"{self._host.me.id} has no sound copy of {request.name}")

    async def scrub(self, request: Scrub) -> None:
        for name, checksum in request.checksums.items():
            with contextlib.suppress(Refused):
                await self.get(Get(name, checksum))

    async def copy(self, request: Copy) -> None:
        await self._write(request.file.name, await self._fetch(request.file, insist=False))

    async def list_folders(self, request: ListFolders) -> dict[str, list[str]]:
        try:
            return {path: await self._host.disk.list(path) for path in request.paths}
        except OSError as error:
            raise Refused("disk", error.strerror or str(error)) from None

    def free_bytes(self) -> int:
        """A node whose disk has failed can still work, and others keep its files."""
        try:
            return self._host.disk.free_bytes()
        except OSError:
            return 0

    async def sweep(self, job: str, retention: Retention) -> None:
        if retention.deleted:
            await self._host.disk.delete(job)
            return
        for name in await self._host.disk.list(job):
            if (path := f"{job}/{name}") < retention.before and path not in retention.keep:
                await self._host.disk.delete(path)

    async def _fetch(self, file: Located, *, insist: bool) -> Array:
        request, peers = Get(file.name, file.checksum), self._peers
        failures: dict[str, str] = {}
        silent: list[str] = []

        async def checked(address: str, call: Callable[[str, Get], Awaitable[Array]]) -> Array | None:
            try:
                async with asyncio.timeout(FETCH_TIMEOUT_S):
                    data = await call(address, request)
            except (Refused, Unreachable, TimeoutError) as error:
                failures[address] = str(error) or f"{address} did not answer"
                if isinstance(error, Unreachable) and not error.gone:
                    silent.append(address)
                return None
            if await self._checksum(data) == file.checksum:
                return data
            failures[address] = f"the copy from {address} was damaged on its way"
            return None

        for address in sorted(file.addresses, key=lambda address: address != self._host.me.address):
            if (data := await checked(address, peers.call)) is not None:
                return data
        if insist:  # On all at once, since the end that is cut off from more machines gets the blame.
            repeat = functools.partial(peers.insist, for_s=INSIST_SILENCES * peers.silence_s)
            if (data := await first_found(checked(address, repeat) for address in silent)) is not None:
                return data
        raise Refused("missing", f"no copy of {file.name} could be read ({'; '.join(failures.values())})")

    async def _write(self, name: str, data: Array) -> None:
        if self._waiting_bytes > MOST_WAITING_BYTES:
            raise Refused("disk", "the disk is too far behind")
        self._waiting_bytes += len(data)
        try:
            await self._host.disk.write(name, data.data)
        except OSError as error:
            raise Refused("disk", error.strerror or str(error)) from None
        finally:
            self._waiting_bytes -= len(data)

    async def _checksum(self, data: Array) -> int:
        if len(data) < 1 << 20:  # Quicker than the trip to a thread.
            return packing.checksum(data)
        return await self._host.threads.quick(lambda: packing.checksum(data))
