"""The budget for large messages on their way to other machines, which keeps the links' queues short.

It is a time. A process may have as many bytes unacknowledged as it gets through in `QUEUE_S` and two round
trips, plus `LEAST_BYTES`. The rates of a machine's processes add up to at most its link's, so together they
queue `QUEUE_S` of that link, though they share no memory and nobody knows its speed. This is FAST TCP's rule,
for all of a process's connections together.

The same rule holds again for its bytes to each machine, and the machines take turns. Otherwise all would
spend their whole budgets on the one that has fallen behind.

The peer's kernel frees the budget, not its reply. So a handler may send while its caller waits.
"""

import asyncio
from collections import defaultdict, deque
from collections.abc import Iterator
from dataclasses import dataclass, field
from typing import Any, NamedTuple, Protocol

from elastic_cp.protocol.core.inbound import InboundQueue
from elastic_cp.protocol.core.ports import Request
from elastic_cp.protocol.core.tasks import now

SMALL_BYTES = 4 << 10
"""A message up to this size does not wait."""
LEAST_BYTES = 16 << 10
LEAST_FRAME_BYTES = 16 << 10
QUEUE_S = 0.025
"""Half of a usual queue, and several of the gaps between looks."""
MOST_STANDING_S = 0.25
"""Of a queue that other programs keep, so much counts as the path's own delay."""
MOST_GROWTH = 3.0
LOST_SCALE, WARY_GROWTH, WARY_S = 0.4, 1.1, 2.0
"""A frame that is so late was probably sent again, and growth is then slow for a while. A queue shorter than
`QUEUE_S` shows in no other way, and the frames that it lets through would outweigh those that it drops."""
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


class Flow(Protocol):
    """One direction of a connection."""

    machine: str
    """The receiver's."""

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


@dataclass
class _Window:
    earned_bytes: float = 0.0
    kept_bytes: float = 0.0
    """What a pause leaves of them."""
    used_bytes: int = 0
    granted_bytes: int = 0
    """To waiters that have yet to wake."""
    is_used_up: bool = False
    """At this count. Otherwise it says nothing of a larger one."""
    arrived_bytes: int = 0
    arrived_in_s: float = 0.0
    quickest_s: float = MOST_STANDING_S
    """The least that a frame has taken since the last pause."""

    def has_room(self) -> bool:
        return self.used_bytes + self.granted_bytes < LEAST_BYTES + self.earned_bytes

    def forget(self) -> None:
        self.earned_bytes, self.quickest_s = min(self.earned_bytes, self.kept_bytes), MOST_STANDING_S

    def standing_s(self, took_s: float) -> float:
        """A queue that even the quickest frame met is other programs', so giving way cannot shorten it."""
        self.quickest_s = min(self.quickest_s, took_s)
        return self.quickest_s if self.quickest_s > QUEUE_S else 0.0

    def begin_count(self, *, has_waiters: bool) -> None:
        self.is_used_up = has_waiters and not self.has_room()
        self.used_bytes, self.arrived_bytes, self.arrived_in_s = 0, 0, 0.0

    def earn(self, size: int, scale: float, age_s: float, *, is_far: bool) -> None:
        """Once a whole window has arrived, it has been scaled to take the allowed time."""
        change = size * (scale - self.earned_bytes / (LEAST_BYTES + self.earned_bytes))
        if change < 0 or self.is_used_up:
            self.earned_bytes = max(0.0, self.earned_bytes + change)
        if is_far:
            self.kept_bytes = self.earned_bytes
        self.arrived_bytes, self.arrived_in_s = self.arrived_bytes + size, max(self.arrived_in_s, age_s)

    def end_count(self) -> None:
        if not self.is_used_up:
            proven_bytes = self.arrived_bytes * _scale(self.arrived_in_s, QUEUE_S)
            self.earned_bytes = max(self.earned_bytes, proven_bytes)


class _Waiter(NamedTuple):
    turn: asyncio.Future[None]
    flow: Flow
    size: int


