"""What the synthetic weeks of taps share: their cohorts of riders, their churn and their columns.

The taps of one cohort (a run of riders) on one day have their own random stream. Any of them can be drawn
without the others, and no two share a cell.
"""

from dataclasses import dataclass
from enum import IntEnum
from typing import Generic, TypeVar

import numpy as np

DAYS = 7
HOURS_A_DAY = 24
FARES = 9
ENTRIES_A_RIDER = 75
WEEKLY_CHURN = 0.10
COLUMNS = ("rider", "station", "hour", "fare", "count")

_HOUR_BITS = 5
_FARE_BITS = 4


class Stream(IntEnum):
    PATTERNS = 0
    RIDERS = 1
    TAPS = 2
    PILOT = 3
    OUTAGES = 4


def rng_of(seed: int, *stream: int) -> np.random.Generator:
    return np.random.default_rng(np.random.SeedSequence(seed, spawn_key=stream))


@dataclass(frozen=True)
class Riders:
    """Each field has an element or a row for each rider."""

    labels: np.ndarray
    activity: np.ndarray
    """Averages 1."""
    sure_day: np.ndarray
    """A day with at least one tap, so that every rider is in the tensor."""


R = TypeVar("R", bound=Riders)


class Week(Generic[R]):
    """Weeks of one seed share their patterns. Each week draws its taps anew and replaces a tenth of the
    riders; whoever takes place `i` in week `w` has the label `w * riders + i`."""

    def __init__(self, riders: int, stations: int, seed: int, week: int) -> None:
        self._riders, self._stations, self._seed, self._week = riders, stations, seed, week
        # Enough cohorts to share out among hundreds of machines, each small enough to stay in cache.
        self.cohorts = max(min(-(-riders // 256), 128), -(-riders // 16_384))

    def expected_entries(self) -> np.ndarray:
        """Roughly how many entries `draw` returns, as days × cohorts."""
        raise NotImplementedError

    def _recruit(self, labels: np.ndarray, positions: np.ndarray, rng: np.random.Generator) -> R:
        """`positions` run from 0 at the first rider to 1 at the last."""
        raise NotImplementedError

    def _entries(self, riders: R, day: int, rng: np.random.Generator) -> dict[str, np.ndarray]:
        raise NotImplementedError

    def draw(self, day: int, cohort: int) -> dict[str, np.ndarray]:
        """The entries of one cohort on one day, by column, sorted and without repeats."""
        return self._entries(self._cohort(cohort), day, self._rng(Stream.TAPS, self._week, day, cohort))

    def _rng(self, *stream: int) -> np.random.Generator:
        return rng_of(self._seed, *stream)

    def _cohort(self, cohort: int) -> R:
        first, end = (self._riders * edge // self.cohorts for edge in (cohort, cohort + 1))
        places = np.arange(first, end, dtype=np.int64)
        positions = places / self._riders
        riders = self._recruit(places.copy(), positions, self._rng(Stream.RIDERS, 0, cohort))
        for week in range(1, self._week + 1):
            rng = self._rng(Stream.RIDERS, week, cohort)
            leaving = rng.random(len(places)) < WEEKLY_CHURN
            newcomers = self._recruit(week * self._riders + places[leaving], positions[leaving], rng)
            for trait, values in vars(newcomers).items():
                getattr(riders, trait)[leaving] = values
        return riders

    def _merged(
        self, riders: R, day: int, rider: np.ndarray, station: np.ndarray, hour: np.ndarray, fare: np.ndarray
    ) -> dict[str, np.ndarray]:
        """From each tap's place among `riders`, station, hour of the day and fare."""
        station_bits = self._stations.bit_length()
        cells = rider.astype(np.int64)
        for bits, field in ((station_bits, station), (_HOUR_BITS, hour), (_FARE_BITS, fare)):
            cells <<= bits
            cells |= field
        cells, counts = np.unique(cells, return_counts=True)

        low_bits = cells.astype(np.int32)
        return {
            "rider": riders.labels.take(cells >> (station_bits + _HOUR_BITS + _FARE_BITS)),
            "station": _field(low_bits, _HOUR_BITS + _FARE_BITS, station_bits),
            "hour": _field(low_bits, _FARE_BITS, _HOUR_BITS) + day * HOURS_A_DAY,
            "fare": _field(low_bits, 0, _FARE_BITS),
            "count": counts.astype(np.int32),
        }


def _field(cells: np.ndarray, shift: int, bits: int) -> np.ndarray:
    return np.asarray((cells >> shift) & ((1 << bits) - 1))
