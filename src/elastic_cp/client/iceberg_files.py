"""Lets PyIceberg read object storage as all other input is read: with the same settings, and as patiently."""

import io
from collections.abc import Callable
from concurrent.futures import CancelledError, Future
from functools import partial
from typing import Any, TypeVar

import pyarrow as pa
from pyiceberg.io.pyarrow import PyArrowFileIO

from elastic_cp import objects
from elastic_cp.client.interrupts import interruptibly

PATIENCE = "elastic-cp.patience"
"""A property, since PyIceberg's and Arrow's threads do not have the caller's context."""


T = TypeVar("T")


class Files(PyArrowFileIO):  # type: ignore[misc]
    def __init__(self, properties: dict[str, str]) -> None:
        super().__init__(properties)
        self._ended: Future[None] = Future()

    def new_input(self, location: str) -> Any:
        scheme, _, rest = location.partition("://")
        if scheme not in ("s3", "s3a", "s3n"):
            return super().new_input(location)
        return _Input(objects.SCHEME + rest, self)

    def end(self) -> None:
        """Frees the libraries' threads, for which the process would wait at its exit."""
        self._ended.set_result(None)

    def ask(self, request: Callable[[], T]) -> T:
        def check() -> None:
            if self._ended.done():
                raise CancelledError

        def patiently() -> T:
            with objects.patience(float(self.properties[PATIENCE])), objects.repeating_while(check):
                return request()

        check()
        return interruptibly(patiently, self._ended)


class _Input:
    def __init__(self, location: str, files: Files) -> None:
        self.location, self._files = location, files

    def __len__(self) -> int:
        return _Object(self.location, self._files).size

    def exists(self) -> bool:
        return self._files.ask(lambda: objects.is_object(self.location))

    def open(self, seekable: bool = True) -> pa.NativeFile:
        return pa.PythonFile(io.BufferedReader(_Object(self.location, self._files), 1 << 16), mode="r")


class _Object(objects.Object):
    def __init__(self, url: str, files: Files) -> None:
        self._files = files
        files.ask(partial(super().__init__, url))

    def readinto(self, buffer: Any) -> int:
        data = self._files.ask(partial(self.read, len(buffer)))
        buffer[: len(data)] = data
        return len(data)

    def seekable(self) -> bool:
        return True
