"""What a node has read of each file, so that a second reading can show whether the rows have changed.

That is needed only where the inodes' change times keep moving, and so no longer tell a write from a `chmod`.
"""

from collections import defaultdict
from collections.abc import Callable, Iterator

import pyarrow as pa
import pyarrow.compute as pc
import xxhash

from elastic_cp.protocol.core.records import Source
from elastic_cp.tensor.source import Batch

Read = Callable[[Source, int], Iterator[Batch]]


class Digests:
    def __init__(self) -> None:
        self._by_path: dict[str, list[tuple[Source, int, list[int]]]] = defaultdict(list)
        """Each reading of a piece, with a digest for each batch that it got to."""

    def noting(self, read: Read, source: Source, piece: int) -> Iterator[Batch]:
        digests: list[int] = []
        self._by_path[source.name].append((source, piece, digests))
        for batch in read(source, piece):
            digests.append(_digest(batch))
            yield batch

    def differ(self, read: Read, path: str, on_step: Callable[[str], object]) -> bool:
        """Reads those pieces of the file again. Blocks on the disk."""
        for source, piece, digests in self._by_path[path]:
            again = []
            for batch in read(source, piece):
                again.append(_digest(batch))
                on_step(path)
            if again[: len(digests)] != digests:
                return True
        return False


def _digest(batch: Batch) -> int:
    digest = xxhash.xxh3_128(batch.values.tobytes())
    for labels in batch.labels:
        if pa.types.is_integer(labels.type):
            digest.update(labels.to_numpy().tobytes())
        else:
            texts = pa.LargeListArray.from_arrays([0, len(labels)], labels.cast(pa.large_string()))
            digest.update(pc.binary_join(texts, pa.scalar("\0", pa.large_string()))[0].as_buffer())
    return digest.intdigest()
