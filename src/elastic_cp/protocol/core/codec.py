"""Values as bytes: MessagePack, with NumPy arrays kept out of band so that they need no copying.

    format (1 byte), padding (3), length of the head (4) | head | padding | array | padding | array ...

The head is the value in MessagePack. In it an array is an extension that gives its type, shape and offset.
A stored value may have two more kinds of array, which spare the compressor a match for every item: evenly
rising integers, as the offsets of ids are, and floats that are small whole numbers, as counts are.
"""

import functools
import math
import struct
from collections.abc import Callable
from typing import Any, TypeVar, overload

import msgspec
import numpy as np

from elastic_cp.model.paging.paged import is_paged
from elastic_cp.model.scalars import as_python

T = TypeVar("T")

FORMAT = 1
ALIGNMENT_BYTES = 16
"""What allocators give anyway, so that a whole message never has to move to become aligned."""

_PREFIX = struct.Struct("<B3xI")
_ARRAY_EXTENSION, _EVEN_STEPS, _WHOLE_FLOATS = 1, 2, 3
_SHORTEST_COMPACTED = 1 << 12
_DTYPES = {np.dtype(code).str: np.dtype(code) for code in "?bBhHiIqQefd"}
_DTYPE_NAMES = {dtype: name for name, dtype in _DTYPES.items()}
_PADDING = memoryview(bytes(ALIGNMENT_BYTES))
_PLACE_DECODER = msgspec.msgpack.Decoder(tuple[str, tuple[int, ...], int])


def dumps(value: object) -> bytes:
    return b"".join(buffers(value))


def buffers(value: object, *, compact: bool = False) -> list[memoryview]:
    """The parts of `dumps(value)`. They share memory with the value's arrays, which must not change."""
    arrays: list[memoryview] = []
    end = 0

    def set_aside(item: object) -> object:
        nonlocal end
        item = np.asarray(item) if is_paged(item) else item
        if not isinstance(item, np.ndarray):
            return as_python(item)
        code, item = _compacted(item) if compact else (_ARRAY_EXTENSION, item)
        if (name := _DTYPE_NAMES.get(item.dtype)) is None:
            raise TypeError(f"cannot encode an array of {item.dtype}")
        if padding := -end % ALIGNMENT_BYTES:
            arrays.append(_PADDING[:padding])
        offset = end + padding
        end = offset + item.nbytes
        arrays.append(item.ravel().data.cast("B"))
        place = msgspec.msgpack.encode((name, item.shape, offset))
        return msgspec.msgpack.Ext(code, place)

    head = msgspec.msgpack.encode(value, enc_hook=set_aside)
    padding = _PADDING[: -(_PREFIX.size + len(head)) % ALIGNMENT_BYTES]
    return [memoryview(_PREFIX.pack(FORMAT, len(head)) + head), padding, *arrays]


def _compacted(array: np.ndarray) -> tuple[int, np.ndarray]:
    """The extension's code, and the array that it has."""
    if array.ndim == 1 and len(array) >= _SHORTEST_COMPACTED:
        both = array[:_SHORTEST_COMPACTED], array
        if array.dtype == np.int64 and all((np.diff(own) == np.diff(own[:2])).all() for own in both):
            return _EVEN_STEPS, np.r_[array[0], np.diff(array[:2]), len(array)]
        if array.dtype == np.float64 and 0 <= array.min() <= array.max() < 1 << 32:
            whole = array.astype(np.min_scalar_type(int(array.max())))
            if np.array_equal(whole.astype(np.float64).view(np.int64), array.view(np.int64)):
                return _WHOLE_FLOATS, whole
    return _ARRAY_EXTENSION, array


def _expanded(code: int, array: np.ndarray) -> np.ndarray:
    if code == _WHOLE_FLOATS:
        return array.astype(np.float64)
    first, step, count = array
    (found := np.arange(count, dtype=np.int64))[:] *= step
    return np.add(found, first, out=found)


@overload
def loads(data: bytes | memoryview, type: type[T], *, compact: bool = False) -> T: ...
@overload
def loads(data: bytes | memoryview, type: Any, *, compact: bool = False) -> Any: ...
def loads(data: bytes | memoryview, type: Any, *, compact: bool = False) -> Any:
    """Arrays come back as aligned, read-only views of `data`. Garbage raises ValueError."""
    view = memoryview(data).toreadonly()
    if len(view) < _PREFIX.size:
        raise ValueError("the message is cut off")
    found_format, head_bytes = _PREFIX.unpack_from(view)
    if found_format != FORMAT:
        raise ValueError(f"the message has format {found_format}, not {FORMAT}")
    head_end = _PREFIX.size + head_bytes
    arrays_start = head_end + -head_end % ALIGNMENT_BYTES
    if arrays_start > len(view):
        raise ValueError("the message is cut off")
    find_array: Callable[[int, memoryview], Any] = functools.partial(
        _find_array, view[arrays_start:], compact
    )
    try:
        return msgspec.msgpack.decode(view[_PREFIX.size : head_end], type=type, ext_hook=find_array)
    except (msgspec.DecodeError, RecursionError, OverflowError) as error:
        raise ValueError(f"the message is malformed: {error}") from error


def _find_array(arrays: memoryview, compact: bool, code: int, place: memoryview) -> np.ndarray:
    name, shape, offset = _PLACE_DECODER.decode(place)
    is_known = code == _ARRAY_EXTENSION or (compact and code in (_EVEN_STEPS, _WHOLE_FLOATS))
    if not is_known or name not in _DTYPES or min((offset, *shape)) < 0:
        raise ValueError("the message describes an impossible array")
    dtype = _DTYPES[name]
    if offset + math.prod(shape) * dtype.itemsize > len(arrays):
        raise ValueError("the message is cut off")
    array = np.ndarray(shape, dtype, arrays, offset)
    if not array.flags.aligned:
        array = array.copy()
    if code != _ARRAY_EXTENSION:
        array = _expanded(code, array)
    array.flags.writeable = False
    return array
