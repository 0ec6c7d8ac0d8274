"""Links of limited bandwidth between machines, under the production budget and rule for starvation.

Each machine has a queue each way, which drops what does not fit. A stream is a coarse TCP: its window grows
until a packet is lost, and then halves. The packet is sent again after a time that doubles, though not
at once on a connection of heartbeats.
"""

import functools
import math
import zlib
from collections import defaultdict, deque
from dataclasses import dataclass
from typing import Any

import msgspec

from elastic_cp.protocol.core import codec, registry
from elastic_cp.protocol.core.budget import Backlog, Budget, is_bulk, is_prompt
from elastic_cp.protocol.core.starvation import LOOK_EVERY_S, Standstill, Verdict
from tests.simulation import inputs

FIRST_REPEAT_S = 0.2
STEADY_REPEATS, THIN_PACKETS = 6, 4
"""As under `sockets.repeat_steadily`: so many keep the first wait, while fewer packets are on their way."""
FOLDER_CHARACTERS = 34
LEDGER_VALUE = registry.encode(None)[:3]
"""How each begins. It is compressed, so its size would depend on the folder's letters too."""


def _size_anywhere(body):
    """Messages name the input's temporary folder, whose length must not change a seed's run."""

    def renamed(item):
        if isinstance(item, str):
            return item.replace(inputs.top(), "x" * FOLDER_CHARACTERS)
        if isinstance(item, bytes) and item.startswith(LEDGER_VALUE):  # As the leader passes it on.
            return renamed(msgspec.msgpack.decode(zlib.decompress(item[1:])))
        if isinstance(item, dict):
            return dict(map(renamed, item.items()))
        return tuple(map(renamed, item)) if isinstance(item, list | tuple) else item

    may_name_it = inputs.top().encode() in body or LEDGER_VALUE in body
    return len(codec.dumps(renamed(codec.loads(body, Any))) if may_name_it else body)


class Links:
    def __init__(self, world, bytes_per_s, queue_s, packet_bytes, extra_bytes):
        """The tensor is tiny, so `extra_bytes` has what to add to a request and to its reply, by its kind."""
        assert bytes_per_s * queue_s > 3 * packet_bytes, "every real queue holds a few packets"
        self.world, self.after, self.packet_bytes = world, world.scheduler.after, packet_bytes
        self._bytes_per_s, self._queue_s, self._extra_bytes = bytes_per_s, queue_s, extra_bytes
        self._free_at = defaultdict(float)
        self._budgets = defaultdict(Budget)
        self._streams = {}
        self.busy_s = defaultdict(float)
        """By machine and direction."""
        self.longest_wait_s = 0.0

    def carry(self, flight, body, *, is_reply, is_cut, on_arrival, on_failure):
        """Called in the sender's process. `is_cut(urgent)` says whether the path loses such packets."""
        sender, receiver = (flight.caller.place, flight.callee)[:: -1 if is_reply else 1]
        if sender.machine == receiver.machine:
            on_arrival()
            return
        key = sender.process, receiver, flight.request.urgent, is_reply
        if key not in self._streams or self._streams[key].is_closed:
            route = (sender.machine, "out"), (receiver.machine, "in")
            self._streams[key] = Stream(self, sender.process, route, is_cut, urgent=flight.request.urgent)
        stream = self._streams[key]
        size = _size_anywhere(body) + self._extra_bytes.get(flight.kind, (0, 0))[is_reply]
        stream.silence_s = flight.caller.silence_s
        budget = self._budgets[sender.process] if is_bulk(flight.request, size) else None
        message = stream.expect(on_arrival, on_failure)
        sender.process.create_task(stream.send(message, size, budget, prompt=is_prompt(flight.request, size)))

    def transmit(self, route, size, on_arrival, on_loss):
        if not route:
            on_arrival()
        elif (wait_s := max(0.0, self._free_at[route[0]] - self.world.now)) > self._queue_s:
            self.world.counts["packets dropped by full queues"] += 1
            on_loss()
        else:
            busy_s = size / self._bytes_per_s
            self.busy_s[route[0]] += busy_s
            self.longest_wait_s = max(self.longest_wait_s, wait_s)
            self._free_at[route[0]] = self.world.now + wait_s + busy_s
            self.after(wait_s + busy_s, self.transmit, route[1:], size, on_arrival, on_loss)


