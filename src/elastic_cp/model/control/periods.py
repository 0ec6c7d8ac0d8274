"""What an exchange costs beside a pass, and so how much work a period should hold."""

import math

from elastic_cp.model.control.tally import Tally
from elastic_cp.model.exchange import Plan
from elastic_cp.model.problem import Problem
from elastic_cp.model.training.touched_rows import thinned_modes

FREE_S = 0.05
"""So much of an exchange is not counted, or a busy machine's clock would steer the smallest fits."""
DOUBLED_FROM = (3.0, 10.0)
"""The costs from which two passes pay, which save a fifth of the exchanges, and four, which save a third."""
REPEATED_FROM = 1.5
"""The cost from which a second pass of EM pays on a wide tensor. It saves a quarter, and a third no more."""


class Periods:
    def __init__(self) -> None:
        self._sealed_at = self._exchange_s = math.inf
        self._pass_s = 0.0

    def record(self, plan: Plan, tally: Tally, now: float, *, in_time: bool) -> None:
        """A step, whose blocks were `in_time` if all of them began their periods after the last one."""
        took_s, self._sealed_at = now - self._sealed_at, now
        if in_time and math.isfinite(took_s) and plan.passes and not (plan.refit or plan.estimated):
            # Whatever else delays a step only adds to it.
            self._exchange_s = min(self._exchange_s, took_s - tally.longest_s)
            self._pass_s = tally.longest_s / (tally.typical.passes * plan.share)

    @property
    def cost(self) -> float:
        """Of an exchange, in passes. Zero until it has been measured."""
        return max(self._exchange_s - FREE_S, 0) / self._pass_s if self._pass_s else 0.0

    @property
    def passes(self) -> float:
        return 2.0 ** sum(self.cost > each for each in DOUBLED_FROM)

    def repeats_passes(self, problem: Problem) -> bool:
        """Whether EM's period is to have a second pass (`local_passes.py`)."""
        is_wide = bool(thinned_modes(problem)) and not problem.fixed
        return is_wide and problem.settings.method == "elastic" and self.cost > REPEATED_FROM
