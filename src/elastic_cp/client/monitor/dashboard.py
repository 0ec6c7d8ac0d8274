"""What the live status page and the Prometheus metrics show."""

import asyncio
import contextlib
import functools
import math
import time
from collections.abc import Collection, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from operator import attrgetter

from msgspec.structs import replace

from elastic_cp.client.api.cluster import Cluster
from elastic_cp.client.api.machines import Machine
from elastic_cp.client.pages.html_pages import Curve, fit_curve
from elastic_cp.client.results.summary import Event, without_paths
from elastic_cp.client.status import Node, Status, too_few_machines
from elastic_cp.client.time_left import FitPace, TimeLeft
from elastic_cp.client.wording import in_natural_order
from elastic_cp.errors import ElasticError, InputError
from elastic_cp.protocol.core.dataset_states import DatasetState
from elastic_cp.protocol.core.records import SUCCEEDED, Timing

REFRESH_S = 2
ANSWER_WITHIN_S = 9.0
"""Prometheus gives a scrape up after 10 s, long before a client gives up the ledger."""
_ENDED_JOBS_SHOWN = 3
_BAD_INPUT = "bad input; `elastic-cp status JOB` says where"
"""The real reason may quote a person's label, and the token must not give access to data."""


@dataclass(frozen=True)
class Detail:
    status: Status
    curve: Curve | None
    failures: list[Event]

    @property
    def has_recovered(self) -> bool:
        goes_on = self.status.state in ("loading", "running", *SUCCEEDED) and self.status.phase != "recover"
        return bool(self.failures) and goes_on


@dataclass(frozen=True)
class Snapshot:
    time: float
    jobs: list[Status]
    details: list[Detail]
    nodes: list[Node]
    trouble: str | None
    """Why the snapshot is incomplete."""
    machines: Sequence[Machine] = ()
    datasets: Sequence[DatasetState] = ()
    seconds_left: Mapping[str, float | None] = field(default_factory=dict)
    """By job, of the step under way."""
    notes: Sequence[str] = ()
    """What needs the operator, as `status` says it."""
    deleted: Sequence[Timing] = ()
    own_estimates: Mapping[str, float | None] = field(default_factory=dict)
    """By job, the seconds left by its own pace."""
    refusals: Mapping[str, str | None] = field(default_factory=dict)
    """By job, why its input was refused. That may quote a label, so `jobs` lack it."""

    @property
    def fits_left(self) -> dict[str, float]:
        """By job, the seconds left, by the latest like it or else by its own pace, within any time limit."""
        earlier, left = [job for job in reversed(self.jobs) if job.state == "converged"], {}
        for job in (job for job in self.jobs if job.state == "running"):
            took_s = next((each.fit_seconds for each in earlier if _are_alike(job, each)), None)
            took_s = took_s or next((own.seconds for own in self.deleted[::-1] if _was_alike(job, own)), None)
            spent_s = job.fit_seconds or 0.0
            left_s = took_s - spent_s if took_s and took_s > spent_s else self.own_estimates.get(job.job)
            if left_s is not None and job.fit_seconds is not None:
                left[job.job] = min(left_s, max((job.time_limit or math.inf) - spent_s, 0.0))
        return left

    @property
    def fullest(self) -> Machine | None:
        known = (each for each in self.machines if each.disk_bytes)
        return min(known, key=lambda each: (each.disk_free_bytes or 0) / (each.disk_bytes or 1), default=None)

    @property
    def is_down(self) -> bool:
        return self.trouble is None and not any(node.alive for node in self.nodes)

    @property
    def machines_down(self) -> list[str]:
        """Those with no running node."""
        up = {node.machine for node in self.nodes if node.alive}
        return sorted({node.machine for node in self.nodes} - up, key=in_natural_order)

    @property
    def nodes_down(self) -> list[str]:
        """On the other machines."""
        whole = set(self.machines_down)
        return [node.id for node in self.nodes if not node.alive and node.machine not in whole]

    @property
    def queue(self) -> list[Status]:
        queued = [job for job in self.jobs if job.state == "queued"]
        return sorted(queued, key=lambda job: job.queue_place or len(queued))


