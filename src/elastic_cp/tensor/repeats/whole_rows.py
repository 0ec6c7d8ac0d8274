"""A sample of a piece's whole rows, as hashes that are the same in any format.

Rows are chosen by their fitted columns. Where those crowd them into few cells, a piece answers instead with
the other columns that tell its rows apart, and is asked again to choose by those too. So it does
where the sample has drawn a giant cell whose rows differ.
"""

from collections.abc import Callable, Collection, Iterable, Mapping, Sequence
from typing import NamedTuple

import msgspec
import numpy as np
import pyarrow as pa
from msgspec.structs import replace

from elastic_cp.model.block import Array
from elastic_cp.tensor.arrays import as_arrow
from elastic_cp.tensor.input.columns.time_spellings import DateOrder
from elastic_cp.tensor.labelling.labels import Labels, row_hashes
from elastic_cp.tensor.repeats.cells import Hashed, Kind, cell_hashes
from elastic_cp.tensor.repeats.counts import count_distinct, fitted_hashes, is_crowded, is_swollen, sampled
from elastic_cp.tensor.repeats.ids import Distinct, whole_numbers
from elastic_cp.tensor.source import Batch, InputOptions, Schema


class Spread(NamedTuple):
    """What chooses rows beside the fitted columns."""

    columns: tuple[str, ...]
    by_value: bool
    distinct_share: float
    """Of the rows, in all of those."""

    @staticmethod
    def joined(parts: Sequence[tuple[int, "Spread | None"]]) -> "Spread | None":
        """Takes numbers of rows, each with what they want. Those that want nothing count as distinct."""
        if not (wanted := [own for _, own in parts if own]):
            return None
        columns = tuple(sorted({name for own in wanted for name in own.columns}))
        distinct = sum(rows * (own.distinct_share if own else 1) for rows, own in parts)
        return Spread(columns, any(own.by_value for own in wanted), distinct / sum(own for own, _ in parts))


class Roles(NamedTuple):
    """What whole files have shown of the unfitted columns."""

    ids: tuple[str, ...]
    row_numbers: tuple[str, ...]
    """They count each file's rows from 0 or 1."""
    counters: tuple[str, ...]
    """They count each file's rows from another number, or only its first rows. They may be ids or not."""
    ids_beside_counters: tuple[str, ...]


class Order(NamedTuple):
    """A piece to sample."""

    file: int
    piece: int
    share: float
    with_equals: float = 0
    """The file's rows that make it a suspect."""
    share_for_ids: float = 0
    roles: Roles | None = None
    """None in the first round, which finds them."""
    spread: Spread | None = None
    date_order: DateOrder | None = None
    """For unfitted dates that show none, in place of `likely_date_order`."""


class Census(msgspec.Struct, frozen=True, eq=False):
    """Of consecutive rows of a file, kept or not."""

    read: int = 0
    kept: int = 0
    firsts: dict[str, int] | None = None
    """The columns that go up by one, each with the first row's number. None if no row was looked at."""
    distinct: Distinct = Distinct()

    @staticmethod
    def joined(parts: Sequence["Census"]) -> "Census":
        read, runs = 0, []
        for part in parts:
            if part.firsts is not None:
                runs.append({(name, first - read) for name, first in part.firsts.items()})
            read += part.read
        firsts = dict(sorted(set.intersection(*runs))) if runs else None
        return Census(
            read, sum(own.kept for own in parts), firsts, Distinct.union(own.distinct for own in parts)
        )


