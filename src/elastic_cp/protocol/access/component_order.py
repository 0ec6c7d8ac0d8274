"""The order in which a version's components are exported.

It is the largest first, and after a warm start the earlier result's. The search and the training may move a
pattern to any column of the center, so the version itself is matched with the rows that the job started from.
"""

from collections.abc import Sequence

import numpy as np

from elastic_cp.model.block import Array
from elastic_cp.model.search import component_numbers
from elastic_cp.protocol.access.control import Control
from elastic_cp.protocol.access.file_download import fetch, warm_rows
from elastic_cp.protocol.access.patience import Patience
from elastic_cp.protocol.core import stored_format
from elastic_cp.protocol.core.records import JobRecord, Manifest
from elastic_cp.protocol.core.tasks import both, every
from elastic_cp.protocol.train.owner import Shard
from elastic_cp.tensor.factor_files import earlier_rows, matched
from elastic_cp.tensor.labelling.dictionary import Dictionary, joined


async def kept_order(
    control: Control, record: JobRecord, manifest: Manifest, patience: Patience
) -> tuple[int, ...] | None:
    """The center's component for each of the earlier result's. None after a cold start."""
    layout = record.layout
    assert layout is not None
    if not layout.problem.warm:
        return None
    if layout.problem.assigning or layout.problem.fixed:
        return tuple(range(manifest.rank))
    sharding, earlier = layout.sharding, await warm_rows(control, record, patience)
    names = {mode: each.name for mode, each in enumerate(layout.schema.modes) if each.name in earlier}

    async def load(shard: int) -> tuple[Shard, Dictionary]:
        what = f"shard {shard} of version {manifest.version}"
        rows, labels = await both(
            fetch(control, record.id, manifest.shards, shard, what, patience),
            fetch(control, record.id, layout.dictionaries, shard, what, patience),
        )
        patience.moved()
        return stored_format.unpack(rows, Shard), stored_format.unpack(labels, Dictionary)

    def holding(wanted: Sequence[int]) -> list[int]:
        return [each for each in range(sharding.count) if set(wanted) & set(sharding.modes_of(each))]

    slices, modes, lasting_sizes = layout.problem.slice_mode, [], []
    shared = [mode for mode in names if mode != slices]
    shards = await every(map(load, holding(shared)))
    whole = joined([dictionary for _, dictionary in shards], shared)
    for mode in shared:
        now: Array = np.concatenate([shard.rows[mode] for shard, _ in shards if mode in shard.rows])
        before, labels = earlier[names[mode]], whole.labels[mode]
        by_label = earlier_rows(earlier, names[mode], labels, manifest.rank)
        modes.append(component_numbers.Mode(before.rows, by_label, now, whole.margins[mode]))
        if np.mean(matched(labels, before.labels) >= 0) >= 1 / 2:
            lasting_sizes.append(len(labels))
    if slices in names and component_numbers.needs_slices(
        manifest.rank, len(layout.schema.modes) - 1, lasting_sizes
    ):
        before, parts = earlier[names[slices]], []
        for each in holding([slices]):  # One at a time, since all may not fit in memory.
            shard, own = await load(each)
            is_known = (places := matched(own.labels[slices], before.labels)) >= 0
            rows = np.asarray(shard.rows[slices])[is_known]
            parts.append((before.rows[places[is_known]], rows, own.margins[slices][is_known]))
        by_label, now, margins = map(np.concatenate, zip(*parts, strict=True))
        if margins.any():
            modes.append(component_numbers.Mode(by_label, by_label, now, margins))
    return component_numbers.kept_order(manifest.rank, modes)
