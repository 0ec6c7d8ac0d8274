"""Which private modes may be riders, and which components a handful of those make.

Any private mode may be, unless it is a time, or so short that an average label is heavy, as a direction is.
A mode that is called a card or a rider is one at any size.
"""

from collections.abc import Mapping, Sequence

import numpy as np

from elastic_cp.client.results.folder import ResultFolder
from elastic_cp.client.results.hidden import why_hidden
from elastic_cp.client.results.modes import time_of
from elastic_cp.client.results.names import is_among
from elastic_cp.client.results.privacy import is_public_by_name
from elastic_cp.client.results.spread import HEAVY_SHARE, spread_of
from elastic_cp.client.results.summary import Spread

HANDFUL = 10
_RIDERS = "card rider"


def maybe_people(result: ResultFolder) -> list[str]:
    """Cards and riders first, and then the longest."""
    summary, sizes = result.summary, dict(zip(result.modes, result.shape, strict=True))

    def may_be(mode: str) -> bool:
        if is_public_by_name(mode, summary.public) or not why_hidden(result, mode) or _is_time(result, mode):
            return False
        return is_among(mode, _RIDERS) or not _is_short(result, mode)

    return sorted(filter(may_be, result.modes), key=lambda mode: (not is_among(mode, _RIDERS), -sizes[mode]))


def riders_of(result: ResultFolder) -> list[str]:
    """Of those, the long mode and any that is called a card or a rider. The others are as likely places."""
    long_mode = result.modes[result.summary.slice_mode]
    return [mode for mode in maybe_people(result) if mode == long_mode or is_among(mode, _RIDERS)]


def mode_to_assign(result: ResultFolder) -> str:
    """People, or else the longest mode that is not a time: a week has more hours than a town has stops."""
    sizes = dict(zip(result.modes, result.shape, strict=True))
    people = maybe_people(result)
    return people[0] if people else max(sizes, key=lambda mode: (not _is_time(result, mode), sizes[mode]))


def _is_time(result: ResultFolder, mode: str) -> bool:
    return bool(result.summary.made_from(mode)[1] or time_of(result, mode))


def handfuls(result: ResultFolder, spreads: Mapping[str, Spread], weights: Sequence[float]) -> dict[int, str]:
    """The components that a handful of people make, each with their mode. `spreads` may be the warm start's.

    Beside the first mode, one does not count if most of the weight is like that in it, as among places. Nor
    does a short one in which every component is: the whole input is then that of a few.
    """
    found: dict[int, str] = {}
    people, sizes = maybe_people(result), np.abs(weights)
    for mode in reversed([mode for mode in people if mode in spreads]):
        few = [number for number in range(len(sizes)) if _is_a_handful(spreads[mode], number)]
        is_all = len(few) == len(sizes) and _is_short(result, mode)
        if not is_all and (mode == people[0] or 2 * sizes[few].sum() < sizes.sum()):
            found |= dict.fromkeys(few, mode)
    return dict(sorted(found.items()))


def spreads_to_keep(result: ResultFolder) -> dict[str, Spread]:
    """What `handfuls` needs of a warm start. A factor is read only where the summary leaves a doubt.

    If a handful have half of a component, it is more concentrated than four handfuls of equal labels.
    """
    spreads = dict(result.summary.spread)
    for mode in maybe_people(result):
        is_in_doubt = mode not in spreads or any(0 < each < 4 * HANDFUL for each in spreads[mode].effective)
        if is_in_doubt and (found := spread_of(result, mode)):
            spreads[mode] = found
    return {mode: Spread(own.effective, heavy=own.heavy) for mode, own in spreads.items()}


def _is_short(result: ResultFolder, mode: str) -> bool:
    return result.shape[result.mode_index(mode)] * HEAVY_SHARE <= 1


def _is_a_handful(spread: Spread, number: int) -> bool:
    count, share = spread.heavy[number] if spread.heavy else (0, 0.0)
    return 0 < spread.effective[number] < HANDFUL or (count < HANDFUL and share > 1 / 2)
