"""What `--unknown` and `--absent unknown` make of files and of data in memory."""

import os
from collections.abc import Mapping
from typing import Any

import numpy as np
import pyarrow as pa

from elastic_cp.client.tables import Coordinates, as_table
from elastic_cp.tensor.input.columns.timestamps import check_time_options
from elastic_cp.tensor.input.unknown.declared import Unknown
from elastic_cp.tensor.input.unknown.reading import read_list
from elastic_cp.tensor.source import InputOptions


def read_unknown(given: Any, values: Mapping[str, Any]) -> Unknown:
    """`values` are the other options, checked."""
    if isinstance(given, Unknown):
        return given
    if isinstance(given, list) and all(isinstance(row, Mapping) for row in given):
        names = dict.fromkeys(name for row in given for name in row)
        given = pa.table({name: [row.get(name) for row in given] for name in names})
    spelling = {name: values.get(name) for name in ("modes", "date_order", "time_format", "missing")}
    check_time_options(options := InputOptions.for_new_job(spelling))
    return read_list(given if isinstance(given, str | os.PathLike | pa.Table) else as_table(given), options)


def given_cells(data: Any) -> Any:
    """An array gives every cell that is neither masked nor NaN, its zeros too. Other data stays as it is."""
    if not isinstance(data, np.ndarray) or data.ndim < 2 or data.dtype.kind not in "biuf":
        return data
    values = np.asarray(data, np.float64)
    indices = np.nonzero(~(np.ma.getmaskarray(data) | np.isnan(values)))
    return Coordinates(np.column_stack(indices), values[indices], data.shape)
