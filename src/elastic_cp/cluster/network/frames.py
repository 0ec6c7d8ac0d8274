"""Messages as frames on a byte stream. No input or output happens here.

A message is cut into frames so that the messages of different calls can take turns on one connection.
"""

import enum
import struct
from collections.abc import Callable, Iterable, Iterator, Sequence
from typing import NamedTuple

import numpy as np

MAX_FRAME_BYTES = 256 << 10
MAX_MESSAGE_BYTES = 1 << 40
"""A block or a shard travels as one message, and may take much of a machine's memory."""
NO_CALL = 2**64 - 1

HEADER = struct.Struct("<QHHQI")
"""The call's number, the kind, the method's length, the whole message's length, this frame's length."""


class Kind(enum.IntEnum):
    REQUEST = 1
    REPLY = 2
    REFUSAL = 3
    ABANDON = 4
    """The rest of this call's message will never come."""
    PADDING = 5
    """Means nothing. Its acknowledgement shows that large packets get through."""
    TIME = 6
    """In place of a call's number it has the sender's clock, in microseconds."""


class Message(NamedTuple):
    call: int
    kind: Kind
    method: bytes
    """The name of a request's class. It travels after the body, so that the body stays aligned."""
    body: memoryview


def split(
    call: int,
    kind: Kind,
    method: bytes,
    body: Sequence[memoryview],
    frame_bytes: Callable[[], int] | None = None,
) -> Iterable[bytes]:
    """Copies one frame at a time out of `body`, whose parts must be flat views of bytes."""
    total_bytes = sum(map(len, body)) + len(method)
    if total_bytes > MAX_MESSAGE_BYTES:
        raise ValueError(f"a message of {total_bytes:,} bytes is over the limit of {MAX_MESSAGE_BYTES:,}")
    if total_bytes <= (first_bytes := frame_bytes() if frame_bytes else MAX_FRAME_BYTES):
        return [b"".join((HEADER.pack(call, kind, len(method), total_bytes, total_bytes), *body, method))]

    def frames() -> Iterator[bytes]:
        pieces: list[memoryview] = []
        room = size = first_bytes
        for part in (*body, memoryview(method)):
            while len(part) > room:
                yield b"".join(
                    (HEADER.pack(call, kind, len(method), total_bytes, size), *pieces, part[:room])
                )
                pieces, part = [], part[room:]
                room = size = frame_bytes() if frame_bytes else size
            pieces.append(part)
            room -= len(part)
        yield b"".join((HEADER.pack(call, kind, len(method), total_bytes, size - room), *pieces))

    return frames()


def _message(call: int, kind: Kind, method_bytes: int, content: memoryview) -> Message:
    body_bytes = len(content) - method_bytes
    return Message(call, kind, bytes(content[body_bytes:]), content[:body_bytes])


class _Arriving:
    def __init__(self, call: int, kind: Kind, method_bytes: int, total_bytes: int) -> None:
        self.call = call
        self.kind = kind
        self.method_bytes = method_bytes
        # Unlike a bytearray this is not zeroed, so memory is only used as data arrives.
        try:
            self.buffer = np.empty(total_bytes, np.uint8).data
        except MemoryError:
            raise ValueError(f"there is no memory for a message of {total_bytes:,} bytes") from None
        self.filled = 0


class Assembler:
    """Turns a stream back into messages. After a ValueError the stream is of no further use."""

    def __init__(self) -> None:
        self._part_of_header = b""
        self._arriving: dict[int, _Arriving] = {}
        self._current: _Arriving | None = None
        self._frame_left = 0

    def feed(self, data: bytes) -> list[Message]:
        """A message that comes in one piece is a view of `data`."""
        messages: list[Message] = []
        rest, self._part_of_header = memoryview(self._part_of_header + data), b""
        while rest:
            if self._current is not None:
                rest = self._continue_frame(self._current, rest, messages)
            elif len(rest) >= HEADER.size:
                rest = self._begin_frame(rest, messages)
            else:
                self._part_of_header = bytes(rest)
                break
        return messages

    def _begin_frame(self, data: memoryview, messages: list[Message]) -> memoryview:
        call, kind, method_bytes, total_bytes, frame_bytes = HEADER.unpack_from(data)
        rest = data[HEADER.size :]
        if frame_bytes > MAX_FRAME_BYTES or total_bytes > MAX_MESSAGE_BYTES or method_bytes > total_bytes:
            raise ValueError("a frame is over the size limit")
        if kind == Kind.ABANDON and total_bytes == frame_bytes == 0:
            self._arriving.pop(call, None)
            return rest
        message = self._arriving.get(call)
        if message is None:
            if total_bytes == frame_bytes <= len(rest):
                messages.append(_message(call, Kind(kind), method_bytes, rest[:total_bytes]))
                return rest[total_bytes:]
            message = self._arriving[call] = _Arriving(call, Kind(kind), method_bytes, total_bytes)
        is_same = (kind, total_bytes) == (message.kind, len(message.buffer))
        if not is_same or message.filled + frame_bytes > total_bytes:
            raise ValueError("a frame does not fit its message")
        self._current, self._frame_left = message, frame_bytes
        return rest

    def _continue_frame(self, message: _Arriving, data: memoryview, messages: list[Message]) -> memoryview:
        piece = data[: self._frame_left]
        message.buffer[message.filled : message.filled + len(piece)] = piece
        message.filled += len(piece)
        self._frame_left -= len(piece)
        if self._frame_left == 0:
            self._current = None
        if message.filled == len(message.buffer):
            del self._arriving[message.call]
            messages.append(_message(message.call, message.kind, message.method_bytes, message.buffer))
        return data[len(piece) :]
