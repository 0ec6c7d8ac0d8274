"""An etcd member's write-ahead log, while etcd cannot be asked. It answers only once it has voted and serves.

A log file is frames of 8 bytes (the length in the low 56 bits, the padding in the next 3) and a protobuf
record each, and then zeros. A record has a type, the running CRC-32C, and data. Releases 3.4 to 3.6 agree.
"""

import contextlib
import os
import struct
import threading
from pathlib import Path
from typing import BinaryIO, NamedTuple

import google_crc32c

_FRAME = struct.Struct("<Q")
_ENTRY, _STATE, _CHECKSUM, _SNAPSHOT = 2, 3, 4, 5


class Position(NamedTuple):
    """Of two logs, the one that ends later has all that the other has committed."""

    term: int
    entry: int


class _Tail(NamedTuple):
    """A file, up to the first record that a crash has torn."""

    length: int
    checksum: int
    last: dict[int, bytes]
    """By type, the data of the last record."""
    final: bytes
    """The last frame. Its checksum covers all before it."""


_NOTHING = _Tail(0, 0, {}, b"")
_known: dict[Path, _Tail] = {}
_reading = threading.Lock()


def has_log(folder: Path) -> bool:
    """Whether etcd will resume from the folder, which it decides in the same way."""
    return bool(_files(folder))


def end_of(folder: Path) -> Position | None:
    """That of the last entry, or of a later snapshot from the leader. None if the log cannot be read."""
    with contextlib.suppress(OSError):
        for path in reversed(_files(folder)):
            last = _tail(path).last
            # A later entry replaces earlier ones, whatever its index. Own snapshots lie behind the end.
            ends = [
                Position(fields[2], fields[index])
                for kind, index in ((_ENTRY, 3), (_SNAPSHOT, 1))
                if kind in last and (fields := _fields(last[kind])[0])
            ]
            if ends:
                return max(ends)
    return None


def commit_all(folder: Path) -> None:
    """Marks every entry as committed, as a leader with this log would.

    A member may note a commit after the client hears of it, and `--force-new-cluster` drops the rest.
    """
    path, end = _files(folder)[-1], end_of(folder)
    assert end is not None
    tail = _tail(path)
    term = max(end.term, _fields(tail.last.get(_STATE, b""))[0].get(1, 0))
    state = _integers(term, 0, end.entry)
    record = _integers(_STATE, google_crc32c.extend(tail.checksum, state)) + bytes([26, len(state)]) + state
    padding = -len(record) % 8
    with open(path, "r+b") as file:
        file.truncate(file.seek(tail.length))
        file.write(_FRAME.pack(len(record) | (padding and 0x80 | padding) << 56) + record + bytes(padding))
        file.flush()
        os.fsync(file.fileno())


def _files(folder: Path) -> list[Path]:
    return sorted(folder.glob("member/wal/*.wal"))


def _tail(path: Path) -> _Tail:
    """Goes on from the last look, since a whole file takes seconds, and other hosts wait for the answer."""
    with _reading, open(path, "rb") as file:
        known = _known.get(path, _NOTHING)
        file.seek(known.length - len(known.final))
        if file.read(len(known.final)) != known.final:
            known = _NOTHING
            file.seek(0)
        _known[path] = _extended(known, file)
        return _known[path]


def _extended(known: _Tail, file: BinaryIO) -> _Tail:
    offset, checksum, last, final = known.length, known.checksum, dict(known.last), known.final
    size = os.fstat(file.fileno()).st_size
    with contextlib.suppress(LookupError, struct.error):
        while frame := _FRAME.unpack(head := file.read(_FRAME.size))[0]:
            length = frame & (1 << 56) - 1
            record = file.read(min(size, padded := length + (frame >> 56 & 7)))
            integers, strings = _fields(record[:length])
            kind, said, body = integers[1], integers[2], strings.get(3, b"")
            if len(record) < padded or (kind != _CHECKSUM and google_crc32c.extend(checksum, body) != said):
                break
            final = head + record
            offset, checksum, last[kind] = offset + len(final), said, body
    return _Tail(offset, checksum, last, final)


def _fields(message: bytes) -> tuple[dict[int, int], dict[int, bytes]]:
    """A protobuf message's integers and its strings of bytes, by field."""
    integers, strings, offset = {}, {}, 0
    while offset < len(message):
        key, offset = _varint(message, offset)
        value, offset = _varint(message, offset)
        if key & 7:
            strings[key >> 3], offset = message[offset : offset + value], offset + value
        else:
            integers[key >> 3] = value
    return integers, strings


def _varint(data: bytes, offset: int) -> tuple[int, int]:
    value = 0
    for place in range(10):
        value |= (data[offset + place] & 0x7F) << 7 * place
        if data[offset + place] < 0x80:
            return value & (1 << 64) - 1, offset + place + 1
    raise IndexError("an integer has no end")


def _integers(*values: int) -> bytes:
    """A protobuf message with these as its first fields."""
    message = bytearray()
    for field, value in enumerate(values, 1):
        message.append(field << 3)
        while value >= 0x80:
            message.append(value & 0x7F | 0x80)
            value >>= 7
        message.append(value)
    return bytes(message)
