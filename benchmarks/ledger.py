"""How fast the etcd ledger is, and how long it is away after a fault, with three members on this host.

python benchmarks/ledger.py [--entries 200000]
"""

import argparse
import asyncio
import collections
import contextlib
import functools
import itertools
import math
import shutil
import signal
import tempfile
import time
from pathlib import Path

import ledger_hosts
import uvloop

from elastic_cp.cluster.config import connect
from elastic_cp.cluster.ledger.etcd_ledger import EtcdLedger, serves

REPEATS = 5
LIMIT_S = 60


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


async def seconds_after(action, config, hosts):
    """Until each of the hosts serves. With none, until the ledger does."""
    groups = [[host.address] for host in hosts] or [config.file.ledger_hosts]
    async with contextlib.AsyncExitStack() as stack:
        ledgers = [EtcdLedger(list(group), config.caller_tls) for group in groups]
        for ledger in ledgers:
            stack.push_async_callback(ledger.close)
        if not hosts:
            await ledgers[0].read("key")
        started = time.perf_counter()
        action()
        for ledger in ledgers:
            while not await serves(ledger):
                if time.perf_counter() > started + LIMIT_S:
                    return math.inf
                await asyncio.sleep(0.05)
        return time.perf_counter() - started


async def lengthen_log(config, entries):
    """A read is an entry of the log too."""
    async with connect(config) as (_, ledger):

        async def read():
            for _ in range(entries // 64):
                await serves(ledger)

        await asyncio.gather(*(read() for _ in range(64)))


def measure(config, hosts, entries):
    seconds = collections.defaultdict(list)

    def timed(name, action, awaited=()):
        seconds[name].append(uvloop.run(seconds_after(action, config, awaited)))

    def start_all():
        for host in hosts:
            host.start()

    timed("founding", lambda: None, hosts)
    yield uvloop.run(rates(config))
    uvloop.run(lengthen_log(config, entries))
    for _ in range(REPEATS):
        leader = next(host for host in hosts if host.leads())
        timed("leader paused", functools.partial(leader.signal, signal.SIGSTOP))
        leader.signal(signal.SIGCONT)
        uvloop.run(seconds_after(lambda: None, config, hosts))
        leader = next(host for host in hosts if host.leads())
        timed("leader killed", leader.kill)
        timed("restarted member serves", leader.start, [leader])
        for host in hosts:
            host.kill()
        timed("all serve after a power cut", start_all, hosts)
    for host in itertools.islice(itertools.cycle(hosts), REPEATS):
        host.kill()
        shutil.rmtree(host.data_dir)
        timed("wiped member serves", host.start, [host])
    for name, values in seconds.items():
        yield f"{name}: {', '.join(f'{value:.1f}' for value in sorted(values))} s"


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--entries", type=int, default=0, help="to write first, as days of service do")
    args = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder:
        config = ledger_hosts.new_cluster(Path(folder))
        with ledger_hosts.running(config) as hosts:
            for line in measure(config, hosts, args.entries):
                print(line, flush=True)


if __name__ == "__main__":
    main()
