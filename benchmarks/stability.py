"""python benchmarks/stability.py INPUT MODES RANK NODES SEED...: holds `stability` against whole fits.

The truth for a component is its mean likeness with its matches in the other seeds' results. The first mode
must be the long one.
"""

import sys

import numpy as np
import pyarrow.compute as pc

import elastic_cp
from elastic_cp.model.search.stability import matched


def main(data: str, modes: str, rank: str, nodes: str, *seeds: str) -> None:
    results = [
        elastic_cp.fit(data, int(rank), modes=modes.split(","), nodes=int(nodes), seed=int(seed))
        for seed in seeds
    ]
    models = [
        [result.matrix(mode)[pc.sort_indices(result.labels(mode)).to_numpy()] for mode in result.modes[1:]]
        for result in results
    ]
    truth = np.array(
        [np.mean([matched(own, other)[1] for other in models if other is not own], axis=0) for own in models]
    )
    figures = np.array([result.summary.stability for result in results])
    print("fits", *(f"{result.fit:.4f}" for result in results))
    print(f"reported {figures.mean():.2f}, true {truth.mean():.2f}, off by {abs(figures - truth).mean():.2f}")
    print(f"below 0.8: {(figures[truth >= 0.9] < 0.8).sum()} of the {(truth >= 0.9).sum()} truly above 0.9")
    print(f"0.8 or more: {(figures[truth < 0.7] >= 0.8).sum()} of the {(truth < 0.7).sum()} truly below 0.7")


if __name__ == "__main__":
    main(*sys.argv[1:])
