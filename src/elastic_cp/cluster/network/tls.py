"""TLS as bytes in and bytes out.

The event loop's own TLS layer passes whole reads and writes through OpenSSL's memory buffers, which never
shrink. This one passes a record at a time, so a connection that has carried bulk data stays small.
"""

import contextlib
import ssl

RECORD_BYTES = 16 << 10
LONGEST_RECORD_BYTES = RECORD_BYTES + 5 + 256
"""Encrypted, by RFC 8446."""


class Tls:
    """Methods raise ssl.SSLError at a stranger or at damaged data."""

    def __init__(self, context: ssl.SSLContext, *, is_caller: bool, host: str | None = None) -> None:
        self._incoming = ssl.MemoryBIO()
        self._outgoing = ssl.MemoryBIO()
        self._session = context.wrap_bio(self._incoming, self._outgoing, not is_caller, host)
        self.is_established = self.has_ended = False

    def decrypt(self, data: bytes) -> bytes:
        """Also advances the handshake, which a caller begins by passing nothing. Send `output()` after."""
        pieces: list[bytes] = []
        view = memoryview(data)
        for start in range(0, max(len(view), 1), RECORD_BYTES):
            self._incoming.write(view[start : start + RECORD_BYTES])
            # Reading half a record raises an exception, which would add a quarter to the cost.
            kept_bytes = LONGEST_RECORD_BYTES if start + RECORD_BYTES < len(view) else 0
            with contextlib.suppress(ssl.SSLWantReadError):
                if not self.is_established:
                    self._session.do_handshake()
                    self.is_established = True
                while self._incoming.pending > kept_bytes:
                    piece = self._session.read(RECORD_BYTES)
                    if not piece:
                        self.has_ended = True
                        return b"".join(pieces)
                    pieces.append(piece)
        return b"".join(pieces)

    def encrypt(self, data: bytes) -> bytes:
        records = []
        view = memoryview(data)
        for start in range(0, len(view), RECORD_BYTES):
            self._session.write(view[start : start + RECORD_BYTES])
            records.append(self._outgoing.read())
        return b"".join(records)

    def output(self) -> bytes:
        """What TLS itself has to say to the peer."""
        return self._outgoing.read()
