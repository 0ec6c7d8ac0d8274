"""The transport alone on capped links: every node sends to all on other machines, and times urgent calls.

    unshare --net --pid --fork --kill-child --mount-proc python experiments/full_links.py bbr:5 cubic:1000

A case is a congestion control and the milliseconds that each queue holds. See journal/full-links.md.
"""

import argparse
import asyncio
import ctypes
import fcntl
import gc
import itertools
import multiprocessing
import os
import select
import socket
import struct
import subprocess
import tempfile
import time
from collections import deque
from pathlib import Path

import numpy as np
import uvloop

from elastic_cp.cluster.network import sockets
from elastic_cp.cluster.network.server import serve
from elastic_cp.cluster.network.transport import TcpNetwork
from elastic_cp.cluster.setup import init
from elastic_cp.protocol.core.peers import Greet, GreetUrgently
from elastic_cp.protocol.core.ports import Request, Unreachable

CLONE_NEWNET = 0x40000000
TUNSETIFF, TUNSETOFFLOAD, TUN_WITH_HEADERS, TUN_LARGE_SEGMENTS = 0x400454CA, 0x400454D0, 0x5001, 3


class Load(Request[None], frozen=True):
    rows: np.ndarray


def run(command):
    return subprocess.run(command, shell=True, check=True, stdout=subprocess.PIPE, text=True).stdout


def add_machine(number, mbit, mtu, tcp, queue_ms):
    """Returns the process that holds its network namespace."""
    holder = subprocess.Popen(["unshare", "-n", "sh", "-c", "echo; exec sleep inf"], stdout=subprocess.PIPE)
    holder.stdout.readline()
    burst, limit = (max(2 * (mtu + 14), round(mbit * 125 * ms)) for ms in (2, queue_ms))
    cap, net = f"root tbf rate {mbit}mbit burst {burst} limit {limit}", f"10.93.{number}"
    run(
        f"ip link add v{number} mtu {mtu} type veth peer name eth0 mtu {mtu} netns {holder.pid}"
        f" && ip link set v{number} up"
        f" && ip addr add {net}.1/24 dev v{number} && tc qdisc add dev v{number} {cap}"
        f" && nsenter -t {holder.pid} -n sh -c 'ip addr add {net}.2/24 dev eth0 && ip link set eth0 up"
        f" && ip route add default via {net}.1 congctl {tcp} && tc qdisc add dev eth0 {cap}'"
    )
    return holder


def delay(seconds):
    """Holds every routed packet for so long. Not every kernel has netem."""
    tunnel, held = os.open("/dev/net/tun", os.O_RDWR), deque()
    fcntl.ioctl(tunnel, TUNSETIFF, struct.pack("16sH22x", b"far", TUN_WITH_HEADERS))
    fcntl.ioctl(tunnel, TUNSETOFFLOAD, TUN_LARGE_SEGMENTS)
    run(
        "ip link set far txqueuelen 10000 up && ip route add default dev far table 9"
        " && ip rule add pref 1 iif far lookup main && ip rule add pref 2 not iif lo lookup 9"
    )
    while True:
        if select.select([tunnel], [], [], max(0, held[0][0] - time.monotonic()) if held else None)[0]:
            held.append((time.monotonic() + seconds, os.read(tunnel, 70_000)))
        while held and held[0][0] <= time.monotonic():
            os.write(tunnel, held.popleft()[1])


async def node(config, address, peers, options, barrier):
    received, failures, waits = [], [], []

    async def handle(request):
        if isinstance(request, Load):
            received.append((time.monotonic(), len(request.rows)))

    async def insist(peer, request):
        while True:
            try:
                return await network.call(peer, request)
            except Unreachable as error:
                failures.append(error)

    async def send():
        for _ in range(options.rounds):
            await asyncio.gather(*(insist(peer, Load(np.ones(options.bytes, np.uint8))) for peer in peers))

    async def beat():
        while True:
            began = time.monotonic()
            await insist(peers[0], GreetUrgently())
            waits.append(time.monotonic() - began)
            await asyncio.sleep(0.25)

    network = TcpNetwork(config.key, config.caller_tls)
    network.silence_s = 3.0
    async with serve(sockets.listen(*sockets.split_address(address)), handle, config.key, config.server_tls):
        await asyncio.to_thread(barrier.wait)
        for peer in peers:
            await insist(peer, Greet())
        await insist(peers[0], GreetUrgently())
        beating = asyncio.create_task(beat())
        await asyncio.to_thread(barrier.wait)
        if options.again_after:
            await asyncio.gather(send(), send())
            await asyncio.to_thread(barrier.wait)
            await asyncio.sleep(options.again_after)
        began = time.monotonic()
        await asyncio.gather(send(), send())
        took_s = time.monotonic() - began
        while not waits:
            await asyncio.sleep(0.01)
        beating.cancel()
        await asyncio.to_thread(barrier.wait)
    return took_s, len(failures), waits


