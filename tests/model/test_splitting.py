import numpy as np
import pytest

from elastic_cp.model.prediction import holdout_split
from elastic_cp.model.training.slice_rows import cells_of
from tests.model.inprocess import Partitioned


@pytest.fixture(params=[0.02, 2.0])
def block(request):
    counts = np.random.default_rng(0).poisson(request.param, (50, 20, 15))
    counts[7] = 0
    return Partitioned(np.argwhere(counts), counts[counts > 0], counts.shape, (1, 1, 1)).blocks[0]


def dense(block):
    values = np.zeros(block.sizes)
    values[tuple(cells_of(block))] = block.values
    return values


def test_a_block_with_its_zeros_lists_every_cell_once(block):
    listed = holdout_split.with_zeros(block)
    assert holdout_split.is_full(listed) and np.array_equal(dense(listed), dense(block))


@pytest.mark.parametrize("are_events", [False, True])
def test_a_fold_is_its_part_and_is_gone_from_the_rest(block, are_events):
    held_once = np.zeros(block.sizes)
    for number in range(holdout_split.FOLDS):
        held = holdout_split.fold(block, number, are_events)
        rest = dense(holdout_split.without(block, held))
        rest[tuple(held.cells)] += held.x
        held_once[tuple(held.cells)] += held.x
        assert np.array_equal(rest, dense(block))
    assert held_once.sum() == pytest.approx(block.values.sum(), rel=0.15)
    assert np.array_equal(held_once, dense(block))


@pytest.mark.parametrize("are_events", [False, True])
def test_what_is_held_of_a_slice_stands_for_all_of_it(block, are_events):
    held, values = holdout_split.one_of_each_slice(block, 0, are_events), dense(block)
    sizes = (values if are_events else values > 0).sum(axis=(1, 2))
    assert np.allclose(np.bincount(held.cells[0], held.stands_for, len(sizes)), sizes)
