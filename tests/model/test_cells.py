import numpy as np
import pytest

from elastic_cp.model.solvers.absent import EveryCell, Sampler, drop_nonzeros
from elastic_cp.model.solvers.cells import LEAST_THREAD_CELLS, Cells, on_threads
from tests.model.planted import full


@pytest.mark.parametrize("modes", [2, 3, 4, 5, 8])
@pytest.mark.parametrize("rank", [1, 7, 16, 32, 41, 256])
def test_the_native_loops_match_numpy(modes, rank):
    random = np.random.default_rng([modes, rank])
    factors = [random.normal(size=(size, rank)).astype(np.float32) for size in range(9, 9 - modes, -1)]
    rows, *others = factors
    lengths = random.integers(0, 40, len(rows)) * (np.arange(len(rows)) % 4 != 0)
    indices = [np.repeat(np.arange(len(rows)), lengths)]
    indices += [random.integers(len(other), size=lengths.sum()) for other in others]
    cells = Cells(np.cumsum([0, *lengths]), np.column_stack(indices[1:]).astype(np.uint32))
    weights = random.normal(size=lengths.sum())

    picked = np.array([factor[index] for factor, index in zip(factors, indices, strict=True)], np.float64)
    m = picked.prod(axis=0).sum(axis=1)
    np.testing.assert_allclose(cells.predict(rows, others), m, rtol=1e-4, atol=1e-4)
    np.testing.assert_allclose(cells.predict(rows, others, exactly=True), m, rtol=1e-11, atol=1e-11)
    np.testing.assert_allclose(cells.per_slice(weights), np.bincount(indices[0], weights, len(rows)))
    sums = [cells.sum_into_slices(weights, others), *cells.sum_into_others(weights, rows, others)]
    for mode, found in enumerate(sums):
        expected = np.zeros(factors[mode].shape)
        np.add.at(expected, indices[mode], weights[:, None] * np.delete(picked, mode, axis=0).prod(axis=0))
        np.testing.assert_allclose(found, expected, rtol=1e-3, atol=1e-3)


@pytest.mark.parametrize(("sizes", "rank"), [((3,), 7), ((900, 2), 16), ((50, 1, 7000), 41), ((5,) * 7, 32)])
def test_threads_give_what_one_does_and_repeat_it_exactly(sizes, rank):
    random = np.random.default_rng(rank)
    lengths = random.integers(0, 40, 1001) * (np.arange(1001) % 4 != 0)
    lengths[500] = 5 * LEAST_THREAD_CELLS
    rows, *others = (random.normal(size=(size, rank)).astype(np.float32) for size in (len(lengths), *sizes))
    indices = np.column_stack([random.integers(size, size=lengths.sum()) for size in sizes])
    cells, weights = Cells(np.cumsum([0, *lengths]), indices.astype(np.uint32)), random.random(len(indices))

    def results(threads):
        with on_threads(threads):
            return [
                cells.predict(rows, others),
                cells.predict(rows, others, exactly=True),
                cells.sum_into_slices(weights, others),
                cells.times_hessians(weights, rows, others),
                *cells.sum_into_others(weights, rows, others),
            ]

    for one, five, again in zip(*map(results, (1, 5, 5)), strict=True):
        np.testing.assert_array_equal(five, again)
        np.testing.assert_allclose(five, one, atol=1e-4 * np.abs(one).max())


@pytest.mark.parametrize("other", range(3))
def test_cells_sorted_by_another_mode_keep_their_order_within_its_rows(other):
    random, lengths = np.random.default_rng(other), [0, 30, 0, 1, 9]
    whole = np.column_stack([np.repeat(range(5), lengths), random.integers(1, 4, (40, 3))]).astype(np.uint32)
    values, cells = random.random(40, np.float32), Cells(np.cumsum([0, *lengths]), whole[:, 1:].copy())
    (found, moved), order = cells.sorted_by(other, 6, values), np.argsort(whole[:, 1 + other], kind="stable")
    np.testing.assert_array_equal(np.diff(found.starts), np.bincount(whole[:, 1 + other], minlength=6))
    np.testing.assert_array_equal(found.indices, np.delete(whole, 1 + other, axis=1)[order])
    np.testing.assert_array_equal(moved, values[order])


def test_every_cell_is_listed_once():
    random = np.random.default_rng(0)
    rows, *others = (random.normal(size=(size, 3)).astype(np.float32) for size in (4, 5, 2))
    m = EveryCell([5, 2]).cells(4).predict(rows, others, exactly=True)
    np.testing.assert_allclose(m, full([rows, *others]).ravel())


def test_drawn_cells_stand_for_every_cell_once_on_average():
    random = np.random.default_rng(0)
    rows, *others = (random.gamma(2, size=(size, 3)).astype(np.float32) for size in (3, 5, 4))
    seen, repeats = np.zeros((3, 5, 4)), 200
    for _ in range(repeats):
        cells, stands_for = Sampler(others, random).draw(rows, np.array([2000, 700.5, 1000]))
        np.add.at(seen, (np.repeat(np.arange(3), np.diff(cells.starts)), *cells.indices.T), stands_for)
    np.testing.assert_allclose(seen / repeats, 1, atol=0.15)
    assert seen.mean() / repeats == pytest.approx(1, abs=0.01)


def test_drawn_cells_that_are_nonzeros_are_dropped():
    random = np.random.default_rng(0)
    present = random.random((6, 7, 5)) < np.linspace(0, 1, 6)[:, None, None]
    starts = np.cumsum([0, *present.sum(axis=(1, 2))])
    nonzeros = Cells(starts, np.argwhere(present)[:, 1:].astype(np.uint32, order="C"))
    weights = np.ones(present.size, np.float32)
    drop_nonzeros(EveryCell([7, 5]).cells(6), weights, nonzeros)
    np.testing.assert_array_equal(weights == 0, present.ravel())


def test_weights_need_not_be_contiguous():
    cells = Cells(np.array([0, 64]), np.zeros((64, 1), np.uint32))
    rows, weights = np.ones((1, 2), np.float32), np.arange(128, dtype=np.float32)[::2]
    assert cells.sum_into_slices(weights, [rows]).tolist() == [[weights.sum()] * 2]
    assert cells.sum_into_others(weights, rows, [rows])[0].tolist() == [[weights.sum()] * 2]


@pytest.mark.parametrize("weights", [np.ones(6), np.ones(12, np.float32)[::2], np.ones(5, np.float32)])
def test_weights_that_cannot_be_changed_in_place_are_refused(weights):
    cells = EveryCell([3]).cells(2)
    with pytest.raises(ValueError, match="float32"):
        drop_nonzeros(cells, weights, cells)
