"""A node's blocks while they are loaded. They outlive an epoch, so a failure costs only the lost ones.

A block's entries depend on the job's list of files and the grid alone, and its receipts say which it has.
So a chunk that its reader has kept can be sent again, to whichever node begins the block anew.
"""

import functools
from typing import NamedTuple

from elastic_cp.model.losses import loss_named
from elastic_cp.model.paging.pool import Pool
from elastic_cp.protocol.epochs.messages import Drafted
from elastic_cp.protocol.load import messages as m
from elastic_cp.protocol.load.notes import Notes
from elastic_cp.tensor.blocks.builder import BlockBuilder
from elastic_cp.tensor.blocks.draft import Draft
from elastic_cp.tensor.labelling.labels import Labels
from elastic_cp.tensor.scatter.chunks import Chunk
from elastic_cp.tensor.scatter.receipts import Stretch


class Split(NamedTuple):
    """Some rows of the input, with the chunk of every block that has any."""

    stretches: tuple[Stretch, ...]
    chunks: dict[int, Chunk]

    def parcels(self, blocks: tuple[int, ...]) -> list[m.Parcel]:
        return [m.Parcel(block, self.stretches, self.chunks.get(block)) for block in blocks]


class Drafts:
    def __init__(self) -> None:
        self.by_block: dict[int, Draft] = {}
        self.kept: list[Split] = []
        self.kept_bytes = 0
        self._plan: m.Prepare | None = None
        self.notes = Notes()
        """Of the files that this node has read for these or other nodes' drafts."""

    @functools.cached_property
    def of_keys(self) -> "Drafts":
        """Those of a shuffle of the keys, which the rows' readers depend on until loading ends."""
        return Drafts()

    @property
    def vocabularies(self) -> dict[int, Labels]:
        return self._plan.form.vocabularies if self._plan else {}

    def keep(self, split: Split) -> None:
        self.kept.append(split)
        self.kept_bytes += sum(chunk.nbytes for chunk in split.chunks.values())

    def clear(self, *, keeps_chunks: bool = False) -> None:
        self.by_block, self.notes = {}, Notes()
        if not keeps_chunks:
            self.kept, self.kept_bytes = [], 0

    def report(self) -> Drafted | None:
        if self._plan is None or not ((sound := self._sound()) or self.kept):
            return None
        receipts, form = {block: draft.receipts.copy() for block, draft in sound.items()}, self._plan.form
        return Drafted(self._plan.run, form.grid, receipts, form.vocabulary_hash, bool(self.kept))

    def prepare(self, plan: m.Prepare, address: str, pool: Pool | None = None) -> None:
        """Keeps those that the plan gives to this node again, and begins its others."""
        before, self._plan = self._plan, plan
        if before is None or (before.run, before.form.grid) != (plan.run, plan.form.grid):
            self.clear()
        elif before.form.vocabulary_hash != plan.form.vocabulary_hash:  # New blocks could not read them.
            self.kept, self.kept_bytes = [], 0
        sound, binary = self._sound(), loss_named(plan.loss).binary
        self.by_block = {
            block: sound.get(block) or Draft(BlockBuilder(plan.form, block, binary, pool), plan.form.pieces)
            for block, destination in plan.destinations.items()
            if destination == address
        }

    def _sound(self) -> dict[int, Draft]:
        return {block: draft for block, draft in self.by_block.items() if not draft.failure}
