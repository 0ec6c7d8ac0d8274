"""A node's removal of what no job needs any longer.

Each node asks the one above it, which asks once for all below. As a rule it asks only what has changed.
"""

import asyncio
import logging
from collections.abc import Awaitable, Callable, Collection, Mapping

from elastic_cp.protocol.core.peers import Peers
from elastic_cp.protocol.core.ports import Disk, Refused, Unreachable
from elastic_cp.protocol.core.tasks import now
from elastic_cp.protocol.nodes.heartbeat_sender import Following
from elastic_cp.protocol.storage.messages import Retention, Sweep, SweepNews
from elastic_cp.protocol.storage.store import Store

TIMEOUT_S = 10.0
SWEEP_EVERY_S, SWEEP_S_A_JOB = 60.0, 0.02
"""A sweep of all jobs catches files that came late. It is as rare as keeps its share of the time the same."""

log = logging.getLogger(__name__)


class Retentions:
    def __init__(self, peers: Peers, following: Following) -> None:
        self._peers, self._following = peers, following
        self._catalog = ""
        self._known: dict[str, Retention | None] = {}
        self._news: dict[str, dict[str, Retention] | None] = {}
        self._asking = asyncio.Lock()
        self._vouched = False
        """Whether the leader has answered since this node started. Its disk may have been restored with the
        ledger, and what the nodes above remember would then delete the restored files."""

    async def of(self, request: Sweep) -> dict[str, Retention]:
        """As of the asker's catalog or a later one."""
        async with asyncio.timeout(TIMEOUT_S), self._asking:
            self._begin(request.catalog, afresh=request.fresh)
            if unknown := tuple(job for job in request.jobs if job not in self._known):
                address, is_leader = self._above()
                asked = Sweep(unknown, request.catalog, is_leader, request.fresh or not self._vouched)
                found = await self._peers.call(address, asked)
                self._known |= {job: found.get(job) for job in unknown}
                self._vouched = True
            return {job: kept for job in request.jobs if (kept := self._known[job])}

    async def changed(self, request: SweepNews) -> dict[str, Retention] | None:
        async with asyncio.timeout(TIMEOUT_S), self._asking:
            self._begin(request.catalog)
            if request.since not in self._news:
                address, is_leader = self._above()
                asked = SweepNews(request.since, request.catalog, is_leader)
                self._news[request.since] = await self._peers.call(address, asked)
            return self._news[request.since]

    async def pass_on(self, request: Sweep | SweepNews) -> dict[str, Retention] | None:
        try:
            return await (self.of(request) if isinstance(request, Sweep) else self.changed(request))
        except (Unreachable, TimeoutError) as error:
            raise Refused("missing", str(error)) from None

    def _begin(self, catalog: str, *, afresh: bool = False) -> None:
        if self._catalog != catalog or afresh:
            self._catalog, self._known, self._news = catalog, {}, {}

    def _above(self) -> tuple[str, bool]:
        """The address, and whether it is the leader's."""
        following = self._following
        if following.lease is None:
            raise Unreachable("there is no leader")
        return following.above or following.lease.leader.address, following.above is None


class Sweeper:
    def __init__(
        self,
        disk: Disk,
        store: Store,
        retentions: Retentions,
        following: Following,
        in_memory: Collection[str],
        let_go: Callable[[Mapping[str, Retention]], None],
    ) -> None:
        """`in_memory` are the jobs of which the node has an epoch, and `let_go` ends those that are over."""
        self._disk, self._store, self._retentions, self._following = disk, store, retentions, following
        self._in_memory, self._let_go = in_memory, let_go
        self._unswept: set[str] = set()
        self._jobs = 0

    async def run(self, after_each: Callable[[], Awaitable[None]]) -> None:
        following, swept, due_at = self._following, None, now() + SWEEP_EVERY_S
        while True:
            if swept == following.pulse.catalog:
                await following.catalog_changed.wait(max(0.0, due_at - now()))
            catalog, news = following.pulse.catalog, None
            try:
                if swept and now() < due_at:
                    news = await self._retentions.changed(SweepNews(swept, catalog))
                if news is None:
                    news = await self._of_all_jobs(catalog)
                    due_at = now() + max(SWEEP_EVERY_S, SWEEP_S_A_JOB * self._jobs)
                elif unasked := tuple(sorted(self._unswept - news.keys())):
                    news = news | await self._retentions.of(Sweep(unasked, catalog))
                await self._sweep(news)
                swept = catalog
                await after_each()
            except (Refused, Unreachable, TimeoutError, OSError) as error:
                log.debug("could not sweep: %s", error)
                swept = None
                await asyncio.sleep(1)

    async def _of_all_jobs(self, catalog: str) -> dict[str, Retention]:
        try:
            stored = await self._disk.list("")
        except OSError:  # A node with a failed disk goes on working, so its memory must still be freed.
            stored = []
        jobs = tuple(sorted({*self._in_memory, *stored}))
        self._jobs, self._unswept = len(jobs), self._unswept.intersection(jobs)
        return await self._retentions.of(Sweep(jobs, catalog)) if jobs else {}

    async def _sweep(self, retentions: Mapping[str, Retention]) -> None:
        self._let_go(retentions)
        for job, retention in retentions.items():
            try:
                await self._store.sweep(job, retention)
            except OSError as error:  # It is tried again with the next sweep, and holds up no other job.
                if job not in self._unswept:
                    log.info("files of job %s cannot be removed: %s", job, error)
                self._unswept.add(job)
            else:
                self._unswept.discard(job)
