"""The budget for large messages on their way to other machines, which keeps the links' queues short.

It is a time. A process may have as many bytes unacknowledged as it gets through in `QUEUE_S` and two round
trips, plus `LEAST_BYTES`. The rates of a machine's processes add up to at most its link's, so together they
queue `QUEUE_S` of that link, though they share no memory and nobody knows its speed. The same holds for all
who send to one machine. This is FAST TCP's rule, for all of a process's connections together.

The peer's kernel frees the budget, not its reply. So a handler may send while its caller waits.
"""

import asyncio
from collections import defaultdict, deque
from collections.abc import Iterator
from dataclasses import dataclass, field
from typing import Any, NamedTuple, Protocol

from elastic_cp.protocol.core.ports import Request
from elastic_cp.protocol.core.tasks import now

SMALL_BYTES = 4 << 10
"""A message up to this size does not wait."""
LEAST_BYTES = 16 << 10
LEAST_FRAME_BYTES = 16 << 10
QUEUE_S = 0.05
"""More than the 40 ms by which Linux may delay an acknowledgement, or that would pass for a full link."""
MOST_STANDING_S = 0.25
"""Of a queue that other programs keep, so much counts as the path's own delay."""
MOST_GROWTH = 3.0
FRAMES = 8
"""That the budget is cut into."""
MOST_OVERTAKING = 4
"""Prompt frames in a row, so that one job's exchanges cannot starve another's loading."""
LATE_S = 1.0
"""A connection whose bytes take longer gets no more until they have arrived, and holds up no other."""
FORGOTTEN_AFTER_S = 5.0
"""Without a frame for so long, the budget is earned anew, since others may have filled the link."""
FAR_S = 0.005
"""What was earned over a longer round trip is not forgotten, since it takes several to earn."""
SOONEST_LOOK_S, LATEST_LOOK_S = 0.001, 0.008


def is_bulk(request: Request[Any], size: int) -> bool:
    """Whether the request, or its reply, draws on the budget."""
    return size > SMALL_BYTES and not request.urgent


def is_prompt(request: Request[Any], size: int) -> bool:
    return request.prompt or size <= LEAST_FRAME_BYTES


class Backlog(NamedTuple):
    unacknowledged_bytes: int = 0
    round_trip_s: float = 0.0
    """With empty queues."""
    is_unread: bool = False
    """The receiver has no room, so the bytes are not on the link."""
    machine: str = ""
    """The receiver's."""


class Flow(Protocol):
    """One direction of a connection."""

    def backlog(self) -> Backlog:
        """Empty once it has closed."""


@dataclass
class _Account:
    frames: deque[tuple[float, int]] = field(default_factory=deque)
    """When each was written, and how much of it is still on its way."""
    sent_bytes: int = 0
    is_held_up: bool = False

    def take_arrived(self, left_bytes: int) -> Iterator[tuple[float, int]]:
        while self.sent_bytes > left_bytes:
            written_at, size = self.frames.popleft()
            if (arrived_bytes := min(size, self.sent_bytes - left_bytes)) < size:
                self.frames.appendleft((written_at, size - arrived_bytes))
            self.sent_bytes -= arrived_bytes
            yield written_at, arrived_bytes


class _Waiter(NamedTuple):
    prompt: bool
    flow: Flow
    size: int
    turn: asyncio.Future[None]


