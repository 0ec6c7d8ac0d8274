"""Calls a second, bytes a second and memory a connection, between two processes, with and without TLS.

python benchmarks/transport.py [--seconds 2]
"""

import argparse
import asyncio
import multiprocessing
import tempfile
import time
from pathlib import Path

import numpy as np
import psutil
import uvloop

from elastic_cp.cluster.network import sockets
from elastic_cp.cluster.network.server import serve
from elastic_cp.cluster.network.transport import TcpNetwork
from elastic_cp.cluster.setup import init
from elastic_cp.protocol.core.ports import Request

CONNECTIONS = 1000
CASES = [  # Bytes a call, calls in flight, connections.
    (0, 1, 1),
    (0, 128, 1),
    (25_000, 128, 128),
    (4_000_000, 4, 1),
    (2_000_000_000, 1, 1),
]


class Put(Request[int], frozen=True):
    rows: np.ndarray


def run_server(listener, key, tls):
    async def handle(request):
        return request.rows.nbytes

    async def main():
        async with serve(listener, handle, key, tls):
            await asyncio.Event().wait()

    uvloop.run(main())


async def longest_stall_s(until):
    longest = 0.0
    while not until.done():
        started = time.perf_counter()
        await asyncio.sleep(0.001)
        longest = max(longest, time.perf_counter() - started)
    return longest


async def measure_rate(networks, address, server, size_bytes, in_flight, seconds):
    request = Put(np.ones(size_bytes, np.uint8))

    async def repeat(network):
        calls = 0
        while time.perf_counter() - started < seconds:
            assert await network.call(address, request) == size_bytes
            calls += 1
        return calls

    started, my_cpu_s, server_cpu_s = time.perf_counter(), time.process_time(), sum(server.cpu_times()[:2])
    callers = asyncio.gather(*(repeat(networks[number % len(networks)]) for number in range(in_flight)))
    stall_s = await longest_stall_s(callers)
    calls, elapsed_s = sum(callers.result()), time.perf_counter() - started
    my_cpu_s, server_cpu_s = time.process_time() - my_cpu_s, sum(server.cpu_times()[:2]) - server_cpu_s
    print(
        f"  {size_bytes:>13,} B x {in_flight:>3} on {len(networks):>3}: {calls / elapsed_s:>7,.0f} calls/s"
        f" {calls * size_bytes / elapsed_s / 1e6:>6,.0f} MB/s; CPU a call {1e6 * my_cpu_s / calls:,.0f} us"
        f" + {1e6 * server_cpu_s / calls:,.0f} us; caller's longest stall {1000 * stall_s:.0f} ms"
    )


async def measure(key, tls, address, server, seconds):
    networks = [TcpNetwork(key, tls) for _ in range(CONNECTIONS)]
    await networks[0].call(address, Put(np.ones(1)))
    ends = (psutil.Process(), server)
    before = [end.memory_info().rss for end in ends]
    for size_bytes in (0, 25_000, 1_000_000):
        started = time.perf_counter()
        for network in networks:
            await network.call(address, Put(np.ones(size_bytes, np.uint8)))
        each_ms = 1000 * (time.perf_counter() - started) / CONNECTIONS
        kb = [
            (end.memory_info().rss - rss) / CONNECTIONS / 1000 for end, rss in zip(ends, before, strict=True)
        ]
        print(f"  a connection, after {size_bytes:,} B ({each_ms:.2f} ms): {kb[0]:.0f} + {kb[1]:.0f} KB")
    for size_bytes, in_flight, connections in CASES:
        await measure_rate(networks[:connections], address, server, size_bytes, in_flight, seconds)
    for network in networks:
        await network.close()


def run_pair(config, use_tls, seconds):
    listener = sockets.listen("127.0.0.1", 0)
    server_tls, caller_tls = (config.server_tls, config.caller_tls) if use_tls else (None, None)
    server = multiprocessing.Process(target=run_server, args=(listener, config.key, server_tls), daemon=True)
    server.start()
    print("TLS" if use_tls else "plain", "(caller + server)")
    address = sockets.join_address(*listener.getsockname())
    uvloop.run(measure(config.key, caller_tls, address, psutil.Process(server.pid), seconds))


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seconds", type=float, default=2.0)
    seconds = parser.parse_args().seconds
    multiprocessing.set_start_method("fork")
    with tempfile.TemporaryDirectory() as folder:
        config = init(Path(folder, "cluster.json"), ["127.0.0.1"], [])
        for use_tls in (False, True):
            # A process for each, so that one's freed memory does not hide the other's use.
            pair = multiprocessing.Process(target=run_pair, args=(config, use_tls, seconds))
            pair.start()
            pair.join()


if __name__ == "__main__":
    main()
