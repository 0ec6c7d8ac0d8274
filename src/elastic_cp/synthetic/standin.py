"""The stand-in for a week of transit taps: riders × stations × hours × fares, with planted patterns.

A pattern is a stretch of the network, a daily rhythm and a fare mix. A rider follows three patterns and
also returns to one station of their own, so no small rank fits exactly. Riders are numbered by their main
pattern and stations by popularity, so equal index ranges are as unlike as they can be.
"""

from dataclasses import dataclass

import numpy as np

from elastic_cp.synthetic.weeks import DAYS, ENTRIES_A_RIDER, FARES, HOURS_A_DAY, Riders, Stream, Week

WEEKDAYS = 5
PATTERNS = 40
HUB_FRACTION = 0.05
HUB_SHARE = 0.60

# A rider's taps, by routine: the main pattern at the rider's own station, the main pattern anywhere, and
# two other patterns.
_ROUTINE_SHARES = np.array([0.16, 0.49, 0.25, 0.10])
_ACTIVITY_SIGMA = 0.8
_PILOT_RIDERS = 4096
_PILOT_ROUNDS = 3


class Lottery:
    """Draws from one of several distributions with one look-up, in a table of equally likely tickets."""

    def __init__(self, weights: np.ndarray) -> None:
        rows, outcomes = weights.shape
        self._tickets_a_row = max(4096, 16 * outcomes)
        cumulative = np.cumsum(weights, axis=1)
        last_ticket = np.rint(cumulative / cumulative[:, -1:] * self._tickets_a_row).astype(np.int64)
        tickets = np.diff(last_ticket, axis=1, prepend=0)
        self._table = np.repeat(np.tile(np.arange(outcomes, dtype=np.int32), rows), tickets.ravel())

    def draw(self, rows: np.ndarray, rng: np.random.Generator) -> np.ndarray:
        """One outcome for each element of `rows`, from that row's distribution."""
        tickets = rng.integers(self._tickets_a_row, size=len(rows), dtype=np.int32)
        return np.asarray(self._table.take(rows * self._tickets_a_row + tickets))

    def pick(self, rows: np.ndarray, bits: np.ndarray) -> np.ndarray:
        """The same, by 32 random bits for each."""
        tickets = bits.astype(np.int64) * self._tickets_a_row >> 32
        return np.asarray(self._table.take(rows * self._tickets_a_row + tickets))


@dataclass(frozen=True)
class _Riders(Riders):
    patterns: np.ndarray
    """riders × routines."""
    own_station: np.ndarray


