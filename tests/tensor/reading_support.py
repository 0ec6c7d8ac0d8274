"""Reads input as a job does, for the readers' tests."""

from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass

import pyarrow as pa
import pyarrow.parquet as pq

from elastic_cp.model.losses import loss_named
from elastic_cp.tensor.input.batch_reader import read_schemas
from elastic_cp.tensor.input.files import list_files
from elastic_cp.tensor.input.formats import delimited, lines
from elastic_cp.tensor.local_input import LocalInput
from elastic_cp.tensor.source import InputOptions, Schema


@dataclass
class Read:
    schema: Schema
    rows: list[tuple]
    dropped: int
    pieces: int


def read(path, loss="poisson", **options):
    options = InputOptions.for_new_job(options)
    files = list_files([str(each) for each in (path if isinstance(path, list) else [path])], None)
    with ThreadPoolExecutor(1) as pool:
        schema = read_schemas(files, options, pool)
        source = LocalInput(files, schema, options, loss_named(loss).first_bad, pool)
        result = Read(schema, [], 0, sum(file.pieces for file in files))
        for piece in source.pieces:
            for placed in source.read(piece, schema):
                source.note(placed, schema)
                labels = (column.to_pylist() for column in placed.batch.labels)
                result.rows += zip(*labels, placed.batch.values.tolist(), strict=True)
                result.dropped += placed.batch.dropped
        source.refuse_repeats()
    return result


def write(path, content, **parquet_options):
    """Text or bytes, compressed as the name says; or columns, as Parquet."""
    path.parent.mkdir(parents=True, exist_ok=True)
    if isinstance(content, str | bytes):
        with pa.output_stream(path) as stream:
            stream.write(content.encode() if isinstance(content, str) else content)
    else:
        pq.write_table(pa.table(content), path, **parquet_options)
    return path


def save(path, columns):
    """As Parquet or as CSV, by the name."""
    if path.suffix == ".parquet":
        return write(path, columns)
    rows = [columns, *zip(*columns.values(), strict=True)]
    return write(path, "".join(",".join(map(str, row)) + "\n" for row in rows))


def cut_finely(monkeypatch):
    """Gives files of a few kilobytes the many pieces and blocks of large ones."""
    for name, size in {"SMALLEST_PIECE_BYTES": 1100, "BLOCK_BYTES": 600, "SMALL_BLOCK_BYTES": 600}.items():
        monkeypatch.setattr(lines, name, size)
    for module in (lines, delimited):
        monkeypatch.setattr(module, "LONGEST_RECORD_BYTES", 256)
