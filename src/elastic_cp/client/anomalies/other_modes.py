"""Unobserved labels of modes that `--by` does not name, such as a dark station in a sum by fares.

Rules:
- The margin tells such a mode apart too, so that only the cells that were dark are left out.
- If that would make too many cells, the labels' rows are left out of every input and every model.
"""

import dataclasses
import math
from collections.abc import Sequence

import msgspec

from elastic_cp.client.anomalies.periods import Axis, Period
from elastic_cp.client.anomalies.question import Question
from elastic_cp.client.results import label_tables
from elastic_cp.client.results.folder import ResultFolder
from elastic_cp.client.results.modes import is_of_dates
from elastic_cp.client.results.observed import UNOBSERVED, Doubts, doubts_of
from elastic_cp.errors import InputError
from elastic_cp.model.block import Array
from elastic_cp.tensor.input.unknown.declared import Unknown
from elastic_cp.tensor.margins import MOST_CELLS
from elastic_cp.tensor.source import Filter, InputOptions


def to_be_summed(
    asked: Question, results: Sequence[ResultFolder], unknown: Unknown | None
) -> tuple[Question, Doubts]:
    """The question with the modes that are told apart too, and the labels whose rows are left out.

    `unknown` lists the later input's outages.
    """
    lists = [unknown, *(msgspec.convert(each.summary.options, InputOptions).unknown for each in results)]
    named = {column.lower() for own in lists if own for column in own.columns}
    first, clock, doubts = results[0], asked.clock, list(map(doubts_of, results))
    told = {*asked.modes, *((clock.days, clock.hours) if clock else ())}
    sizes, left_out = dict(zip(first.modes, first.shape, strict=True)), {}
    for mode in first.exported_modes:
        listed = (each for own in doubts for each in own.get(mode, {}).items())
        dark = {label: doubt for label, doubt in listed if doubt >= UNOBSERVED}
        is_withheld = any(mode in each.summary.withheld_gaps for each in results)
        if not (dark or is_withheld or mode.lower() in named) or mode in told or is_of_dates(first, mode):
            continue
        sizes[mode] += len(dark)
        cells = math.prod(sizes[each] for each in (*asked.modes, mode)) * (clock.slots if clock else 1)
        if 2 * cells <= MOST_CELLS:  # With room for new labels.
            asked = asked.with_modes([mode])
        elif is_withheld:
            raise InputError(
                f"a stripped result does not say which labels of {mode} it did not observe, and --by makes "
                f"too many cells to leave out all that it lacks; use the whole result, or say --by {mode}"
            )
        elif dark:
            left_out[mode] = dark
    return asked, left_out


def filters_against(result: ResultFolder, options: InputOptions, left_out: Doubts) -> tuple[Filter, ...]:
    return tuple(
        Filter(
            name=result.summary.names.asked_as(mode),
            keeps=False,
            listed=Filter.packed(list(labels), options.exact_labels),
            is_inherited=True,
        )
        for mode, labels in left_out.items()
    )


class ModelWithout(ResultFolder):
    """A result that expects nothing at some labels. Its columns still add up to 1."""

    def __init__(self, whole: ResultFolder, left_out: Doubts, first: ResultFolder) -> None:
        """Where it lacks such a mode, it loses the same part as the `first` result does."""
        vars(self).update(vars(whole))
        self._rest: dict[str, Array] = {}
        if lacking := {mode: own for mode, own in left_out.items() if mode not in whole.exported_modes}:
            self.weights = (
                self.weights * ModelWithout(first, lacking, first).weights.sum() / first.weights.sum()
            )
        for mode in (mode for mode in whole.exported_modes if mode in left_out):
            is_kept = label_tables.looked_up(whole.labels(mode), left_out[mode]) == 0
            rows = whole.matrix(mode) * is_kept[:, None]
            kept = rows.sum(axis=0) + whole.summary.withheld_parts.get(mode, 0.0)
            self.weights, self._rest[mode] = self.weights * kept, rows / kept.clip(1e-30)

    def matrix(self, mode: str) -> Array:
        return self._rest[mode] if mode in self._rest else super().matrix(mode)


def spread(period: Period, result: ResultFolder, axes: Sequence[Axis], like: Array) -> Period:
    """Over the axes whose modes the result lacks, as the cells of `like` are."""
    lacking = tuple(number for number, axis in enumerate(axes) if axis.mode not in result.exported_modes)
    parts = like.reshape(*(len(axis.labels) for axis in axes), -1) + 1e-30
    sums = parts.sum(axis=lacking, keepdims=True)
    cells = period.cells.reshape(sums.shape) * (parts / sums)
    return dataclasses.replace(period, cells=cells.reshape(like.shape))
