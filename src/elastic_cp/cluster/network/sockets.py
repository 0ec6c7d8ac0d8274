"""Addresses, socket options, and what the kernel knows of a connection."""

import contextlib
import fcntl
import socket
import struct
import sys
import termios
from typing import NamedTuple

from elastic_cp.errors import InputError

BACKLOG = 4096
"""Every node of a large cluster may connect at the same moment."""
_TCP_INFO = struct.Struct("=xB14xI32xII8xI32xQ36xI76xI")
"""Of `tcp_info`: ca_state, snd_mss, last_data_recv, last_ack_recv, rtt, pacing_rate, min_rtt, snd_wnd."""
_UNKNOWN = 0xFFFFFFFF
_NEAR_US = 1000
_MOST_PROBES = 127
_TCP_THIN_LINEAR_TIMEOUTS, _TCP_RTO_MAX_MS = 16, 44


class TcpState(NamedTuple):
    unacknowledged_bytes: int = 0
    """Sent or not."""
    packet_bytes: int = 0
    quiet_s: float = 0.0
    """Since any data or acknowledgement came."""
    least_round_trip_s: float = 0.0
    is_unread: bool = False
    """The peer has no room for another packet."""
    suits_reno: bool = False
    """It is losing packets on a short path, or is paced at less than a packet in a round trip."""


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


def watch(sock: socket.socket, silence_s: float, *, is_judged: bool = False) -> None:
    """Probes the peer's kernel a few times in `silence_s`, and then fails, unless the caller judges `state`.

    The kernel counts from the last packet that came, so it ends an idle connection at the first lost probe.
    """
    if sys.platform == "linux":
        limit_s = 0 if is_judged and state(sock).packet_bytes else silence_s
        probe_gap_s = max(1, int(silence_s / 4))
        sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPIDLE, probe_gap_s)
        sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPINTVL, probe_gap_s)
        sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPCNT, _MOST_PROBES)
        sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, round(1000 * limit_s))
        with contextlib.suppress(OSError):  # Before Linux 6.15, repeats of a packet get ever rarer.
            sock.setsockopt(socket.IPPROTO_TCP, _TCP_RTO_MAX_MS, 1000)
    sock.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)


def repeat_steadily(sock: socket.socket) -> None:
    """For heartbeats: the wait for a lost packet's next repeat doubles only after six repeats.

    Otherwise a full queue that drops it four times makes a silence of 3 s, for which a node is given up.
    """
    if sys.platform == "linux":
        leave_bbr(sock)  # Under which the kernel ignores this option.
        with contextlib.suppress(OSError):
            sock.setsockopt(socket.IPPROTO_TCP, _TCP_THIN_LINEAR_TIMEOUTS, 1)


def stop_probing(sock: socket.socket) -> None:
    sock.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 0)


def acknowledge(sock: socket.socket) -> None:
    """At once. The kernel may otherwise wait 40 ms, for which the bytes stay in their sender's budget."""
    if sys.platform == "linux":
        with contextlib.suppress(OSError):
            sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_QUICKACK, 1)


def state(sock: socket.socket) -> TcpState:
    """Empty where the kernel does not tell, as in some sandboxes."""
    if sys.platform != "linux":
        return TcpState()
    try:
        info = sock.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _TCP_INFO.size)
        unacknowledged = fcntl.ioctl(sock.fileno(), termios.TIOCOUTQ, bytes(4))
    except OSError:
        return TcpState()
    is_losing, packet_bytes, data_ms, ack_ms, usual_us, bytes_per_s, least_us, room_bytes = _TCP_INFO.unpack(
        info.ljust(_TCP_INFO.size, b"\xff")
    )
    return TcpState(
        int.from_bytes(unacknowledged, sys.byteorder),
        packet_bytes,
        min(data_ms, ack_ms) / 1e3,
        0.0 if least_us == _UNKNOWN else least_us / 1e6,
        room_bytes < packet_bytes,
        (is_losing and least_us < _NEAR_US) or bytes_per_s * usual_us / 1e6 < packet_bytes,
    )


def leave_bbr(sock: socket.socket) -> None:
    """BBR overruns a short queue, takes the losses for a policer's, and then keeps to as little as 50 kbit/s.

    Reno does neither, and every kernel lets every user choose it.
    """
    with contextlib.suppress(OSError):
        if sock.getsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, 16).startswith(b"bbr"):
            sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, b"reno")


def reset_on_close(sock: socket.socket) -> None:
    """Otherwise the news of the end would wait behind the data that does not get through."""
    sock.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
