"""python factor_encodings.py RESULT_DIR: bytes a row of a long factor in other orders and encodings.

See journal/export.md. The result needs 78,125 rows in its first mode: one shard of the full size.
"""

import sys

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

import elastic_cp

ROWS, ALL_RIDERS = 78_125, 40_000_000

result, random = elastic_cp.Result(sys.argv[1]), np.random.default_rng(0)
rows = random.permutation(result.matrix(result.modes[0])[:ROWS])
labels, used = random.choice(ALL_RIDERS, ROWS, replace=False), rows != 0
gray = np.logical_xor.accumulate(used[:, np.argsort(-used.sum(axis=0))], axis=1)
DIFFERENCES = {"column_encoding": {"label": "DELTA_BINARY_PACKED"}}
STREAMS = {"column_encoding": dict.fromkeys(result.components, "BYTE_STREAM_SPLIT")}


def by(patterns, *ties):
    return np.lexsort([*ties, *np.packbits(patterns, axis=1).T[::-1]])


def entropy_bytes(values):
    shares = np.unique(values, return_counts=True)[1] / len(values)
    return -(shares @ np.log2(shares)) / 8


for name, order, options in [
    ("hash", np.arange(ROWS), {}),
    ("hash, byte streams", np.arange(ROWS), STREAMS),
    ("hash, dictionaries", np.arange(ROWS), {"use_dictionary": list(result.components)}),
    ("label, differences", np.argsort(labels), DIFFERENCES),
    (
        "largest, label, differences",
        np.lexsort([labels, (rows * result.weights).argmax(axis=1)]),
        DIFFERENCES,
    ),
    ("pattern", by(used), {}),
    ("pattern, label, differences", by(used, labels), DIFFERENCES),
    ("Gray, label, differences", by(gray, labels), DIFFERENCES),
    ("Gray, level 9", by(gray), {"compression_level": 9}),
    ("Gray, byte streams", by(gray), STREAMS),
]:
    table = pa.table({"label": labels[order], **dict(zip(result.components, rows[order].T, strict=True))})
    table, sink = (
        table.cast(pa.schema(each.with_nullable(False) for each in table.schema)),
        pa.BufferOutputStream(),
    )
    pq.write_table(
        table, sink, **{"compression": "zstd", "use_dictionary": False, "write_statistics": False} | options
    )
    print(f"{name:30} {sink.getvalue().size / ROWS:.1f}")

values = (entropy_bytes(rows[used].view(np.uint32) >> 16) + 2) * used.sum() / ROWS
print(
    f"{'entropy':30} {values + sum(map(entropy_bytes, used.T)) + np.log2(np.e * ALL_RIDERS / ROWS) / 8:.1f}"
)
