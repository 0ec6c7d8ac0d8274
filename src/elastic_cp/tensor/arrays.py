"""Between Arrow and NumPy without pandas.

`pa.array`, `pa.scalar` and `Array.to_numpy` import pandas wherever it is installed, which would cost every
node a few tenths of a second and tens of megabytes. In older releases `to_pandas_dtype` even requires it.
"""

from collections.abc import Sequence

import numpy as np
import pyarrow as pa

from elastic_cp.tensor import arrow_compute as pc


def as_numpy(array: pa.Array) -> np.ndarray:
    """A read-only view of numbers or booleans without nulls."""
    if pa.types.is_boolean(array.type):
        return as_numpy(pc.cast(array, pa.uint8())).view(np.bool_)
    if array.null_count:
        raise ValueError("NumPy has no nulls")
    dtype = _dtype(array.type)
    if not len(array):
        return np.empty(0, dtype)
    return np.frombuffer(array.buffers()[1], dtype, len(array), array.offset * dtype.itemsize)


def sorted_distinct(numbers: np.ndarray) -> np.ndarray:
    """As `np.unique`, which since NumPy 2.3 hashes, and so takes 80 times as long on millions of integers."""
    ordered = np.sort(numbers)
    return np.concatenate([ordered[:1], ordered[1:][ordered[1:] != ordered[:-1]]])


def _dtype(kind: pa.DataType) -> np.dtype:
    if pa.types.is_floating(kind):
        return np.dtype(f"float{kind.bit_width}")
    if pa.types.is_integer(kind):
        return np.dtype(str(kind))
    raise TypeError(f"{kind} is not a type of number")


def as_arrow(numbers: np.ndarray) -> pa.Array:
    if numbers.dtype == np.bool_:
        return pc.cast(as_arrow(numbers.view(np.uint8)), pa.bool_())
    data = pa.py_buffer(np.ascontiguousarray(numbers))
    return pa.Array.from_buffers(pa.from_numpy_dtype(numbers.dtype), len(numbers), [None, data])


def text_array(texts: Sequence[str]) -> pa.Array:
    encoded = [text.encode() for text in texts]
    offsets = np.cumsum([0, *map(len, encoded)], dtype=np.int32)
    return pa.StringArray.from_buffers(len(encoded), pa.py_buffer(offsets), pa.py_buffer(b"".join(encoded)))


def is_text(kind: pa.DataType) -> bool:
    return bool(pa.types.is_string(kind) or pa.types.is_large_string(kind) or pa.types.is_string_view(kind))


def decoded(array: pa.Array) -> pa.Array:
    return array.dictionary_decode() if pa.types.is_dictionary(array.type) else array


def is_bytes(kind: pa.DataType) -> bool:
    tests = (pa.types.is_binary, pa.types.is_large_binary, pa.types.is_fixed_size_binary)
    return any(test(kind) for test in (*tests, pa.types.is_binary_view))


def plain_text(array: pa.Array) -> pa.Array:
    """Arrow has three types of string, and only one works with all its functions."""
    if pa.types.is_dictionary(array.type) and is_text(array.type.value_type):
        return pa.DictionaryArray.from_arrays(array.indices, plain_text(array.dictionary), safe=False)
    return array.cast(pa.string()) if is_text(array.type) else array


def as_hex(array: pa.Array, dashes_at: Sequence[int] = ()) -> pa.Array:
    """Bytes as lower-case digits. `dashes_at` is for cells of one length."""
    array = array.cast(pa.binary())
    if not len(array):
        return text_array([])
    _, offset_buffer, data = array.buffers()
    offsets = 2 * np.frombuffer(offset_buffer, np.int32, len(array) + 1, 4 * array.offset)
    digits = pa.py_buffer(memoryview(data or b"").hex().encode())
    valid = array.is_valid().buffers()[1] if array.null_count else None
    texts = pa.StringArray.from_buffers(len(array), pa.py_buffer(offsets), digits, valid)
    for at in reversed(dashes_at):
        texts = pc.binary_replace_slice(texts, at, at, "-")
    return texts