@dataclass(eq=False)
class Message:
    on_arrival: object
    on_failure: object


@dataclass
class Packet:
    size: int
    ends: Message | None
    has_arrived: bool = False


class Stream:
    """One direction of a connection."""

    def __init__(self, links, process, route, is_cut, *, urgent=False):
        self.is_closed, self.silence_s, self.machine = False, math.inf, route[-1][0]
        self._links, self._process, self._route = links, process, route
        self._is_cut, self._urgent = is_cut, urgent
        self._messages, self._unsent, self._window = [], deque(), deque()
        self._unacknowledged_bytes, self._window_packets = 0, 2
        self._moved_at, self._standstill = -math.inf, None
        self._is_watched = self._is_trying = self._is_trial = False

    def backlog(self):
        return Backlog(0 if self.is_closed else self._unacknowledged_bytes)

    def expect(self, on_arrival, on_failure):
        self._messages.append(Message(on_arrival, on_failure))
        if not self._is_watched:
            self._is_watched, self._standstill = True, Standstill(self._links.world.now)
            self._links.after(LOOK_EVERY_S, self._look)
        return self._messages[-1]

    async def send(self, message, size, budget, *, prompt):
        while size and not self.is_closed:
            size -= (frame_bytes := min(size, budget.frame_bytes(self)) if budget else size)
            if budget:
                await budget.spend(self, frame_bytes, prompt=prompt)
            self._write(frame_bytes, None if size else message)

    def _write(self, size, ends):
        if not self._unacknowledged_bytes:
            self._moved_at = self._links.world.now
        self._unacknowledged_bytes += size
        full = self._links.packet_bytes
        for left in range(size, 0, -full):
            self._unsent.append(Packet(min(left, full), ends if left <= full else None))
        self._fill_window()

    def _fill_window(self):
        while self._unsent and len(self._window) < self._window_packets:
            self._window.append(self._unsent.popleft())
            self._transmit(self._window[-1], FIRST_REPEAT_S, 0)

    def _transmit(self, packet, repeat_s, repeats):
        if self.is_closed:
            return

        def repeat():
            self._window_packets = max(1, self._window_packets // 2)
            is_steady = self._urgent and repeats < STEADY_REPEATS and len(self._window) < THIN_PACKETS
            self._links.after(repeat_s, self._transmit, packet, repeat_s * (2 - is_steady), repeats + 1)

        if self._is_cut(self._urgent):
            repeat()
        else:
            self._links.transmit(self._route, packet.size, functools.partial(self._arrive, packet), repeat)

    def _arrive(self, packet):
        packet.has_arrived = True
        while self._window and self._window[0].has_arrived and not self.is_closed:
            oldest, self._moved_at = self._window.popleft(), self._links.world.now
            self._unacknowledged_bytes -= oldest.size
            self._window_packets += bool(self._unsent)
            if oldest.ends:
                self._messages.remove(oldest.ends)
                oldest.ends.on_arrival()
        self._fill_window()

    def _look(self):
        now = self._links.world.now
        still_s = now - self._moved_at if self._unacknowledged_bytes else 0.0
        verdict = self._standstill.judge(now, still_s, self.silence_s)
        is_replaced = self._is_trial and still_s > 1.5 * LOOK_EVERY_S  # At its second look, as in TcpNetwork.
        if verdict is Verdict.CUT or is_replaced or not self._process.alive:
            self.is_closed = True
            for message in self._messages:
                message.on_failure()
        elif self._messages:
            if verdict is Verdict.DOUBTED and not self._is_trying:
                self._try_path()
            self._links.after(LOOK_EVERY_S, self._look)
        else:
            self._is_watched = False

    def _try_path(self):
        def end():
            self._is_trying = False

        def succeed():
            self._standstill.prove_path()
            end()

        self._links.world.counts["trials of a path"] += 1
        trial = Stream(self._links, self._process, self._route, self._is_cut)
        trial._is_trial = self._is_trying = True
        trial._write(self._links.packet_bytes, trial.expect(succeed, end))
