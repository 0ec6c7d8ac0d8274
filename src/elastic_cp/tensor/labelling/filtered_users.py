"""Counts the riders of the labels that a `--where` names, since the tensor may have no row for them.

Each rider sets one of 64 bits. So counts merge in any order, name nobody, and are never too high.
"""

from collections.abc import Mapping

import numpy as np
import pyarrow as pa

from elastic_cp.model.block import Array
from elastic_cp.tensor import arrow_compute as pc
from elastic_cp.tensor.arrays import as_arrow, as_numpy, text_array
from elastic_cp.tensor.labelling.users import HANDFUL, SHOWN_BY_NAME
from elastic_cp.tensor.source import Filter

MOST_ROWS = 4096
"""Of a batch, that are counted."""
_BITS = 64


def is_counted(own: Filter) -> bool:
    return bool(own.labels) and own.name.lower() in SHOWN_BY_NAME


def places_in(own: Filter, labels: pa.Array) -> Array:
    """Among the filter's labels, or -1."""
    if pa.types.is_dictionary(labels.type):
        return places_in(own, labels.dictionary).take(as_numpy(labels.indices))
    texts = text_array(own.labels)
    absent = as_arrow(np.full(len(labels), -1, np.int32))  # Arrow would import pandas for a scalar.
    return as_numpy(pc.coalesce(pc.index_in(labels.cast(texts.type), texts), absent))


def some_of(is_named: Array) -> Array:
    rows = np.flatnonzero(is_named)
    return rows[:: len(rows) // MOST_ROWS + 1]


def marks(own: Filter, column: str, places: Array, hashes: Array) -> dict[str, int]:
    """For `Seen.users`. Rows with those of the filter's labels have labels with these hashes in `column`."""
    bits = np.zeros(len(own.labels), np.uint64)
    np.bitwise_or.at(bits, places, np.uint64(1) << hashes % np.uint64(_BITS))
    return {
        _key(own, column, label): each for label, each in zip(own.labels, bits.tolist(), strict=True) if each
    }


def are_undecided(own: Filter, column: str, users: Mapping[str, int]) -> Array:
    """For each of the filter's labels, and last for none, whether more riders could change its verdict."""
    return np.array(
        [*(users.get(_key(own, column, label), 0).bit_count() < HANDFUL for label in own.labels), False]
    )


def of_many(users: Mapping[str, int]) -> tuple[str, ...]:
    return tuple(sorted(key for key, bits in users.items() if bits.bit_count() >= HANDFUL))


def for_a_dataset(users: Mapping[str, int]) -> dict[str, int]:
    """It lacks the rows that its own filters took. It keeps which labels were common, and no rider's bit."""
    return dict.fromkeys(of_many(users), (1 << HANDFUL) - 1)


def are_common(own: Filter, column: str, many: tuple[str, ...]) -> bool:
    """Whether many labels of `column` use each of its labels."""
    return is_counted(own) and all(_key(own, column, label) in many for label in own.labels)


def _key(own: Filter, column: str, label: str) -> str:
    return "\n".join((own.name.lower(), column.lower(), label))
