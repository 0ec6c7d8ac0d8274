"""What the hard kinds of week share: riders of several kinds, in a world that can change."""

from collections.abc import Collection
from dataclasses import dataclass
from typing import TypeVar

import numpy as np

from elastic_cp.synthetic.weeks import DAYS, ENTRIES_A_RIDER, FARES, HOURS_A_DAY, Riders, Stream, Week

CHANGES = ("new-fare", "closed-station", "lost-group")

NEW_FARE_SHARE = 0.4
"""Of the largest kind of rider."""

_PILOT_RIDERS = 2048
_PILOT_ROUNDS = 5


@dataclass(frozen=True)
class RidersOfKinds(Riders):
    kind: np.ndarray
    """The kinds are numbered from the largest down."""
    eagerness: np.ndarray
    """For a new fare, from 0 to 1."""


R = TypeVar("R", bound=RidersOfKinds)


class ChangingWeek(Week[R]):
    """A change alters only the taps that it concerns, so the same week without it is its control."""

    def __init__(
        self, riders: int, stations: int, seed: int = 0, week: int = 0, changes: Collection[str] = ()
    ) -> None:
        super().__init__(riders, stations, seed, week)
        self.busiest_hub = self._lay_out(self._rng(Stream.PATTERNS))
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

    def _lay_out(self, rng: np.random.Generator) -> int:
        """Draw the patterns, and return the busiest hub."""
        raise NotImplementedError

    def _taps(self, riders: R, day: int, rng: np.random.Generator) -> tuple[np.ndarray, ...]:
        """Each tap's place among `riders`, station, time in hours since a midnight, and fare."""
        raise NotImplementedError

    def expected_entries(self) -> np.ndarray:
        return np.outer(self._entries_a_day, np.full(self.cohorts, self._riders / self.cohorts))

    def _entries(self, riders: R, day: int, rng: np.random.Generator) -> dict[str, np.ndarray]:
        rider, station, time_h, fare = self._taps(riders, day, rng)
        if "new-fare" in self._changes:
            switches = (riders.kind == 0) & (riders.eagerness < NEW_FARE_SHARE)
            fare = np.where(switches.take(rider), FARES, fare)
        if "closed-station" in self._changes:
            station = np.where(station == self.busiest_hub, (station + 1) % self._stations, station)
        if "lost-group" in self._changes:
            travels = riders.kind.take(rider) != 2
            rider, station, time_h, fare = (column[travels] for column in (rider, station, time_h, fare))
        return self._merged(
            riders, day, rider, station, np.floor(time_h).astype(np.int32) % HOURS_A_DAY, fare
        )
