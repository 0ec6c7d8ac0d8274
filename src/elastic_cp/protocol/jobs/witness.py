"""Reports a ledger that has gone back, so that every leader stalls until the operator consents.

The leader may have died in the same event, or have gone back too. So each of its successors remembers the
lease's revision, which only rises while the ledger is whole.
"""

import logging
import math

from elastic_cp.protocol.core.registry import Registry
from elastic_cp.protocol.core.rollback import Rollback
from elastic_cp.protocol.core.tasks import now

LOOK_EVERY_S = 5.0
A_RENEWAL = "a renewal of the lease"

log = logging.getLogger(__name__)


class Witness:
    def __init__(self, registry: Registry) -> None:
        self._registry = registry
        self._revision, self._before, self._looked_at = 0, Rollback(), math.inf

    def is_due(self) -> bool:
        """Not at once, since many nodes are successors for a moment while a cluster assembles."""
        self._looked_at = min(self._looked_at, now())
        return now() - self._looked_at >= LOOK_EVERY_S

    async def look(self) -> None:
        self._looked_at = now()
        rollback, (_, revision) = await self._registry.rollback(), await self._registry.lease()
        if revision < self._revision:
            await self.report(A_RENEWAL, self._before)
        self._revision, self._before = revision, rollback

    async def before_leading(self, revision: int) -> None:
        """The lease's `revision` may come from a member that lags, so it proves nothing by itself."""
        if revision < self._revision:
            await self.look()

    async def report(self, lost: str, before: Rollback) -> None:
        log.info("the ledger has gone back: it lacks %s", lost)
        await self._registry.update_rollback(lambda found: found.noticed(lost, before))
