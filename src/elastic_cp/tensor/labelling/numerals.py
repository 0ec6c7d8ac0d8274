"""The signs of how a column's labels are spelled. They hold no label, and those of any rows can be joined.

Two spellings of one label may be read on different machines, or in different adds. So each batch reports its
signs, and `pairs.py` searches the labels only if all signs together allow a pair.
"""

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from elastic_cp.errors import InputError
from elastic_cp.tensor.arrays import as_arrow, as_numpy
from elastic_cp.tensor.labelling.spellings import (
    COMMA_AND_ZEROS,
    WRAPPED,
    fractions_in,
    holds_byte,
    numeral_lengths,
    words_of,
)
from elastic_cp.tensor.labelling.styles import styles_in
from elastic_cp.tensor.source import Mode, Numerals, Seen

OF_THE_VALUE = "--value"
"""The name of the signs whose style is the code of one of `cells.marks_of_values`."""
OF_DATES = "--timezone "
"""Before a column's name: signs whose style is 1 for a batch of moved midnights, and 0 for any other."""
OF_MARKER = "--missing "
"""Before a marker: the sign that an add has dropped a row for it."""
_OF_KEY = "--key "


def of_key(column: Mode) -> str:
    """The name under which a column of the key has its signs. A mode has them under its own."""
    return _OF_KEY + column.source.lower()


def of_half(pair: str, at: int) -> str:
    """The same for the first or the second label of a pair."""
    return f"{pair} {at}"


def signs_in(
    name: str, column: pa.Array, *, is_bare: bool = False, kinds: np.ndarray | None = None
) -> frozenset[Numerals]:
    """Of text, coded or not. `kinds` are its `byte_kinds`, if those are known."""
    words = words_of(column)
    idle = not is_bare and (
        any(label[-1] == "0" for label in fractions_in(words))
        or (holds_byte(words, b",") and pc.any(pc.match_substring_regex(words, COMMA_AND_ZEROS)).as_py())
    )
    (shortest, longest), are_apart = numeral_lengths(words), False
    if shortest < longest and not name.startswith(_OF_KEY):
        near = pc.unique(words.filter(as_arrow(as_numpy(pc.binary_length(words)) <= longest)))
        near = near.filter(pc.ascii_is_decimal(near))
        are_apart = len(pc.unique(pc.ascii_ltrim(near, "0"))) < len(near)
    numbers = [Numerals(name, shortest, longest, idle, are_apart)] if shortest or idle else []
    if holds_byte(words, b'"') and pc.any(pc.match_substring_regex(words, WRAPPED)).as_py():
        numbers.append(Numerals(name, is_wrapped=True))
    return frozenset([*numbers, *(Numerals(name, style=style) for style in styles_in(words, kinds))])


def refuse_by_signs(seen: Seen) -> None:
    """What the signs of the whole input show with no search."""
    signs = {(own.mode, own.style) for own in seen.numerals}
    if signs >= {(OF_THE_VALUE, ord(mark)) for mark in ".,"}:
        raise InputError(
            "beside decimal commas, values like 1.200 could be thousands or a fraction; "
            "say --thousands '.' if they are thousands, or else write all values alike"
        )
    for name in sorted(name for name, _ in signs if name.startswith(OF_DATES) and (name, 0) not in signs):
        raise InputError(
            f"column {name.removeprefix(OF_DATES)!r} has only midnights of UTC, which --timezone would put "
            "on the day before. If they are dates, store them as dates, or say --timezone UTC"
        )
