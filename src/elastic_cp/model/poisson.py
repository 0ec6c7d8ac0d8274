"""The replica for the Poisson loss: mini-batch EM on expected counts, which blocks merge by addition.

The slice mode's rows hold counts, and every other mode's columns sum to 1 over the whole tensor. A proposal
holds the block's expected counts, and its share is the part of them that the center already stands for.
"""

import math
from collections.abc import Callable
from typing import NamedTuple

import numpy as np

from elastic_cp.model import matching, reseed, twins
from elastic_cp.model.block import Array, Block
from elastic_cp.model.budget import Budget
from elastic_cp.model.exchange import Merge, Plan, Proposal, Report, Score, Split
from elastic_cp.model.general.scoring import poisson_score
from elastic_cp.model.kernel import Inner, Kernel, column_sums
from elastic_cp.model.momentum import extrapolated
from elastic_cp.model.probing import Prober
from elastic_cp.model.problem import Method, Problem

FRESH_INNER = Inner(8, 0.05, floor=1000)
INNER = Inner(8, 0.02, floor=0.1)
REFIT_INNER = Inner(30, 0.003, floor=0.01)
REPLICATED_INNER = Inner(1)
DOMINANT = 0.5
"""A block with more than this part of its slices' counts fits their rows afresh from its own entries.

Two blocks that both did so would each give the components a meaning of its own.
"""
MEMORY = 0.1
"""The time constant of a replica's running average, in passes."""
SPAN = 0.5
"""The same for an elastic proposal, which gains nothing from being quick."""
ANCHOR = 3.0
"""An entry that the block expects to see this many times is pulled as by a spring of strength 1."""
SCOUT_ANCHOR = 0.3
"""The first center is noise, and not worth staying near."""
BATCH_ENTRIES_PER_ROW = 8
"""The end of a mini-batch touches every shared row, and should cost a small part of it."""
BATCH_SLICES = 64
"""A mini-batch holds at least as much variety as this many equal slices."""
POLL_FLOATS = 1 << 24
"""Nonzeros times rank between looks at the clock: some milliseconds."""
LEAST_CHUNK = 1 << 17
"""A deadline never cuts a mini-batch that is smaller than this."""
TINY = 1e-300


class Start(NamedTuple):
    """What a period starts from."""

    own: Array
    """The slice mode's rows."""
    shared: list[Array]
    sums: list[Array]
    """The column sums of the shared rows."""
    own_sums: Array

    @property
    def exposure(self) -> Array:
        """The part of a slice's counts that falls in this block, for each component."""
        return np.asarray(np.prod(self.sums, axis=0))

    @property
    def mass(self) -> Array:
        """Each component's expected count in this block."""
        return np.asarray(self.own_sums * self.exposure)


