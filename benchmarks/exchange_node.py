"""An entry script whose nodes exchange for ever and do no arithmetic. Each may claim a host of its own."""

import dataclasses
import math
import os
import runpy
from pathlib import Path

import numpy as np
from msgspec.structs import replace

from elastic_cp.cluster.processes import parent
from elastic_cp.model.exchange import Decision, Plan, Proposal, Report, Rule
from elastic_cp.protocol.core import tree
from elastic_cp.protocol.core.numerics import GENERALIZED_CP
from elastic_cp.protocol.search import generation_steps
from elastic_cp.protocol.train import versions

ENTRY = (__file__,)
CountedNode = runpy.run_path(str(Path(__file__).with_name("counted_node.py")))["CountedNode"]
"""An entry script's folder is not on the path."""


class Echo:
    """A replica that proposes the shared rows that it was given."""

    def __init__(self, problem, *_):
        self._problem = problem

    def train(self, plan, factors, stopped):
        private = map(self._problem.is_private, range(len(factors)))
        return [None if own else Proposal(rows) for own, rows in zip(private, factors, strict=True)], Report()


class Rounds:
    """A controller whose steps take one exchange of every block, and their mean."""

    def __init__(self, problem, *_):
        self._problem = problem
        self.plan = Plan(barrier=problem.settings.method == "sync")

    def seal_at(self, ready, now):
        return now if len(ready) == self._problem.blocks else math.inf

    def step(self, tally, now):
        mass = np.full((2, self._problem.settings.rank), len(tally.work), np.float32)
        return Decision(rule=Rule(anew=True, mass=mass), plan=self.plan)

    def memory(self):
        return bytes(200)

    def status(self):
        return {}

    def stragglers(self):
        return []


class ExchangeNode(CountedNode):
    def __init__(self, host):
        if os.environ.get("EXCHANGE_DIRECTLY"):
            tree.WIDEST = 10**6
        generation_steps.is_due = lambda view, layout: False
        versions.FIRST_SAVE_AFTER_S = versions.LONGEST_GAP_S = math.inf
        numerics = dataclasses.replace(GENERALIZED_CP, make_replica=Echo, make_controller=Rounds)
        if not os.environ.get("EXCHANGE_ON_ONE_HOST"):
            host = dataclasses.replace(host, me=replace(host.me, host=host.me.machine))
        super().__init__(host, numerics)

    def counts(self, request):
        """Heartbeats and greetings come by the second, however long packed nodes take for an exchange."""
        return hasattr(request, "epoch") or hasattr(request, "stage") or hasattr(request, "targets")


if __name__ == "__main__":
    parent.main(ExchangeNode)
