"""Reports a ledger that has gone back, so that every leader stalls until the operator consents.

The leader may have died in the same event, or have gone back too. So each of its successors remembers the
lease's revision, which only rises while the ledger is whole. In case no node runs throughout, they and the
leader also keep it on their disks. Later renewals make up for lost revisions, so each new leader records
which lease it has replaced, and a witness that comes late compares its own with that.
"""

import contextlib
import logging
import math

import msgspec

from elastic_cp.protocol.core import loss_consent
from elastic_cp.protocol.core.ports import Bookmark
from elastic_cp.protocol.core.records import Lease
from elastic_cp.protocol.core.registry import Registry
from elastic_cp.protocol.core.rollback import Rollback, Sight
from elastic_cp.protocol.core.tasks import now

LOOK_EVERY_S = 5.0
SAVE_EVERY_S = 2.0
A_RENEWAL = "a renewal of the lease"

log = logging.getLogger(__name__)


class Witness:
    def __init__(self, registry: Registry, bookmark: Bookmark | None = None) -> None:
        self._registry, self._bookmark = registry, bookmark or Bookmark()
        self._seen, self._before, self._looked_at = Sight(), Rollback(), math.inf
        with contextlib.suppress(msgspec.DecodeError):
            self._seen, self._before = msgspec.json.decode(
                self._bookmark.at_start, type=tuple[Sight, Rollback]
            )
        self._is_from_disk, self._saved_at = bool(self._seen.revision), -math.inf

    def is_due(self) -> bool:
        """Not at once, since many nodes are successors for a moment while a cluster assembles."""
        self._looked_at = min(self._looked_at, now())
        return now() - self._looked_at >= LOOK_EVERY_S

    async def look(self) -> None:
        self._looked_at = now()
        rollback, found = await self._registry.rollback(), await self._registry.lease()
        if not _sight(*found).follows(self._seen) or rollback.lacks(self._seen):
            await self.report(A_RENEWAL, self._before)
        self._seen, self._before = _sight(*found), rollback
        self._is_from_disk = False
        self.remember(*found, rollback)

    def remember(self, lease: Lease | None, revision: int, rollback: Rollback) -> None:
        if now() - self._saved_at >= SAVE_EVERY_S:
            self._saved_at = now()
            self._bookmark.save(
                msgspec.json.encode((_sight(lease, revision), Rollback(consents=rollback.consents)))
            )

    async def compare_with_disk(self) -> None:
        """At the node's first sight of the lease."""
        if self._is_from_disk:
            await self.look()

    async def note_term(self, term: int, replaced: Lease | None, revision: int) -> None:
        await self._registry.update_rollback(lambda old: old.with_term(term, _sight(replaced, revision)))

    async def before_leading(self, revision: int) -> None:
        """The lease's `revision` may come from a member that lags, so it proves nothing by itself."""
        if revision < self._seen.revision:
            await self.look()

    async def report(self, lost: str, before: Rollback) -> None:
        log.info("the ledger has gone back: it lacks %s", lost)
        await loss_consent.note_loss(self._registry, lost, before)


def _sight(lease: Lease | None, revision: int) -> Sight:
    return Sight(revision, lease.term, lease.leader.incarnation) if lease else Sight(revision)
