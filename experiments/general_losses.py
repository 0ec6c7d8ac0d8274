"""Fits a tensor in one process with one of the general replica's choices turned off.

    PYTHONPATH=. python experiments/general_losses.py TENSOR.npz LOSS GRID VARIANT [SEED]

journal/every-loss.md, general-losses.md and log-links.md have the results.
"""

import sys

import numpy as np

from elastic_cp.model.problem import Settings
from elastic_cp.model.search import samples
from elastic_cp.model.solvers import log_link, multiplicative, robust
from elastic_cp.model.training import consensus
from elastic_cp.model.training import general as general_replica
from tests.model.inprocess import Job, Partitioned


def without_momentum():
    general_replica.Momentum.ahead_of = lambda self, center, part, ways: list(center)


def without_slice_momentum():
    multiplicative.MultiplicativeSteps.fine_step = robust.SparseHuberSteps.fine_step = 0.0


def with_nonzeros_in_the_sample():
    begin = multiplicative.MultiplicativeSteps.begin

    def begin_unstratified(self, others):
        begin(self, others)
        self._absent_only = False

    multiplicative.MultiplicativeSteps.begin = begin_unstratified


VARIANTS = {
    "default": lambda: None,
    "no-momentum": without_momentum,
    "no-slice-momentum": without_slice_momentum,
    "no-search": lambda: setattr(samples, "is_searched", lambda problem: False),
    "no-tilts": lambda: setattr(consensus.Consensus, "propose", lambda *_: None),
    "no-jolt-guard": lambda: delattr(log_link.LogLinkSteps, "extrapolate_slices"),
    "small-fine-batches": lambda: setattr(general_replica, "FINE_ENTRIES_PER_ROW", 0),
    "nonzeros-in-sample": with_nonzeros_in_the_sample,
}


def main(path, loss, grid, variant, seed="0"):
    VARIANTS[variant]()
    data = np.load(path)
    tensor = Partitioned(data["coords"], data["vals"], data["shape"], [int(n) for n in grid.split("x")])
    job = Job(tensor, Settings(rank=32, loss=loss, seed=int(seed)), exchange_s=0.002).run(100)
    print(f"{variant}: fit {job.fit():.4f}, {job.verdict.name.lower()} after {job.exchanges:.0f} exchanges")


if __name__ == "__main__":
    main(*sys.argv[1:])
