"""How long jobs wait in the simulator's queue, with and without submitters' names, under uneven traffic.

    python -m benchmarks.fair_queue

Simulated jobs do not slow each other, so this judges only who starts when.
"""

import asyncio
import random

import numpy as np

from elastic_cp.protocol.epochs import allocation
from tests.simulation import users
from tests.simulation.scenarios import finished, followers, play
from tests.simulation.world import World

MIDDLING, SMALL = 40, 4
"""Exchanges, of 0.3 s each."""
ANALYSTS, SMALL_JOBS = 50, 40


def run(seed: int, has_names: bool, kills: bool) -> tuple[list[float], float]:
    """The small jobs' times against one alone, and the seconds until one submitter's 20 others have ended."""
    world, draw, found = World(seed, 4), random.Random(seed), []
    world.rows_a_node = allocation.ROWS_A_NODE

    async def seconds(name: str, exchanges: int, after_s: float = 0.0) -> float:
        await asyncio.sleep(after_s)
        began = asyncio.get_running_loop().time()
        job = await users.submit(world, exchanges=exchanges, submitter=name if has_names else None)
        await finished(world, job, within_s=600)
        return asyncio.get_running_loop().time() - began

    async def story(world: World) -> None:
        alone_s = await seconds("first", SMALL)
        names = draw.choices(range(ANALYSTS), [1 / (1 + each) for each in range(ANALYSTS)], k=SMALL_JOBS)
        many = asyncio.gather(*(seconds("busy", MIDDLING, each / 20) for each in range(20)))
        small = asyncio.gather(*(seconds(str(name), SMALL, draw.uniform(1, 60)) for name in names))
        if kills:
            await asyncio.sleep(30)
            (victim := followers(world)[0]).lose_power()
            await asyncio.sleep(10)
            victim.start()
        found.append(([each / alone_s for each in await small], max(await many)))

    play(story, world)
    return found[0]


def main() -> None:
    for has_names, kills in ((False, False), (True, False), (True, True)):
        runs = [run(seed, has_names, kills) for seed in range(3)]
        ratios = np.percentile([each for small, _ in runs for each in small], (50, 90, 99)).round(1)
        print(
            f"names {has_names}, a machine lost {kills}: median, slowest 10% and 1% {ratios}; "
            f"the 20 jobs end in {max(last for _, last in runs):.0f} s",
            flush=True,
        )


if __name__ == "__main__":
    main()
