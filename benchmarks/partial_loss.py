"""Recomputes a Poisson result's loss in float64 where no one machine holds the input or fits the factors.

    python benchmarks/partial_loss.py RESULT PART_FOLDER

Run it on each machine, with that machine's part from `elastic-cp generate --part`, which repeats no cell. The
loss is `mass` less the sum of all machines' `log_terms`. It shares no code with elastic-cp.
"""

import json
import sys
from pathlib import Path

import numpy as np
import pyarrow.parquet as pq


def read_factor(result: Path, mode: str, wanted: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
    """The rows of the wanted labels, which are sorted, and the column sums over all labels."""
    rows, sums = None, 0.0
    for path in sorted((result / "factors" / mode).glob("*.parquet")):
        for batch in pq.ParquetFile(path).iter_batches():
            labels, *columns = (column.to_numpy() for column in batch.columns)
            matrix = np.stack(columns, axis=1)
            sums = sums + matrix.sum(axis=0, dtype=np.float64)
            if rows is None:
                rows = np.full((len(wanted), len(columns)), np.nan, np.float32)
            places = np.searchsorted(wanted, labels).clip(max=len(wanted) - 1)
            found = wanted[places] == labels
            rows[places[found]] = matrix[found]
    return rows, sums


def main(result: Path, part: Path) -> None:
    summary = json.loads((result / "result.json").read_text())
    modes, weights = summary["modes"], np.array(summary["weights"])
    files = [pq.ParquetFile(path) for path in sorted(part.glob("*.parquet"))]
    labels = [
        np.unique(np.concatenate([file.read([mode])[mode].unique().to_numpy() for file in files]))
        for mode in modes
    ]
    factors, sums = zip(*map(read_factor, [result] * len(modes), modes, labels), strict=True)
    log_terms, nnz = 0.0, 0
    for batch in (batch for file in files for batch in file.iter_batches(batch_size=4096)):
        cells = np.tile(weights, (len(batch), 1))
        for mode, known, rows in zip(modes, labels, factors, strict=True):
            cells *= rows[np.searchsorted(known, batch[mode].to_numpy())]
        log_terms += float(batch["count"].to_numpy() @ np.log(cells.sum(axis=1) + 1e-10))
        nnz += len(batch)
    mass = float(weights @ np.prod(sums, axis=0))
    print(json.dumps({"log_terms": log_terms, "nnz": nnz, "mass": mass, "reported": summary["loss"]}))


if __name__ == "__main__":
    main(*map(Path, sys.argv[1:]))
