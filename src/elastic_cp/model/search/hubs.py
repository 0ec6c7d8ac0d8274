"""A trial beside hubs: a few labels of the shared modes, such as stations, that hold nearly all counts.

A random start puts the hubs into every component. Each is then busy with their counts, and EM is on a
plateau where it hardly sees the other labels. So this trial searches the tensor without the hubs, and then
gives them components of their own. Giant slices beside them are left out likewise.
"""

from collections.abc import Callable

import numpy as np
from msgspec.structs import replace

from elastic_cp.model.block import Array
from elastic_cp.model.problem import Problem
from elastic_cp.model.search.annealed_trial import AnnealingSearcher
from elastic_cp.model.search.samples import Sample
from elastic_cp.model.search.tournament import Trial
from elastic_cp.model.solvers.dominance import Hub, beside, hubs_that_hide
from elastic_cp.model.training.slice_rows import selected


def hubs_in(problem: Problem, training: Sample, common: Sample, contrast: float) -> list[Hub]:
    """None if they leave nothing to search. Telling giant slices from the others may take another nat."""
    unit = problem.totals.absolute / problem.totals.nnz
    hubs = hubs_that_hide(common.lightened().weighed(unit=unit), contrast - (common.lighter is not None))
    return hubs if hubs and all(_others(each, hubs).any() for each in (training, common)) else []


class AroundHubs:
    def __init__(
        self, problem: Problem, training: Sample, common: Sample, margins: list[Array], hubs: list[Hub]
    ) -> None:
        """`margins` are those of the modes other than the slice mode, over the whole tensor."""
        self._hubs, rank = hubs, problem.settings.rank
        block = common.weighed(unit=problem.totals.absolute / problem.totals.nnz)
        scale = problem.totals.absolute / block.values.sum(dtype=np.float64)

        def margins_at(entries: Array) -> list[Array]:
            pairs = zip(block.indices[entries].T, margins, strict=True)
            return [scale * (np.bincount(at, block.values[entries], len(m)) + 1e-12) for at, m in pairs]

        others = _others(common, hubs)
        rest = margins_at(others)
        total, nnz = float(rest[0].sum()), max(round(problem.totals.nnz * others.mean()), 1)
        problem = replace(problem, totals=replace(problem.totals, nnz=nnz, total=total, absolute=total))
        own, shared = (replace(s, block=selected(s.block, _others(s, hubs))) for s in (training, common))
        self._ways: list[tuple[AnnealingSearcher, list[Array]]] = []
        """A searcher for the others, and the hubs' columns."""
        for parts in _divisions(common, hubs, rank - 1):
            smaller = replace(problem, settings=replace(problem.settings, rank=rank - len(parts)))
            columns = [
                np.column_stack([each / each.sum() for each in mode])
                for mode in zip(*map(margins_at, parts), strict=True)
            ]
            self._ways.append((AnnealingSearcher(smaller, own, shared, rest), columns))

    def rows(self, trial: Trial, parent: list[Array] | None, stopped: Callable[[], bool]) -> list[Array]:
        searcher, columns = self._ways[trial.seed % len(self._ways)]
        if parent is not None:
            pairs = zip(columns, parent, strict=True)
            likeness = np.prod([np.sqrt(own.T) @ np.sqrt(np.nan_to_num(rows)) for own, rows in pairs], axis=0)
            kept = np.argsort(-likeness.max(axis=0))[columns[0].shape[1] :]
            parent = self._cleared([rows[:, kept] + np.float32(1e-20) for rows in parent])
        pairs = zip(self._cleared(searcher.run(trial, parent, stopped)[1]), columns, strict=True)
        return [np.hstack([rows / rows.sum(axis=0), own], dtype=np.float32) for rows, own in pairs]

    def _cleared(self, rows: list[Array]) -> list[Array]:
        for hub in self._hubs:
            rows[hub.mode][hub.label] = 0
        return rows


def _others(sample: Sample, hubs: list[Hub]) -> Array:
    return np.asarray(beside(hubs, sample.block.indices) & ~_of_giants(sample))


def _divisions(sample: Sample, hubs: list[Hub], most: int) -> list[list[Array]]:
    """The entries of each component, if each mode's hubs share one, and if each hub has its own."""
    giants, modes = _of_giants(sample), dict.fromkeys(hub.mode for hub in hubs)
    by_count: dict[int, list[Array]] = {}
    for groups in ([[hub for hub in hubs if hub.mode == mode] for mode in modes], [[hub] for hub in hubs]):
        parts = [~(beside(group, sample.block.indices) | giants) for group in groups]
        parts += [giants] * bool(giants.any())
        count = min(len(parts), most)
        by_count.setdefault(count, [some.max(axis=0) for some in np.array_split(np.array(parts), count)])
    return list(by_count.values())


def _of_giants(sample: Sample) -> Array:
    """True at the entries of giant slices."""
    lengths = np.diff(sample.block.starts)
    return np.repeat(np.zeros(len(lengths), bool) if sample.lighter is None else sample.lighter < 1, lengths)
