import numpy as np

from elastic_cp.model.problem import Settings
from tests.model.inprocess import Job
from tests.model.planted import full, partitioned


def test_values_below_one_beside_a_hub_are_not_flattened():
    random = np.random.default_rng(0)
    means = 1500 * full([random.dirichlet([0.3] * size, 3).T for size in (100, 40, 12)])
    means[:, 0] = 300
    tensor = partitioned(random.poisson(means) / 100, (1, 1, 1))
    held, bare = (
        Job(tensor, Settings(rank=5, loss="poisson-log", ridge=ridge), entry_s=1e-5, searchers=1)
        .run(60)
        .fit()
        for ridge in (0, 1e-30)
    )
    assert held > 0.95 * bare > 0.3
