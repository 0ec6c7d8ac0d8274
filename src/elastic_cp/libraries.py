"""Loads and calls the package's native libraries. Calls through ctypes release the interpreter lock."""

import ctypes
import functools
import importlib.util
import zlib
from collections.abc import Callable
from contextvars import ContextVar
from pathlib import Path
from typing import Any, TypeVar

import numpy as np

from elastic_cp import native_names
from elastic_cp.errors import require_whole_package

ArrayT = TypeVar("ArrayT", bound=np.ndarray)
CACHE_LINE_BYTES = 64
before_each_call: ContextVar[Callable[[], None] | None] = ContextVar("before_each_call", default=None)
"""By which a node has a thread give way to other jobs."""

_PACKAGE = Path(__file__).parent
_NAMES = native_names.by_folder(_PACKAGE)
"""As of the import, since the files may be replaced under a running node."""


@functools.cache
def load(package: str, name: str) -> ctypes.CDLL:
    """The library built from `<package>/native/<name>/`."""
    require_whole_package("reading input on this machine")
    spec = importlib.util.find_spec(_NAMES[_PACKAGE / package / "native" / name])
    if spec is None or spec.origin is None:
        raise ImportError(
            f"the native library {package}/_{name} is not built, or out of date; reinstall elastic-cp"
        )
    return ctypes.CDLL(spec.origin)


def load_all() -> None:
    for folder in _NAMES:
        load(folder.parents[1].name, folder.name)


def give_way() -> None:
    if wait := before_each_call.get():
        wait()


def call(library: ctypes.CDLL, name: str, *arguments: object) -> int:
    """Arrays go as pointers, integers as int64, None as NULL, and ctypes objects as they are.

    Returns the function's `int`, if it has one. An array that is not `plain` is copied, so it is no output.
    """
    give_way()
    kept = [plain(each) if isinstance(each, np.ndarray) else each for each in arguments]
    copies = [(own, _digest(own)) for own, each in zip(kept, arguments, strict=True) if own is not each]
    status = int(getattr(library, name)(*map(_convert, kept)))
    if copies and any(_digest(own) != before for own, before in copies):
        raise ValueError(f"{name} has written to a copy of an array that is strided or not aligned")
    return status


def _digest(array: Any) -> int:
    return zlib.crc32(array.reshape(-1).view(np.uint8))


def plain(array: ArrayT) -> ArrayT:
    """The array, or a copy if C cannot read it in place, as may happen inside a network frame."""
    return array if (flags := array.flags).c_contiguous and flags.aligned else array.copy()


def aligned_zeros(rows: int, width: int) -> np.ndarray:
    """Float32 zeros that start at a cache line, so that no vector straddles two."""
    room = np.zeros(rows * width + CACHE_LINE_BYTES // 4, np.float32)
    skip = -room.ctypes.data % CACHE_LINE_BYTES // 4
    return room[skip : skip + rows * width].reshape(rows, width)


def address(array: np.ndarray | None) -> int:
    """Valid only while the caller keeps the array."""
    return 0 if array is None else _data_of(array).value or 0


def _data_of(array: np.ndarray) -> ctypes.c_void_p:
    """An array's first field, as `PyArray_DATA` reads it. `array.ctypes.data` takes six times as long."""
    return ctypes.c_void_p.from_address(id(array) + object.__basicsize__)


def _convert(argument: object) -> object:
    if isinstance(argument, np.ndarray):
        return _data_of(argument)
    if isinstance(argument, int):
        return ctypes.c_int64(argument)
    return argument
