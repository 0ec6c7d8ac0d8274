"""python -m experiments.bounded_slices: `huber` with each slice scaled to at most ten times the usual size.

See journal/bugs/a-lone-slice-of-outliers-takes-components.md.
"""

import numpy as np

from benchmarks import suite
from elastic_cp.model.problem import Settings
from tests.model.planted import fitted, full
from tests.model.test_huber_sizes import readings

if __name__ == "__main__":
    for seed in range(1, 4):
        means, data = readings(random := np.random.default_rng(seed))
        data[700] = 1e4 * random.choice([-1, 1], data.shape[1:]) * random.uniform(0.5, 1.5, data.shape[1:])
        sizes = np.abs(data).mean(axis=(1, 2))
        for most in (np.inf, 10):
            scales = np.maximum(sizes / (most * np.median(sizes)), 1)[:, None]
            factors = fitted(
                data / scales[:, None], (2, 1, 1), most_exchanges=100, loss="huber", rank=4
            ).factors()
            factors[0] = factors[0] * scales
            drawn = suite.Drawn(np.argwhere(data), data.ravel(), factors)
            drawn.loss_name = "huber"
            model = suite._model(factors, Settings(rank=4, loss="huber"))
            null, own, further = map(
                np.sum, (suite._slice_losses(drawn, None), *suite._before_and_after(drawn, model))
            )
            error, gain = np.median(np.abs(full(factors) - means)), (own - further) / (null - own)
            print(
                f"seed {seed}, bound {most}: error {error:.3f}, fit {1 - own / null:.3f}, audit {gain:.1%}",
                flush=True,
            )
