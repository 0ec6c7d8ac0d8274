"""The stored times that a marker of `--missing` may have spelled. A dataset keeps no time's spelling."""

from collections.abc import Callable
from contextlib import suppress
from functools import partial
from itertools import product

import numpy as np
import pyarrow as pa
from msgspec.structs import replace

from elastic_cp.model.block import Array
from elastic_cp.tensor.arrays import text_array
from elastic_cp.tensor.input.columns.cells import BadCell
from elastic_cp.tensor.input.columns.time_spellings import ORDERS, DateOrder
from elastic_cp.tensor.input.columns.timestamps import DAY_S, local_seconds, off_service_days, read_instants
from elastic_cp.tensor.source import InputOptions, Mode

_Read = Callable[[pa.Array, DateOrder, InputOptions], Array]


class MarkedTimes:
    """Of one stored column. `options` have only the markers in question."""

    def __init__(self, column: Mode, options: InputOptions) -> None:
        self._column, self._options = column, options

        def local(part: str, cell: pa.Array, order: DateOrder, own: InputOptions) -> Array:
            return local_seconds(cell, part, order, own)

        self._dated = _meanings(column, options, partial(local, "date"))
        of_a_day = _meanings(column, options, partial(local, "hour"))
        self._clocks = np.setdiff1d(of_a_day, self._dated) % DAY_S

    def __bool__(self) -> bool:
        return bool(len(self._dated) or (len(self._clocks) and self._has_own_clock))

    @property
    def _has_own_clock(self) -> bool:
        return bool(self._column.clock_column or self._column.undated)

    def are_among(self, seconds: Array) -> bool:
        seconds = off_service_days(seconds, self._options) if self._column.has_service_days else seconds
        dates = seconds // DAY_S * DAY_S if self._column.clock_column else seconds
        return bool(
            np.isin(dates, self._dated).any()
            or (self._has_own_clock and np.isin(seconds % DAY_S, self._clocks).any())
        )


def marked_instants(column: Mode, options: InputOptions) -> Array:
    """As a key's column of times has them."""

    def read(cell: pa.Array, order: DateOrder, own: InputOptions) -> Array:
        return read_instants(cell, order, own, undated=column.undated).nanoseconds

    return _meanings(column, options, read)


def _meanings(column: Mode, options: InputOptions, read: _Read) -> Array:
    """A column of timestamps with a zone has a marker as UTC's. Earlier adds may have had no format."""
    found = [np.zeros(0, np.int64)]
    ends = ("", "Z", "T00Z") if options.timezone else ("",)
    orders = [column.date_order] if column.date_order else ORDERS
    for marker, end, order, form in product(options.markers, ends, orders, {options.time_format, None}):
        with suppress(BadCell, pa.ArrowException):
            found.append(read(text_array([marker + end]), order, replace(options, time_format=form)))
    return np.unique(np.concatenate(found))
