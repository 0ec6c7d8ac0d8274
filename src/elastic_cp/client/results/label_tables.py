"""A small number for each of some labels, packed so that it takes one line of `result.json`."""

import functools
import zlib
from collections.abc import Mapping

import msgspec
import numpy as np
import pyarrow as pa

from elastic_cp.errors import InputError
from elastic_cp.model.block import Array
from elastic_cp.tensor.labelling.labels import Labels

WHOLE = 100
"""Of tables that have hundredths."""

LabelTables = dict[str, bytes]
"""By mode. One whose table would be empty is left out."""


def texts_of(labels: pa.Array) -> list[str]:
    """As the nodes have them, to whom truths are 0 and 1."""
    return [str(int(label) if isinstance(label, bool) else label) for label in labels.to_pylist()]


def as_texts(labels: pa.Array) -> Labels:
    """The same texts, without a Python object for each."""
    if pa.types.is_string(labels.type) or pa.types.is_integer(labels.type):
        return Labels.from_arrow(labels.cast(pa.large_string()))
    return Labels.from_strings(texts_of(labels))


def packed(tables: Mapping[str, Mapping[str, int]]) -> LabelTables:
    encoded = {mode: msgspec.json.encode(own, order="sorted") for mode, own in tables.items() if own}
    return {mode: zlib.compress(own) for mode, own in encoded.items()}


def unpacked(tables: LabelTables) -> dict[str, Mapping[str, int]]:
    return {mode: _unpacked(own) for mode, own in tables.items()}


@functools.lru_cache(maxsize=16)
def _unpacked(table: bytes) -> Mapping[str, int]:
    try:
        return msgspec.json.decode(zlib.decompress(table), type=dict[str, int])
    except (zlib.error, msgspec.DecodeError) as error:
        raise InputError(f"a table of labels in result.json is damaged: {error}") from None


def table_of(labels: pa.Array, numbers: Array) -> dict[str, int]:
    """Without the labels whose number is 0."""
    return {text: int(own) for text, own in zip(texts_of(labels), numbers.tolist(), strict=True) if own}


def looked_up(labels: pa.Array, table: Mapping[str, int] | None) -> Array:
    if not table:
        return np.zeros(len(labels), int)
    return np.array([table.get(text, 0) for text in texts_of(labels)], int)