class Budget:
    def __init__(self) -> None:
        self._earned_bytes = self._kept_bytes = 0.0
        self._used_bytes = 0
        self._granted_bytes = 0
        """To waiters that have yet to wake."""
        self._accounts: dict[Flow, _Account] = defaultdict(_Account)
        self._waiters: list[_Waiter] = []
        self._overtaken = 0
        self._quickest_s: dict[str, float] = {}
        """By machine, the least that a frame has taken since the last pause."""
        self._counted_at = self._spent_at = 0.0

    def frame_bytes(self) -> int:
        is_forgotten = now() - self._spent_at > FORGOTTEN_AFTER_S
        return max(
            LEAST_FRAME_BYTES, int((self._kept_bytes if is_forgotten else self._earned_bytes) / FRAMES)
        )

    async def spend(self, flow: Flow, size: int, *, prompt: bool) -> None:
        """Returns when so many bytes may be written, which must be done at once. Safe to cancel."""
        if (time := now()) - self._spent_at > FORGOTTEN_AFTER_S:
            self._count()
            self._quickest_s.clear()
            self._earned_bytes = min(self._earned_bytes, self._kept_bytes)
        if not (is_admitted := self._admits(flow)) and not self._waiters:
            self._count()
            is_admitted = self._admits(flow)
        if not is_admitted:
            loop = asyncio.get_running_loop()
            if not self._waiters:
                loop.call_later(SOONEST_LOOK_S, self._look, SOONEST_LOOK_S)
            turn = loop.create_future()
            self._waiters.append(_Waiter(prompt, flow, size, turn))
            try:
                await turn
            finally:
                if turn.done() and not turn.cancelled():
                    self._granted_bytes -= size
            time = now()
        account, self._spent_at = self._accounts[flow], time
        account.frames.append((time, size))
        account.sent_bytes += size
        self._used_bytes += size

    def _has_room(self) -> bool:
        return self._used_bytes + self._granted_bytes < LEAST_BYTES + self._earned_bytes

    def _admits(self, flow: Flow) -> bool:
        return self._has_room() and not (flow in self._accounts and self._accounts[flow].is_held_up)

    def _look(self, gap_s: float) -> None:
        """Runs while anything waits, since the kernel does not announce acknowledgements."""
        self._count()
        waiters, self._waiters = [waiter for waiter in self._waiters if not waiter.turn.done()], []
        prompt, others = (deque(each for each in waiters if each.prompt == kind) for kind in (True, False))
        while (prompt or others) and self._has_room():
            queue = (prompt or others) if self._overtaken < MOST_OVERTAKING else (others or prompt)
            waiter = queue.popleft()
            if self._admits(waiter.flow):
                self._overtaken = self._overtaken + bool(others) if waiter.prompt else 0
                self._granted_bytes += waiter.size
                waiter.turn.set_result(None)
            else:
                self._waiters.append(waiter)
        self._waiters += (*prompt, *others)
        if self._waiters:
            has_run_dry = self._granted_bytes and not self._used_bytes
            gap_s = SOONEST_LOOK_S if has_run_dry else min(2 * gap_s, LATEST_LOOK_S)
            asyncio.get_running_loop().call_later(gap_s, self._look, gap_s)

    def _count(self) -> None:
        began = time = now()
        total_bytes = self._used_bytes = 0
        for flow, account in list(self._accounts.items()):
            left_bytes, round_trip_s, is_unread, machine = flow.backlog()
            for written_at, size in account.take_arrived(left_bytes):
                standing_s = self._standing_s(machine, self._counted_at - written_at)
                # It may have arrived just after the last count. A busy process must not blame its link.
                self._earn(size, self._counted_at - written_at, QUEUE_S + max(2 * round_trip_s, standing_s))
                if round_trip_s > FAR_S:
                    self._kept_bytes = self._earned_bytes
                began, total_bytes = min(began, written_at), total_bytes + size
            if not account.frames:
                del self._accounts[flow]
                continue
            account.is_held_up = is_unread or time - account.frames[0][0] > LATE_S + 2 * round_trip_s
            self._used_bytes += 0 if account.is_held_up else account.sent_bytes
        self._counted_at = time
        if not self._waiters:
            proven_bytes = total_bytes * _scale(time - began, QUEUE_S)
            self._earned_bytes = max(self._earned_bytes, proven_bytes)

    def _standing_s(self, machine: str, took_s: float) -> float:
        """A queue that even the quickest frame met is other programs', so giving way cannot shorten it."""
        quickest_s = self._quickest_s[machine] = min(self._quickest_s.get(machine, MOST_STANDING_S), took_s)
        return quickest_s if quickest_s > QUEUE_S else 0.0

    def _earn(self, size: int, took_s: float, allowed_s: float) -> None:
        """Once a whole budget has arrived, it has been scaled to take the allowed time."""
        change = size * (_scale(took_s, allowed_s) - self._earned_bytes / (LEAST_BYTES + self._earned_bytes))
        if change < 0 or self._waiters:  # A budget that is not used up says nothing of a larger one.
            self._earned_bytes = max(0.0, self._earned_bytes + change)


def _scale(took_s: float, allowed_s: float) -> float:
    return allowed_s / max(took_s, allowed_s / MOST_GROWTH)
