"""The survey, the choice of a grid, and the sharding."""

import itertools
import math

import numpy as np
import pytest

from elastic_cp.errors import InputError
from elastic_cp.model.problem import Settings
from elastic_cp.tensor.labelling.labels import Labels
from elastic_cp.tensor.layout.grid import Grid, choose_grid, plan_shards, threads_for
from elastic_cp.tensor.layout.survey import estimate_sizes, merge_surveys, survey
from tests.tensor.samples import batch_of, schema_of

WEEKLY = (40_000_000, 12_000, 168, 9)
WEEKLY_ROWS = 3 * 10**9


def survey_of(pieces, kind="integer"):
    schema = schema_of(*[kind] * len(pieces[0]))
    if kind == "text":
        pieces = [[column.astype(str) for column in piece] for piece in pieces]
    return merge_surveys([survey(batch_of(*p, values=np.ones(len(p[0]))), schema) for p in pieces]), schema


def shuffled(sizes, pieces=8, rows=125_000):
    rng = np.random.default_rng(0)
    return [[rng.integers(0, size, rows) for size in sizes] for _ in range(pieces)]


def test_sizes_from_shuffled_rows():
    riders, stations, hours, fares = estimate_sizes(survey_of(shuffled(WEEKLY))[0], WEEKLY_ROWS)
    assert 0.5 < riders / WEEKLY[0] < 1.2
    assert 0.9 < stations / WEEKLY[1] < 1.1
    assert (hours, fares) == (168, 9)


