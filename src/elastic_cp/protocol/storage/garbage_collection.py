"""Learning what no job needs any longer. Each node asks the one above it, which asks once for all below."""

import asyncio

from elastic_cp.protocol.core.peers import Peers
from elastic_cp.protocol.core.ports import Unreachable
from elastic_cp.protocol.nodes.heartbeat_sender import Following
from elastic_cp.protocol.storage.messages import Retention, Sweep

TIMEOUT_S = 10.0


class Retentions:
    def __init__(self, peers: Peers, following: Following) -> None:
        self._peers, self._following = peers, following
        self._catalog = ""
        self._known: dict[str, Retention | None] = {}
        self._asking = asyncio.Lock()
        self._vouched = False
        """Whether the leader has answered since this node started. Its disk may have been restored with the
        ledger, and what the nodes above remember would then delete the restored files."""

    async def of(self, request: Sweep) -> dict[str, Retention]:
        """As of the asker's catalog or a later one."""
        following = self._following
        async with asyncio.timeout(TIMEOUT_S), self._asking:
            if self._catalog != request.catalog or request.fresh:
                self._catalog, self._known = request.catalog, {}
            if unknown := tuple(job for job in request.jobs if job not in self._known):
                if following.lease is None:
                    raise Unreachable("there is no leader")
                above = following.above
                asked = Sweep(unknown, request.catalog, above is None, request.fresh or not self._vouched)
                found = await self._peers.call(above or following.lease.leader.address, asked)
                self._known |= {job: found.get(job) for job in unknown}
                self._vouched = True
            return {job: kept for job in request.jobs if (kept := self._known[job])}
