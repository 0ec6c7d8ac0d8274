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
from elastic_cp.model.search.grouping import Grouping
from elastic_cp.model.search.samples import Sample
from elastic_cp.model.search.tournament import Trial
from elastic_cp.model.training.scoring import poisson_null_losses
from elastic_cp.model.training.slice_rows import slice_totals

INNER = Inner(8, 0.05, floor=0.0)
MEMORY_PER_ROW, MEMORY_SLICES_PER_COMPONENT = 5, 16
LEAST_MEMORY, MOST_MEMORY = 30_000, 800_000
"""The running average's memory is in nonzeros. A trial's phases are in memories:"""
FROM_RANDOM, SPLIT, MERGED, COOLING = 24, 20, 6, 2
PRIOR = 0.8
"""Mean values that every row is taken to have had in a memory, evenly among the components."""
COOL = 0.15
"""The heat at which trials are compared, and at which a sample's model is handed on."""
MOST_SPLITS = 64
CUT = (0.15, 0.85)
"""The range of the part of an entry that a split gives to the new component."""
PARTING = 0.04
"""Components that have melted together are moved apart by up to this part of each entry."""
COMPARED_SLICES = 3000
MISFITS = 0.005
"""The part of the slices from which a trial starts one new component."""


class AnnealingSearcher:
    def __init__(self, problem: Problem, own_sample: Sample, common: Sample, margins: list[Array]) -> None:
        """`margins` are those of the modes other than the slice mode, over the whole tensor."""
        unit = problem.totals.absolute / problem.totals.nnz
        training, validation = own_sample.weighed(unit=unit), common.weighed(unit=unit)
        margins = [margin / unit for margin in margins]
        self._problem, self._whole = problem, validation.values.sum() > 0.99 * problem.totals.nnz
        self._plain = _Oven(problem, Grouping(training, margins, None))
        self._common = _Oven(problem, Grouping(validation, margins, None))
        self._null = float(self._common.null_losses(validation).sum())

    @functools.cached_property
    def _grouped(self) -> "_Oven":
        plain = self._plain.rows
        random = np.random.default_rng([self._problem.settings.seed, len(plain.sample.values)])
        return _Oven(self._problem, Grouping(plain.sample, plain.margins, random))

    def run(
        self, trial: Trial, parent: list[Array] | None, stopped: Callable[[], bool]
    ) -> tuple[float, list[Array]]:
        """The gain over the null model on the common sample, and the rows, whose columns sum to 1."""
        oven = self._grouped if trial.grouped else self._plain
        random, rank = np.random.default_rng(trial.seed), self._problem.settings.rank
        if parent is None:
            noise = [0.05 + random.standard_exponential((len(s), rank), np.float32) for s in oven.shares]
            counts = [share * each for share, each in zip(oven.shares, noise, strict=True)]
            counts = oven.train(counts, FROM_RANDOM, trial.heat, stopped)
        else:
            pairs = zip(parent, self._plain.shares, strict=True)
            counts = oven.rows.summed([np.where(np.isnan(rows), share, rows) for rows, share in pairs])
            mass = column_sums(oven.slice_rows(counts)).astype(np.float32)
            counts = [rows * (mass + np.float32(1e-3) * mass.mean()) for rows in counts]
        if not trial.heat:
            # Training adapts them to a change, but its short memory also forgets what they knew.
            return max(
                map(self._score, (counts, oven.train(counts, SPLIT, COOL, stopped))), key=itemgetter(0)
            )
        # On groups, two rounds take no longer than another searcher's one.
        for _ in range(2 if parent and oven.rows.ties_any else 1):
            splits = min(
                rank if parent is None or random.random() < 0.5 else math.ceil(rank / 2), MOST_SPLITS
            )
            counts = oven.with_misfits(_split(counts, splits - 1, random), random)
            counts = oven.train(counts, SPLIT, trial.heat, stopped)
            for size in dict.fromkeys((rank + splits // 2, rank)):
                counts = merged_down(oven.slice_rows(counts), counts, size)
                counts = oven.train(counts, MERGED, trial.heat, stopped)
        counts = oven.train(counts, COOLING, min(trial.heat, COOL), stopped)
        score, rows = self._score(oven.rows.spread(counts))
        return score, _without_twins(rows, random)

    def _score(self, counts: list[Array]) -> tuple[float, list[Array]]:
        """After one step on the common sample, so that what is compared is not the noise of the others."""
        common, sample = self._common, self._common.rows.sample
        entries = max(1, len(sample.values))
        kernel = common.kernel(sample, counts, COOL, 2 * self._plain.memory)
        kernel.set_steps(batch=entries + 1, memory=1e-9)
        kernel.advance(entries)
        counts = kernel.finish().averages
        losses = common.kernel(sample, counts, 0.0, entries).gauge(len(sample.starts) - 1)
        rows = common.kernel(sample, counts, 0.0 if self._whole else COOL, entries / 4).replica()
        return self._null - float(losses.sum()), [
            each / column_sums(each).astype(np.float32) for each in rows
        ]


class _Oven:
    """Trains softened models on one sample, whose values are in mean values."""

    def __init__(self, problem: Problem, rows: Grouping) -> None:
        settings, sample = problem.settings, rows.sample
        self.rows, self._sample, self._cursor, self._threads = rows, sample, 0, problem.threads
        self._ridge = settings.ridge * problem.totals.absolute / problem.totals.nnz * settings.is_poisson
        self.shares = [(margin / margin.sum()).astype(np.float32)[:, None] for margin in rows.margins]
        self._sizes = sizes = np.array([len(margin) for margin in rows.margins])
        # A mode with few rows has many counts for each, and softening it only blurs what it tells apart.
        self._softness = np.sqrt(sizes / sizes.max())
        per_slice = len(sample.values) / max(1, len(sample.starts) - 1)
        wanted = max(
            MEMORY_PER_ROW * sizes.sum(),
            MEMORY_SLICES_PER_COMPONENT * min(settings.rank, MOST_SPLITS) * per_slice,
        )
        self.memory = max(1.0, min(max(wanted, LEAST_MEMORY), MOST_MEMORY, len(sample.values)))

    def kernel(self, sample: Block, counts: list[Array], heat: float, memory: float) -> Kernel:
        kernel = Kernel(sample, counts[0].shape[1], threads=self._threads)
        kernel.forget_slices()
        kernel.set_inner(INNER, self._ridge)
        # Two mini-batches make a memory.
        kernel.set_steps(batch=math.ceil(memory / 2), memory=memory / max(1, len(sample.values)))
        kernel.start_annealing(counts, 1 - heat * self._softness, PRIOR * self._sizes / memory * (heat > 0))
        return kernel

    def train(
        self, counts: list[Array], memories: int, heat: float, stopped: Callable[[], bool]
    ) -> list[Array]:
        kernel = self.kernel(self._sample, counts, heat, self.memory)
        kernel.seek(self._cursor)
        for _ in range(memories):
            if not stopped():
                kernel.advance(math.ceil(self.memory))
        self._cursor = kernel.cursor
        return kernel.finish().averages

    def slice_rows(self, counts: list[Array]) -> Array:
        """The counts of some slices."""
        starts = self._sample.starts
        slices = min(max(COMPARED_SLICES, int(np.searchsorted(starts, self.memory / 4))), len(starts) - 1)
        own = np.ones((slices, counts[0].shape[1]), np.float32)
        kernel = self.kernel(self._sample, counts, COOL, self.memory)
        kernel.set_slices(own, np.full(own.shape[1], 1.0), own)
        kernel.gauge(slices)
        return own

    def with_misfits(self, counts: list[Array], random: np.random.Generator) -> list[Array]:
        """One more component, from the slices that fit worst. No split leads to a small, separate group."""
        sample, slices = self._sample, len(self._sample.starts) - 1
        first = int(random.integers(max(1, slices - 4 * COMPARED_SLICES)))
        some = run_of_slices(sample, first, min(slices, first + 4 * COMPARED_SLICES))
        gains = self.null_losses(some) - self.kernel(some, counts, 0.0, self.memory).gauge(
            len(some.starts) - 1
        )
        totals = slice_totals(some)
        shortfalls = (totals * gains.sum() / (totals.sum() + 1e-30) - gains) / np.sqrt(totals + 1e-30)
        worst = np.repeat(shortfalls >= np.quantile(shortfalls, 1 - MISFITS), np.diff(some.starts))
        mass, found = MISFITS * float(column_sums(counts[0]).sum()), []
        for rows, indices, share in zip(counts, some.indices[worst].T, self.shares, strict=True):
            column = np.bincount(indices, some.values[worst], len(rows)) + share[:, 0]
            found.append(np.column_stack([rows, column * (mass / column.sum())]).astype(np.float32))
        return found

    def null_losses(self, sample: Block) -> Array:
        mode, margins = sample.slice_mode, self.rows.margins
        all_margins = [*margins[:mode], own := slice_totals(sample), *margins[mode:]]
        return poisson_null_losses(sample, all_margins, len(own), margins[0].sum(), 1.0)


def _without_twins(factors: list[Array], random: np.random.Generator) -> list[Array]:
    """Heat melts faint patterns into equal components: a saddle, at which training would stop at once."""
    roots = [np.sqrt(rows[:COMPARED_ROWS], dtype=np.float64) for rows in factors]
    roots = [each / np.linalg.norm(each, axis=0) for each in roots]
    overlaps = np.prod([each.T @ each for each in roots], axis=0)
    twins = (overlaps > 1 - (PARTING / 4) ** 2).sum(axis=0) > 1
    for rows in factors:
        rows[:, twins] *= random.uniform(1 - PARTING, 1 + PARTING, (len(rows), twins.sum()))
        rows[:, twins] /= rows[:, twins].sum(axis=0, dtype=np.float64)
    return factors


def _split(counts: list[Array], splits: int, random: np.random.Generator) -> list[Array]:
    """Cuts each row of some components at random. The heavier ones are likelier to be chosen."""
    mass = column_sums(counts[0]) + 1e-30
    chosen = np.argsort(random.standard_exponential(len(mass)) / mass)[:splits]
    found = []
    for rows in counts:
        halves = rows[:, chosen] * random.uniform(*CUT, (len(rows), splits)).astype(np.float32)
        found.append(np.hstack([rows, halves]))
        found[-1][:, chosen] -= halves
    return found
