"""Reading input files as batches of checked entries. A call uses one thread, mostly without the GIL."""

from collections.abc import Iterator, Sequence
from concurrent.futures import Executor
from contextlib import suppress
from typing import NamedTuple

from elastic_cp.errors import InputError
from elastic_cp.tensor.input import openings, other_columns, overlaps, small_files
from elastic_cp.tensor.input.columns.agreement import merge_schemas
from elastic_cp.tensor.input.columns.choice import choose_schema
from elastic_cp.tensor.input.columns.rows import FirstBad, batches
from elastic_cp.tensor.input.files import full_hash, refuse_twins, suspected_twins, unchanged
from elastic_cp.tensor.input.formats import open_table
from elastic_cp.tensor.input.formats.partitioned import PartitionedTable
from elastic_cp.tensor.input.formats.table import Table
from elastic_cp.tensor.source import Batch, Evidence, InputFile, InputOptions, Mode, Schema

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
        return openings.of_file(table, file, schema, options) if schema and schema.modes else schema


def read_joined_schema(files: Sequence[InputFile], options: InputOptions) -> Schema | None:
    """What a run of small files says, or None if each must be asked."""
    with suppress(InputError):
        joined, lines = small_files.joined(files, options)
        table = _with_partitions(joined, files[0], options)
        schema = choose_schema(table, options)
        if schema and not schema.doubt and not any(map(_needs_each_file, schema.modes)):
            return openings.of_run(table, files, lines, schema, options)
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
            yield from batches(table, piece, schema, options, first_bad, alone=file)


def read_joined(
    files: Sequence[InputFile], schema: Schema, options: InputOptions, first_bad: FirstBad
) -> Joined | None:
    """The rows of a run of small files, or None if each must be read by itself."""
    try:
        joined, lines = small_files.joined(files, options)
        table = _with_partitions(joined, files[0], options)
        also = other_columns.names_for_a_run(table, schema)
        found = list(batches(table, 0, schema, options, first_bad, also=also))
    except InputError:
        return None
    kept = small_files.rows_by_file(found, lines)
    if kept is None or isinstance(batch := overlaps.search(found[0], schema, files, kept), overlaps.Overlap):
        return None
    return Joined(batch, kept, [total - rows for total, rows in zip(lines, kept, strict=True)])


def _needs_each_file(mode: Mode) -> bool:
    """Only a comparison of the files can tell whether some spell their labels in another way."""
    evidence = mode.evidence or Evidence()
    own, meanings = evidence.digits, [meaning for meaning, _ in evidence.meanings]
    lost_zeros = own and own.padded and own.plain and len(own.plain[0]) < len(own.padded[0])
    return bool(lost_zeros or evidence.counts_rows or len(set(meanings)) < len(meanings))


def _with_partitions(table: Table, file: InputFile, options: InputOptions) -> Table:
    return (
        PartitionedTable(table, file.partitions) if file.partitions and not options.first_edition else table
    )
