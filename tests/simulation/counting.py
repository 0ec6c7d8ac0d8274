"""A model whose center counts exchanges, so that its numbers show what was applied to them.

Column 0 of a row is its label's mark, and never changes. Column 1 + b starts at 1 and belongs to block b.
Each exchange draws a serial that no other has, and proposes to add the difference between that and the value
that it read. So the column holds the serial of b's last exchange exactly when each of b's exchanges was
added once. As in the real model, an exchange may leave the private rows alone, and a later one catches up.
Where blocks may hold only some rows of a mode, an exchange counts only in those that its entries touch.
At a rank above RANK, the further columns stay at 1.

The settings steer it: `seed` tells jobs apart, `period` is the exchanges that each block must make, `batch`
is the milliseconds of a period, `pull` is how often the fit diverges, and `sync` puts a barrier everywhere.
Under `average`, shared rows are proposed whole, and the center is made of the blocks' standing proposals.
The objective falls with each exchange, unless `ridge` is the rate at which it rises, or is ERRATIC.
"""

import math

import msgspec
import numpy as np

from elastic_cp.model.control.controller import Course, Running
from elastic_cp.model.control.lateness import Lateness
from elastic_cp.model.control.stationarity import History
from elastic_cp.model.exchange import (
    Baseline,
    Decision,
    Plan,
    ProgressEstimate,
    Proposal,
    Report,
    Rule,
    Score,
    Verdict,
)
from elastic_cp.model.paging.paged import is_paged, paged
from elastic_cp.model.prediction.estimate import Estimate
from elastic_cp.model.prediction.interval import HeldOut
from elastic_cp.model.training.momentum import Momentum
from elastic_cp.model.training.touched_rows import has_rest, thinned_modes
from elastic_cp.protocol.core.numerics import Numerics

MOST_BLOCKS = 8
RANK = 1 + MOST_BLOCKS
FIRST_SERIAL = 1
NULL_LOSS = 2.0**50
GATHER_S = 0.02
BARRIER_EVERY = 5
CUTS = False
"""Whether late blocks are told to cut every other period short."""
ERRATIC = -1.0
NO_HISTORY = History(ProgressEstimate(0.0, 0.0), [], 0, 0, *[0.0] * 5)


def marks(hashes):
    return (hashes % np.uint64(2**20) + np.uint64(1)).astype(np.float32)


def loss(cell_rows, values):
    """Exact, and changed by any change to a row or an entry. `cell_rows`: by mode, each entry's row."""
    terms = math.prod(rows.astype(np.int64) % 251 + 1 for rows in cell_rows)
    return float(terms.sum(axis=1) @ values.astype(np.int64))


def numerics(witness, spend):
    """`witness` is shown all that workers read, and hands out serials. `spend` lets time pass."""
    return Numerics(
        make_replica=lambda problem, index, block, margins: Replica(
            problem, index, block, margins, witness, spend
        ),
        baseline=lambda problem, *_: Baseline(NULL_LOSS / problem.blocks, 0.0),
        initial_rows=initial_rows,
        merge=merge,
        combine=combine,
        refit_private=lambda problem, replica, factors, stopped: replica.refit(factors),
        make_controller=Controller,
        make_searcher=lambda *arguments: Searcher(*arguments, spend),
        objective=objective,
        held_out=held_out,
        gain_afresh=gain_afresh,
        check_final=lambda *_: None,
        require_no_deficit=lambda *_: None,  # A block has no counts here until its first exchange.
    )


def held_out(problem, *_):
    seed, rank = problem.settings.seed, problem.settings.rank
    return HeldOut((Estimate(predictive_fit(seed, rank), 0.0, doubt=predictive_error(rank)),))


def gain_afresh(problem, *_):
    return held_out(problem)


def predictive_error(rank):
    return 0.0


def predictive_fit(seed, rank):
    """The first job's second rank predicts best, the second job's first, and the third job's last."""
    return (1 + (seed + rank) % 3) / 4


def objective(problem, loss, sums, squares):
    ridge = problem.settings.ridge
    return loss if ridge == ERRATIC else (ridge or -1.0) * float(np.sum(sums))


