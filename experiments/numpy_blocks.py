"""The plain way to build a block: keep the rows, number labels with np.unique, and sort one packed key.

The loser in journal/building-blocks.md. It takes only integer labels and at most 2^63 cells.

    python experiments/numpy_blocks.py 24e6
"""

import resource
import sys
import time

import numpy as np


def build(columns, values):
    key, sizes = np.zeros(len(values), np.int64), []
    for column in columns:
        labels, codes = np.unique(column, return_inverse=True)
        key *= len(labels)
        key += codes
        sizes.append(len(labels))
    order = np.argsort(key)
    key = key[order]
    firsts = np.flatnonzero(np.diff(key, prepend=-1))
    sums = np.add.reduceat(values[order], firsts, dtype=np.int64)
    slices, *others = np.unravel_index(key[firsts], sizes)
    margins = [np.bincount(index, sums) for index in (slices, *others)]
    indices = np.column_stack([index.astype(np.uint16) for index in others])
    return np.searchsorted(slices, np.arange(sizes[0] + 1)), indices, sums, margins


def main():
    rows, rng = int(float(sys.argv[1])), np.random.default_rng(0)
    start_kib = resource.getrusage(resource.RUSAGE_SELF).ru_maxrss
    shape = ((rows // 75, np.uint32), (12_000, np.uint16), (168, np.uint8), (9, np.uint8))
    columns = [rng.integers(0, size, rows, dtype) for size, dtype in shape]
    values = rng.integers(1, 9, rows, np.uint8)
    started = time.thread_time()
    build(columns, values)
    seconds = time.thread_time() - started
    peak_bytes = 1024 * (resource.getrusage(resource.RUSAGE_SELF).ru_maxrss - start_kib)
    print(f"{seconds / rows * 1e9:.0f} CPU ns a row, peak {peak_bytes / rows:.0f} bytes a row")


if __name__ == "__main__":
    main()
