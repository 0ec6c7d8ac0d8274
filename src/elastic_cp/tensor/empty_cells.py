"""How a dataset stores a row that has empty cells.

Each such cell holds its column's reserved label, which a column of times or values has as 0. The row's number
in the column `void` has a bit for each, and only that bit says that the cell is empty. So the reserved
integer can still be an id, and a tile of complete rows spends no byte on this.
"""

import numpy as np
import pyarrow as pa

from elastic_cp.model.block import Array
from elastic_cp.tensor.arrays import as_arrow, decoded, text_array

IS_VOID = 1
"""The row was left out, and only supersedes others."""
NO_VALUE = 2
SPAN = 1 << 12
"""A row without a date holds the last time of its add, and so many times the days that the add spans."""
RESERVED_TEXT, RESERVED_INTEGER = "", -(2**63)


def bit_of(mode: int) -> int:
    """For the dataset's column with this number."""
    return 4 << mode


def spread(labels: pa.Array, is_filled: Array) -> pa.Array:
    """A label for each row, from those of the filled cells."""
    is_integer = pa.types.is_integer(labels.type)
    reserved = as_arrow(np.array([RESERVED_INTEGER])) if is_integer else text_array([RESERVED_TEXT])
    listed = pa.concat_arrays([reserved, decoded(labels).cast(reserved.type)])
    return listed.take(as_arrow(np.cumsum(is_filled) * is_filled))
