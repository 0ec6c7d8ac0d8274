"""How far the nodes have come through their ranges of a dataset. The ranges are equal, so a few tell."""

import asyncio
import statistics
from collections.abc import Awaitable, Iterable
from typing import Never, TypeVar

from elastic_cp.protocol.core.ports import Epoch, Member, Request
from elastic_cp.protocol.core.tasks import every, first
from elastic_cp.protocol.epochs.session import Session
from elastic_cp.protocol.epochs.view import View

T = TypeVar("T")

ASK_EVERY_S = 1.0
NODES_ASKED = 4


class GetShareDone(Request[float], frozen=True):
    epoch: Epoch


async def share_done(session: Session, _: GetShareDone) -> float:
    return session.share_done


def note_step(session: Session, ends: tuple[int, int], step: tuple[int, int]) -> None:
    """It is about to begin."""
    session.share_done = (step[0] - ends[0]) / (ends[1] - ends[0])


async def showing(view: View, nodes: Iterable[Member], work: Awaitable[T]) -> T:
    asked, request = list(dict.fromkeys(nodes)), GetShareDone(view.epoch)

    async def keep_asking() -> Never:
        while True:
            await asyncio.sleep(ASK_EVERY_S)
            some = asked[:: max(1, len(asked) // NODES_ASKED)]
            view.writer.done = statistics.fmean(await every(view.call(node, request) for node in some))

    return await first(work, keep_asking())
