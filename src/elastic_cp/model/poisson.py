"""The replica for the Poisson loss: mini-batch EM on expected counts, which blocks merge by addition.

The slice mode's rows hold counts, and every other mode's columns sum to 1 over the whole tensor. A proposal
holds the block's expected counts, and its share is the part of them that the center already stands for.
"""

import math
from collections.abc import Callable

import numpy as np

from elastic_cp.model.block import Array, Block
from elastic_cp.model.budget import Budget
from elastic_cp.model.exchange import Plan, Probe, Proposal, Report, Score
from elastic_cp.model.kernel import Inner, Kernel, column_sums
from elastic_cp.model.losses import EPSILON
from elastic_cp.model.problem import Problem

PROBE_ENTRIES = 1_000_000
"""Over all blocks. Enough to tell two centers apart by 0.02% of the fit."""
PROBE_INNER = Inner(3)
INNER = Inner(8, 0.03, 0.03)
REFIT_INNER = Inner(30, 0.003)
MEMORY = 0.15
ANCHOR = 2.0
SPAN = 0.5
BATCH_ENTRIES_PER_ROW = 8
"""The end of a mini-batch touches every shared row, and should cost a small part of it."""
BATCH_SLICES = 64
"""A mini-batch holds at least as much variety as this many equal slices."""
POLL_FLOATS = 1 << 24
"""Nonzeros times rank between looks at the clock: a few milliseconds."""
TINY = 1e-300


