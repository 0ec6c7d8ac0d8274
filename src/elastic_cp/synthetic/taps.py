"""Single taps with planted patterns, in order of time.

A pattern is a stretch of the network, a daily rhythm and a fare mix. A card follows two patterns, and also
returns to a station of its own, so no small rank fits exactly.

A tap is a function of its day and its number in that day, through hashes in place of a random stream. So any
tap can be drawn again by itself, as a late or repeated row needs, and nothing is kept for a card.
"""

from dataclasses import dataclass

import numpy as np

from elastic_cp.synthetic.standin import WEEKDAYS, Lottery, reaches, rhythms
from elastic_cp.synthetic.weeks import DAYS, FARES, HOURS_A_DAY, WEEKLY_CHURN, Stream, rng_of

PATTERNS = 24
TAPS_A_WEEK = 17
"""Of the average card."""
HOUR_S, DAY_S = 3600, 86_400
OUTAGE_HOURS = 4

_NUMBERS_A_DAY = 10**10
_WEEKS_A_CARD = round(1 / WEEKLY_CHURN)
_OWN_STATION_SHARE, _MAIN_PATTERN_SHARE = 0.16, 0.75


@dataclass(frozen=True)
class Taps:
    """Each field has an element for each tap."""

    transaction: np.ndarray
    card: np.ndarray
    station: np.ndarray
    second: np.ndarray
    """Since the first midnight of week 0."""
    fare: np.ndarray

    def __len__(self) -> int:
        return len(self.transaction)

    def __getitem__(self, rows: np.ndarray) -> "Taps":
        return Taps(*(column[rows] for column in vars(self).values()))


def mixed(numbers: np.ndarray, salt: np.uint64) -> np.ndarray:
    """SplitMix64's output (Steele, Lea and Flood, 2014). Distinct numbers give distinct bits."""
    bits = numbers.view(np.uint64) * np.uint64(0x9E3779B97F4A7C15)
    bits += salt
    for shift, factor in ((30, 0xBF58476D1CE4E5B9), (27, 0x94D049BB133111EB)):
        bits ^= bits >> np.uint64(shift)
        bits *= np.uint64(factor)
    bits ^= bits >> np.uint64(31)
    return np.asarray(bits)


class Network:
    """The cards, stations and patterns of one seed."""

    def __init__(self, cards: int, stations: int, seed: int) -> None:
        self.cards, self.stations, self._seed = cards, stations, seed
        rng = rng_of(seed, Stream.PATTERNS)
        self._salts = rng.integers(2**64, size=3, dtype=np.uint64)
        self._stations = Lottery(reaches(PATTERNS, stations, rng) * np.arange(1, stations + 1) ** -0.8)
        self._fares = Lottery(rng.dirichlet(np.full(FARES, 0.2), PATTERNS) + 1e-3)
        levels = np.where(np.arange(DAYS) < WEEKDAYS, 1.0, rng.choice([0.1, 0.5, 1.5], (PATTERNS, 1)))
        rates = (levels[:, :, None] * rhythms(PATTERNS, rng)[:, None, :]).reshape(PATTERNS, -1)
        rates *= (rng.dirichlet(np.full(PATTERNS, 5.0)) / rates.sum(axis=1))[:, None]
        self._patterns = Lottery(rates.T)
        self._taps_an_hour = rates.sum(axis=0).reshape(DAYS, HOURS_A_DAY) * TAPS_A_WEEK * cards

    def timeline(self, day: int) -> np.ndarray:
        """For each second of the day, and for its end, the number of the next transaction."""
        rates = np.repeat(self._taps_an_hour[day % DAYS] / HOUR_S, HOUR_S)
        taps = rng_of(self._seed, Stream.TAPS, day).poisson(rates)
        return np.cumsum(np.append((day + 1) * _NUMBERS_A_DAY, taps))

    def outages(self, day: int, share: float) -> np.ndarray:
        """stations × the day's spans of OUTAGE_HOURS: whether nothing is recorded."""
        shape = self.stations, HOURS_A_DAY // OUTAGE_HOURS
        return rng_of(self._seed, Stream.OUTAGES, day).random(shape) < share

    def taps(self, day: int, timeline: np.ndarray, transactions: np.ndarray) -> Taps:
        second = np.searchsorted(timeline, transactions, "right") - 1
        first, more = (mixed(transactions, salt).view(np.uint32) for salt in self._salts[:2])
        activity, where, what, how = first[::2], first[1::2], more[::2], more[1::2]
        pattern = self._patterns.pick(second // HOUR_S + day % DAYS * HOURS_A_DAY, what)
        routine = how.astype(np.uint8)
        place = self._follower(pattern, activity, is_main=routine < round(256 * _MAIN_PATTERN_SHARE))
        home = np.flatnonzero(routine < round(256 * _OWN_STATION_SHARE))
        where[home] = mixed(place[home], self._salts[2]).astype(np.uint32)
        # Every tenth week, a new card takes the place.
        age = place // PATTERNS
        generation = (day // DAYS + age) // _WEEKS_A_CARD - age // _WEEKS_A_CARD
        return Taps(
            transactions,
            generation * self.cards + place,
            self._stations.pick(pattern, where),
            second + day * DAY_S,
            self._fares.pick(pattern, how),
        )

    def _follower(self, pattern: np.ndarray, activity: np.ndarray, *, is_main: np.ndarray) -> np.ndarray:
        """A place among the cards, the busiest first. In base PATTERNS, its last digits are its patterns."""
        share = activity * 2.0**-32
        drawn = (share * np.sqrt(share) * self.cards).astype(np.int64)
        above = drawn // PATTERNS
        as_second = drawn + (above // PATTERNS * PATTERNS + pattern - above) * PATTERNS
        place = np.where(is_main, above * PATTERNS + pattern, as_second)
        return np.asarray(np.where(place < self.cards, place, drawn))
