"""What a client does to a cluster.

Jobs are read and written through the leader. Only while no leader can speak for the ledger does the client
carry out its own request there. Operators' commands write the roster themselves, and nudge the leader.
"""

import asyncio
import contextlib
import copy
import math
import secrets
import time
from collections.abc import Callable, Collection, Mapping, Sequence
from typing import TYPE_CHECKING, Any, Never, TypeVar, cast

from msgspec.structs import replace

from elastic_cp import submissions
from elastic_cp.errors import Busy, ElasticError, InputError, Stalled
from elastic_cp.protocol.access.leader_link import LATE_S, LeaderLink, LedgerThroughLeader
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
    Event,
    Inputs,
    JobRecord,
    Roster,
    Spec,
)
from elastic_cp.protocol.core.registry import (
    JOBS_AT_ONCE,
    STALLED_AFTER_S,
    Explain,
    OnStall,
    Registry,
    encode,
    new_token,
)
from elastic_cp.protocol.core.tasks import abandon, both, every, first, first_found, now
from elastic_cp.protocol.core.tickets import Ticket
from elastic_cp.protocol.jobs import edits
from elastic_cp.protocol.jobs import messages as m
from elastic_cp.protocol.jobs.edits import existing
from elastic_cp.protocol.jobs.messages import ListNodes, NodeStatus, Nudge
from elastic_cp.protocol.nodes.heartbeats import Probe
from elastic_cp.protocol.nodes.twins import are_twins
from elastic_cp.tensor.source import InputFile

if TYPE_CHECKING:
    from elastic_cp.tensor.factor_files import EarlierRows
    from elastic_cp.tensor.sums.tables import Sums

T = TypeVar("T")

LEDGER_PATIENCE_S = 30.0
ASSEMBLY_PATIENCE_S = 60.0
ASK_TIMEOUT_S = 2.0
ALL_NODES_S = 3.5
UNLED_AFTER_S = 3.0
OVERDUE_WRITE_S = 6
NO_COORDINATOR = "no answer from the coordinator"
FEW_PROBES, PROBES_AT_ONCE = 3, 64
"""Hundreds of TLS handshakes at once would all time out, as if no node were running."""
SILENT_TURN_S, ALL_SILENT_S = 0.25, 2.5
"""While no node has answered, the next probes begin so soon, for so long. That reaches 640 machines."""
LARGEST_UPLOAD_BYTES = 1 << 30
UPLOAD_ENTRY_BYTES = 24


