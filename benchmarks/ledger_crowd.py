"""Times how long machines that start together take to reach three ledger hosts that share one core.

A machine here is only its three callers of the ledger, so hundreds fit in a process. It needs `etcd`.
"""

import argparse
import asyncio
import contextlib
import os
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import uvloop

from elastic_cp.cluster import cluster_identity
from elastic_cp.cluster.config import ClusterConfig
from elastic_cp.cluster.ledger import host_list
from elastic_cp.protocol.core.ports import LedgerUnavailable

COMMAND = sys.executable, "-m", "elastic_cp"
HOSTS = "127.0.9.1", "127.0.9.2", "127.0.9.3"
PROCESSES = 10


async def start(folder: Path, machines: int, seconds: float) -> list[float]:
    """The seconds that each machine took, of those that got their answers."""
    began, took = time.monotonic(), []

    async def machine(config: ClusterConfig) -> None:
        noting, ledger = (
            asyncio.create_task(cluster_identity.note_ledger(config, folder)),
            config.open_ledger(),
        )
        while True:
            with contextlib.suppress(LedgerUnavailable):
                await ledger.peek("seat")
                break
            await asyncio.sleep(2)
        await noting
        took.append(time.monotonic() - began)

    config = ClusterConfig.load(folder / "cluster.json")
    polls = [asyncio.create_task(host_list.keep_file_current(config, lambda: None)) for _ in range(machines)]
    await asyncio.wait([asyncio.create_task(machine(config)) for _ in polls], timeout=seconds)
    return took


def run(folder: Path, machines: int, seconds: float) -> list[float]:
    return uvloop.run(start(folder, machines, seconds))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("machines", type=int, help=f"a multiple of {PROCESSES}")
    parser.add_argument("--seconds", type=float, default=60)
    args = parser.parse_args()
    with contextlib.ExitStack() as stack:
        folder = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        file, pinned = folder / "cluster.json", ("taskset", "-c", str(max(os.sched_getaffinity(0))))
        subprocess.check_output([*COMMAND, "cluster", "init", file, "--ledger", ",".join(HOSTS)])
        for host in HOSTS:
            options = "--cluster", file, "--data-dir", folder / host, "--machine", host, "--address", host
            command = *pinned, *COMMAND, "node", "--nodes", "0", *options
            process = stack.enter_context(subprocess.Popen(command, stderr=subprocess.DEVNULL))
            stack.callback(process.terminate)
        run(folder, 1, args.seconds)
        with ProcessPoolExecutor(PROCESSES) as pool:
            share = args.machines // PROCESSES
            runs = [pool.submit(run, folder, share, args.seconds) for _ in range(PROCESSES)]
            took = [seconds for each in runs for seconds in each.result()]
        print(f"{len(took)} of {args.machines} were answered, the last after {max(took, default=0):.1f} s")


if __name__ == "__main__":
    main()
