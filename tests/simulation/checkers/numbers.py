"""The numbers of a warm start's components, against the one earlier result that users give."""

import numpy as np

from tests.simulation import counting
from tests.simulation.checkers.center import LABELS, MARKS


def earlier_rows(mode):
    """Of every other label."""
    rows = np.full((len(LABELS[mode][::2]), counting.RANK), counting.FIRST_SERIAL, np.float32)
    rows[:, 0] = [MARKS[mode][label] for label in LABELS[mode][::2]]
    return rows


def keeps_numbers(center, problem, order):
    """Whether no earlier component and exported one are more alike than each is to its own partner."""
    if problem.assigning or sorted(order) != list(range(counting.RANK)):
        return order == list(range(counting.RANK))
    likeness = np.ones((counting.RANK, counting.RANK))
    for mode in set(range(len(center))) - {problem.slice_mode}:
        now = np.array([center[mode][label] for label in LABELS[mode]], np.float64)[:, order]
        before = earlier_rows(mode).astype(np.float64)
        likeness *= (before / np.linalg.norm(before, axis=0)).T @ (now / np.linalg.norm(now, axis=0))[::2]
    return bool((likeness <= np.maximum.outer(np.diag(likeness), np.diag(likeness)) + 1e-6).all())
