"""Counts the busiest node's requests and bytes in the simulator: in an idle second, and in one whole fit.

    PYTHONPATH=. python benchmarks/control_traffic.py MACHINES [CORES] [--no-fit]

A request counts for its caller and its callee, with its reply's bytes. Every node has a block, but the
tensor has 160 rows, so the bytes are nearly all control traffic. The grid, the samples, the reports
and the steps are like the weekly fit's. Prints two JSON lines.
"""

import argparse
import asyncio
import gc
import itertools
import json
import resource
from collections import Counter, defaultdict
from unittest import mock

import numpy as np
from msgspec.structs import replace

from elastic_cp.model.control.controller import GRACE
from elastic_cp.model.control.quorum import Quorum
from elastic_cp.model.exchange import ProgressEstimate, Proposal, Report, Rule
from elastic_cp.model.prediction import held_out
from elastic_cp.model.search import samples
from elastic_cp.model.training.groups import GROUPS, REPORTED_GROUPS
from elastic_cp.protocol.core import stored_format
from elastic_cp.protocol.core.tree_calls import Forward
from elastic_cp.protocol.epochs import allocation
from elastic_cp.protocol.load import load_steps
from tests.simulation import counting, users
from tests.simulation.world import World

SETTLING_S = 3
IDLE_S = 4
EXCHANGES = 6
FULL_SIZE = 3e9
RANK = 32


class Idle(counting.Replica):
    """Proposes no change. The counting model has a column for each block, and so only a few blocks."""

    def __init__(self, *arguments):
        super().__init__(*arguments)
        self._periods = itertools.count()

    def train(self, plan, factors, stopped):
        self._spend(seconds := self._problem.settings.batch / 1000)
        draw = np.random.default_rng([self._index, next(self._periods)])
        groups = min(max(REPORTED_GROUPS // self._problem.blocks, GROUPS[0]), GROUPS[1])
        return [Proposal(np.zeros_like(rows), np.ones(1)) for rows in factors], Report(
            seconds=seconds,
            entries=int(FULL_SIZE / self._problem.blocks * draw.uniform(0.9, 1.1)),
            progress_estimate=ProgressEstimate(*draw.random(2), draw.random((2, groups), np.float32)),
            mass=draw.random(RANK),
        )

    def refit(self, factors):
        return factors[self._problem.slice_mode]


class Controller(counting.Controller):
    """Seals steps as the real one does, and has a memory and rules of that one's size."""

    def __init__(self, problem, memory, setbacks):
        super().__init__(problem, None, setbacks)
        self._quorum = Quorum(problem.blocks, GRACE)

    def seal_at(self, ready, now):
        return super().seal_at(ready, now) if self.plan.barrier else self._quorum.close_at(ready, now)

    def step(self, tally, now):
        self._quorum.close(dict.fromkeys(tally.work, 1), now)
        mass = np.random.default_rng(self._steps).random((2, RANK))
        return replace(super().step(tally, now), rule=Rule(mass=mass))

    def memory(self):
        return np.random.default_rng(self._steps).bytes(100)


class Searcher(counting.Searcher):
    """Takes any sample."""

    def __init__(self, problem, training, validation, margins, spend):
        self._problem, self._margins, self._spend = problem, margins, spend


def kind_of(request):
    if not isinstance(request, Forward):
        return type(request).__name__
    (kind, _), *_ = stored_format.unpack(request.calls, tuple[list, list])[0]
    return f"{kind} down the tree"


class Traffic:
    """From now on, for each node and each kind of request."""

    def __init__(self, world, kinds):
        self._kinds = kinds
        self.requests, self.bytes = defaultdict(Counter), defaultdict(Counter)
        world.watchers.append(self._note)

    def _note(self, seen):
        if seen.what in ("request", "reply"):
            message = seen.detail.body if seen.what == "request" else seen.detail.answer.result()
            kind = kind_of(seen.detail.request)
            for end in {seen.place.id, seen.detail.caller.place.id} - {"client"}:
                self.requests[end][kind] += seen.what == "request"
                self.bytes[end][kind] += len(message) if isinstance(message, bytes) else 0

    def summary(self, leader, divisor=1):
        figures = {}
        for name, counts in (("requests", self.requests), ("bytes", self.bytes)):
            busiest = max(counts.values(), key=Counter.total)
            figures[name] = {
                "busiest": round(busiest.total() / divisor),
                "leader": round(counts[leader.id].total() / divisor),
                "most": {kind: round(count / divisor) for kind, count in busiest.most_common(self._kinds)},
            }
        return figures


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("machines", type=int)
    parser.add_argument("cores", type=int, nargs="?", default=1)
    parser.add_argument("--fit", action=argparse.BooleanOptionalAction, default=True)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--kinds", type=int, default=4, help="how many kinds of request to list")
    args = parser.parse_args()

    def show(what, figures):
        print(json.dumps({"machines": args.machines, "cores": args.cores, "in": what} | figures), flush=True)

    async def story(world):
        await users.assembled(world)
        await asyncio.sleep(SETTLING_S)
        idle = Traffic(world, args.kinds)
        await asyncio.sleep(IDLE_S)
        show("an idle second", idle.summary(world.leader, IDLE_S))
        if args.fit:
            busy, began = Traffic(world, args.kinds), world.now
            job = await users.submit(world, exchanges=EXCHANGES, grid=(len(world.places), 1, 1))
            await users.until(world, lambda: world.records[job].ended)
            record = world.records[job]
            assert record.state == "converged", record.reason
            figures = {"seconds": round(world.now - began, 1)}
            figures["simulator_gb"] = round(resource.getrusage(resource.RUSAGE_SELF).ru_maxrss / 1e6, 1)
            show("a fit", figures | {"blocks": record.layout.grid.blocks} | busy.summary(world.leader))

    world = World(args.seed, args.machines, args.cores)
    world.checker = mock.Mock()  # It expects the counting model's numbers.
    world.limits += [
        (allocation, "ROWS_PER_SMALLEST_BLOCK", 1e-3),
        (counting, "Replica", Idle),
        (counting, "Controller", Controller),
        (counting, "Searcher", Searcher),
        (held_out, "is_fitted_afresh", lambda problem: False),
        (load_steps, "are_alike", lambda *_: True),
        (samples, "_part", lambda problem, *sizes: sizes[-1] / FULL_SIZE),
    ]
    gc.set_threshold(200_000, 20)  # Collections would take half of the time.
    world.run(story)


if __name__ == "__main__":
    main()
