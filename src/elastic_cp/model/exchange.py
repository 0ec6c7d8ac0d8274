"""What workers, owners and the controller hand to each other. The protocol carries these unopened.

The center is always a plain CP model: a cell is the sum over components of the product of its rows.
Rows are float32, (rows, rank), and arrays that have been handed over are never written again.
"""

import enum

import msgspec
import numpy as np


class Move(msgspec.Struct, frozen=True):
    """A reseeding: component `drop` is merged into `keep`, and its place is taken by half of `split`."""

    keep: int
    drop: int
    split: int
    seed: int = 0
    heirs: tuple[int, ...] = ()
    mixtures: np.ndarray | None = None
    """Gaussian: for each mode, the new columns of `heirs` in terms of the old ones of `drop` and `heirs`."""


class Merge(msgspec.Struct, frozen=True, array_like=True):
    """Two alike components, and the estimated rise in the loss for each count if they became one."""

    keep: int
    drop: int
    cost: float


class Split(msgspec.Struct, frozen=True, array_like=True):
    """A component, and the estimated fall in the loss for each count if it became two, where measured."""

    component: int
    gain: float | None


class Plan(msgspec.Struct, frozen=True, kw_only=True):
    """The controller's orders to a worker for one period. `Budget` turns them into an amount of work."""

    barrier: bool = False
    """The step that takes this exchange waits for every block."""
    refit: bool = False
    """Fit every row of the slice mode, and leave the other modes alone. The budget does not apply."""
    final: bool = False
    """With `refit`: no training follows, so negligible entries may be set to zero."""
    passes: float = 1.0
    """The period's length in passes over the block, unless the user gave a period."""
    seconds: float | None = None
    """A worker that has not finished its passes by then exchanges what it has."""
    step: float = 1.0
    """Multiplies the replica's own step size. Lowered when the fit stalls, and after a divergence."""
    caution: float = 1.0
    """The part of `step` that is due to divergences, which applies even to steps that have no noise."""
    pull: float = 0.0
    """For `elastic`, the spring's strength; for `tied`, the part of the way that a replica is pulled in."""
    probe: bool = True
    """Whether to report the loss of the center."""
    sample: float = 1.0
    """Train on this leading part of the slices, and propose no private rows. With `forget` or `momentum`."""
    as_sync: bool = False
    """Take a step of `sync`, whatever the method. With `undo`, propose the marked center's rows instead."""
    momentum: float = 0.0
    """With `as_sync`: start beyond the center, by this part of its latest move."""
    blur: float = 0.0
    """With `momentum`: also share this part of every row evenly among the components."""
    as_poisson: bool = False
    """Work as if the loss were Poisson, whose kernel finds the components of binary data sooner."""
    forget: bool = False
    """Poisson: fit a slice's row afresh at every visit, if the block holds enough of it."""
    scout: bool = False
    """Report a sketch of the components, if the block is fit to be a scout. Only with `barrier`."""
    mass: tuple[float, ...] = ()
    """Each component's count in the tensor, where the block's own counts would mislead."""
    undo: bool = False
    """Start from the center that was last marked, and not from the one given."""
    mark: bool = False
    """Remember the center that this period starts from (before `moves`)."""
    moves: tuple[Move, ...] = ()
    """Reseed before training."""
    surveyors: tuple[int, ...] = ()
    """If any, do not train: every block probes, and these also report merges and splits."""


class Probe(msgspec.Struct, frozen=True):
    """Losses on a sample of a block that is fixed for the replica's life, at any fixed scale."""

    loss: float
    """Of the center that the period started from, with the ridge penalty."""
    null: float


class Report(msgspec.Struct, frozen=True, kw_only=True):
    """What a worker tells the controller with an exchange. Small: no factor rows."""

    seconds: float = 0.0
    """Time spent in `train`."""
    entries: int = 0
    """Nonzeros visited."""
    passes: float = 1.0
    """The same in passes over the block, or over its sample. An empty block reports the plan's."""
    batches: float | None = None
    """Poisson: the same in mini-batches."""
    finite: bool = True
    """False if a proposal holds a NaN or an infinity."""
    probe: Probe | None = None
    mass: np.ndarray | None = None
    """Poisson: each component's count in the block, by the center (row 0) and by the proposal (row 1)."""
    sketch: np.ndarray | None = None
    """A scout's: a few numbers for each component, by which alike ones can be told."""
    merges: tuple[Merge, ...] = ()
    """Pairs of components that would lose least by being merged, best first."""
    splits: tuple[Split, ...] = ()
    """Components that may gain most by being split, best first."""
    grams: tuple[np.ndarray | None, ...] = ()
    """Gaussian, in a survey: for each mode, the Gram matrix of the layer, if this block answers for it."""
    explained: np.ndarray | None = None
    """In a check: what the center gains on the null model, for each group of slices."""


class Rule(msgspec.Struct, frozen=True, kw_only=True):
    """The controller's orders to the owners for one step. Every owner gets the same."""

    rate: float = 1.0
    """Multiplies every share of shared rows: center += rate * sum(share * (proposal - center))."""
    full: bool = True
    """Whether the step names every block."""
    mass: np.ndarray | None = None
    """Poisson: each component's count in the tensor before (row 0) and after (row 1) the step."""
    numbers: dict[int, tuple[int, ...]] | None = None
    """For each scout, the components to which its own are added."""
    put_back: bool = False
    """Every proposal holds the same earlier rows of the center, which return as they were."""


class Proposal(msgspec.Struct, frozen=True, eq=False):
    """A worker's update to the rows of one mode. The protocol cuts `rows` into shards along axis 0."""

    rows: np.ndarray
    share: np.ndarray
    """The weight of the rows: small, and sent whole to every owner."""
    block: int = 0
    """Whose it is, for a rule with `numbers`."""


class Verdict(enum.Enum):
    CONTINUE = enum.auto()
    DIVERGED = enum.auto()
    """Return to the latest saved version, and count a setback."""
    CONVERGED = enum.auto()
    """After this step the center is final, with private rows refitted to the final shared rows."""
    STOPPED = enum.auto()
    """As CONVERGED, but the time ran out first, or the fit came to rest short of an optimum."""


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

    def fit(self, loss: float) -> float:
        """The share of deviance explained. A tensor that the null model fits exactly has none to explain."""
        deviance = self.null - self.saturated
        return (self.null - loss) / deviance if deviance > 1e-12 * abs(self.null) else 0.0
