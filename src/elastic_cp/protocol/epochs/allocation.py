"""Which nodes each job works on, and which jobs wait. See journal/jobs-side-by-side.md.

Large jobs run one at a time, since two would only halve each other. Small ones run beside them, on the least
busy nodes. Each kind starts in order: loaded jobs first, then the rest as `fairness.py` has it. A job with
priority gets nodes as if those without were not there.

A job gets only the nodes that pay for themselves. A *tiny* one has a single block, and borrows idle nodes for
its search. See journal/nodes-that-pay.md.
"""

import asyncio
import bisect
import math
from collections import Counter, defaultdict
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field
from operator import attrgetter

import msgspec

from elastic_cp.model.search.tournament import ENOUGH, KEPT, USUAL_RANK
from elastic_cp.protocol.core import bounds, placement
from elastic_cp.protocol.core.datasets import PREFIX
from elastic_cp.protocol.core.ports import Member, Party, Request
from elastic_cp.protocol.core.records import JobRecord, Source
from elastic_cp.protocol.core.tasks import Signal, first, now
from elastic_cp.protocol.core.zones import Topology
from elastic_cp.protocol.epochs.entrance import Entrance
from elastic_cp.protocol.epochs.fairness import PLACES_A_NODE, Ticket, Turns, are_alike, has_place
from elastic_cp.protocol.nodes.membership import SPARE_AFTER_S, Membership
from elastic_cp.tensor.layout.needs import Memory

SMALLEST_TEAM = ENOUGH[1] // ENOUGH[0]
"""With fewer searchers a search needs more generations, so nothing is gained by dividing them further."""
ROWS_PER_SMALLEST_BLOCK = 5_000
NODE_COST_ROWS = 10_000
"""One more node costs a job's coordinator about as much time as it takes to fit so many rows."""
TINY_ROWS = 250_000
"""At the usual rank. With fewer, a job spends longer on a second block's messages than on its rows."""
ROWS_A_NODE = 2_000_000
"""With fewer, a node's passes over its block take less time than its exchanges."""
OTHER_LOSSES_COST = 8
"""Of a row, over the Poisson loss's."""
STORED_ROWS_A_ROW = 4
"""A dataset's rows are neither decoded nor sent, so a fit takes about as long for this many."""
HEADROOM = 2
"""A large job leaves this many times the nodes that small ones keep busy, and at most half of all."""
MOST_SMALL_JOBS_A_NODE = PLACES_A_NODE // 2
"""Of one submitter."""
TINY_JOBS_A_NODE, TINY_S = 3, 10.0
"""More would only make each so slow that it saves its stages. One that lasts longer no longer counts."""
SERVING_AS_JOBS = 2
"""The leader, and one node of each ledger host. Ten analysts' requests take up to two thirds of its core."""
CHOSEN_LAST_BELOW = 0.8
"""Of the usual speed. Every step waits for the slowest worker."""
CROWDED_FOR_S = 30.0
"""So long after jobs ran side by side, a small one takes no more nodes than it would in company."""
LOAN_S = 10.0
LONGEST_PAUSE_S = 1.0
FIRST_IN_LINE = 6
"""So many waiting jobs ask at every change. Any other sleeps while one that asks must start before it."""
REST_S_A_JOB = 0.0002
"""Work that goes through the whole line rests so long for each job, so its share of the time is fixed."""
WORKERS_A_FAR_REPLICA_HOLDER = 3
"""So that it has about as many copies to write as any worker."""
NO_MEMORY = "waiting for memory that other jobs have"


class Loan(msgspec.Struct, frozen=True):
    workers: list[Member] | None
    """None while it must wait."""


class Borrow(Request[Loan], frozen=True):
    """Asks for a share to read these files on, as a job would, or keeps it for `seconds` more."""

    name: str
    asked_at: float
    sources: Sequence[Source]
    seconds: float = LOAN_S


@dataclass(frozen=True)
class Share:
    members: list[Member]
    """With those that only read the input or keep copies."""
    workers: list[Member]
    replica_holders: list[Member]
    """Not the mere readers, whose disks belong to other jobs."""
    fallback_nodes: list[Member] = field(default_factory=list)
    """Replica holders that every node may turn to, since its usual ones have refused a file."""

    @classmethod
    def of_all(cls, usable: list[Member]) -> "Share":
        return cls(usable, [node for node in usable if node.works], usable)

    def with_fallback_nodes(self, fallback_nodes: list[Member]) -> "Share":
        members, replica_holders = (
            sorted({*nodes, *fallback_nodes}, key=attrgetter("id"))
            for nodes in (self.members, self.replica_holders)
        )
        return Share(members, self.workers, replica_holders, fallback_nodes)


