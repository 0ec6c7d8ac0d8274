"""The labels of short modes that have a row and no entry, as the hours of a missing day do.

Under a log link their rows are not zero, so only the load's own sums can tell.
"""

from elastic_cp.model.losses import loss_named
from elastic_cp.protocol.access.control import Control
from elastic_cp.protocol.access.fetching import fetch
from elastic_cp.protocol.access.patience import Patience
from elastic_cp.protocol.core import packing
from elastic_cp.protocol.core.records import JobRecord
from elastic_cp.protocol.core.tasks import every
from elastic_cp.tensor.days.calendar import HOURS_A_WEEK
from elastic_cp.tensor.labelling.dictionary import Dictionary, joined


async def unused_labels(control: Control, record: JobRecord, patience: Patience) -> dict[str, list[int]]:
    """Only for signed factors, and for modes whose indices were declared."""
    layout = record.layout
    assert layout is not None
    names = {
        number: mode.name
        for number, mode in enumerate(layout.schema.modes)
        if mode.declared and mode.declared[1] <= HOURS_A_WEEK and not mode.time_part
    }
    if loss_named(layout.problem.settings.loss).nonnegative:
        return {}

    async def load(shard: int) -> Dictionary:
        what = f"the labels of shard {shard}"
        data = await fetch(control, record.id, layout.dictionaries, shard, what, patience)
        patience.moved()
        return packing.unpack(data, Dictionary)

    shards = [each for each in range(layout.sharding.count) if names.keys() & layout.sharding.modes_of(each)]
    whole = joined(await every(map(load, shards)), list(names))
    unused = {name: whole.labels[mode].values[whole.margins[mode] == 0] for mode, name in names.items()}
    return {name: sorted(labels.tolist()) for name, labels in unused.items() if len(labels)}
