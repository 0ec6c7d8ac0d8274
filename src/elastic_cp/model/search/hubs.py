"""A trial beside hubs: a few labels of a shared mode, such as stations, that hold nearly all counts.

A random start puts the hubs into every component. Each is then busy with their counts, and EM is on a
plateau where it hardly sees the other labels. So this trial searches the tensor without the hubs, and then
gives them components of their own.
"""

from collections.abc import Callable, Sequence
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from elastic_cp.model.block import Array
from elastic_cp.model.problem import Problem
from elastic_cp.model.search.annealing import AnnealingSearcher
from elastic_cp.model.search.samples import Sample
from elastic_cp.model.search.tournament import Trial
from elastic_cp.model.solvers.drowning import hubs_among
from elastic_cp.model.training.slice_rows import selected


class Hubs(NamedTuple):
    mode: int
    """Among the shared modes."""
    labels: Array
    """The largest first."""


def hubs_in(margins: Sequence[Array]) -> Hubs | None:
    """Those of the shared mode in which they leave least to the other labels."""
    found = [Hubs(mode, hubs_among(margin)) for mode, margin in enumerate(margins)]
    hubs = max(found, key=lambda each: float(margins[each.mode][each.labels].sum()))
    return hubs if len(hubs.labels) else None


class AroundHubs:
    def __init__(
        self, problem: Problem, training: Sample, common: Sample, margins: list[Array], hubs: Hubs
    ) -> None:
        """`margins` are those of the modes other than the slice mode, over the whole tensor."""
        self._hubs, rank = hubs, problem.settings.rank
        block = common.weighed(unit=problem.totals.absolute / problem.totals.nnz)
        scale = problem.totals.absolute / block.values.sum(dtype=np.float64)

        def margins_at(entries: Array) -> list[Array]:
            pairs = zip(block.indices[entries].T, margins, strict=True)
            return [scale * (np.bincount(at, block.values[entries], len(m)) + 1e-12) for at, m in pairs]

        labels = block.indices[:, hubs.mode]
        others = ~np.isin(labels, hubs.labels)
        rest = margins_at(others)
        total, nnz = float(rest[0].sum()), max(round(problem.totals.nnz * others.mean()), 1)
        problem = replace(problem, totals=replace(problem.totals, nnz=nnz, total=total, absolute=total))
        samples = self._without_hubs(training), self._without_hubs(common)
        self._ways: list[tuple[AnnealingSearcher, list[Array]]] = []
        """Hubs may share one component or have one each: a searcher for the others, and their columns."""
        for count in sorted({1, min(len(hubs.labels), rank - 1)}):
            smaller = replace(problem, settings=replace(problem.settings, rank=rank - count))
            own = [margins_at(np.isin(labels, some)) for some in np.array_split(hubs.labels, count)]
            columns = [
                np.column_stack([each / each.sum() for each in mode]) for mode in zip(*own, strict=True)
            ]
            self._ways.append((AnnealingSearcher(smaller, *samples, rest), columns))

    def rows(self, trial: Trial, parent: list[Array] | None, stopped: Callable[[], bool]) -> list[Array]:
        mode, labels = self._hubs
        searcher, columns = self._ways[trial.seed % len(self._ways)]
        if parent is not None:
            kept = np.argsort(-np.nansum(parent[mode][labels], axis=0))[columns[0].shape[1] :]
            parent = [rows[:, kept] + np.float32(1e-20) for rows in parent]
            parent[mode][labels] = 0
        found = searcher.run(trial, parent, stopped)[1]
        found[mode][labels] = 0
        pairs = zip(found, columns, strict=True)
        return [np.hstack([rows / rows.sum(axis=0), own], dtype=np.float32) for rows, own in pairs]

    def _without_hubs(self, sample: Sample) -> Sample:
        others = ~np.isin(sample.block.indices[:, self._hubs.mode], self._hubs.labels)
        return replace(sample, block=selected(sample.block, others))
