"""A node's memory of how far the ledger has got, kept through a loss of power."""

import asyncio
import contextlib
from pathlib import Path

import msgspec

from elastic_cp.cluster import files, json_files
from elastic_cp.errors import InputError
from elastic_cp.protocol.core.ports import Position, Witness

FORMAT = 1


class _Stored(msgspec.Struct):
    format: int
    position: Position


class WitnessFile(Witness):
    """A file that is damaged or cannot be written only makes the node a poorer witness."""

    def __init__(self, path: Path) -> None:
        self._path = path
        self._writing: asyncio.Task[None] | None = None
        with contextlib.suppress(OSError, InputError):
            self.position = json_files.read(path, _Stored, FORMAT).position

    def note(self, position: Position) -> None:
        if position != self.position:
            self.position = position
            if self._writing is None or self._writing.done():
                self._writing = asyncio.create_task(self._write())

    async def _write(self) -> None:
        written = None
        while (position := self.position) and position != written:
            data, written = json_files.encode(_Stored(FORMAT, position)), position
            with contextlib.suppress(OSError):
                await asyncio.to_thread(files.write_durably, self._path, data)
