"""Searches a local cluster's folder, or a result, for text in any packing. It knows none of the formats."""

import base64
import contextlib
import os
import re
import sqlite3
import zlib
from pathlib import Path

import pyarrow as pa

ZSTD = re.escape(b"\x28\xb5\x2f\xfd")


def places_of(needles, *folders):
    """For each that is found, the names of its files and ledger values."""
    found = {}
    for name, data in (pair for folder in folders for pair in _contents(folder)):
        for needle in {needle for part in _unpacked(data) for needle in needles if needle in part}:
            found.setdefault(needle, []).append(name)
    return found


def _contents(folder):
    for path in (Path(own, name) for own, _, names in os.walk(folder) for name in names):
        with contextlib.suppress(OSError):
            if not (data := path.read_bytes()).startswith(b"SQLite format 3"):
                yield str(path), data
                continue
            with contextlib.closing(sqlite3.connect(f"file:{path}?mode=ro", uri=True, timeout=30)) as ledger:
                tables = ledger.execute("select name from sqlite_master where type = 'table'").fetchall()
                rows = [row for (table,) in tables for row in ledger.execute(f"select * from {table}")]
            for key, cell in ((row[0], cell) for row in rows for cell in row if isinstance(cell, bytes)):
                with contextlib.suppress(zlib.error):
                    yield key, zlib.decompress(cell[1:])


def _unpacked(data):
    for part in (data, *(_frame(data, found.start()) for found in re.finditer(ZSTD, data))):
        yield part
        for text in re.findall(rb"eF[A-Za-z0-9+/]{10,}", part):
            with contextlib.suppress(zlib.error):
                yield zlib.decompressobj().decompress(base64.b64decode(text + b"A" * (-len(text) % 4)))


def _frame(data, start):
    """Of Zstandard. Its blocks are followed to find its end."""
    with contextlib.suppress(OSError, IndexError):
        flags, header = data[start + 4], 0
        is_single = flags >> 5 & 1
        end = start + 6 - is_single + (0, 1, 2, 4)[flags & 3] + (is_single, 2, 4, 8)[flags >> 6]
        while not header & 1 and end < len(data):
            header = int.from_bytes(data[end : end + 3], "little")
            end += 3 + (1 if header >> 1 & 3 == 1 else header >> 3)
        return pa.CompressedInputStream(pa.BufferReader(data[start : end + (flags & 4)]), "zstd").read()
    return b""
