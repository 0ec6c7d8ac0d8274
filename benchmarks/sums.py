"""What the sums by day and label cost: opening one block with and without them, adding blocks, and the files.

    python -m benchmarks.sums TAPS

TAPS is a folder from `elastic-cp generate --raw`. Everything runs on one core.
"""

import argparse
import tempfile
import time
from collections.abc import Callable
from pathlib import Path
from typing import TypeVar
from unittest import mock

from elastic_cp.client.results.layout import OWN
from elastic_cp.client.results.sum_files import read_sums, write_sums
from elastic_cp.protocol.core import stored_format
from elastic_cp.protocol.load.sums import total_of
from tests.tensor import stored_support

T = TypeVar("T")
MODES = ["card", "station", "time:hour-of-week", "fare"]
OWNERS = 5
"""That add up the sums of 32 blocks."""


def timed(work: Callable[[], T]) -> tuple[T, float]:
    began = time.process_time()
    return work(), time.process_time() - began


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("taps", type=Path)
    parser.add_argument("--repeats", type=int, default=5)
    args = parser.parse_args()
    dataset = stored_support.HeldDataset(modes=["card", "station", "time", "fare"])
    dataset.add(sorted(args.taps.glob("*.parquet")), 1)

    def opened():
        return next(dataset.opened_blocks(1, modes=MODES))[0]

    for _ in range(args.repeats):
        with mock.patch.object(stored_support, "summed_modes", lambda *_: None):
            plain_s = timed(opened)[1]
        block, summed_s = timed(opened)
        more_ns = 1e9 * (summed_s - plain_s) / block.rows
        print(
            f"open {block.rows:,} rows: {plain_s:.2f} s, with sums {summed_s:.2f} s, {more_ns:+.1f} ns a row"
        )
    print("tables:", [table.values.shape for table in block.sums.tables])
    packed, pack_s = timed(lambda: stored_format.pack(block.sums))
    print(f"pack a block's: {pack_s:.3f} s, {len(packed) / 1e6:.1f} MB")
    part, owner_s = timed(lambda: stored_format.pack(total_of([packed] * 7, 32).narrowed()))
    whole, export_s = timed(lambda: total_of([part] * OWNERS, 32))
    print(f"add 7 blocks on an owner: {owner_s:.3f} s; add {OWNERS} owners' in the export: {export_s:.3f} s")
    with tempfile.TemporaryDirectory() as folder:
        write_s = timed(lambda: write_sums(Path(folder), OWN, whole))[1]
        size, read_s = (
            sum(own.stat().st_size for own in Path(folder).glob("*/*")),
            timed(lambda: read_sums(Path(folder), OWN))[1],
        )
    print(f"write {size / 1e6:.1f} MB: {write_s:.3f} s; read: {read_s:.3f} s")


if __name__ == "__main__":
    main()
