"""Times Open MPI's allreduce over TCP on loopback, as a yardstick for the exchange of `--method sync`.

    micromamba create -y -p ./mpi -c conda-forge python=3.11 openmpi mpi4py numpy
    micromamba run -p ./mpi python benchmarks/allreduce_peer.py

The default payloads are the float32 shared rows of a rank-32 fit with 1,200 and with 12,000 stations.
Prints one JSON object for each number of processes and payload. An allreduce takes as long as its slowest
process does, counted from a barrier.
"""

import argparse
import json
import os
import subprocess
import sys
import time

import numpy as np

PAYLOAD_BYTES = [4 * 32 * (stations + 168 + 9) for stations in (1200, 12_000)]
WARM_UP_ROUNDS = 20
# Leaves out shared memory, both as a transport and as a collective algorithm.
TCP_ONLY = {
    "pml": "ob1",
    "btl": "tcp,self",
    "btl_tcp_if_include": "127.0.0.0/8",
    "coll": "basic,libnbc,self,tuned",
}


def measure(payloads: list[int], rounds: int) -> None:
    from mpi4py import MPI

    world = MPI.COMM_WORLD
    cores = sorted(os.sched_getaffinity(0))
    # Left to the scheduler, two spinning processes can share a core, and a round takes whole time slices.
    os.sched_setaffinity(0, {cores[world.rank % len(cores)]})
    for payload in payloads:
        mine = np.full(payload // 4, world.rank, np.float32)
        total = np.empty_like(mine)
        seconds = []
        for _ in range(WARM_UP_ROUNDS + rounds):
            world.Barrier()
            began = time.perf_counter()
            world.Allreduce(mine, total)
            seconds.append(time.perf_counter() - began)
        if not (total == sum(range(world.size))).all():
            raise RuntimeError("the allreduce gave a wrong sum")
        everyone = world.gather(seconds[WARM_UP_ROUNDS:])
        if world.rank == 0:
            low, median, high = np.percentile(np.max(everyone, axis=0) * 1000, [10, 50, 90]).round(3)
            report = {
                "library": MPI.Get_library_version().split(",")[0],
                "processes": world.size,
                "cores": len(cores),
                "payload_bytes": payload,
            }
            print(json.dumps(report | {"median_ms": median, "p10_ms": low, "p90_ms": high}), flush=True)


def launch(processes: int) -> None:
    # Unbound processes keep the caller's `taskset`. They spin while they wait, unless they share cores.
    options = TCP_ONLY | {"mpi_yield_when_idle": str(int(processes > len(os.sched_getaffinity(0))))}
    command = ["mpirun", "-n", str(processes), "--oversubscribe", "--bind-to", "none"]
    if os.geteuid() == 0:
        command.append("--allow-run-as-root")
    for name, value in options.items():
        command += ["--mca", name, value]
    subprocess.run([*command, sys.executable, *sys.argv, "--launched"], check=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--processes", type=int, nargs="+", default=[8, 16])
    parser.add_argument("--payload-bytes", type=int, nargs="+", default=PAYLOAD_BYTES)
    parser.add_argument("--rounds", type=int, default=300)
    parser.add_argument("--launched", action="store_true", help=argparse.SUPPRESS)
    args = parser.parse_args()
    if args.launched:
        measure(args.payload_bytes, args.rounds)
    else:
        for processes in args.processes:
            launch(processes)


if __name__ == "__main__":
    main()
