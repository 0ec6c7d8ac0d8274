import asyncio
import contextlib
import gc
import random
import shutil
import socket
import ssl
import subprocess
import sys
from pathlib import Path

import numpy as np
import psutil
import pytest
import uvloop

from elastic_cp.cluster.network import connection, frames, server, sockets, transport
from elastic_cp.cluster.network.server import serve
from elastic_cp.cluster.network.transport import TcpNetwork
from elastic_cp.cluster.setup import init
from elastic_cp.errors import InputError
from elastic_cp.protocol.core.ports import Refused, Request, Unreachable
from tests.cluster.echo import Echo


class Act(Request[int], frozen=True):
    how: str


class UrgentAct(Request[int], frozen=True):
    urgent = True


class Peer:
    """A server, and a network that calls it."""

    host = "127.0.0.1"

    def __init__(self, key, caller_tls=None, server_tls=None):
        self.key, self.caller_tls, self.server_tls = key, caller_tls, server_tls
        self.started, self.release, self.finished = asyncio.Event(), asyncio.Event(), asyncio.Event()
        self.handled = 0

    async def handle(self, request):
        self.handled += 1
        match request:
            case Echo():
                return request.rows
            case Act("wait"):
                self.started.set()
                await self.release.wait()
                self.finished.set()
            case Act("refuse"):
                raise Refused("stale", "an old epoch")
            case Act("input"):
                raise InputError("bad \udcff.csv")
            case Act("bug"):
                raise KeyError("oops")
            case Act("cancelled"):
                raise asyncio.CancelledError
            case Act("unencodable"):
                return object()
            case Act("mistyped"):
                return "one"
        return 1

    def call(self, request):
        return self.network.call(self.address, request)

    def connections(self):
        port = sockets.split_address(self.address)[1]
        found = psutil.Process().net_connections()
        return sum(1 for each in found if each.raddr and each.raddr.port == port)

    def run(self, scenario, run=uvloop.run):
        async def main():
            listener = sockets.listen(self.host, 0)
            self.address = sockets.join_address(*listener.getsockname())
            self.network = TcpNetwork(self.key, self.caller_tls)
            async with contextlib.AsyncExitStack() as self.serving:
                await self.serving.enter_async_context(
                    serve(listener, self.handle, self.key, self.server_tls)
                )
                try:
                    await asyncio.wait_for(scenario(), 120)
                finally:
                    await self.network.close()

        run(main())


@pytest.fixture(params=["plain", "tls"])
def peer(request, tmp_path):
    config = init(tmp_path / "cluster.json", ["127.0.0.1"], [])
    return (
        Peer(config.key, config.caller_tls, config.server_tls) if request.param == "tls" else Peer(config.key)
    )


@pytest.mark.parametrize("run", [uvloop.run, asyncio.run])
def test_concurrent_calls_of_all_sizes_share_a_connection_while_some_are_cancelled(peer, run):
    rng = random.Random(0)

    async def echo(number):
        rows = np.arange(rng.choice([0, 1, 1000, 32_768, 500_000])) + number
        np.testing.assert_array_equal(await peer.call(Echo(rows)), rows)

    async def scenario():
        tasks = [asyncio.create_task(echo(number)) for number in range(100)]
        for victim in tasks[:40]:
            for _ in range(rng.randrange(4)):
                await asyncio.sleep(0)
            victim.cancel()
        await asyncio.gather(*tasks[40:])
        assert any(task.cancelled() for task in tasks) and peer.connections() == 1
        assert await peer.call(UrgentAct()) == 1 and peer.connections() == 2

    peer.run(scenario, run)


def test_a_small_call_overtakes_a_large_one(peer):
    async def scenario():
        await peer.call(Act(""))
        large = asyncio.create_task(peer.call(Echo(np.zeros(100_000_000, np.uint8))))
        await asyncio.sleep(0)
        await peer.call(Act(""))
        assert peer.handled == 2
        assert len(await large) == 100_000_000

    peer.run(scenario)


def test_errors_come_back_with_their_codes(peer, monkeypatch):
    codes = {"refuse": "stale", "input": "input"}
    monkeypatch.setattr(frames, "MAX_MESSAGE_BYTES", 1000)

    async def scenario():
        for how in ["refuse", "input", "bug", "cancelled", "unencodable", "mistyped", 7]:
            with pytest.raises(Refused) as refusal:
                await peer.call(Act(how))
            assert refusal.value.code == codes.get(how, "internal")
        with pytest.raises(ValueError, match="over the limit"):
            await peer.call(Echo(np.zeros(1000)))
        assert await peer.call(Act("")) == 1

    peer.run(scenario)


def test_a_handler_outlives_its_caller(peer):
    async def scenario():
        call = asyncio.create_task(peer.call(Act("wait")))
        await peer.started.wait()
        await peer.network.close()
        with pytest.raises(Unreachable):
            await call
        await peer.call(Act(""))
        peer.release.set()
        await peer.finished.wait()

    peer.run(scenario)


