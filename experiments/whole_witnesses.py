"""python -m experiments.whole_witnesses: `stability` from whole fits with other seeds, in place of lineages.

The truth is the likeness in eight further seeds. See journal/bugs/stability-passes-components-that-vary.md.
"""

import numpy as np

from benchmarks import suite
from elastic_cp.model.problem import Settings
from elastic_cp.model.search.stability import matched, stability
from tests.model.inprocess import Job, Partitioned

if __name__ == "__main__":
    drawn = suite.riders(np.random.default_rng(0), 2000, (100, 48), 80, 8)
    tensor = Partitioned(drawn.coords, drawn.values, drawn.shape, (1, 1, 1))
    models = [
        Job(tensor, Settings(rank=16, seed=seed), entry_s=1e-5).run().factors()[1:] for seed in range(18)
    ]
    alike = np.array(
        [
            [matched(model, other)[1] for other in models[n + 1 :] + models[:n]]
            for n, model in enumerate(models)
        ]
    )
    truth = alike[:, 9:].mean(axis=1)
    for count in (3, 6, 9):
        passes = np.array([stability(each[:count]) for each in alike]) >= 0.8
        varying, stable = passes[truth < 0.7], passes[truth >= 0.9]
        print(f"{count}: {varying.sum()} of {len(varying)} varying, {stable.sum()} of {len(stable)} stable")
