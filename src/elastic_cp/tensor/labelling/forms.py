"""When two labels are the same, and when they may be. Readers, lists, erasures and results all ask here.

Rules:
- Two labels are the same if their `canonical` forms are equal. That depends on the column and the options.
- They may be the same if their `loosest` forms are equal. That depends on nothing else.
"""

import re
from collections.abc import Callable
from decimal import Decimal
from typing import Protocol

import pyarrow as pa
import pyarrow.compute as pc

from elastic_cp.tensor.arrays import decoded, is_text, text_array
from elastic_cp.tensor.labelling.spellings import (
    as_read,
    holds_byte,
    is_bare,
    text_bytes,
    tidied,
    with_whole_numbers,
    without_comma_and_zeros,
    without_idle_zeros,
    without_odd_zeros,
)

ARROW = " → "
"""Between the two labels of a pair."""
_UUID = r"^\{?([0-9a-f]{8})-([0-9a-f]{4})-([0-9a-f]{4})-([0-9a-f]{4})-([0-9a-f]{12})\}?$"
_DAY = r"(?:[0-9]{4}-[0-9]{2}-[0-9]{2} )?"
_TWELVE_HOURS = r"^(0?[1-9]|1[0-2])(:[0-9:.]+) ?([ap])m$"


class _Column(Protocol):
    """A `source.Mode`."""

    @property
    def kind(self) -> str: ...
    @property
    def label_type(self) -> str: ...
    @property
    def as_hex(self) -> bool: ...


class _Options(Protocol):
    """`source.InputOptions`."""

    @property
    def labels_as_written(self) -> bool: ...
    @property
    def strip_zeros(self) -> bool: ...
    @property
    def spelling_edition(self) -> int: ...


def canonical(texts: pa.Array, column: _Column, options: _Options) -> pa.Array:
    """The labels that these texts are in that column, as text. Null where the column can have no such label.

    Integers are in plain digits, truths are 0 and 1, and bytes are lower-case hexadecimal. Dates and other
    parts of a time are not parsed here.
    """
    texts = decoded(texts).cast(pa.string())
    if column.as_hex:
        return as_hex_digits(tidied(texts))
    if column.label_type == "bool":
        return as_truths(tidied(texts))
    if column.kind == "integer":
        plain = without_comma_and_zeros(without_odd_zeros(as_read(texts)))
        plain = replaced(plain, (r"^(?:\+|(-))?0*([0-9]+)$", r"\1\2"), ("^-0$", "0"))
        return _only(plain, "^-?[0-9]{1,19}$")
    if not options.labels_as_written:
        texts = without_odd_zeros(tidied(texts)) if options.spelling_edition >= 7 else tidied(texts)
        texts = with_whole_numbers(texts)
    return without_idle_zeros(texts) if options.strip_zeros else texts


def loosest(labels: pa.Array) -> pa.Array:
    """Of integers or text, coded or not, without nulls.

    It ignores padding, case, idle zeros, the decimal mark, exponents, a UUID's dashes and braces, `0x`, and
    the spelling of a truth, of a clock and of an ISO timestamp.
    """
    if pa.types.is_dictionary(labels.type):
        return loosest(labels.dictionary).take(labels.indices)
    texts = labels.cast(pa.string())
    if pa.types.is_integer(labels.type) or not len(texts):
        return texts
    texts = pc.ascii_lower(texts) if is_bare(texts) else _loose_numbers(pc.utf8_lower(as_read(texts)))
    if holds_byte(texts, b"-"):
        texts = replaced(without_odd_zeros(texts), (r"^-0+([0-9]+)$", r"-\1"), ("^-0$", "0"))
        texts = changed(texts, _UUID, lambda ids: pc.ascii_trim(pc.replace_substring(ids, "-", ""), "{}"))
    if holds_byte(texts, b"x"):
        texts = replaced(texts, (r"^[0\\]x((?:[0-9a-f]{2}){4,})$", r"\1"))
    if holds_byte(texts, b":"):
        texts = _loose_times(texts)
    if text_bytes(texts).max(initial=0) >= ord("f") and pc.min(pc.binary_length(texts)).as_py() <= 5:
        texts = replaced(texts, ("^t(rue)?$", "1"), ("^f(alse)?$", "0"))
    return without_idle_zeros(texts)


