"""The settings of a period: its length, its step and its pull, from the stage and the measured times."""

import math

from elastic_cp.model.exchange import Plan
from elastic_cp.model.pacing import Pacing
from elastic_cp.model.problem import Problem
from elastic_cp.model.tuning import tuning_for

TIED_RATE = 0.9
"""The paper's pull is this over the number of workers."""
TIED_STEP_PER_PULL = 1 / 8
"""Poisson replicas come together only once a period moves them less than an exchange pulls them in."""
REPLICATED_PULL = 0.3
"""Replicated rows of the slice mode cannot be fitted afresh, so they carry drift past an exchange."""
SAMPLE_PER_PARAMETER = (100, 12)
"""A sample has this many nonzeros for each entry of the shared rows: in all, and in each block."""
SAMPLE_SLICES = 50_000
NOISY_BATCH = 0.1
"""In passes. With mini-batches this small, `sync` needs twice as many steps as with whole passes."""
BATCH_PER_PARAMETER = 30
"""With fewer nonzeros for each entry of the shared rows, the noise of `sync` leaves a worse optimum."""
QUICK_EXCHANGE_ENTRIES = 100_000
"""Until an exchange has been timed, it is taken to last as long as this many nonzeros."""
FIRST_DEADLINE_S = 0.05
SLOW_ENTRY_S = 3e-9
"""For each component. Sets the deadline until a period has been timed."""


class Schedule:
    def __init__(self, problem: Problem, pacing: Pacing, setbacks: int) -> None:
        self._problem, self._settings = problem, problem.settings
        self._pacing, self._setbacks = pacing, setbacks
        self._parameters = (sum(problem.shape) - problem.shape[problem.slice_mode]) * problem.settings.rank
        """Entries of the shared rows."""
        self._tuning = tuning_for(problem.settings)
        # Replicated rows take one step an exchange, so their fit is still rising at the first stall.
        self.exploring_stalls = max(self._tuning.exploring_stalls, 1 if problem.has_private_slices else 2)

    def plan(self, *, exploring: bool, stalls: int) -> Plan:
        settings = self._settings
        waits = settings.method in ("sync", "average")
        if settings.method == "elastic" and not settings.is_poisson:
            # Each block holds a different part of a replicated slice, so a step without some would mislead.
            waits = not self._problem.has_private_slices
        free = exploring and self._problem.has_private_slices
        sample = self._sample() if free else 1.0
        # Replicated rows take one step an exchange, however long the period is.
        long = free or (not settings.is_poisson and self._problem.has_private_slices)
        passes = self._passes(sample) if long else min(self._tuning.passes, 1)
        if settings.method == "sync" and settings.is_poisson and free:
            passes = self._batch_passes(sample, stalls)
        halvings = stalls + (0 if exploring else self._tuning.head_start)
        return Plan(
            barrier=waits,
            passes=passes,
            seconds=None if waits or settings.period else self._deadline_s(passes * sample),
            step=self._step(halvings),
            caution=0.5**self._setbacks,
            pull=self._pull(halvings),
            sample=sample,
            forget=exploring,
        )

    def sync_pass(self) -> Plan:
        """As `sync` takes them once it has stalled, whatever the method and its mini-batch."""
        caution, least_step = 0.5**self._setbacks, tuning_for(self._settings.as_sync).least_step
        return Plan(barrier=True, as_sync=True, step=least_step * caution, caution=caution)

    def _sample(self) -> float:
        """The part of the slices that is enough to find the components."""
        problem = self._problem
        slices = problem.shape[problem.slice_mode]
        in_all, in_block = SAMPLE_PER_PARAMETER
        entries = self._parameters * max(in_all, in_block * problem.blocks)
        sample = max(entries / problem.totals.nnz, SAMPLE_SLICES / slices)
        return sample if sample < 0.5 else 1.0

    def _exchange_passes(self, sample: float) -> float:
        """How many passes take as long as an exchange."""
        if self._pacing.pass_s:
            return self._pacing.exchange_s / (self._pacing.pass_s * sample)
        return QUICK_EXCHANGE_ENTRIES * self._problem.blocks / (self._problem.totals.nnz * sample)

    def _passes(self, sample: float) -> float:
        """Long enough that exchanges take at most about half of the time."""
        wanted = math.ceil(self._exchange_passes(sample))
        return min(max(self._tuning.passes, wanted), self._tuning.most_passes)

    def _batch_passes(self, sample: float, stalls: int) -> float:
        """The mini-batch of `sync`, which doubles at each stall.

        With a batch of b passes, a fit takes steps in proportion to 1 + NOISY_BATCH / b, and each takes an
        exchange and b passes. This is the b at which their product is least.
        """
        quickest = math.sqrt(NOISY_BATCH * self._exchange_passes(sample))
        least = BATCH_PER_PARAMETER * self._parameters / (self._problem.totals.nnz * sample)
        return min(1.0, max(quickest, least, NOISY_BATCH) * 2.0**stalls)

    def _deadline_s(self, passes: float) -> float:
        work = passes * self._problem.totals.nnz / self._problem.blocks * self._settings.rank
        return self._pacing.deadline_s(passes) or max(FIRST_DEADLINE_S, work * SLOW_ENTRY_S)

    def _step(self, halvings: int) -> float:
        least, batch = self._tuning.least_step, self._settings.batch
        if self._settings.method == "sync" and batch:
            least = min(least, self._least_batch_step(batch))
        if self._settings.method == "tied" and self._settings.is_poisson:
            least = min(least, TIED_STEP_PER_PULL * self._pull(halvings))
        return max(0.5**halvings, least) * 0.5**self._setbacks

    def _least_batch_step(self, batch: int) -> float:
        """Small batches need an average over most of a pass. Poisson's step is already a rate per pass."""
        if self._settings.is_poisson:
            return 1 / 8
        return 2 * batch * self._problem.blocks / self._problem.totals.nnz

    def _pull(self, halvings: int) -> float:
        if self._settings.pull is not None:
            return self._settings.pull
        if self._settings.method == "tied":
            return TIED_RATE / self._problem.blocks
        if self._settings.method != "elastic":
            return 0.0
        most_halvings = max(1.0, -math.log2(self._tuning.least_step))
        pull = min(halvings / most_halvings, 1) * self._tuning.most_pull + self._setbacks
        replicated = not self._problem.has_private_slices
        return pull + REPLICATED_PULL if replicated and self._settings.is_poisson else pull
