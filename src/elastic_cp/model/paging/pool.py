"""A job's pages on one node: those that its memory has room for stay there, and the others are spilled.

Rules:
- A page never changes, and its place on the disk is given up when nothing refers to it.
- A page leaves memory only after it has been written, and is checked against its checksum at every read.
- Pages are read in cycles, so none is worth more than another, and none is brought back to stay.
"""

import functools
import math
import threading
import weakref
from collections.abc import Callable, Sequence
from typing import Protocol, TypeVar

import numpy as np
import xxhash

from elastic_cp.errors import ElasticError
from elastic_cp.model.block import Array

T = TypeVar("T")

FILE_BYTES = 64 << 20
FILES_A_DOUBLING = 8
"""Files grow with what their writer has written, so that few are open."""
MOST_PAGE_BYTES = 2 << 20
PAGES_A_BUDGET = 128


class SpillError(ElasticError):
    """The disk did not take a page, or did not give it back."""


class SpillFile(Protocol):
    """It has no name, and goes with its last reference or its process. Failures are OSError."""

    def write(self, offset: int, data: Array) -> None: ...

    def read(self, offset: int, into: Array) -> None: ...


class SpillDisk(Protocol):
    name: str

    def create(self) -> SpillFile: ...

    def start(self, work: Callable[[], T]) -> Callable[[], T]:
        """Begins work on files. What it returns waits for the result, or raises OSError if the disk hangs."""


class Claim:
    """Bytes that count against a pool's room for as long as this lives."""

    __slots__ = ("_pool", "size")

    def __init__(self, pool: "Pool") -> None:
        self._pool, self.size = pool, 0

    def grow(self, count: int) -> bool:
        """Unless there is no room."""
        with self._pool.lock:
            if fits := self._pool.held + count <= self._pool.room:
                self.resize(self.size + count)
            return fits

    def resize(self, size: int) -> None:
        with self._pool.lock:
            change, self.size = size - self.size, size
            self._pool.held += change

    def __del__(self) -> None:
        self.resize(0)


class Page:
    __slots__ = ("__weakref__", "checksum", "claim", "data", "file", "is_lost", "offset", "size")

    def __init__(self, data: Array) -> None:
        self.data: Array | None = data.reshape(-1).view(np.uint8)
        self.claim: Claim | None = None
        self.file: SpillFile | None = None
        self.size, self.offset, self.checksum, self.is_lost = data.nbytes, 0, 0, False


class Pool:
    """Without a disk, everything stays in memory."""

    def __init__(self, disk: SpillDisk | None = None, budget: float = math.inf, nodes: int = 1) -> None:
        self.nodes = nodes
        """On the host, each with the same budget."""
        self.budget = budget if disk else math.inf
        """The node's memory, in proportion to which buffers are sized."""
        self.room = math.inf
        """The part of it that pages may take."""
        self.held = self.spilled_bytes = 0
        self.was_refused = False
        """The disk has failed to take a page."""
        self.lock = threading.RLock()
        self._disk = disk
        self._resident: weakref.WeakKeyDictionary[Page, None] = weakref.WeakKeyDictionary()

    @property
    def has_disk(self) -> bool:
        return self._disk is not None

    @property
    def page_bytes(self) -> int:
        return int(min(self.budget / PAGES_A_BUDGET, MOST_PAGE_BYTES))

    def make_room(self) -> None:
        """Spills pages until the rest fit."""
        with self.lock:
            leaving, excess = [], self.held - self.room
            while excess > 0 and self._resident:
                leaving.append(self._resident.popitem()[0])
                excess -= leaving[-1].size
        try:
            Writer(self).spill(leaving)
        except SpillError:
            with self.lock:
                self._resident.update(dict.fromkeys(leaving))
            raise

    def keep(self, page: Page) -> bool:
        """In memory, if there is room."""
        with self.lock:
            if fits := (claim := Claim(self)).grow(page.size):
                page.claim, self._resident[page] = claim, None
            return fits

    def fetch(self, pages: Sequence[Page]) -> Callable[[], list[Array]]:
        """Begins to read the pages. What it returns waits for their bytes, which must not be written to."""
        if len(held := [data for page in pages if (data := page.data) is not None]) == len(pages):
            return lambda: held
        return self.start("read", lambda _: list(map(_read, pages)), pages)

    def start(
        self, verb: str, work: Callable[[SpillDisk], T], needed: Sequence[Page] = ()
    ) -> Callable[[], T]:
        disk = self._disk
        assert disk is not None
        wait = disk.start(functools.partial(work, disk))

        def result() -> T:
            try:
                return wait()
            except OSError as error:
                self.was_refused |= not needed
                for page in needed:
                    page.is_lost = True
                raise SpillError(
                    f"what does not fit in memory cannot be {verb} in {disk.name} ({error.strerror or error})"
                ) from None

        return result


class Writer:
    """Makes pages that will be let go at about the same time, and so can share files. For one thread."""

    def __init__(self, pool: Pool) -> None:
        self._pool = pool
        self._file: Callable[[], SpillFile | None] = lambda: None
        self._end = self._written = 0

    def page(self, data: Array) -> Page:
        """Takes over an array that owns its memory."""
        if not self._pool.keep(page := Page(data)):
            self.spill([page])
        return page

    def spill(self, pages: Sequence[Page]) -> None:
        if not (held := [(page, data) for page in pages if (data := page.data) is not None]):
            return
        is_full = self._end >= max(FILE_BYTES, self._written // FILES_A_DOUBLING)
        # Forgotten meanwhile, since a write that is given up may still land.
        earlier, self._file = None if is_full else self._file(), lambda: None
        offsets = np.cumsum([self._end if earlier else 0, *(page.size for page, _ in held)]).tolist()

        def write(disk: SpillDisk) -> tuple[SpillFile, list[int]]:
            file, checksums = earlier or disk.create(), []
            for offset, (_, data) in zip(offsets, held, strict=False):
                checksums.append(xxhash.xxh3_64_intdigest(data.data))
                file.write(offset, data)
            return file, checksums

        file, checksums = self._pool.start("written", write)()
        for (page, _), offset, checksum in zip(held, offsets, checksums, strict=False):
            page.file, page.offset, page.checksum = file, offset, checksum
            page.data = page.claim = None
        self._file, self._end = weakref.ref(file), offsets[-1]
        self._written += offsets[-1] - offsets[0]
        self._pool.spilled_bytes += offsets[-1] - offsets[0]


def _read(page: Page) -> Array:
    if (data := page.data) is None:
        assert page.file is not None
        page.file.read(page.offset, data := np.empty(page.size, np.uint8))
        if xxhash.xxh3_64_intdigest(data.data) != page.checksum:
            raise OSError("the disk gave back other bytes")
    return data


class Pools:
    """A node's pools, by job. One lasts as long as its pages or its users."""

    def __init__(self, disk: SpillDisk, budget: float, nodes: int) -> None:
        self._new = functools.partial(Pool, disk, budget, nodes)
        self._by_job: weakref.WeakValueDictionary[str, Pool] = weakref.WeakValueDictionary()

    def of(self, job: str) -> Pool:
        return self._by_job.setdefault(job, self._new())

    def are_in_use(self) -> bool:
        return bool(self._by_job)
