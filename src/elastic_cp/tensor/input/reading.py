"""Reading input files as batches of checked entries. A call uses one thread, mostly without the GIL."""

from collections.abc import Iterator, Sequence
from concurrent.futures import Executor
from contextlib import suppress
from typing import NamedTuple

import numpy as np
import pyarrow as pa
import xxhash
from msgspec.structs import replace

from elastic_cp.errors import InputError
from elastic_cp.tensor.arrays import decoded
from elastic_cp.tensor.input import small_files
from elastic_cp.tensor.input.columns.agreement import merge_schemas
from elastic_cp.tensor.input.columns.choice import choose_schema
from elastic_cp.tensor.input.columns.rows import FirstBad, batches
from elastic_cp.tensor.input.files import full_hash, refuse_twins, suspected_twins, unchanged
from elastic_cp.tensor.input.formats import open_table
from elastic_cp.tensor.input.formats.partitioned import PartitionedTable
from elastic_cp.tensor.input.formats.table import Table
from elastic_cp.tensor.source import Batch, InputFile, InputOptions, Schema

__all__ = [
    "FirstBad",
    "Joined",
    "Piece",
    "merge_schemas",
    "pieces_of",
    "read_joined",
    "read_joined_schema",
    "read_piece",
    "read_schema",
    "read_schemas",
    "read_whole",
]

_OPENING_ROWS = 256
_FEWEST_OPENING_ROWS = 4


class Joined(NamedTuple):
    batch: Batch
    rows: list[int]
    dropped: list[int]
    """Both by file."""


class Piece(NamedTuple):
    """A task for a thread: a piece of a file, or a run of small files that begins with it."""

    file: InputFile
    number: int
    run: Sequence[InputFile] = ()


def pieces_of(files: Sequence[InputFile]) -> list[Piece]:
    runs = small_files.runs(files, lambda file: file)
    return [Piece(run[0], n, run if len(run) > 1 else ()) for run in runs for n in range(run[0].pieces)]


def read_whole(piece: Piece, schema: Schema, options: InputOptions, first_bad: FirstBad) -> Iterator[Batch]:
    """`read_piece`, for a run too."""
    if piece.run and (joined := read_joined(piece.run, schema, options, first_bad)):
        yield joined.batch
        return
    for file in piece.run or [piece.file]:
        yield from read_piece(file, piece.number, schema, options, first_bad)


def read_schema(file: InputFile, options: InputOptions) -> Schema | None:
    """What one file says of the tensor, or None if it has no rows. Pass the results to `merge_schemas`."""
    with unchanged(file):
        table = _with_partitions(open_table(file.path, options), file, options)
        schema = choose_schema(table, options)
        return _with_opening(table, schema, options) if schema and schema.modes else schema


def read_joined_schema(files: Sequence[InputFile], options: InputOptions) -> Schema | None:
    """What a run of small files says, or None if each must be asked."""
    with suppress(InputError):
        table = _with_partitions(small_files.joined(files, options)[0], files[0], options)
        if (schema := choose_schema(table, options)) and not schema.doubt:
            # Only a comparison of the files can tell whether some have lost their leading zeros.
            digits = [mode.evidence.digits for mode in schema.modes if mode.evidence]
            if not any(
                own and own.padded and own.plain and len(own.plain[0]) < len(own.padded[0]) for own in digits
            ):
                return schema
    return None


def read_schemas(
    files: Sequence[InputFile],
    options: InputOptions,
    pool: Executor,
    fitted: Sequence[str] | None = None,
    *,
    is_refit: bool = False,
) -> Schema:
    """The one schema of files that are all on this machine. `merge_schemas` explains the last two."""

    def describe(run: Sequence[InputFile]) -> list[tuple[InputFile, Schema]]:
        if len(run) > 1 and (schema := read_joined_schema(run, options)):
            return [(run[0], schema)]
        return [(file, schema) for file in run if (schema := read_schema(file, options))]

    if not is_refit:
        refuse_twins({file: full_hash(file, None) for file in suspected_twins(files)})
    described = pool.map(describe, small_files.runs(files, lambda file: file))
    return merge_schemas([pair for pairs in described for pair in pairs], options, fitted, is_refit=is_refit)


def read_piece(
    file: InputFile, piece: int, schema: Schema, options: InputOptions, first_bad: FirstBad
) -> Iterator[Batch]:
    """The piece's rows in order. They can be trusted only once the iterator ends without an error."""
    if not 0 <= piece < file.pieces:
        raise ValueError(f"{file.path} has no piece {piece}")
    with unchanged(file):
        table = _with_partitions(open_table(file.path, options), file, options)
        if table.rows:
            yield from batches(table, piece, schema, options, first_bad)


def read_joined(
    files: Sequence[InputFile], schema: Schema, options: InputOptions, first_bad: FirstBad
) -> Joined | None:
    """The rows of a run of small files, or None if each must be read by itself."""
    try:
        table, lines = small_files.joined(files, options)
        found = list(batches(_with_partitions(table, files[0], options), 0, schema, options, first_bad))
    except InputError:
        return None
    # No file has more rows than lines. So if the totals agree, the lines tell whose each row is.
    if len(found) != 1 or len(found[0].values) + found[0].dropped != sum(lines):
        return None
    batch, bounds = found[0], np.cumsum([0, *lines])
    kept = lines if batch.kept_at is None else np.diff(np.searchsorted(batch.kept_at, bounds)).tolist()
    return Joined(batch, kept, np.subtract(lines, kept).tolist())


def _with_partitions(table: Table, file: InputFile, options: InputOptions) -> Table:
    return (
        PartitionedTable(table, file.partitions) if file.partitions and not options.first_edition else table
    )


def _with_opening(table: Table, schema: Schema, options: InputOptions) -> Schema:
    """Times count by date and hour, since one week's timetable has the same hours as the next's."""
    modes = []
    for mode in sorted(schema.modes, key=lambda mode: mode.name.lower()):
        modes += [mode, replace(mode, time_part="date")] if mode.time_part else [mode]
    with suppress(InputError):
        rows = batches(
            table, 0, replace(schema, modes=tuple(modes)), options, lambda _: None, most=_OPENING_ROWS
        )
        if (first := next(rows, None)) and len(first.values) >= _FEWEST_OPENING_ROWS:
            labels = [decoded(column).cast(pa.string()).to_pylist() for column in first.labels]
            opening = xxhash.xxh3_64_hexdigest(repr((labels, first.values.astype(float).tolist())).encode())
            is_long = bool(np.count_nonzero(first.values) >= _OPENING_ROWS // 2)
            return replace(schema, opening=opening, opening_is_long=is_long)
    return schema
