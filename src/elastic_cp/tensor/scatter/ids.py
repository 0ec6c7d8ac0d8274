"""Texts that travel in their rows, as numbers. `native/blocks/ids.h` has the format."""

import itertools
from typing import NamedTuple

import numpy as np
import pyarrow as pa
from xxhash import xxh3_128_digest

from elastic_cp.libraries import address
from elastic_cp.model.block import Array
from elastic_cp.tensor.arrays import as_arrow, as_numpy, is_text
from elastic_cp.tensor.bindings import call
from elastic_cp.tensor.labelling.labels import Labels, coded_if_repeated
from elastic_cp.tensor.labelling.spellings import length_range, text_bytes
from elastic_cp.tensor.scatter.row_format import ID_WORDS, NO_TEXTS, RowFormat
from elastic_cp.tensor.scatter.segments import Column

_LONG_FORM = 255
_EVEN_LENGTHS = range(8, 16 * ID_WORDS + 1)
_DIGEST_WORDS, _DIGESTS_AT_ONCE = 2, 1 << 12
_NOT_LONG = Column(0, NO_TEXTS, 1)


class TextIds(NamedTuple):
    fields: list[Column]
    parts: Array
    """Of the slice mode, if that is partitioned by hash."""
    buckets: Array


def integer_ids(numbers: Array) -> list[Column]:
    return [Column(), _NOT_LONG, Column(numbers), *[Column()] * (ID_WORDS - 1)]


def text_ids(
    texts: pa.Array, chosen: Array | None = None, form: RowFormat | None = None, *, digests: bool = False
) -> TextIds:
    """Of the chosen strings or of all. Without a format, the parts and the buckets are left empty.

    With `digests`, a text that the words cannot hold is replaced by its hash of 128 bits.
    """
    count, (shortest, longest) = len(texts if chosen is None else chosen), length_range(texts)
    forms = np.empty(count, np.uint8)
    parts, buckets = (np.empty(count if form else 0, kind) for kind in (np.uint32, np.uint16))
    words = np.empty((min(ID_WORDS, -(-longest // 8)), count), np.int64)
    ids = np.array([count, 0, address(forms), address(words), *[0] * 6], np.int64)
    if form:
        grid, mode = form.grid, form.grid.slice_mode
        ids[4:] = (
            address(parts),
            address(buckets),
            mode,
            grid.counts[mode],
            grid.in_hash_order,
            form.bucket_bits,
        )
    if chosen is None and shortest == longest in _EVEN_LENGTHS:
        call("ids_encode_evenly", text_bytes(texts), longest, ids)
    else:
        call("ids_encode", Labels.from_arrow(texts).pointer(), chosen, ids)
    long, used = _NOT_LONG, words[: ids[1]]
    if longest > 8 * ID_WORDS and len(at := np.flatnonzero(forms == _LONG_FORM)):
        if chosen is not None or len(at) < count:
            texts = texts.take(as_arrow(at if chosen is None else chosen[at]))
        if digests:
            words[len(used) : _DIGEST_WORDS] = 0
            used = words[: max(len(used), _DIGEST_WORDS)]
            used[:_DIGEST_WORDS, at] = _digests(Labels.from_arrow(texts)).T
        else:
            codes, own = listed(texts)
            long = Column(numbers := np.zeros(count, np.uint32), own, 1)
            numbers[at] = codes + 1
    fields = [Column(forms), long, *map(Column, used), *[Column()] * (ID_WORDS - len(used))]
    return TextIds(fields, parts, buckets)


def _digests(texts: Labels) -> Array:
    found = bytearray()
    for start in range(0, len(texts), _DIGESTS_AT_ONCE):
        some = texts.slice(start, min(start + _DIGESTS_AT_ONCE, len(texts)))
        assert some.text is not None
        text, ends = some.text.tobytes(), itertools.pairwise(some.values.tolist())
        found += b"".join([xxh3_128_digest(text[first:end]) for first, end in ends])
    return np.frombuffer(found, np.int64).reshape(-1, _DIGEST_WORDS)


def listed(column: pa.Array) -> tuple[Array, Labels]:
    """Places in a list of the texts, which may hold one twice."""
    column = coded_if_repeated(column) if is_text(column.type) else column
    if pa.types.is_dictionary(column.type):
        return as_numpy(column.indices).astype(np.int32, copy=False), Labels.from_arrow(column.dictionary)
    return np.arange(len(column), dtype=np.uint32), Labels.from_arrow(column)
