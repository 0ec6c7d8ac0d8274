"""Refuses an earlier period whose rows were chosen otherwise than the input's.

Rules:
- A list that only one period was read with is tried on the other's rows, and must leave them as they are.
- Where the earlier rows cannot tell, the list must make no difference to the later ones.
- An input that lacks the column of an earlier period's list has been cleaned already.
- Only the user can tell that a `--where` is the one that was stripped from the result. A baseline with
  such a list is left out.
- A dataset's list, whose rows are gone, is tried on the earlier model where the earlier input is gone too.
"""

import itertools
from collections.abc import Callable, Sequence
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from elastic_cp.client.input_names import DATASET
from elastic_cp.client.notes import warn
from elastic_cp.client.results import readings
from elastic_cp.client.results.folder import ResultFolder
from elastic_cp.client.results.readings import choices_of, only_of
from elastic_cp.errors import InputError
from elastic_cp.model.block import Array
from elastic_cp.tensor.labelling import left_out
from elastic_cp.tensor.margins import Margin
from elastic_cp.tensor.source import Filter, InputOptions

LEAST_OF_ALL, LEAST_OF_A_LABEL = 0.98, 0.8
"""What a list must keep."""
LEAST_LOSS = 20
"""A label that loses less is no anomaly for it."""
_CONSENT = "if both periods have the same kinds of rows all the same, say --read-alike"


class Rows(NamedTuple):
    """A period's input."""

    options: InputOptions
    margin: Margin
    summed: Callable[[InputOptions], Margin]
    paths: Sequence[str] = ()

    def passing(self, own: Filter) -> "Rows | None":
        """None if they lack its column."""
        own = replace(own, is_inherited=True, is_of_dataset=False)
        options = replace(self.options, where=(*self.options.where, own))
        try:
            return Rows(options, self.summed(options), self.summed)
        except InputError:  # A dataset also refuses a filter that no row passes.
            if own.listed and self.has_column_of(own):
                return Rows(options, Margin.empty(len(self.margin.labels)), self.summed)
            return None

    def has_column_of(self, own: Filter) -> bool:
        return self.passing(Filter(name=own.name, keeps=False, listed="")) is not None

    def without(self, own: Filter) -> Margin:
        where = tuple(each for each in self.options.where if each != own)
        lists = tuple(each for each in self.options.leave_out if each[1] != own.listed)
        return self.summed(replace(self.options, where=where, leave_out=lists))


