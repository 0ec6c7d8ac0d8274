"""Columns that follow from others: those of `--lookup`, and pairs such as `origin+destination`.

Their labels are text. Files get them as columns here. A dataset uses the same functions on its lists.
"""

import functools
from collections.abc import Iterable, Iterator, Sequence
from contextlib import contextmanager

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from msgspec.structs import replace

from elastic_cp.errors import InputError
from elastic_cp.model.block import Array
from elastic_cp.tensor.arrays import as_arrow, as_numpy, decoded, is_bytes, text_array
from elastic_cp.tensor.input import lookups
from elastic_cp.tensor.input.columns import cells, samples
from elastic_cp.tensor.input.columns.timestamps import time_labels
from elastic_cp.tensor.input.formats.table import Chunk, ExtendedTable, Table
from elastic_cp.tensor.input.lookups import Lookup
from elastic_cp.tensor.labelling.forms import ARROW, canonical, replaced
from elastic_cp.tensor.source import InputOptions, Mode

_SPELLING = ("exact_labels", "strip_zeros", "missing", "reader_edition", "dataset_edition")


def column_with(cells_of_it: pa.Array) -> Mode:
    """As much of a column's description as `spelled` needs, from some of its cells."""
    label_type = "bool" if pa.types.is_boolean(cells_of_it.type) else "string"
    return Mode(name="", kind="text", label_type=label_type, as_hex=cells.holds_hashes(cells_of_it))


def spelled(labels: pa.Array, column: Mode, options: InputOptions) -> pa.Array:
    """The one spelling of a column's labels in files, datasets, results and lookup tables.

    They may be numbers or text. One that the column cannot have is null.
    """
    texts = canonical(labels, replace(column, kind="text"), options)
    return replaced(texts, ("^0$", "false"), ("^1$", "true")) if column.label_type == "bool" else texts


def _checked(texts: pa.Array, column: Mode, options: InputOptions) -> pa.Array:
    """Spelled, and refused with `BadCell` where a mode's labels would be."""
    cells.require_utf8(texts)
    texts = spelled(texts, column, options)
    if not (options.labels_as_written or column.as_hex):
        cells.refuse_cut_ids(texts := cells.one_spelling(texts))
    return texts


def looked_up(lookup: Lookup, name: str, labels: pa.Array, column: Mode, options: InputOptions) -> pa.Array:
    """`labels` are of that column. An empty text for each that the table lacks."""
    reading = InputOptions(**{field: getattr(options, field) for field in _SPELLING})
    listed, given = _table(lookup, name, replace(column, evidence=None), reading)
    return given.take(pc.index_in(spelled(labels, column, options), listed, skip_nulls=True)).fill_null("")


@functools.lru_cache(maxsize=16)
def _table(lookup: Lookup, name: str, column: Mode, options: InputOptions) -> tuple[pa.Array, pa.Array]:
    """Its labels and what they give, both read by the fit's rules."""
    written, given = map(text_array, lookup.cells(name))
    try:
        given = _checked(given, column_with(given), options)
    except cells.BadCell as bad:
        raise InputError(f"--lookup {lookup.column}, column {name!r}: {bad}") from None
    if (is_missing := cells.missing_cells(given, options, nan_is_empty=True)) is not None:
        given = pc.if_else(as_arrow(is_missing), "", given)
    listed = spelled(written, column, options)
    firsts = pc.index_in(listed, listed, skip_nulls=True)
    if (at := pc.index(pc.not_equal(given, given.take(firsts)), True).as_py()) >= 0:
        one, other = written[firsts[at].as_py()].as_py(), written[at].as_py()
        spellings = "" if one == other else f", one of them as {other!r}"
        raise InputError(f"--lookup {lookup.column}: {one!r} has two different rows{spellings}; keep one")
    return listed, given


def of_stored(mode: Mode, labels: pa.Array, column: Mode, options: InputOptions) -> pa.Array:
    """What a looked-up mode has for each label of a dataset's column."""
    lookup = lookups.giving(mode.source, options.lookup)
    assert lookup
    return looked_up(lookup, mode.source, *as_labels(labels, column), options)


def as_labels(cells_of_it: pa.Array, column: Mode) -> tuple[pa.Array, Mode]:
    """Of a dataset's column. One of dates has local seconds, and its labels are ISO dates."""
    if not column.time_part:
        return cells_of_it, column
    dates = decoded(time_labels(as_numpy(cells_of_it), "date")).cast(pa.string())
    return dates, column_with(dates)


def paired(first: tuple[Array, pa.Array], second: tuple[Array, pa.Array]) -> tuple[Array, pa.Array]:
    """Takes and gives each row's code, and the labels by code. Those it takes are `spelled`."""
    ends = [first[1], second[1]]
    for own in ends:
        if (at := pc.index(pc.match_substring(own, ARROW.strip()), True).as_py()) >= 0:
            raise InputError(
                f"the label {own[at].as_py()!r} has an arrow in it, so it cannot be half of a pair"
            )
    pairs = as_arrow(first[0].astype(np.int64) * len(ends[1]) + second[0]).dictionary_encode()
    rows = np.divmod(as_numpy(pairs.dictionary), max(1, len(ends[1])))
    halves = (own.take(as_arrow(at)) for own, at in zip(ends, rows, strict=True))
    return as_numpy(pairs.indices), pc.binary_join_element_wise(*halves, ARROW)


