"""Times one process's share of loading, from batches to a block, and follows its memory. Linux only.

    python benchmarks/blocks.py --rows 94e6 --blocks 32
    python benchmarks/blocks.py --rows 5.9e6 --blocks 512 --labels text

The process splits `--rows` rows of the whole tensor, and builds a block from as many rows of its own, which
arrive in chunks of the size that it sent. By default rows are in random order, the worst case.
"""

import argparse
import contextlib
import re
import time
from collections import defaultdict
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from elastic_cp.tensor.blocks.builder import BlockBuilder
from elastic_cp.tensor.labelling.dictionary import merge_offers
from elastic_cp.tensor.layout.grid import Grid, plan_shards
from elastic_cp.tensor.scatter.chunks import split
from elastic_cp.tensor.scatter.placed import Placed
from elastic_cp.tensor.scatter.row_format import RowFormat
from elastic_cp.tensor.source import Batch, Mode, Schema

ROWS_PER_CALL = 2_000_000
ROWS_PER_BATCH = 250_000
ROWS_PER_RIDER = 75
STATIONS = 12_000


def memory_bytes(name):
    return 1024 * int(re.search(rf"{name}:\s*(\d+)", Path("/proc/self/status").read_text())[1])


class Stages:
    def __init__(self):
        self.seconds, self.peak_bytes = defaultdict(float), defaultdict(int)
        self.start_bytes = memory_bytes("VmRSS")

    @contextlib.contextmanager
    def measure(self, name):
        Path("/proc/self/clear_refs").write_text("5")  # resets this process's high-water mark
        started = time.thread_time()
        yield
        self.seconds[name] += time.thread_time() - started
        self.peak_bytes[name] = max(self.peak_bytes[name], memory_bytes("VmHWM") - self.start_bytes)


def make_batch(rng, rows, riders, options):
    rider = np.repeat(rng.integers(0, riders, rows // options.together + 1), options.together)[:rows]
    if options.repeats:  # few cells a rider, as in raw taps
        habit = rider * 7919 + rng.integers(0, 15, rows)
        station, hour, fare = habit * 31 % STATIONS, habit % 168, rider % 9
    else:
        station = (STATIONS * rng.random(rows) ** 5.9).astype(np.int64)  # 5% of stations hold 60% of rows
        hour, fare = rng.integers(0, 168, rows), rng.integers(0, 9, rows)
    labels = [pa.array(column) for column in (rider, station, hour, fare)]
    if options.labels != "integer":
        for mode, prefix in enumerate(("CARD-", "Station number ")):
            digits = pc.utf8_lpad(labels[mode].cast(pa.string()), 9 - 4 * mode, "0")
            labels[mode] = pc.binary_join_element_wise(prefix, digits, "")
            if options.labels == "dictionary":
                labels[mode] = labels[mode].dictionary_encode()
    values = rng.random(rows) if options.floats else rng.integers(1, 2 if options.repeats else 9, rows)
    return Placed(Batch(labels, values))


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--rows", type=float, default=94e6, help="in one block")
    parser.add_argument("--blocks", type=int, default=32)
    parser.add_argument("--labels", choices=["integer", "text", "dictionary"], default="integer")
    parser.add_argument("--repeats", action="store_true", help="about five rows a cell")
    parser.add_argument("--together", type=int, default=1, help="neighbouring rows of one rider")
    parser.add_argument("--floats", action="store_true", help="float64 values")
    options = parser.parse_args()

    calls = max(1, round(options.rows / ROWS_PER_CALL))
    rows, rng = calls * ROWS_PER_CALL, np.random.default_rng(0)
    riders = rows // ROWS_PER_RIDER
    kinds = ["integer" if options.labels == "integer" else "text"] * 2 + ["integer"] * 2
    modes = tuple(Mode(name=str(m), kind=kind, label_type="auto") for m, kind in enumerate(kinds))
    schema = Schema(modes=modes, value="count")
    grid, whole = Grid((options.blocks, 1, 1, 1), 0), Grid((1, 1, 1, 1), 0)
    sharding = plan_shards(grid, [riders, STATIONS, 168, 9], rank=32, owners=8)
    batch_count = ROWS_PER_CALL // ROWS_PER_BATCH
    batches = [make_batch(rng, ROWS_PER_BATCH, riders * grid.blocks, options) for _ in range(batch_count)]

    sent, kept = (RowFormat.for_rows(schema, each, 1, rows * each.blocks) for each in (grid, whole))
    stages = Stages()
    for _ in range(calls):
        with stages.measure("split"):
            wire_bytes = sum(chunk.nbytes for chunk in split(batches, sent).values())
    builder = BlockBuilder(kept, 0)
    for _ in range(calls):
        own = (make_batch(rng, ROWS_PER_CALL // grid.blocks, riders, options) for _ in range(grid.blocks))
        chunks = [split([batch], kept)[0] for batch in own]
        with stages.measure("add"):
            for chunk in chunks:
                builder.add(chunk)
    del chunks, chunk
    with stages.measure("offers"):
        offers = builder.offers(sharding)
    with stages.measure("merge"):
        dictionaries = {
            shard: merge_offers(schema, grid, sharding, shard, [offer] * len(sharding.blocks_of(shard)))
            for shard, offer in offers.items()
            if shard == 0 or sharding.is_private(shard)
        }
    dictionaries |= {s: merge_offers(schema, grid, sharding, s, [offers[s]]) for s in range(1, 8)}
    with stages.measure("finish"):
        built = builder.finish(dictionaries, sharding)
    del builder, offers

    print(f"{rows:,} rows, {built.totals.nnz:,} cells, sizes {built.block.sizes}")
    print(f"{'stage':8}{'CPU ns a row':>14}{'peak bytes a row':>18}")
    for name, seconds in stages.seconds.items():
        print(f"{name:8}{seconds / rows * 1e9:14.1f}{stages.peak_bytes[name] / rows:18.1f}")
    print(f"{'all':8}{sum(stages.seconds.values()) / rows * 1e9:14.1f}")
    kept_bytes = memory_bytes("VmRSS") - stages.start_bytes
    print(f"bytes a row: {wire_bytes / ROWS_PER_CALL:.1f} sent, {kept_bytes / rows:.1f} kept")


if __name__ == "__main__":
    main()
