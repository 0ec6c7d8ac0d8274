"""A node's access to input files: those under its data folders, and those that a client uploaded."""

import contextlib
import os
import weakref
from collections.abc import Iterable, Iterator, Sequence
from functools import partial
from pathlib import Path

import numpy as np
import pyarrow as pa
import xxhash
from msgspec.structs import replace

from elastic_cp import objects
from elastic_cp.errors import InputError
from elastic_cp.model.block import Array
from elastic_cp.model.losses import loss_named
from elastic_cp.protocol.core import stored_format
from elastic_cp.protocol.core.ports import Host, Refused
from elastic_cp.protocol.core.records import Source
from elastic_cp.protocol.core.stored import Stored
from elastic_cp.protocol.core.timeline import note_size
from elastic_cp.protocol.core.watchdog import OnStep
from elastic_cp.protocol.listing import messages as m
from elastic_cp.protocol.listing.manifests import CheckClaims
from elastic_cp.protocol.listing.reads import WatchedReads, fault_text
from elastic_cp.protocol.load.messages import HashFiles, Lent, ReadOrder
from elastic_cp.protocol.load.notes import Notes
from elastic_cp.protocol.load.repeats import SampleRows, SampleVariety, SumRows
from elastic_cp.protocol.load.spellings import SearchKeys
from elastic_cp.protocol.storage.messages import Get, Located
from elastic_cp.protocol.storage.store import Store
from elastic_cp.protocol.windows.local import local_batches
from elastic_cp.protocol.windows.parts import Cancelled
from elastic_cp.tensor.input import access, batch_reader, files, manifests, small_files
from elastic_cp.tensor.input.formats.lines import BLOCK_BYTES, open_stored
from elastic_cp.tensor.labelling.pairs import Probes, probed, vouched_for
from elastic_cp.tensor.repeats.row_ids import Variety, variety_of
from elastic_cp.tensor.repeats.whole_rows import Order, RowSample, sample_of
from elastic_cp.tensor.scatter.placed import Placed, of_piece
from elastic_cp.tensor.source import Batch, InputFile, InputOptions, Schema
from elastic_cp.tensor.stored import sums
from elastic_cp.tensor.stored.file_reader import NO_ROWS
from elastic_cp.tensor.stored.window import Question

_HASHED_BYTES = 1 << 19
"""So much stays in the cache between its reading and its hashing."""