class PoissonReplica:
    def __init__(self, problem: Problem, index: int, block: Block, margins: list[Array]) -> None:
        self._problem, self._index, self._block = problem, index, block
        self._settings = problem.settings
        self._private = problem.is_private(problem.slice_mode)
        self._shared_modes = [mode for mode in range(len(block.sizes)) if mode != block.slice_mode]
        self._unit = problem.totals.total / problem.totals.nnz
        self._kernel = Kernel(block, self._settings.rank, self._unit)
        self._total = float(block.values.sum(dtype=np.float64))
        self._variety = min(_variety(np.diff(block.starts)), _variety(margins[block.slice_mode]))
        self._probe_slices = self._slices_holding(PROBE_ENTRIES / problem.blocks)
        self._probe_total, self._probe_null = self._null_loss(margins)
        self._sampled: Array | None = None
        """The private rows of the plan's sample. They reach the center when the sample ends."""
        self._counts: Array | None = None
        """Where the slice mode is replicated: each slice's counts at its latest visit."""
        self._tied: list[Array] | None = None
        """For `tied`: the replica's columns, which outlive an exchange."""

    def score(self, factors: list[Array]) -> Score:
        mass = float(np.prod([column_sums(rows) for rows in factors], axis=0).sum())
        if self._total == 0:
            return Score(mass)
        own, shared = self._split(factors)
        kernel = Kernel(self._block, self._settings.rank)
        return Score(mass - kernel.log_likelihood(own, shared, EPSILON))

    def train(
        self, plan: Plan, factors: list[Array], stopped: Callable[[], bool]
    ) -> tuple[list[Proposal | None], Report]:
        own, shared = self._split(factors)
        slices = len(own) if plan.sample == 1 else max(self._probe_slices, math.ceil(plan.sample * len(own)))
        entries = int(self._block.starts[slices])
        budget = Budget(self._settings, plan, entries, self._default_batch(entries, slices), stopped)

        sums = [column_sums(rows) for rows in shared]
        exposure = np.prod(sums, axis=0)
        own, counts = self._slice_rows(own, slices, exposure)
        own_sums = column_sums(own)
        if self._private:
            own_sums *= self._total / (own_sums @ exposure + TINY)
        mass = own_sums * exposure
        self._kernel.set_slices(own, np.ones_like(exposure) if self._private else exposure, counts)
        self._start(shared, sums, mass * entries / max(1, len(self._block.values)))
        probe = self._probe() if plan.probe else None

        proposals: list[Proposal | None] = [None] * len(factors)
        new_mass = mass
        if plan.refit:
            self._refit(budget, entries, plan.final, stopped)
            if self._private and not np.allclose(exposure, 1, rtol=1e-5):
                counts /= np.maximum(exposure, 1e-30).astype(np.float32)
        else:
            new = self._run_period(plan, budget, entries, slices, shared, sums, mass)
            new_mass = column_sums(new[0])
            for place, mode in enumerate(self._shared_modes):
                others = np.prod([own_sums, *sums[:place], *sums[place + 1 :]], axis=0)
                proposals[mode] = Proposal(new[place], others)
        if slices == len(factors[self._block.slice_mode]) and plan.sample == 1:
            proposals[self._block.slice_mode] = Proposal(counts, exposure)
        return proposals, Report(
            seconds=budget.seconds,
            entries=budget.done,
            passes=budget.passes,
            finite=bool(np.isfinite(new_mass).all()),
            probe=probe,
            mass=np.array([mass, new_mass], np.float32),
        )

    def _split(self, factors: list[Array]) -> tuple[Array, list[Array]]:
        return factors[self._block.slice_mode], [factors[mode] for mode in self._shared_modes]

    def _slices_holding(self, entries: float) -> int:
        starts = self._block.starts
        return min(int(np.searchsorted(starts, entries)), len(starts) - 1)

    def _slice_rows(self, center: Array, slices: int, exposure: Array) -> tuple[Array, Array]:
        """The rows that the kernel reads, and a new array for the counts that it writes.

        A private row is refitted in place. A replicated row must not be solved to its own block's optimum,
        so every visit starts from the center's.
        """
        if not self._private:
            last = self._counts
            self._counts = center * exposure.astype(np.float32) if last is None else last.copy()
            if self._total == 0:
                self._counts[:] = 0
            return center, self._counts
        rows = center[:slices].copy()
        if self._sampled is not None:
            rows[: len(self._sampled)] = self._sampled[:slices]
        self._sampled = rows if slices < len(center) else None
        return rows, rows

    def _start(self, shared: list[Array], sums: list[Array], mass: Array) -> None:
        if self._total:
            self._kernel.start(shared, [mass / (column + TINY) for column in sums])

    def _default_batch(self, entries: int, slices: int) -> int:
        rows = sum(self._block.sizes[mode] for mode in self._shared_modes)
        variety = self._variety * slices / max(1, len(self._block.starts) - 1)
        batches = min(entries / (BATCH_ENTRIES_PER_ROW * rows + 1), variety / BATCH_SLICES)
        return math.ceil(entries / max(1, int(batches)))

    def _chunk(self, entries: int) -> int:
        return min(POLL_FLOATS // max(16, self._settings.rank), max(4096, entries // 32))

    def _set_inner(self, inner: Inner) -> None:
        if self._private:
            self._kernel.set_inner(inner, self._settings.ridge)
        else:
            self._kernel.set_inner(Inner(1))

    def _refit(self, budget: Budget, entries: int, final: bool, stopped: Callable[[], bool]) -> None:
        self._set_inner(REFIT_INNER)
        self._kernel.seek(0)
        while budget.done < entries and not stopped():
            budget.spend(self._kernel.refit(min(self._chunk(entries), entries - budget.done), final))

    def _run_period(
        self,
        plan: Plan,
        budget: Budget,
        entries: int,
        slices: int,
        shared: list[Array],
        sums: list[Array],
        mass: Array,
    ) -> list[Array]:
        """Runs the local steps, and returns the block's counts for each shared mode."""
        if entries == 0:
            return [np.zeros_like(rows) for rows in shared]
        method = self._settings.method
        if self._tied is not None:
            shared = [
                rows + np.float32(plan.pull) * (center / (column + TINY).astype(np.float32) - rows)
                for rows, center, column in zip(self._tied, shared, sums, strict=True)
            ]
            sums = [column_sums(rows) for rows in shared]
            self._start(shared, sums, mass)
        self._set_inner(INNER)
        memory = max(MEMORY, BATCH_SLICES / self._variety) / plan.step
        self._kernel.set_steps(
            batch=budget.batch,
            memory=memory,
            span=max(memory, SPAN) if method == "elastic" else memory,
            pull=plan.pull if method == "elastic" else 0.0,
            anchor=ANCHOR if method == "elastic" else 0.0,
        )
        while budget.more():
            budget.spend(self._kernel.advance(min(self._chunk(entries), budget.planned - budget.done)))
        averages, weight = self._kernel.finish()
        scale = self._total / column_sums(averages[0]).sum()
        counts = [rows * np.float32(scale) for rows in averages]
        if method in ("average", "tied"):
            # These propose the replica itself, in which the center has not yet faded.
            for new, rows, column in zip(counts, shared, sums, strict=True):
                new *= np.float32(weight)
                new += rows * ((1 - weight) * mass / (column + TINY)).astype(np.float32)
        if method == "tied":
            self._tied = [rows / (column_sums(rows) + 1e-30).astype(np.float32) for rows in counts]
        return counts

    def _probe(self) -> Probe:
        if self._probe_total == 0:
            return Probe(0.0, 0.0)
        self._set_inner(PROBE_INNER)
        loss = self._kernel.probe(self._probe_slices)
        loss += self._probe_total * math.log(self._kernel.row_scale / self._unit)
        weight = self._total / self._probe_total
        return Probe(weight * loss, weight * self._probe_null)

    def _null_loss(self, margins: list[Array]) -> tuple[float, float]:
        """The sum of the probe's values, and the loss there of the margins' outer product."""
        block, total = self._block, self._problem.totals.total
        starts = block.starts[: self._probe_slices + 1]
        values = block.values[: starts[-1]].astype(np.float64)
        own = margins[block.slice_mode][: self._probe_slices]
        logs = np.log(np.repeat(own, np.diff(starts)))
        mass = own.sum()
        for place, mode in enumerate(self._shared_modes):
            logs += np.log(margins[mode][block.indices[: starts[-1], place]] / total)
            mass *= margins[mode].sum() / total
        return float(values.sum()), float(mass - (values * logs).sum())


def _variety(weights: Array) -> float:
    """The number of equal slices whose mean would vary as much as that of slices with these weights."""
    weights = weights / (weights.sum() + TINY)
    return 1 / float(np.square(weights).sum()) if weights.any() else 1.0
