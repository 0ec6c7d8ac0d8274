"""Calls between simulated processes. Requests and replies pass through the production codec.

It behaves as TCP does where that is the harder case: a paused process acknowledges and never answers, a
machine without power is silent, and a killed process refuses connections. It also does what TCP does not:
it reorders, repeats, and delivers to whoever has the address by then.
"""

import asyncio
from dataclasses import dataclass

from elastic_cp.protocol.core import codec
from elastic_cp.protocol.core.ports import Request, Unreachable
from elastic_cp.protocol.core.refusals import refusal_of
from elastic_cp.protocol.nodes.heartbeats import Probe
from tests.simulation.loop import settle

RETRANSMIT_S = 0.3
PING_BYTES = 60


@dataclass
class Weather:
    """Each is the chance for one message."""

    lost: float = 0.0
    repeated: float = 0.0
    late: float = 0.0


@dataclass(eq=False)
class Flight:
    """One call."""

    caller: "Network"
    callee: object
    address: str
    request: Request
    body: bytes
    answer: asyncio.Future
    server: object = None
    """The process that is handling it."""

    @property
    def kind(self):
        return type(self.request).__name__


class Wires:
    def __init__(self, world):
        self.weather = Weather()
        self.latency_s = 0.001
        self.delays = []
        """Functions that give the seconds by which to hold up a flight's request, if any."""
        self.links = None
        """Without any, bandwidth has no limit."""
        self.by_address = {}
        self.flights = {}
        self._cuts = []
        self._world = world
        self._random = world.random("network")
        self._ping_random = world.random("pings")
        self._after = world.scheduler.after

    def cut(self, senders, receivers, *, replies_pass=False, urgent_pass=False):
        """Loses what the senders send to the receivers. Returns the function that mends it.

        With `replies_pass` it acts as a firewall: the receivers can still call the senders. With
        `urgent_pass` it acts as a path that drops large packets, so that heartbeats show nothing.
        """
        cut = (tuple(senders), tuple(receivers), replies_pass, urgent_pass)
        self._cuts.append(cut)
        self.notice_silence()
        return lambda: self._cuts.remove(cut)

    def notice_silence(self):
        """Waiting calls are probed, and fail if a path stays broken."""
        for flight in self.flights:
            if self._is_broken(flight):
                self._after(flight.caller.silence_s, self._fail_if_broken, flight)

    def reset(self, process):
        for flight in self.flights:
            if flight.server is process:
                self._after(self._latency(), self._fail, flight, "connection reset")

    def send(self, flight):
        delay_s = self._latency() + sum(delay(flight) or 0 for delay in self.delays)
        if self._happens("repeated"):
            self._after(delay_s + self._long_delay(), self._repeat, flight)
        if self._happens("lost"):
            self._break(flight)
            if self._random.random() < 0.5:
                return
        self._carry(flight, None, lambda: self._after(delay_s, self._arrive, flight, self._world.now))

    def ping(self, flight, is_reply=False):
        """One packet each way, which nothing repeats, and which needs no process."""
        sender, receiver = (flight.caller.place, flight.callee)[:: -1 if is_reply else 1]

        def arrive():
            self._after(
                self.latency_s, *((settle, flight.answer, None) if is_reply else (self.ping, flight, True))
            )

        if self._blocks(flight, is_reply=is_reply) or self._ping_random.random() < self.weather.lost:
            return
        if self.links and sender.machine != receiver.machine:
            self.links.transmit(
                ((sender.machine, "out"), (receiver.machine, "in")), PING_BYTES, arrive, lambda: None
            )
        else:
            arrive()

    def _carry(self, flight, reply, on_arrival):
        if self.links is None:
            on_arrival()
            return
        self.links.carry(
            flight,
            reply if isinstance(reply, bytes) else flight.body,
            is_reply=reply is not None,
            is_cut=lambda urgent: self._blocks(flight, is_reply=reply is not None, urgent=urgent),
            on_arrival=on_arrival,
            on_failure=lambda: self._fail(flight, "timed out"),
        )

    def _arrive(self, flight, sent_at):
        if self._blocks(flight, is_reply=False):
            self._retransmit(self._arrive, flight, sent_at)
        elif flight.callee.listens_at(flight.address):
            flight.server = flight.callee.process
            flight.server.create_task(self._serve(flight, flight.callee.node, wanted=True))
            if self._is_broken(flight):
                self._after(flight.caller.silence_s, self._fail_if_broken, flight)
        elif self._is_broken(flight):
            self._retransmit(self._arrive, flight, sent_at)
        else:
            self._after(self._latency(), self._fail, flight, "connection refused", True)

    def _repeat(self, flight):
        if flight.callee.listens_at(flight.address):
            flight.callee.process.create_task(self._serve(flight, flight.callee.node, wanted=False))

    async def _serve(self, flight, node, *, wanted):
        process, request = asyncio.get_running_loop(), flight.request
        self._world.happen("request", flight.kind, flight.callee, flight)
        process.check()
        try:
            reply = codec.dumps(await node.handle(codec.loads(flight.body, type(request))))
        except (Exception, asyncio.CancelledError) as error:
            process.check()
            reply = refusal_of(error, flight.kind)  # It logs a bug, which is a complaint.
        process.check()
        if not wanted:
            return
        if self._happens("lost"):
            self._break(flight)
        else:
            self._carry(
                flight,
                reply,
                lambda: self._after(self._latency(), self._return, flight, self._world.now, reply),
            )

    def _return(self, flight, sent_at, reply):
        if self._blocks(flight, is_reply=True):
            self._retransmit(self._return, flight, sent_at, reply)
        elif not flight.answer.done():
            settle(flight.answer, reply)
            self._world.happen("reply", flight.kind, flight.callee, flight)

    def _retransmit(self, attempt, flight, sent_at, *more):
        if self._world.now - sent_at < flight.caller.silence_s:
            self._after(RETRANSMIT_S, attempt, flight, sent_at, *more)
        else:
            self._fail(flight, "timed out")

    def _break(self, flight):
        self._after(self._random.choice((0.01, 0.1, 1)) * flight.caller.silence_s, self._fail, flight, "lost")

    def _fail_if_broken(self, flight):
        if self._is_broken(flight) or (flight.server and not flight.server.alive):
            self._fail(flight, "timed out")

    def _fail(self, flight, why, gone=False):
        settle(flight.answer, Unreachable(f"{flight.address} is unreachable: {why}", gone=gone))

    def _is_broken(self, flight):
        return self._blocks(flight, is_reply=False) or self._blocks(flight, is_reply=True)

    def _blocks(self, flight, *, is_reply, urgent=True):
        caller, callee = flight.caller.place, flight.callee
        sender, receiver = (callee, caller) if is_reply else (caller, callee)
        if not (sender.powered and receiver.powered):
            return True
        return bool(self._cuts) and any(
            sender in senders
            and receiver in receivers
            and not (is_reply and replies_pass)
            and not (urgent and flight.request.urgent and urgent_pass)
            for senders, receivers, replies_pass, urgent_pass in self._cuts
        )

    def _latency(self):
        if self._happens("late"):
            return self._long_delay()
        return self.latency_s * (0.1 + self._random.expovariate(1.0))

    def _long_delay(self):
        """From about an exchange's time to about a recovery's."""
        return self._random.choice((0.03, 0.2, 1.0)) * self._random.expovariate(1.0)

    def _happens(self, what):
        chance = getattr(self.weather, what)
        if chance and self._random.random() < chance:
            self._world.counts[f"messages {what}"] += 1
            return True
        return False


class Network:
    """One process's port."""

    def __init__(self, wires, place, process):
        self.silence_s = 4.0
        self.place = place
        self._wires = wires
        self._process = process

    async def ping(self, address):
        self._process.check()
        answer = self._process.create_future()
        self._wires.ping(Flight(self, self._wires.by_address[address], address, Probe(), b"", answer))
        await answer

    async def call(self, address, request):
        self._process.check()
        callee, answer = self._wires.by_address[address], self._process.create_future()
        flight = Flight(self, callee, address, request, codec.dumps(request), answer)
        self._wires.flights[flight] = None
        self._wires.send(flight)
        try:
            return codec.loads(await answer, request.reply_type)
        finally:
            del self._wires.flights[flight]
