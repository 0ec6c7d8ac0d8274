"""Reads another member's own copy of some keys, for which it needs neither its leader nor a write.

Such a copy may lag. So it is read at a fixed revision, or once the member has applied the log far enough.
These calls never fail: they try until they are cancelled.
"""

import asyncio
import contextlib
import functools
from collections.abc import Awaitable, Callable
from typing import Any, TypeVar

from elastic_cp.cluster.ledger.gateway import Answer, Gateway
from elastic_cp.protocol.core.ports import LedgerUnavailable
from elastic_cp.protocol.core.tasks import first

T = TypeVar("T")

FIRST_RETRY_S, LONGEST_RETRY_S = 0.005, 0.2


async def at_revision_of(answer: Answer, gateway: Gateway, keys: dict[str, Any]) -> Answer:
    """A member refuses a revision that it has not reached."""
    request = keys | {"revision": answer.revision, "serializable": True}
    return await _insist(lambda: gateway.ask_another("kv/range", request, {answer.member}))


async def caught_up_with(answer: Answer, gateway: Gateway, keys: dict[str, Any]) -> Answer:
    """By entries of the log. Revisions cannot tell, since a member that has missed a write counts too few."""

    async def applied(member: str) -> int | None:
        status = await gateway.post_to(member, "maintenance/status", {})
        return int(status.get("raftAppliedIndex", 0)) or None

    async def copy_of(member: str) -> Answer | None:
        if (await applied(member) or 0) < needed:
            return None
        return Answer(member, await gateway.post_to(member, "kv/range", keys | {"serializable": True}), False)

    needed = await _insist(lambda: applied(answer.member))
    others = [member for member in gateway if member != answer.member]
    return await first(*(_insist(functools.partial(copy_of, member)) for member in others))


async def _insist(attempt: Callable[[], Awaitable[T | None]]) -> T:
    wait_s = FIRST_RETRY_S
    while True:
        with contextlib.suppress(LedgerUnavailable):
            if (found := await attempt()) is not None:
                return found
        await asyncio.sleep(wait_s)
        wait_s = min(2 * wait_s, LONGEST_RETRY_S)
