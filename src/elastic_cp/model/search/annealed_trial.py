"""A trial for the losses on counts: split components, train the softened model, and merge back to the rank.

Plain EM soon fixes each quiet row in whichever component happened to see it first. So a trial raises the
columns to a power below 1, as in Ueda and Nakano's "Deterministic annealing EM algorithm" (1998), and takes
noisy steps on a running average. Coarse structure then forms before the quiet rows take sides. Splitting and
merging move components to where they gain most, as in Fritzke's "Breathing k-means" (2020).
"""

import functools
import math
from collections.abc import Callable
from operator import itemgetter

import numpy as np

from elastic_cp.model.block import Array, Block, run_of_slices
from elastic_cp.model.kernel import Inner, Kernel, column_sums
from elastic_cp.model.problem import Problem
from elastic_cp.model.search.agglomeration import COMPARED_ROWS, merged_down
from elastic_cp.model.search.als_trial import AlternatingSearcher
from elastic_cp.model.search.gaps import GapFillingKernel
from elastic_cp.model.search.newcomers import with_own_component
from elastic_cp.model.search.row_groups import Grouping, alike_rows_tied, quiet_rows_tied
from elastic_cp.model.search.samples import SLICES_PER_COMPONENT, Sample, scale_of_trials
from elastic_cp.model.search.tournament import Trial, is_wide
from elastic_cp.model.solvers.chunks import slices_holding
from elastic_cp.model.solvers.dominance import hubs_hide_patterns
from elastic_cp.model.solvers.ill_conditioning import ILL_CONDITIONED, most_are_ill_conditioned
from elastic_cp.model.solvers.units import ridge_for_counts
from elastic_cp.model.training.slice_rows import margins_of, slice_totals

INNER = Inner(8, 0.05)
MEMORY_PER_ROW = 5
LEAST_MEMORY, MOST_MEMORY = 30_000, 800_000
"""The running average's memory is in nonzeros."""
MOST_EFFORT = 4
"""Its slices grow with each generation, to so many times the first. Less noise keeps finer gains."""
MEMORIES = 12
"""For which a random or a split model trains. A merged one takes half as many."""
PRIOR = 0.8
"""Mean values that every row is taken to have had in a memory, evenly among the components."""
ROUNDS = (1, 0.5)
"""Of splitting and merging, as parts of the trial's heat. The hot one finds patterns, and the cool one keeps
those that the model itself prefers."""
WIDE_ROUND, SETTLING = 0.5, 4
"""On all rows of a wide tensor a trial makes only this round. One that began on the busiest first trains for
so many memories, in which the quiet rows take sides."""
COOL = 0.15
"""The most heat at which trials are compared, and at which a sample's model is handed on."""
MOST_SPLITS = 64
WATCHED_ENTRIES = 10_000
"""For each component, on which merges are priced. Long slices need not be so many as short ones."""
MISFITS = 0.005
"""The part of the slices from which a trial starts one new component."""


