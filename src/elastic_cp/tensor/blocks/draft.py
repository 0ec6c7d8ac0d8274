"""A block that is being loaded, with the receipts for what it has."""

import contextlib
import threading
from collections import deque
from collections.abc import Iterator, Sequence

from elastic_cp.model.paging.pool import SpillError
from elastic_cp.tensor.blocks.builder import BlockBuilder
from elastic_cp.tensor.layout.needs import Extent
from elastic_cp.tensor.repeats.superseded import Superseded
from elastic_cp.tensor.scatter.chunks import Chunk
from elastic_cp.tensor.scatter.receipts import Receipts, Stretch


class Draft:
    """`accept` and `waiting_bytes` are for the event loop. The rest is for threads, of any epoch."""

    def __init__(self, builder: BlockBuilder, pieces: int) -> None:
        self.receipts = Receipts.none(pieces)
        self._failure: Exception | None = None
        self.waiting: deque[Chunk] = deque()
        self._accepted_bytes = self._absorbed_bytes = 0
        self._builder = builder
        self._lock = threading.Lock()

    def accept(self, stretches: Sequence[Stretch], chunk: Chunk | None) -> None:
        """The receipt and the chunk are kept in one step, which nothing can cancel halfway."""
        if self.receipts.enter(stretches) and chunk is not None:
            self._accepted_bytes += chunk.nbytes
            self.waiting.append(chunk)

    @property
    def failure(self) -> Exception | None:
        """After one, the builder may not have what the receipts say."""
        if self._failure is None and self._builder.is_lost:
            return SpillError("the disk has lost a part of a block")
        return self._failure

    @property
    def waiting_bytes(self) -> int:
        return self._accepted_bytes - self._absorbed_bytes

    def absorb(self) -> None:
        with self._current():
            pass

    def sort(self) -> Extent:
        with self.whole() as builder:
            return builder.sort()

    def superseded(self, pieces: Sequence[int]) -> Superseded:
        with self.whole() as builder:
            return builder.superseded().of_pieces(pieces)

    @contextlib.contextmanager
    def whole(self) -> Iterator[BlockBuilder]:
        """The builder, with every row of the input."""
        if not self.receipts.are_complete():
            raise RuntimeError("a block lacks some of the input")
        with self._current() as builder:
            yield builder

    @contextlib.contextmanager
    def _current(self) -> Iterator[BlockBuilder]:
        with self._lock:
            if self.failure is not None:
                raise self.failure
            try:
                if chunks := [self.waiting.popleft() for _ in range(len(self.waiting))]:
                    self._absorbed_bytes += sum(chunk.nbytes for chunk in chunks)
                    self._builder.add(*chunks)
                    chunks.clear()
                yield self._builder
            except Exception as error:
                self._failure = error
                raise
