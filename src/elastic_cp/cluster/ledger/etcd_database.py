"""An etcd member's database, while etcd cannot be asked. etcd itself never compares it with the log.

The file is bbolt's: pages with a head of 16 bytes, and then elements of 16 bytes that point at their keys.
The first two pages name the root of a tree of buckets, and the later valid one counts. A small bucket lies
inside its parent's value. Pages are reused, so a copy of a file in use may be no tree at all.
"""

import os
import struct
import zlib
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import BinaryIO, NamedTuple

import msgspec

from elastic_cp.cluster.ledger import protobuf

_PAGE = struct.Struct("<QHHI")
_META = struct.Struct("<IIIIQQQQQQ")
_BRANCH_ELEMENT, _LEAF_ELEMENT = struct.Struct("<IIQ"), struct.Struct("<IIII")
_BRANCH, _LEAF = 1, 2
_MAGIC = 0xED0CDAED
_BUCKET_HEAD_BYTES = 16

_REVISION_BYTES = 17
"""A removal's has one more."""

Writes = dict[tuple[int, bytes], int | None]
"""By revision and key, the CRC-32 of the value that was written. None is a removal."""
Creations = set[tuple[int, bytes]]
"""Each key, after the revision that created it."""


class Damaged(Exception):
    pass


class Seat(msgspec.Struct, frozen=True):
    id: int
    peer_urls: tuple[str, ...] = msgspec.field(name="peerURLs")
    is_learner: bool = msgspec.field(name="isLearner", default=False)


class _Configuration(msgspec.Struct, frozen=True):
    voters: tuple[int, ...] | None = None


class Database(NamedTuple):
    applied: int = 0
    """The last entry of the log whose effect it holds."""
    seats: tuple[Seat, ...] = ()


def read(folder: Path, *, checks_every_page: bool) -> Database:
    """Empty if there is no file, which etcd makes from the log if it can. Raises Damaged or OSError."""
    path = folder / "member/snap/db"
    if not path.exists() or not path.stat().st_size:
        return Database()
    with open(path, "rb") as file:
        try:
            tree = _Tree(file)
            buckets = dict(tree.items(tree.page(tree.root)))
            found = {name: dict(tree.bucket(buckets.pop(name, None))) for name in (b"meta", b"members")}
            for bucket in buckets.values() if checks_every_page else ():
                for _ in tree.bucket(bucket):
                    pass
            seats = _seats(found[b"members"].values(), found[b"meta"].get(b"confState", b"{}"))
        except (struct.error, msgspec.DecodeError, UnicodeDecodeError) as error:
            raise Damaged(str(error)) from error
    return Database(int.from_bytes(found[b"meta"].get(b"consistent_index", b""), "big"), seats)


def _seats(members: Iterable[bytes], configuration: bytes) -> tuple[Seat, ...]:
    """Some releases of 3.5 note a promotion only in Raft's configuration, which 3.4 does not store."""
    voters = msgspec.json.decode(configuration, type=_Configuration).voters or ()
    seats = (msgspec.json.decode(each, type=Seat) for each in members)
    return tuple(msgspec.structs.replace(s, is_learner=s.is_learner and s.id not in voters) for s in seats)


def writes(folder: Path) -> Writes:
    return {(at, key): None if value is None else zlib.crc32(value) for at, _, key, value in _fields(folder)}


def last_revision(writes: Writes) -> int:
    return max((at for at, _ in writes), default=0)


def records(folder: Path) -> Iterator[tuple[int, bytes, bytes]]:
    """Each write's revision, key and value. For a database that `read` accepts."""
    return ((at, key, value) for at, _, key, value in _fields(folder) if value is not None)


def creations(folder: Path) -> tuple[Creations, int]:
    """Those of the keys that are not removed, and the last revision."""
    found, last = Creations(), 0
    removed: set[bytes] = set()
    for at, created, key, value in _fields(folder):
        last = at
        found.add((created, key))
        if value is None:
            removed.add(key)
    return {(created, key) for created, key in found if key not in removed}, last


