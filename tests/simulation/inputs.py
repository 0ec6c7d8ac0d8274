"""The tiny tensor that every simulated job fits, as real Parquet files whose reading is cached."""

import asyncio
import contextlib
import errno
import functools
import os
import random
import tempfile
from collections import Counter
from pathlib import Path
from unittest import mock

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import xxhash
from msgspec.structs import replace

from elastic_cp.errors import InputError
from elastic_cp.tensor.input import access, batch_reader, files, folder_stamps
from elastic_cp.tensor.source import Batch

MODES = ("rider", "station", "fare")
FILE_COUNT = 4
ROWS_A_FILE = 40


def _rows():
    draw = random.Random(0)
    return [
        (7 * draw.randrange(30), f"stop {draw.randrange(8)}", draw.randrange(3), draw.randint(1, 5))
        for _ in range(FILE_COUNT * ROWS_A_FILE)
    ]


def _entries():
    summed = Counter()
    for *cell, count in ROWS:
        summed[tuple(cell)] += count
    return dict(summed)


ROWS = _rows()
ENTRIES = _entries()
"""The tensor: each cell's labels, and its value."""


@functools.cache
def _scratch():
    return tempfile.TemporaryDirectory(prefix="simulation-")


def top():
    """The data folder that holds the input."""
    return _scratch().name


@functools.cache
def folder():
    return written(_scratch().name, ROWS)


def written(parent, rows):
    path = Path(parent, "taps")
    path.mkdir()
    for index in range(FILE_COUNT):
        columns = zip(*rows[index::FILE_COUNT], strict=True)
        table = pa.table(dict(zip((*MODES, "count"), map(np.array, columns), strict=True)))
        pq.write_table(table, path / f"day-{index}.parquet")
    return str(path)


def real_path(name, content):
    """A real file with a simulated file's content, since the readers open uploads by path."""
    digest = "absent" if content is None else xxhash.xxh3_64_hexdigest(content)
    path = Path(_scratch().name, f"{digest}-{Path(name).name}")
    if content is not None and not path.exists():
        unfinished = path.with_suffix(f".{os.getpid()}")
        unfinished.write_bytes(content)
        with contextlib.suppress(FileExistsError):  # Runs in other processes share the folder.
            path.hardlink_to(unfinished)
    return str(path)


_real_list_share, _real_read_piece = files.list_share, batch_reader.read_piece
_listed = functools.cache(lambda patterns: _real_list_share(patterns, None, str, slice(None))[1])
_schema = functools.cache(batch_reader.read_schema)
_batches = functools.cache(lambda *arguments: list(_real_read_piece(*arguments)))


def _cut(batches):
    """Into smaller ones, whose size differs from node to node: only the rows of a piece are fixed."""
    size = 11 + 6 * (xxhash.xxh3_64_intdigest(asyncio.get_running_loop().name.encode()) % 6)
    for batch in batches:
        for start in range(0, len(batch.values), size):
            rows = slice(start, start + size)
            others = {name: cells[rows] for name, cells in batch.others.items()}
            yield Batch([labels[rows] for labels in batch.labels], batch.values[rows], others=others)


def all_files():
    return _listed((folder(),))


@contextlib.contextmanager
def seen_through(mtime_shift, hangs, look, fails):
    """Gives each machine its own view of the folder.

    `mtime_shift(index)` says how much newer the running machine's copy of a file is, or None if it has none.
    `hangs(index)` is told of each read, and says whether the work that is running will hang there.
    `look` stands in for `folder_stamps.look` on the running machine.
    `fails(index, is_listing)` says whether a read meets an error of the disk.
    """
    indices = {file.path: index for index, file in enumerate(all_files())}

    hung_at = []

    def as_seen(file):
        shift = mtime_shift(indices[file.path]) if file.path in indices else 0
        return None if shift is None else replace(file, mtime_ns=file.mtime_ns + shift)

    def check_disk(file, is_listing):
        if file.path in indices and fails(indices[file.path], is_listing):
            with access.readable(file.path):
                raise OSError(errno.EIO, os.strerror(errno.EIO))

    def original(file):
        if file.path not in indices:
            return file
        hangs(indices[file.path])
        check_disk(file, False)
        if as_seen(real := all_files()[indices[file.path]]) != file:
            raise InputError(f"{file.path}: the file has vanished or changed")
        return real

    def unchanged(file, check=files.unchanged):
        """The file on the real disk has the time of only one machine's copy."""
        real = all_files()[indices[file.path]] if file.path in indices else file
        return check(real if file == real or file == as_seen(real) else file)

    def list_share(patterns, allowed, on_step, share, **_):
        hung_at.clear()
        seen = list(filter(None, map(as_seen, _listed(tuple(patterns)))))
        for file in seen[share]:
            on_step(file.path)
            check_disk(file, True)
            if file.path in indices and hangs(indices[file.path]):
                hung_at.append(functools.partial(on_step, file.path))
                break
        return hash(tuple((indices.get(file.path, -1), file.mtime_ns) for file in seen)), seen[share]

    def stamp_of(*arguments, **options):
        for name_the_step in hung_at:  # Simulated work runs to its end before it is held.
            name_the_step()
        return look(*arguments, **options)

    with (
        mock.patch.object(files, "list_share", list_share),
        mock.patch.object(files, "unchanged", unchanged),
        mock.patch.object(folder_stamps, "look", stamp_of),
        mock.patch.object(
            batch_reader, "read_schema", lambda file, options: _schema(original(file), options)
        ),
        mock.patch.object(
            batch_reader, "read_piece", lambda file, *rest: _cut(_batches(original(file), *rest))
        ),
    ):
        yield