def enter(holder):
    with open(f"/proc/{holder.pid}/ns/net") as namespace:
        assert ctypes.CDLL(None).setns(namespace.fileno(), CLONE_NEWNET) == 0


def live(holder, outcomes, *arguments):
    enter(holder)
    gc.freeze()  # Or one full collection would copy the parent's pages, in some runs while timed.
    outcomes.put(uvloop.run(node(*arguments)))


def compete(source, sink, connected):
    """Another program's endless stream to the first machine."""
    connected.wait()
    enter(sink)
    listener = socket.create_server(("10.93.0.2", 0))
    enter(source)
    sender = socket.create_connection(listener.getsockname())
    subprocess.Popen(["cat"], stdin=listener.accept()[0], stdout=subprocess.DEVNULL)
    while True:
        sender.sendall(bytes(1 << 16))


def measure(config, case, options):
    tcp, queue_ms = case.split(":")
    machines, nodes = options.machines, options.nodes
    holders = [add_machine(n, options.mbit, options.mtu, tcp, float(queue_ms)) for n in range(machines)]
    connected, outcomes, meetings = (
        multiprocessing.Event(),
        multiprocessing.Queue(),
        multiprocessing.Value("i"),
    )

    def meet():
        meetings.value += 1
        if meetings.value == 2 and options.compete:
            connected.set()
            time.sleep(2)

    barrier = multiprocessing.Barrier(machines * nodes, meet)

    def address(machine, index):
        return f"10.93.{machine % machines}.2:{21000 + index % nodes}"

    for source in itertools.islice(itertools.cycle(holders[1:]), options.compete):
        multiprocessing.Process(target=compete, args=(source, holders[0], connected), daemon=True).start()
    for machine, holder in enumerate(holders):
        for index in range(nodes):
            peers = [
                address(machine + far, index + n) for n in range(options.peers) for far in range(1, machines)
            ]
            arguments = holder, outcomes, config, address(machine, index), sorted(peers), options, barrier
            multiprocessing.Process(target=live, args=arguments, daemon=True).start()
    times_s, failures, waits = zip(*(outcomes.get() for _ in range(machines * nodes)), strict=True)
    useful = (4 if options.again_after else 2) * options.rounds * options.bytes * nodes * len(peers)
    devices = map(str.split, Path("/proc/self/net/dev").read_text().splitlines()[2:])
    sent = max(int(words[1]) for words in devices if words[0].startswith("v"))
    print(
        f"{case}: {max(times_s):.2f} s; its bytes need {sent / options.mbit / 125e3:.2f} s, and are"
        f" {sent / useful:.2f} of the payload; {sum(failures)} calls failed; urgent calls' median,"
        f" 99th percentile and longest: {np.percentile(np.concatenate(waits), [50, 99, 100]).round(2)} s"
    )
    for number, holder in enumerate(holders):
        run(f"ip link del v{number}")
        holder.kill()


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cases", nargs="+")
    parser.add_argument("--mbit", type=float, default=25)
    parser.add_argument("--machines", type=int, default=6)
    parser.add_argument("--nodes", type=int, default=8, help="on each machine")
    parser.add_argument("--peers", type=int, default=2, help="of a node on each other machine")
    parser.add_argument("--bytes", type=int, default=100_000, help="of a message")
    parser.add_argument("--rounds", type=int, default=1, help="of two messages to each peer")
    parser.add_argument("--compete", type=int, default=0, help="streams of another program")
    parser.add_argument("--mtu", type=int, default=1500)
    parser.add_argument("--round-trip", type=float, default=0, help="in milliseconds")
    parser.add_argument("--again-after", type=float, help="time a second sending, after so many idle seconds")
    options = parser.parse_args()
    if len(run("ip -o link show up")):
        parser.error("run it in a network namespace of its own")
    Path("/proc/sys/net/ipv4/ip_forward").write_text("1")
    multiprocessing.set_start_method("fork")
    if options.round_trip:
        multiprocessing.Process(target=delay, args=(options.round_trip / 2000,), daemon=True).start()
    with tempfile.TemporaryDirectory() as folder:
        config = init(Path(folder, "cluster.json"), ["127.0.0.1"], [])
        for case in options.cases:
            measure(config, case, options)


if __name__ == "__main__":
    main()