class AnnealingSearcher:
    def __init__(self, problem: Problem, own_sample: Sample, common: Sample, margins: list[Array]) -> None:
        """`margins` are those of the modes other than the slice mode, over the whole tensor."""
        unit = problem.totals.absolute / problem.totals.nnz
        training, validation = own_sample.weighed(unit=unit), common.weighed(unit=unit)
        margins = [margin / unit for margin in margins]
        self._problem, self._whole = problem, validation.values.sum() > 0.99 * problem.totals.nnz
        self._common = _Oven(problem, Grouping(validation, margins, {}), 1.0)
        nulls = self._common.null_losses(validation)
        self._null = float(nulls.sum())
        x = validation.values[validation.values > 0].astype(np.float64)
        observed = validation.observed_at(0, validation.starts, validation.indices)
        best = x if observed is None else x / observed[validation.values > 0]
        self.unexplained = unexplained = float((self._null - x @ (1 - np.log(best))) / (x.sum() + 1e-30))
        self._common.contrast = self.contrast = float(np.clip(unexplained, 1e-9, 1))
        self._plain = _Oven(problem, Grouping(training, margins, {}), self.contrast)
        self._scoring_memory = 2 * self._plain.memory
        self._alternating = None
        may_be_ill_conditioned = (
            len(x) and len(training.values) and unexplained < ILL_CONDITIONED and not validation.mask
        )
        if (
            may_be_ill_conditioned
            and most_are_ill_conditioned(validation, 1.0, nulls)
            and not _seems_ill_conditioned(validation)
        ):
            self._alternating = AlternatingSearcher(problem, training, validation, margins)

    @functools.cached_property
    def _grouped(self) -> "_Oven":
        plain = self._plain.rows
        random = np.random.default_rng([self._problem.settings.seed, len(plain.sample.values)])
        return _Oven(self._problem, alike_rows_tied(plain.sample, plain.margins, random), self.contrast)

    def run(
        self, trial: Trial, parent: list[Array] | None, stopped: Callable[[], bool]
    ) -> tuple[float, list[Array]]:
        """The gain over the null model on the common sample, and the rows, whose columns sum to 1."""
        if self._alternating:
            return self._alternating.run(trial, parent, stopped)
        oven = self._grouped if trial.grouped and trial.heat else self._plain
        random, rank = np.random.default_rng(trial.seed), self._problem.settings.rank
        cool, oven.effort = min(trial.heat or COOL, COOL), min(1 + trial.generation, MOST_EFFORT)
        is_dear = oven is self._plain and is_wide(self._problem)
        if parent is not None:
            parent = with_own_component(parent, self._plain.shares) if trial.heat else parent
            pairs = zip(parent, self._plain.shares, strict=True)
            counts = oven.rows.summed([np.where(np.isnan(rows), share, rows) for rows, share in pairs])
        elif is_dear:
            counts = oven.train(self._of_busiest(trial, random, stopped), SETTLING, trial.heat, stopped)
        else:
            counts = oven.started(rank, trial.heat, random, stopped)
        if trial.heat:
            heats = [part * trial.heat for part in ((WIDE_ROUND,) if is_dear else ROUNDS)]
            return self._score(
                oven.rows.spread(oven.refined(counts, rank, heats, cool, random, stopped)), oven, cool
            )
        # Training adapts them to a change, but its short memory also forgets what they knew.
        counts = oven.surveyed(counts)[0]
        both = counts, oven.train(counts, MEMORIES, cool, stopped)
        return max((self._score(each, oven, cool) for each in both), key=itemgetter(0))

    def _of_busiest(
        self, trial: Trial, random: np.random.Generator, stopped: Callable[[], bool]
    ) -> list[Array]:
        """A whole trial in which the quiet rows are tied. Returns counts for all rows."""
        plain, rank = self._plain.rows, self._problem.settings.rank
        oven = _Oven(self._problem, quiet_rows_tied(plain.sample, plain.margins), self.contrast)
        counts, heats = (
            oven.started(rank, trial.heat, random, stopped),
            [part * trial.heat for part in ROUNDS],
        )
        return oven.rows.spread(oven.refined(counts, rank, heats, min(trial.heat, COOL), random, stopped))

    def _score(self, counts: list[Array], oven: "_Oven", heat: float) -> tuple[float, list[Array]]:
        """After one step on the common sample, so that what is compared is not the noise of the others."""
        common, sample = self._common, self._common.rows.sample
        entries, common.precision = max(1, len(sample.values)), oven.precision
        kernel = common.kernel(sample, counts, heat, self._scoring_memory)
        kernel.set_steps(batch=entries + 1, memory=1e-9)
        kernel.advance(entries)
        counts = kernel.finish().averages
        del kernel
        losses = common.kernel(sample, counts, 0.0, entries).progress_estimate(len(sample.starts) - 1)
        rows = common.kernel(sample, counts, 0.0 if self._whole else heat, entries / 4).replica()
        return self._null - float(losses.sum()), [
            each / column_sums(each).astype(np.float32) for each in rows
        ]


def _seems_ill_conditioned(sample: Block) -> bool:
    margins = margins_of(sample)
    return hubs_hide_patterns(sample, margins, float(margins[0].sum()))


