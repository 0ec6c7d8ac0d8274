"""A ledger of three members on the first three machines, each behind the production gate.

Of Raft it keeps what matters to an old disk: a running majority elects a member whose log is no older than
a majority's, and that log becomes everyone's. It elects the oldest that could win.
"""

import asyncio
import logging
from dataclasses import dataclass, replace

import msgspec

from elastic_cp.cluster import founding, resuming
from elastic_cp.protocol.core.ports import Position
from tests.simulation.ledger import Store
from tests.simulation.loop import Process
from tests.simulation.network import Network

ELECTION_S = 0.5
HOSTS = {f"m{number}": f"m{number}:gate" for number in range(3)}
MAJORITY = 2


@dataclass(frozen=True)
class Folder:
    standing: founding.Standing
    end: Position
    entries: dict
    revision: int


class LedgerHost:
    """A place for the wires, and a home for the gate."""

    def __init__(self, world, store, machine):
        self.id, self.machine, self.powered = HOSTS[machine], machine, True
        self.folder = Folder(founding.Standing(1, machine, is_blank=False), Position(1, 1), {}, 0)
        self.process, self.runs, self.was_replaced = None, False, False
        self.node = self
        self._world, self._store = world, store
        world.wires.by_address[self.id] = self

    def start(self, *, is_founder=False):
        world = self._world
        self.process = Process(world.scheduler, self.id, world.complain)
        self.gate = resuming.Gate(self, Network(world.wires, self, self.process), self.machine, HOSTS)
        self.gate.votes = is_founder
        self.process.create_task(self._live())

    def kill(self):
        self.process.kill()
        self._world.wires.reset(self.process)
        self.process, self.runs = None, False
        self._store.elect()

    def listens_at(self, address):
        return self.process is not None

    async def handle(self, request):
        return await self.gate.answer(request)

    @property
    def standing(self):
        return self.folder.standing

    def amend(self, **changes):
        self.folder = replace(self.folder, standing=msgspec.structs.replace(self.standing, **changes))

    async def log_end(self):
        return self.folder.end

    async def others_serve(self):
        return self._store.serves

    async def _live(self):
        if not await self.gate.wait():
            self.was_replaced = self.gate.votes = True
            self.folder = replace(self.folder, end=Position(0, 0))
            self.amend(resumed=max(host.standing.resumed for host in self._store.hosts))
        self.runs = True
        self._world.scheduler.after(ELECTION_S, self._store.elect)
        while True:
            await asyncio.sleep(1)
            if self._store.serves:
                self.amend(witnesses=resuming.choose_witnesses(self._world.roster))


class ReplicatedStore(Store):
    def __init__(self, world):
        super().__init__(world)
        self.hosts = [LedgerHost(world, self, machine) for machine in HOSTS]
        self.serves, self.timeout_chance = False, 1.0
        self.may_go_back = False
        self._end = Position(1, 1)
        self._followers = []
        for host in self.hosts:
            world.on(host.machine)[0].on_ledger_host = True
            host.start(is_founder=True)

    def position(self):
        return self._end

    def swap(self, key, revision, value, place):
        if self.serves and (written := super().swap(key, revision, value, place)):
            self._append(self._end.term)
            return written
        return None

    def elect(self):
        self._followers = sorted((host for host in self.hosts if host.runs), key=lambda host: host.folder.end)
        served, self.serves = self.serves, len(self._followers) >= MAJORITY
        self.timeout_chance = 0.0 if self.serves else 1.0
        if self.serves and not served:
            winner = self._followers[MAJORITY - 1].folder
            if winner.end < self._end and not self.may_go_back:
                self._world.complain("P5: the ledger went back")
            self.entries, self._revision, self._end = dict(winner.entries), winner.revision, winner.end
        if self.serves:
            self._append(self._end.term + (not served))

    def _append(self, term):
        self._end = Position(term, self._end.entry + 1)
        for host in self._followers:
            host.folder = Folder(host.standing, self._end, dict(self.entries), self._revision)


def replicate_ledger(world, monkeypatch):
    monkeypatch.setattr(resuming.log, "level", logging.ERROR)  # Its warnings are no faults here.
    monkeypatch.setattr(resuming.log, "_cache", {})
    world.ledger = store = ReplicatedStore(world)
    world.control = type(world.control)(*world.ports(world.client), world.client.wall_clock)
    return store.hosts
