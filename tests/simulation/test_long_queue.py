"""Each look of a waiting job goes through the whole line, on the leader's one loop."""

from elastic_cp.protocol.core.tasks import every
from elastic_cp.protocol.epochs.allocation import Allocation
from tests.simulation import users
from tests.simulation.scenarios import finished
from tests.simulation.test_full_disks import small_jobs


def test_the_jobs_far_back_in_a_burst_do_not_look_at_every_change(plant):
    looks = []

    @plant(Allocation, "take")
    def counted(take, allocation, claim):
        looks.append(claim)
        return take(allocation, claim)

    async def story(world):
        await users.assembled(world)
        for job in await every(users.submit(world, exchanges=2, submitter=f"u{at}") for at in range(50)):
            await finished(world, job)

    small_jobs(6).run(story)
    assert len(looks) < 50 * 50
