"""An assignment keeps every count, and a slice's row depends on that slice alone."""

import numpy as np
import pyarrow as pa
import pytest
from msgspec.structs import replace

from elastic_cp.model.exchange import Plan
from elastic_cp.model.problem import Settings
from elastic_cp.model.training.center import initial_rows
from elastic_cp.model.training.replica import make_replica
from elastic_cp.tensor.factor_files import EarlierRows, earlier_rows
from elastic_cp.tensor.labelling.labels import Labels
from tests.model.inprocess import Partitioned


def assigned(coords, values, earlier, blocks=1):
    """The first mode's counts, from a tensor that has only the labels of `coords`, as a job's does."""
    coords, first = np.unique(coords, axis=0, return_index=True)
    labels, indices = zip(*(np.unique(column, return_inverse=True) for column in coords.T), strict=True)
    grid, rank = (blocks, *[1] * len(earlier)), earlier[0].shape[1]
    tensor = Partitioned(np.column_stack(indices), values[first], tuple(map(len, labels)), grid, slice_mode=0)
    problem = replace(tensor.problem(Settings(rank=rank), warm=True), assigning=True)
    counts = np.zeros((len(labels[0]), rank))
    for index, block in enumerate(tensor.blocks):
        rows = [tensor.rows[mode][layer] for mode, layer in enumerate(tensor.layers[index])]
        given = [None, *(each[of][at] for each, of, at in zip(earlier, labels[1:], rows[1:], strict=True))]
        factors = [
            initial_rows(problem, mode, tensor.margins[mode][at], tensor.hashes[mode][at], given[mode])
            for mode, at in enumerate(rows)
        ]
        replica = make_replica(problem, index, block, tensor.block_margins(index))
        proposals, _ = replica.train(Plan(refit=True, final=True), factors, bool)
        counts[rows[0]] = proposals[0].rows * np.prod([each.sum(0, np.float64) for each in factors[1:]], 0)
    return counts


def patterns(random, size, rank, spread=0.3):
    return random.dirichlet(np.full(size, spread), rank).T.astype(np.float32)


@pytest.mark.parametrize("alone", [False, True])
@pytest.mark.parametrize("kind", ["new", "rare", "at odds"])
def test_no_count_is_lost_in_eight_modes(kind, alone):
    random = np.random.default_rng(0)
    earlier = [patterns(random, 9, 7) for _ in range(7)]
    for mode, rows in enumerate(earlier):
        rows[0] = {"new": np.nan, "rare": 1e-7 * random.random(7), "at odds": 0.1 * np.eye(7)[mode]}[kind]
    coords = np.vstack([np.zeros(8, int), random.integers(1, 9, (0 if alone else 500, 8))])
    assert assigned(coords, np.full(len(coords), 3), earlier)[0].sum() == pytest.approx(3, rel=1e-5)


@pytest.mark.parametrize("long", [1 << 20, 100])
def test_the_small_entries_of_a_long_mode_count_as_large_ones_do(monkeypatch, long):
    """A station has 300 cards of one kind and 100 of another, among a hundred million."""
    monkeypatch.setattr("elastic_cp.model.training.slice_division.LONG", long)
    cards = np.repeat(np.float32([[2e-8, 0], [0, 2e-8]]), [300, 100], axis=0)
    coords = np.column_stack([np.zeros(400, int), np.arange(400), np.zeros(400, int)])
    counts = assigned(coords, np.ones(400), [cards, np.ones((1, 2), np.float32)])
    assert counts[0] == pytest.approx([300, 100], rel=1e-4)


@pytest.mark.parametrize("seed", range(3))
def test_a_row_is_the_same_whatever_the_blocks_the_other_slices_and_the_order_of_labels(seed):
    random = np.random.default_rng(seed)
    earlier = [patterns(random, size, 16, 2) for size in (300, 24, 4)]
    coords = np.column_stack([random.integers(size, size=30_000) for size in (2000, 300, 24, 4)])
    coords = np.unique(coords, axis=0)
    values = random.integers(1, 4, len(coords))
    whole, order = assigned(coords, values, earlier), random.permutation(300)
    renamed = np.column_stack([coords[:, 0], np.argsort(order)[coords[:, 1]], coords[:, 2:]])
    few = coords[:, 0] < 10
    for other in (
        assigned(coords, values, earlier, blocks=5),
        assigned(renamed, values, [earlier[0][order], *earlier[1:]]),
        assigned(coords[few], values[few], earlier),
    ):
        np.testing.assert_allclose(other, whole[: len(other)], rtol=1e-5)
    np.testing.assert_allclose(whole.sum(axis=1), np.bincount(coords[:, 0], values), rtol=1e-5)


def test_a_padded_label_has_one_row_in_any_company_but_starts_a_fit_apart():
    known = {"stop": EarlierRows(Labels.from_arrow(pa.array([7, 8])), np.float32([[1], [2]]))}

    def rows(labels, each_alone):
        return earlier_rows(known, "stop", Labels.from_arrow(pa.array(labels)), 1, each_alone).ravel()

    assert rows(["07"], True)[0] == rows(["07", "7"], True)[0] == rows(["07"], False)[0] == 1
    np.testing.assert_array_equal(rows(["07", "7"], False), [np.nan, 1])


def alike_patterns(random, contrast, rank=3, distinct=0):
    """Each mode's columns, of which so many are unlike the rest."""
    for size in (30, 20):
        spreads = np.where(np.arange(rank) < distinct, 1.0, contrast)
        rows = random.gamma(2, 1, (size, 1)) * random.lognormal(0, spreads, (size, rank))
        yield (rows / rows.sum(axis=0)).astype(np.float32)


@pytest.mark.parametrize("unit", [1e-9, 1e9])
@pytest.mark.parametrize(("contrast", "rank", "distinct"), [(0.05, 3, 0), (0.01, 12, 0), (0.03, 5, 2)])
def test_a_dense_slice_is_divided_among_patterns_however_alike(contrast, rank, distinct, unit):
    random = np.random.default_rng(0)
    earlier, rows = list(alike_patterns(random, contrast, rank, distinct)), random.random((40, rank)) * unit
    rows[::2, 0] = 0
    table = np.einsum("ir,jr,kr->ijk", rows, *earlier)
    coords, values = np.argwhere(table), table.ravel()
    found = assigned(coords, values, earlier, blocks=2)
    assert (np.abs(found - rows).sum(axis=1) < 0.005 * rows.sum(axis=1)).all()
    np.testing.assert_allclose(assigned(coords[:600], values[:600], earlier), found[:1], atol=1e-5 * unit)


def test_a_dense_slice_is_divided_as_well_among_short_ones():
    random = np.random.default_rng(0)
    earlier, rows = list(alike_patterns(random, 0.05)), random.random((40, 3)) * 1e6
    table = np.einsum("ir,jr,kr->ijk", rows, *earlier)
    table[::2, 1:] = table[::2, :, 2:] = 0
    found = assigned(np.argwhere(table), table[table > 0], earlier)
    assert (np.abs(found - rows).sum(axis=1) < 0.005 * rows.sum(axis=1))[1::2].all()
