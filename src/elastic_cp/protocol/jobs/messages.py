"""What clients ask of the leader."""

import msgspec

from elastic_cp.protocol.core.backups import FilesKept
from elastic_cp.protocol.core.dataset_states import DatasetState
from elastic_cp.protocol.core.ports import Member, Request


class Nudge(Request[None], frozen=True):
    """A client has written to the ledger: to a job's record, or else to the roster."""

    job: str | None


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
    unended: tuple[str, ...]
    """Jobs, oldest first."""
    strays: tuple[str, ...]
    """Jobs whose files nodes hold, and which the ledger does not know since it went back."""
    troubles: tuple[str, ...]
    """The leader's duties that fail."""
    datasets: tuple[DatasetState, ...] = ()


class GetOverview(Request[Overview], frozen=True):
    """Spares a client the reading of every job that has ever run."""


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


class AwaitChange(Request[bool], frozen=True):
    """Answered after a later write to the job's record, and at once if that ends it. False if none came."""

    job: str
    serial: int
    at_most_s: float


class GetProgress(Request[Progress | None], frozen=True):
    job: str
