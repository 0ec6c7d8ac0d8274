"""A node's blocks while they are loaded. They outlive an epoch, so a failure costs only the lost ones.

A block's entries depend on the job's list of files and the grid alone, and its receipts say which it has.
So any node may collect a block's twin, named `~block`, which a later epoch can take for the block itself.
"""

import functools

from elastic_cp.model.losses import loss_named
from elastic_cp.model.paging.pool import Pool
from elastic_cp.protocol.epochs.messages import Drafted
from elastic_cp.protocol.load import messages as m
from elastic_cp.protocol.load.notes import Notes
from elastic_cp.tensor.blocks.builder import BlockBuilder
from elastic_cp.tensor.blocks.draft import Draft


class Drafts:
    def __init__(self) -> None:
        self.by_block: dict[int, Draft] = {}
        self._twins: dict[int, Draft] = {}
        self._plan: m.Prepare | None = None
        self.notes = Notes()
        """Of the files that this node has read for these or other nodes' drafts."""

    @functools.cached_property
    def of_keys(self) -> "Drafts":
        """Those of a shuffle of the keys, which the rows' readers depend on until loading ends."""
        return Drafts()

    def get(self, name: int) -> Draft | None:
        return self._twins.get(~name) if name < 0 else self.by_block.get(name)

    def clear(self) -> None:
        self.by_block, self._twins, self.notes = {}, {}, Notes()

    def report(self) -> Drafted | None:
        if self._plan is None or not (sound := self._sound()):
            return None
        receipts = {block: draft.receipts.copy() for block, draft in sound.items()}
        return Drafted(self._plan.run, self._plan.form.grid, receipts)

    def prepare(self, plan: m.Prepare, address: str, pool: Pool | None = None) -> None:
        """Keeps those that the plan gives to this node again, and begins its others."""
        same = self._plan is not None and (self._plan.run, self._plan.form.grid) == (plan.run, plan.form.grid)
        kept, binary = self._sound() if same else {}, loss_named(plan.loss).binary
        if not same:
            self.clear()
        self._plan, self.by_block, self._twins = plan, {}, {}
        for name in (name for name, destination in plan.destinations.items() if destination == address):
            block = max(name, ~name)
            draft = kept.get(block) or Draft(BlockBuilder(plan.form, block, binary, pool), plan.form.pieces)
            (self._twins if name < 0 else self.by_block)[block] = draft

    def _sound(self) -> dict[int, Draft]:
        return {block: draft for block, draft in (self._twins | self.by_block).items() if not draft.failure}
