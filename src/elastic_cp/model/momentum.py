"""Gets a Poisson fit off any saddle that it rests at: passes of `sync` with momentum, until nothing drifts.

At a saddle the loss can be flat for a hundred passes, while one component creeps toward another's pattern.
Momentum multiplies the speed of that creep, so that it shows in the components' counts, and soon ends.
A way out may also begin with entries that are nearly zero, and take as long to show. A blur lifts those.
"""

from collections import deque
from collections.abc import Mapping
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from elastic_cp.model.block import Array
from elastic_cp.model.ending import GATHERING_PASSES, Ending
from elastic_cp.model.exchange import Plan, Report
from elastic_cp.model.problem import Problem
from elastic_cp.model.stages import Memory, settles_early

MOMENTUM = 0.97
LEAST_KEPT = 0.5
"""The part of an entry that momentum leaves at least, since EM cannot raise one from zero."""
PLAIN_PASSES = 3
"""At the end of a fit, without momentum or blur."""
WINDOW = 10
AMPLE_PASSES = 200
"""After so many in all, a fit need not gather momentum again. Frequent failures would never let it."""
LIGHT = 0.01
"""Of the mean count. A lighter component's changes are measured against this."""


class Spell(NamedTuple):
    blur: float
    still: float
    """It ends when no component's count has varied by over this part of itself in the window."""
    doubling_passes: int
    """That part doubles so often, since at a rank above the data's own, components trade counts for ever."""


BLURRED = Spell(0.005, 0.004, 80)
FAINTLY_BLURRED = Spell(0.0005, 0.0003, 50)
THOROUGH_SPELLS = BLURRED, FAINTLY_BLURRED, BLURRED
"""The blur itself can close a narrow way out, which the second spell opens. Where that finds none, it may
still have led to the brink of one, and the third leads back."""


class MomentumSettling(Ending):
    def __init__(self, problem: Problem, training: Plan, memory: Memory, trusted: bool) -> None:
        spells = (BLURRED,) if trusted and not memory.settling_spell else THOROUGH_SPELLS
        self._spells = list(spells[memory.settling_spell :])
        plan = Plan(barrier=True, as_sync=True, momentum=MOMENTUM * training.caution, sample=training.sample)
        super().__init__(replace(plan, blur=self._spells[0].blur), memory)
        self._least_passes = min(self.passes, GATHERING_PASSES) if self.passes < AMPLE_PASSES else 0
        self._plain_passes = 0 if settles_early(problem) else PLAIN_PASSES
        self._masses: deque[Array] = deque(maxlen=WINDOW + 1)

    def _judge(self, reports: Mapping[int, Report]) -> None:
        if not self._spells:
            self._plain_passes -= 1
        elif self._is_still(self._spells[0], reports):
            self._end_spell()
        self.done = self.converged = not (self._spells or self._plain_passes)

    def _end_spell(self) -> None:
        del self._spells[0]
        self._masses.clear()
        if self._spells:
            self._memory.settling_spell += 1
            self.plan = replace(self.plan, blur=self._spells[0].blur)
        else:
            self.plan = replace(self.plan, momentum=0.0)

    def _is_still(self, spell: Spell, reports: Mapping[int, Report]) -> bool:
        self._masses.append(np.sum([r.mass[1] for r in reports.values() if r.mass is not None], axis=0))
        if len(self._masses) <= WINDOW or self._own_passes <= self._least_passes:
            return False
        masses = np.array(self._masses)
        part = spell.still * 2 ** (self.passes / spell.doubling_passes)
        return bool(np.all(np.ptp(masses, axis=0) <= part * (masses[-1] + LIGHT * masses.mean())))


def extrapolated(rows: Array, previous: Array, plan: Plan) -> Array:
    """The worker's side: the rows to start a pass from."""
    ahead: Array = rows - previous
    ahead *= np.float32(plan.momentum)
    np.maximum(ahead, rows * np.float32(LEAST_KEPT - 1), out=ahead)
    ahead += rows
    even = np.einsum("ir->i", ahead) * np.float32(plan.blur / ahead.shape[1])
    ahead *= np.float32(1 - plan.blur)
    ahead += even[:, None]
    return ahead
