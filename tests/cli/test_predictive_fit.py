"""The predictive fit tells patterns from noise, where the fit does not."""

import numpy as np
import pytest

from elastic_cp import fit
from tests.model.planted import events, planted
from tests.model.second_draw import draws, holds, true_fit

SHAPE = (1500, 40, 30)


def trips(seed=0):
    """One row a trip, with about eight for each card."""
    cells, counts = events(SHAPE, [3000] * 4, seed, spread=0.3)
    return np.random.default_rng(0).permutation(np.repeat(cells, counts.astype(int), axis=0))


def fitted(cluster, rows, rank, **options):
    return fit((rows, np.ones(len(rows))), rank, cluster=cluster, **options)


@pytest.mark.parametrize(
    ("loss", "grid"), [("poisson", None), ("poisson", (1, 2, 1)), ("negative-binomial", None)]
)
def test_shuffled_columns_have_a_fit_and_predict_nothing(cluster, loss, grid):
    real = fitted(cluster, trips(), 4, loss=loss, grid=grid)
    noise = fitted(cluster, np.random.default_rng(1).permuted(trips(), axis=0), 8, loss=loss, grid=grid)
    assert 0.5 * real.fit < real.predictive_interval[0] < real.predictive_interval[1] < real.fit
    assert noise.fit > 0.05 and np.mean(noise.predictive_interval) < 0.005


def test_it_is_what_the_smoothed_prediction_gains_on_trips_that_the_job_never_saw(cluster):
    seen, unseen = np.split(trips(), [10_000])
    result = fitted(cluster, seen, 4)
    cells = dict(zip(result.modes, unseen.T, strict=True))
    plain, smoothed = result.predict(cells), result.predict_smoothed(cells)
    null = np.prod(
        [np.bincount(a, minlength=n)[b] for a, b, n in zip(seen.T, unseen.T, SHAPE, strict=True)], 0
    )
    known = null > 0
    assert smoothed[known].min() > 0
    gain = np.log(smoothed[known] * len(seen) ** 2 / null[known]).sum() * len(seen) / len(unseen)
    summary = result.summary
    assert holds(result.predictive_interval, gain / (summary.null_loss - summary.saturated_loss))
    assert np.log(smoothed[known]).mean() > np.log(plain[known] + 1e-10).mean()


def test_the_smoothed_prediction_keeps_the_total(cluster):
    result = fitted(cluster, trips() % (20, 8, 6), 3)
    cells = dict(zip(result.modes, np.indices((20, 8, 6)).reshape(3, -1), strict=True))
    assert result.predict_smoothed(cells).sum() == pytest.approx(12_000, rel=1e-4)


def test_a_dense_signed_tensor_predicts_nearly_as_well_as_it_fits(cluster):
    _, data = planted("gaussian", (60, 24, 16), 3)
    real, noise = (
        fit((np.argwhere(data), values), 3, loss="gaussian", cluster=cluster)
        for values in (data.ravel(), np.random.default_rng(0).normal(size=data.size))
    )
    assert np.mean(real.predictive_interval) == pytest.approx(real.fit, abs=0.05)
    assert np.mean(noise.predictive_interval) < 0.02


@pytest.mark.parametrize(
    ("loss", "shape", "mean"),
    [
        ("poisson", (3000, 40, 30), 0.012),
        ("poisson", (300, 24, 20), 1.0),
        ("negative-binomial", (3000, 40, 30), 0.012),
        ("gaussian", (3000, 40, 30), 0.012),
        ("huber", (300, 24, 20), 1.0),
    ],
)
def test_it_is_what_the_model_gains_on_a_second_draw(cluster, loss, shape, mean):
    seen, unseen = draws(np.random.default_rng(2), loss, shape, mean)
    result = fit((np.argwhere(seen), seen[seen != 0]), 4, loss=loss, cluster=cluster)
    assert holds(result.predictive_interval, true_fit(result, loss, seen, unseen))


def test_the_zeros_of_a_dense_tensor_are_held_out_too(cluster):
    loss = "bernoulli-odds"
    seen, *unseen = draws(np.random.default_rng(2), loss, (300, 24, 20), 1.0, 4)
    result = fit((np.argwhere(seen), seen[seen != 0]), 8, loss=loss, cluster=cluster)
    assert holds(result.predictive_interval, true_fit(result, loss, seen, *unseen))


def test_a_rank_that_learns_the_stations_by_heart_predicts_worse_than_none(cluster):
    """With two trips for each number in the shared rows. One week is too few to tell to 0.02."""
    errors = []
    for seed in range(3):
        seen, unseen = draws(np.random.default_rng(seed), "poisson", (400, 70, 100), 0.002)
        result = fit((np.argwhere(seen), seen[seen != 0]), 16, cluster=cluster)
        assert result.fit > 0.2 and np.mean(result.predictive_interval) < 0
        errors.append(np.mean(result.predictive_interval) - true_fit(result, "poisson", seen, unseen))
    assert abs(np.mean(errors)) < 0.02


def test_a_giant_slice_does_not_skew_it(cluster):
    random = np.random.default_rng(0)
    seen, unseen = draws(random, "poisson", (3000, 40, 30), 0.02)
    giant = 600_000 * np.outer(*(random.dirichlet(np.full(size, 0.1)) for size in (40, 30)))
    seen[0], unseen[0] = random.poisson(giant), random.poisson(giant)
    result = fit((np.argwhere(seen), seen[seen != 0]), 5, cluster=cluster)
    assert holds(result.predictive_interval, true_fit(result, "poisson", seen, unseen))


@pytest.mark.parametrize("loss", ["poisson", "gaussian", "huber"])
def test_patterns_that_lie_on_a_few_labels_are_all_chosen(cluster, loss):
    random = np.random.default_rng(0)
    riders = random.integers(15_000, size=120_000)
    pattern = riders % 6
    labels = [random.dirichlet(np.full(size, 0.05), 6).cumsum(axis=1)[pattern] for size in (200, 100)]
    drawn = [(each < random.random((len(pattern), 1))).sum(axis=1) for each in labels]
    rows = np.column_stack([riders, *drawn])
    summary = fitted(cluster, rows, [3, 6, 12], loss=loss).summary
    assert max(summary.ranks, key=lambda each: sum(each.predictive_interval)).rank == 6
    assert summary.best_ranks == [6] if loss == "poisson" else 6 in summary.best_ranks
