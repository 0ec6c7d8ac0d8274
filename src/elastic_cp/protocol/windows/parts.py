"""A node's reading of parts of a dataset's files, from its own disk or from their holders."""

import asyncio
import contextlib
import itertools
import weakref
from collections import Counter
from collections.abc import AsyncIterator, Callable, Collection, Iterable, Sequence
from functools import partial

import msgspec
import numpy as np

from elastic_cp.model.block import Array
from elastic_cp.model.paging.pool import Page, Pool, SpillError, Writer
from elastic_cp.protocol.core import stored_format
from elastic_cp.protocol.core.datasets import TileFile
from elastic_cp.protocol.core.peers import Peers
from elastic_cp.protocol.core.ports import Host, Refused, Request
from elastic_cp.protocol.core.tasks import few_at_a_time
from elastic_cp.protocol.storage.messages import Get, Located
from elastic_cp.protocol.storage.retrieval import Fetch
from elastic_cp.protocol.storage.store import Store
from elastic_cp.protocol.windows.shared import SharedWindows
from elastic_cp.tensor.stored import long_keys
from elastic_cp.tensor.stored.file_format import HEADS, Index, Span
from elastic_cp.tensor.stored.file_reader import (
    NO_ROWS,
    OpenFile,
    Portion,
    Section,
    SpilledParts,
    unpacked_heads,
)

PORTION_ROWS = 8_000_000
"""Of all files together, that are read at a time."""
SPILLED_SHARE = 0.15
"""Of a node's memory. Portions that take more, as those of a giant label do, wait on its disk."""
SPILLED_AT_ONCE = 4 << 20
INLINE_BYTES = 1 << 20
FILES_AT_ONCE = 16
SMALL_FILE_BYTES = 16 << 10
"""Such a file is fetched once and whole, where its parts would take a call each."""


class GetParts(Request[np.ndarray], frozen=True):
    """Answered with the spans' bytes, one after another."""

    name: str
    checksum: int
    """Of the whole file."""
    spans: tuple[Span, ...]


class LocatedTiles(msgspec.Struct, frozen=True, array_like=True):
    tiles: TileFile
    file: Located
    cancelled: Located | None


class Cancelled(msgspec.Struct, frozen=True):
    """What is stored of a file's superseded rows."""

    gaps: np.ndarray

    @staticmethod
    def of(rows: Array) -> "Cancelled":
        return Cancelled(np.diff(np.unique(rows), prepend=0).astype(np.uint32))

    def rows(self) -> Array:
        return np.cumsum(self.gaps, dtype=np.int64)


