"""A node's part in an export: turning one saved shard into Parquet files."""

import asyncio
import contextlib
import itertools
import os
import secrets
import sys
from collections.abc import Collection, Mapping, Sequence
from functools import partial
from pathlib import Path
from typing import BinaryIO

import msgspec
import numpy as np

from elastic_cp import objects
from elastic_cp.errors import InputError, Stalled
from elastic_cp.model.block import Array
from elastic_cp.protocol.access import drafts
from elastic_cp.protocol.core.ports import Host, Refused, Request
from elastic_cp.protocol.core.stored_format import as_array, checksum, unpack
from elastic_cp.protocol.core.tasks import both
from elastic_cp.protocol.core.watchdog import SLOWEST_BYTES_PER_S, Overdue, Watchdog
from elastic_cp.protocol.storage.messages import Get, Located
from elastic_cp.protocol.storage.store import Store
from elastic_cp.protocol.train.earlier_version import READ_TIMEOUT_S
from elastic_cp.protocol.train.owner import StoredShard
from elastic_cp.tensor import factor_files, members
from elastic_cp.tensor.input.access import check_allowed
from elastic_cp.tensor.labelling.dictionary import Dictionary

UNFINISHED = "unfinished"
RESULT = "result"
UNCACHED_BYTES = 2 << 20
FIRST_PATIENCE_S = 30.0
"""For the client's folder, which may be on a dead mount. Then files go to the client instead."""


class Column(msgspec.Struct, frozen=True):
    """How one mode of a shard is exported."""

    path: str
    """Relative to the result folder."""
    label_type: str
    scales: np.ndarray
    """By component, in the center's order."""
    regroup: bool = False
    """Whether the rows may leave the shard's order."""
    weights: np.ndarray | None = None
    """In the same order, if the components' members are to be counted."""


class EarlierFiles(msgspec.Struct, frozen=True):
    """A private shard of the warm start's job. On a node that has them, its zeros give the order of rows."""

    rows: Get
    dictionary: Get


class RenderLabels(Request[list[np.ndarray]], frozen=True):
    """Asks for the labels' column chunks that a private shard's file will have. See early_labels.py."""

    dictionary: Located
    label_type: str
    earlier: EarlierFiles


class Rendered(msgspec.Struct, frozen=True):
    files: dict[str, np.ndarray]
    """By path, but for those that the node wrote under `staging`. Empty for a mode without rows."""
    tallies: list[np.ndarray]
    """Of the members in each row group, as `members.tallied` gives them."""
    gaps: list[tuple[int, int]] = []
    """Of a private shard's file: the place and the checksum of each chunk that is left out."""


class Render(Request[Rendered], frozen=True):
    """Asks for a shard's Parquet files."""

    rows: Located
    dictionary: Located
    modes: dict[int, Column]
    order: tuple[int, ...]
    staging: str | None
    earlier: EarlierFiles | None = None
    held: tuple[int, ...] = ()
    """The checksums of the chunks that the client has."""


