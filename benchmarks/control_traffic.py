"""Counts the busiest node's requests and bytes in the simulator: in an idle second, and in one whole fit.

    PYTHONPATH=. python benchmarks/control_traffic.py MACHINES [CORES] [--no-fit]

A request counts for its caller and its callee, with its reply's bytes. Every node has a block, but the
tensor has 160 rows, so the bytes are nearly all control traffic. Prints two JSON lines.
"""

import argparse
import asyncio
import json
from collections import Counter, defaultdict
from unittest import mock

import numpy as np

from elastic_cp.model.exchange import Proposal, Report
from elastic_cp.protocol.core import placement
from tests.simulation import counting, users
from tests.simulation.scenarios import finished
from tests.simulation.world import World

SETTLING_S = 5
IDLE_S = 10
EXCHANGES = 6


class Idle(counting.Replica):
    """Proposes no change. The counting model has a column for each block, and so only a few blocks."""

    def train(self, plan, factors, stopped):
        self._spend(self._problem.settings.batch / 1000)
        return [Proposal(np.zeros_like(rows), np.ones(1)) for rows in factors], Report()

    def refit(self, factors):
        return factors[self._problem.slice_mode]


class Traffic:
    """From now on, for each node and each kind of request."""

    def __init__(self, world):
        self.requests, self.bytes = defaultdict(Counter), defaultdict(Counter)
        world.watchers.append(self._note)

    def _note(self, seen):
        if seen.what in ("request", "reply"):
            message = seen.detail.body if seen.what == "request" else seen.detail.answer.result()
            for end in {seen.place.id, seen.detail.caller.place.id} - {"client"}:
                self.requests[end][seen.name] += seen.what == "request"
                self.bytes[end][seen.name] += len(message) if isinstance(message, bytes) else 0

    def summary(self, leader, divisor=1):
        figures = {}
        for name, counts in (("requests", self.requests), ("bytes", self.bytes)):
            busiest = max(counts.values(), key=Counter.total)
            figures[name] = {
                "busiest": round(busiest.total() / divisor),
                "leader": round(counts[leader.id].total() / divisor),
                "most": {kind: round(count / divisor) for kind, count in busiest.most_common(4)},
            }
        return figures


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("machines", type=int)
    parser.add_argument("cores", type=int, nargs="?", default=1)
    parser.add_argument("--fit", action=argparse.BooleanOptionalAction, default=True)
    parser.add_argument("--seed", type=int, default=0)
    args = parser.parse_args()

    def show(what, figures):
        print(json.dumps({"machines": args.machines, "cores": args.cores, "in": what} | figures), flush=True)

    async def story(world):
        await users.assembled(world)
        await asyncio.sleep(SETTLING_S)
        idle = Traffic(world)
        await asyncio.sleep(IDLE_S)
        show("an idle second", idle.summary(world.leader, IDLE_S))
        if args.fit:
            busy, began = Traffic(world), world.now
            job = await users.submit(world, exchanges=EXCHANGES)
            record = await finished(world, job, within_s=600)
            figures = {"state": record.state, "seconds": round(world.now - began, 1)}
            show("a fit", figures | {"blocks": record.layout.grid.blocks} | busy.summary(world.leader))

    world = World(args.seed, args.machines, args.cores)
    world.checker = mock.Mock()  # It expects the counting model's numbers.
    world.limits.append((placement, "block_count", lambda workers, rows: workers))
    with mock.patch.object(counting, "Replica", Idle):
        world.run(story)


if __name__ == "__main__":
    main()
