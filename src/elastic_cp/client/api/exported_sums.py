"""The sums by day and label that an export takes from the nodes: the job's own, and its warm start's."""

import asyncio
import math
from functools import partial

import numpy as np

from elastic_cp.client.results import kept_sums
from elastic_cp.client.results.layout import EARLIER, OWN
from elastic_cp.client.results.sum_files import sum_files
from elastic_cp.client.results.summary import Summary
from elastic_cp.model.block import Array
from elastic_cp.protocol.access.control import Control
from elastic_cp.protocol.access.file_download import fetch
from elastic_cp.protocol.access.patience import Patience
from elastic_cp.protocol.core import stored_format
from elastic_cp.protocol.core.records import JobRecord
from elastic_cp.protocol.core.stored import Folder
from elastic_cp.protocol.core.tasks import every
from elastic_cp.protocol.load.sums import files_of, total_of
from elastic_cp.tensor.audit import checksums
from elastic_cp.tensor.labelling import left_out
from elastic_cp.tensor.labelling.labels import Labels
from elastic_cp.tensor.source import InputOptions
from elastic_cp.tensor.sums.tables import Sums, total


async def fetched_sums(
    control: Control, record: JobRecord, summary: Summary, patience: Patience
) -> dict[str, Sums]:
    """By whose they are. `summary` is the whole one."""
    layout, warm, origin = record.layout, record.warm_start, summary.warm_start
    assert layout
    assert record.spec

    async def packed(folder: Folder, index: int) -> Array:
        data = await fetch(control, record.id, folder, index, "the sums by day and label", patience)
        patience.moved()
        return data

    if not (parts := await every(map(partial(packed, layout.dictionaries), files_of(layout)))):
        return {}
    blocks = math.prod(layout.grid.counts)
    own = await asyncio.to_thread(total_of, parts[:1], blocks)
    for part in parts[1:]:  # Each may take seconds, and a thread cannot be cancelled.
        own = await asyncio.to_thread(_with_part, own, part, blocks)
    if expected := layout.checksums:
        magnitude = max(layout.problem.totals.absolute + layout.cancelled, *map(abs, expected.values()))
        by_table, has_values = await asyncio.to_thread(checksums.of_sums, own), bool(layout.schema.value)
        checksums.require_agreement("the result's sums", by_table, expected, magnitude, has_values=has_values)
    own = await asyncio.to_thread(kept_sums.as_exported, own, summary)
    if not (warm and origin and warm.piece_files.start > 1) or kept_sums.has_own_past(
        kept_sums.whole_dates(summary), origin.dates
    ):
        return {OWN: own}
    earlier = stored_format.unpack(await packed(warm.rows, 1), Sums)
    earlier = kept_sums.respelled(earlier.lacking(partial(_are_left_out, record.spec.options)), own)
    own, earlier = await asyncio.to_thread(
        kept_sums.facing, [(own, summary.ends), (earlier, origin.dates)], [summary]
    )
    return {OWN: own, EARLIER: earlier}


def _with_part(whole: Sums, packed: Array, blocks: int) -> Sums:
    return total([whole, stored_format.unpack(packed, Sums)], blocks)


def _are_left_out(options: InputOptions, mode: str, labels: Labels) -> Array:
    lists = (listed for name, listed in options.leave_out if name == mode)
    found = [left_out.among(labels.to_arrow(), listed, but_for_zeros=options.strip_zeros) for listed in lists]
    return np.asarray(np.any([np.zeros(len(labels), bool), *found], axis=0))


def files_of_sums(sums: dict[str, Sums], whole: Summary, summary: Summary) -> dict[str, bytes]:
    """By their paths within the result. `summary` is the exported one, which may lack modes and dates."""
    kept = kept_sums.shared(sums, whole, summary)
    return {path: data for whose, own in kept.items() for path, data in sum_files(whose, own).items()}
