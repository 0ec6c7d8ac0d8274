"""Which private modes may be riders, and which components a handful of those make.

Any private mode may be, unless it is a time, or so short that an average label is heavy, as a direction is.
The riders of a dataset, and a mode that is called a card or a rider, are so at any size.
"""

from collections.abc import Mapping, Sequence

import numpy as np

from elastic_cp.client.results.folder import ResultFolder
from elastic_cp.client.results.hidden import why_hidden
from elastic_cp.client.results.modes import MOST_IN_A_SERIES, OF_TIME, time_of
from elastic_cp.client.results.spread import spread_of
from elastic_cp.client.results.summary import Spread
from elastic_cp.tensor.labelling.riders import RIDERS
from elastic_cp.tensor.labelling.shown import is_public_by_name
from elastic_cp.tensor.labelling.subjects import is_among
from elastic_cp.tensor.labelling.users import HANDFUL
from elastic_cp.tensor.members import HEAVY_SHARE


def maybe_people(result: ResultFolder) -> list[str]:
    """Cards and riders first, and then the longest."""
    summary, sizes = result.summary, dict(zip(result.modes, result.shape, strict=True))

    def may_be(mode: str) -> bool:
        if is_public_by_name(mode, summary.public) or not why_hidden(result, mode) or _is_time(result, mode):
            return False
        return _is_of_riders(result, mode) or not _is_short(result, mode)

    return sorted(
        filter(may_be, result.modes), key=lambda mode: (not _is_of_riders(result, mode), -sizes[mode])
    )


def _is_of_riders(result: ResultFolder, mode: str) -> bool:
    return mode == result.summary.riders or is_among(mode, RIDERS)


def riders_of(result: ResultFolder) -> list[str]:
    """Of those, the long mode and any that is called a card or a rider. The others are as likely places."""
    long_mode = result.modes[result.summary.slice_mode]
    return [mode for mode in maybe_people(result) if mode == long_mode or _is_of_riders(result, mode)]


def mode_to_assign(result: ResultFolder) -> str:
    """People, or else the longest mode that is not a time: a week has more hours than a town has stops."""
    sizes = dict(zip(result.modes, result.shape, strict=True))
    people = maybe_people(result)
    return people[0] if people else max(sizes, key=lambda mode: (not _is_time(result, mode), sizes[mode]))


def _is_time(result: ResultFolder, mode: str) -> bool:
    is_short = result.shape[result.mode_index(mode)] <= MOST_IN_A_SERIES
    is_named = is_among(mode, OF_TIME if is_short else "hour weekday")
    return bool(result.summary.made_from(mode)[1] or time_of(result, mode) or is_named)


def makers_of(result: ResultFolder) -> list[str]:
    """The modes by which components are judged. Without likelier people, that is the longest private one."""
    known = {*result.summary.public, *result.summary.common_labels}
    long_mode = result.modes[result.summary.slice_mode]
    known |= {mode for mode in result.modes if mode != long_mode and is_public_by_name(mode, ())}
    hidden = [mode for mode in result.modes if mode not in known and why_hidden(result, mode)]
    hidden.sort(key=lambda mode: -result.shape[result.mode_index(mode)])
    return maybe_people(result) or [mode for mode in hidden if not _is_time(result, mode)][:1]


def handfuls(result: ResultFolder, spreads: Mapping[str, Spread]) -> dict[int, str]:
    """The components whose patterns a handful of people may have made, each with their mode.

    A pattern is still its warm start's if it was held fixed, has not settled, or has nobody to move it.
    """
    summary, own = result.summary, _handfuls(result, spreads, result.summary.weights)
    is_held = summary.options.get("fix") or not summary.converged
    for number, mode in earlier_handfuls(result).items():
        if number < result.rank and (is_held or mode not in spreads or not spreads[mode].effective[number]):
            own[number] = mode
    return dict(sorted(own.items()))


def earlier_handfuls(result: ResultFolder) -> dict[int, str]:
    """The same for its warm start."""
    if (origin := result.summary.warm_start) is None:
        return {}
    found = _handfuls(result, origin.spread, origin.weights) if origin.handfuls is None else origin.handfuls
    return {number: mode for number, mode in found.items() if mode not in result.summary.public}


def _handfuls(
    result: ResultFolder, spreads: Mapping[str, Spread], weights: Sequence[float]
) -> dict[int, str]:
    """Beside the first mode, one does not count if most of the weight is like that in it, as among places."""
    found: dict[int, str] = {}
    people, sizes = makers_of(result), np.abs(weights)
    for mode in reversed(people):
        few = [number for number in range(len(sizes)) if _may_be_a_handful(spreads.get(mode), number)]
        if mode == people[0] or 2 * sizes[few].sum() < sizes.sum():
            found |= dict.fromkeys(few, mode)
    return found


def spreads_to_keep(result: ResultFolder) -> dict[str, Spread]:
    """What `handfuls` needs of a warm start. A factor is read only where the summary leaves a doubt."""
    spreads = dict(result.summary.spread)
    for mode in makers_of(result):
        is_in_doubt = any(_may_be_a_handful(spreads.get(mode), number) for number in range(result.rank))
        if is_in_doubt and (found := spread_of(result, mode)):
            spreads[mode] = found
    return {mode: Spread(own.effective, heavy=own.heavy) for mode, own in spreads.items()}


def _is_short(result: ResultFolder, mode: str) -> bool:
    return result.shape[result.mode_index(mode)] * HEAVY_SHARE <= 1


def _may_be_a_handful(spread: Spread | None, number: int) -> bool:
    """If a handful have half of a component, it is more concentrated than four handfuls of equal labels."""
    if spread is None or not spread.heavy:
        return spread is None or 0 < spread.effective[number] < 4 * (HANDFUL - 1)
    count, share = spread.heavy[number]
    return 0 < spread.effective[number] < HANDFUL or (count < HANDFUL and share > 1 / 2)
