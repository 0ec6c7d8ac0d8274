"""The predictive interval holds the gain on fresh draws."""

import numpy as np
import pytest

from elastic_cp import Result, fit
from elastic_cp.model.prediction.interval import likeliest
from tests.cli.running import run
from tests.cli.travellers import text_of
from tests.model.planted import full
from tests.model.second_draw import draws, holds, true_fit
from tests.model.test_magnitudes import ill_conditioned_table


def fitted(cluster, seen, rank, **options):
    return fit((np.argwhere(seen), seen[seen != 0]), rank, cluster=cluster, **options)


@pytest.mark.parametrize("loss", ["bernoulli-odds", "gaussian"])
def test_a_small_dense_table_at_twice_its_rank_has_a_wide_interval(cluster, loss):
    """The noise of its 2,400 cells alone is over 0.02."""
    seen, *unseen = draws(np.random.default_rng(22), loss, (30, 10, 8), 1.0, 40)
    low, high = (result := fitted(cluster, seen, 8, loss=loss)).predictive_interval
    assert high - low > 0.04 and low <= max(true_fit(result, loss, seen, *unseen), -1) <= high


def test_ranks_that_cannot_be_told_apart_are_said_to_be_and_the_likelier_is_kept(cluster, tmp_path):
    seen, _ = draws(np.random.default_rng(22), "gaussian", (30, 10, 8), 1.0)
    path, out = tmp_path / "table.tns", tmp_path / "out"
    np.savetxt(path, np.column_stack([np.argwhere(seen) + 1, seen.ravel()]), "%d %d %d %.6f")
    options = ("--loss", "gaussian", "--rank", "3,4", "--cluster", cluster.config.path)
    assert "cannot tell which of ranks 3 and 4" in run("fit", path, "--out", out, *options).stdout
    assert Result(out).summary.best_ranks == [3, 4]
    kept = likeliest({each.rank: each.predictive_interval for each in Result(out).summary.ranks})
    assert all(words in text_of(Result(out)) for words in (f"Rank {kept}, shown here", "Cannot tell which"))


def test_a_rank_that_fits_noise_is_not_kept(cluster):
    seen, _ = draws(np.random.default_rng(22), "gaussian", (30, 10, 8), 1.0)
    assert fitted(cluster, seen, [3, 24], loss="gaussian").rank == 3


def test_odds_that_run_away_spoil_neither_the_prediction_nor_its_figure(cluster):
    """Some cells are always 1, so a spare component can raise their odds without bound."""
    loss = "bernoulli-odds"
    seen, *unseen = draws(np.random.default_rng(22), loss, (300, 24, 20), 1.0, 4)
    seen[:40, :3, :3] = 1
    for each in unseen:
        each[:40, :3, :3] = 1
    result = fitted(cluster, seen, 8, loss=loss)
    truth = true_fit(result, loss, seen, *unseen)
    assert truth > result.fit - 0.08 and holds(result.predictive_interval, truth)


@pytest.mark.parametrize(("mean", "contrast"), [(1e7, 0.05), (3e4, 0.1)])
def test_a_faint_table_has_its_figure_and_its_rank(cluster, mean, contrast):
    random = np.random.default_rng(0)
    means = ill_conditioned_table(random, mean, contrast, (60, 30, 20))
    seen, *unseen = (random.poisson(means).astype(float) for _ in range(4))
    result = fitted(cluster, seen, [1, 3])
    assert result.rank == 3
    assert holds(result.predictive_interval, true_fit(result, "poisson", seen, *unseen))


@pytest.mark.parametrize("rank", [1, 2])
def test_too_low_a_rank_is_not_blamed_for_the_patterns_that_it_lacks(cluster, rank):
    """The last mode is as long as the mean gap between held cells. At rank 1 the model is the null model."""
    seen, *unseen = draws(np.random.default_rng(25), "poisson", (300, 24, 20), 1.0, 4)
    result = fitted(cluster, seen, rank)
    assert holds(result.predictive_interval, true_fit(result, "poisson", seen, *unseen))


@pytest.mark.parametrize(("loss", "slices"), [("gaussian", 600), ("gaussian", 30), ("beta", 30)])
def test_full_boxes_in_a_sparse_tensor_predict_as_well_as_they_should(cluster, loss, slices):
    random = np.random.default_rng(0)
    means = 300 * full([np.eye(8).repeat(side, axis=0) for side in (slices, 4, 4)])
    seen, *unseen = (random.poisson(means).astype(float) for _ in range(3))
    result = fitted(cluster, seen, 8, loss=loss)
    assert holds(result.predictive_interval, true_fit(result, loss, seen, *unseen))


@pytest.mark.parametrize(("chance", "boxes"), [(0.995, 8), (0.9, 8), (0.9, 6)])
def test_near_certain_boxes_predict_well_and_have_no_wrong_figure(cluster, chance, boxes):
    """The absent cells of eight boxes are sampled, and those of six are summed."""
    random, loss = np.random.default_rng(0), "bernoulli-odds"
    chances = chance * full([np.eye(boxes).repeat(side, axis=0) for side in (10, 5, 5)])
    seen, *unseen = (1.0 * (random.random(chances.shape) < chances) for _ in range(4))
    result = fitted(cluster, seen, boxes, loss=loss)
    truth = true_fit(result, loss, seen, *unseen)
    assert truth > result.fit - 0.05
    assert result.predictive_interval[0] <= truth <= result.predictive_interval[1]


@pytest.mark.parametrize(("seed", "grid"), [(1, None), (2, (1, 2, 1))])
def test_a_rank_that_fits_outliers_is_not_kept(cluster, seed, grid):
    random, shape = np.random.default_rng(seed), (30, 10, 8)
    means = 3 * full([random.gamma(1, 1, (size, 3)) + 0.05 for size in shape])
    seen = random.poisson(means * random.gamma(3, 1 / 3, shape)).astype(float)
    assert fitted(cluster, seen, [3, 16], loss="gaussian", grid=grid).rank == 3
