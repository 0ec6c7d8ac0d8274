"""What a client learns about jobs and nodes."""

from collections.abc import Callable, Sequence
from datetime import date
from typing import TypeAlias

import msgspec

from elastic_cp.errors import ElasticError


class JobFailed(ElasticError):
    """The job failed through no fault of its input, or was cancelled."""


class Status(msgspec.Struct, frozen=True, kw_only=True):
    """A job at one moment. The fields from `phase` on are for display: they are not from the ledger."""

    job: str
    state: str
    """queued, loading, running, stalled, converged, stopped, failed or cancelled."""
    ended: bool
    reason: str | None
    bad_input: bool = False
    """Whether the job failed for its input. The reason may then quote it."""
    version: int | None
    """The latest saved."""
    loss: float | None
    fit: float | None
    epoch: int
    submitted_at: float
    ended_at: float | None = None
    name: str | None = None
    submitter: str | None = None
    priority: bool = False
    machines: tuple[str, ...] = ()
    """Those that it works on now."""
    inputs: tuple[str, ...]
    dataset: str | None = None
    """The one that it reads or changes."""
    dataset_version: int | None = None
    """The one that it reads, or has made."""
    change: str | None = None
    """`add`, `drop` or `erase`. Such a job fits nothing, so its rank, loss and method mean nothing."""
    changed: dict[str, int | bool] = {}
    """What it did, once it has."""
    rank: int
    """Of that version, or else the first to be fitted."""
    ranks: tuple[int, ...] = ()
    """All that the job fits."""
    loss_name: str
    method: str
    modes: tuple[str, ...] | None = None
    filters: tuple[str, ...] = ()
    """Each `--where` and `--leave-out`. Only `Cluster.jobs` gives labels, and only those that name nobody."""
    common_filters: tuple[int, ...] = ()
    """Among those, the ones whose labels many riders use."""
    since: date | None = None
    until: date | None = None
    """The period, as far as it was named."""
    value: str | None = None
    withheld: str | None = None
    """Why a gateway keeps its figures from tokens that see no private labels, if it does."""
    shape: tuple[int, ...] | None = None
    nnz: int | None = None
    repeats: int | None = None
    dropped_rows: int | None = None
    fit_seconds: float | None = None
    """Since it was loaded."""
    time_limit: float | None = None
    copies_on_one_host: bool = False
    killed_for_memory: tuple[str, ...] = ()
    """Nodes that the system has lately killed under this job, for lack of memory."""
    phase: str | None = None
    phase_done: float | None = None
    queue_place: int | None = None
    """From 1, once its files are listed. A small job does not wait for a large one before it."""
    exchanges: float = 0.0
    bytes_exchanged: int = 0
    stragglers: tuple[str, ...] = ()
    controller: dict[str, float] = {}

    @property
    def condition(self) -> str:
        return "done" if self.change and self.state == "converged" else self.state

    @property
    def task(self) -> str | None:
        """Of a job that fits nothing."""
        return self.change and f"dataset {self.change} {self.dataset}"


class Node(msgspec.Struct, frozen=True, kw_only=True):
    id: str
    machine: str
    zone: str | None = None
    host: str
    address: str
    pid: int
    data_dir: str
    alive: bool
    roles: tuple[str, ...]
    drained: bool
    safe_to_stop: bool
    """Drained, and needed neither by a job nor by the ledger."""
    in_the_way: tuple[str, ...] = ()
    """Why a drained node's machine is not yet safe to stop."""
    catching_up: bool = False
    """It has lately started, and copies may still be missing. No other machine should be replaced yet."""

    @property
    def condition(self) -> str:
        if not self.alive:
            return "down"
        if self.drained:
            return "safe to stop" if self.safe_to_stop else "draining"
        return "catching up" if self.catching_up else "up"


def too_few_machines(nodes: Sequence[Node]) -> list[str]:
    """The note for a cluster whose running nodes are all on one machine, so that nothing can be saved."""
    machines = {node.machine for node in nodes if node.alive}
    if len(machines) != 1:
        return []
    return [
        f"only the machine {machines.pop()} is running. Everything is saved on two machines, so fits and adds"
        " stall until `elastic-cp node` runs on a second. To work on one machine alone, use"
        " `elastic-cp cluster up`"
    ]


OnStatus: TypeAlias = Callable[[Status], None]
