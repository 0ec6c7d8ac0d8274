"""Tensors on which a careless sample, or a search of one kind, misses a planted pattern."""

import functools

import numpy as np
import pytest

from elastic_cp.model.problem import Settings
from elastic_cp.model.search import row_groups, samples, tournament
from elastic_cp.synthetic.neighbourhoods import Neighbourhoods
from elastic_cp.synthetic.weeks import COLUMNS
from tests.model.counts import cosines
from tests.model.inprocess import Job, Partitioned


def planted(taps, columns, seed=0):
    """Slice i has `taps[i, r]` events from pattern r, which has a column in each of `columns`."""
    random, cells = np.random.default_rng(seed), []
    for pattern, counts in enumerate(taps.T):
        slices = np.repeat(np.arange(len(counts)), counts)
        cells.append([slices, *(random.choice(len(c), len(slices), p=c[:, pattern]) for c in columns)])
    shape = (len(taps), *map(len, columns))
    found, values = np.unique(np.ravel_multi_index(np.hstack(cells), shape), return_counts=True)
    coords = np.column_stack(np.unravel_index(found, shape))
    return Partitioned(coords, values.astype(float), shape, (4, 1, 1)), columns


def patterns(sizes, rank, spread):
    return [np.random.default_rng(size).dirichlet(np.full(size, spread), rank).T for size in sizes]


def one_each(slices, shares, taps):
    """Every slice follows one pattern."""
    chosen = np.random.default_rng(1).choice(len(shares), slices, p=np.divide(shares, sum(shares)))
    return taps * np.eye(len(shares), dtype=int)[chosen]


@functools.cache
def few_busy():
    taps = one_each(20_000, [1, 1, 1, 0], 6)
    taps[[5, 7000, 19_000]] = [0, 0, 0, 3000]
    return planted(taps, patterns((60, 40), 4, 0.2))


@functools.cache
def giant():
    taps = one_each(5000, [1] * 5 + [0], 20)
    taps[77] = [0] * 5 + [250_000]
    return planted(taps, patterns((100, 48), 6, 0.1))


@functools.cache
def small_group():
    return planted(one_each(4000, [1] * 5 + [0.04], 100), patterns((100, 48), 6, 2.0))


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize(
    ("case", "loss", "sampled"),
    [
        (few_busy, "gaussian", 20_000),
        (few_busy, "poisson", 20_000),
        (giant, "poisson", 20_000),
        (small_group, "poisson", 200_000),
    ],
)
def test_every_pattern_is_found_from_samples(case, loss, sampled, seed, monkeypatch):
    for name in ("TRAINING", "SIGNED_TRAINING", "VALIDATION", "SIGNED_VALIDATION"):
        monkeypatch.setattr(samples, name, (0, sampled, sampled))
    tensor, columns = case()
    job = Job(tensor, Settings(rank=columns[0].shape[1], loss=loss, seed=seed), entry_s=1e-6, searchers=8)
    for truth, found in zip(columns, job.run().factors()[1:], strict=True):
        assert np.abs(cosines(truth, found)).max(axis=1).min() > 0.9


@pytest.mark.parametrize("seed", range(3))
def test_faint_patterns_that_the_heat_melts_together_are_still_found(seed, monkeypatch):
    monkeypatch.setattr(tournament, "HEAT", (0.8, 0.5))  # No trial is cooler than half of the first.
    random, shape = np.random.default_rng(seed), (40, 10, 4)
    truth = [random.gamma(2, 1, (size, 1)) * random.lognormal(0, 0.2, (size, 3)) for size in shape]
    counts = random.poisson(1e4 * np.einsum("ir,jr,kr->ijk", *truth))
    tensor = Partitioned(np.argwhere(counts), counts[counts > 0].astype(float), shape, (4, 1, 1))
    planted = [rows / rows.sum(axis=0) for rows in truth]
    best = Job(tensor, Settings(rank=3, method="sync"), planted, entry_s=1e-5, searchers=0).run().fit()
    assert Job(tensor, Settings(rank=3, seed=seed), entry_s=1e-5).run().fit() > 0.99 * best > 0.97


def test_rows_that_the_same_slices_use_are_tied_and_their_counts_are_kept():
    areas = np.eye(10).repeat(100, axis=0)
    tensor, _ = planted(one_each(8000, [1] * 10, 64), [areas / 100, *patterns((24,), 10, 1.0)])
    order = tensor.rows[1][0]
    margins = [tensor.margins[mode][tensor.rows[mode][0]] for mode in (1, 2)]
    rows = row_groups.alike_rows_tied(tensor.blocks[0], margins, np.random.default_rng(0))
    assert rows.sample.sizes[1] == len(rows.margins[0]) <= row_groups.GROUPS and rows.sample.sizes[2] == 24
    assert rows.sample.starts[-1] == len(rows.sample.values) < len(tensor.blocks[0].values)
    counts = [(areas[order] * margins[0][:, None]).astype(np.float32), margins[1][:, None]]
    np.testing.assert_allclose(rows.spread(rows.summed(counts))[0], counts[0], rtol=1e-4)


@pytest.mark.parametrize(("days", "gain"), [(3, 1.002), (7, 1.005)])
def test_a_search_beats_one_that_ties_no_rows_where_most_rows_are_quiet(monkeypatch, days, gain):
    week = Neighbourhoods(20_000, 3000, seed=3)
    draws = [week.draw(day, cohort) for day in range(days) for cohort in range(week.cohorts)]
    *coords, values = (np.concatenate([draw[name] for draw in draws]) for name in COLUMNS)
    tensor = Partitioned(np.column_stack(coords), values, (20_000, 3000, 24 * days, 9), (4, 1, 1, 1))

    def fit():
        return Job(tensor, Settings(rank=24), entry_s=1e-6, searchers=6).run().fit()

    tied = fit()
    monkeypatch.setattr(row_groups, "GROUPS", 3000)
    assert tied > gain * fit()
