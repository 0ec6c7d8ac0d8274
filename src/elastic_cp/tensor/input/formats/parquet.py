"""Parquet files. A piece is a run of row groups."""

from collections.abc import Iterator, Sequence
from datetime import date
from functools import cached_property, partial

import msgspec
import pyarrow as pa
import pyarrow.parquet as pq

from elastic_cp import objects
from elastic_cp.errors import InputError
from elastic_cp.tensor.arrays import is_bytes, is_text, plain_text
from elastic_cp.tensor.input import lakes
from elastic_cp.tensor.input.formats import damage, parquet_deltas
from elastic_cp.tensor.input.formats.lines import open_stored
from elastic_cp.tensor.input.formats.parquet_chunks import Described, described, has_small_pages
from elastic_cp.tensor.input.formats.parquet_pages import ChunkReader, Declined, ask_ahead, is_simple
from elastic_cp.tensor.input.formats.parquet_types import (
    INDEX_LEVEL,
    date_span,
    index_levels,
    meanings,
    utc_clocks,
    wide_by,
)
from elastic_cp.tensor.input.formats.table import BATCH_ROWS, Chunk, Table, count_pieces
from elastic_cp.tensor.source import PART_KEY, RANGES_KEY, VALUE_KEY, InputOptions

FEWEST_ROWS_BY_PAGES = 1 << 16
"""Smaller row groups are left to Arrow, which joins them into batches."""
_SMALL_BATCH_ROWS, _SMALL_FILE_ROWS = 20_000, 1 << 16
"""A first look takes a usual page of each column, or the whole of a small file."""
_CACHED_BATCH_ROWS = 1 << 18
"""Numbers are used while they are in the cache. Text needs larger batches, over which its labels repeat."""
_BATCH_COLUMNS = 8
"""A batch of more has fewer rows. The check for repeats reads all that a file has."""
_BATCH_TEXT_BYTES = 24 << 20
"""Nor does one have more text than this, since it is copied several times on its way."""
_INT96_UNIT = "us"
"""Nanoseconds, which Arrow would take, wrap around outside the years 1678 to 2262."""
_READ_BUFFER_BYTES = 1 << 16
"""The system reads ahead in proportion, so with 1 MiB a look at the first rows read the whole file."""
_CODED_BYTES_A_ROW = 4
"""A text column that takes less than this is stored as codes, and is cheapest to read as codes."""
_NEVER_CODED = frozenset({"DELTA_BYTE_ARRAY", "DELTA_LENGTH_BYTE_ARRAY"})
"""Writers of Parquet's version 2 fall back on these, which Arrow cannot read as codes."""
_OTHER_ROWS = "its pages do not have the rows that its footer counts"