class Parts:
    def __init__(self, host: Host, peers: Peers, store: Store) -> None:
        self._host, self._peers, self._store = host, peers, store
        self._small = weakref.WeakValueDictionary[tuple[str, int], Array]()
        self._repacking, self._awaited = asyncio.Lock(), Counter[str]()
        self.shared = SharedWindows(host)
        store.on_purge = self.shared.forget

    async def get(self, request: GetParts) -> Array:
        if (data := await self._read_here(request.name, request.spans)) is not None:
            return data
        # The store notes a damaged or unreadable copy, so that it is replaced.
        return _taken_from(await self._store.get(Get(request.name, request.checksum)), request.spans)

    async def _read_here(self, name: str, spans: Sequence[Span]) -> Array | None:
        if (unsaved := self._store.late.held(name)) is not None:
            return _taken_from(unsaved, spans)
        with contextlib.suppress(OSError):
            found = await self._host.disk.read_extents(name, [own.extent for own in spans])
            if found is not None and await self._match(spans, data := stored_format.as_array(found)):
                return data
        return None

    @contextlib.asynccontextmanager
    async def holding_small(self, files: Iterable[LocatedTiles]) -> AsyncIterator[None]:
        """Of a damaged file, the sound parts are still read one by one."""

        async def fetch(located: LocatedTiles) -> Array | None:
            file, size = located.file, located.tiles.file.stored.size
            with contextlib.suppress(Refused):
                (data,) = await self._read(located, Span(0, (size,), (file.checksum,)))
                return self._small.setdefault((file.name, file.checksum), data.copy())
            return None

        small = (own for own in files if own.tiles.file.stored.size <= SMALL_FILE_BYTES)
        held = await few_at_a_time(map(fetch, small), FILES_AT_ONCE)
        yield
        held.clear()

    async def open(
        self, located: LocatedTiles, columns: Collection[int], *, with_sums: bool = False
    ) -> OpenFile:
        index = Index.decode(*await self._read(located, span_of_index(located.tiles)))
        coded = [column for column in columns if index.columns[column].has_list]
        spans = [*map(index.span_of_list, coded), *filter(None, [index.sums] * with_sums)]
        parts = [own for (own,) in await self._read_all(located, spans)]
        sums = parts.pop() if len(parts) > len(coded) else None
        lists = {
            at: unpacked_heads(own, index.columns[at]).labels for at, own in zip(coded, parts, strict=True)
        }
        keyed, repacked = index.long_key_column, None
        if index.format == 1 and keyed is not None and keyed in columns:
            repacked = await self._repacked_keys(located, index, keyed)
        return OpenFile(index, lists, await self.cancelled(located), repacked, sums)

    async def _repacked_keys(
        self, located: LocatedTiles, index: Index, column: int
    ) -> Callable[[range], list[Array]]:
        """A list is read whole, so the files take turns."""
        pool = self._host.pools.of("long keys") if self._host.pools else Pool()
        async with self._repacking:
            (listed,) = await self._read(located, index.span_of_list(column))
            codes = await self._read(located, index.span(column, range(len(index.tiles))))
            pages = await self._host.threads.compute(
                lambda: long_keys.repacked(index, column, listed, codes, pool)
            )
        return lambda tiles: pool.fetch(pages[tiles.start : tiles.stop])()

    async def cancelled(self, located: LocatedTiles) -> Array:
        return (await self._store.load(located.cancelled, Cancelled)).rows() if located.cancelled else NO_ROWS

    async def portion(
        self, located: LocatedTiles, file: OpenFile, columns: Sequence[int], low: int, high: int
    ) -> Portion:
        tiles, sections = file.index.tiles_between(low, high), [HEADS, *columns]
        read: dict[int, list[Array]] = {}
        if tiles and file.repacked_keys:
            read = {at: await self._parts(located, file, at, tiles) for at in sections}
        elif tiles:
            spans = [file.index.span(at, tiles) for at in sections]
            read = dict(zip(sections, await self._read_all(located, spans), strict=True))
        return Portion(file, tiles, read)

    async def portions(
        self, wanted: Sequence[tuple[LocatedTiles, OpenFile, Sequence[int]]], low: int, high: int, pool: Pool
    ) -> list[Portion]:
        """Of some columns of each file."""
        sizes = (file.index.bytes_between(columns, low, high) for _, file, columns in wanted)
        if await self._host.threads.quick(lambda: sum(sizes)) <= SPILLED_SHARE * pool.budget:
            return await few_at_a_time((self.portion(*own, low, high) for own in wanted), FILES_AT_ONCE)
        writer, found = Writer(pool), []
        for located, file, columns in wanted:
            tiles = file.index.tiles_between(low, high)
            sections: dict[int, Section] = {HEADS: await self._parts(located, file, HEADS, tiles)}
            for at in columns:
                sections[at] = SpilledParts(pool, await self._spilled(located, file, at, tiles, writer))
            found.append(Portion(file, tiles, sections))
        return found

    async def _spilled(
        self, located: LocatedTiles, file: OpenFile, column: int, tiles: range, writer: Writer
    ) -> list[Page]:
        runs = np.cumsum(file.index.parts(column)["size"][tiles.start : tiles.stop]) // SPILLED_AT_ONCE
        pages: list[Page] = []
        for first, end in itertools.pairwise([*np.unique(runs, return_index=True)[1].tolist(), len(tiles)]):
            pages += map(Page, await self._parts(located, file, column, tiles[first:end]))
            with contextlib.suppress(SpillError):  # Then they wait in memory.
                await self._host.threads.compute(
                    partial(writer.spill, [own for own in pages[first:] if own.size])
                )
        return pages

    async def _parts(self, located: LocatedTiles, file: OpenFile, section: int, tiles: range) -> list[Array]:
        if file.repacked_keys and section == file.index.long_key_column:
            return await self._host.threads.compute(partial(file.repacked_keys, tiles))
        return await self._read(located, file.index.span(section, tiles))

    async def _read(self, located: LocatedTiles, span: Span) -> list[Array]:
        return (await self._read_all(located, [span]))[0]

    async def _read_all(self, located: LocatedTiles, spans: Sequence[Span]) -> list[list[Array]]:
        """The parts of each, in one trip to the disk or to a holder."""
        file = located.file
        if not any(size for own in spans for size in own.sizes):
            return [[np.empty(0, np.uint8)] * len(own.sizes) for own in spans]
        whole = self._small.get((file.name, file.checksum))
        if whole is not None or (whole := self._store.late.held(file.name)) is not None:
            return [own.split(whole[own.offset :]) for own in spans]
        data = await self._read_here(file.name, spans) if self._host.me.address in file.addresses else None
        if data is None:
            request = GetParts(file.name, file.checksum, tuple(spans))
            fetch = Fetch(self._peers, self._host.me.address, file, request, partial(self._match, spans))
            try:
                data = await fetch.run(insist=True, awaited=self._awaited)
            except Refused as error:
                if len(spans) > 1:  # Each copy may be damaged in another one.
                    return [await self._read(located, own) for own in spans]
                raise Refused(error.code, f"{error}{located.tiles.if_lost()}") from None
        parts = iter(Span.joined(spans).split(data))
        return [list(itertools.islice(parts, len(own.sizes))) for own in spans]

    async def _match(self, spans: Sequence[Span], data: Array) -> bool:
        if len(data) < INLINE_BYTES:
            return Span.joined(spans).matches(data)
        return await self._host.threads.quick(lambda: Span.joined(spans).matches(data))


def _taken_from(whole: Array, spans: Sequence[Span]) -> Array:
    return np.concatenate([whole[own.offset :][: sum(own.sizes)] for own in spans])


def span_of_index(tiles: TileFile) -> Span:
    return Span(tiles.file.stored.size - tiles.index_bytes, (tiles.index_bytes,), (tiles.index_checksum,))


def rows_between(files: Iterable[TileFile], low: int, high: int) -> float:
    """An estimate, since hashes are uniform."""
    return sum(
        own.rows * max(0, min(high, own.high) - max(low, own.low)) / (own.high - own.low) for own in files
    )
