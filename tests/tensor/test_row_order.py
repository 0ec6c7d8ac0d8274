"""The last row of a key wins, whichever way the rows travel."""

import dataclasses

import numpy as np
import pyarrow as pa
import pytest
from msgspec.structs import replace

from elastic_cp.tensor.blocks import builder
from elastic_cp.tensor.layout.grid import Grid, plan_shards
from elastic_cp.tensor.scatter.chunks import split
from elastic_cp.tensor.scatter.placed import of_piece
from elastic_cp.tensor.scatter.row_format import RowFormat

from .samples import batch_of, schema_of
from .test_blocks import cells_of, finished

GRID = Grid((2, 1), 0)
SCHEMA = schema_of("integer", "integer")
SCHEMA = replace(SCHEMA, key=(SCHEMA.modes[0], replace(SCHEMA.modes[1], name="trip")))
FORM = RowFormat.for_rows(SCHEMA, GRID, 1, 1 << 20)


def keyed_batch(cards, stops, trips, is_kept):
    batch = batch_of(cards[is_kept], stops[is_kept], values=np.ones(is_kept.sum()))
    kept_at = None if is_kept.all() else np.flatnonzero(is_kept)
    keys = [pa.array(cards), pa.array(trips)]
    return dataclasses.replace(batch, dropped=int((~is_kept).sum()), kept_at=kept_at, keys=keys)


@pytest.mark.parametrize("seed", range(20))
def test_within_batches_and_across_splits_that_come_in_any_order(monkeypatch, seed):
    rng, batches, last = np.random.default_rng(seed), [], {}
    monkeypatch.setattr(builder, "LANE_BYTES", rng.choice([1, 1 << 30]))
    for rows in rng.choice([1, 2, 700], 12):
        cards, stops, trips = rng.integers(0, [60, 1000, 9], (rows, 3)).T
        cards = np.sort(cards) if rng.random() < 0.3 else cards
        is_kept = rng.random(rows) < rng.choice([1, 1, 0.8])
        batches.append(keyed_batch(cards, stops, trips, is_kept))
        last |= zip(
            zip(cards.tolist(), trips, strict=True), np.where(is_kept, stops, -1).tolist(), strict=True
        )
    placed = list(of_piece(batches, 0, 0))
    builders = [builder.BlockBuilder(FORM, block) for block in range(GRID.blocks)]
    for first in rng.permutation([0, 4, 8]):
        for block, chunk in split(placed[first : first + 4], FORM, squeeze=seed % 2 > 0).items():
            builders[block].add(chunk)
    cells = [(card, stop) for (card, _), stop in last.items() if stop >= 0]
    assert cells_of(*finished(builders, SCHEMA, GRID, plan_shards(GRID, [2, 1], 8, 2))) == {
        cell: cells.count(cell) for cell in cells
    }
