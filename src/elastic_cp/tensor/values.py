"""The types in which entries' values travel and are kept."""

from collections.abc import Sequence

import numpy as np

from elastic_cp.model.block import Array
from elastic_cp.tensor.bindings import call

VALUE_TYPES = {1: np.uint8, 2: np.uint16, 4: np.float32, 8: np.float64}
"""By width in bytes. Each holds all the values of those before it."""


def value_bytes(arrays: Sequence[Array]) -> int:
    """The width of the narrowest type that holds all the values exactly."""
    width = np.ones(1, np.int64)
    for values in filter(len, arrays):
        if values.dtype.kind in "biu" and values.min() >= 0 and (largest := int(values.max())) < 2**16:
            width[0] = max(width[0], 1 if largest < 2**8 else 2)
        else:
            call("records_value_type", values.astype(np.float64, copy=False), len(values), width)
    return int(width[0])
