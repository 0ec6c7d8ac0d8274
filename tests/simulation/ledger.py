"""A linearizable ledger that has outages, and whose swaps may time out and yet land, at once or later."""

from elastic_cp.protocol.core.ports import PRESENT, REMOVABLE, Entry, LedgerUnavailable
from tests.simulation.loop import settle

TIMEOUT_S = 2.0
LATEST_LANDING_S = 6.0
MOST_OPERATIONS = 128
"""Of a transaction, as in etcd."""


class Store:
    def __init__(self, world):
        self.entries = {}
        self.latency_s = 0.002
        self.timeout_chance = 0.0
        self.stranded = []
        """Places that cannot reach the ledger."""
        self.landings = []
        """Functions of a swap's key and value. One that gives seconds makes it time out and land then."""
        self._revision = 0
        self._world = world
        self._random = world.random("ledger")

    def read(self, key):
        return self.entries.get(key)

    def peek(self, key):
        return self.read(key)

    def scan(self, prefix):
        return {key: entry for key, entry in self.entries.items() if key.startswith(prefix)}

    def revisions(self, prefix):
        return {key: entry.revision for key, entry in self.entries.items() if key.startswith(prefix)}

    def swap(self, key, revision, value, place):
        written = self.commit({key: revision}, {key: value}, place)
        return written and written[key]

    def commit(self, expected, values, place):
        assert max(len(expected), len(values)) <= MOST_OPERATIONS
        for key, revision in expected.items():
            found = self.entries[key].revision if key in self.entries else 0
            if not (found if revision == PRESENT else found == revision):
                return None
        self._revision += 1
        revision, changed = self._revision, {}
        for name, value in values.items():
            assert value is not None or name.startswith(REMOVABLE)
            for key in list(self.scan(name)) if value is None and name.endswith("/") else [name]:
                if value is not None:
                    self.entries[key] = changed[key] = Entry(value, revision)
                elif self.entries.pop(key, None):
                    changed[key] = None
        for key, entry in changed.items():
            self._world.ledger_wrote(key, entry, place)
        return {key: revision for key in values if values[key] is not None and expected.get(key, -1) >= 0}

    def writes(self, operation, arguments):
        """The keys and values of a request."""
        if operation == self.swap:
            return [arguments[:3:2]]
        return (
            [each for each in arguments[1].items() if each[1] is not None] if operation == self.commit else []
        )

    def request(self, place, answer, operation, *arguments):
        after, draw = self._world.scheduler.after, self._random
        writes = self.writes(operation, arguments)
        landing_s = next(filter(None, (landing(*each) for each in writes for landing in self.landings)), None)
        if landing_s is None and place not in self.stranded and draw.random() >= self.timeout_chance:
            after(self._latency(), lambda: after(self._latency(), settle, answer, operation(*arguments)))
            return
        after(
            draw.choice((0.01, 0.01, TIMEOUT_S)),
            settle,
            answer,
            LedgerUnavailable("the ledger did not answer"),
        )
        if writes and (landing_s or draw.random() < 0.5):
            after(
                landing_s or draw.choice((0, draw.uniform(0, LATEST_LANDING_S))),
                self._land,
                operation,
                *arguments,
            )

    def _land(self, operation, *arguments):
        if operation(*arguments):
            self._world.counts["swaps that timed out and landed"] += 1

    def _latency(self):
        return self.latency_s * (0.1 + self._random.expovariate(1.0))


class Ledger:
    """One process's port."""

    def __init__(self, store, place, process):
        self._store, self._place, self._process = store, place, process

    async def read(self, key):
        return await self._request(self._store.read, key)

    async def peek(self, key):
        return await self._request(self._store.peek, key)

    async def scan(self, prefix):
        return await self._request(self._store.scan, prefix)

    async def revisions(self, prefix):
        return await self._request(self._store.revisions, prefix)

    async def swap(self, key, revision, value):
        return await self._request(self._store.swap, key, revision, value, self._place)

    async def commit(self, expected, values):
        return await self._request(self._store.commit, dict(expected), dict(values), self._place)

    async def close(self):
        pass

    def _request(self, operation, *arguments):
        self._process.check()
        answer = self._process.create_future()
        self._store.request(self._place, answer, operation, *arguments)
        return answer
