"""A node's blocks while they are loaded. They outlive an epoch, so a failure costs only the lost ones.

A block's entries depend on the job's list of files and the grid alone, and its receipts say which it has.
So a chunk that its reader has kept can be sent again, to whichever node begins the block anew.
"""

import asyncio
import copy
import functools
from collections.abc import Callable
from typing import Any, NamedTuple

from msgspec.structs import replace

from elastic_cp.model.losses import loss_named
from elastic_cp.model.paging.pool import Pool
from elastic_cp.protocol.core.ports import Epoch
from elastic_cp.protocol.core.tasks import abandon
from elastic_cp.protocol.epochs.messages import Drafted
from elastic_cp.protocol.load import messages as m
from elastic_cp.protocol.load.notes import Notes
from elastic_cp.tensor.blocks.builder import BlockBuilder
from elastic_cp.tensor.blocks.draft import Draft
from elastic_cp.tensor.labelling.labels import Labels
from elastic_cp.tensor.scatter.chunks import Chunk
from elastic_cp.tensor.scatter.receipts import Stretch

KEPT_BESIDE_A_FIT = 0.05
"""Of a node's memory, for an add's chunks. They go once the fit is loaded."""


class Split(NamedTuple):
    """Some rows of the input, with the chunk of every block that has any."""

    stretches: tuple[Stretch, ...]
    chunks: dict[int, Chunk]

    def parcels(self, blocks: tuple[int, ...]) -> list[m.Parcel]:
        return [m.Parcel(block, self.stretches, self.chunks.get(block)) for block in blocks]


class Write(NamedTuple):
    """The writing of a dataset's range, under way or ended. It takes the place of the range's draft."""

    begun: Drafted
    """As it is reported, with this range alone."""
    epoch: Epoch
    folder: str
    plan: int
    order: list[list[str]]
    """The plan's checksum, and the names of the files that it meets. Nothing else decides its outcome."""
    task: asyncio.Task[Any]
    pace: Any
    """These two are as `changes/rewriter.py` makes them."""

    @property
    def has_failed(self) -> bool:
        return self.task.done() and (self.task.cancelled() or self.task.exception() is not None)


class Drafts:
    def __init__(self) -> None:
        self.by_block: dict[int, Draft] = {}
        self.writes: dict[tuple[int, int], Write] = {}
        """By range and part."""
        self.found_erased: dict[tuple[object, ...], Any] = {}
        """By range, plan and files."""
        self.kept: list[Split] = []
        self.kept_bytes = 0
        self.of_add: Drafts | None = None
        """What a refresh's add had when its fit began. A failure before the commit may take it back there."""
        self._plan: m.Prepare | None = None
        self.notes = Notes()
        """Of the files that this node has read for these or other nodes' drafts."""

    @functools.cached_property
    def of_keys(self) -> "Drafts":
        """Those of a shuffle of the keys, which the rows' readers depend on until loading ends."""
        return Drafts()

    def vocabularies(self, reading: int) -> dict[int, Labels]:
        plans = (own._plan for own in (self, self.of_add) if own and own._plan)
        return next((own.form.vocabularies for own in plans if own.run == reading), {})

    def keep(self, split: Split) -> None:
        self.kept.append(split)
        self.kept_bytes += sum(chunk.nbytes for chunk in split.chunks.values())

    def clear(self, *, keeps_chunks: bool = False) -> None:
        self.by_block, self.notes = {}, Notes()
        self.drop_writes()
        for own in filter(None, [None if keeps_chunks else self, self.of_add]):
            own.kept, own.kept_bytes = [], 0

    def drop_writes(self, is_kept: Callable[[tuple[int, int], Write], bool] = lambda *_: False) -> None:
        for key, own in list(self.writes.items()):
            if own.has_failed or not is_kept(key, own):
                abandon(self.writes.pop(key).task)

    def report(self) -> Drafted | None:
        written = [own.begun for own in self.writes.values() if not own.has_failed]
        receipts = {block: own for each in written for block, own in each.receipts.items()}
        if self._plan is None:  # An erasure has no shuffle.
            return replace(written[-1], receipts=receipts) if written else None
        receipts |= {block: draft.receipts.copy() for block, draft in self._sound().items()}
        if not (receipts or self.kept):
            return None
        form = self._plan.form
        return Drafted(self._plan.run, form.grid, receipts, form.vocabulary_hash, bool(self.kept))

    def prepare(self, plan: m.Prepare, address: str, pool: Pool | None = None) -> None:
        """Keeps those that the plan gives to this node again, and begins its others."""
        add, self.of_add = self.of_add, None
        if add and plan.form.is_stored:
            vars(self).update(vars(add))
        elif self._plan and self._plan.form.is_stored and not plan.form.is_stored:
            add, self.writes = copy.copy(self), {}
            add.by_block = {}
            if pool and add.kept_bytes > KEPT_BESIDE_A_FIT * pool.budget:
                add.kept, add.kept_bytes = [], 0
        before, self._plan = self._plan, plan
        if before is None or (before.run, before.form.grid) != (plan.run, plan.form.grid):
            self.clear()
        elif before.form.vocabulary_hash != plan.form.vocabulary_hash:  # New blocks could not read them.
            self.kept, self.kept_bytes = [], 0
        self.of_add = None if plan.form.is_stored else add
        self.drop_writes(lambda key, _: plan.destinations.get(key[0]) == address)
        sound, binary = self._sound(), loss_named(plan.loss).binary
        self.by_block = {
            block: sound.get(block) or Draft(BlockBuilder(plan.form, block, binary, pool), plan.form.pieces)
            for block, destination in plan.destinations.items()
            if destination == address and (block, 0) not in self.writes
        }

    def _sound(self) -> dict[int, Draft]:
        return {block: draft for block, draft in self.by_block.items() if not draft.failure}
