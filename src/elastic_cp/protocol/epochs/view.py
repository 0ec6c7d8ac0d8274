"""What the coordinator's parts share during one epoch: its nodes, and its writer for the job's record."""

import asyncio
import contextlib
import dataclasses
import functools
import itertools
import logging
import math
from collections import defaultdict
from collections.abc import Awaitable, Callable, Collection, Iterable, Iterator, Mapping, Sequence, Sized
from dataclasses import dataclass, field
from typing import Any, TypeVar

from msgspec.structs import replace

from elastic_cp.errors import InputError
from elastic_cp.model.block import Array
from elastic_cp.protocol.core import label_files, placement, stored_format, tree
from elastic_cp.protocol.core.bare_paths import bare_text
from elastic_cp.protocol.core.label_files import JobLists
from elastic_cp.protocol.core.mesh import arrange
from elastic_cp.protocol.core.numerics import Numerics
from elastic_cp.protocol.core.peers import Peers, ask
from elastic_cp.protocol.core.ports import Epoch, Host, Member, Refused, Request, Unreachable
from elastic_cp.protocol.core.records import Event, Found, JobRecord, Phase, Spec, State
from elastic_cp.protocol.core.refusals import encodable
from elastic_cp.protocol.core.registry import STALLED_AFTER_S, DatasetChange, Registry, follows, new_token
from elastic_cp.protocol.core.stored import Folder, Stored
from elastic_cp.protocol.core.tasks import Signal, beside, both, every, now
from elastic_cp.protocol.core.timeline import span
from elastic_cp.protocol.core.tree_calls import Downward, Forwarder
from elastic_cp.protocol.core.watched_disk import DiskWait, GetDiskWait
from elastic_cp.protocol.core.wording import some as some
from elastic_cp.protocol.core.zones import Topology, only_zone
from elastic_cp.protocol.epochs import fallbacks
from elastic_cp.protocol.epochs import messages as m
from elastic_cp.protocol.epochs.allocation import Allocation, Claim, Share
from elastic_cp.protocol.epochs.deferral import Deferral
from elastic_cp.protocol.epochs.uncommitted import Uncommitted
from elastic_cp.protocol.nodes.heartbeats import Probe
from elastic_cp.protocol.nodes.membership import Membership
from elastic_cp.protocol.storage import small_files
from elastic_cp.protocol.storage.inventory import Inventory, folders_of
from elastic_cp.protocol.storage.last_copies import LastCopies
from elastic_cp.protocol.storage.messages import ListFolders, ReplicaHolder
from elastic_cp.tensor.layout.grid import Sharding
from elastic_cp.tensor.repeats.whole_rows import RowSample

T = TypeVar("T")

FEW_ITEMS = 64
REPEATED_ANSWER_S = 1.0
SILENT_DISK_S = 2.5
"""A job that waits for such a disk then shows a stall."""

MOST_FRUITLESS_EPOCHS = 10
"""Without a new version. A job that has had so many lets others by."""

QUEUE_PHASE = "queue"
"""Time spent in it is not the job's."""

TOO_FEW_MACHINES = "a job needs nodes on two machines, and {} can be used"
_ZONES = "zones: "
_SPREAD = f"{_ZONES}files are saved in two again"

OBSTACLE, SILENT_LEDGER = "obstacle", "silent ledger"
"""What can stall a job within an epoch."""

log = logging.getLogger(__name__)


class Stall(Exception):
    """The job cannot go on with the nodes that are alive and the files they hold. The message says why."""

    def __init__(self, reason: str, *, quote: str | None = None) -> None:
        super().__init__(reason)
        self.quote = quote
        """The whole reason, if that may quote the input."""


class Hindrance(Stall):
    """A stall that may end unseen, as when a disk is emptied. Only trying again will show."""

    def __init__(self, reason: str, sign: Callable[[], Awaitable[None]] | None = None) -> None:
        super().__init__(reason)
        self.sign = sign
        """Returns when there is cause to try again early."""


class NoRoom(Hindrance):
    """The disks are large enough for the job, but too full."""


class TooLarge(InputError):
    """A refusal that has only sizes. The ledger takes it as it is, since the disks may be full."""


class Recover(Exception):
    """The epoch must end, and the next can begin at once. The message says why."""


