"""Writes a tensor of any size with several large modes, a few million rows at a time.

    python benchmarks/wide_tensors.py FOLDER --shape 870000 260000 324000 --rows 30000000 [--power 0.9]

Labels' counts follow Zipf's law with that power. There are 96 patterns of unequal strength in 12 families. A
label belongs to one pattern, is shared with its family, and turns up anywhere now and then. The first mode's
law is flatter. Rows are events, so a cell may come several times.
"""

import argparse
import functools
import math
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

FAMILIES, SIBLINGS = 12, 8
PATTERNS = FAMILIES * SIBLINGS
OWN, OF_THE_FAMILY = 0.6, 0.25
"""The shares of a pattern's events at its own labels, and at its family's."""
FIRST_POWER = 0.6
ROWS_A_FILE = 4_000_000
SCRAMBLER = 2_654_435_761
"""A prime, so that a label's number tells nothing of it."""


def labels(patterns: np.ndarray, size: int, power: float, rng: np.random.Generator) -> np.ndarray:
    """Label `rank * PATTERNS + home` is that pattern's `rank`-th busiest, before they are scrambled."""
    kind, anywhere = rng.random(len(patterns), np.float32), rng.integers(PATTERNS, size=len(patterns))
    in_family = patterns - patterns % SIBLINGS + anywhere % SIBLINGS
    home = np.where(kind < OWN, patterns, np.where(kind < OWN + OF_THE_FAMILY, in_family, anywhere))
    ranks, exponent = math.ceil(size / PATTERNS), 1 - power or 1e-6
    rank = (1 + rng.random(len(patterns)) * ((ranks + 1) ** exponent - 1)) ** (1 / exponent) - 1
    return ((rank.astype(np.int64) * PATTERNS + home) * SCRAMBLER % size).astype(np.int32)


def draw(shape: list[int], power: float, seed: int, part: int, rows: int) -> dict[str, np.ndarray]:
    strengths = np.random.default_rng(seed).permutation(np.arange(1, PATTERNS + 1) ** -0.7)
    rng = np.random.default_rng([seed, part])
    patterns = rng.choice(PATTERNS, rows, p=strengths / strengths.sum())
    powers = [FIRST_POWER, *[power] * (len(shape) - 1)]
    return {
        f"mode{n}": labels(patterns, *each, rng) for n, each in enumerate(zip(shape, powers, strict=True))
    }


def write(folder: Path, shape: list[int], power: float, seed: int, part: int, rows: int) -> None:
    table = pa.table(draw(shape, power, seed, part, rows))
    pq.write_table(table, folder / f"part{part}.parquet", row_group_size=500_000, use_dictionary=False)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--shape", type=int, nargs="+", required=True)
    parser.add_argument("--rows", type=int, required=True)
    parser.add_argument("--power", type=float, default=0.9)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--jobs", type=int, default=4, help="processes, of 0.5 GB each")
    parser.add_argument(
        "--share", type=int, nargs=2, default=(0, 1), help="write only machine I of N's files"
    )
    args = parser.parse_args()
    args.folder.mkdir(parents=True)
    counts = [min(ROWS_A_FILE, args.rows - first) for first in range(0, args.rows, ROWS_A_FILE)]
    with ProcessPoolExecutor(args.jobs) as pool:
        writing = functools.partial(write, args.folder, args.shape, args.power, args.seed)
        own = slice(args.share[0], None, args.share[1])
        list(pool.map(writing, range(len(counts))[own], counts[own]))


if __name__ == "__main__":
    main()
