"""When the leader's duties are due."""

import asyncio
import math

from elastic_cp.protocol.jobs.duties import Duties, Rota


def test_a_duty_that_is_made_due_during_its_turn_gets_another():
    rota = Rota(Duties(), lambda: 0.0, 30.0)

    async def meet_a_scrub():
        rota.make_due("job")
        return math.inf

    asyncio.run(rota.turn("job", 1, "the repair", meet_a_scrub))
    assert rota.is_due("job", 1)
    asyncio.run(rota.turn("job", 1, "the repair", lambda: asyncio.sleep(0, math.inf)))
    assert not rota.is_due("job", 1)
