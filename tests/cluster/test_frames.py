import contextlib
import random

import pytest

from elastic_cp.cluster.network import frames
from elastic_cp.cluster.network.frames import HEADER, Assembler, Kind
from elastic_cp.cluster.network.handshake import Handshake


def random_stream(rng):
    """The interleaved frames of several messages, some abandoned, and the messages that should arrive."""
    expected, queues = {}, []
    for call in range(rng.randint(1, 8)):
        parts = [rng.randbytes(rng.choice([0, 1, 63, 64, 65, 128, 500])) for _ in range(rng.randint(1, 4))]
        kind, method = rng.choice([Kind.REQUEST, Kind.REPLY]), rng.choice([b"", b"Stage"])
        parts.append(b"!")
        queue = list(frames.split(call, kind, method, [memoryview(part) for part in parts]))
        assert all(len(frame) <= HEADER.size + frames.MAX_FRAME_BYTES for frame in queue)
        if len(queue) > 1 and rng.random() < 0.3:
            queue[rng.randrange(1, len(queue)) :] = frames.split(call, Kind.ABANDON, b"", ())
        else:
            expected[call] = (kind, method, b"".join(parts))
        queues.append(queue)
    stream = b""
    while queues := [queue for queue in queues if queue]:
        stream += rng.choice(queues).pop(0)
    return stream, expected


def feed_in_pieces(stream, rng):
    assembler, messages = Assembler(), []
    while stream:
        size = rng.choice([1, 7, HEADER.size, 100, 5000])
        messages += assembler.feed(stream[:size])
        stream = stream[size:]
    return messages


def test_messages_survive_any_interleaving_and_any_cuts(monkeypatch):
    monkeypatch.setattr(frames, "MAX_FRAME_BYTES", 64)
    for seed in range(500):
        rng = random.Random(seed)
        stream, expected = random_stream(rng)
        messages = feed_in_pieces(stream, rng)
        assert len(messages) == len(expected)
        assert {m.call: (m.kind, m.method, bytes(m.body)) for m in messages} == expected, seed


def test_a_garbled_stream_raises_only_value_error_and_yields_only_bytes_that_were_sent(monkeypatch):
    monkeypatch.setattr(frames, "MAX_FRAME_BYTES", 64)
    for seed in range(2000):
        rng = random.Random(seed)
        stream = bytearray(random_stream(rng)[0])
        for _ in range(5):
            stream[rng.randrange(len(stream))] = rng.randrange(256)
        with contextlib.suppress(ValueError):
            assert sum(len(message.body) for message in feed_in_pieces(bytes(stream), rng)) < len(stream)


@pytest.mark.parametrize(
    "header",
    [
        (0, Kind.REQUEST, 0, 1 << 30, frames.MAX_FRAME_BYTES + 1),
        (0, Kind.REQUEST, 0, frames.MAX_MESSAGE_BYTES + 1, 1),
        (0, Kind.REQUEST, 0, 1, 2),
        (0, Kind.REQUEST, 9, 1, 1),
        (0, 99, 0, 1, 1),
    ],
)
def test_a_bad_header_is_refused_before_its_body(header):
    with pytest.raises(ValueError):
        Assembler().feed(HEADER.pack(*header))


def test_a_message_may_be_longer_than_32_bits_can_say():
    megabyte = memoryview(bytes(1 << 20))
    first = next(iter(frames.split(0, Kind.REQUEST, b"", [megabyte] * 5000)))
    assert HEADER.unpack_from(first)[3] == 5000 << 20


def shake(caller, server):
    data, ends = caller.opening(), [server, caller]
    while data:
        data = b"".join(ends[0].feed(bytes([byte]))[0] for byte in data)
        ends.reverse()
    return caller.done and server.done


def test_the_handshake_needs_the_same_key_and_the_same_connection():
    def caller():
        return Handshake(b"key", b"here", is_caller=True)

    assert shake(caller(), Handshake(b"key", b"here", is_caller=False))
    for key, channel in [(b"other", b"here"), (b"key", b"relayed")]:
        with pytest.raises(ValueError):
            shake(caller(), Handshake(key, channel, is_caller=False))


def test_a_servers_own_proof_does_not_open_it():
    server = Handshake(b"key", b"here", is_caller=False)
    answer, _ = server.feed(Handshake(b"other", b"here", is_caller=True).opening())
    with pytest.raises(ValueError):
        server.feed(answer[-32:])
