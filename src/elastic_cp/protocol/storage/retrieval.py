"""Getting a stored file from one of its holders.

A fetch has no time limit, since a large file on a slow link needs any time. Each way to stand still has its
own end: the network notices a dead path, a holder gives up on its hung disk, and a paused holder answers no
greeting. Holders are asked one by one. The next is asked beside one that is silent or very slow.
"""

import asyncio
import contextlib
import zlib
from collections import Counter
from collections.abc import Awaitable, Callable, Collection

from elastic_cp.model.block import Array
from elastic_cp.protocol.core.peers import GreetUrgently, Peers
from elastic_cp.protocol.core.ports import Refused, Request, Unreachable
from elastic_cp.protocol.core.tasks import first, first_found
from elastic_cp.protocol.storage.messages import Located

GREET_EVERY_S = 1.0
"""While a holder's answer is awaited. One that takes as long again over a greeting counts as silent."""
GIVE_UP_SILENCES = 2
SLOW_S = 120.0


class Fetch:
    def __init__(
        self,
        peers: Peers,
        me: str,
        file: Located,
        request: Request[Array],
        is_sound: Callable[[Array], Awaitable[bool]],
    ) -> None:
        self._peers, self._me, self._file = peers, me, file
        self._request, self._is_sound = request, is_sound
        self._failures: dict[str, str] = {}
        self._cut_off: list[str] = []
        self._doubted = {address: asyncio.Event() for address in file.addresses}

    def doubt_all_but(self, addresses: Collection[str]) -> None:
        """The other holders have been given up since it began."""
        for address, doubted in self._doubted.items():
            if address not in addresses:
                doubted.set()

    async def run(self, *, insist: bool, zone: str = "", awaited: Counter[str] | None = None) -> Array:
        """Holders in the `zone` are asked before those beyond it.

        Fetches that share `awaited` go first to the holder that owes them least, so a slow one gets few.
        """
        file, me, owed = self._file, self._me, Counter[str]() if awaited is None else awaited
        # Many nodes may want one file at once, so each has its own order of the holders.
        near = {address for address, its in zip(file.addresses, file.zones, strict=False) if its == zone}
        order = sorted(
            file.addresses,
            key=lambda each: (
                each != me,
                each in file.last,
                each not in near,
                owed[each],
                zlib.crc32((each + me).encode()),
            ),
        )
        owed.update(order[:1])
        try:
            data = await self._in_turn(order) if order else None
        finally:
            owed.subtract(order[:1])
        if data is None and insist:
            # On all at once, since the end that is cut off from more machines gets the blame.
            pressed = [self._ask(each, self._peers.press, asyncio.Event()) for each in self._cut_off]
            data = await first_found(pressed)
        if data is None:
            why = "; ".join(self._failures.values())
            raise Refused("missing", f"no copy of {file.name} could be read ({why})")
        return data

    async def _in_turn(self, addresses: list[str]) -> Array | None:
        doubted = self._doubted[addresses[0]]

        async def others() -> Array | None:
            with contextlib.suppress(TimeoutError):
                await asyncio.wait_for(doubted.wait(), SLOW_S)
            return await self._in_turn(addresses[1:]) if addresses[1:] else None

        return await first_found([self._ask(addresses[0], self._peers.call_or_report, doubted), others()])

    async def _ask(
        self, address: str, call: Callable[[str, Request[Array]], Awaitable[Array]], doubted: asyncio.Event
    ) -> Array | None:
        try:
            data = await first(call(address, self._request), self._fail_at_silence(address, doubted))
            if address == self._me or await self._is_sound(data):  # A holder checks what it reads.
                return data
            self._failures[address] = f"the copy from {address} was damaged on its way"
        except (Refused, Unreachable, TimeoutError) as error:
            self._failures[address] = str(error) or f"{address} did not answer"
            if isinstance(error, Unreachable) and not error.gone:
                self._cut_off.append(address)
        doubted.set()
        return None

    async def _fail_at_silence(self, address: str, doubted: asyncio.Event) -> Array:
        while True:
            await asyncio.sleep(GREET_EVERY_S)
            doubt = asyncio.get_running_loop().call_later(GREET_EVERY_S, doubted.set)
            try:
                async with asyncio.timeout(GIVE_UP_SILENCES * self._peers.silence_s):
                    await self._peers.call(address, GreetUrgently())
            except (Refused, Unreachable):  # The request itself fails if its path is broken too.
                doubted.set()
            finally:
                doubt.cancel()
