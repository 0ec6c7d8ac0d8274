"""What a client does to a cluster. State comes from the ledger and goes to it; the leader is only nudged."""

import asyncio
import contextlib
import copy
import time
from collections.abc import Callable, Mapping, Sequence
from typing import Never, TypeVar

from msgspec.structs import replace

from elastic_cp import submissions
from elastic_cp.errors import ElasticError, InputError, Stalled
from elastic_cp.protocol.access.uploader import Uploader
from elastic_cp.protocol.core import bounds, distance, label_files, placement
from elastic_cp.protocol.core.job_ids import new_job_id
from elastic_cp.protocol.core.peers import ask
from elastic_cp.protocol.core.ports import (
    AskKernel,
    Ledger,
    LedgerUnavailable,
    Member,
    Network,
    Request,
    cannot_tell,
)
from elastic_cp.protocol.core.records import (
    RENEW_HOLD_S,
    SUCCEEDED,
    Event,
    Inputs,
    JobRecord,
    Lease,
    Roster,
    Spec,
)
from elastic_cp.protocol.core.registry import STALLED_AFTER_S, Explain, OnStall, Registry, encode
from elastic_cp.protocol.core.tasks import abandon, every, first, first_found, now
from elastic_cp.protocol.jobs.messages import AwaitChange, GetProgress, ListNodes, NodeStatus, Nudge, Progress
from elastic_cp.protocol.nodes.busy_cores import Excuses, fair_timeout
from elastic_cp.protocol.nodes.heartbeats import Probe
from elastic_cp.protocol.nodes.twins import are_twins
from elastic_cp.tensor.factor_files import EarlierRows
from elastic_cp.tensor.source import InputFile
from elastic_cp.tensor.sums.tables import Sums

T = TypeVar("T")

LEDGER_PATIENCE_S = 30.0
ASSEMBLY_PATIENCE_S = 60.0
ASK_TIMEOUT_S = 2.0
PROGRESS_TIMEOUT_S = 3.5
"""No answer shows as a stall. That is due within 5 s, and a busy leader must not cause it."""
NO_COORDINATOR = "no answer from the coordinator"
LEAST_TIMEOUT_S = 0.75
"""What the leader gets, however much of the time the ledger has taken."""
SILENCE_KEPT_S = 2.0
LEASE_KEPT_S = 0.5
"""Each reading of the ledger is a commit, on machines that may be training."""
FEW_PROBES, PROBES_AT_ONCE = 3, 64
"""Hundreds of TLS handshakes at once would all time out, as if no node were running."""
SILENT_TURN_S, ALL_SILENT_S = 0.25, 2.5
"""While no node has answered, the next probes begin so soon, for so long. That reaches 640 machines."""
LARGEST_UPLOAD_BYTES = 1 << 30
UPLOAD_ENTRY_BYTES = 24


