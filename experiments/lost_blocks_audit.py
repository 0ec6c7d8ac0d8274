"""Audits fits in which a block is always away. See journal/bugs/a-fit-has-no-end-under-frequent-kills.md.

PYTHONPATH=.:benchmarks python experiments/lost_blocks_audit.py KIND SEED
"""

import sys
from types import SimpleNamespace

import audit
import numpy as np
from peer_scoring import Model

from elastic_cp.model.control.controller import Stage
from elastic_cp.model.exchange import Verdict
from elastic_cp.model.problem import Settings
from elastic_cp.synthetic.lines import Lines
from elastic_cp.synthetic.neighbourhoods import Neighbourhoods
from elastic_cp.synthetic.standin import StandIn
from tests.model.inprocess import Job, Partitioned
from tests.model.test_lost_blocks import go_on

BLOCKS, AWAY_PASSES = 8, 3.5
KINDS = {"stand-in": StandIn, "neighbourhoods": Neighbourhoods, "lines": Lines}


class Struck(Job):
    def _train(self, index):
        outcome = super()._train(index)
        self.slowdowns.pop(index, None)
        return outcome

    def run_losing_one(self, every):
        counts, steps = {}, 0
        while self.verdict is Verdict.CONTINUE:
            self.step()
            steps += 1
            counts |= {block: self.replicas[block].counts for block in self._idle}
            is_due = every and steps % every == 1 and self.controller.stage is Stage.TRAIN
            if is_due and self.controller.takes_late_blocks:
                go_on(self, [lost := steps // every % BLOCKS], counts)
                self.slowdowns[lost] = AWAY_PASSES
        return self


week = KINDS[sys.argv[1]](40_000, 200, int(sys.argv[2]))
draws = [week.draw(day, cohort) for day in range(7) for cohort in range(week.cohorts)]
*modes, values = (np.concatenate([draw[name] for draw in draws]) for name in draws[0])
coords = np.column_stack([np.unique(each, return_inverse=True)[1] for each in modes])
order = np.argsort(coords[:, 0], kind="stable")
coords, values, shape = coords[order], values[order].astype(float), tuple(coords.max(axis=0) + 1)
tensor, settings = Partitioned(coords, values, shape, (BLOCKS, 1, 1, 1)), Settings(rank=16)
found = Job(tensor, settings, searchers=1).found
margins = [own / values.sum() for own in tensor.margins]
drawn = SimpleNamespace(shape=shape, coords=coords, values=values, margins=lambda: margins)
for every in (0, 3, 4):
    job = Struck(tensor, settings, found, 0.3, BLOCKS / len(values), searchers=0).run_losing_one(every)
    factors = [rows.astype(float) for rows in job.factors()]
    sums = [rows.sum(axis=0) for rows in factors]
    gains = audit.audit(drawn, Model(np.prod(sums, axis=0), list(map(np.divide, factors, sums))))
    figures = job.verdict.name, round(job.exchanges, 1), round(job.now, 1), f"{job.fit():.6f}"
    print(*sys.argv[1:], every, *figures, *(f"{100 * gain:.2f}%" for gain in gains.values()), flush=True)
