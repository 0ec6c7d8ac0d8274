"""A connection that stands still on a sound path keeps its calls, and large messages wait for the budget."""

import asyncio
import socket
import time
from types import SimpleNamespace

import numpy as np
import pytest

from elastic_cp.cluster.network import server, slices, sockets
from elastic_cp.cluster.network.transport import TcpNetwork
from elastic_cp.cluster.setup import init
from elastic_cp.protocol.core.budget import Budget
from elastic_cp.protocol.core.peers import Peers
from elastic_cp.protocol.core.ports import Unreachable
from elastic_cp.protocol.core.starvation import STARVED_SILENCES
from tests.cluster.echo import Echo
from tests.cluster.test_lost_replies import lose_large_packets
from tests.cluster.test_transport import Act, Peer, UrgentAct
from tests.simulation.links import STEADY_REPEATS

SO_DETACH_FILTER = 27
SILENCE_S = 1.5


class FarPeer(Peer):
    """Its caller has another address, as if on another machine."""

    host = "127.0.0.2"

    def __init__(self, *arguments):
        super().__init__(*arguments)
        self.accepted = []

    async def connect(self):
        """Returns the caller's socket and the server's."""
        self.network.silence_s = SILENCE_S
        await self.call(Act(""))
        (line,) = self.network._lines.values()
        return line._socket, self.accepted[0]._stream.get_extra_info("socket")

    async def echo_while_starved(self, receiving):
        lose_large_packets(receiving)
        before, call = self.handled, asyncio.create_task(self.call(Echo(np.arange(10_000))))
        await asyncio.sleep(SILENCE_S + 1)
        assert not call.done()
        receiving.setsockopt(socket.SOL_SOCKET, SO_DETACH_FILTER, 0)
        np.testing.assert_array_equal(await call, np.arange(10_000))
        assert self.handled == before + 1


@pytest.fixture
def peer(tmp_path, monkeypatch):
    config = init(tmp_path / "cluster.json", ["127.0.0.1"], [])
    peer, made = FarPeer(config.key, config.caller_tls, config.server_tls), server._Caller.connection_made

    def note(caller, stream):
        peer.accepted.append(caller)
        made(caller, stream)

    monkeypatch.setattr(server._Caller, "connection_made", note)
    monkeypatch.setattr(server, "REPLY_SILENCE_S", SILENCE_S)
    return peer


def test_a_starved_request_is_not_sent_again(peer):
    async def scenario():
        _, servers = await peer.connect()
        await peer.echo_while_starved(servers)

    peer.run(scenario)


@pytest.mark.parametrize("lost_trials", [0, 1])
def test_a_starved_reply_is_kept_while_large_packets_reach_the_callers_machine(
    peer, monkeypatch, lost_trials
):
    monkeypatch.setattr(server, "REPLY_SILENCE_S", SILENCE_S + lost_trials * server.LOOK_EVERY_S)

    async def scenario():
        callers, _ = await peer.connect()
        neighbours = [TcpNetwork(peer.key, peer.caller_tls) for _ in range(1 + lost_trials)]
        for neighbour in neighbours:
            await neighbour.call(peer.address, Act(""))
        starved, *idle = peer.accepted
        starved._neighbours = lambda: peer.accepted  # So that they are tried in this order.
        for trial in idle[:lost_trials]:
            lose_large_packets(trial._stream.get_extra_info("socket"), over=0)
        await peer.echo_while_starved(callers)
        for neighbour in neighbours:
            await neighbour.close()

    peer.run(scenario)


def test_a_connection_that_was_long_idle_outlives_a_lost_probe_while_its_call_waits(peer, monkeypatch):
    """As a second job's first rows wait for the budget, on the connections that the first job left."""
    spend = Budget.spend

    async def scenario():
        callers, _ = await peer.connect()
        line = peer.network._lines[peer.address, "ordinary"]
        line.stop_watching()

        async def spend_late(budget, flow, size, *, prompt):
            monkeypatch.setattr(Budget, "spend", spend)
            await asyncio.sleep(2.3)  # The kernel has probed twice.
            callers.setsockopt(socket.SOL_SOCKET, SO_DETACH_FILTER, 0)
            await spend(budget, flow, size, prompt=prompt)

        await asyncio.sleep(STARVED_SILENCES * SILENCE_S - 1.5)
        monkeypatch.setattr(Budget, "spend", spend_late)
        lose_large_packets(callers, over=0)
        np.testing.assert_array_equal(await peer.call(Echo(np.arange(1000))), np.arange(1000))
        assert not line.closed

    peer.run(scenario)


def test_a_starved_reply_is_kept_while_other_large_replies_reach_the_callers_machine(peer, monkeypatch):
    monkeypatch.setattr(server._Caller, "_try_path", lambda _: None)  # As when no connection is idle.

    async def scenario():
        callers, _ = await peer.connect()
        neighbour = TcpNetwork(peer.key, peer.caller_tls)
        lose_large_packets(callers)
        call = asyncio.create_task(peer.call(Echo(np.arange(1000))))
        for _ in range(10):
            await neighbour.call(peer.address, Echo(np.arange(2000)))
            await asyncio.sleep((SILENCE_S + 1) / 10)
        callers.setsockopt(socket.SOL_SOCKET, SO_DETACH_FILTER, 0)
        np.testing.assert_array_equal(await call, np.arange(1000))
        await neighbour.close()

    peer.run(scenario)


def test_a_small_reply_that_is_starved_is_left_to_its_caller_to_judge(peer):
    async def scenario():
        callers, _ = await peer.connect()
        peer.network.silence_s = 30
        lose_large_packets(callers, over=0)
        call = asyncio.create_task(peer.call(Act("")))
        await asyncio.sleep(SILENCE_S + 1)
        callers.setsockopt(socket.SOL_SOCKET, SO_DETACH_FILTER, 0)
        assert await call == 1 and (peer.handled, len(peer.accepted)) == (2, 1)

    peer.run(scenario)


