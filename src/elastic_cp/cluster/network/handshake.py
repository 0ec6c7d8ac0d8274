"""Both ends of a connection prove that they hold the cluster's key, without revealing it.

    caller -> server    greeting, nonce
    server -> caller    nonce, proof
    caller -> server    proof

Inside TLS this adds a check of the wire format, and tells the caller that its certificate was accepted.
"""

import hmac
import os

GREETING = b"elastic-cp wire 8\n"
_NONCE_BYTES = 16
_PROOF_BYTES = 32


class Handshake:
    """One end's part. `channel` names the connection, so that a proof cannot be relayed to another."""

    def __init__(self, key: bytes, channel: bytes, *, is_caller: bool) -> None:
        self._key = key
        self._channel = channel
        self._is_caller = is_caller
        self._nonce = os.urandom(_NONCE_BYTES)
        self._peer_nonce = b""
        self._received = b""
        self.done = False

    def opening(self) -> bytes:
        return GREETING + self._nonce if self._is_caller else b""

    def feed(self, data: bytes) -> tuple[bytes, bytes]:
        """Returns what to send, and the part of `data` that was not used. Raises ValueError at a stranger."""
        if self._is_caller:
            expected_bytes, step = _NONCE_BYTES + _PROOF_BYTES, self._check_server
        elif not self._peer_nonce:
            expected_bytes, step = len(GREETING) + _NONCE_BYTES, self._answer_greeting
        else:
            expected_bytes, step = _PROOF_BYTES, self._check_caller
        wanted = expected_bytes - len(self._received)
        self._received += data[:wanted]
        if len(self._received) < expected_bytes:
            return b"", b""
        received, self._received = self._received, b""
        return step(received), data[wanted:]

    def _answer_greeting(self, received: bytes) -> bytes:
        if not received.startswith(GREETING):
            raise ValueError("the peer does not speak this version of the protocol")
        self._peer_nonce = received[len(GREETING) :]
        return self._nonce + self._proof(b"server")

    def _check_server(self, received: bytes) -> bytes:
        self._peer_nonce = received[:_NONCE_BYTES]
        self._check(received[_NONCE_BYTES:], b"server")
        return self._proof(b"caller")

    def _check_caller(self, received: bytes) -> bytes:
        self._check(received, b"caller")
        return b""

    def _check(self, proof: bytes, role: bytes) -> None:
        if not hmac.compare_digest(proof, self._proof(role)):
            raise ValueError("the peer does not hold this cluster's key")
        self.done = True

    def _proof(self, role: bytes) -> bytes:
        nonces = self._nonce + self._peer_nonce if self._is_caller else self._peer_nonce + self._nonce
        return hmac.digest(self._key, GREETING + role + nonces + self._channel, "sha256")
