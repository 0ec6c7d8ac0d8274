"""Among over 100 hosts, the coordinator works on no block."""

from elastic_cp.protocol.core import placement
from tests.simulation.scenarios import finished, play, training
from tests.simulation.world import World


def test_neither_the_coordinator_nor_its_successor_works_on_a_block(monkeypatch):
    monkeypatch.setattr(placement, "MOST_HOSTS_UNSPARED", 3)
    monkeypatch.setattr(placement, "ROWS_PER_SMALLEST_BLOCK", 1)

    async def story(world):
        workers = []
        world.watchers.append(
            lambda seen: (
                (seen.what, seen.name) == ("request", "Work") and workers.append((seen.place, world.leader))
            )
        )
        job = await training(world)
        first = world.leader
        assert len(workers) == world.records[job].layout.grid.blocks == 5
        first.kill()
        await finished(world, job)
        assert len({leader for _, leader in workers}) == 2
        assert all(place is not leader for place, leader in workers)
        first.start()

    play(story, World(0, 6))
