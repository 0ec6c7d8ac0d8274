"""When the last few blocks of a step end their passes early. See journal/the-slowest-machines.md.

Among hundreds of machines some take three times as long as most. To leave them out costs a step or two, so
they propose what they have, and their next period goes on from there.
"""

import math

from elastic_cp.model.control.lateness import SLIGHT
from elastic_cp.model.control.tally import Tally

READY = 0.9
"""Of the blocks. More slow ones would hold the center back, and need less work instead."""
GRACE = 0.1
"""Of the time that those took."""


def due_at(arrivals: list[float], blocks: int, began_at: float) -> float:
    """`arrivals` are in their order."""
    needed = math.ceil(READY * blocks)
    if len(arrivals) < needed or needed == blocks:
        return math.inf
    return arrivals[needed - 1] + GRACE * (arrivals[needed - 1] - began_at)


def lag(tally: Tally) -> float:
    """The mean age of the nonzeros' counts, in steps, if the blocks always get as far as they have."""
    ages = sum(whole * (whole / seen - 1) for seen, whole in tally.work.values() if 0 < seen < whole)
    return ages / max(1, sum(whole for _, whole in tally.work.values()))


def are_harmless(tally: Tally) -> bool:
    """A replica that cannot bear a cut says that its period was not precise."""
    return tally.precise and lag(tally) <= SLIGHT
