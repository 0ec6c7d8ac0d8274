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

from elastic_cp.cluster.ledger import protobuf

_FRAME = struct.Struct("<Q")
_METADATA, _ENTRY, _STATE, _CHECKSUM, _SNAPSHOT = 1, 2, 3, 4, 5
_CHANGES_MEMBERS = 1


class Position(NamedTuple):
    """Of two logs, the one that ends later has all that the other has committed."""

    term: int
    entry: int


class Log(NamedTuple):
    end: Position
    """That of the last entry, or of a later snapshot from the leader."""
    ledger: int
    """etcd's id of the cluster. It is drawn at the founding, and no resumption changes it."""
    member: int
    committed: int
    """The member has noted that entries up to here are committed. More may be."""
    snapshot: int
    """The entry of the last snapshot, or 0 if that lies in an earlier file."""


class _Tail(NamedTuple):
    """A file, up to the first record that a crash has torn."""

    length: int
    checksum: int
    last: dict[int, dict[int, int]]
    """By type, the integers of the last record."""
    final: bytes
    """The last frame. Its checksum covers all before it."""


_NOTHING = _Tail(0, 0, {}, b"")
_known: dict[Path, _Tail] = {}
_reading = threading.Lock()


def has_log(folder: Path) -> bool:
    """Whether etcd will resume from the folder, which it decides in the same way."""
    return bool(_files(folder))


def read(folder: Path) -> Log | None:
    """None if there is no log, or it cannot be read."""
    with contextlib.suppress(OSError):
        for path in reversed(_files(folder)):
            last = _tail(path).last
            # A later entry replaces earlier ones, whatever its index. Own snapshots lie behind the end.
            ends = [
                Position(last[kind][2], last[kind][index])
                for kind, index in ((_ENTRY, 3), (_SNAPSHOT, 1))
                if last.get(kind)
            ]
            if ends:
                names, state, snapshot = (last.get(kind, {}) for kind in (_METADATA, _STATE, _SNAPSHOT))
                return Log(max(ends), names.get(2, 0), names.get(1, 0), state.get(3, 0), snapshot.get(1, 0))
    return None


def end_of(folder: Path) -> Position | None:
    log = read(folder)
    return log.end if log else None


def has_write(folder: Path, key: bytes, value: bytes) -> bool:
    """Whether an entry asks for it. The log lacks what came in a snapshot, and etcd keeps only five files."""
    request = protobuf.message(key, value) if value else protobuf.message(key)
    return any(request in path.read_bytes() for path in reversed(_files(folder)))


def recent_file(folder: Path) -> str:
    """The last but one, since an entry is logged before it is applied."""
    return min((path.name for path in _files(folder)[-2:]), default="")


def lacks_a_key(folder: Path, first_file: str, keys: list[bytes]) -> bool:
    """In the entries from that file on. False if etcd has removed it."""
    paths = [path for path in _files(folder) if path.name >= first_file]
    wanted = set(map(protobuf.message, keys))
    with contextlib.suppress(FileNotFoundError):
        for path in reversed(paths):
            data = path.read_bytes() if wanted else b""
            for start, size in {(each[:3], len(each)) for each in wanted}:  # Keys of one length begin alike.
                at = -1
                while (at := data.find(start, at + 1)) >= 0:
                    wanted.discard(data[at : at + size])
        return bool(wanted) and any(path.name == first_file for path in paths)
    return False


def commit_all(folder: Path, *, up_to: int, promotes: bool) -> int:
    """Marks every entry as committed, as a leader with this log would, and returns the last.

    A member may note a commit after the client hears of it, and `--force-new-cluster` drops the rest.
    Empty entries fill the log `up_to` an entry. If it `promotes`, one more gives this member a vote.
    """
    path, log = _files(folder)[-1], read(folder)
    assert log is not None
    tail, last = _tail(path), max(log.end.entry, up_to)
    term = max(log.end.term, tail.last.get(_STATE, {}).get(1, 0))
    records = [(_ENTRY, protobuf.message(0, term, entry + 1)) for entry in range(log.end.entry, last)]
    if promotes:
        last += 1
        change = protobuf.message(0, 0, log.member, b'{"id":%d,"isPromote":true}' % log.member)
        records.append((_ENTRY, protobuf.message(_CHANGES_MEMBERS, term, last, change)))
    records.append((_STATE, protobuf.message(term, 0, last)))
    with open(path, "r+b") as file:
        file.truncate(file.seek(tail.length))
        checksum = tail.checksum
        for kind, data in records:
            record = protobuf.message(kind, checksum := google_crc32c.extend(checksum, data), data)
            padding = -len(record) % 8
            file.write(_FRAME.pack(len(record) | (padding and 0x80 | padding) << 56))
            file.write(record + bytes(padding))
        file.flush()
        os.fsync(file.fileno())
    return last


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
    offset, checksum, final, bodies = known.length, known.checksum, known.final, {}
    size = os.fstat(file.fileno()).st_size
    with contextlib.suppress(LookupError, struct.error):
        while frame := _FRAME.unpack(head := file.read(_FRAME.size))[0]:
            length = frame & (1 << 56) - 1
            record = file.read(min(size, padded := length + (frame >> 56 & 7)))
            integers, strings = protobuf.fields(record[:length])
            kind, said, body = integers[1], integers[2], strings.get(3, b"")
            if len(record) < padded or (kind != _CHECKSUM and google_crc32c.extend(checksum, body) != said):
                break
            final = head + record
            offset, checksum, bodies[kind] = offset + len(final), said, body
    last = dict(known.last)
    for kind in bodies.keys() & {_METADATA, _ENTRY, _STATE, _SNAPSHOT}:
        last[kind] = protobuf.fields(bodies[kind])[0]
    return _Tail(offset, checksum, last, final)
