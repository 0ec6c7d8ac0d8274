"""CPU time a row in each stage of loading, on one core, with no network.

    python benchmarks/loader.py INPUT [--modes A,B] [--key A,B] [--blocks N]

Each batch is scattered twice: among `--blocks`, which is timed, and to one block, which is then built. So
give it as many rows and cards as one block of the real job has.
"""

import argparse
import contextlib
import time
from collections import defaultdict

from elastic_cp import resources
from elastic_cp.tensor.blocks.builder import BlockBuilder
from elastic_cp.tensor.input.batch_reader import pieces_of, read_piece, read_schemas
from elastic_cp.tensor.input.files import local_files
from elastic_cp.tensor.layout.grid import Grid
from elastic_cp.tensor.layout.survey import survey
from elastic_cp.tensor.scatter.chunks import split
from elastic_cp.tensor.scatter.placed import of_piece
from elastic_cp.tensor.scatter.row_format import RowFormat
from elastic_cp.tensor.source import InputOptions

seconds = defaultdict(float)


@contextlib.contextmanager
def timed(stage):
    began = time.thread_time()
    yield
    seconds[stage] += time.thread_time() - began


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("input")
    parser.add_argument("--modes", type=lambda text: text.split(","), help="the longest first")
    parser.add_argument("--key", type=lambda text: text.split(","), help="with the longest mode's column")
    parser.add_argument("--blocks", type=int, default=32)
    args = parser.parse_args()
    files, options = local_files([args.input]), InputOptions.for_new_job(vars(args))
    with resources.thread_pool() as pool:
        schema = read_schemas(files, options, pool)
    pieces, rows = pieces_of(files), sum(file.rows for file in files)

    def batches():
        for number, (file, piece) in enumerate((each, n) for each in files for n in range(each.pieces)):
            yield from of_piece(read_piece(file, piece, schema, options, lambda _: None), number, piece)

    def form(blocks):
        grid = Grid((blocks, *[1] * (len(schema.modes) - 1)), 0)
        found = RowFormat.for_rows(schema, grid, sum(len(each.run) or 1 for each in pieces), rows * blocks)
        found.vocabularies.update({at: mode.texts for at, mode in enumerate(seen) if at and mode.texts})
        return found

    seen = survey(next(batches()).batch, schema).modes
    sent, kept, unread, sent_bytes, count = form(args.blocks), form(1), batches(), 0, 0
    builder = BlockBuilder(kept, 0)
    while True:
        with timed("read"):
            placed = next(unread, None)
        if placed is None:
            break
        with timed("scatter"):
            sent_bytes += sum(map(len, split([placed], sent).values()))
        chunks, count = split([placed], kept).values(), count + placed.batch.rows_read
        with timed("lanes and tiles"):
            builder.add(*chunks)
    with timed("open"):
        extent = builder.sort()
    print(f"{count:,} rows, {extent.entries:,} cells, {extent.layers}; {sent_bytes / count:.1f} bytes a row")
    stages = {**seconds, "all": sum(seconds.values())}
    print("CPU ns a row:", ", ".join(f"{stage} {spent / count * 1e9:.1f}" for stage, spent in stages.items()))


if __name__ == "__main__":
    main()