class Reader(WatchedReads):
    def __init__(self, host: Host, store: Store) -> None:
        super().__init__(host)
        self._store = store
        self._cancelled = weakref.WeakValueDictionary[str, Array]()

    async def describe(self, request: m.Describe) -> list[Schema | None]:
        def schema_of(source: Source, on_step: OnStep) -> Schema | None:
            on_step(source.name)
            with self._opened(source) as file:
                return _as_named(batch_reader.read_schema(file, request.options), file, source)

        def schemas(on_step: OnStep) -> Iterator[Schema | None]:
            for run in small_files.runs(request.sources, lambda source: source.file):
                on_step(run[0].name)
                if (own := self._joined(run)) and (
                    schema := batch_reader.read_joined_schema(own, request.options)
                ):
                    yield from [schema, *[None] * (len(run) - 1)]
                else:
                    yield from (schema_of(source, on_step) for source in run)

        note_size(None, request.rows)
        self.refuse_if_hung(request.sources)
        for source in request.sources:
            await self.check_upload(source)
        return await self.watched("the input", lambda on_step: list(schemas(on_step)))

    async def hash_input(self, request: m.HashInput) -> str:
        path = request.source.name

        def whole_hash(on_step: OnStep) -> str:
            with self._opened(request.source) as file:
                return files.full_hash(file, None, lambda _: on_step(path))

        self.refuse_if_hung([request.source])
        return await self.watched(path, whole_hash)

    async def hash_files(self, request: HashFiles) -> list[str]:
        def digest_of(source: Source, on_step: OnStep) -> str:
            digest = xxhash.xxh3_128()
            room = memoryview(bytearray(BLOCK_BYTES if objects.is_url(source.name) else _HASHED_BYTES))
            with self._stored(source, on_step) as stream:
                while count := stream.readinto(room):
                    digest.update(room[:count])
                    on_step(source.name)
            return digest.hexdigest()

        self.refuse_if_hung(request.sources)
        for source in request.sources:
            await self.check_upload(source)
        return await self.watched(
            "the input", lambda on_step: [digest_of(own, on_step) for own in request.sources]
        )

    async def lend(self, source: Source, notes: Notes) -> Lent:
        def content(on_step: OnStep) -> Lent:
            blocks = []
            with self._stored(notes.stamped(source), on_step) as stream:
                while block := stream.read(BLOCK_BYTES):
                    blocks.append(block)
                    on_step(source.name)
            data = stored_format.as_array(b"".join(blocks))
            return Lent(data, stored_format.checksum(data), notes.stamps[source.name])

        self.refuse_if_hung([source])
        return await self.watched(source.name, content)

    async def check_claims(self, request: CheckClaims) -> None:
        def check(on_step: OnStep) -> None:
            for source, claims in request.files:
                on_step(source.name)
                with self._opened(source) as file:
                    manifests.check_file(file, claims, request.options, partial(on_step, source.name))

        self.refuse_if_hung([source for source, _ in request.files])
        await self.watched("the input", check)

    async def sample_rows(self, request: SampleRows) -> list[RowSample]:
        schema, options = request.schema, request.options

        def sample(source: Source, order: Order, on_step: OnStep) -> RowSample:
            on_step(source.name)
            with self._opened(source) as file:
                read = partial(batch_reader.read_piece, file, order.piece, schema, options, _any_value)
                return sample_of(lambda also: _in_steps(read(also), source, on_step), schema, options, order)

        await self._check_all(source for source, _ in request.orders)
        return await self.watched(
            "the input", lambda on_step: [sample(*own, on_step) for own in request.orders]
        )

    async def sample_variety(self, request: SampleVariety) -> Variety:
        source, schema = request.source, request.schema

        def sample(on_step: OnStep) -> Variety:
            on_step(source.name)
            with self._opened(source) as file:
                read = batch_reader.read_piece(
                    file, request.piece, schema, request.options, _any_value, schema.others
                )
                return variety_of(_in_steps(read, source, on_step), schema, request.long_mode)

        await self._check_all([source])
        return await self.watched("the input", sample)

    async def search_keys(self, request: SearchKeys) -> Probes:
        def search(on_step: OnStep) -> Probes:
            keys = (batch.keys for own in request.pieces for batch in self._of_piece(request, *own, on_step))
            return (vouched_for if request.vouches else probed)(request.search, keys, request.probes)

        await self._check_all(source for source, _ in request.pieces)
        return await self.watched("the input", search)

    async def sum_rows(self, request: SumRows) -> np.ndarray:
        def totals(on_step: OnStep) -> np.ndarray:
            pieces = (self._of_piece(request, *own, on_step) for own in request.pieces)
            if (wanted := request.wanted) and wanted.keys is not None:
                numbered = zip((piece for _, piece in request.pieces), pieces, strict=True)
                return sums.listed(numbered, request.schema, request.absent, wanted)
            if wanted:
                batches = (batch for own in pieces for batch in own)
                return sums.by_key(batches, request.schema, request.absent, wanted)
            return np.array(
                [sums.of_batches(own, request.schema, request.absent) for own in pieces], np.uint64
            )

        await self._check_all(source for source, _ in request.pieces)
        return await self.watched("the input", totals)

    def _of_piece(
        self, request: SearchKeys | SumRows, source: Source, piece: int, on_step: OnStep
    ) -> Iterator[Batch]:
        on_step(source.name)
        with self._opened(source) as file:
            read = batch_reader.read_piece(file, piece, request.schema, request.options, _any_value)
            yield from _in_steps(read, source, on_step)

    async def _check_all(self, sources: Iterable[Source]) -> None:
        self.refuse_if_hung(distinct := list({source.name: source for source in sources}.values()))
        for source in distinct:
            await self.check_upload(source)

    async def check_upload(self, source: Source) -> object:
        """The readers go to the disk directly, so a damaged upload has to be caught first.

        A dataset's file can be read for as long as the caller keeps what this returns.
        """
        if source.upload:
            await self._store.get(Get(source.upload.name, source.upload.stored.checksum))
        if not (source.tiles and (named := source.tiles.cancelled)):
            return None
        listed = Located(named.name, named.stored.checksum, source.cancelled_at)
        return self._cancelled.setdefault(listed.name, (await self._store.load(listed, Cancelled)).rows())

    def batches(
        self,
        source: Source,
        piece: int,
        schema: Schema,
        options: InputOptions,
        loss: str,
    ) -> Iterator[Batch]:
        """Blocks on the disk: call it within `watched`."""
        if source.tiles and source.holding:
            cancelled = self._cancelled[source.tiles.cancelled.name] if source.tiles.cancelled else NO_ROWS
            question = Question(source.holding, schema, options, loss)
            yield from local_batches(
                self._host.disk.path(source.name), source.tiles, cancelled, question, piece
            )
            return
        with self._opened(source) as file:
            yield from batch_reader.read_piece(file, piece, schema, options, loss_named(loss).first_bad)

    def ask_ahead(self, order: ReadOrder, schema: Schema, options: InputOptions) -> None:
        """Blocks on the disk. Any error is left for the piece's reading."""
        if not order.source.upload and batch_reader.is_worth_asking_ahead(order.source.file):
            with contextlib.suppress(InputError, Refused), self._opened(order.source) as file:
                batch_reader.ask_ahead(file, order.piece, schema, options)

    def placed(
        self,
        orders: Sequence[ReadOrder],
        schema: Schema,
        options: InputOptions,
        on_step: OnStep,
        loss: str = "poisson",
    ) -> Iterator[Placed]:
        """All the rows of some pieces. Blocks on the disk."""
        for order in orders:
            batches = self.batches(order.source, order.piece, schema, options, loss)
            yield from of_piece(_in_steps(batches, order.source, on_step), order.number, order.piece)

    def joined_batch(
        self, run: Sequence[Source], schema: Schema, options: InputOptions, loss: str
    ) -> batch_reader.Joined | None:
        """All of a run of small files, or None if each must be read by `batches`. Blocks on the disk."""
        own = self._joined(run)
        return batch_reader.read_joined(own, schema, options, loss_named(loss).first_bad) if own else None

    @contextlib.contextmanager
    def _stored(self, source: Source, on_step: OnStep) -> Iterator[pa.NativeFile]:
        on_step(source.name)
        with self._opened(source) as file, files.unchanged(file), open_stored(file.path) as stream:
            yield stream

    def _joined(self, run: Sequence[Source]) -> list[InputFile]:
        """A run's files on this machine. None of them if they should be opened one by one."""
        if len(run) == 1 or run[0].tiles:
            return []
        check = files.allowed_checker(self._host.data_folders)

        def own(source: Source) -> InputFile:
            if source.upload:
                path = self._host.disk.path(source.upload.name)
                return replace(source.file, path=path, mtime_ns=os.stat(path).st_mtime_ns)
            check(source.file.path)
            return source.seen_from(self._host.me.machine)

        try:
            return list(map(own, run))
        except (InputError, OSError):
            return []

    @contextlib.contextmanager
    def _opened(self, source: Source) -> Iterator[InputFile]:
        """The source as a file of this machine. Errors name it as the user knows it."""
        if source.upload is None:
            try:
                access.check_allowed(source.file.path, self._host.data_folders)
                yield source.seen_from(self._host.me.machine)
            except InputError as error:
                if (cause := access.unreadable_behind(error, source.file.path)) and cause.is_fault:
                    raise Refused("unseen", fault_text(cause, self._host.me.machine)) from None
                if not self._is_there(source.file.path):  # The fault may be this machine's alone.
                    raise Refused("unseen", str(error)) from None
                raise
            return
        path = self._host.disk.path(source.upload.name)
        try:
            if not (found := files.list_files([path], None)):
                raise InputError(f"{path}: the file has vanished")
            yield replace(found[0], partitions=source.file.partitions)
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


def _in_steps(batches: Iterator[Batch], source: Source, on_step: OnStep) -> Iterator[Batch]:
    on_step(source.name)
    for batch in batches:
        yield batch
        on_step(source.name)


def _any_value(_: object) -> None:
    """For rows whose values were checked when they were first read."""


def _as_named(schema: Schema | None, own: InputFile, source: Source) -> Schema | None:
    """With the user's name for an uploaded file."""
    return schema and replace(schema, doubt=schema.doubt and schema.doubt.replace(own.path, source.file.path))


def _is_sound(path: str, stored: Stored) -> bool:
    """A disk that fails while an upload is read must not pass for bad input."""
    try:
        return stored_format.checksum(stored_format.as_array(Path(path).read_bytes())) == stored.checksum
    except OSError:
        return False
