"""Takes a dataset's erased labels out of what a client is about to send with a fit of it."""

from collections.abc import Mapping
from datetime import date

import numpy as np
from msgspec.structs import replace

from elastic_cp.protocol.access.control import Control
from elastic_cp.protocol.core.datasets import DatasetRecord
from elastic_cp.protocol.core.ports import Unreachable
from elastic_cp.protocol.core.records import JobRecord, Spec
from elastic_cp.protocol.core.traces import SIFTED_NOTE
from elastic_cp.tensor.days.calendar import day_of
from elastic_cp.tensor.factor_files import EarlierRows
from elastic_cp.tensor.input.unknown.list_union import beside_dataset, may_have_ended
from elastic_cp.tensor.stored.list_cleanup import Pruner
from elastic_cp.tensor.sums.tables import Sums

LET_GO_NOTE = "let_go"
_LET_GO = (
    "the warm start has outages without an end that began on dropped days. They now hold only if the dataset "
    "lists them; if a fit's own --unknown declared one that still goes on, give that again"
)


async def without_erased(
    control: Control, dataset: DatasetRecord, spec: Spec, rows: Mapping[str, EarlierRows], sums: Sums | None
) -> tuple[Spec, Mapping[str, EarlierRows], Sums | None]:
    """`rows` and `sums` are a warm start's. If erasures are out of reach, `dataset show` lists the job."""
    options = spec.options
    if not (rows or options.unknown or options.lookup or any(own.labels for own in options.where)):
        return spec, rows, sums
    if spec.options.unknown and dataset.options.unknown:  # The job need not hold them twice.
        given, first_day = spec.options.unknown, day_of(dataset.before or date.min)
        if may_have_ended(given.rows(), first_day).any():
            spec = replace(spec, notes=spec.notes | {LET_GO_NOTE: _LET_GO})
        own = beside_dataset(dataset.name, given, first_day)
        spec = replace(spec, options=replace(spec.options, unknown=own))
    pruner, version = await pruner_of(control, dataset)
    if pruner:
        spec = replace(spec, options=pruner.pruned(spec.options))
        rows, sums = others(pruner, rows), sums and sums.lacking(pruner.are_erased)
    return replace(spec, notes=spec.notes | {SIFTED_NOTE: str(version)}), rows, sums


async def pruner_of(control: Control, dataset: DatasetRecord | None) -> tuple[Pruner | None, int]:
    """With the version whose erasures it knows."""
    if not (dataset and dataset.schema and dataset.erased_in and dataset.notes):
        return None, dataset.version if dataset else 0
    from elastic_cp.protocol.access.windows import read_whole
    from elastic_cp.protocol.changes.notes import Notes
    from elastic_cp.protocol.changes.removal.receipts import joined

    erased, version = dict[str, bytes](), dataset.version
    for file in filter(None, [dataset.notes, dataset.addendum]):
        try:
            erased = joined(erased, (await read_whole(control, file, Notes)).erased)
        except Unreachable:
            version = 0
    return Pruner(dataset.schema, dataset.options, erased, dataset.salt), version


async def later_pruner(control: Control, record: JobRecord) -> Pruner | None:
    """For the export of a warm start that was sent before an erasure, and has run after it."""
    if not (record.spec and record.warm_start and record.layout and (read := record.layout.dataset)):
        return None
    sifted = int(record.spec.notes.get(SIFTED_NOTE, 0))
    dataset = await control.registry.dataset(read.name) if sifted < read.version else None
    return (await pruner_of(control, dataset))[0] if dataset and sifted < dataset.erased_in else None


def others(pruner: Pruner, rows: Mapping[str, EarlierRows]) -> dict[str, EarlierRows]:
    kept = {mode: np.flatnonzero(~pruner.are_erased(mode, own.labels)) for mode, own in rows.items()}
    return {
        mode: own
        if len(kept[mode]) == len(own.rows)
        else EarlierRows(own.labels.take(kept[mode]), own.rows[kept[mode]], own.is_sample)
        for mode, own in rows.items()
    }
