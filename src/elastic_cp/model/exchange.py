"""What workers, owners and the controller hand to each other. The protocol carries these unopened.

The center is always a plain CP model: a cell is the sum over components of the product of its rows.
Rows are float32, (rows, rank), and arrays that have been handed over are never written again.
"""

import enum

import msgspec
import numpy as np


class Plan(msgspec.Struct, frozen=True, kw_only=True):
    """The controller's orders to a worker for one period."""

    barrier: bool = False
    """The step that takes this exchange waits for every block."""


class Report(msgspec.Struct, frozen=True, kw_only=True):
    """What a worker tells the controller with an exchange. Small: no factor rows."""

    seconds: float = 0.0
    """Time spent in local steps."""
    entries: int = 0
    """Nonzeros visited."""


class Rule(msgspec.Struct, frozen=True, kw_only=True):
    """The controller's orders to the owners for one step. Every owner gets the same."""


class Proposal(msgspec.Struct, frozen=True, eq=False):
    """A worker's update to the rows of one mode. The protocol cuts `rows` into shards along axis 0."""

    rows: np.ndarray
    share: np.ndarray
    """The weight of the rows: small, and sent whole to every owner."""


class Verdict(enum.Enum):
    CONTINUE = enum.auto()
    DIVERGED = enum.auto()
    """Return to the latest saved version, and count a setback."""
    CONVERGED = enum.auto()
    """After this step the center is final, with private rows refitted to the final shared rows."""
    STOPPED = enum.auto()
    """As CONVERGED, but the time ran out first."""


class Decision(msgspec.Struct, frozen=True, kw_only=True):
    """The controller's answer when a step is sealed."""

    rule: Rule
    plan: Plan
    """For the next period of the blocks in the step."""
    verdict: Verdict = Verdict.CONTINUE
    may_save: bool = True
    """Whether the center after this step is worth keeping as a version."""


class Score(msgspec.Struct, frozen=True):
    """One block's term of a loss, or the sum of the terms."""

    loss: float
    variance: float = 0.0
    """Of the estimate, where zeros are sampled."""


class Baseline(msgspec.Struct, frozen=True):
    """One block's terms of the losses that `fit` is measured between, or their sums."""

    null: float
    saturated: float
