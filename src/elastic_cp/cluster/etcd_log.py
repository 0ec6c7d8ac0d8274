"""Where an etcd member's write-ahead log ends. etcd itself says so only once it has voted and serves.

A log file is frames of 8 bytes (the length in the low 56 bits, the padding in the next 3) and a protobuf
record each, and then zeros. Releases 3.4 to 3.6 write the same.
"""

import contextlib
import functools
import struct
from collections.abc import Iterator
from pathlib import Path

from elastic_cp.protocol.core.ports import Position

_FRAME = struct.Struct("<Q")
_ENTRY, _SNAPSHOT = b"\x08\x02", b"\x08\x05"
"""How records of these types begin."""
_DATA_FIELD = 3


def has_log(folder: Path) -> bool:
    """Whether etcd will resume from the folder, which it decides in the same way."""
    return bool(_files(folder))


def end_of(folder: Path) -> Position | None:
    """That of the last entry, or of a later snapshot from the leader. None if the log cannot be read."""
    with contextlib.suppress(OSError):
        for path in reversed(_files(folder)):
            if end := _end_of_file(path, path.stat().st_mtime_ns):
                return end
    return None


def _files(folder: Path) -> list[Path]:
    return sorted(folder.glob("member/wal/*.wal"))


@functools.lru_cache(maxsize=2)
def _end_of_file(path: Path, _mtime_ns: int) -> Position | None:
    records = list(_records(memoryview(path.read_bytes())))
    # A later entry replaces earlier ones, whatever its index. A member's own snapshots lie behind its end.
    ends = [_last(records, _ENTRY, term=2, index=3), _last(records, _SNAPSHOT, term=2, index=1)]
    return max(filter(None, ends), default=None)


def _records(data: memoryview) -> Iterator[memoryview]:
    offset = 0
    while offset + _FRAME.size <= len(data) and (frame := _FRAME.unpack_from(data, offset)[0]):
        start, length = offset + _FRAME.size, frame & (1 << 56) - 1
        if start + length > len(data):
            return
        yield data[start : start + length]
        offset = start + length + (frame >> 56 & 7)


def _last(records: list[memoryview], kind: bytes, *, term: int, index: int) -> Position | None:
    """`term` and `index` are the numbers of those fields. A record that a crash has torn is passed over."""
    for record in reversed(records):
        if record[:2] == kind:
            with contextlib.suppress(LookupError):
                fields, _ = _fields(_fields(record)[1][_DATA_FIELD])
                return Position(fields[term], fields[index])
    return None


def _fields(message: memoryview) -> tuple[dict[int, int], dict[int, memoryview]]:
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


def _varint(data: memoryview, offset: int) -> tuple[int, int]:
    value = 0
    for place in range(10):
        value |= (data[offset + place] & 0x7F) << 7 * place
        if data[offset + place] < 0x80:
            return value & (1 << 64) - 1, offset + place + 1
    raise IndexError("an integer has no end")