@dataclass
class Lessons:
    """What a job's epochs have shown about where its blocks fit. See `load/block_placement.py`."""

    needs: dict[int, Sequence[Memory]] = field(default_factory=dict)
    """Of each block, by the number of blocks."""
    cuts: dict[frozenset[str], int] = field(default_factory=dict)
    """The number of blocks, by the workers for which the tensor was cut."""
    failed_spills: dict[str, int] = field(default_factory=dict)
    """The nodes whose disks have refused them, each with the least that it has had free since."""
    free_bytes: dict[str, int] = field(default_factory=dict)
    epoch: int = 0
    """The latest that was learned from. `free_bytes` are those at its start, by node."""


class Listed:
    """A job's files, summed up once. Each share that any job takes asks about them many times."""

    def __init__(self, sources: Sequence[Source]) -> None:
        self.sources = sources
        self.rows = sum(source.file.rows for source in sources) if sources else math.inf
        self.places = dict.fromkeys(
            (own.upload.stored.holders if own.upload else (), tuple(own.machines or ())) for own in sources
        )
        """The distinct nodes and machines that have a file."""
        self.holders = {node for nodes, _ in self.places for node in nodes}


@dataclass
class Claim:
    """What is known of a job's needs. It outlasts the job's place in the line."""

    record: JobRecord
    sources: Sequence[Source] = ()
    expected_rows: float = math.inf
    """By its dataset's record, until it has its sources."""
    cells: float = math.inf
    """At most, if its rows are counted where they lie. It is a guess until they have been."""
    wants_all: bool = False
    """The job has stalled on a share."""
    is_spread: bool = False
    """It changes a large dataset, and so has work wherever the files lie. Slow machines still get none."""
    reads_on_slow: bool = False
    """It may have input that only slow machines can describe."""
    fallback_nodes: list[Member] = field(default_factory=list)
    share: Share | None = None
    began_at: float = -math.inf
    """When it last got a share after having none."""
    waits: bool = False
    """It has asked for a share in vain, or an earlier leader had it. Only then does it hold up small jobs."""
    memory: Mapping[str, int] = field(default_factory=dict)
    """Bytes by host, that it holds or waits for."""
    used: set[str] = field(default_factory=set)
    """The nodes of all its shares."""
    loan: bool = False
    has_asked: bool = False
    """For a share, which a job does once it has looked for its input."""
    why_queued: str | None = None
    is_asleep: bool = False
    blames: str | None = None
    """The stall that its record shows while it waits, which is another job's or the cluster's."""
    is_to_blame: str | None = None
    """While it sleeps: the one that a job ahead of it shows."""
    woken: Signal = field(default_factory=Signal)
    denied_bytes: int = 0
    """The most that it wanted on a host when it last lost its share. The next may have other hosts."""
    lessons: Lessons = field(default_factory=Lessons)
    ticket: Ticket = field(init=False)

    def __post_init__(self) -> None:
        self.ticket = Ticket(self.record.party, (self.record.turn, 0), has_started=bool(self.record.workers))
        self._listed = Listed(())

    @property
    def listed(self) -> Listed:
        if self._listed.sources is not self.sources:
            self._listed = Listed(self.sources)
        return self._listed

    @property
    def order(self) -> tuple[object, ...]:
        record = self.record
        return not self.is_under_way, record.layout is None, self.ticket.order, record.submitted_at, record.id

    @property
    def only_removes(self) -> bool:
        """A drop, an erasure, or an add of nothing new. It works where the files lie, and takes no place."""
        spec = self.record.spec
        return bool(spec and spec.change and not self.sources and (self.has_asked or not spec.inputs))

    @property
    def is_under_way(self) -> bool:
        """It is so without a share when the lead has just been handed over."""
        return self.record.state in ("loading", "running")

    @property
    def is_stalled(self) -> bool:
        return self.record.state == "stalled"

    @property
    def is_queueing(self) -> bool:
        """It has no stall of its own. A loan has no record that could show another's."""
        return not self.loan and (not self.is_stalled or self.blames is not None)

    @property
    def workers(self) -> set[str]:
        """Those that it has, or last had."""
        return {node.id for node in self.share.workers} if self.share else set(self.record.workers)

    @property
    def rows(self) -> float:
        """Until its files are listed, a job may be of any size."""
        if layout := self.record.layout:
            return layout.problem.totals.nnz + (0 if layout.grid.is_counted else layout.repeats)
        return min(self.cells, self.listed.rows if self.sources else self.expected_rows)

    @property
    def is_counted(self) -> bool:
        """It then needs no node that has its input."""
        return self.record.layout.grid.is_counted if self.record.layout else self.cells < math.inf

    @property
    def is_tiny(self) -> bool:
        return not (self.wants_all or self.is_spread) and is_tiny(self.record, self.rows)

    @property
    def nodes_by_rows(self) -> float:
        is_stored = self.record.pin or min(self.expected_rows, self.cells) < math.inf
        return self.rows / ROWS_A_NODE / (STORED_ROWS_A_ROW if is_stored else 1)


