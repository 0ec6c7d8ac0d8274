"""Slices that are solved by themselves get the rows that the fit gave them."""

import numpy as np
from numpy.linalg import norm

from elastic_cp.model.problem import Settings
from elastic_cp.model.training import lone_slices
from tests.model.inprocess import Job, Partitioned
from tests.model.planted import full


def trips_of(riders, stations, hours, rate):
    random, kinds = np.random.default_rng(0), np.arange(riders) % 3
    homes = np.where(3 * np.arange(stations) // stations == np.arange(3)[:, None], 1.0, 0.1)
    return random.poisson(rate * homes[kinds, :, None] * random.uniform(0.2, 2, (3, hours))[kinds, None])


def entries(counts):
    return np.argwhere(counts), counts[counts > 0].astype(float)


def fitted(counts, rank):
    """As in a job, the longest mode is the slice mode. As in a result, the first mode has the weights."""
    settings, longest = Settings(rank=rank, loss="poisson-log"), np.argmax(counts.shape)
    turned = counts.swapaxes(0, longest)
    factors = (
        Job(Partitioned(*entries(turned), turned.shape, (1, 1, 1)), settings, searchers=1).run().factors()
    )
    factors[0], factors[longest] = factors[longest], factors[0]
    rows = factors[0] * norm(factors[1], axis=0) * norm(factors[2], axis=0)
    others = [each / norm(each, axis=0) for each in factors[1:]]
    return rows, others, transform_by(settings, counts, [rows, *others], longest)


def transform_by(settings, counts, factors, slice_mode):
    alone = lone_slices.LoneSlices(settings, *entries(counts), factors, slice_mode)
    return lambda some: alone.rows(len(some), *entries(some))


def test_under_half_of_a_sparse_slices_cells_stand_for_all(monkeypatch):
    """This fit is cut off before it rests, so a single row of it may be far from its optimum."""
    rows, others, on_all_cells = fitted(trips := trips_of(120, 120, 80, 0.0025), 3)
    exact = on_all_cells(trips)
    monkeypatch.setattr(lone_slices, "MOST_NUMBERS", 3 * 4000)
    transform = transform_by(Settings(rank=3, loss="poisson-log"), trips, [rows, *others], 0)
    together = transform(trips)
    np.testing.assert_allclose(transform(trips[:1]), together[:1], rtol=1e-4)
    assert norm(together - exact) < 0.015 * norm(exact)
    but_the_worst = np.argsort(norm(together - rows, axis=1))[:-1]
    assert norm((together - rows)[but_the_worst]) < 0.02 * norm(rows[but_the_worst])
    assert np.exp(full([transform(0 * trips[:1]), *others])).sum() < 1


def test_where_the_samples_are_not_the_longest_mode():
    random, kinds = np.random.default_rng(0), np.arange(20) % 3
    stations, hours = random.dirichlet([0.05] * 800, 3), random.dirichlet([1] * 6, 3)
    rows, _, transform = fitted(
        trips := random.poisson(60 * stations[kinds, :, None] * hours[kinds, None]), 4
    )
    assert norm(transform(trips) - rows) < 0.02 * norm(rows)


def test_an_empty_one_of_those_holds_less_than_an_event():
    _, others, transform = fitted(trips := trips_of(24, 210, 120, 0.25), 3)
    assert np.exp(full([transform(0 * trips[:1]), *others])).sum() < 1


def test_an_empty_one_of_a_wide_matrix_holds_few_more_than_the_least_that_any_row_does():
    """No mix of these components is constant, so none lowers all rates. The total is convex in the row."""
    random, settings = np.random.default_rng(1), Settings(rank=4, loss="poisson-log")
    sizes = 200 * random.lognormal(0, 0.7, (20, 1))
    counts = random.poisson(sizes * random.dirichlet([0.5] * 300, 3)[np.arange(20) % 3])
    job = Job(Partitioned(*entries(counts.T), counts.T.shape, (1, 1)), settings, searchers=1)
    columns, rows = job.run().factors()
    factors = [rows * norm(columns, axis=0), columns / norm(columns, axis=0)]
    empty = lone_slices.LoneSlices(settings, *entries(counts), factors, 1).rows(1, *entries(0 * counts[:1]))
    patterns, best = factors[1].astype(float), empty[0].astype(float)
    for _ in range(200):
        rates = np.exp(patterns @ best)
        best -= np.linalg.solve(patterns.T * rates @ patterns, rates @ patterns) / 2
    least, found = np.exp(patterns @ best).sum(), np.exp(empty @ patterns.T).sum()
    assert norm(np.exp(patterns @ best) @ patterns) < 1e-6
    assert 1 < least <= found < min(2.5 * least, 0.1 * counts.sum(axis=1).mean())
