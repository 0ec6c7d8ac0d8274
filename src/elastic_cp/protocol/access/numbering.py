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
from elastic_cp.tensor.factor_files import earlier_rows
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
    names = {
        mode: each.name
        for mode, each in enumerate(layout.schema.modes)
        if mode != layout.problem.slice_mode and each.name in earlier
    }

    async def load(shard: int) -> tuple[Shard, Dictionary]:
        what = f"shard {shard} of version {manifest.version}"
        rows, labels = await both(
            fetch(control, record.id, manifest.shards, shard, what, patience),
            fetch(control, record.id, layout.dictionaries, shard, what, patience),
        )
        patience.moved()
        return packing.unpack(rows, Shard), packing.unpack(labels, Dictionary)

    shards = await every(
        load(each) for each in range(sharding.count) if names.keys() & sharding.modes_of(each)
    )
    whole, modes = joined([dictionary for _, dictionary in shards], list(names)), []
    for mode, name in names.items():
        now: Array = np.concatenate([shard.rows[mode] for shard, _ in shards if mode in shard.rows])
        by_label = earlier_rows(earlier, name, whole.labels[mode], manifest.rank)
        modes.append(numbering.Mode(earlier[name].rows, by_label, now, whole.margins[mode]))
    return numbering.kept_order(manifest.rank, modes)
