"""The predictive fit tells patterns from noise, where the fit does not."""

import numpy as np
import pytest

from elastic_cp import fit
from tests.model.planted import events, planted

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
    assert 0.5 * real.fit < real.predictive_fit < real.fit
    assert noise.fit > 0.05 and noise.predictive_fit < 0.005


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
    assert result.predictive_fit == pytest.approx(
        gain / (summary.null_loss - summary.saturated_loss), abs=0.02
    )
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
    assert real.predictive_fit == pytest.approx(real.fit, abs=0.05) and noise.predictive_fit < 0.02
