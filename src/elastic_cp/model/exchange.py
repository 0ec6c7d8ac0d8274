"""What workers, owners and the controller hand to each other. The protocol carries these unopened.

The center is always a plain CP model: a cell is the sum over components of the product of its rows.
Rows are float32, (rows, rank), and arrays that have been handed over are never written again.
"""

import enum
from typing import TypeAlias

import msgspec
import numpy as np

from elastic_cp.model.subsets import Subset

Counts: TypeAlias = dict[int, np.ndarray]
"""Poisson: expected counts by shared mode, label and component."""


class Plan(msgspec.Struct, frozen=True, kw_only=True):
    """The controller's orders to a worker for one period. `Budget` turns them into an amount of work."""

    barrier: bool = False
    """The step that takes this exchange waits for every block."""
    brief: bool = False
    """Late blocks may be told to end the period, and propose what they have."""
    prompt: bool = False
    """Announce the exchange while its parts are on their way, as behind a barrier."""
    anew: bool = False
    """With `barrier`: propose the block's whole part of the center, and not the change in that part."""
    closes: bool = False
    """With `anew`: propose the block's counts as they stand, so that the final shared rows are their sum. A
    worker whose counts are not those of a whole pass completes one first."""
    refit: bool = False
    """Fit every row of the slice mode, and leave the other modes alone. The passes do not apply."""
    final: bool = False
    """With `refit`: no training follows, so negligible entries may be set to zero."""
    look: bool = False
    """With `final`: only estimate the progress, and propose nothing.

    That tells whether the last refit is due.
    """
    marks: bool = False
    """Keep the rows that this period starts from, for an audit (`control/audit.py`)."""
    returns: bool = False
    """With `refit`: only propose those."""
    seconds: float | None = None
    """Under a time limit. A refit makes only as many rounds as this allows, and at least one. A period that
    the user gave ends after it."""
    passes: float = 1.0
    """The period's length in passes over the block, unless the user gave a period. With none, the step
    only gathers late blocks, which drop the period that they are in."""
    mass: tuple[float, ...] = ()
    """Poisson, with two passes or with `final`: each component's count in the center."""
    unsure: float = 0.0
    """With `final`: the sum of the blocks' `Report.unsure`."""
    step: float = 1.0
    """Multiplies the replica's own step size. Halved at each plateau, until the replica is precise."""
    caution: float = 1.0
    """Below 1 after the loss has risen or diverged. It shortens even the steps that have no noise."""
    turn: int = 0
    """The epoch's steps so far. A block that has missed one starts from the center itself."""
    momentum: float = 0.0
    """Start beyond the center by this part of its latest move, or by as much as the solver bears."""
    onward: float = 0.0
    """Poisson: and by this part of the step from the previous period's start to the center."""
    share: float = 1.0
    """Poisson: let this part of the block's slices stand for all of them."""
    anchor: bool = False
    """Poisson: also count a sample of the slices alone, so that later passes can be estimated."""
    estimated: bool = False
    """Poisson: visit only that sample, and take the whole block's counts to have changed as its did."""
    pull: float = 0.0
    """For `elastic`, the spring's strength; for `tied`, the part of the way that a replica is pulled in."""
    tolerance: float = 1.0
    """Poisson: multiplies the tolerances to which a slice's own row is fitted."""
    progress_estimate: bool = True
    """Whether to report how well the center fits."""
    thorough: bool = False
    """Visit every absent cell, or draw far more of them, to confirm convergence that a small sample has
    shown.
    """

    @property
    def keeps_rows(self) -> bool:
        """Whether the private rows stay with the worker, so that the center's are stale afterwards."""
        return self.share < 1 or self.anchor


class ProgressEstimate(msgspec.Struct, frozen=True, eq=False):
    """How well the center that a period started from fits a fixed sample of the block, at any fixed scale."""

    loss: float
    """With the ridge penalty."""
    null: float
    """Raised by what the progress estimate cannot resolve, so that rounding is never a large part of a gain.
    """
    groups: np.ndarray | None = None
    """What it gains on the null model in each group of slices."""
    saturated: float = 0.0
    """The part of both losses that no model changes, where it may be far larger than the rest."""


