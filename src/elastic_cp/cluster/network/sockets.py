"""Addresses, and the socket options that make the kernel notice a silent peer."""

import socket
import struct
import sys

from elastic_cp.errors import InputError

BACKLOG = 4096
"""Every node of a large cluster may connect at the same moment."""
_TCP_INFO = struct.Struct("2xB21xI116xI")
"""`tcpi_retransmits`, `tcpi_unacked` and `tcpi_notsent_bytes` of Linux's `struct tcp_info`."""


def join_address(host: str, port: int) -> str:
    return f"[{host}]:{port}" if ":" in host else f"{host}:{port}"


def split_address(address: str) -> tuple[str, int]:
    host, _, port = address.rpartition(":")
    if not host or not port.isdecimal() or not 0 < int(port) < 65536:
        raise InputError(f"{address!r} is not an address of the form host:port")
    return host.strip("[]"), int(port)


def family_of(host: str) -> socket.AddressFamily:
    return socket.AF_INET6 if ":" in host else socket.AF_INET


def listen(host: str, port: int) -> socket.socket:
    return socket.create_server((host, port), family=family_of(host), backlog=BACKLOG)


def watch(sock: socket.socket, silence_s: float) -> None:
    """Fails the socket once the peer's kernel has acknowledged nothing for `silence_s`."""
    if sys.platform == "linux":
        probe_gap_s = max(1, int(silence_s / 4))
        sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPIDLE, probe_gap_s)
        sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPINTVL, probe_gap_s)
        sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, round(1000 * silence_s))
    sock.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)


def stop_probing(sock: socket.socket) -> None:
    sock.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 0)


def sending(sock: socket.socket) -> tuple[bool, int]:
    """Whether data has yet to be acknowledged, and how often in a row the oldest has been sent again.

    A peer that merely does not read is no cause of repeats.
    """
    if sys.platform != "linux":
        return False, 0
    info = sock.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _TCP_INFO.size)
    repeats, unacknowledged, unsent = _TCP_INFO.unpack(info.ljust(_TCP_INFO.size, b"\0"))
    return bool(unacknowledged or unsent), repeats


def reset_on_close(sock: socket.socket) -> None:
    """Otherwise the news of the end would wait behind the data that does not get through."""
    sock.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
