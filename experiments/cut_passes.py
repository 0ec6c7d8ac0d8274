"""What cutting the slowest passes short does to a fit. See journal/the-slowest-machines.md.

python experiments/cut_passes.py KIND SEED
"""

import sys
from types import SimpleNamespace

import audit
import numpy as np
from peer_scoring import Model

from elastic_cp.model.control import controller
from elastic_cp.model.problem import Settings
from elastic_cp.model.training import poisson
from elastic_cp.synthetic.lines import Lines
from elastic_cp.synthetic.neighbourhoods import Neighbourhoods
from elastic_cp.synthetic.standin import StandIn
from tests.model.inprocess import Job, Partitioned

BLOCKS, POLLS = 100, 16
SLOWDOWNS = dict(enumerate([4.0, 2.2, 1.7, 1.6, 1.5, 1.45, 1.4]))
"""Of the median pass, about as among 495 machines. Nine in ten took at most 1.3."""
KINDS = {"stand-in": StandIn, "neighbourhoods": Neighbourhoods, "lines": Lines}
controller.is_large = lambda _: True
poisson.PoissonReplica._chunk = lambda self, _: len(self._block.values) // POLLS + 1


class Hurried(Job):
    cut = 0

    def _train(self, index):
        replica, pass_s = self.replicas[index], self.entry_s * self.problem.totals.nnz / BLOCKS
        usual = {block: self.now + 1.3 * pass_s for block in range(BLOCKS) if block not in self.slowdowns}
        part = (self.controller.hurry_at(usual, self.now) - self.now) / pass_s / self.slowdowns.get(index, 1)
        polls, train = iter(range(1, 10**6)), type(replica).train
        replica.train = lambda plan, rows, _: train(replica, plan, rows, lambda: next(polls) >= part * POLLS)
        outcome = super()._train(index)
        self.cut += outcome[3].passes < 1
        return outcome


week = KINDS[sys.argv[1]](100_000, 200, int(sys.argv[2]))
draws = [week.draw(day, cohort) for day in range(7) for cohort in range(week.cohorts)]
*modes, values = (np.concatenate([draw[name] for draw in draws]) for name in draws[0])
coords = np.column_stack([np.unique(each, return_inverse=True)[1] for each in modes])
order = np.argsort(coords[:, 0], kind="stable")
coords, values, shape = coords[order], values[order].astype(float), tuple(coords.max(axis=0) + 1)
tensor, settings = Partitioned(coords, values, shape, (BLOCKS, 1, 1, 1)), Settings(rank=16)
found = Job(tensor, settings, searchers=1).found
margins = [own / values.sum() for own in tensor.margins]
drawn = SimpleNamespace(shape=shape, coords=coords, values=values, margins=lambda: margins)
for kind in (Job, Hurried):
    job = kind(tensor, settings, found, 1.3e-5 * len(values) / BLOCKS, 1e-5, SLOWDOWNS, searchers=0).run()
    factors = [rows.astype(float) for rows in job.factors()]
    sums = [rows.sum(axis=0) for rows in factors]
    gains = audit.audit(drawn, Model(np.prod(sums, axis=0), list(map(np.divide, factors, sums))))
    figures = job.verdict.name, round(job.exchanges, 1), round(job.now, 1), getattr(job, "cut", 0)
    print(
        *sys.argv[1:],
        kind.__name__,
        *figures,
        f"{job.fit():.6f}",
        *(f"{100 * g:.3f}%" for g in gains.values()),
    )
