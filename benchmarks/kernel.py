"""Times the Poisson kernel on one core, in nanoseconds a nonzero, beside a reference kernel if one is given.

    python benchmarks/kernel.py TENSOR.npz [--reference step.c] [--ranks 8,32,64]

The file holds `coords` (rider, station, hour, fare; sorted by rider), `vals` and `shape`. The reference is C
source with a `run_all` for rank 32; it is compiled here with -O3 -march=native. Runs alternate, and the best
of each counts.
"""

import argparse
import ctypes
import subprocess
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

import numpy as np

from elastic_cp.model.block import Block
from elastic_cp.model.kernel import Inner, Kernel, most_lanes
from elastic_cp.model.training import poisson

MEMORY = 0.2
NAMES = {16: "AVX-512", 8: "AVX2", 4: "portable"}


def read_block(path: Path, most_entries: int) -> Block:
    data = np.load(path)
    coords, values = data["coords"][:most_entries], data["vals"][:most_entries]
    starts = np.cumsum([0, *np.bincount(coords[:, 0])])
    sizes = (len(starts) - 1, *map(int, data["shape"][1:]))
    return Block(sizes, 0, starts, coords[:, 1:].astype(np.uint16), np.minimum(values, 255).astype(np.uint8))


def first_rows(block: Block, rank: int) -> tuple[np.ndarray, list[np.ndarray]]:
    """Flat rider rows, and random counts for the other modes."""
    random = np.random.default_rng(0)
    own = np.repeat(np.diff(block.starts)[:, None] / rank, rank, axis=1).astype(np.float32)
    shared = [
        (np.bincount(column, block.values, size)[:, None] + 1) * random.uniform(0.2, 1.8, (size, rank)) / rank
        for column, size in zip(block.indices.T, block.sizes[1:], strict=True)
    ]
    return own, [rows.astype(np.float32) for rows in shared]


def our_pass(block: Block, rank: int, lanes: int, inner: Inner) -> Callable[[], object]:
    own, shared = first_rows(block, rank)
    kernel = Kernel(block, rank, lanes=lanes)
    kernel.set_slices(own, np.ones(rank), own)
    kernel.set_inner(inner)
    kernel.start(shared, [np.ones(rank)] * len(shared))
    batch = poisson.BATCH_ENTRIES_PER_ROW * sum(block.sizes[1:])
    kernel.set_steps(batch=batch, memory=MEMORY, anchor=1.0)
    return lambda: kernel.advance(len(block.values))


def reference_pass(block: Block, library: ctypes.CDLL, inner: int, spring: bool) -> Callable[[], object]:
    own, shared = first_rows(block, 32)
    rows, slices = np.concatenate(shared), len(own)
    indices = (block.indices + np.cumsum([0, *block.sizes[1:3]])).astype(np.uint16)
    arrays = [block.starts, indices, block.values.astype(np.float32), own]
    arrays += [np.array([0, slices]), np.array([0]), np.array([slices]), rows, rows * np.float32(0.1)]
    arrays += [np.array([1 / (MEMORY * slices)]), np.array([float(slices)]), np.zeros_like(rows)]
    sizes = [ctypes.c_int64(size) for size in (1, 1, 1, 1, inner, block.sizes[1], len(rows), spring)]
    return lambda: library.run_all(*(ctypes.c_void_p(array.ctypes.data) for array in arrays), *sizes)


def compile_reference(source: Path) -> ctypes.CDLL:
    with tempfile.TemporaryDirectory() as folder:
        built = f"{folder}/reference.so"
        subprocess.run(["cc", "-O3", "-march=native", "-shared", "-fPIC", source, "-o", built], check=True)
        return ctypes.CDLL(built)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("tensor", type=Path)
    parser.add_argument("--reference", type=Path)
    parser.add_argument("--ranks", default="32")
    parser.add_argument("--entries", type=int, default=5_900_000)
    parser.add_argument("--repeats", type=int, default=15)
    options = parser.parse_args()
    block = read_block(options.tensor, options.entries)

    passes = {}
    if options.reference:
        library = compile_reference(options.reference)
        passes["reference, 3 inner steps, spring"] = reference_pass(block, library, 3, True)
        passes["reference, 3 inner steps, no spring"] = reference_pass(block, library, 3, False)
        passes["reference, 1 inner step, spring"] = reference_pass(block, library, 1, True)
    widest = most_lanes()
    for rank in map(int, options.ranks.split(",")):
        for lanes in (lanes for lanes in NAMES if lanes <= widest):
            passes[f"rank {rank}, {NAMES[lanes]}, 3 inner steps"] = our_pass(
                block, rank, lanes, Inner(3, -1.0)
            )
    passes[f"rank 32, {NAMES[widest]}, 1 inner step"] = our_pass(block, 32, widest, Inner(1))
    passes[f"rank 32, {NAMES[widest]}, as the fit runs it"] = our_pass(block, 32, widest, poisson.INNER)

    best = dict.fromkeys(passes, np.inf)
    for _ in range(options.repeats):
        for name, run in passes.items():
            started = time.thread_time()
            run()
            best[name] = min(best[name], time.thread_time() - started)
    for name, seconds in best.items():
        print(f"{name:44}{seconds / len(block.values) * 1e9:7.1f} ns")


if __name__ == "__main__":
    main()