class Report(msgspec.Struct, frozen=True, kw_only=True):
    """What a worker tells the controller with an exchange. Small: no factor rows."""

    turn: int | None = None
    """The plan's, if the progress estimate depends on the shared rows alone.

    A late one then tells of the past.
    """
    seconds: float = 0.0
    """Time spent in `train`."""
    entries: int = 0
    """Nonzeros visited."""
    passes: float = 1.0
    """The same in passes over the block. An empty block reports the plan's."""
    stride: float = 1.0
    """How many synchronous passes would move the center as far as this period does."""
    precise: bool = True
    """Whether such periods converge where synchronous passes do, so that a smaller step gains nothing."""
    doubt: str = ""
    """Of a last refit: why a stationary point is no convergence, if the block knows a reason."""
    squares: tuple[float, ...] = (0.0, 0.0, 0.0)
    """Of a last refit whose components may cancel: `doubts.squares_of`."""
    finite: bool = True
    """False if a proposal holds a NaN or an infinity."""
    progress_estimate: ProgressEstimate | None = None
    mass: np.ndarray | None = None
    """Poisson: what the proposal adds to each component's count."""
    unsure: float = 0.0
    """Poisson: so many of the block's counts are on other labels, since it has rescaled their columns."""
    is_partial: bool = False
    """Poisson: whether a sample or the model stands in for some of its counts."""
    spread: float = 0.0
    """Poisson: the squared distance from the period's start to where the block alone would go."""
    moved: float = 0.0
    """The same from the previous period's start to the center that came of it."""


class Rule(msgspec.Struct, frozen=True, kw_only=True):
    """The controller's orders to the owners for one step. Every owner gets the same."""

    anew: bool = False
    """As in the plan of every block."""
    rate: float = 1.0
    """For losses other than Poisson: center += rate * sum(share * (proposal - center))."""
    standing: bool = False
    """Those proposals are each block's latest, whether or not the step names it. All steps since one that
    named every block must have said so."""
    mass: np.ndarray | None = None
    """Poisson: each component's count in the tensor before (row 0) and after (row 1) the step."""


class Proposal(msgspec.Struct, frozen=True, eq=False):
    """A worker's update to the rows of one mode. The protocol cuts `rows` into shards along axis 0."""

    rows: np.ndarray
    share: np.ndarray | None = None
    """The weight of the rows, unless they are counts: small, and sent whole to every owner."""
    subset: Subset | None = None
    """Of a shard's part of counts: the rows that it has, if not all. The others do not change."""


class Verdict(enum.Enum):
    CONTINUE = enum.auto()
    DIVERGED = enum.auto()
    """Return to the latest saved version, and count a setback."""
    CONVERGED = enum.auto()
    """After this step the center is final, with private rows refitted to the final shared rows."""
    STOPPED = enum.auto()
    """As CONVERGED, but the time ran out first, or the fit converged short of an optimum."""


class Decision(msgspec.Struct, frozen=True, kw_only=True):
    """The controller's answer when a step is sealed."""

    rule: Rule
    plan: Plan
    """For the next period of the blocks in the step."""
    verdict: Verdict = Verdict.CONTINUE
    may_save: bool = True
    """Whether the center after this step is worth keeping as a version."""
    is_tentative: bool = False
    """Whether it holds a guess of a lost block's counts, or is of an audit. Training may go on from it, but
    it is not saved."""
    doubt: str | None = None
    """With STOPPED, for the user: why a stationary point would prove nothing."""


class Score(msgspec.Struct, frozen=True):
    """One block's term of a loss, or the sum of the terms."""

    loss: float
    variance: float = 0.0
    """Of the estimate, where zeros are sampled."""


class Baseline(msgspec.Struct, frozen=True):
    """One block's terms of the losses that `fit` is measured between, or their sums."""

    null: float
    saturated: float

    def possible(self, score: Score) -> Score:
        """The sum of the blocks' scores. No model beats the saturated one, though an estimate may."""
        return Score(max(score.loss, self.saturated), score.variance) if score.variance else score

    def fit(self, loss: float) -> float:
        """The share of deviance explained. A tensor that the null model fits exactly has none to explain."""
        deviance = self.null - self.saturated
        return (self.null - loss) / deviance if deviance > 1e-12 * abs(self.null) else 0.0
