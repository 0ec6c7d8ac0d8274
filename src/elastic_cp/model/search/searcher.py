"""What runs trials on one node."""

from collections.abc import Callable
from typing import Protocol

from elastic_cp.model.block import Array
from elastic_cp.model.losses import loss_of
from elastic_cp.model.problem import Problem
from elastic_cp.model.search.annealing import AnnealingSearcher
from elastic_cp.model.search.overgrowing import OvergrowingSearcher
from elastic_cp.model.search.restarting import RestartingSearcher
from elastic_cp.model.search.samples import Sample, searches_as_poisson
from elastic_cp.model.search.tournament import Trial


class Searcher(Protocol):
    def run(
        self, trial: Trial, parent: list[Array] | None, stopped: Callable[[], bool]
    ) -> tuple[float, list[Array]]:
        """A score that compares with the other searchers', and the rows of every mode but the slice mode.

        `parent` has a row of NaN for each new label. Runs in a thread, and returns soon after `stopped()`.
        """


def make_searcher(problem: Problem, training: Sample, validation: Sample, margins: list[Array]) -> Searcher:
    general = OvergrowingSearcher if loss_of(problem).signed else RestartingSearcher
    kind = AnnealingSearcher if searches_as_poisson(problem) else general
    return kind(problem, training, validation, margins)
