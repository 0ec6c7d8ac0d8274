"""Refuses an add that brings a second spelling of a number, as a fit of all the files would."""

from collections.abc import AsyncIterator
from functools import partial

from elastic_cp.protocol.core.datasets import DatasetRecord, TileFile
from elastic_cp.protocol.epochs.view import View
from elastic_cp.protocol.load.admission import refuse_pairs_among
from elastic_cp.protocol.storage.store import Store
from elastic_cp.protocol.windows import ranges
from elastic_cp.protocol.windows.parts import Parts
from elastic_cp.tensor.labelling.labels import Labels
from elastic_cp.tensor.source import Schema
from elastic_cp.tensor.stored.columns import columns_of, stored_form
from elastic_cp.tensor.stored.reading import OpenFile
from elastic_cp.tensor.stored.rows import HASHES

MOST_STORED_ROWS = 500_000_000


async def refuse_new_spellings(view: View, old: DatasetRecord, new: DatasetRecord) -> None:
    """Only if readers saw a new kind of number, and among the latest rows. A fit looks at all its own."""
    if new.schema and new.seen != old.seen:
        await refuse_pairs_among(view, new.schema, new.seen, partial(_latest_labels, view, new, new.schema))


async def _latest_labels(
    view: View, dataset: DatasetRecord, schema: Schema
) -> AsyncIterator[tuple[int, Labels]]:
    rows = 0
    await ranges.find(view, dataset.current_files())
    for tiles in sorted(dataset.tile_files, key=lambda own: -own.last_day):
        if (
            not tiles.file.name.startswith(dataset.claim_folder)
            and (rows := rows + tiles.rows) > MOST_STORED_ROWS
        ):
            continue
        file, lists = await stored_lists(view, schema, dataset.long_mode, tiles)
        for own in lists.items():
            yield own
        for cut in (await _parts(view).portion(ranges.locate_tiles(view, tiles), file, (), 0, HASHES)).cuts(
            0, HASHES
        ):
            yield dataset.long_mode, cut.labels


async def stored_lists(
    view: View, schema: Schema, long_mode: int, tiles: TileFile
) -> tuple[OpenFile, dict[int, Labels]]:
    """A file's labels by mode, but for the long one's."""
    columns, names = columns_of(stored_form(schema, long_mode)), [mode.name for mode in schema.modes]
    listed = [at for at, column in enumerate(columns) if column.role == "label"]
    file = await _parts(view).open(ranges.locate_tiles(view, tiles), listed)
    return file, {names.index(columns[at].name): file.lists[at] for at in listed}


def _parts(view: View) -> Parts:
    host, peers = view.cluster.host, view.cluster.peers
    return Parts(host, peers, Store(host, peers))