class _Oven:
    """Trains softened models on one sample, whose values are in mean values."""

    def __init__(self, problem: Problem, rows: Grouping, contrast: float) -> None:
        settings, sample = problem.settings, rows.sample
        self.contrast = contrast
        """The most that a model could gain for each count, up to 1. Patterns differ by about its root, melt
        at a heat of about as much, and take EM as many steps as its reciprocal. So it scales all three."""
        self.precision = contrast
        """Of a slice's row, as a part of the usual tolerance."""
        self.rows, self._sample, self._cursor, self._threads = rows, sample, 0, problem.threads
        self._ridge = (
            ridge_for_counts(problem) * problem.totals.absolute / problem.totals.nnz * settings.is_poisson
        )
        self.shares = [(margin / margin.sum()).astype(np.float32)[:, None] for margin in rows.margins]
        self._sizes = sizes = np.array([len(margin) for margin in rows.margins])
        # A mode with few rows has many counts for each, and softening it only blurs what it tells apart.
        self._softness = np.sqrt(sizes / sizes.max())
        self._rank, self.effort = min(settings.rank, MOST_SPLITS), 1.0
        self._least_memory = LEAST_MEMORY * min(scale_of_trials(problem) / contrast, 1.0)

    @property
    def memory(self) -> float:
        entries, slices = len(self._sample.values), max(1, len(self._sample.starts) - 1)
        by_slices = self.effort * SLICES_PER_COMPONENT * self._rank * entries / slices
        wanted = max(MEMORY_PER_ROW * int(self._sizes.sum()), by_slices, self._least_memory)
        return max(1.0, min(wanted, MOST_MEMORY, entries))

    def kernel(self, sample: Block, counts: list[Array], heat: float, memory: float) -> Kernel:
        has_gaps = sample.mask and sample.slice_mode in sample.mask.modes
        kernel = (GapFillingKernel if has_gaps else Kernel)(sample, counts[0].shape[1], threads=self._threads)
        kernel.forget_slices()
        kernel.set_inner(INNER._replace(tolerance=INNER.tolerance * self.precision), self._ridge)
        # Two mini-batches make a memory.
        kernel.set_steps(batch=math.ceil(memory / 2), memory=memory / max(1, len(sample.values)))
        smoothing = self.contrast * PRIOR * self._sizes / memory * (heat > 0)
        kernel.start_annealing(counts, 1 - self.contrast * heat * self._softness, smoothing)
        return kernel

    def started(
        self, rank: int, heat: float, random: np.random.Generator, stopped: Callable[[], bool]
    ) -> list[Array]:
        """A trained model from random counts."""
        self.precision = self.contrast
        counts = [share * self._noise((len(share), rank), random) for share in self.shares]
        return self.train(counts, MEMORIES, heat, stopped)

    def refined(
        self,
        counts: list[Array],
        rank: int,
        heats: list[float],
        cool: float,
        random: np.random.Generator,
        stopped: Callable[[], bool],
    ) -> list[Array]:
        """After a round of splitting and merging at each heat. Merges are priced at the `cool` one."""
        counts = list(map(np.hstack, zip(*self.surveyed(counts), strict=True)))
        for heat in heats:
            counts = self.split(counts, rank + min(math.ceil(rank / 2), MOST_SPLITS), random)
            counts = self.train(counts, MEMORIES, heat, stopped)
            counts = merged_down(self.estimated(counts, cool)[0], counts, rank)
            counts = self.train(counts, MEMORIES // 2, heat, stopped)
        return counts

    def train(
        self, counts: list[Array], memories: int, heat: float, stopped: Callable[[], bool]
    ) -> list[Array]:
        kernel = self.kernel(self._sample, counts, heat, self.memory)
        kernel.seek(self._cursor)
        for _ in range(memories):
            if not stopped():
                kernel.advance(math.ceil(max(self.memory, min(self.memory / self.contrast, LEAST_MEMORY))))
        self._cursor = kernel.cursor
        return kernel.finish().averages

    def estimated(self, counts: list[Array], heat: float) -> tuple[Array, Array]:
        """The counts and the losses of the watched slices."""
        own = np.ones((len(self._watched[1]), counts[0].shape[1]), np.float32)
        kernel = self.kernel(self._sample, counts, heat, self.memory)
        kernel.set_slices(own, np.full(own.shape[1], 1.0), own)
        return own, kernel.progress_estimate(len(own))

    def null_losses(self, sample: Block) -> Array:
        return self.kernel(sample, self.shares, 0.0, self.memory).progress_estimate(len(sample.starts) - 1)

    @functools.cached_property
    def _watched(self) -> tuple[Block, Array, Array]:
        """The slices on which components are compared, with their totals and the null model's losses."""
        enough = max(
            slices_holding(self._sample, 0, WATCHED_ENTRIES * self._rank),
            2 * SLICES_PER_COMPONENT * self._rank,
        )
        some = run_of_slices(self._sample, 0, min(COMPARED_ROWS, enough, len(self._sample.starts) - 1))
        return some, slice_totals(some), self.null_losses(some)

    def surveyed(self, counts: list[Array]) -> tuple[list[Array], list[Array]]:
        """The components at the sizes that the sample gives them, and one more from the worst slices.

        No split leads to a small, separate group. It also sets the precision, by the model's gain.
        """
        self.precision = self.contrast
        some, totals, nulls = self._watched
        own, losses = self.estimated(counts, 0.0)
        gains, mass, misfits = nulls - losses, column_sums(own) + 1e-30, []
        gain = float(gains.sum() / (totals.sum() + 1e-30))
        # Where the contrast is mostly noise, rows move as slowly as the patterns are weak.
        self.precision = min(self.contrast, max(math.sqrt(abs(gain)), 0.05))
        shortfalls = (totals * gain - gains) / np.sqrt(totals + 1e-30)
        worst = np.repeat(shortfalls >= np.quantile(shortfalls, 1 - MISFITS), np.diff(some.starts))
        for indices, share in zip(some.indices[worst].T, self.shares, strict=True):
            column = np.bincount(indices, some.values[worst], len(share))[:, None] + share
            misfits.append((column * (MISFITS * mass.sum() / column.sum())).astype(np.float32))
        mass += 1e-3 * mass.mean()
        sized = [rows * (mass / (column_sums(rows) + 1e-30)).astype(np.float32) for rows in counts]
        return sized, misfits

    def split(self, counts: list[Array], size: int, random: np.random.Generator) -> list[Array]:
        """Cuts each row of some components at random."""
        chosen, found = random.permutation(rank := counts[0].shape[1])[: size - rank], []
        for rows in counts:
            halves = rows[:, chosen] * self._noise((len(rows), len(chosen)), random) / 2
            found.append(np.hstack([rows, halves]))
            found[-1][:, chosen] -= halves
        return found

    def _noise(self, shape: tuple[int, int], random: np.random.Generator) -> Array:
        """Around 1, and well within 0 and 2."""
        return 1 + 1.4 * math.sqrt(self.contrast) * (random.random(shape, np.float32) - 0.5)