def test_only_a_refused_connection_means_gone(peer):
    async def scenario():
        call = asyncio.create_task(peer.call(Act("wait")))
        await peer.started.wait()
        await peer.serving.aclose()
        for attempt, gone in [(call, False), (peer.call(Act("")), True)]:
            with pytest.raises(Unreachable) as failure:
                await attempt
            assert failure.value.gone == gone

    peer.run(scenario)


def test_idle_connections_close_but_waiting_ones_do_not(peer, monkeypatch):
    monkeypatch.setattr(transport, "IDLE_S", 0.02)
    monkeypatch.setattr(transport, "SWEEP_S", 0.01)

    async def scenario():
        waiting = asyncio.create_task(peer.call(Act("wait")))
        await peer.call(UrgentAct())
        while peer.connections() > 1:
            await asyncio.sleep(0.05)
        peer.release.set()
        assert await waiting == await peer.call(UrgentAct()) == 1

    peer.run(scenario)


def test_strangers_are_dropped(peer, tmp_path):
    other = init(tmp_path / "other.json", ["127.0.0.1"], [])
    trusting = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    trusting.check_hostname, trusting.verify_mode = False, ssl.CERT_NONE
    strangers = [
        (other.key, None),
        (other.key, peer.caller_tls),
        (peer.key, other.caller_tls),
        (peer.key, trusting),
    ]

    async def scenario():
        for key, tls in strangers:
            with pytest.raises(Unreachable):
                await TcpNetwork(key, tls).call(peer.address, Act(""))
        reader, writer = await asyncio.open_connection(*sockets.split_address(peer.address))
        writer.write(random.Random(0).randbytes(100_000))
        with contextlib.suppress(ConnectionError):
            await reader.read()
        writer.close()
        assert peer.handled == 0 and await peer.call(Act("")) == 1

    peer.run(scenario)


def test_a_mute_stranger_is_dropped(monkeypatch):
    monkeypatch.setattr(connection, "HANDSHAKE_S", 0.05)
    peer = Peer(b"key")

    async def scenario():
        reader, writer = await asyncio.open_connection(*sockets.split_address(peer.address))
        assert await reader.read() == b""
        writer.close()

    peer.run(scenario)


def test_a_garbled_frame_costs_only_its_connection(peer, monkeypatch):
    async def scenario():
        waiting = asyncio.create_task(peer.call(Act("wait")))
        await peer.started.wait()
        with monkeypatch.context() as patch, pytest.raises(Unreachable):
            patch.setattr(frames, "split", lambda *_: [b"\xff" * 100])
            await peer.call(UrgentAct())
        peer.release.set()
        assert await waiting == await peer.call(UrgentAct()) == 1

    peer.run(scenario)


def lose_all_packets(folder):
    """Runs in a network namespace of its own, where taking loopback down harms nothing else."""
    config = init(Path(folder, "cluster.json"), ["127.0.0.1"], [])
    peer = Peer(config.key, config.caller_tls, config.server_tls)

    async def scenario():
        peer.network.silence_s = 2
        waiting = asyncio.create_task(peer.call(Act("wait")))
        await asyncio.sleep(5)
        assert not waiting.done()  # A slow handler is not silence.
        subprocess.run(["ip", "link", "set", "lo", "down"], check=True)
        with pytest.raises(Unreachable, match="timed out") as failure:
            await waiting
        assert not failure.value.gone

    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    peer.run(scenario)


def test_the_kernel_notices_a_silent_machine(tmp_path):
    isolated = ["unshare", "--map-root-user", "--net"]
    if not (shutil.which("ip") and shutil.which("unshare")) or subprocess.call([*isolated, "true"]):
        pytest.skip("needs `ip` and network namespaces")
    code = f"import {__name__} as tests; tests.lose_all_packets({str(tmp_path)!r})"
    subprocess.run([*isolated, sys.executable, "-c", code], check=True)


def test_a_connection_to_a_machines_earlier_life_fails_no_call(peer, monkeypatch):
    """A machine that has lost power resets its old connections only when it next gets a packet on them."""
    receive, old = server._Caller.data_received, set()

    def reset_if_old(caller, data):
        if caller not in old:
            return receive(caller, data)
        caller._stream.get_extra_info("socket").setsockopt(
            socket.SOL_SOCKET, socket.SO_LINGER, b"\1" + bytes(7)
        )
        return caller.close(ConnectionError())

    async def scenario():
        await peer.call(Act(""))
        old.update(each for each in gc.get_objects() if isinstance(each, server._Caller))
        assert await peer.call(Act("")) == 1 and peer.handled == 2

    monkeypatch.setattr(server._Caller, "data_received", reset_if_old)
    peer.run(scenario)