class Control:
    content_of: Callable[[InputFile], bytes] | None = None
    """Reads a file to upload, if it does not lie at its path."""
    ticket: Ticket | None = None
    meant: str | None = None
    """A gateway gives each call a copy with these: its ticket, and the id of what it is to change."""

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
        self.ledger_registry = Registry(ledger, LEDGER_PATIENCE_S, explain, on_stall)
        self.link = LeaderLink(network, Registry(ledger, LEDGER_PATIENCE_S), ask_kernel)
        self.registry = Registry(LedgerThroughLeader(ledger, self.link), LEDGER_PATIENCE_S, explain, on_stall)
        """Reads through the leader."""
        self.wall_clock = wall_clock
        self.on_stall = on_stall
        self._stall_timeout_s: float | None = None

    def with_stall_timeout(self, timeout_s: float) -> "Control":
        """For one submission. It raises Stalled after so long without the ledger, or a second machine."""
        patient, stalls = copy.copy(self), list[Stalled]()
        patient.registry = self.registry.with_stall_timeout(timeout_s, stalls)
        patient.ledger_registry = self.ledger_registry.with_stall_timeout(timeout_s, stalls)
        patient._stall_timeout_s = timeout_s
        return patient

    async def submit(
        self,
        spec: Spec,
        uploads: Sequence[InputFile] = (),
        warm_start: tuple[Sequence[str], Mapping[str, "EarlierRows"]] | None = None,
        earlier_sums: "Sums | None" = None,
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
        sending = bool(uploads or warm_start or label_files.JobLists.of(spec))
        job = await self._create(bare, uploading=sending)
        if sending:
            end = None
            try:
                watches = self._show_life(job), self._notice_deletion(job)
                end = await first(self._send_files(job, spec, uploads, warm_start, earlier_sums), *watches)
                await self.amend(job, end, self.ticket)
            except (ElasticError, OSError, asyncio.CancelledError) as error:
                may_run = end and not isinstance(error, InputError)
                if may_run and (self.ticket or isinstance(error, Stalled)):  # A repeat may count on it.
                    raise
                with contextlib.suppress(Stalled):  # If the ledger is away, the leader deletes it later.
                    await self.discard(job)  # Also if someone else has, since files may have come since.
                submissions.undone(job)
                raise
        return job

    async def _create(self, spec: Spec, *, uploading: bool) -> str:
        """Draws ids until one is this job's. Two of 200 in one second meet once in 800 times."""
        change, life = (spec.add or spec).change, None
        if change:
            life = self.meant or await self.dataset_life(change.dataset, may_begin=True)
        while True:
            job, at = self.draw_id()
            record = JobRecord(id=job, submitted_at=at, spec=spec, uploading=uploading, dataset_life=life)
            await self._until_the_ledger_answers()
            submissions.begun(job)
            try:
                answer = await self._admission(record.with_event(Event(at, "note", "submitted")))
            except InputError:
                submissions.undone(job)
                raise
            if answer.outcome == "accepted":
                return job
            submissions.undone(job)
            if answer.outcome == "deleted":
                raise InputError(f"job {job} was deleted")
            if answer.outcome == "full":
                raise _full(answer.retry_after_s)

    async def _admission(self, record: JobRecord) -> m.Admission:
        """A refusal speaks only for the attempt that it answers, so any others are withdrawn."""
        lease, has_others = self.link.lease, asyncio.Event()
        answer: m.Admission = await self._write(m.Submit(record, self.ticket), has_others)
        if answer.outcome == "full" and (has_others.is_set() or self.link.lease != lease):
            final: m.Admission = await self._write(m.Withdraw(record))
            return final if final.outcome == "accepted" else answer
        return answer

    def draw_id(self) -> tuple[str, float]:
        """With the time of its submission. A gateway has its own rule for this."""
        return new_job_id(at := self.wall_clock()), at

    async def _until_the_ledger_answers(self) -> None:
        """So that its outage fails a submission before the job may come to run."""
        await self.registry.entry("turn")

    async def job(self, job: str) -> JobRecord:
        return existing(job, await self.registry.job(job))

    async def inputs(self, record: JobRecord) -> Inputs | None:
        """None until the files have been listed."""
        return await self.registry.inputs(record)

    async def dataset_life(self, name: str, *, may_begin: bool = False) -> str:
        """Tells it from earlier and later datasets of its name, by the version of the last deletion."""
        record = await self.registry.dataset(name)
        life = str(record.deleted_in if record else 0)
        return life if may_begin or (record and record.exists) else f"none since {life}"

    async def restarts_of(self, job: str) -> str:
        return str((await self.job(job)).restarts)

    async def once(self) -> Ticket:
        """For a write that is tried until it is answered, and must not undo what others do meanwhile."""
        if self.ticket:
            return self.ticket
        page = int(own := secrets.token_hex(6), 16)
        return Ticket(id=own, page=page, issued=await self.ledger_registry.stub_count(page))

    @property
    def unspent(self) -> Ticket | None:
        """The call's ticket, for a write that it must allow, and that leaves it as it is."""
        return self.ticket and replace(self.ticket, spends=False)

    async def cancel(self, job: str) -> JobRecord:
        restarts = int(self.meant or await self.restarts_of(job))
        return await self.amend(job, edits.Cancel(self.wall_clock(), restarts), self.unspent)

    async def restart(self, job: str) -> JobRecord:
        restarts = int(self.meant or await self.restarts_of(job))
        record = await self.amend(job, edits.Restart(self.wall_clock(), restarts), self.unspent)
        if record.restarts == restarts:
            raise _full(m.UNLED_RETRY_S)
        return record

    async def amend(self, job: str, edit: edits.Edit, ticket: Ticket | None = None) -> JobRecord:
        record: JobRecord = await self._write(m.Amend(job, edit, new_token(), ticket))
        return record

    async def discard(self, *jobs: str) -> None:
        """Deletes jobs that the call itself has made, whatever has become of its ticket."""
        await self._write(m.Delete(jobs))

    async def delete(self, job: str, *more: str) -> None:
        """Raises InputError for ids that never named a job, once the others are deleted."""
        jobs = dict.fromkeys((job, *more))
        deleted = set(await self.delete_some(jobs))
        if unknown := [each for each in jobs if each not in deleted]:
            raise InputError(
                f"there is no job {', '.join(unknown)}" + "; the others are deleted" * bool(deleted)
            )

    async def delete_some(self, jobs: Collection[str], *, only_ended: bool = False) -> list[str]:
        """Returns those that are gone. Each node removes their files once it hears from the leader."""
        listed, deleted = list(jobs), list[str]()
        ticket = self.unspent if self.ticket and self.ticket.spends else None  # A question clears up anyway.
        for at in range(0, len(listed), JOBS_AT_ONCE):
            deleted += await self._write(m.Delete(tuple(listed[at : at + JOBS_AT_ONCE]), only_ended, ticket))
        return deleted

    async def _write(
        self, request: m.Submit | m.Withdraw | m.Amend | m.Delete, failed: asyncio.Event | None = None
    ) -> Any:
        """Both ways may run at once, and make the same transaction, which is safe to repeat.

        `failed` is set once the first attempt at the leader has failed, or is no longer the only one.
        """
        link, failed = self.link, failed or asyncio.Event()

        async def until_none_vouches() -> None:
            with contextlib.suppress(TimeoutError):
                while True:
                    async with link.timeout(UNLED_AFTER_S):
                        await link.insist(m.ReadKey("turn"))
                    await asyncio.sleep(LATE_S)

        async def until_no_node_runs() -> None:
            while await self.any_node_runs():
                await asyncio.sleep(LATE_S)

        async def until_overdue() -> None:
            """A leader may be able to read the ledger, and not to write."""
            await distance.sleep(UNLED_AFTER_S + LATE_S)
            for _ in range(OVERDUE_WRITE_S):
                if self.on_stall:
                    self.on_stall(m.NO_LEDGER)
                await asyncio.sleep(1.0)

        async def until_unled() -> None:
            await first(until_none_vouches(), until_no_node_runs(), until_overdue())

        async def without_a_leader() -> Any:
            if not link.is_unled:
                await link.until_late(failed, LATE_S / 2)
                # A ledger that is away too is noticed from now on.
                await both(until_unled(), self.ledger_registry.lease())
                link.note_unled()
            failed.set()
            return await request.carry_out(self.ledger_registry)

        return await first(link.insist(cast(Request[Any], request), failed), without_a_leader())

    async def nodes(self) -> list[NodeStatus]:
        """As the leader sees them. While there is none, each node of the roster is asked itself."""
        began = now()
        if (listed := await self.ask_leader(ListNodes())) is not None:
            return listed
        # A silent leader is waited for here a second time, and both must fit one deadline.
        probe_s = min(ASK_TIMEOUT_S, ALL_NODES_S - min(now() - began, ASK_TIMEOUT_S))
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
            now() + ALL_SILENT_S + distance.allowance_s(ALL_SILENT_S),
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
        if now() - self.link.node_heard_at < LATE_S or await self.ask_leader(Probe()) is not None:
            return True
        members = placement.spread(list((await self.registry.roster()).members.values()))
        few = (ask(self.network, member.address, Probe(), ASK_TIMEOUT_S) for member in members[:FEW_PROBES])
        return bool(await first_found(few) or await self.alive())

    async def alive(self) -> list[Member]:
        return [node.member for node in await self.nodes() if node.alive]

    async def until_assembled(self) -> None:
        """Waits out a start of the cluster, in which it would seem to have few nodes or none."""
        deadline, tell_at = now() + ASSEMBLY_PATIENCE_S, now() + STALLED_AFTER_S
        timeout_at = tell_at + (math.inf if self._stall_timeout_s is None else self._stall_timeout_s)
        while True:
            try:
                nodes = await self.ask_leader(ListNodes()) or ()
            except LedgerUnavailable:
                if now() > deadline:
                    raise
                continue
            machines = {node.member.machine for node in nodes if node.alive}
            has_enough = len(machines) > 1 or now() > timeout_at
            if (has_enough and not any(node.expected for node in nodes)) or now() > deadline:
                return
            if (
                self.on_stall
                and len(machines) < 2
                and now() > tell_at + distance.allowance_s(STALLED_AFTER_S)
            ):
                self.on_stall("waiting for a second machine" if nodes else NO_COORDINATOR)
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

        await self.registry.update_roster(change, await self.once())
        await self.ask_leader(Nudge())

    async def forget(self, name: str) -> None:
        """Removes a node or a machine that will not come back, so that nothing waits for it."""
        listed = await self.registry.roster()
        gone = _named(listed.unwiped | listed.members, name)
        if any(member.id in gone for member in await self.alive()):
            raise InputError(f"{name} is running; drain it and stop it first")
        meant = incarnations(listed, name) if self.meant is None else self.meant

        def change(roster: Roster) -> Roster:
            if incarnations(roster, name) != meant:
                raise InputError(f"{name} has started again since this was asked, so it is not forgotten")
            members = {node: member for node, member in roster.members.items() if node not in gone}
            names = {each for member in members.values() for each in (member.id, member.machine)}
            drained = tuple(other for other in roster.drained if other in names)
            unwiped = {node: member for node, member in roster.unwiped.items() if node not in gone}
            return replace(roster, members=members, drained=drained, unwiped=unwiped)

        await self.registry.update_roster(change, await self.once())
        await self.ask_leader(Nudge())

    async def _send_files(
        self,
        job: str,
        spec: Spec,
        files: Sequence[InputFile],
        warm_start: tuple[Sequence[str], Mapping[str, "EarlierRows"]] | None,
        earlier_sums: "Sums | None",
    ) -> edits.EndUpload:
        async def nodes() -> list[NodeStatus]:
            await self._until_the_ledger_answers()
            return await self.nodes()

        from elastic_cp.protocol.access.uploader import Uploader  # It imports the readers of input.

        uploader = Uploader(job, self.network, nodes, self._stall_timeout_s, self.on_stall, self.content_of)
        uploads = tuple([await uploader.send_input(job, index, file) for index, file in enumerate(files)])
        warm = await uploader.send_warm_start(job, *warm_start, earlier_sums) if warm_start else None
        own = label_files.JobLists.of(spec, uploads=files)
        lists = await uploader.send_lists(job, spec, own) if own else None
        return edits.EndUpload(uploads, warm, lists)

    async def _show_life(self, job: str) -> Never:
        while True:
            await asyncio.sleep(RENEW_HOLD_S)
            with contextlib.suppress(LedgerUnavailable):
                await self.amend(job, edits.RenewUpload())

    async def _notice_deletion(self, job: str) -> Never:
        """Each look is too brief to count as a stall, which is for the upload itself to judge."""
        while True:
            await asyncio.sleep(ASK_TIMEOUT_S)
            with contextlib.suppress(TimeoutError, LedgerUnavailable, Stalled):
                async with distance.timeout(ASK_TIMEOUT_S):
                    record = await self.registry.job(job)
                if record and record.deleted:
                    existing(job, record)

    async def ask_leader(self, request: Request[T], timeout_s: float = ASK_TIMEOUT_S) -> T | None:
        return await self.link.ask(self.ledger_registry, request, timeout_s)


def _full(retry_after_s: float) -> Busy:
    wait = f"try again in {math.ceil(retry_after_s)} s"
    return Busy(f"the cluster has as many unfinished jobs as it takes; {wait}", retry_after_s)


def incarnations(roster: Roster, name: str) -> str:
    """Tells a node or a machine from a later one of its name."""
    members = roster.unwiped | roster.members
    return " ".join(sorted(members[node].incarnation for node in _named(members, name)))


def _named(members: Mapping[str, Member], name: str) -> set[str]:
    nodes = {member.id for member in members.values() if name in (member.id, member.machine)}
    if not nodes:
        raise InputError(f"the cluster has no node or machine named {name}")
    return nodes
