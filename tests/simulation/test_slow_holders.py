"""A block that is opened away from its files is not held to the pace of their slowest holder."""

from collections import Counter
from pathlib import Path

from tests.simulation import feeds, inputs, users
from tests.simulation.dataset_users import Taps
from tests.simulation.scenarios import finished
from tests.simulation.world import World


def test_a_slow_holder_is_asked_for_few_of_a_blocks_parts(monkeypatch):
    monkeypatch.setattr(feeds, "DAYS", 7 * 52)
    taps = Taps(world := World(0, 6), feeds.write_feed(Path(inputs.top(), "feed-of-a-year"), 0, taps=1500))
    asked, slow = Counter(), []

    def delay(flight):
        """The holder that is asked first is the slow one."""
        if flight.kind == "GetParts":
            slow[:] = slow or [flight.callee]
            asked[flight.callee] += 1
            return flight.callee in slow and 0.5

    async def story(world):
        await users.assembled(world)
        await finished(world, await taps.add(list(taps.feed.files)))
        world.wires.delays.append(delay)
        await finished(world, await taps.fit(grid=(1, 1, 1)))
        world.wires.delays.clear()
        assert asked.total() > 100 and asked[slow[0]] < asked.total() / 5
        await taps.see_through()

    world.run(story)
