"""A node's access to input files: those under its data folders, and those that a client uploaded."""

import contextlib
from collections.abc import Iterator
from pathlib import Path

from elastic_cp.errors import InputError
from elastic_cp.model.losses import loss_named
from elastic_cp.protocol import messages as m
from elastic_cp.protocol import packing
from elastic_cp.protocol.ports import Host, Refused
from elastic_cp.protocol.records import Source, Stored
from elastic_cp.protocol.store import Store
from elastic_cp.tensor import files, reading
from elastic_cp.tensor.source import Batch, InputFile, InputOptions, Schema


class Reader:
    def __init__(self, host: Host, store: Store) -> None:
        self._host = host
        self._store = store

    async def list_inputs(self, request: m.ListInputs) -> list[InputFile]:
        return await self._host.threads.quick(
            lambda: files.list_files(request.patterns, self._host.data_folders)
        )

    async def describe(self, request: m.Describe) -> list[Schema | None]:
        def schema_of(source: Source) -> Schema | None:
            with self._opened(source) as file:
                return reading.read_schema(file, request.options)

        for source in request.sources:
            await self.check_upload(source)
        return await self._host.threads.quick(lambda: [schema_of(source) for source in request.sources])

    async def hash_input(self, request: m.HashInput) -> str:
        def whole_hash() -> str:
            with self._opened(request.source) as file:
                return files.full_hash(file, None)

        return await self._host.threads.compute(whole_hash)

    async def check_upload(self, source: Source) -> None:
        """The readers go to the disk directly, so a damaged upload has to be caught first."""
        if source.upload:
            await self._store.get(m.Get(source.upload.name, source.upload.stored.checksum))

    def batches(
        self, source: Source, piece: int, schema: Schema, options: InputOptions, loss: str
    ) -> Iterator[Batch]:
        """Blocks on the disk: call it from a thread."""
        with self._opened(source) as file:
            yield from reading.read_piece(file, piece, schema, options, loss_named(loss).first_bad)

    @contextlib.contextmanager
    def _opened(self, source: Source) -> Iterator[InputFile]:
        """The source as a file of this machine. Errors name it as the user knows it."""
        if source.upload is None:
            try:
                files.check_allowed(source.file.path, self._host.data_folders)
                yield source.seen_from(self._host.me.machine)
            except InputError as error:
                if not self._is_there(source.file.path):  # The fault may be this machine's alone.
                    raise Refused("unseen", str(error)) from None
                raise
            return
        path = self._host.disk.path(source.upload.name)
        try:
            if not (found := files.list_files([path], None)):
                raise InputError(f"{path}: the file has vanished")
            yield found[0]
        except InputError as error:
            if not _is_sound(path, source.upload.stored):
                raise Refused(
                    "missing", f"{self._host.me.id} has lost its copy of {source.file.path}"
                ) from None
            raise InputError(str(error).replace(path, source.file.path)) from None

    def _is_there(self, path: str) -> bool:
        try:
            return bool(files.list_files([path], self._host.data_folders))
        except InputError:
            return False


def _is_sound(path: str, stored: Stored) -> bool:
    """A disk that fails while an upload is read must not pass for bad input."""
    try:
        return packing.checksum(packing.as_array(Path(path).read_bytes())) == stored.checksum
    except OSError:
        return False
