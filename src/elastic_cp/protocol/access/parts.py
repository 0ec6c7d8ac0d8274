"""Asks nodes for the Parquet files of one saved center."""

from collections.abc import Collection, Sequence

import numpy as np

from elastic_cp.errors import ElasticError, InputError
from elastic_cp.model.block import Array
from elastic_cp.model.losses import loss_named
from elastic_cp.protocol.access.control import Control
from elastic_cp.protocol.access.early_labels import HeldLabels
from elastic_cp.protocol.access.file_download import lately_alive
from elastic_cp.protocol.access.shard_renderer import Column, Render, filled
from elastic_cp.protocol.core.ports import Member, Refused, Unreachable
from elastic_cp.protocol.core.records import Layout, Norms
from elastic_cp.protocol.core.stored import Folder
from elastic_cp.protocol.core.tasks import both, first
from elastic_cp.protocol.nodes.roll_call import RollCall
from elastic_cp.protocol.storage.inventory import Inventory
from elastic_cp.tensor.days.calendar import MOST_DATES
from elastic_cp.tensor.factor_files import mode_folder

Files = dict[str, list[Array] | None]
"""In pieces, by their paths within the result. None for one that the holder wrote itself."""


class Parts:
    def __init__(
        self,
        control: Control,
        layout: Layout,
        shards: Folder,
        norms: Sequence[Norms],
        order: Sequence[int] | None = None,
        omit: Collection[str] = (),
        staging: str | None = None,
    ) -> None:
        """Without an `order` of the components, the largest comes first."""
        names = [mode.name for mode in layout.schema.modes]
        if unknown := [name for name in omit if name not in names]:
            raise InputError(f"there is no mode {unknown[0]}; the modes are {', '.join(names)}")
        self._control, self._layout, self._staging = control, layout, staging
        self.shards, self.sources = shards, (shards, layout.dictionaries)
        self.weights, self._scales, self.order = _normalise(layout, norms, order)
        self.folders = {mode: mode_folder(name) for mode, name in enumerate(names) if name not in omit}
        self._tallies: dict[int, list[Array]] = {}

    @property
    def tally(self) -> Array | None:
        """Of the long mode's members, once all is fetched, so that no report need read its factor."""
        tallies = [tally for shard in sorted(self._tallies) for tally in self._tallies[shard]]
        return np.sum(tallies, axis=0)[:, self.order] if tallies else None

    def wanted(self) -> set[int]:
        sharding = self._layout.sharding
        return {shard for shard in range(sharding.count) if self.folders.keys() & sharding.modes_of(shard)}

    def is_long(self, shard: int) -> bool:
        return self._layout.sharding.modes_of(shard) == (self._layout.grid.slice_mode,)

    def is_cut_for_memory(self, shard: int) -> bool:
        """Whether a node may have room for only one such shard at a time."""
        layout, mode = self._layout, self._layout.grid.slice_mode
        is_cut = layout.problem.has_private_slices and layout.sharding.per_layer[mode] > 1
        return is_cut and mode in layout.sharding.modes_of(shard)

    async def as_recorded(self) -> Inventory:
        """The holders that made the files durable. Asking who has them now would wait for every node."""
        members, roster = await both(lately_alive(self._control), self._control.registry.roster())
        alive = {member.id: member for member in members}
        return Inventory(
            {
                name: [alive[holder] for holder in file.holders if holder in alive]
                for folder in self.sources
                for name, file in folder.saved().items()
            },
            is_usable=lambda node: node.machine not in roster.slow,
        )

    async def fetch(
        self, shard: int, holder: Member, inventory: Inventory, calls: RollCall, labels: HeldLabels | None
    ) -> Files | None:
        """None if another holder must be tried."""
        layout, weights = self._layout, self.weights[np.argsort(self.order)]
        has_members = loss_named(layout.problem.settings.loss).nonnegative
        modes = {
            mode: Column(
                f"{self.folders[mode]}/part-{shard:06d}.parquet",
                layout.schema.modes[mode].label_type,
                self._scales[mode],
                # Most other losses are scored on a sample of cells, which `verify` finds by the rows' order.
                regroup=layout.problem.settings.loss == "poisson",
                weights=weights if has_members and mode == layout.grid.slice_mode else None,
            )
            for mode in layout.sharding.modes_of(shard)
            if mode in self.folders
        }
        rows, dictionary = (inventory.locate(folder, shard) for folder in self.sources)
        # To compare weeks, the client reads the short modes, and any that may tell the days.
        is_read = not self.is_long(shard) or layout.problem.shape[layout.grid.slice_mode] <= MOST_DATES
        staging = None if layout.has_earlier_weeks and is_read else self._staging
        earlier, chunks = labels or (None, {})
        request = Render(rows, dictionary, modes, self.order, staging, earlier, tuple(chunks))
        call = self._control.network.call(holder.address, request)
        try:
            rendered = await first(call, calls.until_lost(holder.incarnation))
        except Unreachable:
            return None
        except Refused as refusal:
            if refusal.code == "internal":
                raise ElasticError(f"{holder.id} could not export shard {shard}: {refusal}") from None
            return None
        if rendered is None:
            return None
        self._tallies[shard] = [own.copy() for own in rendered.tallies]  # A view keeps the whole answer.
        files = {path: filled(rest, rendered.gaps, chunks) for path, rest in rendered.files.items()}
        found = {column.path: files.get(column.path) for column in modes.values()}
        return {path: data for path, data in found.items() if data is None or len(data[0])}


def _normalise(
    layout: Layout, sums: Sequence[Norms], given: Sequence[int] | None
) -> tuple[Array, Array, tuple[int, ...]]:
    """The weights in their exported order, each mode's column scales, and that order."""
    if loss_named(layout.problem.settings.loss).nonnegative:
        norms = np.array([each.sums for each in sums])
    else:
        norms = np.sqrt([each.squares for each in sums])
    weights = norms.prod(axis=0)
    order = np.argsort(-weights, kind="stable") if given is None else np.array(given)
    return weights[order], 1 / np.where(norms > 0, norms, np.inf), tuple(order.tolist())
