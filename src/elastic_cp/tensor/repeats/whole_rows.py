"""A sample of a piece's whole rows, as hashes that are the same in any format.

Rows are chosen by their fitted columns. Where those crowd them into few cells, a piece answers instead with
the other columns that tell its rows apart, and is asked again to choose by those too.
"""

import contextlib
import dataclasses
from collections.abc import Collection, Iterable, Iterator, Mapping, Sequence
from typing import NamedTuple

import msgspec
import numpy as np
import pyarrow as pa

from elastic_cp.model.block import Array
from elastic_cp.tensor.arrays import as_arrow, as_numpy, decoded
from elastic_cp.tensor.labelling.labels import Labels, row_hashes
from elastic_cp.tensor.repeats.cells import cell_hashes
from elastic_cp.tensor.repeats.counts import count_distinct, fitted_hashes, is_crowded, sampled
from elastic_cp.tensor.source import Batch, Schema

ROWS_SEARCHED_FOR_IDS = 1 << 18
FEWEST_ROWS_WITH_IDS = 20
NEARLY_UNIQUE = 0.95
"""An id is not quite unique among the distinct rows of a feed that also sends corrections."""


class Spread(NamedTuple):
    """What chooses rows beside the fitted columns."""

    columns: tuple[str, ...]
    by_value: bool
    distinct_share: float
    """Of the rows, in all of those."""
    ignored: tuple[str, ...] = ()
    """The columns that number each file's rows."""


class Order(NamedTuple):
    """A piece to sample."""

    file: int
    piece: int
    share: float
    seeks_ids: bool
    spread: Spread | None = None


class Numbering(msgspec.Struct, frozen=True, eq=False):
    """A column that goes up by one from each row to the next."""

    first: int
    terms: np.ndarray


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
    times: tuple[str, ...] = ()
    """The columns that are not fitted, and have dates with times of day."""
    dates: tuple[str, ...] = ()
    """Those that have dates, with times or without."""
    ids: tuple[str, ...] | None = None
    """The columns that are unique but for repeated rows, where that was looked into."""
    numberings: dict[str, Numbering] | None = None
    """None if no row was kept."""
    wanted: Spread | None = None
    """Set if the piece's cells are crowded. The sample is then unfinished."""

    @property
    def size(self) -> int:
        return int(self.counts.sum())

    @staticmethod
    def union(parts: Iterable["RowSample"]) -> "RowSample":
        none = np.empty(0, np.uint64)
        parts = [RowSample(none, np.empty(0), none, np.empty(0, np.uint32)), *parts]
        constants = [set(part.constants.items()) for part in parts if len(part.rows)]
        ids = [set(part.ids) for part in parts if part.ids is not None]
        numbered = [part.numberings for part in parts if part.numberings is not None]
        numberings = {
            name: Numbering(
                min(own[name].first for own in numbered),
                np.concatenate([own[name].terms for own in numbered]),
            )
            for name in (numbered[0] if numbered else ())
            if all(name in own for own in numbered)
        }
        return RowSample(
            np.concatenate([part.rows for part in parts]),
            np.concatenate([part.values for part in parts]),
            np.concatenate([part.cells for part in parts]),
            np.concatenate([part.counts for part in parts]),
            dict(sorted(set.intersection(*constants))) if constants else {},
            tuple(sorted({name for part in parts for name in part.times})),
            tuple(sorted({name for part in parts for name in part.dates})),
            tuple(sorted(set.intersection(*ids))) if ids else None,
            numberings if numbered else None,
        )

    def row_numbers(self) -> dict[str, Array]:
        """Of a whole file: the terms of the columns that count its rows from 0 or 1."""
        return {name: own.terms for name, own in (self.numberings or {}).items() if own.first in (0, 1)}

    def without(self, constant: Collection[str], numbering: Collection[str]) -> "RowSample":
        """It still lists the constants' terms."""
        term = np.uint64(sum(self.constants[name] for name in constant) % 2**64)
        rows = self.rows - term
        for name in numbering:
            rows -= self.row_numbers()[name]
        return msgspec.structs.replace(
            self,
            rows=rows,
            numberings=None,
            times=tuple(name for name in self.times if name not in constant),
            dates=tuple(name for name in self.dates if name not in constant),
        )

    def has_each_cell_once(self) -> bool:
        return count_distinct(self.cells) == self.size

    def with_values(self) -> Array:
        return row_hashes([as_arrow(each.view(np.int64)) for each in (self.rows, self.values)])


