"""A week of taps that is hard in other ways than the neighbourhoods are: nothing in it falls into groups.

Lines of very unequal use cross at random, so every station serves several and no two stations are alike. A
rider mixes stretches of two lines. Trains run along a line, so the hour drifts with the place, and the fare
goes by zones. Some taps are at events, each a small, sharp pattern. A few riders are extremely busy.
"""

from dataclasses import dataclass

import numpy as np

from elastic_cp.synthetic.hard_weeks import ChangingWeek, RidersOfKinds
from elastic_cp.synthetic.weeks import DAYS, FARES

LINES = 90
LINES_A_STATION = 3
RUNS_A_DAY = 3
ZONES = 3
EVENTS = 40
EVENT_SHARE = 0.05
"""Of all taps."""

_STRETCH = 0.12
"""A tap's mean distance from the middle of its rider's stretch, as a share of the line."""
_SPREAD_H = 1.0
_ACTIVITY_TAIL = 2.0
"""Of a Lomax distribution, whose mean is then 1. The busiest 1% of riders have a fifth of the taps."""


@dataclass(frozen=True)
class _Passengers(RidersOfKinds):
    routes: np.ndarray
    """riders × 3: the main line, which is the rider's kind, another line, and an event."""
    middles: np.ndarray
    """riders × 3, from 0 to 1 along each route."""
    shares: np.ndarray
    """riders × 3, of the rider's taps."""


class Lines(ChangingWeek[_Passengers]):
    """A route is a line, or an event: a route with one station, one day and one time. Lines are loops."""

    def _lay_out(self, rng: np.random.Generator) -> int:
        routes, stops = LINES + EVENTS, -(-LINES_A_STATION * self._stations // LINES)
        self._line_shares, self._event_shares = _zipf(LINES), _zipf(EVENTS)
        self._stops = rng.integers(self._stations, size=(routes, stops))
        self._stops[:LINES] = rng.permutation(LINES * stops).reshape(LINES, stops) % self._stations
        self._departures_h = rng.uniform(5, 20, (routes, RUNS_A_DAY))
        self._lengths_h = rng.uniform(1, 6, routes)
        self._day_shares = rng.dirichlet(np.full(DAYS, 4.0), routes)
        self._fares = rng.integers(FARES, size=(routes, ZONES))
        for table in (self._stops, self._departures_h, self._fares):
            table[LINES:] = table[LINES:, :1]
        self._lengths_h[LINES:] = 0
        self._day_shares[LINES:] = np.eye(DAYS)[rng.integers(DAYS, size=EVENTS)]
        use = np.concatenate([(1 - EVENT_SHARE) * self._line_shares, EVENT_SHARE * self._event_shares])
        return int(np.bincount(self._stops.ravel(), np.repeat(use, stops)).argmax())

    def _recruit(self, labels: np.ndarray, positions: np.ndarray, rng: np.random.Generator) -> _Passengers:
        count = len(labels)
        lines = rng.choice(LINES, (count, 2), p=self._line_shares)
        on_main = rng.uniform(0.5, 1, count)
        on_lines = (1 - EVENT_SHARE) * np.column_stack([on_main, 1 - on_main])
        return _Passengers(
            labels=labels,
            activity=rng.pareto(_ACTIVITY_TAIL, count),
            sure_day=rng.integers(DAYS, size=count),
            kind=lines[:, 0].copy(),
            eagerness=rng.random(count),
            routes=np.column_stack([lines, LINES + rng.choice(EVENTS, count, p=self._event_shares)]),
            middles=rng.random((count, 3)),
            shares=np.column_stack([on_lines, np.full(count, EVENT_SHARE)]),
        )

    def _taps(self, riders: _Passengers, day: int, rng: np.random.Generator) -> tuple[np.ndarray, ...]:
        rates = riders.shares * self._day_shares[riders.routes, day]
        taps = rng.poisson(rates * (self._taps_a_rider * riders.activity)[:, None])
        taps[:, 0] += riders.sure_day == day
        ride = np.repeat(np.arange(taps.size), taps.ravel())
        route = riders.routes.take(ride)
        place = riders.middles.take(ride) + rng.laplace(0, _STRETCH, len(ride))
        place -= np.floor(place)
        time_h = _along(self._departures_h, route, rng.random(len(ride)))
        time_h += place * self._lengths_h.take(route) + _SPREAD_H * rng.standard_normal(len(ride), np.float32)
        return ride // 3, _along(self._stops, route, place), time_h, _along(self._fares, route, place)


def _along(table: np.ndarray, rows: np.ndarray, places: np.ndarray) -> np.ndarray:
    """From each of `rows`, the element at a place from 0 to 1."""
    width = table.shape[1]
    return np.asarray(table.take(rows * width + np.minimum((places * width).astype(np.int64), width - 1)))


def _zipf(count: int) -> np.ndarray:
    weights = 1 / np.arange(1, count + 1)
    return np.asarray(weights / weights.sum())
