"""Listed cells and whole slices, against plain arrays."""

import numpy as np
import pytest

from elastic_cp.model.exchange import Plan
from elastic_cp.model.solvers.absent import EveryCell
from elastic_cp.model.solvers.cells import Cells, WholeSlices
from elastic_cp.model.solvers.large_cells import WORK_PER_ENTRY, large_cells
from tests.model.planted import fitted, full, planted

SHAPES = pytest.mark.parametrize("shape", [(9, 30), (12, 5, 40), (8, 6, 20, 7)])


def factors_of(shape, rank=5):
    random = np.random.default_rng(len(shape))
    return [random.standard_t(3, (size, rank)).astype(np.float32) for size in shape]


@SHAPES
@pytest.mark.parametrize("threshold", [2.0, 20.0, 1e9])
def test_exactly_the_cells_beyond_the_threshold_are_listed(shape, threshold):
    rows, *others = factors = factors_of(shape)
    cells = large_cells(rows, others, threshold, 10**6)
    m = cells.predict(rows, others)
    found = np.zeros(shape)
    np.add.at(found, (np.repeat(np.arange(len(rows)), np.diff(cells.starts)), *cells.indices.T), m)
    assert found == pytest.approx(full(factors) * (np.abs(full(factors)) > threshold), rel=1e-4)


def test_listing_gives_up_where_the_cells_are_many():
    rows, *others = factors_of((12, 5, 40))
    assert large_cells(rows, others, 0.01, 1000) is None


@pytest.mark.parametrize("work", [0, WORK_PER_ENTRY], ids=["drawn", "listed"])
def test_huber_gauges_its_loss_whether_or_not_it_can_list_the_large_cells(monkeypatch, work):
    monkeypatch.setattr("elastic_cp.model.solvers.large_cells.WORK_PER_ENTRY", work)
    monkeypatch.setattr("elastic_cp.model.training.groups.FEW_SLICES", 0)  # Or its last steps list all cells.
    job = fitted(planted("poisson", (400, 40, 20), 3, mean=0.1)[1], (2, 1, 1), rank=3, loss="huber:0.5")
    progress_estimates = [
        each.train(Plan(), job.read(n), bool)[1].progress_estimate for n, each in enumerate(job.replicas)
    ]
    assert [each._steps.exact for each in job.replicas] == [bool(work)] * 2
    loss, null = np.sum([(each.loss, each.null) for each in progress_estimates], axis=0)
    assert 1 - loss / null == pytest.approx(job.fit(), abs=1e-4 if work else 0.01)


@SHAPES
@pytest.mark.parametrize("rank", [5, 16, 128])
def test_whole_slices_agree_with_the_loops_over_cells(shape, rank):
    rows, *others = factors_of(shape, rank)
    whole = EveryCell(shape[1:]).cells(shape[0])
    assert isinstance(whole, WholeSlices)
    weights = np.random.default_rng(0).random(len(whole.indices), np.float32)

    def results(cells, others):
        yield from (cells.predict(rows, others, exactly) for exactly in (False, True))
        yield from (cells.sum_into_slices(weights, others), *cells.sum_into_others(weights, rows, others))

    loops = Cells(whole.starts, whole.indices)
    for each in (others, [2 * other for other in others]):
        fused = loops.times_hessians(weights, rows, each)
        apart = whole.sum_into_slices(weights * whole.predict(rows, each), each)
        for found, wanted in [*zip(results(whole, each), results(loops, each), strict=True), (fused, apart)]:
            assert np.abs(found - wanted).max() < 1e-5 * np.abs(wanted).max()
