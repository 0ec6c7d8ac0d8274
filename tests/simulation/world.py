"""A simulated cluster: production nodes and a production client, on simulated ports."""

import asyncio
import contextlib
import logging
import os
import random
import secrets
from collections import Counter, defaultdict
from dataclasses import dataclass
from unittest import mock

import xxhash
from msgspec.structs import replace

from elastic_cp.protocol.access.control import Control
from elastic_cp.protocol.core import placement, tree
from elastic_cp.protocol.core import registry as registry
from elastic_cp.protocol.core.datasets import DatasetRecord
from elastic_cp.protocol.core.folders import DataFolder, Declaration, FolderRecord
from elastic_cp.protocol.core.ports import Bookmark, Host, Member
from elastic_cp.protocol.core.records import Inputs, JobRecord, Lease, Roster
from elastic_cp.protocol.epochs import allocation, stragglers
from elastic_cp.protocol.node import Node
from tests.simulation import counting, inputs
from tests.simulation.checkers import Violation
from tests.simulation.checkers.center import CenterChecker
from tests.simulation.checkers.datasets import DatasetChecker
from tests.simulation.checkers.labels import LabelChecker
from tests.simulation.checkers.records import RecordChecker
from tests.simulation.checkers.stalls import StallChecker
from tests.simulation.disk import Disk, Platter, Threads
from tests.simulation.ledger import Ledger, Store
from tests.simulation.loop import Process, Scheduler, settle
from tests.simulation.mounts import Mounts
from tests.simulation.network import Network, Wires

START_OF_TIME = 1_800_000_000.0
LONGEST_RUN_S = 3600.0


@dataclass(frozen=True)
class Happening:
    """A point at which a fault can strike: a `request` arrives, a `reply` does, a `write`, or a `swap`."""

    what: str
    name: str
    """Of the request's kind, the file or the key."""
    place: "Place"
    detail: object


def narrow_tree(width):
    """Limits with which a few nodes have the levels, rows and relays of a large cluster."""
    return [(tree, "WIDEST", width), (tree, "side_for", lambda _: width)]


class Place:
    """One node across its restarts. Its `process` is None while it is down."""

    def __init__(self, world, id, machine, *, works=True):
        self.id, self.machine, self.works = id, machine, works
        self.powered = True
        self.slowness = self.mount_slowness = 1.0
        self.clock_rate, self.wall_skew_s = 1.0, 0.0
        self.process = self.node = self.member = self.threads = None
        self.platter = Platter(world, self)
        self.on_ledger_host = False
        self.core_share = 0.01
        """What its threads get while its event loop lacks a core."""
        self.disk_bytes = 10**12
        self._world = world
        self._starts = 0

    def __repr__(self):
        return self.id

    def listens_at(self, address):
        return self.process is not None and self.member.address == address

    def wall_clock(self):
        return START_OF_TIME + self._world.now + self.wall_skew_s

    def start(self, *, killed_for_memory=False):
        if self.process is not None:
            return
        world = self._world
        self._starts += 1
        self.powered = True
        self.member = Member(
            id=self.id,
            incarnation=secrets.token_hex(4),
            address=f"{self.id}:{self._starts if world.one_host else 0}",
            machine=self.machine,
            host="host" if world.one_host else self.machine,
            zone=world.zones.get(self.machine, ""),
            pid=self._starts,
            data_dir=self.id,
            memory_bytes=10**12,
            works=self.works,
            on_ledger_host=self.on_ledger_host,
            killed_for_memory=killed_for_memory,
        )
        draw = world.random(f"{self.id} {self._starts}")
        self.process = Process(
            world.scheduler, self.id, world.complain, self.clock_rate, draw.uniform(0, 1e4)
        )
        self.threads = Threads(self, self.process, draw)
        network, ledger = world.ports(self)
        disk = Disk(self.platter, self.process)
        host = Host(
            self.member,
            network,
            ledger,
            disk,
            self.threads,
            None if world.one_host else (inputs.top(),),
            self.wall_clock,
            disk_bytes=self.disk_bytes,
            declared=Declaration(() if world.one_host else (DataFolder(inputs.top()),)),
            mounts=lambda: world.mounts.table(self.machine),
            speed=self._speed,
            ping=network.ping,
            ask_kernel=self.ask_kernel,
            bookmark=Bookmark(self.platter.bookmark, self.platter.save_bookmark),
        )
        self.node = Node(host, counting.numerics(world.center, self.threads.spend))
        world.wires.by_address[self.member.address] = self
        world.note(f"{self} starts")
        self.process.create_task(self._live(self.node, self.process))

    def _speed(self, trial_s):
        self.threads.spend(trial_s / self.slowness)
        return 1 / self.slowness / (1 if trial_s else self.mount_slowness)

    def kill(self):
        """The process ends. Its machine stays up, with all that was written."""
        if self.process is not None:
            self._world.note(f"{self} is killed")
            self.process.kill()
            if self.powered:
                self._world.wires.reset(self.process)
            self.process = self.node = None

    def lose_power(self):
        self._world.note(f"{self} loses power")
        self.powered = False
        self._world.wires.notice_silence()
        self.kill()
        self.platter.lose_power()

    def pause(self):
        """Returns the function that resumes it."""
        if (process := self.process) is None:
            return lambda: None
        self._world.note(f"{self} is paused")
        process.paused = True
        return process.resume

    def crowd_out(self):
        """As `pause`, but its host's kernel says that it waits for a core."""
        self.process.lacks_core = True
        return self.process.resume

    def ask_kernel(self, address, _pid):
        world, other = self._world, self._world.wires.by_address[address]
        is_near = (world.one_host or other.machine == self.machine) and other.listens_at(address)
        return other.core_share * world.now if is_near and other.process.lacks_core else None

    async def _live(self, node, process):
        try:
            await node.run()
        finally:
            if process.alive:
                logging.getLogger("elastic_cp").exception("%s ended by itself", self)


