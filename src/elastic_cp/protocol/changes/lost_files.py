"""The files with the hashes of a dataset's lost rows: which of them a change replaces, and a node's part.

Rules:
- An add reads those of its rows' weeks, or all if a row is of a dropped day. It writes none if no row loses.
- A drop lets go of whole weeks, and rewrites a part of one. An erasure rewrites them all.
- Where a file cannot be rewritten, it goes, which keeps nothing that must leave.
- The record notes the days that have lost hashes, so that adds ask before they replace rows of those.
"""

import itertools
from collections import defaultdict
from collections.abc import Awaitable, Callable, Collection, Iterable, Mapping, Sequence
from functools import partial
from typing import NamedTuple

from elastic_cp.model.block import Array
from elastic_cp.protocol.changes import messages as m
from elastic_cp.protocol.changes.removal.tombstones import STEPS
from elastic_cp.protocol.core import stored_format
from elastic_cp.protocol.core.datasets import DatasetRecord, TileFile
from elastic_cp.protocol.core.stored import Named, Stored
from elastic_cp.protocol.epochs.session import Session
from elastic_cp.protocol.windows.parts import LocatedTiles
from elastic_cp.tensor.stored import giants
from elastic_cp.tensor.stored.columns import week_of
from elastic_cp.tensor.stored.erasures import Erased
from elastic_cp.tensor.stored.lost_rows import LostRows
from elastic_cp.tensor.stored.range_rewrite import Plan

MOST_ROWS, SMALL_ROWS = 1 << 20, 1 << 15
"""A range holds at most about so many before it saves them; and files with fewer than so many are small."""
MERGED_AT = 1.5
"""A week's small files are merged once it has so many for each range."""


class Sorted(NamedTuple):
    kept: list[TileFile]
    replaced: list[TileFile]


class Written(NamedTuple):
    files: tuple[TileFile, ...]
    forgotten: set[TileFile]
    """Those that have left, and were not rewritten."""


def sorted_out(
    dataset: DatasetRecord, plan: Plan, is_at_hand: Callable[[str], object], *, erases: bool, lacks_room: bool
) -> Sorted:
    """Those that are neither leave the dataset."""
    first_day = plan.first_day
    files = [own for own in dataset.lost_files if first_day is None or own.last_day >= first_day]
    is_too_large = lacks_room and STEPS * _bytes(files) > _bytes(dataset.tile_files)
    if plan.reverts or plan.refiles or is_too_large:
        return Sorted([], [])
    due = {own for own in files if erases or (first_day is not None and own.first_day < first_day)}
    small = defaultdict(list)
    for own in files if plan.form.pieces else ():
        if own.rows < SMALL_ROWS and is_at_hand(own.file.name):
            small[week_of(own.first_day)].append(own)
    due.update(*(own for own in small.values() if len(own) > MERGED_AT * plan.form.grid.blocks))
    return Sorted(
        [own for own in files if own not in due],
        [own for own in files if own in due and is_at_hand(own.file.name)],
    )


def unhashed_before(
    dataset: DatasetRecord, new: DatasetRecord, plan: Plan, forgotten: Iterable[TileFile], *, refiles: bool
) -> int:
    """That of the `new` version. Marks stand in for the hashes of dropped days."""
    ends = [own.last_day + 1 for own in forgotten if own.last_day >= (plan.first_day or 0)]
    ends.append(dataset.unhashed_before)
    if plan.reverts or (refiles and (any(ends) or dataset.before)):
        ends.append(new.end_day)
    return max(ends)


def _bytes(files: Iterable[TileFile]) -> int:
    return sum(own.file.stored.size for own in files)


class RangeFiles:
    """Those of one range of hashes, on the node that changes it."""

    def __init__(
        self,
        session: Session,
        request: m.Rewrite,
        weeks: Collection[int] | None,
        save: Callable[[str, Array], Awaitable[Stored]],
    ) -> None:
        """The new rows are held against the hashes of these `weeks`, or of all."""
        self._session, self._request, self._save = session, request, save
        self._known = [own for own in request.lost if weeks is None or week_of(own.tiles.first_day) in weeks]
        self._loaded: dict[str, LostRows] = {}
        self._waiting: list[LostRows] = []
        self._numbers = itertools.count()
        self._saved: list[TileFile] = []

    async def between(self, low: int, high: int) -> list[LostRows]:
        """It keeps only those of the last range that was asked for."""
        files, earlier = (
            (own for own in self._known if own.tiles.low < high and low < own.tiles.high),
            self._loaded,
        )
        self._loaded = {own.file.name: earlier.get(own.file.name) or await self._load(own) for own in files}
        return list(self._loaded.values())

    async def add(self, lost: Sequence[LostRows]) -> None:
        self._waiting += filter(len, lost)
        if sum(map(len, self._waiting)) >= min(MOST_ROWS, giants.most_rows(self._session.pool)):
            await self._save_waiting()

    async def finish(self, ends: tuple[int, int], plan: Plan, erased: Mapping[str, Erased]) -> list[TileFile]:
        """Adds what stays of the replaced files. Returns all that were written."""
        for file in sorted(
            self._request.replaced_lost, key=lambda own: (week_of(own.tiles.first_day), own.tiles.low)
        ):
            own = (await self._load(file)).between(*ends)
            await self.add([await self._session.threads.compute(partial(own.kept, plan.first_day, erased))])
        await self._save_waiting()
        return self._saved

    async def _load(self, file: LocatedTiles) -> LostRows:
        return await self._session.store.load(file.file, LostRows)

    async def _save_waiting(self) -> None:
        def pack() -> list[tuple[int, LostRows, Array]]:
            return [(week, own, stored_format.pack(own)) for week, own in LostRows.joined(waiting).by_week()]

        waiting, self._waiting = self._waiting, []
        for week, own, data in await self._session.threads.compute(pack) if waiting else ():
            name = f"{self._request.folder}/{week}-{self._request.block}-lost{next(self._numbers)}"
            ends = int(own.prefixes[0]), int(own.prefixes[-1]) + 1, int(own.days.min()), int(own.days.max())
            self._saved.append(TileFile(Named(name, await self._save(name, data)), 0, 0, *ends, len(own)))
