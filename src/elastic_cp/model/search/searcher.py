"""What runs trials on one node."""

from collections.abc import Callable
from typing import Protocol

import numpy as np

from elastic_cp.model.block import Array, Block
from elastic_cp.model.problem import Problem
from elastic_cp.model.search.annealing import AnnealingSearcher
from elastic_cp.model.search.redrawing import RedrawingSearcher
from elastic_cp.model.search.samples import searches_as_poisson
from elastic_cp.model.search.tournament import Trial


class Searcher(Protocol):
    def run(
        self, trial: Trial, parent: list[Array] | None, stopped: Callable[[], bool]
    ) -> tuple[float, list[Array]]:
        """A score that compares with the other searchers', and the rows of every mode but the slice mode.

        `parent` has a row of NaN for each new label. Runs in a thread, and returns soon after `stopped()`.
        """


def make_searcher(problem: Problem, training: Block, validation: Block, margins: list[Array]) -> Searcher:
    kind = AnnealingSearcher if searches_as_poisson(problem) else RedrawingSearcher
    searcher = kind(problem, training, validation, margins)
    return _KeepingNumbers(searcher) if problem.warm else searcher


class _KeepingNumbers:
    """For a warm start: each component takes the number of the parent's that it is most like."""

    def __init__(self, searcher: Searcher) -> None:
        self._searcher = searcher

    def run(
        self, trial: Trial, parent: list[Array] | None, stopped: Callable[[], bool]
    ) -> tuple[float, list[Array]]:
        assert parent is not None
        score, rows = self._searcher.run(trial, parent, stopped)
        pairs = zip(map(_of_length_one, parent), map(_of_length_one, rows), strict=True)
        likeness = np.abs(np.prod([before.T @ after for before, after in pairs], axis=0))
        order = np.zeros(len(likeness), np.int64)
        for _ in order:
            number, component = divmod(int(likeness.argmax()), len(likeness))
            order[number] = component
            likeness[number] = likeness[:, component] = -1
        return score, [each[:, order] for each in rows]


def _of_length_one(rows: Array) -> Array:
    rows = np.nan_to_num(rows)
    return np.asarray(rows / (np.linalg.norm(rows, axis=0) + 1e-30))
