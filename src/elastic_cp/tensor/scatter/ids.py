"""Texts that travel in their rows, as numbers. `native/blocks/ids.h` has the format."""

import numpy as np

from elastic_cp.model.block import Array
from elastic_cp.tensor.bindings import call
from elastic_cp.tensor.labels import Labels
from elastic_cp.tensor.scatter.row_format import ID_WORDS, NO_TEXTS
from elastic_cp.tensor.scatter.segments import Column

_LONG_FORM = 255
_NOT_LONG = Column(0, NO_TEXTS, 1)


def integer_ids(numbers: Array) -> list[Column]:
    return [Column(), _NOT_LONG, Column(numbers), *[Column()] * (ID_WORDS - 1)]


def text_ids(texts: Labels, chosen: Array | None = None) -> tuple[list[Column], Array]:
    """The fields of the chosen texts or of all, and their hashes."""
    count, word_count = (
        len(texts if chosen is None else chosen),
        min(ID_WORDS, -(-int(np.diff(texts.values).max()) // 8)),
    )
    forms, words = np.empty(count, np.uint8), np.empty((word_count, count), np.int64)
    hashes = np.empty(count, np.uint64)
    call(
        "ids_encode",
        texts.pointer(),
        chosen,
        count,
        forms,
        words,
        word_count,
        hashes,
    )
    long = _NOT_LONG
    if len(at := np.flatnonzero(forms == _LONG_FORM)):
        distinct, codes = texts.take(at if chosen is None else chosen[at]).encode()
        long = Column(numbers := np.zeros(count, np.uint32), distinct, 1)
        numbers[at] = codes + 1
    return [Column(forms), long, *map(Column, words), *[Column()] * (ID_WORDS - word_count)], hashes