class PoissonReplica:
    def __init__(self, problem: Problem, index: int, block: Block, margins: list[Array]) -> None:
        self._problem, self._index, self._block = problem, index, block
        self._settings = problem.settings
        self._private = problem.has_private_slices
        self._shared_modes = [mode for mode in range(len(block.sizes)) if mode != block.slice_mode]
        self._shared_rows = sum(block.sizes[mode] for mode in self._shared_modes)
        self._unit = problem.totals.total / problem.totals.nnz
        self._kernel = Kernel(block, self._settings.rank, self._unit)
        self._total = float(block.values.sum(dtype=np.float64))
        self._dominant = self._total > DOMINANT * margins[block.slice_mode].sum()
        self._may_scout = self._dominant and matching.may_scout(problem, index)
        self._layer_part = float(margins[block.slice_mode].sum()) / problem.totals.absolute
        self._variety = min(_variety(np.diff(block.starts)), _variety(margins[block.slice_mode]))
        self._prober = Prober(problem, block, margins, self._total)
        self._mass: Array | None = None
        """Of the latest proposal. Private rows may lag behind it."""
        self._counts: Array | None = None
        """Each slice's counts at its latest visit."""
        self._marked: Start | None = None
        self._previous: list[Array] = []
        """For momentum: the rows that the latest pass was given."""
        self._tied: list[Array] | None = None
        """For `tied`: the replica's columns, which outlive an exchange."""

    def score(self, factors: list[Array]) -> Score:
        return poisson_score(self._problem, self._block, factors)

    def train(
        self, plan: Plan, factors: list[Array], stopped: Callable[[], bool]
    ) -> tuple[list[Proposal | None], Report]:
        slices = self._block.sizes[self._block.slice_mode]
        if plan.sample < 1:
            slices = max(self._prober.slices, math.ceil(plan.sample * slices))
        if plan.scout and self._may_scout:
            plan = matching.scout_plan(self._problem, plan)
        entries = int(self._block.starts[slices])
        settings = self._settings.as_sync if plan.as_sync else self._settings
        budget = Budget(settings, plan, entries, self._default_batch(entries, slices), stopped)
        proposals: list[Proposal | None] = [None] * len(factors)
        start = self._choose_start(plan, self._ahead(plan, factors))
        self._load(start, slices)
        floor = (FRESH_INNER if plan.forget else REFIT_INNER).floor
        probe = self._prober.probe(self._kernel, floor) if plan.probe else None
        if plan.surveyors:
            merges, splits = self._survey(start, stopped) if self._index in plan.surveyors else ((), ())
            return proposals, Report(seconds=budget.seconds, probe=probe, merges=merges, splits=splits)

        counts = self._new_counts(start, slices)
        mass, sketch = start.mass, None
        if plan.refit:
            self._refit(budget, entries, plan.final, stopped)
            if self._private and not np.allclose(start.exposure, 1, rtol=1e-5):
                counts /= np.maximum(start.exposure, 1e-30).astype(np.float32)
        else:
            shared = self._run_period(plan, settings.method, budget, start, slices)
            mass = self._mass = column_sums(shared[0])
            if plan.scout and self._may_scout and self._total and budget.passes >= matching.LEAST_PASSES:
                sketch = matching.sketch(shared)
            for place, mode in enumerate(self._shared_modes):
                share = np.prod([start.own_sums, *start.sums[:place], *start.sums[place + 1 :]], axis=0)
                proposals[mode] = Proposal(shared[place], share, self._index)
        if plan.scout:
            self._counts = None  # The step may renumber the components.
        if plan.sample == 1:
            proposals[self._block.slice_mode] = Proposal(counts, start.exposure, self._index)
        return proposals, Report(
            seconds=budget.seconds,
            entries=budget.done,
            passes=budget.passes,
            batches=budget.done / budget.batch,
            finite=bool(np.isfinite(column_sums(counts) if plan.refit else mass).all()),
            probe=probe,
            sketch=sketch,
            mass=np.array([start.mass, mass], np.float32),
        )

    def _split(self, factors: list[Array]) -> tuple[Array, list[Array]]:
        return factors[self._block.slice_mode], [factors[mode] for mode in self._shared_modes]

    def _ahead(self, plan: Plan, factors: list[Array]) -> list[Array]:
        """The center's rows, moved on by the plan's momentum."""
        if not plan.momentum:
            self._previous = []
            return factors
        if plan.sample < 1:  # The center has none of a sample's private rows.
            assert self._counts is not None
            mode = self._block.slice_mode
            factors = [*factors[:mode], self._counts, *factors[mode + 1 :]]
        previous, self._previous = self._previous or factors, factors
        return [extrapolated(*pair, plan) for pair in zip(factors, previous, strict=True)]

    def _choose_start(self, plan: Plan, factors: list[Array]) -> Start:
        own, shared = self._split(factors)
        own_sums = self._mass if self._private and self._mass is not None else column_sums(own)
        if plan.mass:
            own_sums = self._layer_part * np.array(plan.mass)
        start = Start(own, shared, [column_sums(rows) for rows in shared], own_sums)
        if plan.mark:
            self._marked = start
        if plan.undo:
            assert self._marked is not None
            start = self._marked
        if plan.moves:
            start = self._reseeded(start, plan)
        if plan.undo or plan.moves:
            self._counts = None
        return start

    def _reseeded(self, start: Start, plan: Plan) -> Start:
        """Shared columns keep their scale, so they are moved as counts and then scaled back."""
        layers = np.unravel_index(self._index, self._problem.grid)
        own_sums = reseed.apply_moves(start.own_sums, plan.moves, None)
        shared = []
        for mode, rows in zip(self._shared_modes, start.shared, strict=True):
            counts = reseed.apply_moves(rows * start.own_sums, plan.moves, (mode, int(layers[mode])))
            shared.append((counts / (own_sums + TINY)).astype(np.float32))
        own = start.own if self._private else reseed.apply_moves(start.own, plan.moves, None)
        return Start(own, shared, [column_sums(rows) for rows in shared], own_sums)

    def _exposure(self, start: Start) -> Array:
        return np.ones(self._settings.rank) if self._private else start.exposure

    def _load(self, start: Start, slices: int) -> None:
        """Gives the kernel the rows to start from, scaled to the counts of the slices that it will visit."""
        self._kernel.set_slices(start.own[:slices], self._exposure(start))
        if self._total:
            mass = start.mass * self._block.starts[slices] / len(self._block.values)
            self._kernel.start(start.shared, [mass / (column + TINY) for column in start.sums])

    def _new_counts(self, start: Start, slices: int) -> Array:
        """A new array for the slices' counts. Those that the period does not reach stay as they were.

        A private row is refitted in place. A replicated row takes one step from the center's at each visit:
        solved to its own block's optimum, it would stall the fit.
        """
        if self._private:
            counts = start.own[:slices].copy()
        elif self._counts is None:
            counts = start.own * (start.exposure * (self._total > 0)).astype(np.float32)
        else:
            counts = self._counts.copy()
        self._kernel.set_slices(counts if self._private else start.own, self._exposure(start), counts)
        self._counts = counts
        return counts

    def _survey(
        self, start: Start, stopped: Callable[[], bool]
    ) -> tuple[tuple[Merge, ...], tuple[Split, ...]]:
        own = self._counts if self._private and self._counts is not None else start.own
        # By this block's own counts, a component that lies in other layers would seem free to merge.
        merges = reseed.rank_merges([own, *start.shared], start.own_sums)
        if self._settings.rank > twins.MOST_RANK or not self._total:
            return merges, reseed.guess_splits(start.shared, start.mass)
        gains = twins.split_gains(self._block, start.shared, start.mass, self._unit, stopped)
        return merges, reseed.rank_splits(gains)

    def _default_batch(self, entries: int, slices: int) -> int:
        variety = self._variety * slices / max(1, len(self._block.starts) - 1)
        batches = min(entries / (BATCH_ENTRIES_PER_ROW * self._shared_rows + 1), variety / BATCH_SLICES)
        return math.ceil(entries / max(1, int(batches)))

    def _chunk(self, entries: int, batch: int) -> int:
        """Nonzeros between looks at the clock. The end of a mini-batch costs about a nonzero a row."""
        floats = max(16, self._settings.rank) * (1 + self._shared_rows / batch)
        return min(math.ceil(POLL_FLOATS / floats), max(min(batch, LEAST_CHUNK), entries // 32))

    def _set_inner(self, inner: Inner) -> None:
        if self._private:
            self._kernel.set_inner(inner, self._settings.ridge)
        else:
            self._kernel.set_inner(REPLICATED_INNER)

    def _refit(self, budget: Budget, entries: int, final: bool, stopped: Callable[[], bool]) -> None:
        self._set_inner(REFIT_INNER)
        self._kernel.seek(0)
        while budget.done < entries and not stopped():
            chunk = min(self._chunk(entries, entries), entries - budget.done)
            budget.spend(self._kernel.refit(chunk, final))

    def _run_period(
        self, plan: Plan, method: Method, budget: Budget, start: Start, slices: int
    ) -> list[Array]:
        """Runs the local steps, and returns the block's counts for each shared mode."""
        entries = int(self._block.starts[slices])
        if entries == 0:
            return [np.zeros_like(rows) for rows in start.shared]
        first = start.shared
        if self._tied is not None:
            first = [
                rows + np.float32(plan.pull) * (center / (column + 1e-30).astype(np.float32) - rows)
                for rows, center, column in zip(self._tied, start.shared, start.sums, strict=True)
            ]
            self._kernel.start(first, [start.mass * entries / len(self._block.values)] * len(first))
        memory = max(MEMORY, BATCH_SLICES / self._variety) / plan.step
        elastic = method == "elastic"
        if plan.forget and self._dominant:
            self._kernel.set_inner(FRESH_INNER, self._settings.ridge * self._private)
        else:
            self._set_inner(INNER)
        span = max(memory, SPAN / plan.step) if elastic else memory
        self._kernel.set_steps(
            batch=budget.batch,
            memory=memory,
            span=span,
            pull=plan.pull if elastic else 0.0,
            anchor=(SCOUT_ANCHOR if plan.scout and self._may_scout else ANCHOR) if elastic else 0.0,
        )
        chunk = self._chunk(entries, budget.batch)
        while budget.more():
            budget.spend(self._kernel.advance(min(chunk, budget.planned - budget.done)))
        averages, weight = self._kernel.finish()
        scale = self._total / column_sums(averages[0]).sum()
        counts = [rows * np.float32(scale) for rows in averages]
        if method in ("elastic", "sync"):
            # A short period saw few slices, and counts for that much less. Averaging and the tied rule
            # propose the replica itself, in which its start has not yet faded.
            weight = min(1.0, budget.passes / min(span, 1.0))
        if weight < 1:
            for new, rows in zip(counts, first, strict=True):
                new *= np.float32(weight)
                new += rows * ((1 - weight) * start.mass / (column_sums(rows) + TINY)).astype(np.float32)
        if method == "tied":
            self._tied = [rows / (column_sums(rows) + 1e-30).astype(np.float32) for rows in counts]
        return counts


def _variety(weights: Array) -> float:
    """The number of equal slices whose mean would vary as much as that of slices with these weights."""
    weights = weights / (weights.sum() + TINY)
    return 1 / float(np.square(weights).sum()) if weights.any() else 1.0