class Superseded(Exception):
    """The job was cancelled, restarted or taken over."""


@dataclass(frozen=True)
class Cluster:
    """What the leader lends to each job's coordinator."""

    host: Host
    registry: Registry
    peers: Peers
    forwarder: Forwarder
    members: Membership
    numerics: Numerics
    term: int
    learn: Callable[[JobRecord], None]
    allocation: Allocation
    holds_back: Callable[[str], bool]
    is_ready_for: Callable[[str], Awaitable[bool]]
    """Both take a job, as in `jobs/erasing_again.py`."""
    strays: Callable[[], list[str]]
    """The jobs and datasets of which only the disks know."""
    unended: Mapping[str, JobRecord]
    """As the leader last knew them."""
    last_copies: LastCopies = field(default_factory=LastCopies)
    counting_until: dict[str, float] = field(default_factory=dict)
    """By node, when it should have counted the cells that jobs have asked of it."""


@dataclass
class Blind:
    """What a job has learned of machines that do not see their input files. It outlasts an epoch."""

    machines: dict[str, set[str]] = field(default_factory=dict)
    """By file."""
    faults: dict[str, str] = field(default_factory=dict)
    """By machine: the error of its disk or mount. It then reads only what no sound machine can."""
    false_alarms: int = 0
    hung: dict[str, set[str]] = field(default_factory=dict)
    """By machine: the job's files and patterns whose reads hang there."""
    lagging: set[str] = field(default_factory=set)
    """Machines whose reads have held up a shuffle. They then read only what no other can."""


