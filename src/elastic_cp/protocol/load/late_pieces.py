"""Has other machines read the last pieces of a shuffle, when all wait for one whose reads lag.

Two readers may cut a piece into different chunks, so they cannot race. A new epoch shuts the first one out,
and the blocks' receipts then say from which row the second must go on.
"""

import asyncio
import contextlib
from collections.abc import Iterator
from typing import Never

from elastic_cp.protocol.core.ports import Member
from elastic_cp.protocol.core.tasks import now
from elastic_cp.protocol.epochs.stragglers import LATE_S, lags
from elastic_cp.protocol.epochs.view import Recover, View, some
from elastic_cp.protocol.load.messages import Shuffle
from elastic_cp.protocol.nodes.heartbeats import TICK_S

LATE_BUNDLES = 2.0
"""As a multiple of what a bundle usually takes."""


class UnderWay:
    def __init__(self, view: View) -> None:
        self._view = view
        self._bundles: dict[int, tuple[Member, Shuffle, float]] = {}
        self._ended, self._took_s = 0, 0.0

    @contextlib.contextmanager
    def reading(self, node: Member, request: Shuffle) -> Iterator[None]:
        self._bundles[request.bundle] = node, request, now()
        yield
        self._ended += 1
        self._took_s += now() - self._bundles.pop(request.bundle)[-1]

    async def leave_the_late(self) -> Never:
        view = self._view
        while not (self._bundles and all(self._is_late(*each) for each in self._bundles.values())):
            await asyncio.sleep(TICK_S)
        machines = {node.machine for node, _, _ in self._bundles.values()}
        view.blind.lagging |= machines
        text = f"reading lags on {some(sorted(machines))}; other machines read instead"
        await view.writer.write(lambda record: view.writer.noted(record, text))
        raise Recover

    def _is_late(self, node: Member, request: Shuffle, began: float) -> bool:
        """Rows from a machine's own copy of a file could not be joined to another's."""
        view, usual_s = self._view, self._took_s / max(1, self._ended)
        return (
            now() - began > max(LATE_S, LATE_BUNDLES * usual_s)
            and lags(view, node)
            and node.machine not in view.blind.lagging
            and all(order.source.machines is None for order in request.orders)
        )