def sample_of(batches: Iterable[Batch], schema: Schema, order: Order) -> RowSample:
    """The batches have the columns that are not fitted as their `others`."""
    parts, searched, wanted = [], [], None
    unsearched = ROWS_SEARCHED_FOR_IDS if order.seeks_ids else 0
    for batch in (_without(each, order.spread) for each in batches if len(each.values)):
        hashes = fitted_hashes(batch, schema)
        at = sampled(_spread_hashes(batch, hashes, order.spread) if order.spread else hashes, order.share)
        runs = {} if order.spread else dict(_runs(batch))
        if not order.spread and is_crowded(hashes, at, order.share):
            at, wanted = at[:0], _spread_for(batch, hashes, runs)
        part, terms = _sample(batch, at, hashes[at])
        numberings = {name: Numbering(first, terms.get(name, part.rows)) for name, first in runs.items()}
        parts.append(msgspec.structs.replace(_tallied(part) if order.spread else part, numberings=numberings))
        if wanted:
            break
        if unsearched > 0:
            searched.append(_sample(batch, np.arange(len(hashes))[:unsearched], hashes[:unsearched]))
            unsearched -= len(hashes)
    return msgspec.structs.replace(RowSample.union(parts), ids=_ids(searched), wanted=wanted)


def _without(batch: Batch, spread: Spread | None) -> Batch:
    ignored = spread.ignored if spread else ()
    return dataclasses.replace(
        batch, others={name: own for name, own in batch.others.items() if name not in ignored}
    )


def _spread_for(batch: Batch, hashes: Array, runs: Collection[str]) -> Spread:
    """Takes columns until most rows differ. Only whole files show whether `runs` may be taken."""
    columns, distinct = [], count_distinct(hashes)
    for name in (name for name in batch.others if name not in runs):
        finer = hashes + _terms(name, batch.others[name])[0]
        if (more := count_distinct(finer)) > distinct:
            columns.append(name)
            hashes, distinct = finer, more
        if 2 * distinct > len(hashes):
            return Spread(tuple(columns), False, 1.0)
    more = count_distinct(hashes + _value_terms(batch))
    return Spread(tuple(columns), more > distinct, more / len(hashes))


def _spread_hashes(batch: Batch, hashes: Array, spread: Spread) -> Array:
    hashes = sum((_terms(name, batch.others[name])[0] for name in spread.columns), hashes)
    return hashes + _value_terms(batch) if spread.by_value else hashes


def _tallied(sample: RowSample) -> RowSample:
    _, at, counts = np.unique(sample.with_values(), return_index=True, return_counts=True)
    rows, values, cells = (each[at] for each in (sample.rows, sample.values, sample.cells))
    return msgspec.structs.replace(
        sample, rows=rows, values=values, cells=cells, counts=counts.astype(np.uint32)
    )


def _terms(name: str, column: pa.Array) -> tuple[Array, str]:
    cells, kind = cell_hashes(column)
    return Labels((cells ^ Labels.from_strings([name]).hashes()).view(np.int64)).hashes(), kind


def _rounded(values: Array) -> Array:
    """One copy may have had fewer digits."""
    return values.astype(np.float32).astype(np.float64)


def _value_terms(batch: Batch) -> Array:
    return Labels(_rounded(batch.values).view(np.int64)).hashes()


def _sample(batch: Batch, at: Array, hashes: Array) -> tuple[RowSample, dict[str, Array]]:
    terms, kinds = {}, {}
    for name, column in batch.others.items() if len(at) else ():
        terms[name], kinds[name] = _terms(name, column.take(as_arrow(at)))
    constants = {name: int(own[0]) for name, own in terms.items() if (own == own[0]).all()}
    times = tuple(name for name, kind in kinds.items() if kind == "times")
    dates = tuple(name for name, kind in kinds.items() if kind != "other")
    rows, ones = sum(terms.values(), hashes), np.ones(len(at), np.uint32)
    return RowSample(rows, _rounded(batch.values[at]), hashes, ones, constants, times, dates), terms


def _runs(batch: Batch) -> Iterator[tuple[str, int]]:
    """The columns that go up by one, each with its number for the first row that was read."""
    places = np.arange(len(batch.values)) if batch.kept_at is None else batch.kept_at
    for name, column in batch.others.items():
        # A few rows rule out most columns.
        if all(len(firsts := _firsts(column[:stop], places[:stop])) == 1 for stop in (3, len(places))):
            yield name, firsts.pop()


def _firsts(column: pa.Array, places: Array) -> set[int]:
    with contextlib.suppress(pa.ArrowInvalid, pa.ArrowNotImplementedError):
        if not (numbers := decoded(column).cast(pa.int64())).null_count:
            firsts = as_numpy(numbers) - places
            return {int(firsts.min()), int(firsts.max())}
    return set()


def _ids(searched: Sequence[tuple[RowSample, Mapping[str, Array]]]) -> tuple[str, ...] | None:
    """Times are none, since a few meet by chance, and a key of them would remove real rows."""
    whole = RowSample.union(sample for sample, _ in searched)
    if (distinct := count_distinct(whole.with_values())) < FEWEST_ROWS_WITH_IDS:
        return None
    terms = [own for _, own in searched if own]
    return tuple(
        name
        for name in (terms[0] if terms else ())
        if name not in whole.dates
        and count_distinct(np.concatenate([own[name] for own in terms])) >= NEARLY_UNIQUE * distinct
    )
