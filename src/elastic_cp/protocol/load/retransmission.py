"""Makes up for what blocks lack from the chunks that readers have kept, so that little is read again.

A block takes a chunk only if that continues its receipts in every piece. So the chunks of one piece go in
order, also from different nodes, and the rest of the piece is read only after them.
"""

import asyncio
from collections import defaultdict
from collections.abc import Iterable, Mapping, Sequence
from typing import TypeVar

from elastic_cp.protocol.core.ports import Member
from elastic_cp.protocol.core.tasks import every
from elastic_cp.protocol.epochs.view import View
from elastic_cp.protocol.load.messages import Resend
from elastic_cp.tensor.scatter.receipts import Owed, Stretch

K = TypeVar("K")

RESENT_AT_ONCE = 2


class Resending:
    def __init__(
        self,
        view: View,
        kept: Mapping[Member, Sequence[Sequence[Stretch]]],
        owed: list[Owed],
        *,
        of_keys: bool,
    ) -> None:
        self._view, self._of_keys = view, of_keys
        self._splits = {(node, at): each for node, own in kept.items() for at, each in enumerate(own)}
        resent, self.unread = plan_resending(owed, self._splits) if self._splits else ([], owed)
        self._turns = {node: asyncio.Semaphore(RESENT_AT_ONCE) for node in kept}
        self._arrivals: dict[int, list[asyncio.Event]] = defaultdict(list)
        """By piece, of the chunks that end within it."""
        self._steps = []
        for split, blocks in resent:
            stretches, arrival = self._splits[split], asyncio.Event()
            earlier = [event for each in stretches if each.start for event in self._arrivals[each.piece]]
            self._steps.append((split, blocks, earlier, arrival))
            for each in stretches:
                if each.unsent is None:
                    self._arrivals[each.piece].append(arrival)

    async def run(self) -> None:
        await every(self._resend(*step) for step in self._steps)

    async def after(self, pieces: Iterable[int]) -> None:
        for piece in pieces:
            for arrival in self._arrivals[piece]:
                await arrival.wait()

    async def _resend(
        self,
        split: tuple[Member, int],
        blocks: tuple[int, ...],
        earlier: list[asyncio.Event],
        arrival: asyncio.Event,
    ) -> None:
        node, at = split
        for each in earlier:
            await each.wait()
        async with self._turns[node]:
            await self._view.call(node, Resend(self._view.epoch, at, blocks, self._of_keys))
        arrival.set()


def plan_resending(
    owed: Iterable[Owed], kept: Mapping[K, Sequence[Stretch]]
) -> tuple[list[tuple[K, tuple[int, ...]]], list[Owed]]:
    """The kept chunks with the blocks that they continue, in order, and what is then left to be read."""
    lacking: dict[tuple[int, int], frozenset[int]] = defaultdict(frozenset)
    sets: dict[tuple[int, ...], frozenset[int]] = {}
    for piece, start, blocks in owed:
        lacking[piece, start] = sets.get(blocks) or sets.setdefault(blocks, frozenset(blocks))
    resent: list[tuple[K, tuple[int, ...]]] = []
    tuples: dict[frozenset[int], tuple[int, ...]] = {}

    def in_order(blocks: frozenset[int]) -> tuple[int, ...]:
        return tuples.get(blocks) or tuples.setdefault(blocks, tuple(sorted(blocks)))

    def resend(name: K, stretches: Sequence[Stretch]) -> bool:
        if not (blocks := frozenset.intersection(*(lacking[each.piece, each.start] for each in stretches))):
            return False
        for each in stretches:
            lacking[each.piece, each.start] -= blocks
            if each.unsent is None:
                lacking[each.piece, each.stop] |= blocks
        resent.append((name, in_order(blocks)))
        return True

    while sum(resend(*each) for each in kept.items()):
        pass
    return resent, [Owed(*place, in_order(blocks)) for place, blocks in sorted(lacking.items()) if blocks]
