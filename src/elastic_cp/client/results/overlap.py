"""What a warm result and its warm start both observed. Only that is compared."""

from dataclasses import dataclass

import numpy as np

from elastic_cp.client.results.comparison import Comparison, compare
from elastic_cp.client.results.folder import ResultFolder
from elastic_cp.client.results.modes import has_the_dates, mode_of_days
from elastic_cp.client.results.observed import doubts_of
from elastic_cp.client.results.periods import dates_tell_length
from elastic_cp.client.results.readings import MOSTLY_SLIGHT
from elastic_cp.model.block import Array

LEAST_CHANGE = 0.05


@dataclass(frozen=True)
class Overlap:
    modes: list[Comparison]
    """Those in which either period lacks something."""
    rank: int
    is_known: bool
    """False if the result cannot leave out what was not observed, since it lacks the rows for that."""
    is_read_alike: bool

    def kept(self) -> Array:
        """(2, rank): the part of each component that is compared, now and before."""
        return np.asarray(np.prod([np.ones((2, self.rank)), *(each.kept for each in self.modes)], axis=0))

    def kept_by_nodes(self) -> Array:
        return np.asarray(np.prod([np.ones(self.rank), *(each.kept_by_nodes for each in self.modes)], axis=0))

    def returned(self) -> Array:
        rests = [np.ones(self.rank), *(1 - each.returned for each in self.modes)]
        return np.asarray(1 - np.prod(rests, axis=0)).clip(0)

    def doubts(self) -> Array:
        """By component: the part of what is compared that one period or the other has filled in."""
        by_mode = (each.doubts[0] @ each.now + each.doubts[1] @ each.before for each in self.modes)
        return np.asarray(np.max([np.zeros(self.rank), *by_mode], axis=0))

    def filled(self, compared: Comparison, now: Array, before: Array) -> Array:
        """The same for each of a mode's labels, as a count. `now` and `before` are the components' counts.

        `before` may have a row for each label, where the calendar scales them differently.
        """
        if any(each.mode == compared.mode and each.doubts[:, ~each.is_left_out].any() for each in self.modes):
            most = np.maximum(compared.now @ now, (compared.before * before).sum(axis=1))
            return np.asarray(compared.doubts.sum(axis=0) * most)
        return np.asarray(np.maximum(compared.now * now, compared.before * before) @ self.doubts())


def overlap(result: ResultFolder) -> Overlap:
    summary, origin = result.summary, result.summary.warm_start
    assert origin is not None
    lacking: set[str | None] = {*(mode for mode, own in doubts_of(result).items() if own), *origin.doubts}
    lacking |= origin.withheld_parts.keys() & result.exported_modes
    if any(bool(own) != bool(old) for own, old in zip(summary.weekdays, origin.weekdays, strict=False)):
        if (days := mode_of_days(result)) and has_the_dates(result, days):
            lacking.add(days)
        elif dates_tell_length(result):
            lacking.add(None)
    modes = [own for mode in result.exported_modes if mode in lacking and (own := compare(result, mode))]
    is_slight = abs(sum(summary.weights) - sum(origin.weights)) <= LEAST_CHANGE * sum(origin.weights)
    options = [*origin.read_differently, *origin.unchecked]
    is_alike = not options or (MOSTLY_SLIGHT.issuperset(options) and is_slight)
    return Overlap(modes, result.rank, len(modes) == len(lacking), is_alike)
