"""Reading input files as batches of checked entries. A call uses one thread, mostly without the GIL."""

from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import Executor
from contextlib import suppress
from functools import partial
from typing import Any, NamedTuple

import pyarrow as pa
from msgspec.structs import replace

from elastic_cp import objects
from elastic_cp.errors import InputError
from elastic_cp.tensor.input import small_files
from elastic_cp.tensor.input.access import readable
from elastic_cp.tensor.input.columns import date_column, doubts, samples
from elastic_cp.tensor.input.columns.agreement import merge_schemas
from elastic_cp.tensor.input.columns.choice import choose_schema, dates_among
from elastic_cp.tensor.input.columns.derived import with_derived
from elastic_cp.tensor.input.columns.rows import FirstBad, batches
from elastic_cp.tensor.input.files import SMALL_BYTES, full_hash, refuse_twins, suspected_twins, unchanged
from elastic_cp.tensor.input.formats import PARQUET, open_table, table_suffix
from elastic_cp.tensor.input.formats.partitioned import PartitionedTable
from elastic_cp.tensor.input.formats.table import Table
from elastic_cp.tensor.source import Batch, Evidence, InputFile, InputOptions, Mode, Schema, header_digest

__all__ = [
    "FirstBad",
    "Joined",
    "Piece",
    "ask_ahead",
    "is_worth_asking_ahead",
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
    lines: list[int]
    """The rows that were read of each file."""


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
        table = _extended(open_table(file.path, options), file, options)
        schema = choose_schema(table, options)
        return _with_others(schema, table, options) if schema and schema.modes else schema


def read_joined_schema(files: Sequence[InputFile], options: InputOptions) -> Schema | None:
    """What a run of small files says, or None if each must be asked."""
    with suppress(InputError):
        joined, lines = small_files.joined(files, options)
        table = _extended(joined, files[0], options)
        schema = choose_schema(table, options)
        cells = _first_cells(table)
        is_whole = all(len(own) == sum(lines) for own in cells.values())
        if (
            schema
            and is_whole
            and not schema.doubt
            and not any(map(_needs_each_file, (*schema.modes, *schema.key)))
        ):
            return _with_others(schema, table, options, cells)
    return None


Map = Callable[[Callable[[Any], Any], Sequence[Any]], Iterator[Any]]


def read_schemas(
    files: Sequence[InputFile],
    options: InputOptions,
    pool: Executor,
    fitted: Sequence[str] | None = None,
    *,
    is_refit: bool = False,
    mapped: Map | None = None,
) -> Schema:
    """The one schema of files on this machine, as `merge_schemas` gives it. `mapped` replaces the pool."""
    if not (is_refit or options.key or options.allow_overlap):
        refuse_twins({file: full_hash(file, None) for file in suspected_twins(files)})
    described = (mapped or pool.map)(
        partial(_described, options), list(small_files.runs(files, lambda file: file))
    )
    return merge_schemas([pair for pairs in described for pair in pairs], options, fitted, is_refit=is_refit)


def _described(options: InputOptions, run: Sequence[InputFile]) -> list[tuple[InputFile, Schema]]:
    if len(run) > 1 and (schema := read_joined_schema(run, options)):
        return [(run[0], schema)]
    return [(file, schema) for file in run if (schema := read_schema(file, options))]


def read_piece(
    file: InputFile,
    piece: int,
    schema: Schema,
    options: InputOptions,
    first_bad: FirstBad,
    also: Sequence[str] = (),
) -> Iterator[Batch]:
    """The piece's rows in order. They can be trusted only once the iterator ends without an error."""
    if not 0 <= piece < file.pieces:
        raise ValueError(f"{file.path} has no piece {piece}")
    with unchanged(file):
        table = _extended(open_table(file.path, options), file, options)
        if table.rows:
            yield from batches(table, piece, schema, options, first_bad, also)


def is_worth_asking_ahead(file: InputFile) -> bool:
    """The system reads ahead in text by itself, but it cannot know which columns of Parquet come next."""
    return table_suffix(file.path) in PARQUET and file.size > SMALL_BYTES and not objects.is_url(file.path)


def ask_ahead(file: InputFile, piece: int, schema: Schema, options: InputOptions) -> None:
    """Has the disk begin on a piece that is read soon."""
    used = schema.read_columns
    with readable(file.path):
        table = open_table(file.path, options)
        table.ask_ahead(piece, [name for name in table.types if name.lower() in used])


def read_joined(
    files: Sequence[InputFile], schema: Schema, options: InputOptions, first_bad: FirstBad
) -> Joined | None:
    """The rows of a run of small files, or None if each must be read by itself."""
    try:
        joined, lines = small_files.joined(files, options)
        table = _extended(joined, files[0], options)
        found = list(batches(table, 0, schema, options, first_bad))
    except InputError:
        return None
    # No file has more rows than lines. So if the totals agree, the lines tell whose each row is.
    return Joined(found[0], lines) if len(found) == 1 and found[0].rows_read == sum(lines) else None


def _first_cells(table: Table) -> dict[str, pa.Array]:
    """Of delimited text."""
    names = list(table.stored.untyped)
    return (samples.first_rows(table, names) if names else None) or {}


def _with_others(
    schema: Schema, table: Table, options: InputOptions, cells: dict[str, pa.Array] | None = None
) -> Schema:
    used = {name.lower() for mode in schema.modes for name in (*mode.sources, schema.value) if name}
    names = [name.lower() for name in table.types]
    others = tuple(
        name
        for name, kind in zip(names, table.types.values(), strict=True)
        if name not in used
        and names.count(name) == 1
        and not (pa.types.is_nested(kind) or doubts.INDEX_NAME.fullmatch(name))
    )
    if date_column.looks_at_unfitted(schema, options):
        schema = replace(schema, unfitted_dates=tuple(dates_among(table, others, options)))
    for column in dates_among(
        table, date_column.named_among(schema, others, options), options, are_named=True
    ):
        schema = replace(schema, dating_column=column)
    if (options.since or options.until) and not (schema.dated_mode or schema.dating_column):
        found = [] if options.keeps_times else list(dates_among(table, others, options))
        schema = replace(schema, dating_column=date_column.only_one(table.path, found))
    cells = cells or (_first_cells(table) if others else {})
    numbering = (name.lower() for name, own in cells.items() if samples.counts_rows(own, table.stored.files))
    return replace(
        schema,
        others=others,
        from_folders=tuple(sorted(schema.read_columns.difference(map(str.lower, table.stored.types)))),
        headers=(header_digest(table.stored.untyped),) if table.stored.untyped else (),
        numbering=tuple(numbering),
        is_one_table=table.stored.is_cut_from_memory,
    )


def _needs_each_file(mode: Mode) -> bool:
    """Only a comparison of the files can tell whether some spell their labels in another way."""
    evidence = mode.evidence or Evidence()
    own, meanings = evidence.digits, [meaning for meaning, _ in evidence.meanings]
    lost_zeros = own and own.padded and own.plain and len(own.plain[0]) < len(own.padded[0])
    return bool(lost_zeros or evidence.counts_rows or len(set(meanings)) < len(meanings))


def _extended(table: Table, file: InputFile, options: InputOptions) -> Table:
    return with_derived(PartitionedTable(table, file.partitions) if file.partitions else table, options)
