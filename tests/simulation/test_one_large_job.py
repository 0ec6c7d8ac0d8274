"""No job passes a large one that is under way. The checker of records complains if two run at once."""

import asyncio

from elastic_cp.protocol.changes import claims
from elastic_cp.protocol.changes.add import add_steps
from elastic_cp.protocol.changes.change_epoch import Changing
from elastic_cp.protocol.epochs.view import Recover
from elastic_cp.protocol.jobs.coordinator import Coordinator
from tests.simulation import users
from tests.simulation.scenarios import finished
from tests.simulation.test_datasets import play


def test_an_add_keeps_its_turn_when_the_lead_is_handed_over(plant):
    @plant(Coordinator, "_is_handed_over")
    def always(_, coordinator, record):
        return record.term == coordinator._cluster.term - 1

    @plant(claims, "change_ahead")
    async def slowly(change_ahead, registry, record):
        await asyncio.sleep(1.0 * bool(record.spec.change))
        return await change_ahead(registry, record)

    async def story(world, taps):
        world.wires.delays.append(lambda flight: flight.kind == "Prepare" and 3.0)
        add = await taps.add(list(taps.feed.files))
        await users.until(world, lambda: world.records[add].state == "loading")
        fit, leader = await users.submit(world), world.leader
        await asyncio.sleep(1)
        leader.kill()
        leader.start()
        await finished(world, add)
        assert not world.records[fit].layout

    play(story)


def test_an_add_that_finds_new_files_only_in_its_second_epoch_waits_for_its_turn(plant):
    async def story(world, taps):
        fit = await users.submit(world, exchanges=40)
        await users.until(world, lambda: world.records[fit].state == "running")

        @plant(add_steps, "planned")
        async def nothing_at_first(planned, view, dataset, notes, listing):
            return (
                (None, notes, False)
                if view.epoch.number == 1
                else await planned(view, dataset, notes, listing)
            )

        @plant(Changing, "finish")
        async def fail_at_first(finish, changing):
            if not changing.inputs:
                raise Recover
            await finish(changing)

        await finished(world, await taps.add(list(taps.feed.files)))
        assert world.records[fit].ended

    play(story)
