"""Times Open MPI's or Gloo's allreduce over loopback TCP, as a yardstick for the exchange of `--method sync`.

    micromamba create -y -p ./mpi -c conda-forge python=3.11 openmpi mpi4py numpy
    micromamba run -p ./mpi python benchmarks/allreduce_peer.py mpi
    python benchmarks/allreduce_peer.py gloo     # in an environment with PyTorch's CPU build and NumPy

The default payloads are the float32 shared rows of a rank-32 fit with 1,200 and with 12,000 stations.
Prints one JSON object for each number of processes and payload. Rounds are timed as `allreduce.py` times
them: back to back, by one process. Open MPI spins while it waits, and Gloo sleeps.
"""

import argparse
import json
import os
import subprocess
import sys
import tempfile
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


def pin(rank: int) -> None:
    """Left to the scheduler, two spinning processes can share a core, and a round takes whole time slices."""
    cores = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, {cores[rank % len(cores)]})


class Mpi:
    def __init__(self) -> None:
        from mpi4py import MPI

        self._world, self._in_place = MPI.COMM_WORLD, MPI.IN_PLACE
        self.name = MPI.Get_library_version().split(",")[0]
        self.rank, self.size = self._world.rank, self._world.size
        pin(self.rank)

    def add_up(self, rows: np.ndarray) -> None:
        self._world.Allreduce(self._in_place, rows)

    def close(self) -> None:
        self._world.Barrier()

    @staticmethod
    def launch(processes: int, worker: list[str]) -> None:
        # Unbound processes keep the caller's `taskset`. They spin while they wait, unless they share cores.
        options = TCP_ONLY | {"mpi_yield_when_idle": str(int(processes > len(os.sched_getaffinity(0))))}
        command = ["mpirun", "-n", str(processes), "--oversubscribe", "--bind-to", "none"]
        if os.geteuid() == 0:
            command.append("--allow-run-as-root")
        for name, value in options.items():
            command += ["--mca", name, value]
        subprocess.run([*command, *worker], check=True)


class Gloo:
    def __init__(self) -> None:
        self.rank, self.size = int(os.environ["RANK"]), int(os.environ["WORLD_SIZE"])
        import torch.distributed

        self._torch = torch
        self.name = f"Gloo in PyTorch {torch.__version__}"
        torch.distributed.init_process_group(
            "gloo", os.environ["MEETING_FILE"], world_size=self.size, rank=self.rank
        )

    def add_up(self, rows: np.ndarray) -> None:
        self._torch.distributed.all_reduce(self._torch.from_numpy(rows))

    def close(self) -> None:
        self._torch.distributed.barrier()
        self._torch.distributed.destroy_process_group()

    @staticmethod
    def launch(processes: int, worker: list[str]) -> None:
        with tempfile.TemporaryDirectory() as folder:
            shared = os.environ | {
                "WORLD_SIZE": str(processes),
                "MEETING_FILE": f"file://{folder}/meeting",
                "GLOO_SOCKET_IFNAME": "lo",
                "OMP_NUM_THREADS": "1",
            }
            workers = [subprocess.Popen(worker, env=shared | {"RANK": str(n)}) for n in range(processes)]
            if any([each.wait() for each in workers]):
                raise SystemExit("a Gloo process failed")


LIBRARIES = {"mpi": Mpi, "gloo": Gloo}


def measure(library: str, payloads: list[int], rounds: int) -> None:
    cores = len(os.sched_getaffinity(0))
    peer = LIBRARIES[library]()
    for payload in payloads:
        rows = np.full(payload // 4, peer.rank, np.float32)
        peer.add_up(rows)
        if not (rows == sum(range(peer.size))).all():
            raise RuntimeError("the allreduce gave a wrong sum")
        rows[:] = 0  # Any other sum would overflow in the rounds to come.
        times = []
        for _ in range(WARM_UP_ROUNDS + rounds):
            times.append(time.perf_counter())
            peer.add_up(rows)
        if peer.rank == 0:
            low, median, high = np.percentile(np.diff(times)[WARM_UP_ROUNDS:] * 1000, [10, 50, 90]).round(3)
            report = {"library": peer.name, "processes": peer.size, "cores": cores, "payload_bytes": payload}
            print(json.dumps(report | {"median_ms": median, "p10_ms": low, "p90_ms": high}), flush=True)
    peer.close()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("library", choices=LIBRARIES, nargs="?", default="mpi")
    parser.add_argument("--processes", type=int, nargs="+", default=[8, 16])
    parser.add_argument("--payload-bytes", type=int, nargs="+", default=PAYLOAD_BYTES)
    parser.add_argument("--rounds", type=int, default=300)
    parser.add_argument("--launched", action="store_true", help=argparse.SUPPRESS)
    args = parser.parse_args()
    if args.launched:
        measure(args.library, args.payload_bytes, args.rounds)
    else:
        for processes in args.processes:
            LIBRARIES[args.library].launch(processes, [sys.executable, *sys.argv, "--launched"])


if __name__ == "__main__":
    main()
