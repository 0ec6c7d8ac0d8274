"""Refuses an add that brings a second spelling of a number, as a fit of all the files would."""

from collections.abc import AsyncIterator
from functools import partial

from elastic_cp.protocol.core.datasets import DatasetRecord
from elastic_cp.protocol.epochs.view import View
from elastic_cp.protocol.load.admission import refuse_pairs_among
from elastic_cp.protocol.storage.store import Store
from elastic_cp.protocol.windows import ranges
from elastic_cp.protocol.windows.parts import Parts
from elastic_cp.tensor.labels import Labels
from elastic_cp.tensor.source import Schema
from elastic_cp.tensor.stored.columns import columns_of, stored_form
from elastic_cp.tensor.stored.rows import HASHES

MOST_STORED_ROWS = 500_000_000


async def refuse_new_spellings(view: View, old: DatasetRecord, new: DatasetRecord) -> None:
    """Only if readers saw a new kind of number, and among the latest rows. A fit looks at all its own."""
    if new.schema and new.seen != old.seen:
        await refuse_pairs_among(view, new.schema, new.seen, partial(_latest_labels, view, new, new.schema))


async def _latest_labels(
    view: View, dataset: DatasetRecord, schema: Schema
) -> AsyncIterator[tuple[int, Labels]]:
    host, peers, names = view.cluster.host, view.cluster.peers, [mode.name for mode in schema.modes]
    parts, columns = (
        Parts(host, peers, Store(host, peers)),
        columns_of(stored_form(schema, dataset.long_mode)),
    )
    listed, rows = [at for at, column in enumerate(columns) if column.role == "label"], 0
    await ranges.find(view, dataset.current_files())
    for tiles in sorted(dataset.tile_files, key=lambda own: -own.last_day):
        if (
            not tiles.file.name.startswith(dataset.claim_folder)
            and (rows := rows + tiles.rows) > MOST_STORED_ROWS
        ):
            continue
        file = await parts.open(located := ranges.locate_tiles(view, tiles), listed)
        for at in listed:
            yield names.index(columns[at].name), file.lists[at]
        for cut in (await parts.portion(located, file, (), 0, HASHES)).cuts(0, HASHES):
            yield dataset.long_mode, cut.labels
