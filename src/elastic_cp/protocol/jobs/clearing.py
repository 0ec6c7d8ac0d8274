"""The leader takes the lists that nobody needs any more out of the ledger, since they may name people."""

from collections.abc import Mapping

from msgspec.structs import replace

from elastic_cp.protocol.core import traces
from elastic_cp.protocol.core.records import HOLD_S, JobRecord
from elastic_cp.protocol.core.registry import Registry
from elastic_cp.protocol.core.tasks import now

CLEARED_AT_A_TURN = 32


class Clearing:
    def __init__(self, registry: Registry) -> None:
        self._registry, self._looked_at = registry, now()
        self._suspects: set[str] = set()
        self._erased: set[str] = set()

    async def turn(self, records: Mapping[str, JobRecord]) -> list[JobRecord]:
        """Returns the records that it has written."""
        written = []
        for job in [job for job in records.values() if traces.cleared(job) is not job][-CLEARED_AT_A_TURN:]:
            await self._registry.erase_inputs(replace(job, has_long_lists=False))
            written.append(await self._registry.update_job(job.id, traces.cleared))
            if job.has_long_lists:
                await self._registry.erase_lists(job.id, job_stays=True)
        if now() - self._looked_at >= HOLD_S:
            await self._erase_strays(records)
        return written

    async def _erase_strays(self, records: Mapping[str, JobRecord]) -> None:
        """A writer can die between a job's lists and its record. A slow one has until next time."""
        listed, self._looked_at = await self._registry.jobs_with_lists(), now()
        needed = {job.id for job in records.values() if job.has_long_lists}
        strays = listed - needed - self._erased
        for job in sorted(strays & self._suspects):
            await self._registry.erase_lists(job, job_stays=job in records and records[job].ended)
            self._erased.add(job)
        self._suspects = strays