def sources_of(name: str, columns: Iterable[str], options: InputOptions) -> tuple[str, ...]:
    """The one or two columns that a name of `--modes` or `--where` is derived from, if it is."""
    own, name = {column.lower() for column in columns}, name.strip()
    if lookup := lookups.giving(name, options.lookup):
        if name.lower() in own:
            raise InputError(
                f"the input and --lookup {lookup.column} both have a column {name!r}; rename one"
            )
        return (lookup.column,)
    halves = tuple(half.strip() for half in name.split("+"))
    is_pair = len(halves) == 2 and name.lower() not in own and own.issuperset(map(str.lower, halves))
    return halves if is_pair and not options.keeps_times else ()  # An add's pair is a date and its clock.


def with_derived(table: Table, options: InputOptions) -> Table:
    """With those that the options name."""
    asked = (*(options.modes or ()), *(own.name for own in options.where))
    named = {name.strip().lower(): name.strip() for name in reversed(asked)}.values()
    found = {name: own for name in named if (own := sources_of(name, table.types, options))}
    return _DerivedTable(table, found, options) if found and table.rows else table


class _DerivedTable(ExtendedTable):
    def __init__(self, own: Table, sources: dict[str, tuple[str, ...]], options: InputOptions) -> None:
        super().__init__(own, sources)
        self.derived = {name: tuple(map(own.find, columns)) for name, columns in sources.items()}
        self._options = options
        for name, columns in self.derived.items():
            timed = (each for each in columns if pa.types.is_temporal(own.types[each]))
            for column in (each for each in timed if not pa.types.is_date(own.types[each])):
                advice = f"name a part, as in {name}:hour" if len(columns) > 1 else "--lookup takes labels"
                raise InputError(f"{self.path}: column {column!r} has times; {advice}")
        self._columns = {each: self._described(each) for columns in self.derived.values() for each in columns}

    def _described(self, source: str) -> Mode:
        kind = self._own.types[source]
        sample = samples.first_rows(self._own, [source]) if is_bytes(kind) else None
        return column_with(samples.filled(sample[source], self._options) if sample else pa.nulls(0, kind))

    def chunks(self, piece: int, names: Sequence[str], *, small: bool = False) -> Iterator[Chunk]:
        stored = dict.fromkeys(column for name in names for column in self.derived.get(name, [name]))
        for chunk in self._own.chunks(piece, list(stored), small=small):
            made = {name: self._column(name, chunk) for name in names if name in self.derived}
            yield Chunk({name: (chunk.columns | made)[name] for name in names}, chunk.place)

    def _column(self, name: str, chunk: Chunk) -> pa.Array:
        """A row that lacks one of its sources lacks it too."""
        options, sources = self._options, self.derived[name]
        is_empty = np.zeros(len(chunk.columns[sources[0]]), np.bool_)
        for source in sources:
            found = cells.missing_cells(chunk.columns[source], options, nan_is_empty=True)
            is_empty |= False if found is None else found
        rows = np.flatnonzero(~is_empty)
        if not len(rows):
            return pa.nulls(len(is_empty), pa.string())
        coded = [self._coded(source, chunk, rows) for source in sources]
        if lookup := lookups.giving(name, options.lookup):
            codes, keys = coded[0]
            labels = looked_up(lookup, name, keys, self._columns[sources[0]], options)
            if (at := pc.index(labels, "").as_py()) >= 0:
                place = chunk.place(int(rows[(codes == at).argmax()]))
                raise InputError(f"{self.path}, {place}: {lookup.lacking(keys[at].as_py(), name)}")
        else:
            codes, labels = paired(*coded)
        distinct, indices = labels.dictionary_encode(), np.zeros(len(is_empty), np.int32)
        indices[rows] = as_numpy(distinct.indices).take(codes)
        return pa.DictionaryArray.from_arrays(pa.array(indices, mask=is_empty), distinct.dictionary)

    def _coded(self, source: str, chunk: Chunk, rows: Array) -> tuple[Array, pa.Array]:
        column, described = chunk.columns[source], self._columns[source]
        filled = column if len(rows) == len(column) else column.take(as_arrow(rows))
        with self._placing(source, chunk, rows):
            coded = cells.text_labels(filled, hexadecimal=described.as_hex)
        coded = coded if pa.types.is_dictionary(coded.type) else coded.dictionary_encode()
        codes = as_numpy(coded.indices)
        with self._placing(source, chunk, rows, codes):
            return codes, _checked(coded.dictionary, described, self._options)

    @contextmanager
    def _placing(self, source: str, chunk: Chunk, rows: Array, codes: Array | None = None) -> Iterator[None]:
        try:
            yield
        except cells.BadCell as bad:
            row = rows[bad.row if codes is None else (codes == bad.row).argmax()]
            raise InputError(f"{self.path}, {chunk.place(int(row))}, column {source!r}: {bad}") from None
