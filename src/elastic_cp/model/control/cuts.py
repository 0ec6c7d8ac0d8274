"""When the last few blocks of a step end their passes early. See journal/the-slowest-machines.md.

Among hundreds of machines some take three times as long as most. To leave them out costs a step or two, so
they propose what they have, and their next period goes on from there.
"""

import math
from collections.abc import Mapping

from elastic_cp.model.control.lateness import STALE
from elastic_cp.model.control.tally import Tally

READY = 0.9
"""Of the blocks. More slow ones would hold the center back, and need less work instead."""
GRACE = 0.1
"""Of the time that those took."""
MOST_LAG = STALE / 4
"""Steps, as a mean over the nonzeros."""


def due_at(arrivals: list[float], blocks: int, began_at: float) -> float:
    """`arrivals` are in their order."""
    needed = math.ceil(READY * blocks)
    if len(arrivals) < needed or needed == blocks:
        return math.inf
    return arrivals[needed - 1] + GRACE * (arrivals[needed - 1] - began_at)


def aged(ages: Mapping[int, float], tally: Tally) -> dict[int, float]:
    """By block, for those that were cut: the mean age of its counts after this step, in steps."""
    cut = {block: 1 - seen / whole for block, (seen, whole) in tally.work.items() if 0 < seen < whole}
    return {block: left * (ages.get(block, 0.0) + 1) for block, left in cut.items()}


def are_harmless(ages: Mapping[int, float], tally: Tally) -> bool:
    """A replica that cannot bear a cut says that its period was not precise."""
    lag = sum(age * tally.work[block][1] for block, age in ages.items() if block in tally.work)
    return tally.precise and lag <= MOST_LAG * sum(whole for _, whole in tally.work.values())