class World:
    def __init__(self, seed, machines=4, nodes_a_machine=1, *, one_host=False, width=None, log=None):
        """`one_host` is a local cluster: stand-in machines, and a new port at each start.

        `width` is that of the mesh, which otherwise has one row.
        """
        self.seed, self.one_host = seed, one_host
        self.scheduler = Scheduler()
        self.counts = Counter()
        self.complaints = []
        self.digest = xxhash.xxh3_64()
        """Of everything that happened, with its time."""
        self.written = defaultdict(list)
        """Every write of every file, by name."""
        self.records = {}
        self.zones = {}
        """By machine. A node takes its zone when it starts."""
        self._input_holders = None
        self.unmounted = []
        """Machines that do not see the input folder at present."""
        self.is_input_deleted = False
        """From a folder that is still there."""
        self.mounts = Mounts(self)
        self.submitting = 0
        """Users whose `submit` has not returned."""
        self.watchers = []
        self.limits = narrow_tree(width) if width else []
        """(module, name, value): size limits to lower, so that a tiny job takes the paths of a large one."""
        self.rows_a_node = 1e-3
        """So few that every job is large: it takes all nodes, and the next waits for it."""
        self.has_tiny_jobs = False
        """Otherwise the few rows stand for so many that every node pays for itself."""
        self.measures_speeds = False
        """Otherwise a slow node keeps its work, as stories of late blocks need."""
        self.stalls = StallChecker(self)
        self.wires, self.ledger = Wires(self), Store(self)
        self.center = CenterChecker(self.random("serials"), self.complain)
        self.checker = RecordChecker(self.center, self.written, self.complain, lambda: self.now)
        self.datasets, self.labels = DatasetChecker(self), LabelChecker(self)
        self.places = []
        for machine in range(machines):
            for _ in range(nodes_a_machine):
                self.add_place(f"m{machine}")
        self.client = Place(self, "client", "client")
        self.client.process = Process(self.scheduler, "client", self.complain)
        self.control = Control(
            *self.ports(self.client), self.client.wall_clock, ask_kernel=self.client.ask_kernel
        )
        self.hides_paths = False
        self._log = log

    def hide_paths(self):
        """No name counts as the cluster's own, so each job's paths lie in its file of lists."""
        self.hides_paths = True
        self.labels.secrets.add(os.path.basename(inputs.top()).encode())

    def known_folders(self, paths):
        return () if self.hides_paths else (inputs.top(), *(own for own in paths if own.startswith("/")))

    @property
    def now(self):
        return self.scheduler.now

    @property
    def lease(self):
        entry = self.ledger.read("seat")
        return entry and registry.decode(entry, Lease)

    @property
    def leader(self):
        return (lease := self.lease) and self.place(lease.leader.id)

    @property
    def roster(self):
        entry = self.ledger.read("roster")
        return registry.decode(entry, Roster) if entry else Roster()

    @property
    def input_holders(self):
        """For each input file, the machines that have a copy of their own. None: they share a folder."""
        return self._input_holders

    @input_holders.setter
    def input_holders(self, holders):
        """The operator declares the folder accordingly."""
        self._input_holders = holders
        self.declare(on=tuple(sorted({machine for each in holders or () for machine in each})))

    def declare(self, **fields):
        entry = self.ledger.read("folders")
        record = registry.decode(entry, FolderRecord) if entry else FolderRecord()
        record = replace(record, changes=Declaration((DataFolder(inputs.top(), **fields),)))
        self.ledger.swap("folders", entry.revision if entry else 0, registry.encode(record), self.client)

    def random(self, purpose):
        return random.Random(f"{self.seed} {purpose}")

    def add_place(self, machine, **options):
        self.places.append(Place(self, f"{machine}.{len(self.on(machine))}", machine, **options))
        return self.places[-1]

    def place(self, id):
        return next(place for place in self.places if place.id == id)

    def on(self, machine):
        return [place for place in self.places if place.machine == machine]

    def ports(self, place):
        return Network(self.wires, place, place.process), Ledger(self.ledger, place, place.process)

    def complain(self, text):
        self.complaints.append(f"at {self.now:.3f} s: {text}")

    def note(self, text):
        if self._log:
            self._log(f"{self.now:9.4f} {text}")

    def happen(self, what, name, place, detail):
        self.digest.update(f"{self.now!r} {what} {name} {place.id}".encode())
        if self._log and name not in ("Heartbeat", "Rouse", "seat"):
            sender = f" from {detail.caller.place}" if what in ("request", "reply") else ""
            self.note(f"    {what} {name} at {place}{sender}")
        for watcher in list(self.watchers):
            watcher(Happening(what, name, place, detail))

    def when(self, condition, action=lambda happening: None):
        """Acts at the first happening that meets the condition, before anything else runs. Awaitable."""
        done = self.client.process.create_future()

        def watcher(happening):
            if watcher in self.watchers and condition(happening):
                self.watchers.remove(watcher)
                action(happening)
                settle(done, happening)

        self.watchers.append(watcher)
        return done

    def ledger_wrote(self, key, entry, place):
        record = None
        if entry:
            self.labels.wrote(key, entry)
        if key.startswith("jobs/"):
            known = self.records.get(job := key.removeprefix("jobs/")) or JobRecord.of_deleted(job)
            record = self.labels.with_quotes(registry.decode(entry, JobRecord)) if entry else known.erased()
            self.records[job] = record = self.labels.with_paths(record) if self.hides_paths else record
            self.note(
                f"{place} writes {record.id}: {record.state}, epoch {record.epoch}, "
                f"version {record.version}, {record.reason}"
            )
            self.checker.wrote(record)
        elif entry and key.startswith("inputs/") and self.has_tiny_jobs:
            self.checker.listed(key.split("/")[1], registry.decode(entry, Inputs))
        elif key.startswith("datasets/"):
            self.datasets.wrote(registry.decode(entry, DatasetRecord))
        self.happen("swap", key, place, record)

    def run(self, story):
        """Starts the nodes and runs `story(world)` as the client. Raises Violation at the first complaint."""
        with self._surroundings():
            for place in self.places:
                place.start()
            task = self.client.process.create_task(story(self))
            try:
                self.scheduler.run(lambda: task.done() or self.complaints or self.now > LONGEST_RUN_S)
                complaints, ended = list(self.complaints), task.done()
            finally:
                processes = [place.process for place in (*self.places, self.client) if place.process]
                self.watchers.clear()
                for process in processes:
                    process.kill()
                until = self.now
                self.scheduler.after(1.0, lambda: None)
                self.scheduler.run(lambda: self.now > until)
        if complaints or not ended:
            raise Violation(complaints[0] if complaints else "progress: the story never ended")
        return task.result()

    def _mtime_shift(self, index):
        if self.is_input_deleted:
            return None
        if self.input_holders is None and not self.unmounted:
            return 0
        machine = self.place(asyncio.get_running_loop().name).machine
        if machine in self.unmounted:
            return None
        if self.input_holders is None:
            return 0
        holders = self.input_holders[index]
        return holders.index(machine) if machine in holders else None

    @contextlib.contextmanager
    def _surroundings(self):
        draw, handler = self.random("tokens"), logging.Handler(logging.WARNING)

        def emit(record):
            if asyncio.get_running_loop().alive:
                self.complain(f"logged: {handler.format(record)}")

        handler.emit = emit
        with (
            inputs.seen_through(self._mtime_shift, self.mounts.read, self.mounts.look, self.mounts.fails),
            mock.patch.object(secrets, "token_hex", lambda size: draw.randbytes(size).hex()),
            mock.patch.object(logging.getLogger("elastic_cp"), "handlers", [handler]),
            mock.patch.object(allocation, "ROWS_A_NODE", self.rows_a_node),
            contextlib.ExitStack() as lowered,
        ):
            unmeasured = [] if self.measures_speeds else [(stragglers, "ASK_EVERY_S", LONGEST_RUN_S)]
            spread = [(allocation, "TINY_ROWS", 0), (allocation, "NODE_COST_ROWS", 1e-9)]
            spread.append((placement, "LEAST_OWNER_BYTES", 1e-9))
            for limit in spread * (not self.has_tiny_jobs) + self.limits + unmeasured:
                lowered.enter_context(mock.patch.object(*limit))
            yield