class Renderer:
    def __init__(self, host: Host, store: Store) -> None:
        self._host = host
        self._store = store
        self._watchdog = Watchdog(FIRST_PATIENCE_S)

    async def render(self, request: Render) -> Rendered:
        shard = await self._store.load(request.rows, StoredShard, insist=False)
        dictionary = await self._store.load(request.dictionary, Dictionary, insist=False)
        patterns = await self._earlier_patterns(request.earlier, dictionary) if request.earlier else None
        unwritten, tallies, gaps = {}, list[Array](), list[tuple[int, int]]()

        def tally(weights: Array | None, columns: Array) -> None:
            if weights is not None:
                tallies.append(members.tallied(columns, weights))

        for mode, column in request.modes.items():
            labels, rows = dictionary.labels[mode], shard.sparse.get(mode) or shard.rows[mode]
            if not len(labels):
                unwritten[column.path] = np.empty(0, np.uint8)
                continue
            data = await self._host.threads.compute(
                partial(
                    factor_files.render,
                    labels,
                    column.label_type,
                    rows,
                    column.scales,
                    request.order,
                    column.regroup,
                    partial(tally, column.weights),
                    patterns,
                )
            )
            if not await self._write_shared(request.staging, column.path, data):
                unwritten[column.path], gaps = _without(data, request.held)
        return Rendered(unwritten, tallies, gaps)

    async def render_labels(self, request: RenderLabels) -> list[Array]:
        dictionary = await self._store.load(request.dictionary, Dictionary, insist=False)
        (labels,) = dictionary.labels.values()
        if (patterns := await self._earlier_patterns(request.earlier, dictionary)) is None:
            return []
        no_columns = np.empty((len(labels), 0), np.float32), np.empty(0), ()
        data = await self._host.threads.compute(
            partial(factor_files.render, labels, request.label_type, *no_columns, True, patterns=patterns)
        )
        return [as_array(data)[chunk] for chunk in factor_files.label_chunks(data)]

    async def _earlier_patterns(self, earlier: EarlierFiles, own: Dictionary) -> Array | None:
        """A row for each label. A new label has no bit set."""
        try:
            async with asyncio.timeout(READ_TIMEOUT_S):
                rows, labels = await both(self._store.get(earlier.rows), self._store.get(earlier.dictionary))
        except (Refused, TimeoutError):
            return None

        def matched() -> Array | None:
            for mode, sparse in unpack(rows, StoredShard).sparse.items():
                if mode in own.labels:
                    known, wanted = (
                        unpack(labels, Dictionary).labels[mode].hashes(),
                        own.labels[mode].hashes(),
                    )
                    places = known.searchsorted(wanted).clip(max=len(known) - 1)
                    return np.asarray(sparse.patterns[places] * (known[places] == wanted)[:, None])
            return None

        return await self._host.threads.compute(matched)

    async def _write_shared(self, staging: str | None, path: str, data: bytes) -> bool:
        """A staging folder has a random name, so one that exists here is the client's own."""
        if staging is None or self._watchdog.overdue():
            return False

        def write() -> None:
            if objects.is_url(staging):
                check_allowed(os.path.dirname(staging), self._host.data_folders)
                with objects.patience(FIRST_PATIENCE_S / 2):
                    drafts.write(staging, path, data)
            else:
                check_allowed(staging, self._host.data_folders)
                write_staged(Path(staging), path, data, self._host.unsynced_bytes)

        try:
            await self._watchdog.watch(
                lambda _: self._host.threads.mounted(write), extra_s=len(data) / SLOWEST_BYTES_PER_S
            )
        except (InputError, OSError, Overdue, Stalled):
            return False
        return True


def _without(file: bytes, held: Collection[int]) -> tuple[Array, list[tuple[int, int]]]:
    """The rest of a file, and its gaps."""
    data, pieces, gaps, end = as_array(file), [], [], 0
    for chunk in factor_files.label_chunks(file) if held else ():
        if (own := checksum(data[chunk])) in held:
            pieces.append(data[end : chunk.start])
            gaps.append((sum(map(len, pieces)), own))
            end = chunk.stop
    return np.concatenate([*pieces, data[end:]]) if gaps else data, gaps


def filled(rest: Array, gaps: Sequence[tuple[int, int]], chunks: Mapping[int, Array]) -> list[Array]:
    """The whole file again, in pieces."""
    first, *pieces = np.split(rest, [place for place, _ in gaps])
    pairs = ((chunks[own], piece) for (_, own), piece in zip(gaps, pieces, strict=True))
    return [first, *itertools.chain(*pairs)]


def write_staged(
    staging: Path, path: str, data: bytes | memoryview, unsynced_bytes: Mapping[int, int]
) -> None:
    """Makes `<staging>/result/<path>` whole and durable, or leaves it alone.

    It creates no folder, so a writer that wakes from a pause cannot add to a result that has been moved into
    place. The folders are synced by whoever moves it.
    """
    target = (staging / RESULT / path).resolve()
    if not target.is_relative_to((staging / RESULT).resolve()):
        raise InputError(f"{path} is outside the result folder")
    unfinished = staging / UNFINISHED / secrets.token_hex(8)
    with unfinished.open("xb") as file:
        with contextlib.suppress(OSError):  # Some drives have no modes.
            os.fchmod(file.fileno(), target.parent.stat().st_mode & 0o666)  # By the client's umask.
        write_out(file, data, unsynced_bytes.get(os.fstat(file.fileno()).st_dev, sys.maxsize))
    unfinished.replace(target)


def write_out(file: BinaryIO, data: bytes | memoryview, step: int = sys.maxsize) -> None:
    """Durably, in steps. A large part then leaves the page cache, so that the next one takes its pages.

    A virtual machine's fresh pages took 8 s a gigabyte, on the cores that its network needed.
    """
    view = memoryview(data).cast("B")
    for start in range(0, max(len(view), 1), step):
        file.write(view[start : start + step])
        file.flush()
        os.fsync(file.fileno())
    if file.tell() >= UNCACHED_BYTES and sys.platform == "linux":
        with contextlib.suppress(OSError):
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
