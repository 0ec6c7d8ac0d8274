"""Slow links between network namespaces, for `rig.py`: one for each node, or one between two sites.

They need Linux, iproute2 and the right to make namespaces (root, or `unshare -r`). They have no route out:
every address belongs to a namespace made here. Not every kernel has netem, so run as a script, this file
carries the packets between the sites, and delays them.
"""

import contextlib
import ctypes
import fcntl
import ipaddress
import os
import select
import struct
import subprocess
import sys
import time
from collections import deque
from collections.abc import Iterator
from pathlib import Path

HUB = ipaddress.ip_address("172.29.0.1")
FAR_SITE = ipaddress.ip_address("172.30.0.1")
CLONE_NEWNET = 0x40000000
TUNSETIFF, PLAIN_TUN = 0x400454CA, 0x1001
QUEUE_MS = 50
"""Of the link between the sites."""


def _enter_new_network() -> None:
    if ctypes.CDLL(None, use_errno=True).unshare(CLONE_NEWNET):
        raise OSError(ctypes.get_errno(), "cannot make a network namespace; run as root or under unshare -r")


def _shell(*commands: str) -> None:
    subprocess.run(["sh", "-ec", "\n".join(commands)], check=True, stdin=subprocess.DEVNULL)


def become_hub() -> None:
    """Moves this thread, for good, into a new namespace that routes between the nodes' namespaces."""
    _enter_new_network()
    _shell("ip link set lo up", f"ip address add {HUB}/32 dev lo", "echo 1 > /proc/sys/net/ipv4/ip_forward")


def join_hub(number: int, mbit_s: int) -> str:
    """Moves this process behind a link of its own, limited at both ends. Returns its address."""
    address, port = HUB + 1 + number, f"node{number}"
    in_hub = f"nsenter --net=/proc/{os.getppid()}/ns/net"

    def limit(device: str) -> list[str]:
        return [
            f"tc qdisc add dev {device} root handle 1: htb default 1",
            f"tc class add dev {device} parent 1: classid 1:1 htb rate {mbit_s}mbit quantum 60000",
        ]

    _enter_new_network()
    _shell(
        f"ip link add name uplink type veth peer name {port} netns {os.getppid()}",
        f"ip address add {address} peer {HUB} dev uplink",
        "ip link set lo up",
        "ip link set uplink up",
        f"{in_hub} ip link set {port} up",
        f"{in_hub} ip route add {address} dev {port} src {HUB}",
        f"ip route add {HUB - 1}/16 via {HUB}",
        *limit("uplink"),
        *(f"{in_hub} {command}" for command in limit(port)),
    )
    return str(address)


@contextlib.contextmanager
def far_site(mbit_s: int, round_trip_ms: float) -> Iterator[int]:
    """A second site beside the hub. Yields the id of a process in it."""
    command = [sys.executable, __file__, str(mbit_s), str(round_trip_ms)]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as carrier:
        if not carrier.stdout.readline():
            raise OSError("the link between the sites could not be made")
        yield carrier.pid


def join_site(pid: int) -> str:
    with open(f"/proc/{pid}/ns/net") as namespace:
        if ctypes.CDLL(None, use_errno=True).setns(namespace.fileno(), CLONE_NEWNET):
            raise OSError(ctypes.get_errno(), "cannot enter the far site")
    return str(FAR_SITE)


def traffic(far_pid: int | None) -> tuple[int, int, int]:
    """From a thread in the hub, the bytes so far: all of them, those to the far site, and those from it."""
    total, across = 0, (0, 0)
    for process in filter(None, (far_pid, "thread-self")):
        for line in Path(f"/proc/{process}/net/dev").read_text().splitlines()[2:]:
            name, *counts = line.replace(":", " ").split()
            total += int(counts[0])
            if name == "thin":
                across = int(counts[8]), int(counts[0])
    return total, *across


def _end_of_link(own: object, other: object, mbit_s: int) -> int:
    end = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
    fcntl.ioctl(end, TUNSETIFF, struct.pack("16sH22x", b"thin", PLAIN_TUN))
    _shell(
        "ip link set thin txqueuelen 10000 up",
        f"ip route add {other} dev thin src {own}",
        f"tc qdisc replace dev thin root tbf rate {mbit_s}mbit burst 32kb latency {QUEUE_MS}ms",
    )
    return end


def _carry(mbit_s: int, round_trip_ms: float) -> None:
    """Until the input ends."""
    near = _end_of_link(HUB, FAR_SITE, mbit_s)
    _enter_new_network()
    _shell("ip link set lo up", f"ip address add {FAR_SITE}/32 dev lo")
    far = _end_of_link(FAR_SITE, HUB, mbit_s)
    print(flush=True)
    under_way: deque[tuple[float, int, bytes]] = deque()
    while True:
        wait_s = max(0, under_way[0][0] - time.monotonic()) if under_way else None
        readable = select.select([sys.stdin, near, far], [], [], wait_s)[0]
        if sys.stdin in readable:
            return
        for end in readable:
            with contextlib.suppress(BlockingIOError):
                while packet := os.read(end, 2048):
                    under_way.append((time.monotonic() + round_trip_ms / 2000, near + far - end, packet))
        while under_way and under_way[0][0] <= time.monotonic():
            os.write(*under_way.popleft()[1:])
        time.sleep(0.0005)  # Packets are then handled several at a time.


if __name__ == "__main__":
    _carry(int(sys.argv[1]), float(sys.argv[2]))
