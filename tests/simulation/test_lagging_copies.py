"""An add is confirmed on two machines, so a third copy that lags does not hold it up."""

from tests.simulation import users
from tests.simulation.scenarios import finished
from tests.simulation.test_dataset_upkeep import copies
from tests.simulation.test_datasets import play


def test_the_repair_makes_the_copies_that_an_add_did_not_wait_for():
    async def story(world, taps):
        slow = []

        def delay(flight):
            if flight.kind != "Put" or flight.caller.place is flight.callee:
                return 0
            slow.append((flight.caller.place, flight.callee))
            return 30.0 * (slow[-1] == slow[0])

        world.wires.delays.append(delay)
        record = await finished(world, await taps.add(list(taps.feed.files)))
        world.wires.delays.clear()
        assert record.seconds["save"] < 2 and 2 in copies(world)
        await users.until(world, lambda: min(copies(world)) >= 3, 15)

    play(story)
