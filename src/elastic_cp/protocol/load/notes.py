"""What a node notes of the files that it reads, to tell afterwards whether one was written to meanwhile.

Stamps are enough, unless the inodes' change times keep moving and so no longer tell a write from a `chmod`.
Then each batch gets a digest, and a second reading shows whether the rows have changed.

Copies of a file on several machines have different stamps. An add hashes its files anyway, so its rows
travel with the digest of such a file in the place of its stamp.
"""

import contextlib
from collections import defaultdict
from collections.abc import Callable, Iterator, Sequence

import pyarrow as pa
import pyarrow.compute as pc
import xxhash

from elastic_cp import objects
from elastic_cp.protocol.core.ports import Refused
from elastic_cp.protocol.core.records import Source
from elastic_cp.protocol.core.watchdog import OnStep
from elastic_cp.protocol.listing.reads import WatchedReads
from elastic_cp.tensor.input import stamps
from elastic_cp.tensor.input.stamps import Stamp
from elastic_cp.tensor.source import Batch

Read = Callable[[], Iterator[Batch]]

MOST_COMPARED_BYTES = 256 << 20
"""Each node that reads a piece of such a file hashes all of it."""


def is_known_by_digest(source: Source) -> bool:
    return len(source.machines or ()) > 1 and source.file.size <= MOST_COMPARED_BYTES


def stamp_of_digest(digest: str) -> Stamp:
    return 0, 0, int(digest, 16)


class Notes:
    """Its methods block on the disk."""

    def __init__(self) -> None:
        self.stamps: dict[str, Stamp | None] = {}
        """From before the node began to read each file."""
        self.borrowed: dict[str, Stamp | None] = {}
        """By the name of a copy, the stamp of the file itself. Its lender looks for changes."""
        self.hashed: dict[str, str] = {}
        """The digests of whole files, by name."""
        self.digests: dict[str, list[tuple[Read, list[int]]]] = defaultdict(list)
        """Each reading of a piece, with a digest for each batch that it got to."""

    def stamped(self, source: Source) -> Source:
        if source.name in self.borrowed:
            self.stamps[source.name] = self.borrowed[source.name]
        if not (source.upload or objects.is_url(source.name) or source.name in self.stamps):
            stamps.expose_writes(source.name)
            self.stamps.setdefault(source.name, stamps.stamp(source.name))
        return source

    def digested(self, source: Source, read: Read) -> Iterator[Batch]:
        digests: list[int] = []
        self.digests[source.name].append((read, digests))
        for batch in read():
            digests.append(_digest(batch))
            yield batch

    def rewritten(self, on_step: OnStep) -> str | None:
        """A new size or time is no concern here: it is noticed in every piece that is read after it."""
        for path, before in list(self.stamps.items()):
            on_step(path)
            if path in self.borrowed or (after := stamps.stamp(path)) == before:
                continue
            if (
                self._rows_differ(path, on_step)
                if self.digests
                else before and after and before[:2] == after[:2]
            ):
                return path
        return None

    def _rows_differ(self, path: str, on_step: OnStep) -> bool:
        for read, digests in self.digests[path]:
            again = []
            for batch in read():
                again.append(_digest(batch))
                on_step(path)
            if again[: len(digests)] != digests:
                return True
        return False


async def read_stamps(reads: WatchedReads, paths: Sequence[str]) -> list[Stamp | None]:
    def look(on_step: OnStep) -> Iterator[Stamp | None]:
        for path in paths:
            on_step(path)
            yield stamps.stamp(path)

    with contextlib.suppress(Refused):
        if set(paths).isdisjoint(reads.hung()):
            return await reads.watched("the input", lambda on_step: list(look(on_step)))
    return []


async def find_rewritten(reads: WatchedReads, *all_notes: Notes) -> str | None:
    for notes in filter(lambda notes: notes.stamps, all_notes):
        try:
            may_look = notes.digests or notes.stamps.keys().isdisjoint(reads.hung())
            if may_look and (path := await reads.watched("the input", notes.rewritten)):
                return path
        except Refused:  # The rows are here, so a mount that hangs now holds up no load.
            if notes.digests:  # Unless they are in doubt.
                raise
    return None


def _digest(batch: Batch) -> int:
    digest = xxhash.xxh3_128(batch.values.tobytes())
    for labels in (*batch.labels, *batch.keys):
        if pa.types.is_integer(labels.type):
            digest.update(labels.to_numpy().tobytes())
        else:
            texts = pa.LargeListArray.from_arrays([0, len(labels)], labels.cast(pa.large_string()))
            digest.update(pc.binary_join(texts, pa.scalar("\0", pa.large_string()))[0].as_buffer())
    return digest.intdigest()