class Allocation:
    def __init__(self, members: Membership, leader: Member) -> None:
        self._members, self._leader = members, leader
        self._line: dict[str, Claim] = {}
        self._parked: dict[str, Mapping[str, int]] = {}
        """By job and host: the memory that a job has left its blocks in, without a place in the line."""
        self._freed = Signal()
        self._turns, self._entrance = Turns(), Entrance()
        self._asking: list[Claim] = []
        """The waiting jobs that are awake."""
        self._in_order = -1, list[Member]()
        """A generation of the membership, and its usable nodes by copyset."""
        self._sorting: asyncio.TimerHandle | None = None
        self._places: tuple[float, dict[str, int]] = -math.inf, {}
        """Until when they count, and the waiting jobs' places."""
        self._loan_ends: dict[str, asyncio.TimerHandle] = {}
        self._crowded_at = -math.inf
        """When a job last started beside others."""
        self.in_turn = asyncio.Lock()
        """Held while a share is written to the ledger."""

    async def enter(self, claim: Claim) -> None:
        """Joins the line. A job that has had its turn does so at once, or others would take its nodes."""
        if claim.record.id not in self._line and not claim.record.workers:
            await self._entrance.enter(claim.record.id, claim.ticket.party)
        self.join(claim)

    def join(self, claim: Claim) -> None:
        """Again when more is known of it, which may let the jobs behind it pass."""
        if claim.record.id not in self._line:
            self._turns.enter(claim.ticket, self._tickets())
        self._line[claim.record.id] = claim
        if claim.share or not self._asking or any(claim.order < each.order for each in self._asking):
            self._freed.notify()

    def leave(self, claim: Claim) -> None:
        self._line.pop(claim.record.id, None)
        self._entrance.clear(claim.record.id)
        claim.share, claim.waits, claim.why_queued, claim.memory = None, False, None, {}
        claim.is_asleep, claim.blames = False, None
        self._freed.notify()
        self._sort_soon()

    def step_aside(self, claim: Claim) -> None:
        """Leaves the line for a while. Its blocks stay on the nodes, and count until `forget_memory`."""
        record, memory = claim.record, Counter[str]()
        if record.layout:  # An earlier leader may have placed them.
            each = sum(block.kept + block.fitting for block in record.layout.memory) // max(
                1, len(claim.workers)
            )
            for node in self._members.alive():
                memory[node.host] += each * (node.id in claim.workers)
        self._parked[record.id] = claim.memory or self._parked.get(record.id, +memory)
        self.leave(claim)

    def why_slowed(self, job: str) -> str | None:
        """If it shares a worker with a job that has priority, and has none itself."""
        claim = self._line.get(job)
        if claim is None or claim.ticket.party.priority:
            return None
        urgent = (each for each in self._line.values() if each.share and each.ticket.party.priority)
        ahead = next((each for each in urgent if each.workers & claim.workers), None)
        return f"giving way to {_title(ahead)}, which has priority" if ahead else None

    def forget_memory(self, job: str) -> None:
        if self._parked.get(job) != {}:
            self._parked[job] = {}
            self._freed.notify()

    def end(self, claim: Claim) -> None:
        self._parked.pop(claim.record.id, None)
        if claim.share:
            self._turns.send_back_after(claim.ticket, self._tickets())
        self.leave(claim)

    def _tickets(self) -> list[Ticket]:
        return [each.ticket for each in self._line.values()]

    def is_in_the_way(self, job: str) -> bool:
        """Whether another job waits for memory on a host where this one has left its blocks."""
        hosts = self._parked.get(job, {}).keys()
        waiting = (each for each in self._line.values() if not each.share and hosts & each.memory.keys())
        return not all(map(self._has_room, waiting))

    def is_empty(self) -> bool:
        return not self._line

    def has_only_stalled_jobs(self) -> bool:
        """Those with a stall of their own have stepped aside."""
        return all(each.blames for each in self._line.values())

    def holds_up_others(self, job: str) -> bool:
        return bool(self._line.keys() - {job})

    def place(self, claim: Claim) -> int:
        """Among the jobs that wait, from 1, if their submitters go on taking turns."""
        until, places = self._places
        if now() < until and claim.record.id in self._line:
            return places.get(claim.record.id, len(places) + 1)
        served = self._served()
        rounds, expected = Counter[Party](), {}
        for each in sorted((self._line | {claim.record.id: claim}).values(), key=attrgetter("order")):
            if each is claim or not each.share:
                party = each.ticket.party
                expected[each.record.id] = not party.priority, rounds[party], party in served, each.order
                rounds[party] += 1
        places = {job: place for place, job in enumerate(sorted(expected, key=expected.__getitem__), 1)}
        if len(places) > 2 * FIRST_IN_LINE:
            self._places = now() + 10 * REST_S_A_JOB * len(places), places
        return places[claim.record.id]

    def stalled_holder(self, claim: Claim) -> str | None:
        """A job that this one waits for, if all that it may wait for are stalled. Sums end by themselves."""
        holders = [each for each in self._line.values() if each.share and not each.loan]
        most = self._most()
        if _is_large(claim, most):
            holders = [each for each in holders if _is_large(each, most)] or holders
        return holders[0].record.id if holders and all(each.is_stalled for each in holders) else None

    def hungriest_on(self, node: Member) -> str | None:
        """Of the jobs that have used the node, the one with the most memory on its host."""
        users = [job for job, claim in self._line.items() if node.id in claim.used]
        return max(users, key=lambda job: self._line[job].memory.get(node.host, 0), default=None)

    def sources(self, job: str) -> Sequence[Source]:
        return self._line[job].sources

    def has_stalled_on_a_share(self, job: str) -> bool:
        return self._line[job].wants_all

    def is_large(self, claim: Claim) -> bool:
        return _is_large(claim, self._most())

    def is_counted(self, job: str) -> bool:
        return self._line[job].is_counted

    def keeps_share(self, job: str, cells: float) -> bool:
        """Notes what a count has found, or infinity for none. A job that has outgrown its share loses it."""
        claim = self._line[job]
        guess, claim.cells = claim.cells, cells
        if cells > 2 * guess:
            claim.share, claim.expected_rows = None, math.inf
        self._freed.notify()
        return cells <= 2 * guess

    def lessons(self, job: str) -> Lessons:
        return self._line[job].lessons

    def passed_over(self, job: str) -> set[Member]:
        """Slow machines' workers, if the rest end sooner alone and the job has not stalled on a share."""
        members = self._members
        if not members.slow or self._line[job].wants_all:
            return set()
        workers = [node for node in members.usable() if node.works]
        slow = set(filter(members.is_slow, workers))
        pace = min((members.slow[node.machine] for node in slow), default=1.0)
        others = [node.machine for node in workers if node not in slow]
        return slow if len(set(others)) >= 2 and len(others) > pace * len(workers) else set()

    def silent(self, claim: Claim) -> set[Member]:
        """Nodes that are not given up yet, and that a new job is not to wait for, if enough others work."""
        silent = set(self._members.silent_for(SPARE_AFTER_S))
        if not silent or claim.wants_all or claim.record.state != "queued":
            return set()
        left_out = silent | self.passed_over(claim.record.id)
        others = {node.machine for node in self._members.usable() if node.works and node not in left_out}
        return silent if len(others) >= 2 else set()

    def _lagging(self, everyone: Share) -> set[str]:
        """Machines that were slower than usual in earlier jobs, if there are many to choose from."""
        usual = self._members.speeds.usual if placement.spare_count(everyone.workers) else {}
        return {machine for machine, share in usual.items() if share < CHOSEN_LAST_BELOW}

    def everyone(self, claim: Claim) -> Share:
        """For a job that has no share yet."""
        silent, passed_over = self.silent(claim), self.passed_over(claim.record.id)
        usable = [node for node in self._members.usable() if node not in silent]
        quick = Share.of_all([node for node in usable if node not in passed_over])
        return Share(usable, quick.workers, quick.members) if claim.reads_on_slow else quick

    def take(self, claim: Claim) -> Share | None:
        """The nodes for the job's next epoch, unless it must wait. It keeps those that it had."""
        claim.has_asked = True
        self._entrance.clear(claim.record.id)
        everyone = Share.of_all(self._members.usable())
        passed_over = self.passed_over(claim.record.id)
        most = len(everyone.workers) - len(passed_over)
        is_large = _is_large(claim, most)
        awake = (each for each in self._line.values() if not each.is_asleep)
        others = [each for each in awake if each is not claim and not each.only_removes]
        if has_priority := claim.ticket.party.priority:
            others = _seen_with_priority(others, most)
        if claim.loan and any((each.share or each.blames) and each.is_stalled for each in others):
            # A sum stores nothing, so it need not wait for stalled jobs, or for those that wait behind them.
            others = [each for each in others if each.loan or (each.share and not each.is_stalled)]
        large = [each for each in others if _is_large(each, most)]
        small = [each for each in others if not _is_large(each, most)]
        company, small_jobs = small if is_large else others, _jobs_by_node(small)
        ledgers = {node.host: node for node in everyone.workers if node.on_ledger_host}
        serving, taken = {node.id for node in (self._leader, *ledgers.values())}, _jobs_by_node(large)

        crowd = sum(_kept_busy(each, most, most) for each in small) if is_large else 0
        room = most - (min(most // 2, HEADROOM * crowd) if is_large else len(serving | taken.keys()))
        was_crowded = not is_large and now() - self._crowded_at < CROWDED_FOR_S
        is_crowded = (bool(company) or was_crowded) and not has_priority
        wanted = _wanted(claim, most, room if is_crowded else None)
        if claim.is_tiny and not claim.record.layout:  # Its search has `KEPT` trials at least.
            wanted = max(1, min(KEPT, (most - len(small_jobs)) // (1 + is_crowded)))

        if self._in_order[0] != self._members.generation:
            self._in_order = (
                self._members.generation,
                placement.by_copyset(everyone.members, self._members.known()),
            )
        alike = [each for each in small if are_alike(each.rows, claim.rows)]
        own = _jobs_by_node([each for each in alike if each.ticket.party == claim.ticket.party])
        full = {node for node, jobs in _jobs_by_node(alike).items() if not has_place(own[node], jobs)}
        if claim.is_tiny:
            tiny = _jobs_by_node([each for each in alike if each.is_tiny and now() - each.began_at < TINY_S])
            full.update(node for node, jobs in tiny.items() if jobs + (node in serving) >= TINY_JOBS_A_NODE)
        ranked = _ranked(claim, self._in_order[1], small_jobs, taken, serving, full, self._lagging(everyone))
        ranked.sort(key=passed_over.__contains__)
        ranked.sort(key=self.silent(claim).__contains__)
        workers = [node for node in ranked if node.works][: min(most, max(len(claim.workers), wanted))]
        if claim.share is None:
            why = _why_not_yet(claim, others, most, full & {node.id for node in workers})
            claim.why_queued = why or (None if self._has_room(claim) else NO_MEMORY)
            claim.waits = claim.why_queued is not None
            if claim.waits:
                self._sleep_if_behind(claim)
                return None
            claim.is_asleep, claim.began_at = False, now()
            self._turns.start(claim.ticket, self._tickets())
            if any(other.share for other in company) and not claim.only_removes:
                self._crowded_at = now()
            self._freed.notify()  # The next in line may fit too.
            self._sort_soon()
        claim.share = (
            everyone
            if len(workers) == len(everyone.workers)
            else _around(workers, ranked, claim, passed_over)
        )
        if fallback_nodes := list(filter(self._members.is_usable, claim.fallback_nodes)):
            claim.share = claim.share.with_fallback_nodes(fallback_nodes)
        claim.used.update(node.id for node in claim.share.members)
        return claim.share

    def hold_back(self, claim: Claim) -> None:
        """As a `take` in vain, for a job that no nodes would help."""
        claim.waits = True
        self._entrance.clear(claim.record.id)
        self._sleep_if_behind(claim)

    def lend(self, request: Borrow) -> Loan:
        """The ledger knows nothing of a loan, so it ends by itself when its client has gone."""
        record = JobRecord(id=request.name, submitted_at=request.asked_at, spec=None)
        if (claim := self._line.get(record.id)) is None:
            self._line[record.id] = claim = Claim(record, request.sources, loan=True)
            claim.ticket.arrival = self._turns.now()

        def end() -> None:
            del self._loan_ends[record.id]
            self.leave(claim)

        if record.id in self._loan_ends:
            self._loan_ends[record.id].cancel()
        self._loan_ends[record.id] = asyncio.get_running_loop().call_later(request.seconds, end)
        share = self.take(claim) if self._members.settled() else None
        return Loan(share.workers if share else None)

    async def until_worth_asking(self, claim: Claim) -> None:
        """Or until a sleeping job has a stall to show, or to take back."""
        self._sort_soon()
        if not claim.is_asleep:
            await self.until_changed()
        await claim.woken.until(lambda: not claim.is_asleep or claim.is_to_blame != claim.blames)

    def _sort_soon(self) -> None:
        if self._sorting is None:
            self._sorting = asyncio.get_running_loop().call_later(REST_S_A_JOB * len(self._line), self._sort)

    def _sort(self) -> None:
        """Says which waiting jobs sleep. If all asked, each change would cost the square of their number."""
        self._sorting, self._asking = None, []
        most, served = self._most(), self._served()
        for claim in sorted(filter(_is_waiting, self._line.values()), key=attrgetter("order")):
            self._judge(claim, self._asking, served, most)
            if not claim.is_asleep or claim.is_to_blame != claim.blames:
                claim.woken.notify()

    def _sleep_if_behind(self, claim: Claim) -> None:
        """A newcomer does not stay awake until the next `_sort`, or hundreds would be awake together."""
        self._asking = [each for each in self._asking if _is_waiting(each)]
        if all(each is not claim for each in self._asking):
            earlier = [each for each in self._asking if each.order < claim.order]
            self._judge(claim, earlier, self._served(), self._most())

    def _judge(self, claim: Claim, earlier: list[Claim], served: set[Party], most: int) -> None:
        """`earlier` are those before it in the line that ask."""
        ahead = None
        if len(earlier) >= FIRST_IN_LINE and claim.is_queueing:
            queueing = (each for each in earlier if each.is_queueing)
            ahead = next((each for each in queueing if _is_before(each, claim, served, most)), None)
        claim.is_asleep = ahead is not None
        if ahead:
            claim.why_queued, claim.is_to_blame = _whose_turn_is_first(ahead), ahead.blames
        else:
            self._asking.append(claim)

    def _most(self) -> int:
        return sum(node.works for node in self._members.usable())

    def _served(self) -> set[Party]:
        return {each.ticket.party for each in self._line.values() if each.share}

    async def until_changed(self) -> None:
        await first(self._freed.wait(LONGEST_PAUSE_S), self._members.changed.wait())

    def reserve(self, job: str, memory: Mapping[str, int]) -> bool:
        """If others hold that memory, the job loses its share, and no later job gets the memory first.

        A load begins with an estimate. That gives back nothing of what the job has waited for.
        """
        claim = self._line[job]
        if claim.record.layout is None and claim.share:
            hosts = {node.host for node in claim.share.workers}
            memory = {host: max(own, claim.denied_bytes * (host in hosts)) for host, own in memory.items()}
        is_new, claim.memory = not claim.memory, memory
        self._parked.pop(job, None)
        if not self._has_room(claim, yields=is_new):
            claim.share, claim.denied_bytes = None, max(memory.values())
        self._freed.notify()
        return claim.share is not None

    def _has_room(self, claim: Claim, *, yields: bool = True) -> bool:
        free, taken = Counter[str](), Counter[str]()
        for node in self._members.alive():
            free[node.host] += node.memory_bytes
        for job, memory in self._parked.items():
            if job != claim.record.id:
                taken.update(memory)
        for other in self._line.values():
            if (
                other.memory
                and other is not claim
                and (other.share or (yields and other.order < claim.order))
            ):
                taken.update(other.memory)
        return all(taken[host] + wanted <= free[host] for host, wanted in claim.memory.items() if taken[host])


def is_tiny(record: JobRecord, rows: float) -> bool:
    """Whether one node fits it soonest. Other losses can take fifty times as long for a row."""
    spec = record.spec
    if spec is None or record.is_changing or spec.grid or spec.owners or spec.smaller_ranks:
        return False
    return spec.settings.is_poisson and rows * max(spec.settings.rank / USUAL_RANK, 1 / 2) < TINY_ROWS


def block_count(record: JobRecord, workers: int, rows: int, *, spread_out: bool = False) -> int:
    """The number of blocks with which a job ends soonest, at one a node and with a team for each rank.

    A fit on n nodes takes `rows / n + n * NODE_COST_ROWS`, which is least at a square root. A job that is
    `spread_out`, or that fits nothing, gets every node to which it can give something to do.
    """
    spec, useful = record.spec, rows // ROWS_PER_SMALLEST_BLOCK
    if spec and not (record.is_changing or spread_out):
        if is_tiny(record, rows):
            return 1
        least = 1 / STORED_ROWS_A_ROW if spec.inputs and spec.inputs[0].startswith(PREFIX) else 1
        cost = max(least, sum(record.ranks) / USUAL_RANK) * (
            1 if spec.settings.is_poisson else OTHER_LOSSES_COST
        )
        useful = min(useful, math.ceil(max(math.sqrt(rows * cost / NODE_COST_ROWS), rows / ROWS_A_NODE)))
    teams = min(len(record.ranks), workers // SMALLEST_TEAM)
    wanted = max(teams * SMALLEST_TEAM if teams > 1 else 4, useful)
    return min(workers, wanted, bounds.most_blocks(len(record.ranks)))


def _is_waiting(claim: Claim) -> bool:
    return claim.waits and not claim.share


def _jobs_by_node(claims: Sequence[Claim]) -> Counter[str]:
    return Counter(node for claim in claims if claim.share for node in claim.workers)


def _seen_with_priority(others: list[Claim], most: int) -> list[Claim]:
    """Jobs with priority, and those that they have passed too often and that nothing else holds up."""
    running = {_is_large(each, most) for each in others if each.share and not each.ticket.party.priority}
    return [
        each
        for each in others
        if each.ticket.party.priority or (each.ticket.is_urgent and _is_large(each, most) not in running)
    ]


def _why_not_yet(claim: Claim, others: list[Claim], most: int, full: set[str]) -> str | None:
    """`full` are those of the job's nodes that have no place for it."""
    if claim.only_removes:
        return None
    party = claim.ticket.party
    if _is_large(claim, most):
        rivals = [each for each in others if _is_large(each, most)]
        if running := next((each for each in rivals if each.share), None):
            return f"waiting for {_title(running)} to end, since large jobs run one at a time"
    else:
        others = [each for each in others if are_alike(each.rows, claim.rows)]
        small = [each for each in others if each.share and not _is_large(each, most)]
        if full:
            there = [each.ticket.party for each in small if each.workers & full]
            return (
                f"waiting for one of {len(there)} jobs to end, {there.count(party)} of them its submitter's"
            )
        # A submitter who is being served holds up nobody else. A job of unknown size may be small.
        served = {each.ticket.party for each in small} - {party}
        rivals = [
            each
            for each in others
            if each.waits
            and each.ticket.party not in served
            and (each.rows == math.inf or not _is_large(each, most))
        ]
    ahead = min((each for each in rivals if not each.share), key=attrgetter("order"), default=claim)
    return _whose_turn_is_first(ahead) if ahead.order < claim.order else None


def _is_before(ahead: Claim, claim: Claim, served: set[Party], most: int) -> bool:
    """Whether `_why_not_yet` is sure to hold a job back for a waiting one that is earlier in the line."""
    party, is_large = ahead.ticket.party, _is_large(claim, most)
    if claim.ticket.party.priority > party.priority or _is_large(ahead, most) != is_large:
        return False
    return is_large or (
        (party == claim.ticket.party or party not in served) and are_alike(ahead.rows, claim.rows)
    )


def _whose_turn_is_first(ahead: Claim) -> str:
    return f"waiting for {_title(ahead)} to start, whose turn is first"


def _title(claim: Claim) -> str:
    if claim.loan:
        return "a sum over an input"
    submitter = claim.ticket.party.submitter
    return f"job {claim.record.id}" + (f" of {submitter}" if submitter else "")


def _ranked(
    claim: Claim,
    nodes: list[Member],
    small: Counter[str],
    large: Counter[str],
    serving: set[str],
    full: set[str],
    lagging: set[str],
) -> list[Member]:
    """Small jobs crowd the other nodes before they share one with a large job, and slow all of it."""
    had, holders = claim.workers, claim.listed.holders

    def busyness(node: str, machine: str) -> tuple[int, ...]:
        is_crowded, jobs = (
            small[node] >= MOST_SMALL_JOBS_A_NODE,
            small[node] + SERVING_AS_JOBS * (node in serving),
        )
        return (
            node not in had,
            node in full,
            is_crowded,
            large[node],
            jobs,
            node in serving,
            machine in lagging,
            node not in holders,
        )

    return sorted(nodes, key=lambda node: busyness(node.id, node.machine))


def _is_large(claim: Claim, most: int) -> bool:
    return not claim.only_removes and claim.nodes_by_rows > max(SMALLEST_TEAM, most / 2)


def _wanted(claim: Claim, most: int, room: int | None) -> int:
    """Alone, with no limit to its room, as many workers as make the job any faster."""
    record, spec = claim.record, claim.record.spec
    if (
        claim.wants_all
        or claim.is_spread
        or claim.rows == math.inf
        or (room is None and _is_large(claim, most))
    ):
        return most
    if record.layout:
        return record.layout.grid.blocks * record.layout.grid.threads
    useful = (
        block_count(claim.record, most, int(claim.rows)) if room is None else _kept_busy(claim, most, room)
    )
    return max(useful, math.prod(spec.grid or ()), spec.owners or 0) if spec else useful


def _kept_busy(claim: Claim, most: int, room: int) -> int:
    """By its rows, or by searches that are to end in their fewest generations."""
    searchers = len(claim.record.ranks) * math.ceil(ENOUGH[1] / ENOUGH[0])
    by_rows = math.ceil(claim.nodes_by_rows)
    busy = min(by_rows, room) if _is_large(claim, most) else max(by_rows, min(searchers, room))
    return min(block_count(claim.record, most, int(claim.rows)), max(SMALLEST_TEAM, busy))


def _around(workers: list[Member], ranked: Sequence[Member], claim: Claim, slow: set[Member]) -> Share:
    """Adds machines enough to spread three copies, and a reader for each file that only some nodes have."""
    replica_holders = set(workers)
    for place in (attrgetter("machine"), attrgetter("host")):
        places = set(map(place, replica_holders))
        for node in ranked:
            if len(places) < 3 and place(node) not in places:
                places.add(place(node))
                replica_holders.add(node)
    if not (topology := Topology(ranked)).are_spread(replica_holders):
        # Workers in the middle of the names may need an idle node on each side, to spare a busy one.
        enough = bisect.bisect(
            range(len(ranked)),
            False,
            key=lambda at: topology.are_spread([*replica_holders, *ranked[: at + 1]]),
        )
        if not topology.are_spread([*replica_holders, ranked[enough]]):
            replica_holders.add(ranked[enough])
        far = [node for node in ranked if topology.are_spread([*replica_holders, node])]
        replica_holders.update(far[: max(1, len(workers) // WORKERS_A_FAR_REPLICA_HOLDER)])
    members = set(replica_holders)
    by_id, by_machine = {node.id: at for at, node in enumerate(ranked)}, defaultdict(list)
    for at, node in enumerate(ranked):
        by_machine[node.machine].append(at)
    for holders, machines in () if claim.is_counted else claim.listed.places:
        ranks = {by_id[node] for node in holders if node in by_id}.union(
            *(by_machine[own] for own in machines)
        )
        able = [ranked[at] for at in sorted(ranks)]
        if slow.issuperset(able):
            members.update(able)
        elif members.isdisjoint(able):
            members.update(able[:1])
    return Share(*(sorted(nodes, key=attrgetter("id")) for nodes in (members, workers, replica_holders)))