def initial_rows(problem, mode, margins, hashes, earlier):
    rows = np.full((len(hashes), problem.settings.rank), FIRST_SERIAL, np.float32)
    rows[:, 0] = marks(hashes)
    assert (earlier is not None) == (mode != problem.slice_mode), "the center does not start from the search"
    # As a real search may, this moves an earlier result's components: its marks are in its last column.
    return rows if earlier is None else np.where(np.isnan(earlier), rows, np.roll(earlier, 1, axis=1))


def merge(problem, rule, mode, center, proposals):
    if _stands(problem, mode):
        center = np.array(center)
        center[:, 1:] = FIRST_SERIAL
    return _kept_like(center, sum(map(_at_every_row, proposals), np.asarray(center)))


def _at_every_row(proposal):
    if proposal.subset is None:
        return proposal.rows
    rows = np.zeros((proposal.subset.size, proposal.rows.shape[1]), np.float32)
    rows[proposal.subset.flags()] = proposal.rows
    return rows


def _stands(problem, mode):
    return problem.settings.method == "average" and not problem.is_private(mode)


def _kept_like(earlier, rows):
    return paged(earlier.pool, rows) if is_paged(earlier) else rows


def combine(problem, rule, proposals):
    if problem.settings.method == "sync":  # As for a rule whose proposals cannot be added up.
        return list(proposals)
    return [Proposal(sum(map(_at_every_row, proposals)), np.ones(1))]


class Replica:
    def __init__(self, problem, index, block, margins, witness, spend):
        self._problem, self._index, self._witness, self._spend = problem, index, witness, spend
        self._values, self.momentum = block.values, Momentum()
        self._cells = list(block.indices.T)
        self._cells.insert(
            block.slice_mode, np.repeat(np.arange(len(block.starts) - 1), np.diff(block.starts))
        )
        self._touched = {mode: np.unique(self._cells[mode]) for mode in thinned_modes(problem)}
        self._rests = [mode for mode in self._touched if has_rest(block, margins, mode)]
        self._checked_entries = False
        self.counts = {}
        """By shared mode: in the block's column, the serial of its latest exchange."""

    def train(self, plan, factors, stopped):
        factors, values = list(map(np.asarray, factors)), np.asarray(self._values)
        labelled = self._labelled(factors)
        if not self._checked_entries:
            self._checked_entries = True
            self._witness.block_holds(self._problem, self._index, labelled, self._cells, values)
        increments = self._witness.exchanging(self._problem, self._index, labelled, plan.passes < 1)
        self._spend(self._problem.settings.batch / 1000)
        proposals = [None] * len(factors)
        for mode, increment in increments.items():
            proposals[mode] = Proposal(np.zeros(factors[mode].shape, np.float32), np.ones(1))
            cells = self._touched.get(mode, slice(None)), 1 + self._index
            proposals[mode].rows[cells] = increment
            if not self._problem.is_private(mode):
                own = proposals[mode].rows.copy()
                own[cells] += factors[mode][cells]
                self.counts = self.counts | {mode: own}
            if _stands(self._problem, mode):
                proposals[mode].rows[cells] += factors[mode][cells] - FIRST_SERIAL
        return proposals, Report()

    def _labelled(self, factors):
        """Without the rests, once the witness has seen them."""
        for mode in self._rests:
            self._witness.reads_rest(self._problem, self._index, mode, factors[mode])
        return [rows[:-1] if mode in self._rests else rows for mode, rows in enumerate(factors)]

    def refit(self, factors):
        given, factors = factors[self._problem.slice_mode], list(map(np.asarray, factors))
        rows = np.array(given)
        rows[:, 1 + self._index] = self._witness.refitted(self._problem, self._index, self._labelled(factors))
        self._spend(self._problem.settings.batch / 1000)
        return _kept_like(given, rows)

    def score(self, factors):
        rows = [factor[cells] for factor, cells in zip(factors, self._cells, strict=True)]
        return Score(loss(rows, self._values))


