"""An erasure on disks that have no room for a second version.

It only tombstones the rows: it cancels them, as a later add does with those that it supersedes. That is one
commit, after which no job reads them. The leader then has the tombstoned files rewritten, a few at a time,
and each change uses the room that the last has freed. The erasure is pending until then.
"""

import itertools
from collections import defaultdict
from collections.abc import Iterable, Sequence

from elastic_cp.protocol.core import homes, placement
from elastic_cp.protocol.core.datasets import Change, DatasetRecord, TileFile
from elastic_cp.protocol.epochs import fallbacks
from elastic_cp.protocol.epochs.view import View
from elastic_cp.protocol.storage.replication import SAVED_AT_COPIES

STEPS = 16
"""A change rewrites one such part of a dataset, which fits the tenth of a disk that a node holds back."""
SLACK = 1.25


async def chosen(
    view: View, dataset: DatasetRecord, change: Change, with_erased: set[str]
) -> tuple[set[str], set[str]]:
    """The names of the files to rewrite, and of those to tombstone."""
    if change.clears:
        return {own.file.name for own in _next_step(dataset, change.clears, len(view.blocks))}, set()
    files = [own for own in dataset.tile_files if own.file.name in with_erased]
    return (set(), with_erased) if await _lacks_room(view, files) else (with_erased, set())


async def _lacks_room(view: View, files: Sequence[TileFile]) -> bool:
    """For rewriting these at once."""
    if not files:
        return False
    room, needed = dict[str, float](), SLACK * _bytes(files)
    for node, free in (await fallbacks.measure(view.down, view.cluster.members)).items():
        room[node.machine] = max(room.get(node.machine, 0), min(free, needed))
    has_whole_copies = sum(own == needed for own in room.values()) >= SAVED_AT_COPIES
    return not has_whole_copies and sum(room.values()) < placement.copy_count(view.usable) * needed


def _next_step(dataset: DatasetRecord, steps: int, ranges: int) -> list[TileFile]:
    """At least one file. The ranges take turns, so that no node gets them all."""
    by_range = defaultdict(list)
    for file in dataset.tile_files:
        if file.is_tombstoned:
            by_range[file.low * ranges // homes.HASHES].append(file)
    files = list(filter(None, itertools.chain(*itertools.zip_longest(*by_range.values()))))
    most, sizes = _bytes(dataset.tile_files) / steps, (own.file.stored.size for own in files)
    return files[: max(1, sum(size <= most for size in itertools.accumulate(sizes)))]


def _bytes(files: Iterable[TileFile]) -> int:
    return sum(own.file.stored.size for own in files)
