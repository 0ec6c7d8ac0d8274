"""What clients ask of the leader. `job_service.py` answers the requests about jobs."""

from typing import Literal

import msgspec

from elastic_cp.errors import InputError
from elastic_cp.protocol.core import bounds
from elastic_cp.protocol.core.backups import FilesKept
from elastic_cp.protocol.core.dataset_states import DatasetState
from elastic_cp.protocol.core.ports import Member, Request
from elastic_cp.protocol.core.records import JobRecord
from elastic_cp.protocol.core.registry import Registry
from elastic_cp.protocol.core.tickets import Ticket
from elastic_cp.protocol.jobs.edits import Edit, existing

GATHER_S, HOLD_S = 0.25, 1.25
"""How long a `Look` waits for a job to end, and for one that stands still to change."""
VOUCH_S = 3.0
"""How long the leader waits for the ledger to confirm its copy. With the two above it is under 5 s."""
UNLED_RETRY_S = 10.0
"""For a client that finds the queue full, and no leader to say how fast it moves."""
NO_LEDGER = "the nodes cannot reach the ledger"


class Nudge(Request[None], frozen=True):
    """An operator's command has written to the roster."""


class NodeStatus(msgspec.Struct, frozen=True):
    member: Member
    alive: bool
    roles: tuple[str, ...] = ()
    drained: bool = False
    in_the_way: tuple[str, ...] = ("no leader answers",)
    """If it is drained: why jobs cannot yet do without its machine."""
    expected: bool = False
    """In the roster, and neither heard from nor given up since this leader began."""
    catching_up: bool = True
    """Some job's files may lack copies: since it came, perhaps with an empty disk, or for any other cause."""

    @property
    def released(self) -> bool:
        """Safe to stop, as far as the jobs go."""
        return self.drained and not self.in_the_way


class ListNodes(Request[list[NodeStatus]], frozen=True):
    pass


class Overview(msgspec.Struct, frozen=True):
    strays: tuple[str, ...]
    """Jobs whose files nodes hold, and which the ledger does not know since it went back."""
    troubles: tuple[str, ...]
    """The leader's duties that fail."""
    datasets: tuple[DatasetState, ...] | None = None
    """None until it has read the ended jobs, which may hold erased labels."""


class GetOverview(Request[Overview], frozen=True):
    pass


class WhyUnready(Request[str], frozen=True):
    """Answered with why a dataset must not be read, or ""."""

    dataset: str


class GetBackupFlaws(Request[list[str] | None], frozen=True):
    """Answered with why a backup would not be whole, and with None until that is known."""

    kept: FilesKept


class Progress(msgspec.Struct, frozen=True, kw_only=True):
    """From the coordinator's memory, for display alone."""

    epoch: int
    phase: str
    done: float | None = None
    """The finished part of the phase, where that is known."""
    exchanges: float = 0.0
    bytes_exchanged: int = 0
    controller: dict[str, float] = {}
    stragglers: tuple[str, ...] = ()
    """Node ids."""
    failure: str | None = None
    """What holds the job up. The record that the client has read may not show it yet."""
    queue_place: int | None = None
    why_waiting: str | None = None
    """In the queue, or for its nodes' cores."""
    whole_reason: str | None = None
    """With the paths that the ledger lacks. It may be of an earlier stall."""


class Admission(msgspec.Struct, frozen=True):
    outcome: Literal["accepted", "deleted", "taken", "full"]
    """A repeat may find its job deleted. An id is taken if another submission has it."""
    retry_after_s: float = 0.0

    @classmethod
    def of(cls, submitted: JobRecord, found: JobRecord) -> "Admission":
        is_same = (found.submitted_at, found.party) == (submitted.submitted_at, submitted.party)
        return cls("deleted" if found.deleted else "accepted" if is_same else "taken")


class Submit(Request[Admission], frozen=True):
    record: JobRecord
    ticket: Ticket | None = None

    async def carry_out(self, registry: Registry) -> Admission:
        (found,) = await registry.create_jobs([self.record], [self.ticket], bounds.most_unended)
        if isinstance(found, InputError):
            raise found
        return Admission.of(self.record, found) if found else Admission("full", UNLED_RETRY_S)


class Withdraw(Request[Admission], frozen=True):
    """Makes a refusal final. An earlier attempt that is still on its way creates the job first, or never."""

    record: JobRecord

    async def carry_out(self, registry: Registry) -> Admission:
        return Admission.of(self.record, await registry.bar_job(self.record.id))


class Amend(Request[JobRecord], frozen=True):
    """The edit is applied once for the token."""

    job: str
    edit: Edit
    token: str
    ticket: Ticket | None = None

    async def carry_out(self, registry: Registry) -> JobRecord:
        def change(record: JobRecord) -> JobRecord:
            return self.edit.apply(existing(self.job, record))

        return await registry.update_job(self.job, change, self.token, self.ticket)


class Delete(Request[list[str]], frozen=True):
    """Answered with those of the jobs that are deleted, now or before."""

    jobs: tuple[str, ...]
    only_ended: bool = False
    ticket: Ticket | None = None

    async def carry_out(self, registry: Registry) -> list[str]:
        return await registry.delete_jobs(self.jobs, only_ended=self.only_ended, ticket=self.ticket)


class News(msgspec.Struct, frozen=True):
    record: JobRecord | None
    """None if the client has it, or if it is not vouched for."""
    progress: Progress | None
    candidates: tuple[str, ...]
    """The addresses of a few nodes that would know the next leader."""
    is_vouched: bool = True


class Look(Request[News], frozen=True):
    """With the serial of the client's record, the answer is held back until there is news, or for HOLD_S."""

    job: str
    serial: int | None = None


class JobList(msgspec.Struct, frozen=True):
    jobs: list[tuple[JobRecord, Progress | None]]
    rest: tuple[str, ...]
    """The ids of those that did not fit."""


class ListJobs(Request[JobList], frozen=True):
    """In the order of submission."""

    unended: bool = False
    among: tuple[str, ...] = ()


class ReadKey(Request[tuple[bytes, int]], frozen=True):
    """Answered with the value that the ledger has, and its revision, which is 0 if there is none."""

    key: str
