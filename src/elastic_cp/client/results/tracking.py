"""Each component of the first of several results, followed through the others.

Rules:
- Patterns are compared by the mean of their modes' cosines. The riders and dates, which are new in every
  period, do not count. Nor does a mode in which a result has none of the first's labels, as numbered days.
- A result that was warm-started from one in the series keeps that one's numbers, however far a component has
  moved. Any other is matched with the first, one to one, the most alike pair first.
"""

from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np

from elastic_cp.client.results.first_selves import of_length_one
from elastic_cp.client.results.folder import ResultFolder
from elastic_cp.client.results.lookup import ABSENT, rows_among
from elastic_cp.client.results.modes import is_of_dates
from elastic_cp.client.results.people import riders_of
from elastic_cp.errors import InputError
from elastic_cp.model.block import Array
from elastic_cp.model.search.stability import paired


@dataclass(frozen=True)
class Stage:
    """One result. Each array has an entry for each of the first result's components."""

    result: ResultFolder
    numbers: Array
    """Its own component, or ABSENT where it has too few."""
    cosines: dict[str, Array]

    @property
    def similarities(self) -> Array:
        return np.asarray(np.mean(list(self.cosines.values()), axis=0).round(4))

    @property
    def weights(self) -> Array:
        return self.result.weights[self.numbers]

    @property
    def shares(self) -> Array:
        return np.asarray(np.abs(self.weights) / (np.abs(self.result.weights).sum() or 1))


def followed(results: Sequence[ResultFolder]) -> list[Stage]:
    first, modes, stages = results[0], _compared_modes(results), list[Stage]()
    patterns = {mode: (first.labels(mode), of_length_one(first.matrix(mode))) for mode in modes}
    for result in results:
        cosines = {}
        for mode, (labels, before) in patterns.items():
            rows, now = rows_among(result.labels(mode), labels), of_length_one(result.matrix(mode))
            cosines[mode] = np.abs(before[rows[rows != ABSENT]].T @ now[rows != ABSENT])
        numbers = _kept_numbers(result, stages) if stages else np.arange(first.rank)
        if numbers is None:
            numbers = _matched(np.mean(list(cosines.values()), axis=0))
        own = {mode: each[np.arange(first.rank), numbers] for mode, each in cosines.items()}
        stages.append(Stage(result, numbers, own))
    return stages


def _compared_modes(results: Sequence[ResultFolder]) -> list[str]:
    first = results[0]
    for result in results:
        if set(result.modes) != set(first.modes):
            raise InputError(
                f"{result.location} has the modes {', '.join(result.modes)}, "
                f"but {first.location} has {', '.join(first.modes)}"
            )
        if result.summary.loss_name != first.summary.loss_name:
            raise InputError(
                f"{result.location} has the {result.summary.loss_name} loss, "
                f"but {first.location} has {first.summary.loss_name}"
            )
    riders = riders_of(first)
    held = [mode for mode in first.modes if all(mode in result.exported_modes for result in results)]
    lasting = [mode for mode in held if mode not in riders and not is_of_dates(first, mode)]
    if not (modes := [mode for mode in lasting if _keeps_a_label(results, mode)]):
        raise InputError(
            "the results share no labels but riders and dates, so their patterns cannot be compared"
        )
    return modes


def _keeps_a_label(results: Sequence[ResultFolder], mode: str) -> bool:
    first = results[0].labels(mode)
    return all((rows_among(later.labels(mode), first) != ABSENT).any() for later in results[1:])


def _kept_numbers(result: ResultFolder, earlier: Sequence[Stage]) -> Array | None:
    origin = result.summary.warm_start
    for stage in earlier:
        if origin and stage.result.summary.identity == (origin.job, origin.version):
            return stage.numbers if stage.result.rank == result.rank else None
    return None


def _matched(likeness: Array) -> Array:
    (first_rank, rank), size = likeness.shape, max(likeness.shape)
    numbers = paired(np.pad(1 + likeness, [(0, size - first_rank), (0, size - rank)]))[0][:first_rank]
    return np.where(numbers < rank, numbers, ABSENT)
