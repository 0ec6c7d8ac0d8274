"""Texts that travel in their rows, as numbers. `native/blocks/ids.h` has the format."""

import numpy as np
import pyarrow as pa

from elastic_cp.libraries import address
from elastic_cp.model.block import Array
from elastic_cp.tensor.arrays import as_arrow, as_numpy, is_text
from elastic_cp.tensor.bindings import call
from elastic_cp.tensor.labels import Labels, coded_if_repeated
from elastic_cp.tensor.scatter.row_format import ID_WORDS, NO_TEXTS
from elastic_cp.tensor.scatter.segments import Column
from elastic_cp.tensor.spellings import length_range, text_bytes

_LONG_FORM = 255
_EVEN_LENGTHS = range(8, 16 * ID_WORDS + 1)
_NOT_LONG = Column(0, NO_TEXTS, 1)


def integer_ids(numbers: Array) -> list[Column]:
    return [Column(), _NOT_LONG, Column(numbers), *[Column()] * (ID_WORDS - 1)]


def text_ids(texts: pa.Array, chosen: Array | None = None) -> tuple[list[Column], Array]:
    """The fields of the chosen strings or of all, and their hashes."""
    count, (shortest, longest) = len(texts if chosen is None else chosen), length_range(texts)
    forms, hashes = np.empty(count, np.uint8), np.empty(count, np.uint64)
    words = np.empty((min(ID_WORDS, -(-longest // 8)), count), np.int64)
    ids = np.array([count, 0, address(forms), address(words), address(hashes)], np.int64)
    if chosen is None and shortest == longest in _EVEN_LENGTHS:
        call("ids_encode_evenly", text_bytes(texts), longest, ids)
    else:
        call("ids_encode", Labels.from_arrow(texts).pointer(), chosen, ids)
    long, used = _NOT_LONG, words[: ids[1]]
    if longest > 8 * ID_WORDS and len(at := np.flatnonzero(forms == _LONG_FORM)):
        are_all = chosen is None and len(at) == count
        codes, own = listed(texts if are_all else texts.take(as_arrow(at if chosen is None else chosen[at])))
        long = Column(numbers := np.zeros(count, np.uint32), own, 1)
        numbers[at] = codes + 1
    return [Column(forms), long, *map(Column, used), *[Column()] * (ID_WORDS - len(used))], hashes


def listed(column: pa.Array) -> tuple[Array, Labels]:
    """Places in a list of the texts, which may hold one twice."""
    column = coded_if_repeated(column) if is_text(column.type) else column
    if pa.types.is_dictionary(column.type):
        return as_numpy(column.indices).astype(np.int32, copy=False), Labels.from_arrow(column.dictionary)
    return np.arange(len(column), dtype=np.uint32), Labels.from_arrow(column)
