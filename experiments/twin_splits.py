"""Ranks splits by trying them all at once at twice the rank. It gained too little over the entropy rule.

Takes the arguments of benchmarks/exchange_rules.py: python -m experiments.twin_splits TENSOR.npz ...
"""

import numpy as np

from benchmarks import exchange_rules
from elastic_cp.model import poisson, reseed
from elastic_cp.model.kernel import Kernel, column_sums

PASSES = 2
survey_by_entropy = poisson.PoissonReplica._survey


def survey_by_twins(replica: poisson.PoissonReplica, start: poisson.Start) -> tuple[tuple, tuple]:
    """A split is worth what it would cost to merge its halves again, after some training."""
    block, rank, random = replica._block, len(start.mass), np.random.default_rng(0)
    cuts = [random.uniform(0.15, 0.85, rows.shape) for rows in start.shared]
    twins = [np.hstack([rows * cut, rows * (1 - cut)]) for rows, cut in zip(start.shared, cuts, strict=True)]
    own = np.ones((len(start.own), 2 * rank), np.float32)
    kernel = Kernel(block, 2 * rank)
    kernel.set_slices(own, np.ones(2 * rank), own)
    kernel.set_inner(poisson.FRESH_INNER)
    kernel.start(twins, [np.tile(start.mass, 2)] * len(twins))
    kernel.set_steps(batch=len(block.values) // 50, memory=0.1, span=0.5, pull=0.0, anchor=1.0)
    kernel.advance(PASSES * len(block.values))
    counts = [own, *kernel.finish()[0]]
    columns = [(rows / column_sums(rows)).astype(np.float32) for rows in counts]
    gains = reseed.merge_costs(columns, column_sums(own), np.arange(rank), np.arange(rank) + rank)
    return survey_by_entropy(replica, start)[0], tuple(np.argsort(-gains).tolist())


if __name__ == "__main__":
    poisson.PoissonReplica._survey = survey_by_twins
    exchange_rules.main()
