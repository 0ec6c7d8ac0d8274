"""A client's reading of the lists and quotes that the ledger's records only name."""

import contextlib
import math
from collections.abc import Sequence
from functools import partial

from elastic_cp.protocol.access.control import Control
from elastic_cp.protocol.access.file_download import fetch
from elastic_cp.protocol.access.patience import Patience
from elastic_cp.protocol.core import distance, label_files
from elastic_cp.protocol.core.label_files import JobLists
from elastic_cp.protocol.core.ports import LedgerUnavailable, Member
from elastic_cp.protocol.core.records import Inputs, JobRecord
from elastic_cp.protocol.core.stored import Folder
from elastic_cp.protocol.core.tasks import every
from elastic_cp.protocol.storage import small_files

QUOTES_TIMEOUT_S = 10.0


async def with_lists(control: Control, record: JobRecord, patience: Patience) -> JobRecord:
    """They are waited for, as a version's files are."""
    if record.has_long_lists:
        return await _before_its_migration(control, record, patience)
    return (await _lists(control, record, patience)).put_in(record) if record.lists else record


async def whole_inputs(control: Control, record: JobRecord, patience: Patience) -> Inputs | None:
    found = await patience.with_ledger(partial(control.inputs, record))
    if not (found and found.is_bare):
        return found
    if record.lists is None:  # It has been migrated since it was read.
        record = await patience.with_ledger(partial(control.job, record.id))
    return (await _lists(control, record, patience)).listed


async def _lists(control: Control, record: JobRecord, patience: Patience) -> JobLists:
    assert record.lists is not None
    what = f"the filters and lists of job {record.id}"
    return label_files.unpack(await fetch(control, record.id, record.lists, 0, what, patience), JobLists)


async def _before_its_migration(control: Control, record: JobRecord, patience: Patience) -> JobRecord:
    from elastic_cp.protocol.jobs import migration  # It imports most of the leader.

    if whole := await patience.with_ledger(partial(migration.with_long_lists, control.registry, record)):
        return whole
    return await with_lists(control, await patience.with_ledger(partial(control.job, record.id)), patience)


async def with_quotes(
    control: Control,
    record: JobRecord,
    timeout_s: float = QUOTES_TIMEOUT_S,
    alive: Sequence[Member] | None = None,
) -> JobRecord:
    """Its events and its reason in full, as far as running nodes have them."""
    files: dict[str, list[str]] = {}

    async def read(nodes: Sequence[Member], folder: Folder) -> None:
        data = await small_files.read(control.network, nodes, folder.name(0), folder.files[0], math.inf)
        if data is not None:
            files[folder.path] = label_files.unpack(data, list[str])

    if record.quotes:
        with contextlib.suppress(TimeoutError, LedgerUnavailable):
            async with distance.timeout(timeout_s):
                nodes = await control.alive() if alive is None else alive
                await every(read(nodes, folder) for folder in record.quotes)
    return label_files.with_quotes(record, files)
