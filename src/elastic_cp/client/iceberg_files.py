"""Lets PyIceberg read object storage as all other input is read: with the same settings, and as patiently."""

import io
from typing import Any

import pyarrow as pa
from pyiceberg.io.pyarrow import PyArrowFileIO

from elastic_cp import objects

PATIENCE = "elastic-cp.patience"
"""A property, since PyIceberg's and Arrow's threads do not have the caller's context."""


class Files(PyArrowFileIO):  # type: ignore[misc]
    def new_input(self, location: str) -> Any:
        scheme, _, rest = location.partition("://")
        if scheme not in ("s3", "s3a", "s3n"):
            return super().new_input(location)
        return _Input(objects.SCHEME + rest, float(self.properties[PATIENCE]))


class _Input:
    def __init__(self, location: str, patience_s: float) -> None:
        self.location, self._patience_s = location, patience_s

    def __len__(self) -> int:
        return _Object(self.location, self._patience_s).size

    def exists(self) -> bool:
        with objects.patience(self._patience_s):
            return objects.is_object(self.location)

    def open(self, seekable: bool = True) -> pa.NativeFile:
        return pa.PythonFile(io.BufferedReader(_Object(self.location, self._patience_s), 1 << 16), mode="r")


class _Object(objects.Object):
    def __init__(self, url: str, patience_s: float) -> None:
        self._patience_s = patience_s
        with objects.patience(patience_s):
            super().__init__(url)

    def readinto(self, buffer: Any) -> int:
        with objects.patience(self._patience_s):
            data = self.read(len(buffer))
        buffer[: len(data)] = data
        return len(data)

    def seekable(self) -> bool:
        return True