class ParquetTable(Table):
    def __init__(self, path: str, options: InputOptions) -> None:
        super().__init__(path)
        self._decodes_natively = options.decodes_natively and not objects.is_url(path)
        with (
            damage.reported(path, lambda: "cut off, damaged or not a Parquet file"),
            open_stored(path) as stream,
        ):
            self._footer, self._schema = read_footer(stream)
        if len(set(self._schema.names)) < len(self._schema):
            raise InputError(f"{path}: two columns have the same name: {', '.join(self._schema.names)}")
        self._meanings = meanings(self._footer, self._schema, options)
        self.clock_zones = {name: own.zone for name, own in self._meanings.items() if own.zone}
        levels = index_levels(self._schema)
        self._stored_names, self.types = {}, {}
        for field in self._schema:
            if not INDEX_LEVEL.fullmatch(name := levels.get(field.name, field.name)):
                kind = self._meanings[field.name].kind if field.name in self._meanings else field.type
                self._stored_names[name] = field.name
                self.types[name] = kind.value_type if pa.types.is_dictionary(kind) else kind
        if axis := wide_by(self._schema):
            self.doubt = (
                f"the table has a column for each {axis!r}, where a row for each is needed; "
                "in pandas, fit its .stack()"
            )
        lakes.check_snapshot(self._schema, options)
        self.is_cut_from_memory = PART_KEY in (self._schema.metadata or {})
        self.own_value = (self._schema.metadata or {}).get(VALUE_KEY, b"").decode(errors="replace") or None
        # Some writers leave the footer's own count at 0.
        self.rows = sum(map(self._rows_in, range(self._footer.num_row_groups)))
        if self.rows != self._footer.num_rows and self._has_uncounted_rows():
            raise InputError(f"{path}: damaged (its footer's counts of rows disagree)")
        wanted = count_pieces(self.rows, smallest=1 << 16, largest=2 * BATCH_ROWS)
        self.pieces = max(1, min(wanted, self._footer.num_row_groups))

    def ranges(self) -> dict[str, tuple[int, int]]:
        declared = (self._schema.metadata or {}).get(RANGES_KEY, b"{}")
        try:
            return msgspec.json.decode(declared, type=dict[str, tuple[int, int]])
        except msgspec.DecodeError as error:
            raise InputError(f"{self.path}: bad {RANGES_KEY.decode()} metadata ({error})") from None

    def lake(self) -> str | None:
        return lakes.shown_by_footer(self.path, self._footer, self._schema)

    def is_utc_clock(self, name: str) -> bool:
        return pa.types.is_time(self.types[name]) and self._stored_names[name] in utc_clocks(self._footer)

    def exceeds_int64(self, name: str) -> bool:
        chunks = self._described(range(self._footer.num_row_groups), [name]).get(name)
        return chunks is None or any(
            own is None or not own.has_min_max or own.max_raw < 0 for own in (c.statistics for c in chunks)
        )

    def may_have_nulls(self, piece: int, name: str) -> bool:
        chunks = self._described(self._groups(piece), [name]).get(name, ())
        return any(own.statistics is None or own.statistics.null_count != 0 for own in chunks)

    def rows_if_outside(self, piece: int, name: str, since: date | None, until: date | None) -> int:
        first, last = (since or date.min).toordinal(), (until or date.max).toordinal()
        if not (chunks := self._described(self._groups(piece), [name]).get(name)):
            return 0
        for chunk in chunks:
            days = date_span(chunk.statistics)
            # A zone, or hours past midnight in another column, move a row by less than three days.
            if days is None or (days[0] <= last + 2 and days[1] >= first - 2):
                return 0
        return sum(map(self._rows_in, self._groups(piece)))

    def chunks(self, piece: int, names: Sequence[str], *, small: bool = False) -> Iterator[Chunk]:
        if not (groups := self._groups(piece)):
            return
        start = sum(map(self._rows_in, range(groups.start)))
        has_text = any(is_text(self.types[name]) for name in names)
        size = BATCH_ROWS if has_text else _CACHED_BATCH_ROWS
        size = min(size, BATCH_ROWS >> ((len(names) - 1) // _BATCH_COLUMNS).bit_length())
        if small:
            size = _SMALL_FILE_ROWS if self.rows <= _SMALL_FILE_ROWS else _SMALL_BATCH_ROWS
        are_short = len(groups) > 1 and self._rows_in(groups.start) < FEWEST_ROWS_BY_PAGES
        is_native = self._decodes_natively and not (small or are_short)
        chunks = self._described(groups, [name for name in names if is_native or is_text(self.types[name])])
        coded = [name for name in chunks if self._is_coded_text(name, chunks[name])]
        texts = [own for name, own in chunks.items() if is_text(self.types[name]) and name not in coded]
        if not small:
            halvings = int(_row_bytes(texts) * BATCH_ROWS / _BATCH_TEXT_BYTES).bit_length()
            size = min(size, max(BATCH_ROWS >> halvings, 1))
        read = partial(self._by_pages, chunks) if is_native else self._by_arrow
        with (
            damage.reported(self.path, lambda: f"damaged at or after row {start + 1:,}"),
            open_stored(self.path) as stream,
        ):
            for columns in read(stream, groups, names, coded, size):
                yield Chunk(dict(zip(names, columns, strict=True)), partial(_place, start))
                start += len(columns[0])
                del columns
            if start != sum(map(self._rows_in, range(groups.stop))):  # Arrow skips pages of unknown kinds.
                raise pa.ArrowInvalid(_OTHER_ROWS)

    def ask_ahead(self, piece: int, names: Sequence[str]) -> None:
        with open_stored(self.path) as stream:
            ask_ahead(stream, self._described(self._groups(piece), names).values())

    def _by_pages(
        self,
        chunks: dict[str, Described],
        stream: pa.NativeFile,
        groups: range,
        names: Sequence[str],
        coded: Sequence[str],
        size: int,
    ) -> Iterator[list[pa.Array]]:
        """Arrow takes over at the first rows that are declined."""
        ask_ahead(stream, chunks.values())
        for at, group in enumerate(groups):
            done, rows = 0, self._rows_in(group)
            try:
                if chunks.keys() != set(names):
                    raise Declined
                readers = [
                    self._chunk_reader(stream, chunks[name][at], name, keeps_codes=name in coded)
                    for name in names
                ]
                for done in range(0, rows, size):
                    yield [reader.take(min(size, rows - done)) for reader in readers]
            except Declined:
                for columns in self._by_arrow(stream, range(group, groups.stop), names, coded, size):
                    if done < len(columns[0]):
                        yield [column[done:] for column in columns]
                    done = max(0, done - len(columns[0]))
                return

    def _chunk_reader(
        self, stream: pa.NativeFile, chunk: pq.ColumnChunkMetaData, name: str, *, keeps_codes: bool
    ) -> ChunkReader:
        if self._stored_names[name] in self._meanings:
            raise Declined
        column = self._footer.schema.column(self._leaves[self._stored_names[name]])
        if not is_simple(column, chunk, self.types[name]):
            raise Declined
        return ChunkReader(stream, column, chunk, self.types[name], keeps_codes=keeps_codes)

    @cached_property
    def _leaves(self) -> dict[str, int]:
        """The numbers of the columns that are not nested."""
        columns = map(self._footer.schema.column, range(self._footer.num_columns))
        return {column.name: at for at, column in enumerate(columns) if column.name == column.path}

    def _by_arrow(
        self, stream: pa.NativeFile, groups: range, names: Sequence[str], coded: Sequence[str], size: int
    ) -> Iterator[list[pa.Array]]:
        remote = objects.is_url(self.path)  # Then Arrow fetches the piece's columns in a few large requests.
        opened = partial(
            pq.ParquetFile,
            stream,
            metadata=self._footer,
            read_dictionary=[self._stored_names[name] for name in coded],
            pre_buffer=remote,
            page_checksum_verification=True,
            coerce_int96_timestamp_unit=_INT96_UNIT,
        )
        file = opened(buffer_size=0 if remote else _READ_BUFFER_BYTES)
        whole = [] if remote else self._with_small_pages(stream, groups, names)
        narrow = [name for name in names if self.types[name] in (pa.int32(), pa.uint32())]
        chunks = self._described(groups, narrow) if parquet_deltas.may_be_wide(self._footer) else {}
        has_deltas = any(parquet_deltas.are_deltas(chunk) for own in chunks.values() for chunk in own)
        for at, some in enumerate([[group] for group in groups] if has_deltas else [list(groups)]):
            wide = {
                name: self._wide_deltas(stream, name, own[at], self._rows_in(groups[at]))
                for name, own in chunks.items()
                if parquet_deltas.are_deltas(own[at])
            }
            stored = [self._stored_names[name] for name in names if name not in wide]
            apart = [name for name in stored if name in whole]
            batches = file.iter_batches(size, some, [n for n in stored if n not in apart], use_threads=False)
            if apart:
                others = opened(buffer_size=0).iter_batches(size, some, apart, use_threads=False)
                batches = _side_by_side(batches, others)
            for batch in batches:
                rows = batch.num_rows
                yield [wide[name][:rows] if name in wide else self._column(batch, name) for name in names]
                wide = {name: column[rows:] for name, column in wide.items()}

    def _with_small_pages(self, stream: pa.NativeFile, groups: range, names: Sequence[str]) -> list[str]:
        """Their stored names. Arrow would copy its buffer into a larger one for each such page."""
        group = max(groups, key=self._rows_in)
        chunks = self._described(range(group, group + 1), names)
        return [self._stored_names[n] for n, (own,) in chunks.items() if has_small_pages(stream, own)]

    def _wide_deltas(
        self, stream: pa.NativeFile, name: str, chunk: pq.ColumnChunkMetaData, rows: int
    ) -> pa.Array:
        column = self._footer.schema.column(self._leaves[self._stored_names[name]])
        if len(values := parquet_deltas.read_wide(stream, column, chunk)) != rows:
            raise pa.ArrowInvalid(_OTHER_ROWS)
        return values.view(self.types[name])

    def _groups(self, piece: int) -> range:
        total = self._footer.num_row_groups
        return range(piece * total // self.pieces, (piece + 1) * total // self.pieces)

    def _rows_in(self, group: int) -> int:
        return int(self._footer.row_group(group).num_rows)

    def _column(self, batch: pa.RecordBatch, name: str) -> pa.Array:
        column = batch.column(stored := self._stored_names[name])
        if pa.types.is_dictionary(column.type):  # Arrow's reader does not check the codes, and this does.
            column = pa.DictionaryArray.from_arrays(
                column.indices, column.dictionary, ordered=column.type.ordered
            )
        if stored in self._meanings:
            return self._meanings[stored].convert(column)
        if isinstance(column, pa.ExtensionArray):  # It is no label, but rows are compared by it.
            column = column.storage.cast(pa.binary()) if is_bytes(column.storage.type) else column.storage
        return plain_text(column)

    def _described(self, groups: range, names: Sequence[str]) -> dict[str, Described]:
        """Without the columns that are nested, and empty if the footer is damaged there."""
        flat = [name for name in names if self._stored_names[name] in self._leaves]
        leaves = [self._leaves[self._stored_names[name]] for name in flat]
        return dict(zip(flat, described(self._footer, groups, leaves), strict=False))

    def _has_uncounted_rows(self) -> bool:
        """Arrow stops at a row group's count, however many values its columns have."""
        columns = described(self._footer, range(self._footer.num_row_groups), list(self._leaves.values())[:1])
        return any(not own or sum(chunk.num_values for chunk in own) > self.rows for own in columns)

    def _is_coded_text(self, name: str, chunks: Described) -> bool:
        if not is_text(self.types[name]) or self._stored_names[name] in self._meanings:
            return False
        return bool(
            chunks[0].has_dictionary_page
            and chunks[0].total_uncompressed_size < _CODED_BYTES_A_ROW * chunks[0].num_values
            and all(_NEVER_CODED.isdisjoint(chunk.encodings) for chunk in chunks)
        )


def read_footer(stream: pa.NativeFile) -> tuple[pq.FileMetaData, pa.Schema]:
    """Arrow opens no file whose stored schema has a type that it lacks, such as Polars' Int128.

    Parquet's own types are used then. Such a column is among the fixed bytes, so none of those can be fitted.
    """
    try:
        file = pq.ParquetFile(stream, coerce_int96_timestamp_unit=_INT96_UNIT)
        return file.metadata, file.schema_arrow
    except (pa.ArrowNotImplementedError, pa.ArrowInvalid) as error:
        if isinstance(error, pa.ArrowInvalid) and "storage type" not in str(error):  # That of an extension.
            raise
    length = 8 + int.from_bytes(stream.read_at(4, stream.size() - 8), "little")
    footer = stream.read_at(length, stream.size() - length).replace(b"ARROW:schema", b"ARROW:unused")
    file = pq.ParquetFile(pa.BufferReader(footer), coerce_int96_timestamp_unit=_INT96_UNIT)
    unknown = pa.struct([("Int128, or another type that Arrow lacks", pa.binary())])
    fields = [f.with_type(unknown) if pa.types.is_fixed_size_binary(f.type) else f for f in file.schema_arrow]
    return file.metadata, pa.schema(fields, file.schema_arrow.metadata)


def _side_by_side(
    ones: Iterator[pa.RecordBatch], others: Iterator[pa.RecordBatch]
) -> Iterator[pa.RecordBatch]:
    """Arrow ends a batch of codes with its row group, and others not."""
    one, other = next(ones, None), next(others, None)
    while one is not None and other is not None:
        rows = min(len(one), len(other))
        columns = [column[:rows] for column in (*one.columns, *other.columns)]
        yield pa.RecordBatch.from_arrays(columns, [*one.schema.names, *other.schema.names])
        one = one[rows:] if rows < len(one) else next(ones, None)
        other = other[rows:] if rows < len(other) else next(others, None)


def _row_bytes(columns: Sequence[Described]) -> float:
    chunks = [chunk for column in columns for chunk in column]
    size, cells = sum(own.total_uncompressed_size for own in chunks), sum(own.num_values for own in chunks)
    return float(len(columns) * size / max(1, cells))


def _place(start: int, row: int) -> str:
    return f"row {start + row + 1:,}"
