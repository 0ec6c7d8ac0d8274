"""How fast the etcd ledger is, and how long it is away after a fault, with three members on this host.

PYTHONPATH=. python benchmarks/ledger.py
"""

import asyncio
import contextlib
import io
import sys
import tempfile
import time
from pathlib import Path

import uvloop

from elastic_cp.cluster.config import connect
from elastic_cp.protocol.core.ports import LedgerUnavailable
from tests.cluster.machines import Machines

REPEATS = 5


async def rates(config):
    async def read(ledger, times):
        for _ in range(times):
            await ledger.read("key")

    async with connect(config) as (_, ledger):
        started, revision = time.perf_counter(), 0
        for _ in range(200):
            revision = await ledger.swap("key", revision, bytes(1000))
        swapped = time.perf_counter()
        await read(ledger, 200)
        alone = time.perf_counter()
        await asyncio.gather(*(read(ledger, 50) for _ in range(64)))
        return (
            f"swap {5 * (swapped - started):.1f} ms, read {5 * (alone - swapped):.1f} ms;"
            f" {3200 / (time.perf_counter() - alone):.0f} reads/s with 64 in flight"
        )


async def outage_s(config, fault):
    async with connect(config) as (_, ledger):
        await ledger.read("key")
        started = time.perf_counter()
        fault()
        while True:
            with contextlib.suppress(LedgerUnavailable):
                await ledger.read("key")
                return time.perf_counter() - started


def measure(cluster):
    yield uvloop.run(rates(cluster.config))
    seconds = {"leader paused": [], "leader killed": [], "wiped member serves": []}
    for _ in range(REPEATS):
        leader = cluster.leader()
        seconds["leader paused"].append(uvloop.run(outage_s(cluster.config, leader.pause)))
        leader.resume()
        cluster.wait_ready()
        leader = cluster.leader()
        seconds["leader killed"].append(uvloop.run(outage_s(cluster.config, leader.kill)))
        leader.wipe()
        started = time.perf_counter()
        leader.start()
        cluster.wait_ready()
        seconds["wiped member serves"].append(time.perf_counter() - started)
    for name, values in seconds.items():
        yield f"{name}: {', '.join(f'{value:.1f}' for value in sorted(values))} s"


if __name__ == "__main__":
    with (
        tempfile.TemporaryDirectory() as folder,
        contextlib.redirect_stdout(io.StringIO()),  # The machines' logs.
        Machines(Path(folder), nodes=0) as machines,
    ):
        print(*measure(machines), sep="\n", file=sys.__stdout__)
