"""The ledger's client, against a server that echoes."""

import asyncio
import contextlib
import socket
import time

import pytest
import uvloop

from elastic_cp.cluster.ledger import https
from elastic_cp.cluster.ledger.https import NotSent, Poster
from elastic_cp.cluster.network import sockets
from elastic_cp.cluster.setup import init
from elastic_cp.protocol.core import distance


async def echo_once(reader, writer):
    with contextlib.closing(writer), contextlib.suppress(OSError, asyncio.IncompleteReadError):
        await reader.readuntil(b"\r\n\r\n")
        writer.write(b"HTTP/1.1 200 OK\r\nContent-Length: 4\r\n\r\n" + await reader.readexactly(4))


def run(tmp_path, scenario, keys_of="cluster.json"):
    """Returns what the client's loop would have logged."""
    config, logged = init(tmp_path / "cluster.json", ["127.0.0.1"], []), []
    own = config if keys_of == "cluster.json" else init(tmp_path / keys_of, ["127.0.0.1"], [])

    async def client(address):
        asyncio.get_running_loop().set_exception_handler(lambda _, context: logged.append(context["message"]))
        with contextlib.closing(Poster(own.caller_tls)) as poster:
            await scenario(poster, address)

    async def main():
        async with await asyncio.start_server(echo_once, "127.0.0.1", 0, ssl=config.server_tls) as server:
            address = sockets.join_address(*server.sockets[0].getsockname())
            await asyncio.to_thread(uvloop.run, client(address))

    asyncio.run(main())
    return logged


def test_a_post_that_is_given_up_at_any_point_logs_nothing(tmp_path):
    async def scenario(poster, address):
        loop = asyncio.get_running_loop()
        for turns in range(8):
            post = asyncio.create_task(poster.post(address, "/", b"ping"))
            for _ in range(turns):
                # Each turn must end with the server's answer waiting. What a timer schedules comes last.
                loop.call_later(0.001, loop.call_soon, time.sleep, 0.03)
                loop.call_soon(time.sleep, 0.002)
                await asyncio.sleep(0)
            post.cancel()
            await asyncio.gather(post, return_exceptions=True)
            poster.close()
        assert await poster.post(address, "/", b"ping") == (200, b"ping")

    assert run(tmp_path, scenario) == []


def test_a_connection_that_the_server_has_closed_is_not_used_again(tmp_path):
    async def scenario(poster, address):
        await poster.post(address, "/", b"ping")
        for line in poster._idle[address]:
            with contextlib.suppress(OSError):
                await line.reader.read()
        assert await poster.post(address, "/", b"pong") == (200, b"pong")

    run(tmp_path, scenario)


def test_the_connection_of_a_cancelled_post_is_used_again(tmp_path):
    config = init(tmp_path / "cluster.json", ["127.0.0.1"], [])

    async def main():
        asked, may_answer, callers = asyncio.Event(), asyncio.Event(), []

        async def answer(reader, writer):
            callers.append(writer)
            for body in (b"ping", b"pong"):
                await reader.readuntil(body)
                asked.set()
                await may_answer.wait()
                writer.write(b"HTTP/1.1 200 OK\r\nContent-Length: 4\r\n\r\n" + body)
            writer.close()

        async with await asyncio.start_server(answer, "127.0.0.1", 0, ssl=config.server_tls) as server:
            address = sockets.join_address(*server.sockets[0].getsockname())
            with contextlib.closing(Poster(config.caller_tls)) as poster:
                first = asyncio.create_task(poster.post(address, "/", b"ping"))
                await asked.wait()
                first.cancel()
                may_answer.set()
                async with asyncio.timeout(30):
                    while not poster._idle[address]:
                        await asyncio.sleep(0.001)
                assert (await poster.post(address, "/", b"pong"), len(callers)) == ((200, b"pong"), 1)

    asyncio.run(main())


@pytest.mark.parametrize(("is_client", "most"), [(True, 1), (False, 6)])
def test_a_client_has_one_post_at_a_late_member(tmp_path, monkeypatch, is_client, most):
    monkeypatch.setattr(https, "REPEAT_AFTER_S", 3600)

    async def scenario(poster, address):
        async def exchange(*_):
            waiting.append(len(poster._unanswered[address]))
            await asyncio.sleep(0)
            return 200, b""

        if is_client:
            distance.measure(asyncio.get_running_loop())
        waiting, poster._exchange, poster._line = [], exchange, lambda _: asyncio.sleep(0)
        await asyncio.gather(*(poster.post(address, "/", b"ping") for _ in range(6)))
        assert (len(waiting), max(waiting)) == (6, most)

    run(tmp_path, scenario)


def test_nothing_is_sent_to_a_server_with_other_keys(tmp_path):
    async def scenario(poster, address):
        with pytest.raises(NotSent, match="certificate"):
            await poster.post(address, "/", b"ping")

    run(tmp_path, scenario, keys_of="other.json")


def test_a_post_goes_on_with_the_handshake_of_one_that_was_given_up(tmp_path):
    config = init(tmp_path / "cluster.json", ["127.0.0.1"], [])

    async def main(listener):
        loop, address = asyncio.get_running_loop(), sockets.join_address(*listener.getsockname())
        with contextlib.closing(Poster(config.caller_tls)) as poster:
            first = asyncio.create_task(poster.post(address, "/", b"ping"))
            accepted, _ = await loop.sock_accept(listener)
            while not poster._opening[address]:
                await asyncio.sleep(0)
            first.cancel()
            second = asyncio.create_task(poster.post(address, "/", b"pong"))
            echo = asyncio.StreamReaderProtocol(asyncio.StreamReader(), echo_once)
            await loop.connect_accepted_socket(lambda: echo, accepted, ssl=config.server_tls)
            assert await second == (200, b"pong")

    with socket.create_server(("127.0.0.1", 0)) as listener:
        listener.setblocking(False)
        asyncio.run(main(listener))
        with pytest.raises(BlockingIOError):
            listener.accept()


def test_an_answer_wakes_only_the_next_of_a_clients_waiting_posts(tmp_path):
    """A gateway's calls share one poster."""

    async def scenario(poster, address):
        distance.measure(asyncio.get_running_loop())
        looks, wait_s = [], poster._wait_s
        poster._wait_s = lambda address: looks.append(None) or wait_s(address)
        await asyncio.gather(*(poster.post(address, "/", b"ping") for _ in range(40)), return_exceptions=True)
        assert len(looks) < 4 * 40

    run(tmp_path, scenario)
