"""The replica for every loss but Poisson: a period of local steps, and the proposal that it ends in."""

import functools
import math
from collections.abc import Callable, Iterator

import numpy as np

from elastic_cp.model.block import Array, Block
from elastic_cp.model.budget import Budget
from elastic_cp.model.exchange import Plan, Proposal, Report, Score
from elastic_cp.model.general import scoring
from elastic_cp.model.general.cells import Cells, aligned
from elastic_cp.model.general.center import pack_share, unit_of
from elastic_cp.model.general.multiplicative import MultiplicativeSteps
from elastic_cp.model.general.newton import NewtonSteps
from elastic_cp.model.general.steps import Chunk, Steps
from elastic_cp.model.losses import FreeLoss, NonnegativeLoss, loss_named
from elastic_cp.model.problem import Problem
from elastic_cp.model.zeros import AllCells

CHUNK_ENTRIES = 1 << 16
CHUNK_NUMBERS = 1 << 18
"""Bounds slices times rank in a chunk."""
ENTRIES_PER_ROW = 40
"""A full local step rests on at least this many entries for each row that it moves."""
MOST_STEPS_PER_PASS = 8
FULL_REFITS = 4
"""Times as many refits as usual, in a period that does nothing else."""


class GeneralReplica:
    """Works on a copy of the model that is rescaled to suit float32, whatever the data's magnitude."""

    def __init__(self, problem: Problem, index: int, block: Block, margins: list[Array]) -> None:
        self._problem = problem
        self._index = index
        self._block = block
        self._margins = margins
        self._loss = loss_named(problem.settings.loss)
        self._all_cells = AllCells(problem.settings.seed, index, problem.blocks, margins)
        self._other_modes = [mode for mode in range(len(block.sizes)) if mode != block.slice_mode]
        self._private = problem.is_private(block.slice_mode)

        self._unit = unit_of(self._loss, problem)
        self._scales: list[float] = []
        """What each other mode is divided by. The slice mode makes up for them and for the unit."""
        self._steps = self._make_steps()

        # Whole modes leave a component's scale to the slice mode. Split ones have a scale for each layer.
        split = [problem.grid[mode] > 1 for mode in self._other_modes]
        self._scale_shares = [is_split / (1 + sum(split)) for is_split in split]
        other_rows = sum(block.sizes[mode] for mode in self._other_modes)
        self._steps_per_pass = min(
            max(len(block.values) / (ENTRIES_PER_ROW * other_rows + 1), 1), MOST_STEPS_PER_PASS
        )
        self._chunk_entries = max(CHUNK_ENTRIES, 8 * other_rows)
        self._next_slice = 0
        self._tied: list[Array] | None = None

    def score(self, factors: list[Array]) -> Score:
        return scoring.score(self._loss, self._block, self._all_cells, factors)

    def train(
        self, plan: Plan, factors: list[Array], stopped: Callable[[], bool]
    ) -> tuple[list[Proposal | None], Report]:
        entries = len(self._block.values)
        batch = entries if self._steps_per_pass < 2 else math.ceil(entries / (2 * self._steps_per_pass))
        budget = Budget(self._problem.settings, plan, entries, batch, stopped)
        proposals: list[Proposal | None] = [None] * len(factors)
        with np.errstate(all="ignore"):
            probe = self._prober.probe(factors) if plan.probe else None
            if all(self._block.sizes):
                try:
                    proposals = self._propose(plan, factors, budget, stopped)
                except np.linalg.LinAlgError:
                    return proposals, Report(seconds=budget.seconds, finite=False, probe=probe)
        finite = all(np.isfinite(part).all() for p in proposals if p for part in (p.rows, p.share))
        return proposals, Report(
            seconds=budget.seconds, entries=budget.done, passes=budget.passes, finite=finite, probe=probe
        )

    def _propose(
        self, plan: Plan, factors: list[Array], budget: Budget, stopped: Callable[[], bool]
    ) -> list[Proposal | None]:
        slice_mode = self._block.slice_mode
        if not self._scales:
            self._scales = [float(np.abs(factors[mode]).max()) or 1.0 for mode in self._other_modes]
        scales = [self._unit / math.prod(self._scales), *self._scales]
        modes = [slice_mode, *self._other_modes]
        rows, *seen = (_scaled(factors[mode], 1 / scale) for mode, scale in zip(modes, scales, strict=True))
        seen = [aligned(self._steps.bounded(other, other)) for other in seen]

        self._steps.forget_sampler()
        if plan.refit:
            self._refit(plan, rows, seen, budget, stopped)
            moved = [rows]
        else:
            moved = [rows, *self._run_period(plan, rows, seen, budget)]

        proposals: list[Proposal | None] = [None] * len(factors)
        curvatures = self._steps.curvatures(
            rows if self._private else _scaled(factors[slice_mode], 1 / scales[0]), seen
        )
        for mode, part, scale, curvature in zip(modes, moved, scales, curvatures, strict=False):
            # Blocks scale their rows differently, so curvatures are compared in the center's units.
            curvature = curvature / scale ** (self._loss.degree or (1 if self._loss.nonnegative else 2))
            share = pack_share(self._problem.grid[mode] / self._problem.blocks, curvature)
            proposals[mode] = Proposal(_scaled(part, scale), share)
        return proposals

    def _refit(
        self, plan: Plan, rows: Array, others: list[Array], budget: Budget, stopped: Callable[[], bool]
    ) -> None:
        """Moves the slice mode's rows alone."""
        self._steps.begin(others)
        repeats = self._steps.refits * FULL_REFITS if self._private else 1
        self._next_slice = 0
        for run, chunk in self._chunks(len(self._block.values) + 1):
            if stopped():
                return
            for _ in range(repeats):
                rows[run] = self._steps.refit(chunk, rows[run], plan.step)
            budget.spend(len(chunk.x))

    def _run_period(self, plan: Plan, rows: Array, seen: list[Array], budget: Budget) -> list[Array]:
        """Moves `rows` in place, and returns the proposal for each other mode."""
        steps, method = self._steps, self._problem.settings.method
        pull = plan.pull if method == "elastic" else 0.0
        others = seen if self._tied is None else self._tied
        # A row that other blocks share must not follow this block alone, so the local steps see it unmoved.
        fixed = rows if self._private else rows.copy()
        left = 1.0
        first = True
        while first or budget.more():
            first = False
            steps.begin(others)
            slices = entries = 0
            for run, chunk in self._chunks(budget.batch):
                if self._private:
                    for _ in range(steps.refits):
                        rows[run] = steps.refit(chunk, rows[run], plan.step)
                else:
                    rows[run] = steps.refit(chunk, fixed[run], plan.step)
                steps.add(chunk, fixed[run])
                slices += run.stop - run.start
                entries += len(chunk.x)
            budget.spend(entries)

            fraction = slices / len(rows)
            reach = 1.0 if method == "sync" else min(self._steps_per_pass * fraction, 1.0)
            rate = min(plan.step * steps.pace * reach, 1.0)
            moves = steps.finish(fraction, rate, self._scale_shares)
            others = [
                aligned(steps.bounded(other + rate / (1 + pull) * (move - pull * (other - center)), other))
                for other, move, center in zip(others, moves, seen, strict=True)
            ]
            left *= 1 - rate

        if method == "tied":
            self._tied = [
                aligned(x + plan.pull * (center - x)) for x, center in zip(others, seen, strict=True)
            ]
        if method != "elastic":
            return others
        gain = (1 + pull) * min(plan.step * steps.pace / (1 - left), 1) if left > 1 - steps.pace else 1 + pull
        gain = max(gain, 1.0)
        return [
            steps.bounded(center + gain * (x - center), np.minimum(x, center))
            for x, center in zip(others, seen, strict=True)
        ]

    def _chunks(self, entries: int) -> Iterator[tuple[slice, Chunk]]:
        """The next slices, until they hold `entries` or every slice has come once."""
        block = self._block
        slices = left = block.sizes[block.slice_mode]
        most_slices = CHUNK_NUMBERS // self._problem.settings.rank
        if self._steps.listed:
            most_slices = min(most_slices, max(self._chunk_entries * slices // math.prod(block.sizes), 1))
        whole = entries >= len(block.values)
        while left and (entries > 0 or whole):
            first = self._next_slice
            last = scoring.slices_holding(
                block, first, self._chunk_entries if whole else min(entries, self._chunk_entries)
            )
            last = min(last, first + most_slices, first + left)
            values = block.values[block.starts[first] : block.starts[last]]
            x = values.astype(np.float32) if self._unit == 1 else _scaled(values, 1 / self._unit)
            self._next_slice = last % slices
            entries -= len(x)
            left -= last - first
            yield slice(first, last), Chunk(Cells.of_slices(block, first, last), x)

    def _make_steps(self) -> Steps:
        settings, loss = self._problem.settings, self._loss.in_units(self._unit)
        random = np.random.default_rng([settings.seed % 2**64, self._index, 1])
        ridge = min(settings.ridge * self._unit ** (2 - (loss.degree or 0)), 1e20)
        if isinstance(loss, NonnegativeLoss):
            return MultiplicativeSteps(loss, ridge, self._block, self._problem.blocks, random)
        assert isinstance(loss, FreeLoss)
        margins = [self._margins[mode] for mode in self._other_modes]
        return NewtonSteps(loss, ridge, self._block, self._problem.blocks, random, margins)

    @functools.cached_property
    def _prober(self) -> scoring.Prober:
        return scoring.Prober(self._loss, self._problem, self._index, self._block, self._margins)


def _scaled(numbers: Array, scale: float) -> Array:
    """A float32 copy. The scale itself may be beyond float32."""
    if 1e-30 < scale < 1e30 and numbers.dtype != np.float64:
        return np.asarray(np.multiply(numbers, scale, dtype=np.float32))
    return np.asarray(numbers * np.float64(scale), dtype=np.float32)