@pytest.mark.parametrize(("days", "pieces", "gap"), [(1, 1, 1), (1, 8, 1), (1, 8, 10**6), (7, 32, 1)])
def test_sizes_from_files_sorted_by_rider(days, pieces, gap):
    rows_per_day, sampled = WEEKLY_ROWS // days, shuffled(WEEKLY, pieces, 30_000)
    for number, piece in enumerate(sampled):
        rows = (number * WEEKLY_ROWS // pieces + np.arange(30_000)) % rows_per_day
        piece[0] = rows * WEEKLY[0] // rows_per_day * gap
    assert 0.85 < estimate_sizes(survey_of(sampled)[0], WEEKLY_ROWS)[0] / WEEKLY[0] < 1.15


def test_a_survey_of_everything_counts_small_modes_exactly():
    surveyed, _ = survey_of([[np.arange(500), np.arange(500) % 7]], "text")
    assert estimate_sizes(surveyed, 500) == (500, 7)


@pytest.mark.parametrize("position", range(4))
@pytest.mark.parametrize("blocks", [1, 7, 512, 1000])
def test_the_long_mode_is_private_wherever_it_is(position, blocks):
    surveyed, schema = survey_of(shuffled(np.roll(WEEKLY, position), 2, 50_000))
    grid = choose_grid(surveyed, WEEKLY_ROWS, schema, blocks, None, "hash")
    assert grid == Grid(tuple(blocks if mode == position else 1 for mode in range(4)), position)


def test_a_heavy_label_is_split_only_where_it_overloads_a_block():
    pieces = shuffled(WEEKLY, 4, 50_000)
    for piece in pieces:
        piece[0][::10] = 5
    surveyed, schema = survey_of(pieces)
    assert choose_grid(surveyed, WEEKLY_ROWS, schema, 8, None, "hash").counts == (8, 1, 1, 1)
    grid = choose_grid(surveyed, WEEKLY_ROWS, schema, 512, None, "hash")
    parts = [grid.parts(mode, Labels(column)) for mode, column in enumerate(pieces[0])]
    assert grid.blocks == 512
    assert np.bincount(np.ravel_multi_index(parts, grid.counts)).max() < 4 * 50_000 / 512


@pytest.mark.parametrize("why", [{"masked": {1, 2}}, {"log_link": True}])
def test_nor_is_it_split_under_a_mask_or_a_log_link_unless_the_grid_is_given(why):
    pieces = shuffled(WEEKLY, 4, 50_000)
    for piece in pieces:
        piece[0][::10] = 5
    surveyed, schema = survey_of(pieces)
    for wanted, counts in ((None, (512, 1, 1, 1)), ((256, 2, 1, 1), (256, 2, 1, 1))):
        assert choose_grid(surveyed, WEEKLY_ROWS, schema, 512, wanted, "hash", **why).counts == counts


def test_three_large_modes_on_many_blocks_make_a_cube():
    surveyed, schema = survey_of(shuffled([100_000] * 3, 4))
    assert choose_grid(surveyed, 10**9, schema, 512, None, "hash").counts == (8, 8, 8)


@pytest.mark.parametrize("wanted", [(4, 4), (4, 0, 1), (-2, -2, 1), (2049, 1, 1), (10**6, 1, 1)])
def test_a_grid_that_does_not_fit_is_refused(wanted):
    surveyed, schema = survey_of(shuffled([5, 5, 5], 1, 10))
    with pytest.raises(InputError, match="--grid"):
        choose_grid(surveyed, 10, schema, 4, wanted, "hash")


@pytest.mark.parametrize(("kind", "gap"), [("integer", 1), ("integer", 10**12), ("text", 1)])
def test_ranges_are_ordered_and_about_equal(kind, gap):
    labels = np.arange(20_000) * gap
    surveyed, schema = survey_of([[labels, labels % 3]], kind)
    grid = choose_grid(surveyed, 20_000, schema, 1, (4, 1), "ranges")
    parts = grid.parts(0, Labels(labels).as_text() if kind == "text" else Labels(labels)).astype(int)
    assert (np.diff(parts) >= 0).all()
    np.testing.assert_allclose(np.bincount(parts), [5000] * 4, rtol=0.2)


@pytest.mark.parametrize("counts", [(1, 1), (6, 1, 1), (1, 1, 5), (4, 3), (2, 1, 3, 1), (2, 3, 2)])
def test_sharding_agrees_with_the_grid(counts):
    grid = Grid(counts, 0)
    sharding = plan_shards(grid, [10**6] * len(counts), rank=32, owners=3)
    cells = list(itertools.product(*map(range, counts)))
    for shard in range(sharding.count):
        for mode in sharding.modes_of(shard):
            touching = [
                block for block, cell in enumerate(cells) if cell[mode] == sharding.layer_of(shard, mode)
            ]
            assert list(sharding.blocks_of(shard)) == touching
            assert sharding.is_private(shard) == (len(touching) == 1 and grid.blocks > 1)
    for block in range(grid.blocks):
        shards = sharding.shards_of(block)
        assert shards == [shard for shard in range(sharding.count) if block in sharding.blocks_of(shard)]
        for mode, count in enumerate(counts):
            of_mode = [shard for shard in shards if mode in sharding.modes_of(shard)]
            assert len(of_mode) == (3 if count == 1 else math.prod(counts) // count)


@pytest.mark.parametrize(
    ("sizes", "rows", "nodes_by_host", "loss", "threads"),
    [
        ((40_000_000, 12_000, 168, 9), 3 * 10**9, [32], "poisson", 1),
        ((4_000, 12_000, 168, 9), 300_000, [32], "poisson", 1),
        ((120_000, 90_000, 60_000), 3_000_000, [8], "poisson", 8),
        ((120_000, 90_000, 60_000), 3_000_000, [8], "gaussian", 8),
        ((120_000, 90_000, 60_000), 3_000_000, [8], "negative-binomial", 8),
        ((120_000, 90_000, 60_000), 3_000_000, [8], "poisson-log", 1),
        ((40_000_000, 12_000, 168, 9), 3 * 10**9, [32], "gaussian", 1),
        ((120_000, 90_000, 60_000), 3_000_000, [1] * 64, "poisson", 1),
        ((120_000, 90_000, 60_000), 3_000_000, [16, 4], "poisson", 4),
        ((20_000, 15_000, 10_000), 3_000_000, [8], "poisson", 4),
        ((20_000, 15_000, 10_000), 300_000_000, [8], "poisson", 1),
    ],
)
def test_nodes_share_a_block_only_where_replicas_would_outweigh_it(sizes, rows, nodes_by_host, loss, threads):
    assert threads_for(sizes, rows, nodes_by_host, Settings(rank=32, loss=loss)) == threads


def test_a_table_of_few_cells_keeps_its_slices_whole_beside_a_hub():
    """Its passes are short on any grid, and its patterns are often too faint for split slices."""
    pieces = shuffled((12, 7, 3), 4, 50_000)
    for piece in pieces:
        piece[0][::2] = 5
    surveyed, schema = survey_of(pieces)
    assert choose_grid(surveyed, 3_000_000, schema, 8, None, "hash").counts == (8, 1, 1)
