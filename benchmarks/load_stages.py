"""The processor's time for each stage of loading, in ns a row, in one thread and without a cluster.

    python benchmarks/load_stages.py INPUT [--modes A,B] [--key A,B] [--blocks 32] [--files N] [--squeeze]

The rows are cut as for so many blocks, and one builder takes all the chunks. So 95 million taps of 700,000
cards stand for one node's share of 3 billion. Prints the block's hash too, which no change may alter.
"""

import argparse
import itertools
import resource
import time
from collections import Counter
from collections.abc import Iterator
from contextlib import contextmanager

import pyarrow as pa
from msgspec.structs import replace

from elastic_cp.tensor.blocks.builder import BlockBuilder, content_hash
from elastic_cp.tensor.input import batch_reader
from elastic_cp.tensor.input.files import list_files
from elastic_cp.tensor.labelling.labels import Labels
from elastic_cp.tensor.layout.grid import Grid
from elastic_cp.tensor.scatter.chunks import split
from elastic_cp.tensor.scatter.placed import of_piece
from elastic_cp.tensor.scatter.row_format import RowFormat
from elastic_cp.tensor.source import InputOptions

SPENT: Counter[str] = Counter()


@contextmanager
def stage(name: str) -> Iterator[None]:
    began = time.thread_time_ns()
    yield
    SPENT[name] += time.thread_time_ns() - began


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("input")
    for name in ("--modes", "--key"):
        parser.add_argument(name, type=lambda text: text.split(","))
    parser.add_argument("--blocks", type=int, default=32)
    parser.add_argument("--files", type=int)
    parser.add_argument("--squeeze", action="store_true", help="as between machines")
    args = parser.parse_args()

    options = InputOptions.for_new_job({"modes": args.modes, "key": args.key})
    files = list_files([args.input], None)[: args.files]
    schema = batch_reader.merge_schemas([(files[0], batch_reader.read_schema(files[0], options))], options)
    pieces = [(file, piece) for file in files for piece in range(file.pieces)]
    first = next(batch_reader.read_piece(*pieces[0], schema, options, lambda _: None))
    vocabularies = {
        mode: Labels.from_arrow(column).encode()[0]
        for mode, column in enumerate(first.labels)
        if mode and not (pa.types.is_integer(column.type) or schema.modes[mode].time_part)
    }
    grid = Grid((args.blocks, *[1] * (len(schema.modes) - 1)), 0)
    form = RowFormat.for_rows(schema, grid, len(pieces), args.blocks * sum(file.rows for file in files))
    builder, rows, sent = BlockBuilder(form := replace(form, vocabularies=vocabularies), 0), 0, 0

    for number, (file, piece) in enumerate(pieces):
        batches = of_piece(
            batch_reader.read_piece(file, piece, schema, options, lambda _: None), number, piece
        )

        def read(batches: Iterator = batches) -> object:
            nonlocal rows
            with stage("read"):
                placed = next(batches, None)
            rows += placed.batch.rows_read if placed else 0
            return placed

        with stage("scatter"):
            chunks = split(
                iter(read, None), form, squeeze=args.squeeze, expected_rows=file.rows // file.pieces
            )
        sent += sum(map(len, chunks.values()))
        for _, some in itertools.groupby(chunks, lambda block: 8 * block // args.blocks):
            with stage("lanes and tiles"):
                builder.add(*map(chunks.get, some))
    with stage("open"):
        builder.sort()
    SPENT["scatter"] -= SPENT["read"]
    SPENT["all"] = SPENT.total()
    print(*(f"{name} {spent / rows:.1f};" for name, spent in SPENT.items()), end=" ")
    peak = resource.getrusage(resource.RUSAGE_SELF).ru_maxrss * 1024
    print(f"{sent / rows:.1f} B sent; peak {peak / 1e9:.2f} GB; hash {content_hash(builder._open().block):x}")


if __name__ == "__main__":
    main()
