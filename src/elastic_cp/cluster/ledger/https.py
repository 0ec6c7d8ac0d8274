"""Posts over kept TLS connections. aiohttp's client would add a quarter of a second to every command."""

import asyncio
import ssl
from collections import defaultdict

import h11

from elastic_cp.cluster.network.sockets import split_address

READ_BYTES = 1 << 20
_Line = tuple[asyncio.StreamReader, asyncio.StreamWriter]


class NotSent(OSError):
    """No connection was made, so the request has had no effect. Its cause says why."""


class Poster:
    def __init__(self, tls: ssl.SSLContext) -> None:
        self._tls = tls
        self._idle: dict[str, list[_Line]] = defaultdict(list)

    async def post(self, address: str, target: str, body: bytes) -> tuple[int, bytes]:
        """The answer's status and body. Raises OSError. A cancelled post ends its connection."""
        reader, writer = line = await self._line(address)
        http, status, parts = h11.Connection(h11.CLIENT), 0, []
        headers = [("Host", address), ("Content-Length", str(len(body)))]
        try:
            request = h11.Request(method="POST", target=target, headers=headers)
            writer.write(http.send(request) + http.send(h11.Data(body)) + http.send(h11.EndOfMessage()))
            while not isinstance(event := http.next_event(), h11.EndOfMessage):
                if event is h11.NEED_DATA:
                    http.receive_data(await reader.read(READ_BYTES))
                elif isinstance(event, h11.Response):
                    status = event.status_code
                elif isinstance(event, h11.Data):
                    parts.append(event.data)
        except h11.RemoteProtocolError as error:
            raise ConnectionError("the connection ended without a whole answer") from error
        finally:
            if http.their_state is h11.DONE:
                self._idle[address].append(line)
            else:
                writer.transport.abort()
        return status, b"".join(parts)

    def close(self) -> None:
        for lines in self._idle.values():
            while lines:
                lines.pop()[1].transport.abort()

    async def _line(self, address: str) -> _Line:
        while self._idle[address]:
            reader, writer = self._idle[address].pop()
            if not (reader.at_eof() or writer.is_closing()):
                return reader, writer
            writer.transport.abort()
        try:
            return await asyncio.open_connection(*split_address(address), ssl=self._tls)
        except OSError as error:
            raise NotSent(f"cannot connect: {error}") from error
