"""Whose turn it is to use the cluster. One job loads or trains at a time."""

from elastic_cp.protocol.core.records import JobRecord
from elastic_cp.protocol.core.tasks import Signal


class Turns:
    """Jobs that are loaded go first, then the rest in the order of submission."""

    def __init__(self) -> None:
        self._line: dict[str, tuple[bool, float, str]] = {}
        self._holder: str | None = None
        self._left = Signal()

    @property
    def holder(self) -> str | None:
        return self._holder

    def join(self, record: JobRecord) -> None:
        self._line[record.id] = (record.layout is None, record.submitted_at, record.id)

    def leave(self, job: str) -> None:
        self._line.pop(job, None)
        if self._holder == job:
            self._holder = None
        self._left.notify()

    def is_empty(self) -> bool:
        return not self._line

    def holds_up_others(self, job: str) -> bool:
        return bool(self._line.keys() - {job})

    def take(self, job: str) -> bool:
        """Whether the job has the turn. It keeps it until it leaves."""
        if self._holder is None and self._line[job] == min(self._line.values()):
            self._holder = job
        return self._holder == job

    async def wait(self, job: str) -> None:
        await self._left.until(lambda: job in self._line and self.take(job))
