"""Cuts regular delimited text without quotes into columns, several times faster than Arrow's parser."""

from collections.abc import Sequence

import numpy as np
import pyarrow as pa

from elastic_cp.libraries import address
from elastic_cp.tensor.bindings import call

_SPARE_STARTS, _SPARE_BYTES = 65, 32


def columns_of(block: bytes, delimiter: str, width: int, places: Sequence[int]) -> list[pa.Array] | None:
    """Those at `places`. None if a line is blank or ragged, or if the lines do not all end alike."""
    call("delimited_count_lines", block, len(block), counts := np.empty(2, np.int64))
    lines, returns = counts.tolist()
    if width < 2 or returns not in (0, lines) or not 0 < lines * width <= len(block) < 2**31:
        return None
    starts, sizes = np.empty(lines * width + _SPARE_STARTS, np.uint32), np.zeros(width, np.uint32)
    layout = lines, width, returns > 0, starts
    try:
        call("delimited_find_cells", block, len(block), ord(delimiter), *layout, sizes)
    except ValueError:
        return None
    columns = [(np.zeros(lines + 1, np.int32), np.empty(sizes[at] + _SPARE_BYTES, np.uint8)) for at in places]
    described = [(at, *map(address, own)) for at, own in zip(places, columns, strict=True)]
    call("delimited_copy_cells", block, *layout, np.array(described, np.int64), len(places))
    return [pa.StringArray.from_buffers(lines, *map(pa.py_buffer, own)) for own in columns]