class Searcher:
    """Finds nothing new. Its scores rise with the trial's seed, so searches take a few generations."""

    def __init__(self, problem, training, validation, margins, spend):
        self._problem, self._margins, self._spend = problem, margins, spend
        for sample in (training.weighed(), validation.weighed()):
            for indices, whole in zip(sample.indices.T, margins, strict=True):
                sums = np.bincount(indices, sample.values, len(whole))
                assert np.array_equal(sums, whole), "a sample of a small tensor is not the whole of it"

    def run(self, trial, parent, stopped):
        assert parent or not self._problem.warm, "a warm start's search lacks the earlier rows"
        self._spend(self._problem.settings.batch / 1000)
        rank = self._problem.settings.rank
        unknown = [np.full((len(each), rank), np.nan, np.float32) for each in self._margins]
        return 1.0 + (trial.seed % 4 > 0), parent or unknown


class Memory(msgspec.Struct):
    exchanges: list[int]
    refitted: bool = False


class Controller:
    def __init__(self, problem, memory, setbacks):
        self._settings, self._setbacks = problem.settings, setbacks
        self._exchanges = (
            msgspec.json.decode(memory, type=Memory).exchanges if memory else [0] * problem.blocks
        )
        self._steps, self._away, self._late = 0, set(), set()
        self._deadline, self._refitted = math.inf, False
        self.plan = Plan(barrier=self._settings.method != "elastic")

    def seal_at(self, ready, now):
        if self._awaited().issubset(ready):
            return now
        return math.inf if self.plan.barrier else min(ready.values()) + GATHER_S

    def hurry_at(self, ready, now):
        may_cut = ready and self.plan.brief and not self.plan.barrier
        return min(ready.values()) + GATHER_S / 2 if may_cut else math.inf

    def _awaited(self):
        """As in a real fit, only the last steps wait for a late block, and not for one that is away."""
        return set(range(len(self._exchanges))) - (self._late if self.takes_late_blocks else self._away)

    def step(self, tally, now):
        waits = self.plan.barrier and not self._refitted
        assert self._awaited().issubset(tally.work) or not waits, "a barrier left a block out"
        full = len(tally.work) == len(self._exchanges) - len(self._away)
        self._steps += 1
        self._late -= tally.work.keys()
        for block in tally.work:
            self._exchanges[block] += 1
        enough, verdict = min(self._exchanges) >= self._settings.period, Verdict.CONTINUE
        if enough and self._setbacks < (self._settings.pull or 0):
            verdict = Verdict.DIVERGED
        elif self.plan.final:
            self._refitted, verdict = True, Verdict.CONVERGED if enough else Verdict.STOPPED
        elif enough or now >= self._deadline or not self.takes_late_blocks:
            self.plan = Plan(barrier=True, refit=full, final=full, look=not full)  # Or it gathers first.
        else:
            barrier = self._settings.method == "sync" or self._steps % BARRIER_EVERY == 0
            self.plan = Plan(
                barrier=barrier,
                brief=not (barrier or self._late) and full and CUTS and self._steps % 2 == 1,
                prompt=self._steps % 4 == 3,
                passes=0.5 if self._steps % 7 > 3 else 1.0,
            )
        return Decision(
            rule=Rule(standing=self._settings.method == "average"), plan=self.plan, verdict=verdict
        )

    def course(self):
        running = Running(1.0, None, np.ones(self._settings.rank) if any(self._exchanges) else None)
        running.stopping = self._refitted
        return Course(self.plan, running, Lateness(0, 0.0, 1.0).state(), NO_HISTORY)

    def go_on(self, course, away, lost, now):
        self.plan, self._away, self._late = course.plan, set(away), set(away)
        self._refitted = course.running.stopping

    @property
    def takes_late_blocks(self):
        return not (self.plan.refit or self.plan.look)

    def admit(self, blocks):
        self._away.difference_update(blocks)

    def keep_to(self, limit_s, left_s, now):
        self._deadline = now + left_s

    def put_off(self, seconds):
        self._deadline += seconds

    def train_on(self):
        pass

    def finish(self):
        self.plan = Plan(barrier=True, refit=True, final=True)

    def memory(self):
        return msgspec.json.encode(Memory(self._exchanges, self._refitted))

    def status(self):
        return {}

    def stragglers(self):
        return []
