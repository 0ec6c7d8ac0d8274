"""A sample of a piece's whole rows, as hashes that are the same in any format."""

import contextlib
from collections.abc import Collection, Iterable, Iterator, Mapping, Sequence

import msgspec
import numpy as np
import pyarrow as pa

from elastic_cp.model.block import Array
from elastic_cp.tensor.arrays import as_arrow, as_numpy, decoded
from elastic_cp.tensor.labels import Labels, row_hashes
from elastic_cp.tensor.repeats.cells import cell_hashes
from elastic_cp.tensor.repeats.counts import sampled
from elastic_cp.tensor.source import Batch, Schema

ROWS_SEARCHED_FOR_IDS = 1 << 18
FEWEST_ROWS_WITH_IDS = 20
NEARLY_UNIQUE = 0.95
"""An id is not quite unique among the distinct rows of a feed that also sends corrections."""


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

    @staticmethod
    def union(parts: Iterable["RowSample"]) -> "RowSample":
        parts = [RowSample(np.empty(0, np.uint64), np.empty(0), np.empty(0, np.uint64)), *parts]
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
        return count_distinct(self.cells) == len(self.cells)

    def with_values(self) -> Array:
        return row_hashes([as_arrow(each.view(np.int64)) for each in (self.rows, self.values)])


def sample_of(batches: Iterable[Batch], schema: Schema, share: float, *, seeks_ids: bool) -> RowSample:
    """The batches have the columns that are not fitted as their `others`."""
    parts, searched = [], []
    unsearched = ROWS_SEARCHED_FOR_IDS if seeks_ids else 0
    for batch in batches:
        part, terms = _sample(batch, *sampled(batch, schema, share))
        if len(batch.values):
            numberings = {name: Numbering(first, terms.get(name, part.rows)) for name, first in _runs(batch)}
            parts.append(msgspec.structs.replace(part, numberings=numberings))
        if unsearched > 0:
            at, hashes = sampled(batch, schema, 1.0)
            searched.append(_sample(batch, at[:unsearched], hashes[:unsearched]))
            unsearched -= len(at)
    return msgspec.structs.replace(RowSample.union(parts), ids=_ids(searched))


def _sample(batch: Batch, at: Array, hashes: Array) -> tuple[RowSample, dict[str, Array]]:
    terms, kinds = {}, {}
    for name, column in batch.others.items() if len(at) else ():
        cells, kinds[name] = cell_hashes(column.take(as_arrow(at)))
        salt = Labels.from_strings([name]).hashes()
        terms[name] = Labels((cells ^ salt).view(np.int64)).hashes()
    constants = {name: int(own[0]) for name, own in terms.items() if (own == own[0]).all()}
    values = batch.values[at].astype(np.float32).astype(np.float64)  # One copy may have had fewer digits.
    times = tuple(name for name, kind in kinds.items() if kind == "times")
    dates = tuple(name for name, kind in kinds.items() if kind != "other")
    return RowSample(sum(terms.values(), hashes), values, hashes, constants, times, dates), terms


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


def count_distinct(hashes: Array) -> int:
    return int(np.count_nonzero(np.diff(np.sort(hashes)))) + bool(len(hashes))