class RowSample(msgspec.Struct, frozen=True, eq=False):
    rows: np.ndarray
    """uint64: a hash of all but the value. It is a sum, with a term for each column that is not fitted."""
    values: np.ndarray
    cells: np.ndarray
    """uint64: the term of the fitted columns."""
    counts: np.ndarray
    """How many rows each stands for. Equal rows may still be listed apart."""
    constants: dict[str, int] = {}
    """The terms of the columns that have one cell in all these rows."""
    kinds: frozenset[tuple[str, str]] = frozenset()
    """The columns that are not fitted, with each `Kind` that they have."""
    terms: dict[str, np.ndarray] = {}
    """Of the columns that may number the rows."""
    census: Census = Census()
    """Of one piece."""
    wanted: Spread | None = None
    """Set if the piece's cells are crowded. The sample is then unfinished."""

    @property
    def size(self) -> int:
        return int(self.counts.sum())

    def having(self, *kinds: Kind) -> set[str]:
        return {name for name, kind in self.kinds if kind in kinds}

    @staticmethod
    def union(samples: Iterable["RowSample"]) -> "RowSample":
        none, samples = np.empty(0, np.uint64), list(samples)
        kinds = frozenset(pair for part in samples for pair in part.kinds)
        if not (parts := [part for part in samples if len(part.rows)]):
            return RowSample(none, np.empty(0), none, np.empty(0, np.uint32), kinds=kinds)
        numbered = sorted(set.intersection(*(set(part.terms) for part in parts)))
        return RowSample(
            np.concatenate([part.rows for part in parts]),
            np.concatenate([part.values for part in parts]),
            np.concatenate([part.cells for part in parts]),
            np.concatenate([part.counts for part in parts]),
            dict(sorted(set.intersection(*(set(part.constants.items()) for part in parts)))),
            kinds,
            {name: np.concatenate([part.terms[name] for part in parts]) for name in numbered},
        )

    def without(self, constant: Collection[str], numbering: Collection[str]) -> "RowSample":
        """It still lists the constants' terms."""
        rows = self.rows - np.uint64(sum(self.constants[name] for name in constant) % 2**64)
        for name in self.terms.keys() & set(numbering).difference(constant):
            rows -= self.terms[name]
        kinds = frozenset(pair for pair in self.kinds if pair[0] not in constant)
        return replace(self, rows=rows, terms={}, kinds=kinds)

    def has_each_cell_once(self) -> bool:
        return count_distinct(self.cells) == self.size

    def with_values(self) -> Array:
        return row_hashes([as_arrow(each.view(np.int64)) for each in (self.rows, self.values)])


def likely_date_order(schema: Schema) -> DateOrder:
    return next((mode.date_order for mode in (*schema.modes, *schema.filters) if mode.date_order), "dmy")


def sample_of(
    read: Callable[[Sequence[str]], Iterable[Batch]], schema: Schema, options: InputOptions, order: Order
) -> RowSample:
    """`read` gives the piece's batches, with the named columns as their `others`."""
    options = replace(options, date_order=order.date_order or options.date_order or likely_date_order(schema))
    ignored = order.roles.row_numbers if order.roles else ()
    unfitted = [name for name in schema.others if name not in ignored]
    fitted = {name.lower() for mode in schema.modes for name in (*mode.sources, schema.value) if name}
    parts, censuses, wants = [], [], []
    for batch in read((*unfitted, *sorted(fitted if unfitted and not order.roles else ()))):
        censuses.append(census := _census(batch, unfitted, order))
        if not len(batch.values):
            continue
        counters = order.roles.counters if order.roles else {*(census.firsts or ()), *schema.numbering}
        rows, hashes = _Kept(batch, unfitted, options), fitted_hashes(batch, schema)
        at = sampled(rows.spread_hashes(hashes, order.spread) if order.spread else hashes, order.share)
        if not order.spread and is_crowded(hashes, at, order.share):
            wanted = rows.spread_for(hashes, counters)
        else:
            part, wanted = rows.sample(at, hashes[at], counters), None
            if order.spread or is_swollen(len(at), len(hashes), order.share):
                part = _tallied(part)
            if is_swollen(len(part.rows), len(hashes), order.share):
                wanted = rows.finer_spread(hashes, at, order.spread, counters)
        if wanted:
            part = rows.sample(at := np.arange(len(hashes))[:100], hashes[at], counters)
        parts.append(part)
        wants.append((len(hashes), wanted))
    return replace(RowSample.union(parts), census=Census.joined(censuses), wanted=Spread.joined(wants))


def _census(batch: Batch, unfitted: Collection[str], order: Order) -> Census:
    if order.roles or not batch.others:
        return Census(batch.rows_read, len(batch.values))
    firsts = {name: first for name in unfitted if (first := _first_of_run(batch.others[name])) is not None}
    distinct = Distinct.of(batch.others, unfitted, order.share_for_ids)
    return Census(batch.rows_read, len(batch.values), firsts, distinct)


