"""Labels whose rows are left out of a fit. Jobs and results keep their hashes, and not the list itself."""

import base64
import re
from collections.abc import Sequence
from functools import lru_cache

import numpy as np
import pyarrow as pa

from elastic_cp.tensor.arrays import as_numpy, text_array
from elastic_cp.tensor.labels import Labels
from elastic_cp.tensor.spellings import as_read

_SIEVE_PLACES = 1 << 20


def packed(labels: Sequence[str]) -> str:
    """Each label counts as it is written, as the readers would spell it, and as an integer."""
    spelled = as_read(text_array(labels)).to_pylist()
    numbers = [int(label) for label in spelled if re.fullmatch("-?[0-9]+", label)]
    integers = np.array([number for number in numbers if abs(number) < 2**63], np.int64)
    hashes = np.union1d(
        Labels.from_strings([*labels, *spelled, *map(str, numbers)]).hashes(), Labels(integers).hashes()
    )
    return base64.b64encode(hashes.astype("<u8").tobytes()).decode()


def among(column: pa.Array, listed: str) -> np.ndarray:
    """Which labels of a batch are in a list that was `packed`."""
    if pa.types.is_dictionary(column.type):
        return among(column.dictionary, listed).take(as_numpy(column.indices))
    known, sieve = _unpacked(listed)
    hashes = Labels.from_arrow(column).hashes()
    found: np.ndarray = sieve.take((hashes & np.uint64(_SIEVE_PLACES - 1)).view(np.int64))
    found[found] = np.isin(hashes[found], known)
    return found


@lru_cache(maxsize=8)
def _unpacked(listed: str) -> tuple[np.ndarray, np.ndarray]:
    """The hashes, and a table of their low bits, which spares most rows the search."""
    known, sieve = np.frombuffer(base64.b64decode(listed), "<u8"), np.zeros(_SIEVE_PLACES, np.bool_)
    sieve[known & np.uint64(_SIEVE_PLACES - 1)] = True
    return known, sieve
