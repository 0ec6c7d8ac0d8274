"""Workers' reports in a form that can be added up on its way, so that the controller reads only their sum."""

import functools
from collections.abc import Iterable, Mapping, Sequence
from typing import NamedTuple

import msgspec
import numpy as np

from elastic_cp.model.exchange import Gauge, Report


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
    drowned: bool
    finite: bool
    mass: np.ndarray | None
    change: Gauge | None
    """What the gauges have changed by, from none at first."""
    turn: int | None = None
    """The latest that any report gives."""
    overdue: Gauge | None = None
    """The part of the change that is of earlier turns."""

    def before(self, turn: int | None) -> Gauge | None:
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
            any(term.drowned for term in terms),
            all(term.finite for term in terms),
            np.sum(masses, axis=0) if masses else None,
            add_gauges(term.change for term in terms),
            turn,
            add_gauges(term.before(turn) for term in terms),
        )


class Tallier:
    """Remembers each block's last gauge. One controller must be given every tally that it makes."""

    def __init__(self) -> None:
        self._gauges: dict[int, Gauge] = {}

    def __call__(self, reports: Mapping[int, Report]) -> Tally:
        return Tally.add([self._one(block, report) for block, report in reports.items()])

    def _one(self, block: int, report: Report) -> Tally:
        gauge, last, passes = report.gauge, self._gauges.get(block), report.passes or 1
        if gauge:
            self._gauges[block] = gauge
        return Tally(
            {block: (report.entries, round(report.entries / passes))},
            Typical(report.passes, report.seconds / passes, report.spread, report.moved),
            report.seconds,
            report.entries / passes * report.stride,
            report.precise,
            report.drowned,
            report.finite and (gauge is None or bool(np.isfinite(gauge.loss))),
            report.mass,
            _plus(gauge, last, -1) if gauge and last else gauge,
            report.turn,
        )


def add_gauges(gauges: Iterable[Gauge | None]) -> Gauge | None:
    terms = [gauge for gauge in gauges if gauge]
    return functools.reduce(_plus, terms) if terms else None


def _plus(one: Gauge, other: Gauge, sign: int = 1) -> Gauge:
    """An empty block's gauge has no groups."""
    groups = one.groups
    if other.groups is not None:
        groups = sign * other.groups + (0 if groups is None else groups)
    saturated = one.saturated + sign * other.saturated
    return Gauge(one.loss + sign * other.loss, one.null + sign * other.null, groups, saturated)
