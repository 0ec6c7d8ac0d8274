"""A tensor in memory counts from 0, and most files from 1. Later input must count as the fit's did."""

import contextlib
import json
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from elastic_cp.client.input_names import dataset_in, paths_in
from elastic_cp.client.results.folder import ResultFolder
from elastic_cp.client.snapshots import is_a
from elastic_cp.client.tables import Coordinates, as_table
from elastic_cp.errors import InputError
from elastic_cp.tensor.input.files import local_files
from elastic_cp.tensor.input.formats import open_table
from elastic_cp.tensor.source import RANGES_KEY, InputOptions

_TENSORS = (("scipy.sparse", "sparray"), ("scipy.sparse", "spmatrix"), ("pyttb", "sptensor"))


def counted_as(result: ResultFolder | None, data: Any, options: InputOptions | None = None) -> Any:
    """A tensor in memory gets the result's labels. A file of coordinates that counts otherwise is refused."""
    if result is not None and not dataset_in(data) and (paths := paths_in(data)) is not None:
        _refuse_another_start(result, paths, options or result.summary.reading())
    return renumbered(result, data)


def renumbered(result: ResultFolder | None, data: Any) -> Any:
    """As `counted_as`, but any file is taken as it is written."""
    if result is None or dataset_in(data) or paths_in(data) is not None:
        return data
    is_tensor = isinstance(data, tuple | Coordinates) or any(is_a(data, *own) for own in _TENSORS)
    is_tensor |= isinstance(data, np.ndarray) and not data.dtype.names  # A record array is a table.
    if not is_tensor or _start_of(result) != 1:
        return data
    table = as_table(data)
    ranges = {name: [1, size] for name, (_, size) in json.loads(table.schema.metadata[RANGES_KEY]).items()}
    columns = {name: pc.add(table[name].cast(pa.int64()), 1) for name in ranges}
    return pa.table(columns | {"value": table["value"]}, metadata={RANGES_KEY: json.dumps(ranges)})


def _start_of(result: ResultFolder) -> int | None:
    """None unless the labels are indices. Format 2 gives 0 for every `sptensor`, so the labels decide."""
    summary, modes = result.summary, [mode for mode in result.exported_modes if mode.startswith("mode")]
    if not modes:
        return summary.first_index
    labels = result.labels(min(modes, key=lambda mode: result.shape[result.mode_index(mode)]))
    if not pa.types.is_integer(labels.type):
        return None
    if summary.options.get("first_index") == 0 or pc.min(labels).as_py() == 0:
        return 0
    return None if summary.first_index is None else 1


def _refuse_another_start(result: ResultFolder, paths: list[str], options: InputOptions) -> None:
    start, own = _start_of(result), None
    with contextlib.suppress(InputError):  # Only the nodes may see the files, and the readers name any flaw.
        for file in local_files(paths)[:1] if start is not None else ():
            if (table := open_table(file.path, options)).first_index is not None:
                own = min((first for first, _ in table.ranges().values()), default=table.first_index)
    if own not in (None, start):
        columns = ",".join([*result.modes, result.summary.value or "value"])
        raise InputError(
            f"{paths[0]} is read as a file that counts its indices from {own}, but the input of "
            f"{result.location} counted from {start}. Give the tensor in memory, or as Parquet with the "
            f"columns {columns} and indices from {start}"
        )
