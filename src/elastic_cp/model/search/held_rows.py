"""The rows that a searcher holds: of a large mode only the busiest, since a sample hardly touches the others.

Training starts the others as it does a warm start's new labels. Every searcher holds the same rows, so their
scores compare. journal/a-search-at-half-the-cost.md has the measurements.
"""

from collections.abc import Callable

import numpy as np
from msgspec.structs import replace

from elastic_cp.model.block import Array
from elastic_cp.model.losses import loss_of
from elastic_cp.model.problem import Problem
from elastic_cp.model.search.row_groups import Grouping, held_places, in_one_group
from elastic_cp.model.search.samples import Sample
from elastic_cp.model.search.searcher import Searcher
from elastic_cp.model.search.tournament import Trial
from elastic_cp.model.training.slice_rows import selected


class HeldRows:
    def __init__(self, problem: Problem, margins: list[Array]) -> None:
        """`margins` are those of the modes other than the slice mode, over the whole tensor."""
        self._problem, self._margins = problem, margins
        self.places = [held_places(problem, margin) for margin in margins]
        """By mode, the held rows in rising order."""
        self._cut = {n: held for n, held in enumerate(self.places) if len(held) < len(margins[n])}

    def searcher(
        self, make: Callable[[Problem, Sample, Sample, list[Array]], Searcher], own: Sample, common: Sample
    ) -> Searcher:
        """Its parents and its models have only the held rows."""
        problem, margins = self._problem, self._margins
        if not self._cut:
            return make(problem, own, common, margins)
        if loss_of(problem).signed:
            held = [margin[places] for margin, places in zip(margins, self.places, strict=True)]
            return make(problem, self._without_others(own), self._without_others(common), held)
        # Their entries still tell of the other modes.
        groups = {n: in_one_group(held, len(margins[n])) for n, held in self._cut.items()}
        tied = [Grouping(each.block, margins, groups) for each in (own, common)]
        own, common = replace(own, block=tied[0].sample), replace(common, block=tied[1].sample)
        return _WithLastRow(make(problem, own, common, tied[0].margins), set(self._cut))

    def _without_others(self, sample: Sample) -> Sample:
        block, sizes, mask = sample.block, list(sample.block.sizes), sample.block.mask
        numbers = {
            n: in_one_group(held, len(self._margins[n])).astype(block.indices.dtype)
            for n, held in self._cut.items()
        }
        are_held = [(numbers[n] < len(held))[block.indices[:, n]] for n, held in self._cut.items()]
        block = selected(block, np.all(are_held, axis=0))
        for n, held in self._cut.items():
            block.indices[:, n] = numbers[n][block.indices[:, n]]
            sizes[mode := n + (n >= block.slice_mode)] = len(held)
            mask = mask and mask.taken(mode, held)
        return replace(sample, block=replace(block, sizes=tuple(sizes), mask=mask))


class _WithLastRow:
    """Around a searcher that has one more row in some modes, for all that it does not hold."""

    def __init__(self, searcher: Searcher, modes: set[int]) -> None:
        self._searcher, self._modes = searcher, modes

    def run(
        self, trial: Trial, parent: list[Array] | None, stopped: Callable[[], bool]
    ) -> tuple[float, list[Array]]:
        parent = parent and [
            np.vstack([rows, np.maximum(1 - np.nansum(rows, axis=0), 0)]) if n in self._modes else rows
            for n, rows in enumerate(parent)
        ]
        score, found = self._searcher.run(trial, parent, stopped)
        return score, [rows[:-1] if n in self._modes else rows for n, rows in enumerate(found)]
