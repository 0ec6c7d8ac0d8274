"""Compares a worker that rests during its exchange with one that steps on from the center that it has.

    python experiments/hidden_exchange.py DATA [--blocks 8] [--rank 32]

DATA holds Parquet files with integer columns, the long mode first and the count last. A worker that steps on
has done part of its next pass, or all of it, before the new center arrives. So that part is taken from the
older center here. Both start from the same model, and take whole EM passes with the product's momentum.
Prints the shortfall after each exchange. journal/training.md has the figures. Runs on commit 56597c8.
"""

import argparse
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pyarrow.parquet as pq

from elastic_cp.model.block import Block, run_of_slices
from elastic_cp.model.kernel import Inner, Kernel, column_sums
from elastic_cp.model.problem import Problem, Settings, Totals
from elastic_cp.model.search.searcher import make_searcher
from elastic_cp.model.search.tournament import Trial
from elastic_cp.model.training.block_loss import poisson_null_losses
from elastic_cp.model.training.momentum import extrapolate_positive

EXCHANGES, REFERENCE_EXCHANGES, PARTS = 24, 60, 4


def read(path):
    own, *others, values = (column.to_numpy() for column in pq.read_table(path).columns)
    own = np.random.default_rng(0).permutation(own.max() + 1)[own]
    own = np.unique(own, return_inverse=True)[1]
    order = np.argsort(own, kind="stable")
    indices = np.stack([each[order].astype(np.uint16) for each in others], axis=1)
    sizes = (int(own.max()) + 1, *(indices.max(axis=0) + 1).tolist())
    starts = np.concatenate([[0], np.cumsum(np.bincount(own))])
    return Block(sizes, 0, starts, indices, values[order].astype(np.uint16))


def counts_and_loss(block, own, shared):
    kernel, rank = Kernel(block, own.shape[1]), own.shape[1]
    kernel.set_slices(own, np.ones(rank), own)
    kernel.set_inner(Inner(8, 0.02, 0.1))
    kernel.start(shared, [1 / column_sums(rows) for rows in shared])
    kernel.set_steps(batch=len(block.values), memory=1.0)
    loss = kernel.progress_estimate(len(own)).sum()
    kernel.advance(len(block.values))
    return kernel.finish().counts, loss


def losses(pool, parts, first, hidden_parts, momentum, exchanges):
    """Of each center. The first `hidden_parts` of a block's `PARTS` are visited before it arrives."""
    owns = [np.ones((part.sizes[0], first[0].shape[1]), np.float32) for part in parts]
    centers, starts, found = [first], [first], []
    for exchange in range(exchanges):
        seen = [starts[-2:][0] if n % PARTS < hidden_parts else starts[-1] for n in range(len(parts))]
        counts = [each for each, _ in pool.map(counts_and_loss, parts, owns, seen)]
        centers.append([total / total.sum(axis=0) for total in map(sum, zip(*counts, strict=True))])
        pairs = zip(centers[-1], centers[-2], strict=True)
        starts.append([extrapolate_positive(*pair, momentum * (exchange > 0)) for pair in pairs])
        estimated = pool.map(counts_and_loss, parts, [own.copy() for own in owns], [centers[-1]] * len(parts))
        found.append(sum(loss for _, loss in estimated))
    return np.array(found)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("data")
    parser.add_argument("--blocks", type=int, default=8)
    parser.add_argument("--rank", type=int, default=32)
    args = parser.parse_args()
    whole, count = read(args.data), args.blocks * PARTS
    slices, total = whole.sizes[0], float(whole.values.sum(dtype=np.float64))
    parts = [run_of_slices(whole, n * slices // count, (n + 1) * slices // count) for n in range(count)]
    margins = [np.bincount(column, whole.values) for column in whole.indices.T]
    totals = Totals(len(whole.values), total, total, 0.0, 0.0)
    grid = (1,) * len(whole.sizes)
    problem = Problem(
        settings=Settings(rank=args.rank), shape=whole.sizes, grid=grid, slice_mode=0, totals=totals
    )
    sample = run_of_slices(whole, 0, min(slices, 80_000))
    _, first = make_searcher(problem, whole, sample, margins).run(Trial(0, None, 0.33), None, lambda: False)
    own = np.add.reduceat(whole.values, whole.starts[:-1], dtype=np.float64)
    null = poisson_null_losses(whole, [own, *margins], slices, total, 1.0).sum()
    with ThreadPoolExecutor(args.blocks) as pool:
        best = losses(pool, parts, first, 0, 0.75, REFERENCE_EXCHANGES).min()
        for hidden, momentum in ((0, 0.75), (0, 0.0), (2, 0.75), (2, 0.5), (4, 0.75), (4, 0.5), (4, 0.0)):
            short = 100 * (losses(pool, parts, first, hidden, momentum, EXCHANGES) - best) / (null - best)
            print(f"{hidden / PARTS:.0%} hidden, momentum {momentum}:", short[1::2].round(2), flush=True)


if __name__ == "__main__":
    main()