class JobWriter:
    """Writes a job's record for as long as the epoch stands, and books the time that passes by phase."""

    def __init__(self, cluster: Cluster, claim: Claim) -> None:
        self._claim = claim
        self.phase = "recover" if self.record.layout else "list"
        self.done: float | None = None
        self.lists: dict[str, JobLists] = {}
        """By folder, those that have been read or saved."""
        self.row_samples: dict[tuple[int, int], dict[int, RowSample]] = {}
        """Those of a check for repeats that an epoch's end has interrupted, by reading and request."""
        self.uncommitted: Uncommitted | None = None
        self.whole_reason: str | None = None
        """The latest that had paths which the record lacks. `status` shows it while it holds."""
        self.hiding: Callable[[str], str] = str
        """Takes a dataset's erased labels out of a refusal's paths."""
        self._cluster = cluster
        self._writing = asyncio.Lock()
        self._undecided = False
        """A write was cancelled on its way, so the ledger may be ahead of `record`."""
        self.deferral = Deferral()
        self._unbooked: dict[str, float] = defaultdict(float)
        self._booked_at, self._is_idle = now(), False
        self._holdups, self._held_up_s = set[str](), 0.0
        self._unwritten: list[Phase] = []
        self._booked_until = cluster.host.wall_clock()

    @property
    def record(self) -> JobRecord:
        return self._claim.record

    @property
    def whole_record(self) -> JobRecord:
        """With its lists, once `job_lists.load` has read them."""
        record = self.record
        return self.lists[record.lists.path].put_in(record) if record.lists else record

    def take_fallback_node(self, nodes: list[Member]) -> None:
        self._claim.fallback_nodes = nodes

    def enter(self, phase: str) -> None:
        self._book()
        if phase != self.phase:
            log.info("job %s, epoch %d: %s", self.record.id, self.record.epoch, phase)
        self.phase, self.done = phase, None

    @contextlib.contextmanager
    def idle(self) -> Iterator[None]:
        """Time in which no node works for the job, which counts for no phase and against no limit."""
        self._book()
        self._is_idle = True
        try:
            yield
        finally:
            self._book()
            self._is_idle = False

    def note_holdup(self, cause: str, *, lasts: bool) -> None:
        """A stall within an epoch. Its time counts as little as idle time does."""
        if lasts != (cause in self._holdups):
            self._book()
            self._holdups ^= {cause}

    def held_up_s(self) -> float:
        """How long such stalls have lasted under this leader."""
        return self._held_up_s + (now() - self._booked_at if self._holdups and not self._is_idle else 0.0)

    @contextlib.contextmanager
    def _waiting_for_the_ledger(self) -> Iterator[None]:
        note = functools.partial(self.note_holdup, SILENT_LEDGER)
        timer = asyncio.get_running_loop().call_later(STALLED_AFTER_S, lambda: note(lasts=True))
        try:
            yield
        finally:
            timer.cancel()
            note(lasts=False)

    def seconds(self) -> float:
        """How long the job has been worked on."""
        return sum(self.record.seconds.values()) + sum(self._pending().values())

    async def defer(self, change: Callable[[JobRecord], JobRecord]) -> None:
        """Changes `record` now, and the ledger with the next write. A new leader may never learn of it."""
        async with self._writing:
            self._claim.record = self.deferral.add(self.record, change)

    async def write_soon(self, change: Callable[[JobRecord], JobRecord]) -> None:
        """For a change whose loss costs only the work since the last write."""
        await (self.defer if self.deferral.lasts else self.write)(change)

    async def write(
        self, change: Callable[[JobRecord], JobRecord], dataset: DatasetChange | None = None
    ) -> None:
        """A `dataset` changes in the same transaction."""
        async with self._writing:
            self._book()
            mine, seconds, phases = self.record, self._pending(), self._unwritten
            self._unbooked.clear()
            self._unwritten, ends, token = [], False, new_token()

            def fenced(record: JobRecord) -> JobRecord:
                nonlocal ends
                if record.epoch != mine.epoch or record.ended or record.term > self._cluster.term:
                    raise Superseded
                if not follows(record, mine):  # The ledger has gone back, and the leader has yet to notice.
                    raise Superseded
                record = functools.reduce(JobRecord.with_phase, phases, self.deferral.applied(record, token))
                record = change(self._with_time(record, seconds))
                ends = record.ended
                return record

            self._undecided = True
            with span("write to the ledger"), self._waiting_for_the_ledger():
                written = await self._cluster.registry.update_job(mine.id, fenced, token, dataset=dataset)
            # A write that landed unanswered is read back later, by when another may have followed it.
            taken_over = (written.term, written.run) != (self._cluster.term, mine.run)
            if (
                written.deleted
                or (written.ended and not ends)
                or (taken_over and written.epoch != mine.epoch)
            ):
                raise Superseded
            self._claim.record, self._undecided = written, False
            deferred = self.deferral.clear()
        for event in written.events:
            if event not in mine.events or event in deferred:
                log.info("job %s, epoch %d: %s", written.id, written.epoch, event.text)
        self._cluster.learn(written)

    async def set_state(self, state: State, reason: str | None = None, quote: str | None = None) -> None:
        """`quote` is the whole reason, if that may quote the input."""
        reason = reason and self.bare_reason(reason)
        async with self._writing:
            is_so = not self._undecided and (self.record.state, self.record.reason) == (state, reason)
        if is_so:
            return await self.write(lambda record: record) if self.deferral.is_overdue else None
        text, failure = f"{state}: {reason}" if reason else state, reason is not None
        note = functools.partial(self.noted, text=text, failure=failure)
        noting = await self.quoting([(text, f"{state}: {quote}")], failure=failure) if quote else note
        is_routine = (self.record.state, state) == ("loading", "running") and not self._undecided
        write = self.write_soon if is_routine else self.write
        await write(lambda record: noting(replace(record, state=state, reason=reason)))

    def bare_reason(self, reason: str) -> str:
        if (bare := bare_text(whole := encodable(reason), self.record.known_folders)) != whole:
            self.whole_reason = whole
        return bare

    async def note_zones(self, zone: str) -> None:
        """Before the job commits anything within this one zone, and with "" when it no longer has to."""
        if only_zone(self._cluster.members.known()):
            return
        text = f"{_ZONES}only {zone} can be used, so files are saved within it" if zone else _SPREAD
        said = [_SPREAD, *(event.text for event in self.record.events if event.text.startswith(_ZONES))]
        if text != said[-1]:
            await self.write(lambda record: self.noted(record, text))

    async def save_file(self, kind: str, data: Array, *, one_will_do: bool = False) -> Folder:
        """Of lists or quotes, for a write of this epoch."""
        cluster, record = self._cluster, self.record
        assert record.spec is not None
        name = label_files.folder_name(kind, record.spec)
        path = stored_format.folder_path(Epoch(record.id, record.epoch), stored_format.LAST_STEP, name)
        file = await small_files.save(
            cluster.peers, cluster.members, f"{path}/0", data, one_will_do=one_will_do
        )
        if zone := only_zone([node for node in cluster.members.known() if node.id in file.holders]):
            await self.note_zones(zone)
        return Folder(path, (file,))

    async def quoting(
        self, texts: Sequence[tuple[str, str]], *, failure: bool = False
    ) -> Callable[[JobRecord], JobRecord]:
        """Saves messages that may quote the input, each given after its summary. The change notes them.

        A full disk must not keep a job from failing, so then the summaries stay alone.
        """
        saved: list[Folder] = []
        if texts:
            data = label_files.pack([encodable(whole) for _, whole in texts])
            with contextlib.suppress(Refused):
                saved.append(await self.save_file(label_files.QUOTES, data, one_will_do=True))

        def change(record: JobRecord) -> JobRecord:
            record = replace(record, quotes=(*record.quotes, *saved))
            for number, (summary, _) in enumerate(texts):
                event = self._event(summary, failure=failure)
                record = record.with_event(replace(event, quote=(saved[0].path if saved else "", number)))
            return record

        return change

    def losses(self) -> int:
        """How many epochs a failure has ended, at most. A stall that passes costs no work."""
        stalls = sum(event.kind == "failure" for event in self.record.events)
        return min(stalls, self.record.epoch - 1)

    def noted(self, record: JobRecord, text: str, *, failure: bool = False) -> JobRecord:
        """For a text that has nothing of the input but the names of its files and columns."""
        return record.with_event(self._event(text, failure=failure))

    def _event(self, text: str, *, failure: bool) -> Event:
        return Event(self._cluster.host.wall_clock(), "failure" if failure else "note", encodable(text))

    def _book(self) -> None:
        self._held_up_s = self.held_up_s()
        self._unbooked[self.phase] += self._since_booking_s()
        self._booked_at = now()
        self._unwritten.append(Phase(self.phase, self._booked_until, self._cluster.host.wall_clock()))
        self._booked_until = self._unwritten[-1].end

    def _since_booking_s(self) -> float:
        return 0.0 if self._is_idle or self._holdups else now() - self._booked_at

    def _pending(self) -> dict[str, float]:
        spent = {**self._unbooked, self.phase: self._unbooked.get(self.phase, 0.0) + self._since_booking_s()}
        spent.pop(QUEUE_PHASE, None)
        return spent

    @staticmethod
    def _with_time(record: JobRecord, seconds: Mapping[str, float]) -> JobRecord:
        added = {phase: record.seconds.get(phase, 0.0) + spent for phase, spent in seconds.items()}
        return replace(record, seconds=record.seconds | added)


