"""The blocks that were lost and have not exchanged since, and whether a fit may converge without them.

The center still holds such a block's counts. Blocks that were lost together inherit shares of their sum, so
once one of them has exchanged, the center holds only an estimate of the others' counts.

Rules:
- A block that was lost before the fit first seemed to converge must exchange again. Later losses do not put
  the end off, since those blocks' counts are as fresh as the evidence.
- So must a block whose counts are only an estimate.

This only says when the evidence counts. The final center never holds inherited counts (`Plan.closes`).
"""

from collections.abc import Collection

import msgspec

ESTIMATED = -2


class LostBlocks(msgspec.Struct):
    since: dict[int, int] = {}
    """By block: the last step before its loss, or ESTIMATED. Those with the same one were lost together."""
    converged_in: int | None = None
    """The step in which the fit first seemed to converge."""
    is_waiting: bool = False
    """Whether only they keep it from ending."""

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

    def allow_convergence(self, step: int) -> bool:
        """`step` has just measured the center of the step before it."""
        self.converged_in = first = step if self.converged_in is None else self.converged_in
        self.is_waiting = any(own < first - 1 for own in self.since.values())
        return not self.is_waiting

    def are_awaited(self, ready: Collection[int]) -> bool:
        return self.is_waiting and self.since.keys().isdisjoint(ready)
