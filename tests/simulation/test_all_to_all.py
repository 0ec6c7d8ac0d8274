"""Every process sends to all on other machines, as in a shuffle, over links that drop what does not fit."""

import asyncio
import random
from collections import Counter
from types import SimpleNamespace

import pytest

from elastic_cp.protocol.core.budget import Budget
from elastic_cp.protocol.core.tasks import every
from tests.simulation.links import Links, Stream
from tests.simulation.loop import Process, Scheduler

MACHINES, NODES, ROUNDS = 10, 4, 3
PACKET_BYTES, BYTES_PER_S = 8192, 12e6


def shuffled(seed, queue_s, busiest=1.0):
    """The time over the least that the busiest link needs, and the share of the packets that were lost."""
    scheduler, draw, sizes, processes, tasks = Scheduler(), random.Random(seed), Counter(), [], []

    class World(SimpleNamespace):
        now = property(lambda _: scheduler.now)

    links = Links(
        world := World(scheduler=scheduler, counts=Counter()), BYTES_PER_S, queue_s, PACKET_BYTES, {}
    )

    async def deliver(stream, budget):
        size = int(draw.uniform(2, 4) * PACKET_BYTES * (busiest if stream.machine == 0 else 1))
        sizes[stream.machine] += size
        arrived = asyncio.get_running_loop().create_future()
        await stream.send(
            stream.expect(lambda: arrived.set_result(None), pytest.fail), size, budget, prompt=False
        )
        await arrived

    async def read(streams, budget):
        for _ in range(ROUNDS):
            await asyncio.sleep(draw.uniform(0.1, 0.3))
            await every(deliver(stream, budget) for stream in streams)

    for machine in range(MACHINES):
        for _ in range(NODES):
            processes.append(process := Process(scheduler, "node", pytest.fail))
            routes = [((machine, "out"), (other, "in")) for other in range(MACHINES) if other != machine]
            streams = [
                Stream(links, process, route, lambda _: False) for route in routes for _ in range(NODES)
            ]
            budget = Budget()
            tasks += [process.create_task(read(streams, budget)) for _ in range(2)]
    while tasks:
        scheduler.run(tasks[-1].done)
        tasks.pop().result()
    took_s = scheduler.now
    for process in processes:
        process.kill()
    lost_bytes = world.counts["packets dropped by full queues"] * PACKET_BYTES
    return took_s * BYTES_PER_S / max(sizes.values()), lost_bytes / sizes.total()


@pytest.mark.parametrize(
    ("queue_s", "busiest", "most_lost"), [(0.01, 1, 0.2), (0.05, 1, 0.05), (0.05, 1.5, 0.05)]
)
def test_few_packets_are_lost_and_no_connection_is_left_behind(queue_s, busiest, most_lost):
    ratio, lost = shuffled(1, queue_s, busiest)
    assert lost < most_lost
    assert ratio < (3 if queue_s < 0.05 else 1.5)
