"""The numbers of a warm start's components, against the one earlier result that users give."""

import numpy as np

from tests.simulation import counting
from tests.simulation.checkers.center import LABELS, MARKS


def earlier_rows(mode):
    """Of every other label. The marks are last, so that the center has them under another number."""
    rows = np.full((len(LABELS[mode][::2]), counting.RANK), counting.FIRST_SERIAL, np.float32)
    rows[:, -1] = [MARKS[mode][label] for label in LABELS[mode][::2]]
    return rows


def kept_numbers(center, problem):
    """The one right order: the most alike pair first, and of equal pairs that of the lowest numbers."""
    if problem.assigning:
        return list(range(counting.RANK))
    likeness = np.ones((counting.RANK, counting.RANK))
    for mode in sorted(set(range(len(center))) - {problem.slice_mode}):
        now = np.array([center[mode][label] for label in LABELS[mode]], np.float64)
        before = earlier_rows(mode).astype(np.float64)
        cosines = (before / np.linalg.norm(before, axis=0)).T @ (now / np.linalg.norm(now, axis=0))[::2]
        likeness *= cosines.round(9)
    partners = {}
    for earlier, today in sorted(np.ndindex(likeness.shape), key=lambda pair: -likeness[pair]):
        if earlier not in partners and today not in partners.values():
            partners[earlier] = today
    return [partners[earlier] for earlier in range(counting.RANK)]