def is_read_alike(
    result: ResultFolder,
    earlier: Rows | None,
    first: ResultFolder,
    later: Rows,
    options: InputOptions,
    by: Sequence[str],
) -> bool:
    """False for a baseline that cannot be checked. One that differs is refused.

    The `later` rows have `options` that go back to the `first` result's. `by` lead a margin.
    """
    summary, where = result.summary, result.location
    names = readings.differences(readings.reading_of(first.summary), readings.reading_of(summary))
    if later.margin.clock and (times := [name for name in names if name in readings.OF_TIMES]):
        raise InputError(
            f"{where} was read with another {times[0]} than {first.location}, so its days are others; "
            "fit it with the same, or if its times are alike all the same, say --read-alike"
        )
    untried = [name for name in names if name in readings.OF_FLAWS]
    if (applied := later.margin.applied) is not None:  # A dataset goes by its own, and not by another's.
        options = replace(options, where=(*(own for own in options.where if not own.is_of_dataset), *applied))
    fitted, chosen = choices_of(summary), choices_of(first.summary, options)
    if summary.dataset and DATASET + summary.dataset.name in later.paths:
        fitted, chosen = ([own for own in each if not own.filter.is_of_dataset] for each in (fitted, chosen))
    for own in only_of(fitted, only_of(fitted, chosen)):
        if own.filter.listed is None and own.option == readings.WHERE:
            doubt = (
                f"{where} was fitted with --where {own.filter.name}, whose labels were stripped "
                "and may be others than the input's"
            )
            if result is first:
                raise InputError(f"{doubt}; use the whole result, or {_CONSENT}")
            warn(f"{doubt}, so it is left out; use the whole result, or {_CONSENT}", stacklevel=3)
            return False
    for own in only_of(fitted, chosen):
        if own.filter.listed is None and own.option == readings.LEAVE_OUT:
            untried.append(own.option)
        elif own.filter.listed is None:
            if later.has_column_of(own.filter):
                raise InputError(
                    f"{where} was fitted with a --where {own.filter.name} that the input is not read with, "
                    f"and its labels were stripped; use the whole result, or {_CONSENT}"
                )
        elif kept := later.passing(own.filter):
            if loss := _loss(later.margin, kept.margin, by):
                raise InputError(
                    f"{where} was fitted with {own}, which keeps {loss} the input, so the rest would seem to "
                    f"be new; read both with the same filters, or {_CONSENT}"
                )
            later = kept
    for own in (own for own in only_of(chosen, fitted) if own.filter.listed is not None):
        if earlier and (kept := earlier.passing(own.filter)):
            if loss := _loss(earlier.margin, kept.margin, by):
                raise InputError(
                    f"{own} keeps {loss} what {where} was fitted to, so the rest would "
                    "seem to be missing; compare with a fit that has this filter, or omit it"
                )
        elif not earlier and own.filter in (applied or ()):  # The dataset lacks the rows that it took.
            if own.filter.keeps or own.filter.labels or not _spares(result, own.filter, by):
                raise InputError(
                    f"{where} was fitted without {own}, which the dataset has and which may take much of "
                    f"that result's input; compare with a fit that has this filter, or {_CONSENT}"
                )
        elif loss := _loss(later.without(own.filter), later.margin, by):
            raise InputError(
                f"{where} was fitted without {own}, which keeps {loss} the input and cannot be tried on that "
                f"result's; compare with a fit that has this filter, or {_CONSENT}"
            )
    if untried:
        note = f"{where} was read differently from {first.location}, by {', '.join(untried)}"
        warn(note, stacklevel=3)
    return True


def _spares(result: ResultFolder, own: Filter, by: Sequence[str]) -> bool:
    """Whether the model shows that leaving out these labels keeps nearly all. It needs their rows."""
    mode = result.summary.names.called(own.name)
    if mode is None or mode not in result.exported_modes or not own.listed:
        return False
    lost, zeros = np.zeros(result.rank), result.summary.reading().strip_zeros
    for labels, rows in itertools.chain(*result.groups(mode)):
        lost += result.weights * rows[left_out.among(labels, own.listed, but_for_zeros=zeros)].sum(axis=0)
    if mode in by or lost.sum() > (1 - LEAST_OF_ALL) * result.weights.sum():
        return bool(lost.sum() < LEAST_LOSS)
    matrices = (result.matrix(each) for each in by if each in result.exported_modes)
    return not any(_are_hit(own @ result.weights, own @ (result.weights - lost)).any() for own in matrices)


def _are_hit(sums: Array, left: Array) -> Array:
    return np.asarray((left < LEAST_OF_A_LABEL * sums) & (sums - left >= LEAST_LOSS))


def _loss(whole: Margin, kept: Margin, by: Sequence[str]) -> str | None:
    """Words for how little is kept, unless that is nearly all."""
    if (share := kept.sums.sum() / (whole.sums.sum() or np.nan)) < LEAST_OF_ALL:
        return f"{share:.0%} of"
    for axis, mode in enumerate(by if kept.sums.size else ()):
        others = tuple({*range(whole.sums.ndim)} - {axis})
        places, sums = whole.labels[axis].positions_in(kept.labels[axis]), whole.sums.sum(others)
        left = np.where(places < 0, 0, kept.sums.sum(others)[places])
        if (is_hit := _are_hit(sums, left)).any():
            return f"{(left[is_hit] / sums[is_hit]).min():.0%} of one {mode} in"
    return None
