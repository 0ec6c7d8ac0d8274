"""The record of a fault test: a folder with one file of events for each process that took part.

An event is a dict with `kind` and `t`. It is written before its effects can be seen, and in one system call,
so a killed process loses nothing that another process acted on.
"""

import contextlib
import functools
import os
import secrets
import socket
import struct
import time
from pathlib import Path
from typing import Any

import numpy as np

from elastic_cp.protocol.core import codec
from tests.cluster.waiting import found_in

LENGTH = struct.Struct("<Q8x")
"""Padded, so that arrays stay aligned."""


class Recorder:
    def __init__(self, folder, **source):
        """`source` is added to each event when the record is read."""
        self.folder = Path(folder)
        self.folder.mkdir(parents=True, exist_ok=True)
        self._offset_s = _clock_offset_s(self.folder)
        path = self.folder / f"{secrets.token_hex(8)}.events"
        self._file = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_APPEND, 0o600)
        self._append(source)

    def now(self):
        """Unix time as of the record's start on this host, so that setting the clock does not move it."""
        return time.monotonic() + self._offset_s

    def write(self, kind, **fields):
        self._append({"kind": kind, "t": self.now(), **fields})

    def _append(self, value):
        data = codec.dumps(value)
        data += bytes(-len(data) % LENGTH.size)
        os.write(self._file, LENGTH.pack(len(data)) + data)


def _clock_offset_s(folder):
    # A link is made whole or not at all, and only once.
    link = folder / f"{socket.gethostname()}.clock"
    with contextlib.suppress(FileExistsError):
        link.symlink_to(repr(time.time() - time.monotonic()))
    return float(os.readlink(link))


class Record:
    """Every event in and below a folder, by kind and in order of time."""

    def __init__(self, folder):
        self._by_kind = {}
        for path in found_in(folder, "**/*.events"):
            frames = _frames(memoryview(path.read_bytes()))
            source = next(frames, None)
            for event in frames:
                self._by_kind.setdefault(event["kind"], []).append(source | event)
        for events in self._by_kind.values():
            events.sort(key=lambda event: event["t"])
        # A trapped node records its fault before it stops. If it never wakes, the fault has no end.
        woke_at = {(event["node"], event["began"]): event["t"] for event in self["woke"]}
        for fault in self["fault"]:
            if (trap := (fault.get("node"), fault["t"])) in woke_at:
                fault["until"] = woke_at[trap]

    def __getitem__(self, kind):
        return self._by_kind.get(kind, [])


def _frames(data):
    start = LENGTH.size
    while start <= len(data):
        (size,) = LENGTH.unpack_from(data, start - LENGTH.size)
        if start + size > len(data):
            return
        yield codec.loads(data[start : start + size], Any)
        start += size + LENGTH.size


@functools.cache
def _row_weights(count):
    return np.random.default_rng(count).uniform(1, 2, count)


def sketch(rows):
    """By mode, a randomly weighted sum of the rows: small, and changed by a change to any entry."""
    return {mode: np.einsum("i,ij->j", _row_weights(len(each)), each) for mode, each in rows.items()}


def has_sketch(rows, found):
    """Allows only for float32 rounding, which differs between processors."""
    expected, sizes = sketch(rows), sketch({mode: np.abs(each) for mode, each in rows.items()})
    return found.keys() == rows.keys() and all(
        (np.abs(found[mode] - expected[mode]) <= 1e-6 * sizes[mode] + 1e-30).all() for mode in rows
    )
