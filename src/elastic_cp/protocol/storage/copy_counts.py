"""A dataset's copies, by what the nodes say that they have."""

from datetime import date

from msgspec.structs import replace

from elastic_cp.protocol.core.dataset_states import Copies
from elastic_cp.protocol.core.datasets import DatasetRecord
from elastic_cp.protocol.storage.inventory import Inventory


def counted(record: DatasetRecord, found: Inventory) -> Copies:
    return replace(
        Copies.of((each.stored.size, len(found.of(each.name))) for each in record.current_files()),
        damaged_weeks=_lost_weeks(record, found, damaged=True),
        absent_weeks=_lost_weeks(record, found, damaged=False),
    )


def _lost_weeks(record: DatasetRecord, found: Inventory, *, damaged: bool) -> tuple[date, ...]:
    lost = (
        own
        for own in record.ranged_files()
        for file in own.named()
        if not found.of(file.name) and bool(found.damaged(file.name)) == damaged
    )
    return tuple(sorted({own.monday for own in lost if own.last_day}))
