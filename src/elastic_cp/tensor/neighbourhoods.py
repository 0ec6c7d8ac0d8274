"""A week of taps with far more patterns than any rank, so that a fit has many local optima.

Each area of a city sends several kinds of rider to centres of very unequal pull. A rider keeps to a home
stop, three destinations, one fare and a time to leave. A fit must choose which flows to lump together.
"""

from collections.abc import Collection
from dataclasses import dataclass

import numpy as np

from elastic_cp.tensor.weeks import DAYS, ENTRIES_A_RIDER, FARES, HOURS_A_DAY, Riders, Stream, Week

CHANGES = ("new-fare", "closed-station", "lost-group")

KINDS = 7
STOPS_AN_AREA = 20
MOST_AREAS = 600
HUB_SHARE = 0.6
"""Of the riders who use an area, those who use its first stop."""
NEW_FARE_SHARE = 0.4
"""Of the largest kind of rider."""

# A rider's taps, by leg: from home, from the usual destination, and from two others.
_LEG_SHARES = np.array([0.40, 0.35, 0.15, 0.10])
_LEG_SPREADS_H = np.array([0.7, 0.7, 3.0, 3.0])
_ACTIVITY_SHAPE = 1.5
_PILOT_RIDERS = 2048
_PILOT_ROUNDS = 5


@dataclass(frozen=True)
class _Commuters(Riders):
    kind: np.ndarray
    stops: np.ndarray
    """riders × legs."""
    hours: np.ndarray
    """riders × legs."""
    fare: np.ndarray
    eagerness: np.ndarray
    """For a new fare, from 0 to 1."""


class Neighbourhoods(Week[_Commuters]):
    def __init__(
        self, riders: int, stations: int, seed: int = 0, week: int = 0, changes: Collection[str] = ()
    ) -> None:
        super().__init__(riders, stations, seed, week)
        rng = self._rng(Stream.PATTERNS)
        self._areas = areas = min(max(stations // STOPS_AN_AREA, 1), MOST_AREAS)
        self._hubs = np.arange(areas + 1) * stations // areas
        self._kind_shares = np.sort(rng.dirichlet(np.full(KINDS, 2.0)))[::-1]
        self._homes = rng.dirichlet(np.full(areas, 3.0))
        flows = _flows(areas, rng)
        self._destinations = _Choices(flows.reshape(-1, areas))
        self._fares = _Choices(rng.dirichlet(np.full(FARES, 0.25), KINDS) + 1e-3)
        self._day_shares = rng.dirichlet(np.full(DAYS, 2.0), KINDS)
        self._leaves_h, self._stays_h = rng.uniform(5, 15, KINDS), rng.uniform(3, 10, KINDS)
        self.busiest_hub = int(self._hubs[(self._kind_shares @ (self._homes @ flows)).argmax()])

        self._changes: Collection[str] = ()
        self._taps_a_rider = 2.0 * ENTRIES_A_RIDER
        self._entries_a_day = np.zeros(DAYS)
        for _ in range(_PILOT_ROUNDS):  # Repeated taps merge into one entry. Make up for that.
            rng = self._rng(Stream.PILOT)
            pilot = self._recruit(np.arange(_PILOT_RIDERS), np.zeros(_PILOT_RIDERS), rng)
            entries = np.array([len(self._entries(pilot, day, rng)["rider"]) for day in range(DAYS)])
            self._entries_a_day = entries * ENTRIES_A_RIDER / entries.sum()
            self._taps_a_rider *= ENTRIES_A_RIDER * pilot.activity.sum() / entries.sum()
        self._changes = changes

    def expected_entries(self) -> np.ndarray:
        return np.outer(self._entries_a_day, np.full(self.cohorts, self._riders / self.cohorts))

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

    def _entries(self, riders: _Commuters, day: int, rng: np.random.Generator) -> dict[str, np.ndarray]:
        """A change alters only the taps that it concerns, so the same week without it is its control."""
        rates = self._taps_a_rider * riders.activity * self._day_shares[riders.kind, day]
        taps = rng.poisson(np.outer(rates, _LEG_SHARES))
        taps[:, 0] += riders.sure_day == day
        legs = np.repeat(np.arange(taps.size), taps.ravel())
        spreads = np.tile(_LEG_SPREADS_H, len(taps)).take(legs)
        hours = np.floor(riders.hours.take(legs) + spreads * rng.standard_normal(len(legs), np.float32))
        rider, stops, fares = legs // len(_LEG_SHARES), riders.stops, riders.fare
        if "new-fare" in self._changes:
            fares = np.where((riders.kind == 0) & (riders.eagerness < NEW_FARE_SHARE), FARES, fares)
        if "closed-station" in self._changes:
            stops = np.where(stops == self.busiest_hub, (stops + 1) % self._stations, stops)
        if "lost-group" in self._changes:
            travels = riders.kind.take(rider) != 2
            rider, legs, hours = rider[travels], legs[travels], hours[travels]
        hours = hours.astype(np.int32) % HOURS_A_DAY
        return self._merged(riders, day, rider, stops.take(legs), hours, fares.take(rider))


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
