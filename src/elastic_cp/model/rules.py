"""Makes each step's rule for the owners, and for that follows each component's count in the tensor."""

from collections.abc import Mapping

import numpy as np
from msgspec.structs import replace

from elastic_cp.model import matching
from elastic_cp.model.block import Array
from elastic_cp.model.exchange import Plan, Report, Rule
from elastic_cp.model.problem import Problem

SCOUTINGS = 2
"""The first period has a deadline that was set without a measurement, and may be cut short."""


class Rules:
    def __init__(self, problem: Problem, scouts: bool) -> None:
        self.scoutings = SCOUTINGS if scouts else 0
        """How many more periods may scout."""
        self._problem = problem
        self._mass: Array | None = None

    def for_step(self, plan: Plan, reports: Mapping[int, Report]) -> Rule:
        if plan.as_sync and plan.undo:
            return Rule(put_back=True)
        problem, rate = self._problem, 1.0
        full = len(reports) == problem.blocks
        if problem.settings.method == "tied" and not (plan.refit or plan.as_sync):
            rate = min(1.0, plan.pull * problem.blocks)
        masses = [report.mass for report in reports.values() if report.mass is not None]
        if not masses:
            return Rule(rate=rate, full=full)
        replaced, proposed = np.array(masses, np.float64).sum(axis=0)
        if full or self._mass is None:
            before = after = proposed
        else:
            before, after = self._mass, np.maximum(self._mass - rate * replaced, 0) + rate * proposed
        self._mass = after * (problem.totals.total / (after.sum() + 1e-300))
        return Rule(rate=rate, full=full, mass=np.array([before, after]))

    def matched(self, rule: Rule, reports: Mapping[int, Report]) -> Rule:
        """The rule that pools the scouts' components, if enough of them reported."""
        matched = matching.match(self._problem, reports)
        if matched is None:
            self.scoutings -= 1
            return rule
        self.scoutings = 0
        numbers, self._mass = matched
        return replace(rule, numbers=numbers, mass=np.array([self._mass, self._mass]))

    def with_mass(self, plan: Plan) -> Plan:
        return plan if self._mass is None else replace(plan, mass=tuple(self._mass.tolist()))
