"""Heavy slices, cut into pieces."""

import numpy as np
import pytest

from elastic_cp.model.exchange import Plan
from elastic_cp.model.pieces import Pieces, count_pieces
from elastic_cp.model.problem import Settings
from tests.model.counts import draw_counts, draw_factors
from tests.model.inprocess import Job, Partitioned

SHAPE, RANK = (2000, 200, 48, 5), 4


def with_heavy_slice(heavy):
    """A quarter of the events are one slice's, and lie in a component that no other slice has."""
    truth = draw_factors(SHAPE, RANK, seed=1)
    truth[0][:, 0] = np.arange(SHAPE[0]) == heavy
    for rows in truth[1:]:
        rows[:, 0] = (rows[:, 0] + 1 / len(rows)) / 2
    return truth, Partitioned(*draw_counts(truth, 120_000, seed=2), SHAPE, (1, 1, 1, 1))


def cells(block, rows):
    """Each entry as (its slice's row, its other indices, its value), sorted."""
    table = np.column_stack([np.repeat(rows, np.diff(block.starts)), block.indices, block.values])
    return table[np.lexsort(table.T)]


@pytest.mark.parametrize("seed", range(5))
def test_pieces_hold_every_entry_once_and_their_rows_add_up(seed):
    random = np.random.default_rng(seed)
    coords, values = draw_counts(draw_factors((30, 9, 8), 2, seed), 3000, seed)
    block = Partitioned(coords, values, (30, 9, 8), (1, 1, 1)).blocks[0]
    counts = random.integers(1, np.maximum(np.diff(block.starts), 1) + 1)
    pieces = Pieces(block, counts)
    rows = random.random((30, 3), np.float32)
    np.testing.assert_allclose(pieces.gather(pieces.spread(rows)), rows, rtol=1e-5)

    numbers = np.arange(1.0, 31)
    origins = np.round(pieces.spread(numbers) / pieces.spread(np.ones(30)))
    np.testing.assert_array_equal(cells(pieces.block, origins), cells(block, numbers))


def test_only_an_outlier_is_cut():
    _, tensor = with_heavy_slice(7)
    counts = count_pieces(tensor.problem(Settings(rank=RANK)), tensor.blocks[0])
    assert tensor.rows[0][0][counts > 1].tolist() == [7]


@pytest.fixture(params=[0, -1], ids=["first", "last"])
def at_the_optimum(request, monkeypatch):
    """A job whose heavy slice is at one end of its block, where the probe holds a tenth of the entries."""
    monkeypatch.setattr("elastic_cp.model.probing.ENTRIES", (5000, 5000))
    truth, tensor = with_heavy_slice(with_heavy_slice(0)[1].rows[0][0][request.param])
    return Job(tensor, Settings(rank=RANK, batch=500), earlier=truth, entry_s=1e-6).run()


def test_the_probe_gives_a_heavy_slice_its_true_weight(at_the_optimum):
    job = at_the_optimum
    replica, good = job.replicas[0], job.read(0)
    harmed = [rows.copy() for rows in good]
    harmed[1][:, 0] = 1 / SHAPE[1]
    probes = [
        replica.train(Plan(surveyors=(1,)), factors, lambda: False)[1].probe for factors in (good, harmed)
    ]
    exact = replica.score(harmed).loss - replica.score(good).loss
    assert probes[1].loss - probes[0].loss == pytest.approx(exact, rel=0.35)


def test_a_short_period_holds_its_share_of_a_heavy_slice(at_the_optimum):
    job = at_the_optimum
    job.restore()
    for _ in range(6):
        report = job.replicas[0].train(Plan(passes=0.2, probe=False), job.read(0), lambda: False)[1]
        assert report.passes == pytest.approx(0.2, abs=0.02)
        assert report.mass[1, 0] == pytest.approx(report.mass[0, 0], rel=0.1)