def _first_of_run(column: pa.Array) -> int | None:
    """If the column goes up by one. A few rows rule out most."""
    for some in (column[:3], column):
        if (numbers := whole_numbers(some)) is None or (np.diff(numbers) != 1).any():
            return None
        first = int(numbers[0])
    return first


class _Kept:
    """The unfitted columns of a batch's kept rows."""

    def __init__(
        self, batch: Batch, unfitted: Collection[str], options: InputOptions, at: Array | slice = slice(None)
    ) -> None:
        """With `at`, of only those."""
        self._batch, self._options, self._values = batch, options, batch.values[at]
        self._columns: Mapping[str, pa.Array] = {name: batch.others[name] for name in unfitted}
        self._places = (np.arange(len(batch.values)) if batch.kept_at is None else batch.kept_at)[at]

    def sample(self, at: Array, hashes: Array, counters: Collection[str]) -> RowSample:
        read = {name: self._terms(name, at) for name in self._columns} if len(at) else {}
        terms = {name: own.hashes for name, own in read.items()}
        return RowSample(
            sum(terms.values(), hashes),
            _rounded(self._values[at]),
            hashes,
            np.ones(len(at), np.uint32),
            {name: int(own[0]) for name, own in terms.items() if (own == own[0]).all()},
            frozenset((name, kind) for name, own in read.items() for kind in own.kinds),
            {name: own for name, own in terms.items() if name in counters},
        )

    def spread_for(self, hashes: Array, counters: Collection[str]) -> Spread:
        """Takes columns until most rows differ. Only whole files show whether `counters` may be taken."""
        columns, distinct = [], count_distinct(hashes)
        for name in (name for name in self._columns if name not in counters):
            finer = hashes + self._terms(name).hashes
            if (more := count_distinct(finer)) > distinct:
                columns.append(name)
                hashes, distinct = finer, more
            if 2 * distinct > len(hashes):
                return Spread(tuple(columns), False, 1.0)
        more = count_distinct(hashes + self._value_terms())
        return Spread(tuple(columns), more > distinct, more / len(hashes))

    def finer_spread(
        self, hashes: Array, at: Array, spread: Spread | None, counters: Collection[str]
    ) -> Spread | None:
        """One that parts a swollen sample. Counters are taken only where an earlier spread has failed."""
        some = _Kept(self._batch, self._columns, self._options, at)
        if spread is None:
            own = some.spread_for(hashes[at], counters)
            return own._replace(distinct_share=1 - (1 - own.distinct_share) * len(at) / len(hashes))
        own = some.spread_for(hashes := some.spread_hashes(hashes[at], spread), counters)
        own = own if own.columns or own.by_value else some.spread_for(hashes, ())
        return own._replace(distinct_share=1.0) if own.columns or own.by_value else None

    def spread_hashes(self, hashes: Array, spread: Spread) -> Array:
        hashes = sum((self._terms(name).hashes for name in spread.columns), hashes)
        return hashes + self._value_terms() if spread.by_value else hashes

    def _terms(self, name: str, at: Array | slice = slice(None)) -> Hashed:
        cells, kinds = cell_hashes(self._columns[name].take(as_arrow(self._places[at])), self._options)
        return Hashed(Labels((cells ^ Labels.from_strings([name]).hashes()).view(np.int64)).hashes(), kinds)

    def _value_terms(self) -> Array:
        return Labels(_rounded(self._values).view(np.int64)).hashes()


def _tallied(sample: RowSample) -> RowSample:
    _, at, counts = np.unique(sample.with_values(), return_index=True, return_counts=True)
    rows, values, cells = (each[at] for each in (sample.rows, sample.values, sample.cells))
    terms = {name: own[at] for name, own in sample.terms.items()}
    return replace(
        sample, rows=rows, values=values, cells=cells, counts=counts.astype(np.uint32), terms=terms
    )


def _rounded(values: Array) -> Array:
    """One copy may have had fewer digits."""
    return values.astype(np.float32).astype(np.float64)
