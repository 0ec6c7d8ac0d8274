"""The blocks that were lost and have not exchanged since, and whether a fit may converge without them.

The center still holds such a block's counts, so it is late as a slow block is (`lateness.py`). But blocks
that were lost together inherit shares of their sum. Once one of them has exchanged, the center holds only a
guess of the others' counts, and no evidence counts until those have exchanged too.

The final center never holds inherited counts (`Plan.closes`).
"""

from collections.abc import Collection

import msgspec

ESTIMATED = -2


class LostBlocks(msgspec.Struct):
    since: dict[int, int] = {}
    """By block: the last step before its loss, or ESTIMATED. Those with the same one were lost together."""
    is_waiting: bool = False
    """Whether only they keep the fit from ending."""

    def note(self, blocks: Collection[int], step: int) -> None:
        earliest = min((self.since.get(block, step) for block in blocks), default=step)
        joined = {self.since[block] for block in blocks if block in self.since}
        self.since = {block: earliest if own in joined else own for block, own in self.since.items()}
        self.since |= dict.fromkeys(blocks, earliest)

    def heard(self, blocks: Collection[int]) -> None:
        if back := {self.since.pop(block) for block in blocks if block in self.since}:
            self.since = {block: ESTIMATED if own in back else own for block, own in self.since.items()}
            self.is_waiting = False

    @property
    def leave_a_guess(self) -> bool:
        return ESTIMATED in self.since.values()

    def allow_convergence(self) -> bool:
        self.is_waiting = self.leave_a_guess
        return not self.is_waiting

    def are_awaited(self, ready: Collection[int]) -> bool:
        return self.is_waiting and self.since.keys().isdisjoint(ready)