class StandIn(Week[_Riders]):
    def __init__(self, riders: int, stations: int, seed: int = 0, week: int = 0) -> None:
        super().__init__(riders, stations, seed, week)
        self._hubs = max(1, round(stations * HUB_FRACTION))

        rng = self._rng(Stream.PATTERNS)
        self._pattern_shares = rng.dirichlet(np.full(PATTERNS, 5.0))
        self._reach = reaches(PATTERNS, stations, rng)
        self._hour_lottery = Lottery(rhythms(PATTERNS, rng))
        self._fare_lottery = Lottery(rng.dirichlet(np.full(FARES, 0.2), PATTERNS) + 1e-3)
        weekend_levels = rng.choice([0.1, 0.5, 3.0], (PATTERNS, 1))
        day_levels = np.where(np.arange(DAYS) < WEEKDAYS, 1.0, weekend_levels)
        self._day_shares = day_levels / day_levels.sum(axis=1, keepdims=True)
        self._calibrate()

    def expected_entries(self) -> np.ndarray:
        middles = (np.arange(self.cohorts) + 0.5) / self.cohorts
        main_share = _ROUTINE_SHARES[:2].sum()
        shares = main_share * self._day_shares[self._main_pattern(middles)]
        shares += (1 - main_share) * self._day_shares.mean(axis=0)
        return np.asarray(shares.T * ENTRIES_A_RIDER * self._riders / self.cohorts)

    def _calibrate(self) -> None:
        """Repeated taps merge into one entry, more so at hubs and in small networks. Make up for that."""
        self._taps_a_rider = float(ENTRIES_A_RIDER)
        hub_odds = wanted_odds = HUB_SHARE / (1 - HUB_SHARE)
        self._place_stations(hub_odds)
        positions = np.arange(_PILOT_RIDERS) / _PILOT_RIDERS
        for _ in range(_PILOT_ROUNDS):
            rng = self._rng(Stream.PILOT)
            pilot = self._recruit(np.arange(_PILOT_RIDERS), positions, rng)
            stations = np.concatenate([self._entries(pilot, day, rng)["station"] for day in range(DAYS)])
            self._taps_a_rider *= ENTRIES_A_RIDER * pilot.activity.sum() / len(stations)
            at_hubs = int(np.count_nonzero(stations < self._hubs))
            if at_hubs < len(stations):
                hub_odds *= wanted_odds * (len(stations) - at_hubs) / at_hubs
                self._place_stations(hub_odds)

    def _place_stations(self, hub_odds: float) -> None:
        """Scale the patterns' reach until, together, they give each station its share of the taps."""
        popularity = np.arange(1, self._stations + 1) ** -0.5
        popularity[: self._hubs] *= hub_odds / popularity[: self._hubs].sum()
        popularity[self._hubs :] /= popularity[self._hubs :].sum()
        weights = self._reach.copy()
        for _ in range(20):
            weights *= (self._pattern_shares / weights.sum(axis=1))[:, None]
            weights *= popularity / weights.sum(axis=0)
        self._station_lottery = Lottery(weights)

    def _main_pattern(self, positions: np.ndarray) -> np.ndarray:
        """`positions` run from 0 at the first rider to 1 at the last."""
        return np.searchsorted(np.cumsum(self._pattern_shares)[:-1], positions).astype(np.int32)

    def _recruit(self, labels: np.ndarray, positions: np.ndarray, rng: np.random.Generator) -> _Riders:
        count = len(labels)
        main = self._main_pattern(positions)
        others = self._main_pattern(rng.random((count, 2)))
        return _Riders(
            labels=labels,
            patterns=np.column_stack([main, main, others]),
            own_station=self._station_lottery.draw(main, rng),
            activity=rng.lognormal(-(_ACTIVITY_SIGMA**2) / 2, _ACTIVITY_SIGMA, count),
            sure_day=rng.integers(DAYS, size=count),
        )

    def _entries(self, riders: _Riders, day: int, rng: np.random.Generator) -> dict[str, np.ndarray]:
        rates = self._day_shares[:, day].take(riders.patterns) * _ROUTINE_SHARES
        taps = rng.poisson(rates * (self._taps_a_rider * riders.activity)[:, None])
        taps[:, 0] += riders.sure_day == day

        routines = np.repeat(np.arange(taps.size, dtype=np.int32), taps.ravel())
        rider = routines // len(_ROUTINE_SHARES)
        at_own_station = routines == rider * len(_ROUTINE_SHARES)
        pattern = np.repeat(riders.patterns.ravel(), taps.ravel())
        station = self._station_lottery.draw(pattern, rng)
        station = np.where(at_own_station, riders.own_station.take(rider), station)
        hour, fare = self._hour_lottery.draw(pattern, rng), self._fare_lottery.draw(pattern, rng)
        return self._merged(riders, day, rider, station, hour, fare)


def reaches(patterns: int, stations: int, rng: np.random.Generator) -> np.ndarray:
    """patterns × stations. Stations lie on a ring, and a pattern favours, unevenly, one stretch of it."""
    offsets = rng.random(stations) - rng.random((patterns, 1))
    distances = np.abs(offsets - np.rint(offsets))
    nearness = np.exp(-np.square(distances / 0.05)) + 0.003
    return np.asarray(nearness * rng.exponential(size=nearness.shape) + 1e-9)


def rhythms(patterns: int, rng: np.random.Generator) -> np.ndarray:
    """patterns × hours of the day: two peaks on a low floor."""
    peak_hours = rng.uniform(5, 23, (patterns, 2, 1))
    widths = rng.uniform(0.8, 3, (patterns, 2, 1))
    peaks = np.exp(-np.square((np.arange(HOURS_A_DAY) - peak_hours) / widths))
    return np.asarray(peaks.sum(axis=1) + 0.01)
