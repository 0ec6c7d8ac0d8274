"""Counts raw taps by card, station, hour of the week and fare into a table in DuckDB's memory.

    python benchmarks/duckdb_counts.py FOLDER

FOLDER is one of `generate --raw`. Prints a JSON line, whose seconds are those of that one statement.
"""

import json
import resource
import sys
import tempfile
import time
from pathlib import Path

import duckdb

COUNT = """
    CREATE TABLE counts AS
    SELECT card, station, (isodow(time) - 1) * 24 + hour(time) AS hour, fare, count(*) AS taps
    FROM {reader}(?) GROUP BY ALL
"""


def main(folder: Path) -> None:
    ending = json.loads((folder / "meta.json").read_text())["files"]
    reader = "read_parquet" if ending == "parquet" else "read_csv"
    with tempfile.TemporaryDirectory() as spill, duckdb.connect(config={"temp_directory": spill}) as database:
        database.execute("SET enable_progress_bar = false; SET preserve_insertion_order = false")
        began = time.perf_counter()
        database.execute(COUNT.format(reader=reader), [str(folder / f"*.{ending}")])
        seconds = round(time.perf_counter() - began, 2)
        [(nnz, total)] = database.sql("SELECT count(*), sum(taps) FROM counts").fetchall()
    peak_gb = round(resource.getrusage(resource.RUSAGE_SELF).ru_maxrss * 1024 / 1e9, 2)
    print(json.dumps({"seconds": seconds, "peak_gb": peak_gb, "nnz": nnz, "total": total}))


if __name__ == "__main__":
    main(Path(sys.argv[1]))
