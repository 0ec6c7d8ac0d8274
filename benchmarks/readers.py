"""Times the readers on one core, in nanoseconds a row, with the files in the page cache.

python benchmarks/readers.py FOLDER [--rows N] [--only WORD]
"""

import argparse
import time
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.csv as arrow_csv
import pyarrow.parquet as pq

from elastic_cp.tensor.input.batch_reader import merge_schemas, read_piece, read_schema
from elastic_cp.tensor.input.files import list_files
from elastic_cp.tensor.source import InputOptions

PLAIN = InputOptions.for_new_job({})
TAPS = InputOptions.for_new_job(
    {"modes": ["card", "station", "time:hour-of-week", "fare"], "timezone": "America/New_York"}
)
CASES = {
    "integers.parquet": PLAIN,
    "integers.csv": PLAIN,
    "integers.tns": PLAIN,
    "integers-padded.tns": PLAIN,
    "taps.parquet": TAPS,
    "taps-utc.parquet": TAPS,
    "taps.csv": TAPS,
    "taps-quoted.csv": TAPS,
    "taps.csv.gz": TAPS,
    "taps-us-dates.csv": TAPS,
}


def write_inputs(folder: Path, rows: int) -> None:
    random = np.random.default_rng(0)
    sizes = {"rider": rows // 10, "station": 12_000, "hour": 168, "fare": 9, "count": 5}
    integers = pa.table({name: random.integers(1, size + 1, rows) for name, size in sizes.items()})

    def named(prefix: str, numbers: pa.ChunkedArray) -> pa.ChunkedArray:
        return pc.binary_join_element_wise(prefix, numbers.cast(pa.string()), "")

    times = np.datetime64("2024-03-07", "s") + np.sort(random.integers(0, 7 * 86400, rows))
    taps = pa.table(
        {
            "card": named("C", pc.add(integers["rider"], 10**10)),
            "station": named("Station Road ", integers["station"]),
            "time": times,
            "fare": named("fare", integers["fare"]),
        }
    )

    def write_text(name: str, table: pa.Table, **style: object) -> None:
        options = arrow_csv.WriteOptions(**{"quoting_style": "none", **style})
        with pa.output_stream(folder / name) as stream:
            arrow_csv.write_csv(table, stream, options)

    pq.write_table(integers, folder / "integers.parquet")
    write_text("integers.csv", integers)
    write_text("integers.tns", integers, delimiter=" ", include_header=False)
    (folder / "integers-padded.tns").write_bytes((folder / "integers.tns").read_bytes().replace(b" ", b" \t"))
    pq.write_table(taps, folder / "taps.parquet")
    utc = taps["time"].cast(pa.timestamp("s", "UTC"))
    pq.write_table(taps.set_column(2, "time", utc), folder / "taps-utc.parquet")
    write_text("taps.csv", taps)
    write_text("taps-quoted.csv", taps, quoting_style="needed")
    write_text("taps.csv.gz", taps)
    later = pc.add(taps["time"], pa.scalar(7 * 86400, pa.duration("s")))
    write_text("taps-us-dates.csv", taps.set_column(2, "time", pc.strftime(later, "%m/%d/%Y %I:%M:%S %p")))


def measure(path: Path, options: InputOptions) -> tuple[float, float, int]:
    """CPU seconds to list the file and find its schema, CPU seconds to read it, and its rows."""
    start = time.process_time()
    (file,) = list_files([str(path)], None)
    schema = merge_schemas([(file, read_schema(file, options))], options)
    opened = time.process_time()
    rows = sum(
        len(batch.values)
        for piece in range(file.pieces)
        for batch in read_piece(file, piece, schema, options, lambda values: None)
    )
    return opened - start, time.process_time() - opened, rows


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path, help="for the input files, which are written once")
    parser.add_argument("--rows", type=int, default=4_000_000)
    parser.add_argument("--only", default="", help="time only the files with this in their name")
    arguments = parser.parse_args()
    folder = arguments.folder / str(arguments.rows)
    if not all((folder / name).exists() for name in CASES):
        folder.mkdir(parents=True, exist_ok=True)
        write_inputs(folder, arguments.rows)
    print(f"{'file':22}{'bytes a row':>12}{'ms to open':>12}{'ns a row':>10}   (best of 3)")
    for name, options in CASES.items():
        if arguments.only in name:
            opening, reading, rows = np.min([measure(folder / name, options) for _ in range(3)], axis=0)
            size = (folder / name).stat().st_size
            print(f"{name:22}{size / rows:12.1f}{opening * 1e3:12.1f}{reading / rows * 1e9:10.1f}")


if __name__ == "__main__":
    main()
