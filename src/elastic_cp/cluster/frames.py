"""Messages as frames on a byte stream. No input or output happens here.

A message is cut into frames so that the messages of different calls can take turns on one connection.
"""

import enum
import struct
from collections.abc import Iterator, Sequence
from typing import NamedTuple

import numpy as np

MAX_FRAME_BYTES = 256 << 10
MAX_MESSAGE_BYTES = 1 << 40
"""A block or a shard travels as one message, and may take much of a machine's memory."""

HEADER = struct.Struct("<QHHQI")
"""The call's number, the kind, the method's length, the whole message's length, this frame's length."""


class Kind(enum.IntEnum):
    REQUEST = 1
    REPLY = 2
    REFUSAL = 3
    ABANDON = 4
    """The rest of this call's message will never come."""


class Message(NamedTuple):
    call: int
    kind: Kind
    method: bytes
    """The name of a request's class. It travels after the body, so that the body stays aligned."""
    body: memoryview


def split(call: int, kind: Kind, method: bytes, body: Sequence[memoryview]) -> Iterator[bytes]:
    """Copies one frame at a time out of `body`, whose parts must be flat views of bytes."""
    total_bytes = sum(map(len, body)) + len(method)
    if total_bytes > MAX_MESSAGE_BYTES:
        raise ValueError(f"a message of {total_bytes:,} bytes is over the limit of {MAX_MESSAGE_BYTES:,}")

    def frames() -> Iterator[bytes]:
        pieces: list[memoryview] = []
        room = MAX_FRAME_BYTES
        for part in (*body, memoryview(method)):
            while len(part) > room:
                header = HEADER.pack(call, kind, len(method), total_bytes, MAX_FRAME_BYTES)
                yield b"".join((header, *pieces, part[:room]))
                pieces, part, room = [], part[room:], MAX_FRAME_BYTES
            pieces.append(part)
            room -= len(part)
        yield b"".join((HEADER.pack(call, kind, len(method), total_bytes, MAX_FRAME_BYTES - room), *pieces))

    return frames()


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

    def finish(self) -> Message:
        body_bytes = len(self.buffer) - self.method_bytes
        return Message(self.call, self.kind, bytes(self.buffer[body_bytes:]), self.buffer[:body_bytes])


class Assembler:
    """Turns a stream back into messages. After a ValueError the stream is of no further use."""

    def __init__(self) -> None:
        self._header = b""
        self._arriving: dict[int, _Arriving] = {}
        self._current: _Arriving | None = None
        self._frame_left = 0

    def feed(self, data: bytes) -> list[Message]:
        messages = []
        rest = memoryview(data)
        while rest:
            if self._current is None:
                wanted = HEADER.size - len(self._header)
                self._header += rest[:wanted]
                rest = rest[wanted:]
                if len(self._header) == HEADER.size:
                    self._begin_frame()
            if (message := self._current) is not None:
                piece, rest = rest[: self._frame_left], rest[self._frame_left :]
                message.buffer[message.filled : message.filled + len(piece)] = piece
                message.filled += len(piece)
                self._frame_left -= len(piece)
                if self._frame_left == 0:
                    self._current = None
                if message.filled == len(message.buffer):
                    messages.append(self._arriving.pop(message.call).finish())
        return messages

    def _begin_frame(self) -> None:
        call, kind, method_bytes, total_bytes, frame_bytes = HEADER.unpack(self._header)
        self._header = b""
        if frame_bytes > MAX_FRAME_BYTES or total_bytes > MAX_MESSAGE_BYTES or method_bytes > total_bytes:
            raise ValueError("a frame is over the size limit")
        if kind == Kind.ABANDON and total_bytes == frame_bytes == 0:
            self._arriving.pop(call, None)
            return
        message = self._arriving.get(call)
        if message is None:
            message = self._arriving[call] = _Arriving(call, Kind(kind), method_bytes, total_bytes)
        is_same = (kind, total_bytes) == (message.kind, len(message.buffer))
        if not is_same or message.filled + frame_bytes > total_bytes:
            raise ValueError("a frame does not fit its message")
        self._current, self._frame_left = message, frame_bytes
