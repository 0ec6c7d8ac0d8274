"""Each component's first self, which warm starts hand on, so that many small steps add up to a change.

A first self is the component in the cold fit, or in the latest fit that listed it as changed. Its columns
have length 1, and keep their scale when labels go, so that those still count against it. A label that
was not observed has not gone. When it is observed again, its new row becomes part of the first self.
"""

import numpy as np
import pyarrow as pa

from elastic_cp.client.results import label_tables
from elastic_cp.client.results.folder import ResultFolder
from elastic_cp.client.results.lookup import ABSENT, rows_among
from elastic_cp.client.results.observed import UNOBSERVED, doubts_at, own_doubts_at
from elastic_cp.client.results.withheld import may_be_withheld, sizes_of
from elastic_cp.model.block import Array
from elastic_cp.tensor.arrays import as_numpy
from elastic_cp.tensor.factor_files import LABEL

MOST_LABELS = 100_000
"""A longer mode is compared with the warm start alone."""


def of_length_one(rows: Array) -> Array:
    return np.asarray(rows / np.linalg.norm(rows.astype(np.float64), axis=0).clip(1e-300))


def first_selves(result: ResultFolder, mode: str) -> Array | None:
    """With a row for each of the mode's labels, in the order of its files. None after a cold start."""
    kept = result.first_factor(mode)
    if (table := result.previous_factor(mode) if kept is None else kept) is None:
        return None
    rows = np.column_stack([as_numpy(table[name].combine_chunks()) for name in result.components])
    rows = of_length_one(rows) if kept is None else rows
    labels = result.stored(mode).labels()
    places = rows_among(earlier := as_stored_beside(table[LABEL].combine_chunks(), labels), labels)
    found = np.zeros((len(labels), result.rank))
    found[places[places != ABSENT]] = rows[places != ABSENT]
    is_dark = (places == ABSENT) & (own_doubts_at(result, mode, earlier) >= UNOBSERVED)
    is_back = np.zeros(len(labels), bool)
    if origin := result.summary.warm_start:
        doubts = label_tables.unpacked(origin.doubts)
        is_back = doubts_at(result, mode, labels, doubts, origin.weekdays) >= UNOBSERVED
        if mode in origin.withheld_parts:
            sizes = sizes_of(result.stored(mode).matrix(), result.weights)
            is_back |= may_be_withheld(origin, mode, earlier, labels, sizes)
    if is_dark.any() or is_back.any():
        own = of_length_one(result.stored(mode).matrix())[is_back]
        found *= _length_without(own) / _length_without(np.vstack([rows[is_dark], found[is_back]]))
        found[is_back] = own
    return found


def _length_without(rows: Array) -> Array:
    return np.asarray(np.sqrt((1 - np.square(rows, dtype=np.float64).sum(axis=0)).clip(1e-4)))


def to_hand_on(result: ResultFolder, mode: str, rows: Array) -> Array | None:
    """`rows` are the mode's own, in the order of its files. None where they serve themselves."""
    if len(rows) > MOST_LABELS or (first := first_selves(result, mode)) is None:
        return None
    changed = result.summary.changed_components
    first[:, changed] = of_length_one(rows[:, changed])
    return first.astype(np.float16)


def as_stored_beside(earlier: pa.Array, labels: pa.Array) -> pa.Array:
    """Nodes keep booleans as integers."""
    are_truths = pa.types.is_boolean(labels.type) and pa.types.is_integer(earlier.type)
    return earlier.cast(pa.bool_()) if are_truths else earlier
