"""Workers' reports in a form that can be added up on its way, so that the controller reads only their sum."""

import functools
from collections.abc import Collection, Iterable, Mapping, Sequence
from typing import NamedTuple

import msgspec
import numpy as np

from elastic_cp.model.exchange import ProgressEstimate, Report


class Typical(NamedTuple):
    """Medians over the blocks. In a sum of sums they are the medians of the terms' medians."""

    passes: float
    pass_seconds: float
    spread: float
    moved: float


class Tally(msgspec.Struct, frozen=True, array_like=True):
    """The reports of some blocks."""

    work: dict[int, tuple[int, int]]
    """By block: the entries that it visited, and those of a whole pass."""
    typical: Typical
    longest_s: float
    strides: float
    """Each weighed by the entries of its block's pass."""
    precise: bool
    doubt: str
    finite: bool
    mass: np.ndarray | None
    change: ProgressEstimate | None
    """What the progress estimates have changed by, from none at first."""
    turn: int | None = None
    """The latest that any report gives."""
    overdue: ProgressEstimate | None = None
    """The part of the change that is of earlier turns."""
    restarted: int = 0
    """The entries of the blocks whose new workers gave their first estimate. The change lacks their gain."""
    unsure: float = 0.0
    squares: tuple[float, ...] = (0.0, 0.0, 0.0)
    is_partial: bool = False

    def before(self, turn: int | None) -> ProgressEstimate | None:
        """The part of the change that is of turns before this one, or the tally's own."""
        return self.overdue if self.turn in (turn, None) else self.change

    @classmethod
    def add(cls, terms: Sequence["Tally"]) -> "Tally":
        """Of different blocks."""
        if len(terms) == 1:
            return terms[0]
        typical = np.repeat([term.typical for term in terms], [len(term.work) for term in terms], axis=0)
        masses = [term.mass for term in terms if term.mass is not None]
        turn = max((term.turn for term in terms if term.turn is not None), default=None)
        return cls(
            {block: work for term in terms for block, work in term.work.items()},
            Typical(*np.median(typical, axis=0).tolist()),
            max(term.longest_s for term in terms),
            sum(term.strides for term in terms),
            all(term.precise for term in terms),
            max(term.doubt for term in terms),
            all(term.finite for term in terms),
            np.sum(masses, axis=0) if masses else None,
            add_progress_estimates(term.change for term in terms),
            turn,
            add_progress_estimates(term.before(turn) for term in terms),
            sum(term.restarted for term in terms),
            sum(term.unsure for term in terms),
            tuple(map(sum, zip(*(term.squares for term in terms), strict=True))),
            any(term.is_partial for term in terms),
        )


class Tallier:
    """Remembers each block's last progress estimate.

    One controller must be given every tally that it makes.
    """

    def __init__(self, successors: Collection[int] = ()) -> None:
        """The controller has an estimate of each of the `successors` from a lost worker. Their first shows no
        change."""
        self._progress_estimates: dict[int, ProgressEstimate] = {}
        self._successors = successors

    def __call__(self, reports: Mapping[int, Report]) -> Tally:
        return Tally.add([self._one(block, report) for block, report in reports.items()])

    def _one(self, block: int, report: Report) -> Tally:
        progress_estimate, last, passes = (
            report.progress_estimate,
            self._progress_estimates.get(block),
            report.passes or 1,
        )
        whole = round(report.entries / passes)
        if is_first := bool(progress_estimate and last is None and block in self._successors):
            last = progress_estimate
        if progress_estimate:
            self._progress_estimates[block] = progress_estimate
        return Tally(
            {block: (report.entries, whole)},
            Typical(report.passes, report.seconds / passes, report.spread, report.moved),
            report.seconds,
            report.entries / passes * report.stride,
            report.precise,
            report.doubt,
            report.finite and (progress_estimate is None or bool(np.isfinite(progress_estimate.loss))),
            report.mass,
            _plus(progress_estimate, last, -1) if progress_estimate and last else progress_estimate,
            report.turn,
            restarted=whole * is_first,
            unsure=report.unsure,
            squares=report.squares,
            is_partial=report.is_partial,
        )


def add_progress_estimates(progress_estimates: Iterable[ProgressEstimate | None]) -> ProgressEstimate | None:
    terms = [progress_estimate for progress_estimate in progress_estimates if progress_estimate]
    return functools.reduce(_plus, terms) if terms else None


def _plus(one: ProgressEstimate, other: ProgressEstimate, sign: int = 1) -> ProgressEstimate:
    """An empty block's progress estimate has no groups."""
    groups = one.groups
    if other.groups is not None:
        groups = sign * other.groups + (0 if groups is None else groups)
    saturated = one.saturated + sign * other.saturated
    return ProgressEstimate(one.loss + sign * other.loss, one.null + sign * other.null, groups, saturated)
