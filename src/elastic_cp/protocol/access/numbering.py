"""The order in which a version's components are exported.

It is the largest first, and after a warm start the earlier result's. The search and the training may move a
pattern to any column of the center, so the version itself is matched with the rows that the job started from.
"""

import numpy as np

from elastic_cp.model.block import Array
from elastic_cp.model.search import numbering
from elastic_cp.protocol.access.control import Control
from elastic_cp.protocol.access.fetching import fetch, warm_rows
from elastic_cp.protocol.access.patience import Patience
from elastic_cp.protocol.core import packing
from elastic_cp.protocol.core.records import JobRecord, Manifest
from elastic_cp.protocol.core.tasks import both, every
from elastic_cp.protocol.train.owner import Shard
from elastic_cp.tensor.factor_files import earlier_rows, matched
from elastic_cp.tensor.labelling.dictionary import Dictionary, joined

MOST_SLICES = 1 << 16
"""Up to so many are fetched and compared too, where the other modes' labels are mostly new."""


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
        return packing.unpack(rows, Shard), packing.unpack(labels, Dictionary)

    async def compared(wanted: list[int]) -> tuple[list[numbering.Mode], bool]:
        """With whether any of them has mostly the earlier labels."""
        shards = await every(
            load(each) for each in range(sharding.count) if set(wanted) & set(sharding.modes_of(each))
        )
        whole, modes, is_known = joined([dictionary for _, dictionary in shards], wanted), [], False
        for mode in wanted:
            now: Array = np.concatenate([shard.rows[mode] for shard, _ in shards if mode in shard.rows])
            before, labels = earlier[names[mode]], whole.labels[mode]
            by_label = earlier_rows(earlier, names[mode], labels, manifest.rank)
            modes.append(numbering.Mode(before.rows, by_label, now, whole.margins[mode]))
            is_known |= bool(np.mean(matched(labels, before.labels) >= 0) >= 1 / 2)
        return modes, is_known

    slices = layout.problem.slice_mode
    modes, is_known = await compared([mode for mode in names if mode != slices])
    if not is_known and slices in names and layout.problem.shape[slices] <= MOST_SLICES:
        modes += (await compared([slices]))[0]
    return numbering.kept_order(manifest.rank, modes)
