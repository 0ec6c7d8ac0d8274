"""A week of taps with far more patterns than any rank, so that a fit has many local optima.

Each area of a city sends several kinds of rider to centres of very unequal pull. A rider keeps to a home
stop, three destinations, one fare and a time to leave. A fit must choose which flows to lump together.
"""

from dataclasses import dataclass

import numpy as np

from elastic_cp.synthetic.hard_weeks import ChangingWeek, RidersOfKinds
from elastic_cp.synthetic.weeks import DAYS, FARES

KINDS = 7
STOPS_AN_AREA = 20
MOST_AREAS = 600
HUB_SHARE = 0.6
"""Of the riders who use an area, those who use its first stop."""

# A rider's taps, by leg: from home, from the usual destination, and from two others.
_LEG_SHARES = np.array([0.40, 0.35, 0.15, 0.10])
_LEG_SPREADS_H = np.array([0.7, 0.7, 3.0, 3.0])
_ACTIVITY_SHAPE = 1.5


@dataclass(frozen=True)
class _Commuters(RidersOfKinds):
    stops: np.ndarray
    """riders × legs."""
    hours: np.ndarray
    """riders × legs."""
    fare: np.ndarray


class Neighbourhoods(ChangingWeek[_Commuters]):
    def _lay_out(self, rng: np.random.Generator) -> int:
        self._areas = areas = min(max(self._stations // STOPS_AN_AREA, 1), MOST_AREAS)
        self._hubs = np.arange(areas + 1) * self._stations // areas
        self._kind_shares = np.sort(rng.dirichlet(np.full(KINDS, 2.0)))[::-1]
        self._homes = rng.dirichlet(np.full(areas, 3.0))
        flows = _flows(areas, rng)
        self._destinations = _Choices(flows.reshape(-1, areas))
        self._fares = _Choices(rng.dirichlet(np.full(FARES, 0.25), KINDS) + 1e-3)
        self._day_shares = rng.dirichlet(np.full(DAYS, 2.0), KINDS)
        self._leaves_h, self._stays_h = rng.uniform(5, 15, KINDS), rng.uniform(3, 10, KINDS)
        return int(self._hubs[(self._kind_shares @ (self._homes @ flows)).argmax()])

    def _recruit(self, labels: np.ndarray, positions: np.ndarray, rng: np.random.Generator) -> _Commuters:
        count, legs = len(labels), len(_LEG_SHARES)
        kind, home = (
            rng.choice(KINDS, count, p=self._kind_shares),
            rng.choice(self._areas, count, p=self._homes),
        )
        away = [self._destinations.draw(kind * self._areas + home, rng) for _ in range(legs - 1)]
        areas = np.column_stack([home, *away])
        any_stop = rng.integers(self._hubs[areas], self._hubs[areas + 1])
        leaves_h = self._leaves_h[kind] + rng.normal(size=count)
        return _Commuters(
            labels=labels,
            activity=rng.gamma(_ACTIVITY_SHAPE, 1 / _ACTIVITY_SHAPE, count),
            sure_day=rng.integers(DAYS, size=count),
            kind=kind,
            stops=np.where(rng.random(areas.shape) < HUB_SHARE, self._hubs[areas], any_stop),
            hours=leaves_h[:, None] + np.outer(self._stays_h[kind], np.arange(legs) > 0),
            fare=self._fares.draw(kind, rng),
            eagerness=rng.random(count),
        )

    def _taps(self, riders: _Commuters, day: int, rng: np.random.Generator) -> tuple[np.ndarray, ...]:
        rates = self._taps_a_rider * riders.activity * self._day_shares[riders.kind, day]
        taps = rng.poisson(np.outer(rates, _LEG_SHARES))
        taps[:, 0] += riders.sure_day == day
        legs = np.repeat(np.arange(taps.size), taps.ravel())
        spreads = np.tile(_LEG_SPREADS_H, len(taps)).take(legs)
        time_h = riders.hours.take(legs) + spreads * rng.standard_normal(len(legs), np.float32)
        rider = legs // len(_LEG_SHARES)
        return rider, riders.stops.take(legs), time_h, riders.fare.take(rider)


class _Choices:
    """Draws from one of many distributions, too many for a table of tickets."""

    def __init__(self, weights: np.ndarray) -> None:
        self._outcomes = weights.shape[1]
        self._ends = np.cumsum(weights / weights.sum(axis=1, keepdims=True))

    def draw(self, rows: np.ndarray, rng: np.random.Generator) -> np.ndarray:
        tickets = rows + rng.random(len(rows))
        order, places = np.argsort(tickets), np.empty(len(rows), np.int64)
        places[order] = np.searchsorted(self._ends, tickets[order])  # In order, it stays in the cache.
        return np.asarray(np.clip(places - rows * self._outcomes, 0, self._outcomes - 1))


def _flows(areas: int, rng: np.random.Generator) -> np.ndarray:
    """kinds × home areas × destinations, by a gravity model: a heavy-tailed pull that fades with distance."""
    places = rng.normal(size=(areas, 2))
    distances = np.linalg.norm(places[:, None] - places, axis=2)
    pulls = np.minimum(rng.pareto(1.3, areas) + 0.3 * rng.pareto(1.3, (KINDS, areas)), 150)
    flows = pulls[:, None, :] * np.exp(-distances / rng.uniform(0.15, 0.7, (KINDS, 1, 1)))
    return np.asarray(flows / flows.sum(axis=2, keepdims=True))