def test_a_heartbeat_goes_round_its_starved_connection(peer):
    async def scenario():
        await peer.connect()
        await peer.call(UrgentAct())
        peer.network.silence_s = 30
        lose_large_packets(peer.accepted[1]._stream.get_extra_info("socket"), over=0)
        stuck = asyncio.create_task(peer.call(UrgentAct()))
        while peer.network._lines[peer.address, "urgent"].stuck_looks < 2:
            await asyncio.sleep(0.05)
        assert await peer.call(UrgentAct()) == 1 and not stuck.done()
        stuck.cancel()

    peer.run(scenario)


@pytest.mark.parametrize("lost", ["heartbeat", "answer"])
def test_a_lost_heartbeat_or_answer_is_repeated_without_backing_off(peer, lost):
    def repeats_and_doublings(sock):
        _, _, repeats, _, doublings = sock.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 5)
        return repeats, doublings

    async def scenario():
        await peer.call(UrgentAct())
        peer.network.silence_s = 30
        ends = peer.network._lines[peer.address, "urgent"], peer.accepted[0]
        sender, receiver = (
            end._stream.get_extra_info("socket") for end in ends[:: 1 if lost == "heartbeat" else -1]
        )
        lose_large_packets(receiver, over=0)
        stuck = asyncio.create_task(peer.call(UrgentAct()))
        while (seen := repeats_and_doublings(sender))[0] < STEADY_REPEATS:
            await asyncio.sleep(0.02)
        assert seen[1] == seen[0] - STEADY_REPEATS
        stuck.cancel()

    peer.run(scenario)


def test_a_connection_that_never_moves_again_fails_though_its_path_is_sound(peer, monkeypatch):
    monkeypatch.setattr("elastic_cp.protocol.core.starvation.STARVED_SILENCES", 1.5)

    async def scenario():
        _, servers = await peer.connect()
        lose_large_packets(servers)
        with pytest.raises(Unreachable, match="unreachable: timed out"):
            await peer.call(Echo(np.arange(10_000)))
        assert (peer.address, "trial") in peer.network._lines

    peer.run(scenario)


@pytest.mark.parametrize(("is_cut", "reports"), [(False, [False, False, True]), (True, [False, True])])
def test_on_a_sound_path_only_a_second_failure_is_reported_as_a_cut(peer, monkeypatch, is_cut, reports):
    monkeypatch.setattr("elastic_cp.protocol.core.starvation.STARVED_SILENCES", 1.5)
    monkeypatch.setattr(Peers, "_greet", lambda *_, urgent: asyncio.sleep(60))  # As on a full link.
    if is_cut:
        monkeypatch.setattr(TcpNetwork, "_try_path", lambda *_: None)

    async def scenario():
        async def call_while_starved(_, request):
            reported.append(peers.unreachable() == (peer.address,))
            if len(reported) < len(reports):
                await peer.call(Act(""))
                lose_large_packets(peer.accepted[-1]._stream.get_extra_info("socket"))
            return await peer.call(request)

        peer.network.silence_s, network, reported = SILENCE_S, SimpleNamespace(call=call_while_starved), []
        peers = Peers(
            SimpleNamespace(
                me=SimpleNamespace(address="here:0"), network=network, ping=None, ask_kernel=None
            ),
            None,
        )
        await peers.insist(peer.address, Echo(np.arange(10_000)))
        assert reported == reports

    peer.run(scenario)


def test_a_caller_that_was_paused_as_it_connected_blames_nobody(peer):
    async def scenario():
        peer.network.silence_s = SILENCE_S
        call = asyncio.create_task(peer.call(Act("")))
        await asyncio.sleep(0)
        asyncio.get_running_loop().call_soon(time.sleep, SILENCE_S + 0.1)
        assert await call == 1

    peer.run(scenario)


def test_a_heartbeat_does_not_wait_for_a_burst_of_handshakes(peer, monkeypatch):
    monkeypatch.setattr(slices, "SLICE_S", 1e-4)

    async def scenario():
        await peer.call(UrgentAct())
        crowd = [TcpNetwork(peer.key, peer.caller_tls) for _ in range(60)]
        calls = asyncio.gather(*(each.call(peer.address, Act("")) for each in crowd))
        while not any(each._tls.is_established for each in peer.accepted[1:]):
            await asyncio.sleep(0)
        await peer.call(UrgentAct())
        assert not all(each._tls.is_established for each in peer.accepted)
        await calls
        await asyncio.gather(*(each.close() for each in crowd))

    peer.run(scenario, asyncio.run)


def test_handlers_that_forward_large_requests_share_their_callers_budget(peer):
    async def forward(request):
        rest = request.rows[100_000:]
        return await peer.call(Echo(rest)) if len(rest) else request.rows

    async def scenario():
        for rows in await asyncio.gather(*(peer.call(Echo(np.arange(400_000))) for _ in range(10))):
            np.testing.assert_array_equal(rows, np.arange(300_000, 400_000))
        line = peer.network._lines[peer.address, "ordinary"]
        assert line._budget is peer.accepted[0]._budget is not None

    peer.handle = forward
    peer.run(scenario)


def test_little_of_a_large_request_is_written_while_none_of_it_arrives(peer):
    async def scenario():
        callers, servers = await peer.connect()
        lose_large_packets(servers)
        call = asyncio.create_task(peer.call(Echo(np.arange(1_000_000))))
        await asyncio.sleep(0.3)
        assert sockets.state(callers).unacknowledged_bytes < 200_000
        call.cancel()

    peer.run(scenario)
