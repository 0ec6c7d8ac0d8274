"""Times the uses of a result whose first mode is ten times as long as that of a given one.

    python benchmarks/large_result.py RESULT SCRATCH_FOLDER [USE...]

RESULT is a fit of a tensor from `elastic-cp generate`. Its riders' rows are repeated under new labels.
"""

import json
import shutil
import sys
import tempfile
import time
from multiprocessing import get_context
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from elastic_cp import Result, expected, track
from elastic_cp.tensor.factor_files import GROUP_ROWS

COPIES = 10


def lengthen(source: Result, folder: Path) -> None:
    shutil.copytree(source.path, folder)
    for path in Result(folder).files("rider"):
        table = pq.read_table(path)
        path.unlink()
        for copy in range(COPIES):
            labels = pa.array(table["label"].to_numpy() * COPIES + copy)
            pq.write_table(
                table.set_column(0, "label", labels),
                path.with_stem(f"{path.stem}-{copy}"),
                row_group_size=GROUP_ROWS,
                compression="zstd",
                use_dictionary=False,
                write_statistics=False,
            )
    summary = json.loads((folder / "result.json").read_text())
    summary["shape"][0] *= COPIES
    (folder / "result.json").write_text(json.dumps(summary))


def predict(result: Result, cells: int) -> None:
    random = np.random.default_rng(0)
    result.predict(
        {m: random.integers(size, size=cells) for m, size in zip(result.modes, result.shape, strict=True)}
    )


USES = {
    "report": lambda result: result.report(),
    "report, showing the riders": lambda result: result.report(show=["rider"]),
    "labels": lambda result: result.labels("rider"),
    "predict, 3 cells": lambda result: predict(result, 3),
    "predict, a million cells": lambda result: predict(result, 10**6),
    "expected, by station and hour": lambda result: expected(result, ["station", "hour"]),
    "expected, by rider": lambda result: expected(
        result, ["rider"], out=result.path.parent / "riders.parquet"
    ),
    "track, 13 results": lambda result: track([result] * 13, out=result.path.parent / "track.html"),
    "matrix": lambda result: result.matrix("rider"),
    "factor": lambda result: result.factor("rider"),
}


def measure(name: str, folder: Path) -> None:
    began = time.monotonic()
    USES[name](Result(folder))
    peak = next(line for line in Path("/proc/self/status").read_text().splitlines() if "VmHWM" in line)
    print(f"{name}: {time.monotonic() - began:.1f} s, {int(peak.split()[1]) / 1e6:.2f} GB", flush=True)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory(dir=sys.argv[2]) as scratch:
        lengthen(Result(sys.argv[1]), Path(scratch, "result"))
        for name in (name for name in USES if name.startswith(tuple(sys.argv[3:]) or "")):
            process = get_context("spawn").Process(target=measure, args=(name, Path(scratch, "result")))
            process.start()
            process.join()
