"""Stored rows' keys, in the forms in which a reader gave them."""

from collections.abc import Callable

import numpy as np
import pyarrow as pa

from elastic_cp.model.block import Array
from elastic_cp.tensor.arrays import as_arrow
from elastic_cp.tensor.labelling.labels import Labels, offsets_of
from elastic_cp.tensor.scatter.row_format import ID_WORDS, RowFormat
from elastic_cp.tensor.stored.columns import Numbers, columns_of, each
from elastic_cp.tensor.stored.file_reader import Cut
from elastic_cp.tensor.stored.row_matcher import compared_columns
from elastic_cp.tensor.stored.rows import Rows

_BYTES, _UPPER_HEX, _LOWER_HEX, _ALPHABETS = range(4)
_DIGITS = np.frombuffer(b"0123456789ABCDEF0123456789abcdef", np.uint8)
_LONG_FORM = 255


def keys_of(form: RowFormat, cut: Cut) -> list[pa.Array]:
    """For each column of the key, the cells of all the cut's rows."""
    return _keys(form, cut, cut.numbers, cut.long_keys() if form.key_columns("text") else None)


def keys_of_rows(form: RowFormat, rows: Rows) -> list[pa.Array]:
    return _keys(form, rows, rows.columns.__getitem__, rows.long_keys)


def _keys(
    form: RowFormat, cut: Cut | Rows, numbers: Callable[[int], Numbers], long: Labels | None
) -> list[pa.Array]:
    stored = compared_columns(columns_of(form), has_key=True)
    integers, texts = form.key_columns("integer"), form.key_columns("text")
    cells = {form.slice_key: cut.labels.take(np.repeat(np.arange(len(cut.labels)), cut.lengths)).to_arrow()}
    for at, column in zip(integers, stored, strict=False):
        cells[at] = as_arrow(each(numbers(column), cut.size))
    if texts:
        joined = _texts([each(numbers(column), cut.size) for column in stored[len(integers) :]], long)
        cells |= {at: own.to_arrow() for at, own in zip(texts, _parted(joined, len(texts)), strict=True)}
    return [cells[at] for at in range(len(form.schema.key))]


def _texts(columns: list[Array], long: Labels | None) -> Labels:
    """`native/blocks/ids.h` has the format."""
    forms, _, *words = columns
    size = len(forms)
    (lengths, alphabets), is_long = np.divmod(forms, _ALPHABETS), forms == _LONG_FORM
    lengths[is_long] = 0
    plain = np.stack(words, axis=1).view(np.uint8).reshape(size, ID_WORDS, 8)
    digits = np.concatenate([plain & 15, plain >> 4], axis=2).reshape(size, -1)
    letters = _DIGITS[digits + 16 * (alphabets == _LOWER_HEX).view(np.uint8)[:, None]]
    letters[alphabets == _BYTES, : 8 * ID_WORDS] = plain.reshape(size, -1)[alphabets == _BYTES]
    short = Labels(offsets_of(lengths), letters[np.arange(letters.shape[1]) < lengths[:, None]])
    if long is None:
        return short
    return Labels.concatenate([short, long]).take(np.arange(size) + size * is_long)


def _parted(joined: Labels, count: int) -> list[Labels]:
    """The lengths of all texts but the last come first, and commas stand between them all."""

    def parts(text: str) -> list[str]:
        (*lengths, rest), found = text.encode().split(b",", count - 1), []
        for length in map(int, lengths):
            found.append(rest[:length].decode())
            rest = rest[length + 1 :]
        return [*found, rest.decode()]

    if count == 1:
        return [joined]
    return [Labels.from_strings(own) for own in zip(*map(parts, joined.to_list()), strict=True)]
