"""Columns that follow from others: those of `--lookup`, and pairs such as `origin+destination`.

Their labels are text. Files get them as columns here. A dataset uses the same functions on its lists.
"""

from collections.abc import Iterable, Iterator, Sequence
from contextlib import contextmanager

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from elastic_cp.errors import InputError
from elastic_cp.model.block import Array
from elastic_cp.tensor.arrays import as_arrow, as_numpy, text_array
from elastic_cp.tensor.input import lookups
from elastic_cp.tensor.input.columns import cells
from elastic_cp.tensor.input.formats.table import Chunk, ExtendedTable, Table
from elastic_cp.tensor.input.lookups import Lookup
from elastic_cp.tensor.labelling.spellings import without_idle_zeros
from elastic_cp.tensor.source import InputOptions, Mode

ARROW = " → "
"""Between the two labels of a pair."""


def spelled(labels: pa.Array, options: InputOptions) -> pa.Array:
    """As strings, in the one spelling that a mode would give them. Raises `BadCell`."""
    texts = cells.text_labels(labels)
    if not options.labels_as_written:
        texts = cells.one_spelling(cells.tidy_labels(texts, padded=True, trims_zeros=True))
    return (without_idle_zeros(texts) if options.strip_zeros else texts).cast(pa.string())


def looked_up(lookup: Lookup, name: str, labels: pa.Array, options: InputOptions) -> pa.Array:
    """An empty text for each label that the table lacks."""
    listed, given = map(text_array, lookup.cells(name))
    rows = pc.index_in(spelled(labels, options), spelled(listed, options))
    return given.take(rows).fill_null("")


def of_stored(mode: Mode, labels: pa.Array, options: InputOptions) -> pa.Array:
    """What a looked-up mode has for each label of a dataset's column."""
    lookup = lookups.giving(mode.source, options.lookup)
    assert lookup
    return looked_up(lookup, mode.source, labels, options)


def paired(first: tuple[Array, pa.Array], second: tuple[Array, pa.Array]) -> tuple[Array, pa.Array]:
    """Takes and gives each row's code, and the labels by code."""
    ends = [labels.cast(pa.string()) for _, labels in (first, second)]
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
            for column in (each for each in columns if pa.types.is_temporal(own.types[each])):
                advice = f"name a part, as in {name}:hour" if len(columns) > 1 else "--lookup takes labels"
                raise InputError(f"{self.path}: column {column!r} has times; {advice}")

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
            (codes, keys), labels = coded[0], looked_up(lookup, name, coded[0][1], options)
            if (at := pc.index(labels, "").as_py()) >= 0:
                place = chunk.place(int(rows[(codes == at).argmax()]))
                raise InputError(f"{self.path}, {place}: {lookup.lacking(keys[at].as_py(), name)}")
        else:
            codes, labels = paired(*coded)
        distinct, indices = labels.dictionary_encode(), np.zeros(len(is_empty), np.int32)
        indices[rows] = as_numpy(distinct.indices).take(codes)
        return pa.DictionaryArray.from_arrays(pa.array(indices, mask=is_empty), distinct.dictionary)

    def _coded(self, source: str, chunk: Chunk, rows: Array) -> tuple[Array, pa.Array]:
        column = chunk.columns[source]
        with self._placing(source, chunk, rows):
            coded = cells.text_labels(column if len(rows) == len(column) else column.take(as_arrow(rows)))
        coded = coded if pa.types.is_dictionary(coded.type) else coded.dictionary_encode()
        codes = as_numpy(coded.indices)
        with self._placing(source, chunk, rows, codes):
            return codes, spelled(coded.dictionary, self._options)

    @contextmanager
    def _placing(self, source: str, chunk: Chunk, rows: Array, codes: Array | None = None) -> Iterator[None]:
        try:
            yield
        except cells.BadCell as bad:
            row = rows[bad.row if codes is None else (codes == bad.row).argmax()]
            raise InputError(f"{self.path}, {chunk.place(int(row))}, column {source!r}: {bad}") from None