def take_snapshot(
    cluster: Cluster, paces: dict[str, TimeLeft] | None = None, fit_paces: dict[str, FitPace] | None = None
) -> Snapshot:
    """The paces are kept from one snapshot to the next."""
    jobs, listed = list[Status](), list[Status]()
    details, nodes, machines, datasets, trouble = [], [], [], [], None
    left: dict[str, float | None] = {}
    notes: list[str] = []
    deleted: list[Timing] = []
    with ThreadPoolExecutor(5) as pool:  # Side by side, since each may wait seconds for vanished nodes.
        all_jobs, overview = pool.submit(cluster.jobs), pool.submit(cluster.overview)
        all_nodes, all_machines = pool.submit(cluster.nodes), pool.submit(cluster.machines)
        all_datasets = pool.submit(cluster.datasets)
    try:
        listed = all_jobs.result()
        submitters = {job.submitter for job in listed if job.submitter and "/" in job.submitter}
        jobs = [_without_input(job, submitters) for job in listed]
        left = _seconds_left(jobs, {} if paces is None else paces)
        ended = sorted((job for job in jobs if job.ended), key=lambda job: job.ended_at or 0)
        active = [status for status in jobs if not status.ended and status.state != "queued"]
        for status in [*active, *reversed(ended[-_ENDED_JOBS_SHOWN:])]:
            with contextlib.suppress(InputError):  # It has been deleted since it was listed.
                details.append(_detail(cluster, status))
        notes = [*too_few_machines(all_nodes.result()), *map(without_paths, overview.result()[1])]
        nodes = sorted(all_nodes.result(), key=lambda node: (node.alive, in_natural_order(node.id)))
        machines, datasets = all_machines.result(), all_datasets.result()
        deleted = cluster.timings() if any(job.state == "running" for job in jobs) else []
    except ElasticError as error:
        trouble = str(error)
    own = _own_estimates(jobs, sum(node.alive for node in nodes), {} if fit_paces is None else fit_paces)
    refusals = {job.job: job.reason for job in listed if job.bad_input}
    parts = machines, datasets, left, notes, deleted, own, refusals
    return Snapshot(time.time(), jobs, details, nodes, trouble, *parts)


def _seconds_left(jobs: Sequence[Status], paces: dict[str, TimeLeft]) -> dict[str, float | None]:
    unended, now_s = {job.job: job for job in jobs if not job.ended}, time.monotonic()
    for id in paces.keys() - unended:
        del paces[id]
    return {
        id: paces.setdefault(id, TimeLeft()).seconds((job.phase, job.state, job.epoch), job.phase_done, now_s)
        for id, job in unended.items()
    }


def _own_estimates(jobs: Sequence[Status], nodes: int, paces: dict[str, FitPace]) -> dict[str, float | None]:
    running = {job.job: job for job in jobs if job.state == "running" and not job.change}
    for id in paces.keys() - running:
        del paces[id]
    return {id: paces.setdefault(id, FitPace()).seconds(job, nodes) for id, job in running.items()}


def _are_alike(one: Status, other: Status) -> bool:
    kind = attrgetter("name", "submitter", "modes", "ranks", "loss_name", "method")
    return kind(one) == kind(other) and math.isclose(one.nnz or 0, other.nnz or 0, rel_tol=0.25)


def _was_alike(job: Status, deleted: Timing) -> bool:
    kind = len(job.modes or ()), job.ranks, job.loss_name, job.method
    is_as_large = math.isclose(job.nnz or 0, deleted.nnz, rel_tol=0.25)
    return is_as_large and kind == (deleted.modes, deleted.ranks, deleted.loss, deleted.method)


def _detail(cluster: Cluster, status: Status) -> Detail:
    job = cluster.job(status.job)
    curve = fit_curve([(saved.version, saved.seconds, saved.fit) for saved in job.versions()])
    failures = [replace(e, text=without_paths(e.text)) for e in job.logs() if e.kind == "failure"]
    return Detail(status, curve, failures)


def _without_input(job: Status, submitters: Collection[str]) -> Status:
    """A slash in a submitter's name is no path."""
    rest = functools.reduce(lambda text, name: text.replace(f" of {name}", ""), submitters, job.reason or "")
    is_only_names = job.state == "queued" and "/" not in rest
    reason = job.reason if is_only_names else job.reason and without_paths(job.reason)
    return replace(job, inputs=(), reason=_BAD_INPUT if job.bad_input else reason)


def _is_fresh(taken: asyncio.Future[Snapshot]) -> bool:
    return taken.exception() is None and 0 <= time.time() - taken.result().time < REFRESH_S / 2


class Snapshots:
    """One is shared by all viewers, so that their number does not load the ledger."""

    def __init__(self, cluster: Cluster) -> None:
        self._cluster, self._paces = cluster, (dict[str, TimeLeft](), dict[str, FitPace]())
        self._latest: asyncio.Future[Snapshot] | None = None

    async def latest(self) -> Snapshot:
        if self._latest is None or (self._latest.done() and not _is_fresh(self._latest)):
            self._latest = asyncio.ensure_future(
                asyncio.to_thread(take_snapshot, self._cluster, *self._paces)
            )
        try:
            return await asyncio.wait_for(asyncio.shield(self._latest), ANSWER_WITHIN_S)
        except TimeoutError:
            return Snapshot(time.time(), [], [], [], f"the cluster gave no answer in {ANSWER_WITHIN_S:g} s")
