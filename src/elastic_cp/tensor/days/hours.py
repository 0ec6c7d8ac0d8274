"""The days and hours on which rows fall."""

import numpy as np

from elastic_cp.model.block import Array
from elastic_cp.tensor.bindings import call
from elastic_cp.tensor.days.calendar import HOURS_A_DAY, Day, DayHours
from elastic_cp.tensor.labelling.labels import Labels
from elastic_cp.tensor.source import Batch

QUARTER_S = 900
_QUARTERS_AN_HOUR = 4


def in_quarters(seconds: Array) -> tuple[Array, Array]:
    """Each time's quarter of an hour, counted from 1970, and its second within that."""
    quarters, rest = np.empty(len(seconds), np.int32), np.empty(len(seconds), np.uint16)
    call("columns_split_times", seconds.astype(np.int64, copy=False), len(seconds), quarters, rest)
    return quarters, rest


def hours_of_batch(batch: Batch) -> DayHours:
    if batch.dated_by is None:
        return ()
    quarters, codes = Labels(batch.seconds[batch.dated_by] // QUARTER_S).encode()
    amounts = np.bincount(codes, np.abs(batch.values, dtype=np.float64))
    return hours_of_quarters(quarters.values, np.bincount(codes), amounts)


def hours_of_quarters(quarters: Array, rows: Array, amounts: Array) -> DayHours:
    """From the rows in some quarters of an hour, counted from 1970, and the sums of their values' sizes."""
    chosen = np.flatnonzero(rows)
    chosen = chosen[np.argsort(quarters[chosen])]
    days, hours = np.divmod(quarters[chosen] // _QUARTERS_AN_HOUR, HOURS_A_DAY)
    dates, firsts = np.unique(days, return_index=True)
    bits = np.bitwise_or.reduceat(1 << hours, firsts)
    sums = (np.add.reduceat(each[chosen], firsts).tolist() for each in (rows, amounts))
    return tuple(zip(dates.tolist(), map(Day, bits.tolist(), *sums), strict=True))