def halves(pairs: pa.Array) -> list[pa.Array]:
    """Of the labels of a pair of columns, as strings."""
    split = pc.split_pattern(pairs, ARROW, max_splits=1)
    return [pc.list_element(split, at) for at in (0, 1)]


def columns_in(mode: str, labels: pa.Array) -> list[tuple[str, pa.Array]]:
    """A result's mode with its labels; or, if it is a pair, each column with its half of them."""
    names = [name.strip() for name in mode.split("+")]
    if len(names) == 2 and is_text(labels.type) and pc.all(pc.match_substring(labels, ARROW)).as_py():
        return list(zip(names, halves(labels.cast(pa.string())), strict=True))
    return [(mode, labels)]


def as_truths(texts: pa.Array) -> pa.Array:
    """`0`, `1` or null."""
    words = replaced(pc.utf8_lower(texts), (r"^(t|true|1\.0)$", "1"), (r"^(f|false|0\.0)$", "0"))
    return _only(words, "^[01]$")


def as_hex_digits(texts: pa.Array) -> pa.Array:
    """Or null."""
    return _only(replaced(pc.utf8_lower(texts), (r"^0x|^\\x|[- ]", "")), "^([0-9a-f]{2})+$")


def _loose_numbers(texts: pa.Array) -> pa.Array:
    def in_full(words: pa.Array) -> pa.Array:
        return text_array([f"{Decimal(word):f}" for word in words.to_pylist()])

    if holds_byte(texts, b"+"):
        texts = replaced(texts, (r"^\+([0-9]+([.,][0-9]+)?)$", r"\1"))
    if holds_byte(texts, b","):
        texts = replaced(without_comma_and_zeros(texts), (r"^(-?[0-9]+),([0-9]*[1-9]0*)$", r"\1.\2"))
    if not holds_byte(texts, b"."):
        return texts
    return replaced(
        changed(texts, r"^-?[0-9]\.[0-9]+e-[0-9][0-9]?$", in_full),
        (r"^(-?)\.([0-9]+)$", r"\10.\2"),
        (r"^(-?)0*([0-9]+)(?:\.0+|(\.[0-9]*[1-9])0*)$", r"\1\2\3"),
    )


def _loose_times(texts: pa.Array) -> pa.Array:
    def in_24_hours(clocks: pa.Array) -> pa.Array:
        found = filter(None, (re.match(_TWELVE_HOURS, clock) for clock in clocks.to_pylist()))
        return text_array([f"{int(own[1]) % 12 + 12 * (own[3] == 'p')}{own[2]}" for own in found])

    return replaced(
        changed(texts, _TWELVE_HOURS, in_24_hours),
        (r"^([0-9]{4}-[0-9]{2}-[0-9]{2})t", r"\1 "),
        (rf"^({_DAY}[0-9]+:[0-9:.]+)(?: ?utc|\+00(?::?00)?)$", r"\1z"),
        (rf"^({_DAY}[0-9]+:[0-9]{{2}}:[0-9]{{2}})(?:\.0+|(\.[0-9]*[1-9])0*)(z?)$", r"\1\2\3"),
        (rf"^({_DAY})0?([0-9][0-9]?:[0-9]{{2}})(?::00|(:[0-9.]+))?(z?)$", r"\1\2\3\4"),
    )


def replaced(texts: pa.Array, *rules: tuple[str, str]) -> pa.Array:
    for spelling, meaning in rules:
        texts = pc.replace_substring_regex(texts, spelling, meaning)
    return texts


def changed(texts: pa.Array, pattern: str, change: Callable[[pa.Array], pa.Array]) -> pa.Array:
    found = pc.match_substring_regex(texts, pattern)
    return pc.replace_with_mask(texts, found, change(texts.filter(found))) if found.true_count else texts


def _only(texts: pa.Array, pattern: str) -> pa.Array:
    return pc.if_else(pc.match_substring_regex(texts, pattern), texts, pa.nulls(len(texts), texts.type))