class View:
    """The nodes of one epoch. They are fixed: if one is lost, the epoch ends."""

    def __init__(self, cluster: Cluster, writer: JobWriter, blind: Blind, share: Share) -> None:
        assert writer.record.spec is not None
        self.cluster = cluster
        self.writer = writer
        self.spec: Spec = writer.record.spec
        """Whole once the epoch has been opened."""
        self.epoch = Epoch(writer.record.id, writer.record.epoch)
        self.generation = cluster.members.generation
        self.usable = cluster.members.usable()
        self.live_machines = {node.machine for node in cluster.members.alive()}
        self.share, self.members, self.workers = share, share.members, share.workers
        self._places: tuple[list[Member] | None, dict[str, list[int]]] = None, {}
        self.down = Downward(cluster.forwarder, tree.grow(cluster.members.known(), self.members))
        self.unburdened = placement.unburdened(self.workers, cluster.host.me)
        """The workers that get new blocks, ranges and shards, and that pass rows on."""
        self.mesh = arrange(cluster.members.known(), self.unburdened)
        self.by_id = {member.id: member for member in self.members}
        self.topology = Topology(self.usable)
        self.replica_holders = fallbacks.replica_holders(
            share.replica_holders, cluster.members.known(), share.fallback_nodes, self.topology
        )
        self.blind, self.hung = blind, blind.hung
        self.opened: dict[Member, m.Opened] = {}
        self.opening: Callable[[Member], m.Open]
        """Once it is open: the request that lets one more node in."""
        self.inventory = Inventory({})
        self.blocks: list[Member] = []
        """Each block's node, once placed."""
        self.owners: list[Member] = []
        """Each shard's node, once placed."""
        self.sharding: Sharding | None = None
        self.unsaved_search: Found | None = None
        """A tiny job's, whose models are only in its searchers' memory."""
        self.state: State = writer.record.state
        self._obstacle = writer.record.reason
        self.changed = Signal()
        self.is_shuffling = asyncio.Event()
        """All readers have their orders, so the leader's other work no longer holds them up."""
        self.second_calls = itertools.count()
        """Numbers the late calls that are made twice, so that nodes take them in turn."""
        self.is_insured = bool(writer.record.layout and writer.record.layout.loaded)
        """The job has said that it is loaded, or is about to. Versions then wait for their third copies."""
        self.short_version = 0
        """The latest that was let through without them."""
        self.add_reading = 0
        """A checksum of an add's plan, so that a refresh which begins again finds its rows."""
        self.passes_left, self.pass_s = math.inf, 0.0
        """As the latest step foretells them, and the time of one on a usual node."""
        self.silent_disks: list[str] = []
        """The machines whose disks hold up a listing."""
        self._said: set[str] = set()
        self._under_way: dict[object, Sequence[tuple[Member, Request[Any]]]] = {}

    @property
    def reading(self) -> int:
        """Rows of two readings must not meet in a block."""
        return self.add_reading if self.spec.change else self.writer.record.reading

    @property
    def obstacle(self) -> str | None:
        """What keeps the job from going on although all its nodes answer."""
        return self._obstacle

    @obstacle.setter
    def obstacle(self, reason: str | None) -> None:
        self._obstacle = reason
        self.writer.note_holdup(OBSTACLE, lasts=reason is not None)

    async def open(self) -> None:
        record, me = self.writer.record, self.cluster.host.me
        machines = {member.machine for member in self.members}
        if len(machines) < 2 or not self.workers:
            raise Stall(TOO_FEW_MACHINES.format(len(machines)))
        copies = placement.copy_count(self.members)
        layout_epoch = record.layout.epoch if record.layout else self.epoch.number

        files, timeout_s = record.files(), 2 * self.cluster.members.patience_s
        listing = ListFolders(tuple(folders_of(files)), readable_only=True)
        elsewhere = {holder for file in files.values() for holder in file.holders}.difference(self.by_id)
        members = self.cluster.members
        others = [node for node in members.prompt() if node.id in elsewhere]
        ended = {rank for rank, found in record.searches.items() if found.standings.done}
        searches = tuple(rank for rank in record.ranks if rank not in ended)

        def request(member: Member) -> m.Open:
            its_replica_holders = tuple(map(ReplicaHolder.of, self.replica_holders.get(member.id, ())))
            return m.Open(
                self.epoch,
                member.incarnation,
                me.address,
                layout_epoch,
                its_replica_holders,
                copies,
                listing,
                timeout_s,
                searches,
                f"{me.incarnation}.{self.cluster.term}",
                record.party,
                record.rolled_back_in,
            )

        async def list_on(other: Member) -> dict[str, list[str]] | None:
            asking = ask(self.cluster.peers, other.address, listing, timeout_s)
            return await self.cluster.members.while_alive(other, asking)

        self.opening = request
        with self._naming_silent_disks([*self.members, *others]):
            self.opened, listed = await both(self.each(self.members, request), every(map(list_on, others)))
        listings = [(member, opened.files) for member, opened in self.opened.items()]
        self.inventory = Inventory.from_listings([*listings, *zip(others, listed, strict=True)])
        if not all(map(self.inventory.of, files)):
            self.inventory = await self.take_inventory()
        self.inventory = dataclasses.replace(
            self.inventory, is_usable=lambda node: members.is_usable(node) and not members.is_slow(node)
        )

    def narrow_to(self, share: Share) -> bool:
        """Lets go of slow nodes that have only listed the input. False if the share needs another epoch."""
        if share == self.share:
            return True
        slow = set(filter(self.cluster.members.is_slow, self.members)).difference(share.members)
        is_alike = (share.workers, share.fallback_nodes) == (self.workers, self.share.fallback_nodes)
        if not (
            is_alike and {*share.members} <= {*self.members} and slow.isdisjoint(self.share.replica_holders)
        ):
            return False
        self.members = [node for node in self.members if node not in slow]
        self.share = dataclasses.replace(self.share, members=self.members)
        self.down = Downward(self.cluster.forwarder, tree.grow(self.cluster.members.known(), self.members))
        self.by_id = {member.id: member for member in self.members}
        self.opened = {node: self.opened[node] for node in self.members}
        return True

    async def take_inventory(self) -> Inventory:
        return await self.find(self.writer.record.files(), self.cluster.members.alive())

    async def find(
        self, names: Collection[str], nodes: Sequence[Member], starts: tuple[str, ...] = ("",)
    ) -> Inventory:
        """For files without which the job cannot go on."""
        timeout_s = 2 * self.cluster.members.patience_s
        with self._naming_silent_disks(nodes):
            if wide := self._down_to_outsiders(nodes):
                found = await Inventory.for_files(wide, nodes, names, timeout_s, starts)
                if not found.silent or all(found.of(n) and n not in found.unreadable for n in names):
                    return found
            return await Inventory.for_files(self.down, nodes, names, timeout_s, starts)

    def _down_to_outsiders(self, nodes: Sequence[Member]) -> Downward | None:
        """A tree of these, if the view's own would leave the leader to connect to many.

        An outsider that hangs ends no epoch, and hides its group's copies. A change must hear of them all.
        """
        if self.spec.change or sum(node.id not in self.by_id for node in nodes) <= tree.WIDEST:
            return None
        members = self.cluster.members
        return Downward(self.cluster.forwarder, tree.grow(members.known(), {*nodes} & {*members.prompt()}))

    @contextlib.contextmanager
    def _naming_silent_disks(self, nodes: Sequence[Member]) -> Iterator[None]:
        async def keep_naming() -> None:
            await asyncio.sleep(SILENT_DISK_S)
            while True:
                await asyncio.sleep(REPEATED_ANSWER_S)
                self.silent_disks = await self.with_silent_disks(nodes)
                self.changed.notify()

        try:
            with beside(keep_naming()):
                yield
        finally:
            self.silent_disks = []

    async def with_silent_disks(self, nodes: Sequence[Member]) -> list[str]:
        """Their machines."""
        waits = await self.disk_waits(nodes)
        return sorted({node.machine for node, wait in waits.items() if wait.silent_s >= SILENT_DISK_S})

    async def disk_waits(self, nodes: Sequence[Member]) -> dict[Member, DiskWait]:
        """Of those that answer."""
        waits = await every(ask(self.down, node.address, GetDiskWait(), REPEATED_ANSWER_S) for node in nodes)
        return {node: wait for node, wait in zip(nodes, waits, strict=True) if wait is not None}

    async def say_once(self, text: str) -> None:
        """In the job's log, once an epoch."""
        if text not in self._said:
            self._said.add(text)
            await self.writer.write(lambda record: self.writer.noted(record, text))

    def turn_to(self, room: fallbacks.Room) -> bool:
        """Gives the next epoch replica holders that have room.

        False if no node would get a new one to try.
        """
        chosen = fallbacks.choose(room, self.workers, self.share.fallback_nodes)
        wider = self.share.with_fallback_nodes(chosen)
        then = fallbacks.replica_holders(
            wider.replica_holders, self.cluster.members.known(), chosen, self.topology
        )
        roomy = {node.machine for node in chosen}
        for node, tried in self.replica_holders.items():
            if roomy.intersection(each.machine for each in then[node]) - {each.machine for each in tried}:
                self.writer.take_fallback_node(chosen)
                return True
        return False

    def reserve(self, memory: Mapping[str, int]) -> None:
        """Bytes by host. Ends the epoch if the job must wait for other jobs to free them."""
        if not self.cluster.allocation.reserve(self.epoch.job, memory):
            raise Recover

    def go_on(self, state: State) -> None:
        """Ends a stall. The coordinator's watch writes it to the ledger."""
        self.state, self.obstacle = state, None
        self.changed.notify()

    def begin_loading(self) -> None:
        """Before a wait for all nodes, since a queued job records no failure. A stall is not yet over."""
        if self.state == "queued":
            self.go_on("loading")

    async def going_through(self, items: Sized, work: Callable[[], T]) -> T:
        """Does work that grows with the `items`: for many on a thread, since the loop renews the lease."""
        return await self.cluster.host.threads.quick(work) if len(items) > FEW_ITEMS else work()

    def on_machines(self, machines: Iterable[str]) -> list[Member]:
        """In the order of `members`."""
        if self._places[0] is not self.members:
            self._places = self.members, defaultdict(list)
            for at, node in enumerate(self.members):
                self._places[1][node.machine].append(at)
        return [self.members[at] for at in sorted(at for name in machines for at in self._places[1][name])]

    async def call(self, member: Member, request: Request[T]) -> T:
        return await self.down.insist(member.address, request)

    async def each(
        self, members: Iterable[Member], request: Callable[[Member], Request[T]]
    ) -> dict[Member, T]:
        distinct = list(dict.fromkeys(members))
        replies = await self.calls([(member, request(member)) for member in distinct])
        return dict(zip(distinct, replies, strict=True))

    async def calls(self, calls: Sequence[tuple[Member, Request[T]]], *, adding: bool = False) -> list[T]:
        """The replies, in order."""
        self._under_way[key := object()] = calls
        try:
            with span(f"call {type(calls[0][1]).__name__}" if calls else "call", calls=len(calls)):
                return await self.down.all([(node.address, each) for node, each in calls], adding=adding)
        finally:
            del self._under_way[key]

    async def laggards(self, kinds: tuple[type, ...]) -> list[str]:
        """The machines that hold up `calls` of these kinds, which must cost a node nothing to repeat.

        Replies come up the tree together, so each node is asked again by itself. One phase may be waiting
        for another, so the answer is that of the phase which waits for the fewest.
        """

        async def machine_if_late(node: Member, request: Request[Any]) -> str | None:
            try:
                with contextlib.suppress(Refused):
                    await asyncio.wait_for(self.cluster.peers.call(node.address, request), REPEATED_ANSWER_S)
            except (TimeoutError, Unreachable):
                return node.machine
            return None

        phases = [calls for calls in self._under_way.values() if calls and isinstance(calls[0][1], kinds)]
        found = await every(every(machine_if_late(*call) for call in calls) for calls in phases)
        return min((sorted(set(filter(None, late))) for late in found if any(late)), key=len, default=[])

    async def total(self, calls: Sequence[tuple[Member, Request[T]]]) -> T:
        """The sum of the replies to requests of one kind. It is added up along the tree."""
        return calls[0][1].add(await self.calls(calls, adding=True))

    async def confirm(self, holders: set[str] | None = None) -> None:
        """A restart voids a node's acknowledgements, so this comes between them and their commit."""
        confirm = m.Confirm(self.epoch)
        asked = [member for member in self.members if holders is None or member.id in holders]
        if self.epoch.number == self.writer.record.epoch:
            try:
                await self.each(asked, lambda _: confirm)
                return
            except Refused:
                if self.epoch.number == self.writer.record.epoch:
                    raise
        answers = await self.each(asked, lambda _: Probe())  # A refresh's commit outlasts epochs.
        if any(node.incarnation != answer.incarnation for node, answer in answers.items()):
            raise Recover("a node has restarted")

    def place_shards(self, sharding: Sharding) -> None:
        self.sharding = sharding
        rota = placement.owner_rota(self.blocks, self.workers, self.mesh)
        self.owners = placement.place_shards(sharding, self.blocks, rota)

    def owners_of(self, blocks: Iterable[int]) -> dict[int, str]:
        """The address of every shard that the blocks touch."""
        assert self.sharding is not None
        return {
            shard: self.owners[shard].address for block in blocks for shard in self.sharding.shards_of(block)
        }

    def folder(self, path: str, replies: Iterable[Mapping[int, Stored]]) -> Folder:
        """A folder from the files that the view's nodes have just saved. It is entered in the inventory."""
        files = {index: stored for reply in replies for index, stored in reply.items()}
        folder = Folder(path, tuple(files[index] for index in range(len(files))))
        for index, stored in files.items():
            self.inventory.holders[folder.name(index)] = [self.by_id[holder] for holder in stored.holders]
        return folder


def by_node(placed: Sequence[Member], indices: Iterable[int] | None = None) -> dict[Member, list[int]]:
    """Turns "each item's node" into "each node's items"."""
    items = defaultdict(list)
    for index in range(len(placed)) if indices is None else indices:
        items[placed[index]].append(index)
    return dict(items)
