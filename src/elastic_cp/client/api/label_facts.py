"""What only the load knew of a result's labels, from the dictionaries that its nodes keep."""

import asyncio

from msgspec.structs import replace

from elastic_cp.client.results import label_tables
from elastic_cp.client.results.observed import folding_of, worked_out
from elastic_cp.client.results.privacy import has_long_number
from elastic_cp.client.results.strays import modes_with_strays, stray_parts, with_strays
from elastic_cp.client.results.summary import Summary
from elastic_cp.model.losses import loss_named
from elastic_cp.protocol.access.control import Control
from elastic_cp.protocol.access.file_download import fetch
from elastic_cp.protocol.access.patience import Patience
from elastic_cp.protocol.core import headcount, stored_format
from elastic_cp.protocol.core.records import JobRecord, Layout
from elastic_cp.protocol.core.tasks import every
from elastic_cp.tensor.days.calendar import HOURS_A_WEEK
from elastic_cp.tensor.labelling import filtered_users, users
from elastic_cp.tensor.labelling.dictionary import Dictionary, joined


async def with_label_facts(
    summary: Summary, control: Control, record: JobRecord, patience: Patience
) -> tuple[Summary, dict[str, set[str]]]:
    """Also gives, by mode, the labels whose riders were counted: all that have an entry."""
    layout, names = record.layout, summary.modes
    assert layout is not None
    has_riders = names[summary.slice_mode] in (
        [summary.riders] if layout.dataset or headcount.riders_of(layout) else summary.rider_modes
    )
    counted, short = layout.common_labels if has_riders else {}, _with_unused_rows(layout)
    folding = await asyncio.to_thread(folding_of, summary)
    masked = folding.modes if folding else ()
    timed = modes_with_strays(layout.schema) if layout.strays else []
    whole = await dictionary_of(control, record.id, layout, {*counted, *short, *masked, *timed}, patience)
    texts = {mode: whole.labels[mode].to_arrow() for mode in (*masked, *timed)}
    doubts = await asyncio.to_thread(worked_out, summary, folding, texts, whole.margins) if folding else {}
    strays = {
        names[mode]: stray_parts(
            layout.strays, layout.schema.modes[mode].time_part or "", texts[mode], whole.margins[mode]
        )
        for mode in timed
    }
    unused = {names[mode]: whole.labels[mode].values[whole.margins[mode] == 0] for mode in short}
    common = {
        names[mode]: label_tables.table_of(whole.labels[mode].to_arrow(), users.unpacked(own))
        for mode, own in counted.items()
    }
    common = {
        name: {text: own[text] for text in own if not has_long_number(text)} for name, own in common.items()
    }
    judged = {
        names[mode]: set(label_tables.table_of(whole.labels[mode].to_arrow(), whole.margins[mode] != 0))
        for mode in counted
    }
    riders = layout.schema.modes[summary.slice_mode].source
    filters = [
        number
        for number, own in enumerate(summary.reading().where if has_riders else ())
        if filtered_users.are_common(own, riders, layout.in_filters)
        and not any(map(has_long_number, own.labels))
    ]
    summary = replace(
        summary,
        common_filters=filters,
        unused_labels={name: sorted(labels.tolist()) for name, labels in unused.items() if len(labels)},
        common_labels=label_tables.packed(common),
        doubts=label_tables.packed(with_strays(doubts, strays)),
        strays=label_tables.packed(strays),
        has_personal_times=layout.has_personal_times,
    )
    return summary, judged


def _with_unused_rows(layout: Layout) -> list[int]:
    """The short modes that may have a row without an entry, as for the hours of a missing day.

    A non-negative factor shows those by itself, but under a log link their rows are not zero.
    """
    if loss_named(layout.problem.settings.loss).nonnegative:
        return []
    modes = enumerate(layout.schema.modes)
    return [
        n for n, mode in modes if mode.declared and mode.declared[1] <= HOURS_A_WEEK and not mode.time_part
    ]


async def dictionary_of(
    control: Control, job: str, layout: Layout, modes: set[int], patience: Patience
) -> Dictionary:
    async def load(shard: int) -> Dictionary:
        data = await fetch(control, job, layout.dictionaries, shard, f"the labels of shard {shard}", patience)
        patience.moved()
        return stored_format.unpack(data, Dictionary)

    shards = [
        each for each in range(layout.sharding.count) if modes.intersection(layout.sharding.modes_of(each))
    ]
    return joined(await every(map(load, shards)), sorted(modes))
