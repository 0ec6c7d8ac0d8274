"""Pooling the components that blocks found on their own."""

import numpy as np
import pytest

from elastic_cp.model import matching
from elastic_cp.model.exchange import Proposal, Report
from elastic_cp.model.problem import Problem, Settings, Totals
from tests.model.counts import draw_counts, draw_factors
from tests.model.inprocess import Job, Partitioned

RANK = 6


def problem(grid):
    totals = Totals(10_000, 10_000.0, 10_000.0, 10_000.0, 1.0)
    return Problem(settings=Settings(rank=RANK), shape=(999, 700), grid=grid, slice_mode=0, totals=totals)


def shuffled_reports(blocks, seed):
    """Every block has found the same components, with noise, in an order of its own."""
    random = np.random.default_rng(seed)
    (truth,) = draw_factors((700,), RANK, seed)
    orders, reports = {}, {}
    for block in blocks:
        orders[block] = random.permutation(RANK)
        counts = random.poisson(2000 * truth[:, orders[block]]).astype(np.float32)
        reports[block] = Report(sketch=matching.sketch([counts]), mass=np.array([counts.sum(axis=0)] * 2))
    return orders, reports


@pytest.mark.parametrize("blocks", [2, 5, 120])
@pytest.mark.parametrize("seed", range(3))
def test_alike_components_get_one_number(blocks, seed):
    orders, reports = shuffled_reports(range(blocks), seed)
    numbers, masses = matching.match(problem((blocks, 1)), reports)
    by_truth = np.array([np.array(numbers[block])[np.argsort(order)] for block, order in orders.items()])
    assert (by_truth == by_truth[0]).all()
    assert sorted(by_truth[0]) == list(range(RANK))
    np.testing.assert_allclose(masses, 10_000 / RANK, rtol=0.1)


def test_too_few_scouts_are_not_matched():
    assert matching.match(problem((8, 1)), shuffled_reports(range(5), 0)[1]) is None
    assert matching.match(problem((1, 1)), shuffled_reports(range(1), 0)[1]) is None


def test_sketches_of_different_rows_are_not_compared():
    numbers, _ = matching.match(problem((4, 2)), shuffled_reports([0, 1, 3, 5, 7], 0)[1])
    assert list(numbers) == [1, 3, 5, 7]


@pytest.mark.parametrize("seed", range(5))
def test_pooling_keeps_every_row_s_count(seed):
    random = np.random.default_rng(seed)
    numbers = {block: tuple(random.integers(0, RANK, RANK)) for block in (0, 1, 3)}
    rows = random.exponential(size=(4, 30, RANK)).astype(np.float32)
    rows[[0, 1, 3], :5] = 0
    masses = random.uniform(1, 2, RANK)
    proposals = [Proposal(rows[block], np.ones(RANK), block) for block in range(4)]
    pooled = matching.pool(problem((4, 1)), numbers, masses, proposals)
    np.testing.assert_allclose(pooled.sum(axis=1), rows.sum(axis=(0, 2)), rtol=1e-5)
    np.testing.assert_allclose(pooled[0] / pooled[0].sum(), masses / masses.sum(), rtol=1e-5)


@pytest.mark.parametrize("grid", [(4, 1, 1), (4, 4, 1)])
@pytest.mark.parametrize("seed", range(3))
def test_unlike_and_skewed_blocks_need_few_exchanges(grid, seed):
    """Riders are sorted by their component, and the first quarter of the stations is the busiest."""
    shape, rank = (4000, 80, 40), 8
    truth = draw_factors(shape, rank, seed=1)
    truth[0] = np.repeat(np.eye(rank) + 0.02, shape[0] // rank, axis=0)
    truth[1][:20] += 2 * draw_factors((20,), rank, seed=2)[0]
    truth = [rows / rows.sum(axis=0) for rows in truth]
    tensor = Partitioned(*draw_counts(truth, 200_000, seed=3), shape, grid, ranges=True)
    best = Job(tensor, Settings(rank=rank, method="sync"), truth, entry_s=1e-9).run().fit()
    running = Job(tensor, Settings(rank=rank, seed=seed), entry_s=1e-9)
    for _ in range(4):
        running.step()
    assert running.fit(refit=True) > 0.99 * best
