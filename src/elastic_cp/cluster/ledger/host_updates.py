"""How a process learns that ledger hosts were replaced: from the ledger, and from its cluster file.

The list of replacements only grows, and each is committed to the ledger before anybody hears of it.
So a longer list is believed whoever tells it, even a member that lags or has no majority.
"""

import asyncio
import contextlib
import ssl
from typing import Protocol

from elastic_cp.cluster.ledger.etcd_ledger import EtcdLedger
from elastic_cp.cluster.ledger.gateway import rest_s
from elastic_cp.cluster.ledger.replacements import Replacement, decode
from elastic_cp.protocol.core.ports import LedgerUnavailable
from elastic_cp.protocol.core.tasks import abandon, every

ASK_EVERY_S = 5.0


class KnownHosts(Protocol):
    """As `ClusterConfig` keeps them."""

    ledger_hosts: list[str]

    def replacements_key(self) -> str: ...
    def recorded(self) -> list[tuple[Replacement, ...]]: ...
    def learn(self, replacements: tuple[Replacement, ...]) -> None: ...


class FollowingLedger(EtcdLedger):
    """Looks for replacements whenever a member fails to answer."""

    def __init__(self, config: KnownHosts, tls: ssl.SSLContext) -> None:
        super().__init__(config.ledger_hosts, tls)
        self.gateway.on_silence = self._start_looking
        self._config = config
        self._looking: asyncio.Future[None] | None = None

    async def close(self) -> None:
        self.gateway.on_silence = lambda _: None
        if self._looking:
            abandon(self._looking)
        await super().close()

    def _start_looking(self, waited_s: float) -> None:
        if self._looking is None or self._looking.done():
            self._looking = asyncio.ensure_future(self._look(waited_s))

    async def _look(self, waited_s: float) -> None:
        async def ask(member: str) -> None:
            with contextlib.suppress(LedgerUnavailable):
                self._config.learn(decode(await self.peek_at(member, self._config.replacements_key())))

        for replacements in await asyncio.to_thread(self._config.recorded):
            self._config.learn(replacements)
        await asyncio.sleep(rest_s(waited_s))
        await every(map(ask, self.gateway))
        await asyncio.sleep(ASK_EVERY_S)
