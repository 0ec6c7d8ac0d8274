"""Compares four ways out of a poor Gaussian optimum, in plain alternating least squares on one block.

    PYTHONPATH=. python experiments/gaussian_reseeding.py TENSOR.npz [SEED]

Every third slice is used. Each way gets 32 sweeps. journal/gaussian-reseeding.md has the results.
"""

import sys

import numpy as np

from elastic_cp.model.solvers.cells import Cells
from tests.model.inprocess import Partitioned

RANK = 32


def gram(first, second, skip=None):
    pairs = [pair for mode, pair in enumerate(zip(first, second, strict=True)) if mode != skip]
    return np.prod([left.T.astype(np.float64) @ right for left, right in pairs], axis=0)


def joined(first, second):
    return [np.hstack(pair) for pair in zip(first, second, strict=True)]


class Fitter:
    def __init__(self, path, seed):
        data = np.load(path)
        kept = data["coords"][:, 0] % 3 == 0
        coords = data["coords"][kept]
        coords[:, 0] //= 3
        tensor = Partitioned(coords, data["vals"][kept], coords.max(axis=0) + 1, [1] * coords.shape[1])
        (block,) = tensor.blocks
        self.cells, self.x = Cells.of_slices(block, 0, block.sizes[0]), block.values.astype(np.float32)
        self.sizes = [np.sqrt(margin / margin.mean())[:, None] for margin in tensor.block_margins(0)]
        self.random = np.random.default_rng(seed)

    def drawn(self, rank):
        others = [size * (self.random.random((len(size), rank)) - 0.4) for size in self.sizes[1:]]
        return [rows.astype(np.float32) for rows in (np.zeros((len(self.sizes[0]), rank)), *others)]

    def swept(self, factors, sweeps, explained=None):
        """Fits the tensor, less the model `explained`."""
        factors = list(factors)
        for mode in list(range(len(factors))) * sweeps:
            if mode == 0:
                target = self.cells.sum_into_slices(self.x, factors[1:])
            else:
                target = self.cells.sum_into_others(self.x, factors[0], factors[1:])[mode - 1]
            if explained:
                target = target - explained[mode] @ gram(explained, factors, mode)
            hessian = gram(factors, factors, mode)
            hessian += np.diag(1e-6 * np.diag(hessian) + 1e-20)
            factors[mode] = np.linalg.solve(hessian, target.T).T.astype(np.float32, order="C")
        return factors

    def overlaps(self, factors):
        return (self.cells.sum_into_slices(self.x, factors[1:]) * factors[0]).sum(axis=0, dtype=np.float64)

    def fit(self, factors):
        return (2 * self.overlaps(factors).sum() - gram(factors, factors).sum()) / float(self.x @ self.x)

    def pruned(self, factors, rank):
        grams, overlaps = gram(factors, factors), self.overlaps(factors)
        kept = list(range(len(overlaps)))
        while len(kept) > rank:
            inverse = np.linalg.inv(grams[np.ix_(kept, kept)])
            kept.pop(int(np.argmin((inverse @ overlaps[kept]) ** 2 / np.diag(inverse))))
        return [rows[:, kept] for rows in factors]

    def redraw(self, factors, count):
        return self.swept(joined(self.pruned(factors, RANK - count), self.drawn(count)), 4)

    def cross(self, factors, explained):
        second = self.swept(self.drawn(RANK), 5, explained)
        return self.swept(self.pruned(joined(factors, second), RANK), 3)


def main(path, seed="0"):
    fitter = Fitter(path, int(seed))
    start = fitter.swept(fitter.drawn(RANK), 10)
    ways = {
        "none": (1, lambda best: fitter.swept(best, 30)),
        "redraw one": (8, lambda best: fitter.redraw(best, 1)),
        "redraw four": (8, lambda best: fitter.redraw(best, 4)),
        "fit the residual, prune": (4, lambda best: fitter.cross(best, best)),
        "second start, prune": (4, lambda best: fitter.cross(best, None)),
    }
    for name, (trials, trial) in ways.items():
        best = start
        for _ in range(trials):
            best = max(best, trial(best), key=fitter.fit)
        print(f"{name}: {fitter.fit(best):.4f}")


if __name__ == "__main__":
    main(*sys.argv[1:])
