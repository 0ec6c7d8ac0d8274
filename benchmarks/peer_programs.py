"""Whole commands of ALTO or SPLATT and of elastic-cp, in turns, on one input and under one scorer.

    taskset -c 0-7 python benchmarks/peer_programs.py FOLDER --alto PATH --rank 24 --iterations 100
    taskset -c 0-7 python benchmarks/peer_programs.py FOLDER --splatt PATH --limits 0.3 0.6

PATH is the peer's built program; journal/large-modes.md says which settings the published figures had. ALTO
must have 64-bit indices and float32 values, and must write its model when given `-o`.

A peer reads its own binary format, which is made untimed. It is timed without writing its model, and then
run again with the same seed to be scored. elastic-cp reads the Parquet files, and saves and exports.
Prints a JSON line for each run.
"""

import argparse
import json
import os
import shlex
import subprocess
import tempfile
from pathlib import Path

import numpy as np
from job import COMMAND, watched
from peer_scoring import Model, Problem

SAMPLE_S = 0.2


class Alto:
    loss = "poisson"

    def __init__(self, problem: Problem, folder: Path, args: argparse.Namespace) -> None:
        self._modes, self._stem = len(problem.shape), folder / "model"
        write_tensor(folder / "tensor.bin", b"", problem, np.int64)
        self._command = [args.alto, "-l", "apr", "-b", folder / "tensor.bin", "-r", args.rank]
        self._command += ["-m", args.iterations, "-n", args.inner]

    def command(self, seed: int, writes: bool) -> list:
        return [*self._command, "-x", seed, *(["-o", self._stem] if writes else [])]

    def model(self) -> Model:
        weights = np.loadtxt(f"{self._stem}.lambda.out", skiprows=3)
        columns = (np.loadtxt(f"{self._stem}.{mode}.out", skiprows=3) for mode in range(self._modes))
        return Model(weights, [each.reshape(len(weights), -1).T.copy() for each in columns])


class Splatt:
    loss = "gaussian"

    def __init__(self, problem: Problem, folder: Path, args: argparse.Namespace) -> None:
        self._modes, self._stem = len(problem.shape), folder / "model"
        header = np.int32(0).tobytes() + np.array([4, 4], np.uint64).tobytes()
        write_tensor(folder / "tensor.bin", header, problem, np.uint32)
        self._command = [args.splatt, "cpd", folder / "tensor.bin", "-r", args.rank, "--csf", "all"]
        self._command += ["-i", args.iterations, "-t", len(os.sched_getaffinity(0))]

    def command(self, seed: int, writes: bool) -> list:
        return [*self._command, "--seed", seed, *(["--stem", self._stem] if writes else ["--nowrite"])]

    def model(self) -> Model:
        factors = [np.loadtxt(f"{self._stem}.mode{mode + 1}.mat") for mode in range(self._modes)]
        return Model(np.loadtxt(f"{self._stem}.lambda.mat"), factors)


def write_tensor(path: Path, header: bytes, problem: Problem, index_type: type) -> None:
    sizes = [len(problem.shape), *problem.shape, len(problem.values)]
    with path.open("wb") as file:
        file.write(header)
        for indices in (np.array(sizes), *problem.coords.T):
            indices.astype(index_type).tofile(file)
        problem.values.astype(np.float32).tofile(file)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("folder", type=Path)
    peers = parser.add_mutually_exclusive_group(required=True)
    peers.add_argument("--alto", type=Path)
    peers.add_argument("--splatt", type=Path)
    parser.add_argument("--rank", type=int, default=32)
    parser.add_argument("--seeds", type=int, nargs="+", default=[1, 2, 3])
    parser.add_argument("--iterations", type=int, default=100, help="the peer's most")
    parser.add_argument("--inner", type=int, default=1, help="ALTO's inner iterations")
    parser.add_argument("--limits", type=float, nargs="+", default=[], help="more fits, with --time-limit")
    parser.add_argument("--command", type=shlex.split, default=COMMAND, help="another elastic-cp to time")
    args = parser.parse_args()
    kind = Alto if args.alto else Splatt
    problem = Problem(args.folder, kind.loss)
    os.environ["OPENBLAS_NUM_THREADS"] = "1"  # Its threads would compete with OpenMP's.

    def show(solver: str, seed: int, measured: tuple[float, int], model: Model, **details: object) -> None:
        figures = {"seconds": round(measured[0], 2), "peak_mb": round(measured[1] / 1e6)}
        fit = round(problem.score(model)["fit"], 5)
        print(json.dumps({"solver": solver, "seed": seed, **figures, "fit": fit, **details}), flush=True)

    with tempfile.TemporaryDirectory() as scratch:
        peer, out = kind(problem, Path(scratch), args), Path(scratch, "result")
        for seed in args.seeds:
            measured = watched(peer.command(seed, writes=False), SAMPLE_S, exactly=True)
            subprocess.run(list(map(str, peer.command(seed, writes=True))), check=True, capture_output=True)
            show(kind.__name__.upper(), seed, measured, peer.model())
            for limit in (None, *args.limits):
                options = ["--rank", args.rank, "--loss", kind.loss, "--seed", seed, "--overwrite"]
                options += ["--time-limit", limit] if limit else []
                measured = watched(
                    [*args.command, "fit", args.folder, "--out", out, *options], SAMPLE_S, exactly=True
                )
                result = json.loads((out / "result.json").read_text())
                model = problem.read_export(out, result["weights"])
                show("elastic-cp", seed, measured, model, time_limit=limit, converged=result["converged"])


if __name__ == "__main__":
    main()
