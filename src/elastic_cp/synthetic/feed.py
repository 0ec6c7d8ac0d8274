"""The rows by which a fare system reports its taps: in batches, and some late, twice or wrongly at first.

Such trouble never changes the taps. If the last row of each transaction counts, a feed with it has the same
tensor as one without. An outage removes taps, and changes no other.
"""

from collections import Counter
from collections.abc import Iterator
from dataclasses import dataclass, replace
from datetime import date, timedelta

import numpy as np
import pyarrow as pa

from elastic_cp.synthetic.taps import DAY_S, HOUR_S, OUTAGE_HOURS, TAPS_A_WEEK, Network, Taps, mixed
from elastic_cp.synthetic.weeks import DAYS, FARES, Stream, rng_of
from elastic_cp.tensor.arrays import as_arrow, text_array

FIRST_MONDAY = date(2025, 3, 3)
_CODED_TEXT = pa.dictionary(pa.int32(), pa.string())
SCHEMA = pa.schema(
    pa.field(name, kind, nullable=False)
    for name, kind in {
        "transaction": pa.int64(),
        "card": pa.string(),
        "station": _CODED_TEXT,
        "time": pa.timestamp("s"),
        "fare": _CODED_TEXT,
        "gate": pa.int32(),
        "cents": pa.int32(),
    }.items()
)

_FIRST_SECOND = (FIRST_MONDAY - date(1970, 1, 1)).days * DAY_S
_CENTS = {"adult": 290, "child": 145, "student": 190, "senior": 145, "airport": 850, "transfer": 50}
_CENTS |= dict.fromkeys(("day pass", "monthly pass", "staff"), 0)
_HEX_DIGITS = np.frombuffer(np.arange(2**16, dtype=">u2").tobytes().hex().upper().encode(), np.uint32)
_TAPS_A_BATCH = 800_000
_TAPS_AT_ONCE = 1 << 17
"""Fewer, and threads queue for the interpreter lock; more, and the arrays leave the cache."""


@dataclass(frozen=True)
class Trouble:
    """Shares of the taps; for outages, of the stations' hours."""

    late: float
    repeated: float
    corrected: float
    outages: float


class Feed:
    """Batches are numbered from the first of week 0, and each day has as many."""

    def __init__(self, cards: int, stations: int, seed: int, days: range, trouble: Trouble) -> None:
        self._network, self._days, self._trouble = Network(cards, stations, seed), days, trouble
        self.batches_a_day = -(-cards * TAPS_A_WEEK // (DAYS * _TAPS_A_BATCH))
        self._card_salt, self._trouble_salt = rng_of(seed, Stream.RIDERS).integers(
            2**64, size=2, dtype=np.uint64
        )
        self._stations = text_array([f"Station {number:05d}" for number in range(stations)])
        self._bounds = np.cumsum([trouble.late, trouble.repeated, trouble.corrected]) * 2**32
        self.has_delays = bool(self._bounds[-1])
        # A delayed row comes at the end of its own batch, of the next, or of that which is a day later.
        self._delays = np.array([0, 1, self.batches_a_day])

    def batch(self, number: int, totals: Counter[str]) -> Iterator[pa.RecordBatch]:
        """Adds to `totals` the taps that were made during the batch, whenever they are reported."""
        for taps in self._recorded(number, None, totals):
            totals["taps"] += len(taps)
            yield self._rows(self._first_reports(taps, totals) if self.has_delays else taps)
        for delay in sorted(set(self._delays.tolist())) if self.has_delays else ():
            yield from map(self._rows, self._recorded(number - delay, delay, Counter()))

    def outages(self, day: int) -> pa.Table:
        stations, spans = np.nonzero(self._network.outages(day, self._trouble.outages))
        start = day * DAY_S + spans * OUTAGE_HOURS * HOUR_S
        names = self._stations.take(as_arrow(stations.copy()))
        return pa.table(
            {"station": names, "start": _times(start), "end": _times(start + OUTAGE_HOURS * HOUR_S)}
        )

    def _recorded(self, number: int, delay: int | None, totals: Counter[str]) -> Iterator[Taps]:
        """All the taps of a batch, or those that have a row so many batches later."""
        day, within = divmod(number, self.batches_a_day)
        if day not in self._days:
            return
        timeline = self._network.timeline(day)
        first, count = int(timeline[0]), int(timeline[-1] - timeline[0])
        transactions = np.arange(
            *(first + count * edge // self.batches_a_day for edge in (within, within + 1))
        )
        if delay is not None:
            rows, _, luck = self._troubled(transactions)
            transactions = transactions[rows[self._delays[luck % 3] == delay]]
        dark = self._network.outages(day, self._trouble.outages)
        for start in range(0, len(transactions), _TAPS_AT_ONCE):
            taps = self._network.taps(day, timeline, transactions[start : start + _TAPS_AT_ONCE])
            if self._trouble.outages:
                is_lost = dark[taps.station, (taps.second - day * DAY_S) // (OUTAGE_HOURS * HOUR_S)]
                totals["lost"] += int(is_lost.sum())
                taps = taps[~is_lost]
            yield taps

    def _troubled(self, transactions: np.ndarray) -> tuple[np.ndarray, np.ndarray, np.ndarray]:
        """The rows; 0 for each that is late, 1 if repeated and 2 if corrected; and random bits for each."""
        bits = mixed(transactions, self._trouble_salt).view(np.uint32)
        rows = np.flatnonzero(bits[::2] < self._bounds[-1])
        return rows, np.searchsorted(self._bounds, bits[::2][rows], "right"), bits[1::2][rows]

    def _first_reports(self, taps: Taps, totals: Counter[str]) -> Taps:
        """A row that will be corrected has the wrong station or fare, or is half a day early."""
        rows, kinds, luck = self._troubled(taps.transaction)
        totals.update(
            dict(
                zip(("late", "repeated", "corrected"), np.bincount(kinds, minlength=3).tolist(), strict=True)
            )
        )
        flaw = np.zeros(len(taps), np.uint8)
        flaw[rows] = (kinds == 2) * (1 + luck // 3 % 3)
        reported = replace(
            taps,
            station=(taps.station + (flaw == 1)) % self._network.stations,
            fare=(taps.fare + (flaw == 2)) % FARES,
            second=taps.second - (flaw == 3) * (DAY_S // 2),
        )
        return reported[np.delete(np.arange(len(taps)), rows[kinds == 0])]

    def _rows(self, taps: Taps) -> pa.RecordBatch:
        digits = _HEX_DIGITS.take(mixed(taps.card, self._card_salt).view(np.uint16))
        offsets = np.arange(0, digits.nbytes + 1, 16, dtype=np.int32)
        columns = [
            as_arrow(taps.transaction),
            pa.StringArray.from_buffers(len(taps), pa.py_buffer(offsets), pa.py_buffer(digits)),
            pa.DictionaryArray.from_arrays(as_arrow(taps.station), self._stations, safe=False),
            _times(taps.second),
            pa.DictionaryArray.from_arrays(as_arrow(taps.fare), text_array(list(_CENTS)), safe=False),
            as_arrow(((taps.transaction ^ taps.card) & 7).astype(np.int32) + 1),
            as_arrow(np.array(list(_CENTS.values()), np.int32).take(taps.fare)),
        ]
        return pa.RecordBatch.from_arrays(columns, schema=SCHEMA)


def date_of(day: int) -> date:
    return FIRST_MONDAY + timedelta(day)


def _times(seconds: np.ndarray) -> pa.Array:
    return as_arrow(seconds + _FIRST_SECOND).view(pa.timestamp("s"))
