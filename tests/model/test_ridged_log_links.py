"""Under a log link a ridge pulls every rate toward 1, so a sparse slice's rates rightly exceed its count."""

import math

import numpy as np
import pytest

from elastic_cp.model.exchange import Baseline, Score
from elastic_cp.model.losses import loss_named
from elastic_cp.model.problem import Settings
from elastic_cp.model.scoring.objective import is_clearly_short
from tests.model.inprocess import Job, Partitioned

SHAPE, RANK = (200, 60, 24), 4


@pytest.mark.parametrize(
    ("loss", "ridge", "grid", "value"),
    [
        ("poisson-log", 0.01, (1, 1, 1), 1),
        ("poisson-log", 1.0, (2, 1, 1), 1),
        ("poisson-log", 1.0, (1, 1, 1), 20),
        ("poisson-log", 0.1, (1, 2, 1), 1),
        ("bernoulli-logit", 0.1, (1, 1, 1), 1),
    ],
)
def test_a_sparse_fit_with_a_ridge_does_as_well_as_a_constant(loss, ridge, grid, value):
    random = np.random.default_rng(0)
    patterns = np.arange(2000) % SHAPE[0] % 3
    drawn = [np.arange(2000) % SHAPE[0]]
    drawn += [(patterns * size // 3 + random.geometric(8 / size, 2000)) % size for size in SHAPE[1:]]
    coords = np.unique(np.column_stack(drawn), axis=0)
    tensor = Partitioned(coords, np.full(len(coords), value), SHAPE, grid)
    job = Job(tensor, Settings(rank=RANK, loss=loss, ridge=ridge), searchers=0, entry_s=1e-6)
    factors = [each.astype(np.float64) for each in job.run(most_exchanges=60).factors()]

    x, cost = np.zeros(SHAPE), loss_named(loss).value
    x[tuple(coords.T)] = value
    penalty = ridge * np.prod([np.square(each).sum(axis=0) for each in factors], axis=0).sum()
    reached = cost(x, np.einsum("ir,jr,kr->ijk", *factors)).sum() + penalty
    levels = np.linspace(-10, 2, 1201)
    constant = cost(np.full_like(levels, x.mean()), levels) + ridge * levels**2 / RANK
    constant = math.prod(SHAPE) * constant.min()
    assert reached < 1.02 * constant


@pytest.mark.parametrize(("level", "short"), [(0.0, True), (-1.2, False), (-3.0, True)])
def test_a_rest_is_short_if_a_constant_does_better_with_its_penalty(level, short):
    """At a ridge of 1 and rank 8, exp(m) + m * m / 8 is least at about -1.2."""
    coords = np.arange(20)[:, None].repeat(3, axis=1)
    tensor = Partitioned(coords, np.ones(20), (20, 20, 20), (1, 1, 1))
    problem = tensor.problem(Settings(rank=8, loss="poisson-log", ridge=1.0))
    loss, baseline = 8000 * math.exp(level) - 20 * level, Baseline(20 + 20 * math.log(400), 20.0)
    assert is_clearly_short(problem, baseline, Score(loss), loss + 8000 * level**2 / 8) is short
