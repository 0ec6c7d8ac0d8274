"""What `--unknown` and `--absent unknown` make of files and of data in memory."""

import os
from collections.abc import Mapping
from contextlib import suppress
from typing import Any

import numpy as np
import pyarrow as pa
from msgspec.structs import replace

from elastic_cp.client.tables import Coordinates, as_table
from elastic_cp.errors import InputError
from elastic_cp.tensor.input.columns.timestamps import check_time_options
from elastic_cp.tensor.input.unknown.declared import Unknown
from elastic_cp.tensor.input.unknown.list_reader import read_list
from elastic_cp.tensor.source import InputOptions

SPELLING = ("modes", "date_order", "time_format", "missing")


def read_unknown(given: Any, values: Mapping[str, Any], recorded: InputOptions | None = None) -> Unknown:
    """`values` are the other options, checked. `recorded` are those of a result or a dataset."""
    if isinstance(given, Unknown):
        return given
    given = given if isinstance(given, str | os.PathLike) else as_list_table(given)
    stated = InputOptions.for_new_job({name: values.get(name) for name in SPELLING})
    check_time_options(stated)
    if recorded is None:
        return read_list(given, stated)
    stated = replace(stated, modes=stated.modes or recorded.modes)
    if not stated.date_order:
        stated = replace(stated, date_order=recorded.date_order, found_date_order=recorded.found_date_order)
    theirs = {
        name: getattr(recorded, name) for name in ("time_format", "missing") if values.get(name) is None
    }
    try:
        return read_list(given, replace(stated, **theirs))
    except InputError as error:
        with suppress(InputError):  # People keep such a list, and need not write it as the feed is written.
            return read_list(given, stated)
        raise error from None


def as_list_table(given: Any) -> pa.Table:
    """A short table may also be a list of its rows."""
    if isinstance(given, list) and all(isinstance(row, Mapping) for row in given):
        names = dict.fromkeys(name for row in given for name in row)
        given = {name: [row.get(name) for row in given] for name in names}
    return as_table(given)


def given_cells(data: Any) -> Any:
    """An array gives every cell that is neither masked nor NaN, its zeros too. Other data stays as it is."""
    if not isinstance(data, np.ndarray) or data.ndim < 2 or data.dtype.kind not in "biuf":
        return data
    values = np.asarray(data, np.float64)
    indices = np.nonzero(~(np.ma.getmaskarray(data) | np.isnan(values)))
    return Coordinates(np.column_stack(indices), values[indices], data.shape)