class Control:
    def __init__(
        self,
        network: Network,
        ledger: Ledger,
        wall_clock: Callable[[], float] = time.time,
        explain: Explain | None = None,
        on_stall: OnStall | None = None,
        ask_kernel: AskKernel = cannot_tell,
    ) -> None:
        self.network = network
        self.registry = Registry(ledger, LEDGER_PATIENCE_S, explain, on_stall)
        self.wall_clock = wall_clock
        self._on_stall = on_stall
        self._stall_timeout_s: float | None = None
        self._lease: tuple[Lease | None, int, float] = None, 0, 0.0
        self._silence = 0, 0.0
        """The lease's revision when its leader last gave no answer, and until when that counts."""
        self._excuses = Excuses(ask_kernel)

    def with_stall_timeout(self, timeout_s: float) -> "Control":
        """For one submission. It raises Stalled after so long without the ledger, or a second machine."""
        patient = copy.copy(self)
        patient.registry = self.registry.with_stall_timeout(timeout_s)
        patient._stall_timeout_s = timeout_s
        return patient

    async def submit(
        self,
        spec: Spec,
        uploads: Sequence[InputFile] = (),
        warm_start: tuple[Sequence[str], Mapping[str, EarlierRows]] | None = None,
        earlier_sums: Sums | None = None,
    ) -> str:
        """Returns the job's id.

        `uploads` are files of this machine to send, in place of letting the nodes list `spec.inputs`.
        `warm_start` is the names of an earlier result's modes, and its rows for those worth sending.
        """
        for file in uploads:
            if file.size > LARGEST_UPLOAD_BYTES:
                raise InputError(
                    f"{file.path}: its {file.size:,} bytes are over the 1 GiB that can be sent to the nodes; "
                    "split it, or let them read it from one of the cluster's data folders"
                )
        # Each upload also gets a checksum and its holders' names.
        given = (bare := label_files.bare_spec(spec)), uploads
        if len(encode(given)) + UPLOAD_ENTRY_BYTES * len(uploads) > bounds.SUBMITTED_BYTES:
            raise InputError(
                f"the names of {max(len(uploads), len(spec.inputs)):,} files are more than the ledger holds "
                "for a job; give fewer, larger files, or name a folder that the nodes can read"
            )
        submitted_at = self.wall_clock()
        job = new_job_id(submitted_at)
        sending = bool(uploads or warm_start or label_files.JobLists.of(spec))
        record = JobRecord(id=job, submitted_at=submitted_at, spec=bare, uploading=sending)
        await self.registry.create_job(self._noted(record, "submitted"), lambda: submissions.begun(job))
        if sending:
            complete = None
            try:
                watches = self._show_life(job), self._notice_deletion(job)
                files = self._send_files(job, spec, uploads, warm_start, earlier_sums)
                complete = await first(files, *watches)
                await self.registry.update_job(job, lambda record: complete(_existing(job, record)))
            except Stalled:
                if complete is None:  # It can never run. If the ledger is away, the leader deletes it later.
                    with contextlib.suppress(Stalled):
                        await self.delete(job)
                    submissions.undone(job)
                raise
            except (ElasticError, OSError, asyncio.CancelledError):
                try:
                    await self.delete(job)
                except InputError:  # Someone else has, and files may have reached the nodes since.
                    await self.ask_leader(Nudge(job))
                submissions.undone(job)
                raise
        with contextlib.suppress(LedgerUnavailable):  # The job is queued, so the caller must learn its id.
            await self.ask_leader(Nudge(job))
        return job

    async def job(self, job: str) -> JobRecord:
        return _existing(job, await self.registry.job(job))

    async def jobs(self) -> list[JobRecord]:
        return [record for record in await self.registry.jobs() if not record.deleted]

    async def inputs(self, record: JobRecord) -> Inputs | None:
        """None until the files have been listed."""
        return await self.registry.inputs(record)

    async def cancel(self, job: str) -> JobRecord:
        """Stops a job, keeping its saved versions. A job that has ended stays as it is."""

        def change(record: JobRecord) -> JobRecord:
            return record if record.ended else self._noted(record.given_up("cancelled", None), "cancelled")

        return await self.update(job, change)

    async def restart(self, job: str) -> JobRecord:
        """Starts a job again from its input. Its versions are given up, and their numbers not reused."""

        def change(record: JobRecord) -> JobRecord:
            if record.state in SUCCEEDED or record.uploading:
                why = "its files never arrived" if record.uploading else "it has a result"
                raise InputError(f"job {job} is not restarted, since {why}; submit a new job")
            if record.change and record.ended:  # Any uploads are gone.
                raise InputError(
                    f"job {job} is not restarted, since it changes a dataset; repeat the command"
                )
            fresh = replace(record.restarted(), restarted_after=record.version or 0)
            return self._noted(fresh, "restarted from the input")

        return await self.update(job, change)

    async def delete(self, job: str, *, only_ended: bool = False) -> None:
        """Every node removes the job's files when it next hears from the leader, however late that is."""

        def change(record: JobRecord) -> JobRecord:
            if only_ended and not record.ended:
                raise InputError(f"job {job} has been restarted")
            return record.erased()

        await self.registry.erase_inputs(await self.update(job, change))

    async def update(self, job: str, change: Callable[[JobRecord], JobRecord]) -> JobRecord:
        record = await self.registry.update_job(job, lambda record: change(_existing(job, record)))
        await self.ask_leader(Nudge(job))
        return record

    async def progress(self, job: str, timeout_s: float = PROGRESS_TIMEOUT_S) -> Progress | None:
        return await self.ask_leader(GetProgress(job), timeout_s)

    async def await_change(self, record: JobRecord, at_most_s: float) -> None:
        """A pause that ends early when the job's record is written again."""
        with contextlib.suppress(TimeoutError, LedgerUnavailable):
            async with asyncio.timeout(at_most_s):
                if not await self.ask_leader(AwaitChange(record.id, record.serial, at_most_s)):
                    await asyncio.sleep(at_most_s)

    async def nodes(self) -> list[NodeStatus]:
        """As the leader sees them. While there is none, each node of the roster is asked itself."""
        began = now()
        if (listed := await self.ask_leader(ListNodes())) is not None:
            return listed
        # A silent leader is waited for here a second time, and both must fit one deadline.
        probe_s = min(ASK_TIMEOUT_S, PROGRESS_TIMEOUT_S - min(now() - began, ASK_TIMEOUT_S))
        roster = await self.registry.roster()
        members = [roster.members[node] for node in sorted(roster.members)]
        answers = await self._probe(placement.spread(members), probe_s)

        def status(member: Member, answer: Member | None) -> NodeStatus:
            """The node may have started again since a leader last heard it."""
            if answer is None or answer.id != member.id or are_twins(answer, member):
                return NodeStatus(member, False, drained=roster.is_drained(member))
            return NodeStatus(answer, True, drained=roster.is_drained(member))

        return [status(member, answers.get(member)) for member in members]

    async def _probe(self, members: Sequence[Member], timeout_s: float) -> dict[Member, Member]:
        """Who listens at the address of each that answers."""
        turns, answers, until = (
            asyncio.Semaphore(PROBES_AT_ONCE),
            dict[Member, Member](),
            now() + ALL_SILENT_S + distance.allowance_s(),
        )

        async def hear(member: Member) -> None:
            if answer := await ask(self.network, member.address, Probe(), timeout_s):
                answers[member] = answer

        async def probe(member: Member) -> None:
            with contextlib.ExitStack() as cleanup:
                async with turns:
                    if not answers and now() > until:
                        return
                    cleanup.callback(abandon, hearing := asyncio.ensure_future(hear(member)))
                    await asyncio.wait([hearing], timeout=None if answers else SILENT_TURN_S)
                await hearing

        await every(map(probe, members))
        return answers

    async def any_node_runs(self) -> bool:
        """Asks a few first, since a handshake with every node would slow a takeover."""
        if await self.ask_leader(Probe()) is not None:
            return True
        members = placement.spread(list((await self.registry.roster()).members.values()))
        few = (ask(self.network, member.address, Probe(), ASK_TIMEOUT_S) for member in members[:FEW_PROBES])
        return bool(await first_found(few) or await self.alive())

    async def alive(self) -> list[Member]:
        return [node.member for node in await self.nodes() if node.alive]

    async def until_assembled(self) -> None:
        """Waits out a start of the cluster, in which it would seem to have few nodes or none."""
        deadline, tell_at = now() + ASSEMBLY_PATIENCE_S, now() + STALLED_AFTER_S
        while True:
            try:
                nodes = await self.ask_leader(ListNodes()) or ()
            except LedgerUnavailable:
                if now() > deadline:
                    raise
                continue
            machines = {node.member.machine for node in nodes if node.alive}
            if (len(machines) > 1 and not any(node.expected for node in nodes)) or now() > deadline:
                return
            if self._on_stall and len(machines) < 2 and now() > tell_at + distance.allowance_s():
                self._on_stall("waiting for a second machine" if nodes else NO_COORDINATOR)
                tell_at = now() + 1.0
            await asyncio.sleep(0.25)

    async def wait_for_nodes(self, count: int, timeout_s: float) -> None:
        """Until the leader has heard from this many."""
        deadline = now() + timeout_s
        while (heard := sum(node.alive for node in await self.ask_leader(ListNodes()) or ())) < count:
            if now() > deadline:
                raise ElasticError(f"only {heard} of {count} nodes joined within {timeout_s:.0f} s")
            await asyncio.sleep(0.01 + count / 4000)

    async def drain(self, name: str, *, undo: bool = False) -> None:
        """Moves work and copies off a node or a machine, or lets it have them again."""

        def change(roster: Roster) -> Roster:
            nodes = _named(roster.members, name)
            if not undo:
                return replace(roster, drained=tuple(dict.fromkeys((*roster.drained, name))))
            undone = replace(
                roster, drained=tuple(each for each in roster.drained if each not in {name, *nodes})
            )
            if name in roster.members and undone.is_drained(node := roster.members[name]):
                raise InputError(f"{name} is drained with its machine; undo the drain of {node.machine}")
            return undone

        await self.registry.update_roster(change)
        await self.ask_leader(Nudge(None))

    async def forget(self, name: str) -> None:
        """Removes a node or a machine that will not come back, so that nothing waits for it."""
        listed = await self.registry.roster()
        gone = _named(listed.unwiped | listed.members, name)
        if any(member.id in gone for member in await self.alive()):
            raise InputError(f"{name} is running; drain it and stop it first")

        def change(roster: Roster) -> Roster:
            members = {node: member for node, member in roster.members.items() if node not in gone}
            names = {each for member in members.values() for each in (member.id, member.machine)}
            drained = tuple(other for other in roster.drained if other in names)
            unwiped = {node: member for node, member in roster.unwiped.items() if node not in gone}
            return replace(roster, members=members, drained=drained, unwiped=unwiped)

        await self.registry.update_roster(change)
        await self.ask_leader(Nudge(None))

    async def _send_files(
        self,
        job: str,
        spec: Spec,
        files: Sequence[InputFile],
        warm_start: tuple[Sequence[str], Mapping[str, EarlierRows]] | None,
        earlier_sums: Sums | None,
    ) -> Callable[[JobRecord], JobRecord]:
        """Returns the change that queues the job, unless that has been cancelled meanwhile."""
        await self.ask_leader(Nudge(job))  # A node that starts from now on may have lost some of the files.
        uploader = Uploader(job, self.network, self.nodes, self._stall_timeout_s, self._on_stall)
        uploads = tuple([await uploader.send_input(job, index, file) for index, file in enumerate(files)])
        warm = await uploader.send_warm_start(job, *warm_start, earlier_sums) if warm_start else None
        own = label_files.JobLists.of(spec, uploads=files)
        lists = await uploader.send_lists(job, spec, own) if own else None

        def complete(old: JobRecord) -> JobRecord:
            new = replace(old, uploading=False, uploads=uploads, warm_start=warm, lists=lists)
            return new.given_up(old.state, old.reason) if old.ended else new

        return complete

    async def _show_life(self, job: str) -> Never:
        """The leader deletes an upload whose record stands still for HOLD_S."""
        while True:
            await asyncio.sleep(RENEW_HOLD_S)
            with contextlib.suppress(LedgerUnavailable):
                await self.update(job, lambda record: replace(record))

    async def _notice_deletion(self, job: str) -> Never:
        """Each look is too brief to count as a stall, which is for the upload itself to judge."""
        while True:
            await asyncio.sleep(ASK_TIMEOUT_S)
            with contextlib.suppress(TimeoutError, LedgerUnavailable, Stalled):
                async with distance.timeout(ASK_TIMEOUT_S):
                    record = await self.registry.job(job)
                if record and record.deleted:
                    _existing(job, record)

    async def ask_leader(self, request: Request[T], timeout_s: float = ASK_TIMEOUT_S) -> T | None:
        """One that has just been silent, and has not renewed its lease since, is not waited for again."""
        (lease, revision, read_at), due_at = self._lease, now() + timeout_s
        if lease is None or now() - read_at > LEASE_KEPT_S:
            lease, revision = await self.registry.lease()
            self._lease = lease, revision, now()
        if lease is None or (revision == self._silence[0] and now() < self._silence[1]):
            return None
        began, leader, answer, was_only_late = now(), lease.leader, None, False
        with contextlib.suppress(TimeoutError):
            async with self.timeout(max(due_at - began, LEAST_TIMEOUT_S)):
                answer = await ask(self.network, leader.address, request, None)
            was_only_late = self._excuses.hear(leader.address)
        if answer is None and now() - began >= LEAST_TIMEOUT_S and not was_only_late:
            self._silence = revision, now() + SILENCE_KEPT_S
        return answer

    @property
    def knows_a_leader(self) -> bool:
        """After `ask_leader`, false only if no node has ever led."""
        return self._lease[0] is not None

    def timeout(self, seconds: float) -> contextlib.AbstractAsyncContextManager[None]:
        """For work that needs the leader. Its wait for a core, and the client's distance, do not count."""

        def is_excused(_: float) -> bool:
            lease = self._lease[0]
            return lease is not None and self._excuses.has_one(lease.leader.address, lease.leader.pid, now())

        return fair_timeout(seconds, is_excused, distance.allowance_s)

    def _noted(self, record: JobRecord, text: str) -> JobRecord:
        return record.with_event(Event(self.wall_clock(), "note", text))


def _existing(job: str, record: JobRecord | None) -> JobRecord:
    if record is None or record.deleted:
        raise InputError(f"there is no job {job}" if record is None else f"job {job} was deleted")
    return record


def _named(members: Mapping[str, Member], name: str) -> set[str]:
    nodes = {member.id for member in members.values() if name in (member.id, member.machine)}
    if not nodes:
        raise InputError(f"the cluster has no node or machine named {name}")
    return nodes
