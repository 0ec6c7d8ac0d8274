"""Estimates a pass from an earlier one, and from how a sample's counts have changed since.

The sample's own noise cancels, as in Chen, Zhu, Teh and Zhang, "Stochastic expectation maximization with
variance reduction" (2018). See journal/the-weekly-phases.md.
"""

from typing import NamedTuple

import numpy as np

from elastic_cp.model.block import Array
from elastic_cp.model.kernel import column_sums, mixed
from elastic_cp.model.problem import Problem
from elastic_cp.model.training.budget import has_long_passes, least_part_of_slices

SAMPLED_PART = (1 / 16, 1 / 8)
"""The least and the most of a block's entries: the last, since the first are estimated."""
WORTH = 2 / 3
"""Of a real pass, in judging the pace. That is the least measured, and errs toward training on."""
LEAST_LEFT = 0.25
"""Of a count, since EM cannot bring back a zero."""
BUSIEST = 0.1
"""A slice's counts, as a part of the sample's."""
UNSEEN = np.float32(1e-20)


def can_estimate(problem: Problem) -> bool:
    """In a smaller sample the noise would undo the gain, and that would pass for convergence."""
    return has_long_passes(problem) and least_part_of_slices(problem) <= SAMPLED_PART[1]


def sampled_part(problem: Problem) -> float:
    return max(least_part_of_slices(problem), SAMPLED_PART[0])


def has_a_fair_sample(problem: Problem, activity: Array) -> bool:
    """Of a block with these slices' totals. A sample would multiply a busy slice's change, or miss it."""
    return bool(activity.max(initial=0) <= BUSIEST * sampled_part(problem) * activity.sum(dtype=np.float64))


class Anchor(NamedTuple):
    """By shared mode, the counts that one start led to."""

    whole: list[Array]
    sampled: list[Array]
    part: float

    def estimate(self, sampled: list[Array]) -> list[Array]:
        """As in a real pass, each label keeps its total, and each component has one total in all modes."""
        # A busy slice has few entries for its counts. Scaled by entries, its change would overshoot.
        held, total = (column_sums(min(each, key=len)).sum() for each in (self.sampled, self.whole))
        counts, part = [], np.float32(max(self.part, held / (total + UNSEEN)))
        for whole, before, now in zip(self.whole, self.sampled, sampled, strict=True):
            rows = np.maximum(whole + (now - before) / part, LEAST_LEFT * whole)
            counts.append(rows * (whole.sum(axis=1) / (rows.sum(axis=1) + UNSEEN))[:, None])
        mass = column_sums(min(counts, key=len))
        return [mixed((rows, mass / (column_sums(rows) + UNSEEN))) for rows in counts]
