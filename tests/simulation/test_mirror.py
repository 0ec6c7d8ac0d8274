"""The leader's copy of the ledger, under reads and listings that overlap each other and others' writes."""

import asyncio
import itertools
import random

import pytest

from elastic_cp.protocol.core.mirror import HEAD, Mirror
from elastic_cp.protocol.core.ports import Entry
from elastic_cp.protocol.core.tasks import every

KEYS = [f"jobs/{number}" for number in range(3)]


class Ledger:
    """Each call takes effect at a random moment while it lasts."""

    def __init__(self, draw):
        self.entries, self._draw, self._revisions = {}, draw, itertools.count(1)

    async def pause(self, most=12):
        for _ in range(self._draw.randrange(most)):
            await asyncio.sleep(0)

    async def _slowly(self, effect, most=12):
        await self.pause(most)
        answer = effect()
        await self.pause(most)
        return answer

    def write(self, values):
        revision = next(self._revisions)
        self.entries |= {key: Entry(value, revision) for key, value in values.items()}
        return dict.fromkeys(values, revision)

    def revision(self, key):
        return self.entries[key].revision if key in self.entries else 0

    async def read(self, key):
        return await self._slowly(lambda: self.entries.get(key))

    async def scan(self, prefix):
        return await self._slowly(lambda: {k: own for k, own in self.entries.items() if k in KEYS}, 40)

    async def revisions(self, prefix):
        return {key: entry.revision for key, entry in (await self.scan(prefix)).items()}

    async def commit(self, expected, values):
        def effect():
            return self.write(values) if all(self.revision(k) == at for k, at in expected.items()) else None

        return await self._slowly(effect)


@pytest.mark.parametrize("first", [0, 150])
def test_a_read_has_every_earlier_write_and_never_goes_back(first):
    async def run(draw):
        ledger, seen = Ledger(draw), dict.fromkeys(KEYS, 0)
        mirror = Mirror(ledger, lambda: draw.randbytes(8), lambda *_: None, lambda: None)

        async def user():
            for _ in range(12):
                await ledger.pause(30)
                key, step = draw.choice(KEYS), draw.choice(["peek", "list", "commit", "another writes"])
                if step == "another writes":
                    ledger.write({key: b"other", HEAD: draw.randbytes(8)})
                    continue
                least = ledger.revision(key)
                await mirror.confirm(mirror.moment())
                entry = (await mirror.listing("jobs/")).get(key) if step == "list" else await mirror.peek(key)
                revision = entry.revision if entry else 0
                assert revision >= max(least, seen[key])
                seen[key] = revision
                if entry and entry.value == b"own":  # A transaction shows whole.
                    assert (await mirror.peek("turn")).revision >= revision
                if step == "commit":
                    await mirror.commit({key: revision}, {key: b"own", "turn": b""})

        await every(user() for _ in range(4))
        mirror.close()

    for seed in range(first, first + 150):
        asyncio.run(run(random.Random(seed)))
