"""Delivers a shuffle's parcels, and goes around a relay that holds them up.

A late answer may be the fault of any destination behind the relay. So the sender asks the relay, and goes
by the mesh's other corners only if most parcels have yet to get past it. A block drops a second copy.
"""

import asyncio
import itertools
import statistics
from collections.abc import Iterable, Sequence

from elastic_cp.protocol.core.peers import ask
from elastic_cp.protocol.core.tasks import every, first, now
from elastic_cp.protocol.epochs.session import Session
from elastic_cp.protocol.load import messages as m
from elastic_cp.protocol.load.post import Post

PROMPT_SHARE = 0.75
"""Of the relays. The time by which so many have answered is the usual one."""
LATE_TIMES, LEAST_LATE_S = 1.5, 0.5
"""A relay is late after so many usual times, and by this much."""
FEWEST_DESTINATIONS = 3
"""With fewer, a late relay cannot be told from a late destination."""


class Courier:
    def __init__(self, session: Session, plan: m.Prepare) -> None:
        self._session, self._plan = session, plan
        self._post = Post[m.Parcel](
            session,
            None if plan.is_direct else plan.mesh,
            lambda parcel: plan.destinations[parcel.block],
            lambda parcels: m.Deliver(plan.epoch, parcels, plan.of_keys),
            plan.shunned,
        )
        self.own = self._post.own
        self._numbers = itertools.count()
        self._relayed: dict[str, list[asyncio.Task[None]]] = {}

    async def send(self, parcels: Iterable[m.Parcel]) -> None:
        """Returns once their blocks have them."""
        plan, by_hop = self._plan, self._post.by_hop(parcels)
        relays = {
            hop: own for hop, own in by_hop.items() if self._destinations(hop, own) >= FEWEST_DESTINATIONS
        }
        sizes = {
            hop: 1 + sum(len(each.chunk) for each in own if each.chunk is not None)
            for hop, own in relays.items()
        }
        began, took_s, most_answered = now(), list[float](), asyncio.Event()

        async def until_late(hop: str, name: str) -> bool:
            await most_answered.wait()
            usual_s = took_s[-1] * max(1, sizes[hop] / statistics.median(sizes.values()))
            await asyncio.sleep(patience_s := max(LEAST_LATE_S, LATE_TIMES * usual_s - took_s[-1]))
            left = await ask(
                self._session.peers, hop, m.CountUndelivered(plan.epoch, name, plan.of_keys), patience_s
            )
            if left is not None and 2 * left <= self._destinations(hop, relays[hop]):
                await asyncio.Future()
            return True

        async def deliver(hop: str, name: str) -> bool:
            await self._session.peers.insist(
                hop, m.Deliver(plan.epoch, tuple(by_hop[hop]), plan.of_keys, name)
            )
            if hop in relays and not most_answered.is_set():
                took_s.append(now() - began)
                if len(took_s) >= int(PROMPT_SHARE * len(relays)):
                    most_answered.set()
            return False

        async def by_way_of(hop: str) -> None:
            if hop not in relays:
                await deliver(hop, "")
                return
            name = f"{self._session.host.me.id} {next(self._numbers)}"
            if await first(deliver(hop, name), until_late(hop, name)):
                self._post.shunned.add(hop)
                await self._post.send(by_hop[hop])

        await every(map(by_way_of, by_hop))

    async def pass_on(self, request: m.Deliver) -> None:
        messages = self._relayed[request.name] = []
        await self._post.pass_on(request.parcels, messages)

    def count_undelivered(self, name: str) -> int | None:
        return sum(not each.done() for each in self._relayed[name]) if name in self._relayed else None

    def _destinations(self, hop: str, parcels: Sequence[m.Parcel]) -> int:
        return len({self._plan.destinations[each.block] for each in parcels} - {hop})