def _fields(folder: Path) -> Iterator[tuple[int, int, bytes, bytes | None]]:
    """Each write's revision, the one that created its key, the key, and the value unless it is a removal."""
    path = folder / "member/snap/db"
    if path.exists() and path.stat().st_size:
        with open(path, "rb") as file:
            tree = _Tree(file)
            for revision, record in tree.bucket(dict(tree.items(tree.page(tree.root))).get(b"key")):
                try:
                    integers, strings = protobuf.fields(record)
                except IndexError as error:
                    raise Damaged("a record has no end") from error
                at, is_removal = int.from_bytes(revision[:8], "big"), len(revision) > _REVISION_BYTES
                if integers.get(3, 0) != (0 if is_removal else at):
                    raise Damaged("a record lies under another's revision")
                yield at, integers.get(2, 0), strings.get(1, b""), None if is_removal else strings.get(5, b"")


class _Tree:
    def __init__(self, file: BinaryIO) -> None:
        self._file = file.fileno()
        self._seen: set[int] = set()
        first = self._meta(0)
        second = self._meta(first[1] if first else os.sysconf("SC_PAGESIZE"))
        if not (metas := [meta for meta in (first, second) if meta]):
            raise Damaged("its first pages are not a database's")
        _, self._page_bytes, self.root, pages = max(metas)
        self._pages = min(pages, os.fstat(self._file).st_size // self._page_bytes)

    def _meta(self, offset: int) -> tuple[int, int, int, int] | None:
        data = os.pread(self._file, _META.size, offset + _PAGE.size).ljust(_META.size, b"\0")
        magic, _, page_bytes, _, root, _, _, pages, transaction, checksum = _META.unpack(data)
        is_valid = magic == _MAGIC and checksum == _fnv1a(data[:-8])
        return (transaction, page_bytes, root, pages) if is_valid else None

    def page(self, number: int) -> bytes:
        if number >= self._pages or number in self._seen:
            raise Damaged(f"page {number} is missing, or is used twice")
        self._seen.add(number)
        said, _, _, more = _PAGE.unpack(os.pread(self._file, _PAGE.size, number * self._page_bytes))
        if said != number or number + more >= self._pages:
            raise Damaged(f"page {number} holds something else")
        return os.pread(self._file, (1 + more) * self._page_bytes, number * self._page_bytes)

    def bucket(self, value: bytes | None) -> Iterator[tuple[bytes, bytes]]:
        if value is not None:
            (root,) = struct.unpack_from("<Q", value)
            yield from self.items(self.page(root) if root else value[_BUCKET_HEAD_BYTES:])

    def items(
        self, page: bytes, low: bytes = b"", high: bytes | None = None
    ) -> Iterator[tuple[bytes, bytes]]:
        """The keys must rise, from `low` to below `high`."""
        number, kind, count, _ = _PAGE.unpack_from(page)
        if kind not in (_BRANCH, _LEAF):
            raise Damaged(f"page {number} holds something else")
        keys, values, children = [], [], []
        for at in range(_PAGE.size, _PAGE.size + count * _LEAF_ELEMENT.size, _LEAF_ELEMENT.size):
            if kind == _LEAF:
                _, start, length, value_length = _LEAF_ELEMENT.unpack_from(page, at)
                values.append(page[at + start + length : at + start + length + value_length])
            else:
                start, length, child = _BRANCH_ELEMENT.unpack_from(page, at)
                children.append(child)
            keys.append(page[at + start : at + start + length])
        if keys and (keys != sorted(set(keys)) or keys[0] < low or (high is not None and keys[-1] >= high)):
            raise Damaged(f"the keys of page {number} are out of order")
        yield from zip(keys, values, strict=False)
        for child, first, after in zip(children, keys, [*keys[1:], high], strict=False):
            yield from self.items(self.page(child), first, after)


def _fnv1a(data: bytes) -> int:
    value = 0xCBF29CE484222325
    for byte in data:
        value = (value ^ byte) * 0x100000001B3 & (1 << 64) - 1
    return value
