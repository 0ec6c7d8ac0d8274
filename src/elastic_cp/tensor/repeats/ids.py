"""Which unfitted columns are ids: within each file, they have nearly as many labels as it has distinct rows.

Both numbers are estimated from samples by hash, over all the rows that are read, kept or not.
So neither a filter nor the order of the rows changes them. Cells count as they are written.
"""

import contextlib
from collections.abc import Collection, Iterable, Mapping, Sequence

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from elastic_cp.model.block import Array
from elastic_cp.tensor.arrays import as_arrow, as_numpy, decoded, sorted_distinct, text_array
from elastic_cp.tensor.labelling.labels import row_hashes
from elastic_cp.tensor.repeats.cells import as_text
from elastic_cp.tensor.repeats.counts import sampled

ROWS_SAMPLED = 1 << 16
FEWEST_ROWS = 20
"""Smaller files are judged together."""
NEARLY_UNIQUE = 0.95
"""An id is not quite unique among the distinct rows of a feed that also sends corrections."""
_ROWS, _ROWS_WITHOUT_COUNTERS = "ROWS", "ROWS WITHOUT COUNTERS"
"""The columns' names are in lower case."""


class Distinct(msgspec.Struct, frozen=True, eq=False):
    """Of some rows of one file."""

    rows: int = 0
    hashes: dict[str, np.ndarray] = {}
    """The sample of each column's labels, and of the rows."""

    @staticmethod
    def of(columns: Mapping[str, pa.Array], unfitted: Collection[str], share: float) -> "Distinct":
        count = len(next(iter(columns.values())))
        hashes, whole, bare = {}, np.zeros(count, np.uint64), np.zeros(count, np.uint64)
        for number, name in enumerate(sorted(columns)):
            own = column_hashes(columns[name])
            if name in unfitted:
                hashes[name] = _sample(own, share)
            whole += (own := own * np.uint64(2 * number + 1))
            if name not in unfitted or not _mostly_counts(columns[name]):
                bare += own
        return Distinct(
            count, hashes | {_ROWS: _sample(whole, share), _ROWS_WITHOUT_COUNTERS: _sample(bare, share)}
        )

    @staticmethod
    def union(parts: Iterable["Distinct"]) -> "Distinct":
        some = [part for part in parts if part.rows]
        names = some[0].hashes if some else ()
        hashes = {name: sorted_distinct(np.concatenate([own.hashes[name] for own in some])) for name in names}
        return Distinct(sum(own.rows for own in some), hashes)


def share_for(rows: int) -> float:
    return min(1.0, ROWS_SAMPLED / max(rows, 1))


def ids_among(files: Sequence[Distinct], *, has_row_numbers: bool) -> set[str]:
    """Row numbers make all rows differ, so then no column that counts upwards tells rows apart."""
    small = Distinct.union(own for own in files if own.rows < FEWEST_ROWS)
    if not (judged := [own for own in (*files, small) if own.rows >= FEWEST_ROWS]):
        return set()
    counts = {name: sum(len(own.hashes[name]) for own in judged) for name in judged[0].hashes}
    whole, bare = counts.pop(_ROWS), counts.pop(_ROWS_WITHOUT_COUNTERS)
    rows = bare if has_row_numbers else whole
    return {name for name, count in counts.items() if rows >= FEWEST_ROWS and count >= NEARLY_UNIQUE * rows}


def whole_numbers(column: pa.Array) -> Array | None:
    with contextlib.suppress(pa.ArrowInvalid, pa.ArrowNotImplementedError):
        decoded(column[:3]).cast(pa.int64())  # Arrow is slow to fail on a whole column.
        if not (
            pa.types.is_temporal(column.type) or (numbers := decoded(column).cast(pa.int64())).null_count
        ):
            return as_numpy(numbers)
    return None


def _mostly_counts(column: pa.Array) -> bool:
    numbers = whole_numbers(column[:1000])
    return numbers is not None and 2 * int(np.count_nonzero(np.diff(numbers) == 1)) >= len(numbers)


def _sample(hashes: Array, share: float) -> Array:
    return sorted_distinct(hashes[sampled(hashes, share)])


def column_hashes(column: pa.Array) -> Array:
    if pa.types.is_dictionary(column.type) and not column.null_count:
        return column_hashes(column.dictionary).take(as_numpy(column.indices))
    kind = (column := decoded(column)).type
    if pa.types.is_primitive(kind) and not pa.types.is_null(kind) and kind.bit_width in (32, 64):
        bits = column.view(pa.int64() if kind.bit_width == 64 else pa.int32()).cast(pa.int64())
        return row_hashes([pc.coalesce(bits, as_arrow(np.zeros(1, np.int64))[0])])
    return row_hashes([pc.coalesce(as_text(column), text_array([""])[0])])
