"""Lets jobs into the line a few at a time. See journal/bugs/a-long-queue-under-faults.md.

A job that enters reads its dataset's record or lists its input, and is compared with every job that is awake.
A takeover, a returning machine or a burst brings up to a thousand at once, which would hold the leader's loop
for longer than its lease lasts. Jobs with priority enter first, and submitters take turns.
"""

import asyncio
from collections import deque
from operator import attrgetter

from elastic_cp.protocol.core.ports import Party

AT_ONCE = 12
LONGEST_S = 1.0
"""A job that takes longer to ask for its nodes no longer keeps others out."""


class Entrance:
    def __init__(self) -> None:
        self._entering: dict[str, asyncio.TimerHandle] = {}
        self._outside: dict[Party, deque[tuple[str, asyncio.Future[None]]]] = {}

    async def enter(self, job: str, party: Party) -> None:
        turn = asyncio.get_running_loop().create_future()
        self._outside.setdefault(party, deque()).append((job, turn))
        self._admit()
        await turn

    def clear(self, job: str) -> None:
        """It has asked for its nodes, or has left the line."""
        if timer := self._entering.pop(job, None):
            timer.cancel()
            self._admit()

    def _admit(self) -> None:
        while self._outside and len(self._entering) < AT_ONCE:
            party = max(self._outside, key=attrgetter("priority"))
            job, turn = (own := self._outside.pop(party)).popleft()
            if own:
                self._outside[party] = own
            if not turn.cancelled():
                turn.set_result(None)
                self._entering[job] = asyncio.get_running_loop().call_later(LONGEST_S, self.clear, job)