class Budget:
    def __init__(self) -> None:
        self.inbound = InboundQueue()
        self._whole = _Window()
        self._by_machine: dict[str, _Window] = defaultdict(_Window)
        self._accounts: dict[Flow, _Account] = defaultdict(_Account)
        self._prompt: dict[str, deque[_Waiter]] = {}
        self._others: dict[str, deque[_Waiter]] = {}
        """By machine, in the order of their turns."""
        self._overtaken = 0
        self._is_looking = False
        self._counted_at = self._spent_at = self._wary_until = 0.0

    def frame_bytes(self, flow: Flow) -> int:
        whole, its = self._whole, self._by_machine[flow.machine]
        if now() - self._spent_at > FORGOTTEN_AFTER_S:
            return max(LEAST_FRAME_BYTES, int(min(whole.kept_bytes / FRAMES, its.kept_bytes)))
        return max(LEAST_FRAME_BYTES, int(min(whole.earned_bytes / FRAMES, its.earned_bytes)))

    async def spend(self, flow: Flow, size: int, *, prompt: bool) -> None:
        """Returns when so many bytes may be written, which must be done at once. Safe to cancel."""
        if (time := now()) - self._spent_at > FORGOTTEN_AFTER_S:
            self._count()
            for window in (self._whole, *self._by_machine.values()):
                window.forget()
        if not (is_admitted := self._admits(flow)) and not self._is_looking:
            self._count()
            is_admitted = self._admits(flow)
        if not is_admitted:
            await self._wait(self._prompt if prompt else self._others, flow, size)
            time = now()
        account, self._spent_at = self._accounts[flow], time
        account.frames.append((time, size))
        account.sent_bytes += size
        for window in self._windows(flow):
            window.used_bytes += size

    async def _wait(self, queues: dict[str, deque[_Waiter]], flow: Flow, size: int) -> None:
        loop = asyncio.get_running_loop()
        if not self._is_looking:
            self._is_looking = True
            loop.call_later(SOONEST_LOOK_S, self._look, SOONEST_LOOK_S)
        waiter = _Waiter(loop.create_future(), flow, size)
        queues.setdefault(flow.machine, deque()).append(waiter)
        try:
            await waiter.turn
        finally:
            if waiter.turn.done() and not waiter.turn.cancelled():
                self._grant(flow, -size)
            else:
                _take_out(queues, waiter)

    def _windows(self, flow: Flow) -> tuple[_Window, _Window]:
        return self._whole, self._by_machine[flow.machine]

    def _grant(self, flow: Flow, size: int) -> None:
        for window in self._windows(flow):
            window.granted_bytes += size

    def _admits(self, flow: Flow) -> bool:
        has_room = self._whole.has_room() and self._by_machine[flow.machine].has_room()
        return has_room and not (flow in self._accounts and self._accounts[flow].is_held_up)

    def _look(self, gap_s: float) -> None:
        """Runs while anything waits, since the kernel does not announce acknowledgements."""
        self._count()
        has_run_dry = False
        for waiter in self._turns():
            has_run_dry = has_run_dry or not self._whole.used_bytes
            self._grant(waiter.flow, waiter.size)
            waiter.turn.set_result(None)
        self._is_looking = bool(self._prompt or self._others)
        if self._is_looking:
            gap_s = SOONEST_LOOK_S if has_run_dry else min(2 * gap_s, LATEST_LOOK_S)
            asyncio.get_running_loop().call_later(gap_s, self._look, gap_s)

    def _turns(self) -> Iterator[_Waiter]:
        prompt, others = self._admitted(self._prompt), self._admitted(self._others)
        while True:
            for kind in (prompt, others) if self._overtaken < MOST_OVERTAKING else (others, prompt):
                if waiter := next(kind, None):
                    self._overtaken = self._overtaken + bool(self._others) if kind is prompt else 0
                    yield waiter
                    break
            else:
                return

    def _admitted(self, queues: dict[str, deque[_Waiter]]) -> Iterator[_Waiter]:
        machines = deque(queues)
        while machines and self._whole.has_room():
            if self._by_machine[machine := machines.popleft()].has_room():
                ready = (each for each in queues[machine] if not each.turn.done() and self._admits(each.flow))
                if waiter := next(ready, None):
                    _take_out(queues, waiter)
                    if machine in queues:
                        machines.append(machine)
                    yield waiter

    def _count(self) -> None:
        time, inbound_s = now(), min(self.inbound.wait_s(), MOST_STANDING_S)
        self._whole.begin_count(has_waiters=self._is_looking)
        busy = {flow.machine: self._by_machine[flow.machine] for flow in self._accounts}
        for machine, window in busy.items():
            window.begin_count(has_waiters=machine in self._prompt or machine in self._others)
        for flow, account in list(self._accounts.items()):
            left_bytes, round_trip_s, is_unread = flow.backlog()
            for written_at, size in account.take_arrived(left_bytes):
                # It may have arrived just after the last count. A busy process must not blame its link.
                took_s = self._counted_at - written_at
                path_s = max(2 * round_trip_s, busy[flow.machine].standing_s(took_s), inbound_s)
                scale = _scale(took_s, QUEUE_S + path_s)
                if scale < LOST_SCALE:
                    self._wary_until = time + WARY_S
                scale = min(scale, WARY_GROWTH) if time < self._wary_until else scale
                for window in self._windows(flow):
                    window.earn(size, scale, time - written_at, is_far=round_trip_s > FAR_S)
            if not account.frames:
                del self._accounts[flow]
                continue
            account.is_held_up = is_unread or time - account.frames[0][0] > LATE_S + 2 * round_trip_s
            for window in () if account.is_held_up else self._windows(flow):
                window.used_bytes += account.sent_bytes
        self._counted_at = time
        if time >= self._wary_until:
            for window in (self._whole, *busy.values()):
                window.end_count()


def _take_out(queues: dict[str, deque[_Waiter]], waiter: _Waiter) -> None:
    """Its machine has then had its turn."""
    queue = queues.pop(waiter.flow.machine)
    queue.remove(waiter)
    if queue:
        queues[waiter.flow.machine] = queue


def _scale(took_s: float, allowed_s: float) -> float:
    return allowed_s / max(took_s, allowed_s / MOST_GROWTH)
