"""A reply that cannot get through fails its call. One that is only left unread does not."""

import asyncio
import ctypes
import errno
import socket
import struct
import sys

import numpy as np
import pytest

from elastic_cp.cluster.network import connection, server, sockets
from elastic_cp.cluster.setup import init
from elastic_cp.protocol.core.ports import Unreachable
from tests.cluster.echo import Echo
from tests.cluster.test_transport import Act, Peer

SO_ATTACH_FILTER = 26

pytestmark = pytest.mark.skipif(sys.platform != "linux", reason="only Linux tells of repeated packets")


@pytest.fixture
def peer(tmp_path):
    config = init(tmp_path / "cluster.json", ["127.0.0.1"], [])
    return Peer(config.key, config.caller_tls, config.server_tls)


def lose_large_packets(sock, over=1400):
    """A packet filter: load the length, compare it, and keep nothing or all."""
    steps = [(0x80, 0, 0, 0), (0x25, 0, 1, over), (0x06, 0, 0, 0), (0x06, 0, 0, 0xFFFFFFFF)]
    code = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *step) for step in steps))
    sock.setsockopt(
        socket.SOL_SOCKET, SO_ATTACH_FILTER, struct.pack("HP", len(steps), ctypes.addressof(code))
    )


def test_a_path_that_loses_only_large_replies_fails_the_call(peer):
    async def scenario():
        await peer.call(Act(""))
        (line,) = peer.network._lines.values()
        lose_large_packets(line._socket)
        assert await peer.call(Act("")) == 1
        with pytest.raises(Unreachable) as failure:
            await peer.call(Echo(np.zeros(10_000)))
        assert not failure.value.gone

    peer.run(scenario)


def test_a_path_that_loses_the_handshakes_large_packets_fails_the_call(peer, monkeypatch):
    monkeypatch.setattr(connection, "HANDSHAKE_S", 1000)

    async def scenario():
        lose_large_packets(peer.network._open(peer.address, "ordinary")._socket, over=400)
        with pytest.raises(Unreachable):
            await peer.call(Act(""))

    peer.run(scenario)


def test_a_caller_that_does_not_read_for_a_while_keeps_its_connection(peer):
    async def scenario():
        await peer.call(Act(""))
        (line,) = peer.network._lines.values()
        line._stream.pause_reading()
        call = asyncio.create_task(peer.call(Echo(np.zeros(3_000_000))))
        await asyncio.sleep(server.REPLY_SILENCE_S + 4 * server.LOOK_EVERY_S)
        line._stream.resume_reading()
        assert len(await call) == 3_000_000 and not line.closed

    peer.run(scenario)


@pytest.mark.parametrize("told_bytes", [None, 104, 224], ids=["no TCP_INFO", "Linux 3.10", "Linux 4.19"])
def test_a_kernel_that_tells_nothing_keeps_the_time_itself(told_bytes):
    class Reticent(socket.socket):
        def getsockopt(self, level, option, *size):
            if option != socket.TCP_INFO:
                return super().getsockopt(level, option, *size)
            if told_bytes is None:
                raise OSError(errno.ENOPROTOOPT, "Protocol not available")
            return super().getsockopt(level, option, told_bytes)

    with sockets.listen("127.0.0.1", 0) as listener, Reticent() as sock:
        sockets.watch(sock, 3, is_judged=True)
        sock.connect(listener.getsockname())
        state = sockets.state(sock)
        assert not (state.is_unread or state.suits_reno or state.unacknowledged_bytes)
        assert sock.getsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT) == (0 if told_bytes else 3000)
