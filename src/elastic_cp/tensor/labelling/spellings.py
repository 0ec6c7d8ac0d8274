"""One spelling for a label that tools write in several ways.

Most columns need no change, and Arrow's text functions cost more than parsing a row. So each step first
looks at the column's bytes with NumPy.
"""

from collections.abc import Callable, Iterable, Sequence

import numpy as np
import pyarrow as pa

from elastic_cp.libraries import address
from elastic_cp.tensor import arrow_compute as pc
from elastic_cp.tensor.arrays import as_arrow, as_numpy, text_array
from elastic_cp.tensor.bindings import call
from elastic_cp.tensor.labelling import float_ids

TWO_SPELLINGS = "may be the same ids; write them alike, or say --exact-labels to keep them apart"
_WITH_FRACTION = r"^-?[0-9]+\.[0-9]*[1-9]0*$"
_WITH_ZEROS = r"^(-?[0-9]+)\.0+$"
_ODD_ZERO = r"^(0[eE]-([7-9]|[1-7][0-9])|-0\.0{1,6})$"
_SETS_OF_KINDS = 512
_LONGEST_ODD_ZERO = len("-0.000000")
COMMA_AND_ZEROS = r"^(-?[0-9]+),(?:00?|00000*)$|^(-?[0-9]{4,}),000$"
"""A whole number with a decimal comma, or a pair such as a map's cell. `1,000` is a thousand."""
WRAPPED = r'^="([^"]+)"$'
"""An export for spreadsheets writes ids so, that they keep all their digits."""


def is_bare(column: pa.Array) -> bool:
    """Whether text, coded or not, is ASCII without a space, a point, a comma or a plus, as most ids are.

    It then has one spelling already.
    """
    return _scan(words_of(column), None, stops_at_marks=True)


def kinds_if_bare(texts: pa.Array) -> np.ndarray | None:
    """`is_bare` and `byte_kinds` in one pass."""
    return (
        lengths if _scan(texts, lengths := np.zeros(_SETS_OF_KINDS, np.uint64), stops_at_marks=True) else None
    )


def length_range(texts: pa.Array) -> tuple[int, int]:
    """The bytes of the shortest and of the longest of one or more strings."""
    call("columns_length_range", _offsets(texts), len(texts), ends := np.empty(2, np.int32))
    return int(ends[0]), int(ends[1])


def trimmed(texts: pa.Array) -> pa.Array:
    if text_bytes(texts).min(initial=127) > ord(" "):
        return texts
    may_be_padded = any(((each <= ord(" ")) & (each != 0)).any() for each in _ends(texts))
    return pc.utf8_trim_whitespace(texts) if may_be_padded else texts


def trimmed_if_padded(texts: pa.Array) -> pa.Array | None:
    """Lists lose their padding, so a label also names the cells that `--exact-labels` leaves padded."""
    bare = trimmed(texts := texts.cast(pa.string()))
    return None if bare is texts or bare.equals(texts) else bare


def tidied(column: pa.Array, *, padded: bool = True, trims_zeros: bool = True) -> pa.Array:
    """Text, coded or not, without padding or invisible marks, with plain spaces and composed accents.

    Types of a fixed width, such as ClickHouse's FixedString, pad with zero bytes.
    """

    def tidy(words: pa.Array) -> pa.Array:
        words = pc.replace_substring_regex(words, r"[\x{200b}\x{200e}\x{200f}\x{2060}\x{feff}]", "")
        words = pc.replace_substring_regex(pc.utf8_normalize(words, "NFC"), r"\p{Zs}", " ")
        return pc.utf8_trim_whitespace(words)

    if padded and trims_zeros and not text_bytes(words_of(column)).all():
        column = _by_word(column, lambda words: pc.ascii_rtrim(words, "\0 "))
    words = words_of(column)
    if text_bytes(words).min(initial=0) < 0:
        return _by_word(column, tidy)
    if not padded:
        return column
    return trimmed(column) if words is column else _by_word(column, trimmed)


def with_whole_numbers(column: pa.Array, *, longest_elsewhere: int = 0) -> pa.Array:
    """`7.0` and `7e+00` become `7`: ids are written so once they have been through floating point.

    Those that may have lost digits stay as they are.
    `longest_elsewhere` is the `longest_plain` of other cells by the same writer.
    """

    def respell(words: pa.Array) -> pa.Array:
        long = words.filter(pc.match_substring_regex(words, float_ids.LONG_WITH_ZEROS))
        if float_ids.are_rounded(long.to_pylist()):
            return words
        words = pc.replace_substring_regex(words, _WITH_ZEROS, r"\1")
        found = pc.match_substring_regex(words, float_ids.ANY_EXPONENT)
        if not (short := words.filter(found).to_pylist()):
            return words
        longest = max(longest_plain(words), longest_elsewhere)
        return pc.replace_with_mask(words, found, text_array(float_ids.in_full(short, longest)))

    return _by_word(column, respell) if may_hold_floats(column) else column


def longest_plain(words: pa.Array) -> int:
    """The digits of the longest whole number that is written in full."""
    return int(pc.max(pc.binary_length(words.filter(pc.ascii_is_decimal(words)))).as_py() or 0)


def without_idle_zeros(column: pa.Array) -> pa.Array:
    def strip(words: pa.Array) -> pa.Array:
        return pc.if_else(
            pc.ascii_is_decimal(words), pc.ascii_lpad(pc.ascii_ltrim(words, "0"), 1, "0"), words
        )

    if (words := words_of(column)) is not column:
        return _by_word(column, strip)
    return strip(words) if (_ends(words)[0] == ord("0")).any() else words


def without_odd_zeros(column: pa.Array) -> pa.Array:
    """A decimal type writes its zero as `0E-10`, and floating point has a `-0.0`."""
    words = words_of(column)
    if not len(words) or length_range(words)[0] > _LONGEST_ODD_ZERO or not holds_byte(words, b"-"):
        return column
    if not pc.match_substring_regex(words, _ODD_ZERO).true_count:
        return column
    return _by_word(column, lambda own: pc.replace_substring_regex(own, _ODD_ZERO, "0"))


def without_comma_and_zeros(texts: pa.Array) -> pa.Array:
    return pc.replace_substring_regex(texts, COMMA_AND_ZEROS, r"\1\2") if holds_byte(texts, b",") else texts


def as_read(texts: pa.Array) -> pa.Array:
    """The labels that the readers make of these texts."""
    return with_whole_numbers(tidied(texts))


def may_hold_floats(column: pa.Array) -> bool:
    words = words_of(column)
    text = text_bytes(words)
    if text.min(initial=127) > ord(".") or not any((text == mark).any() for mark in b".,+"):
        return False
    firsts, lasts = _ends(words)
    return bool(((firsts <= ord("9")) & (lasts >= ord("0")) & (lasts <= ord("9"))).any())


def fractions_in(column: pa.Array) -> list[str]:
    """The distinct labels like `4120.10`."""
    if not may_hold_floats(column):
        return []
    words = pc.unique(words_of(column))
    return list(words.filter(pc.match_substring_regex(words, _WITH_FRACTION)).to_pylist())


def same_number(fractions: Iterable[str]) -> tuple[str, str] | None:
    """Two labels that differ only in zeros at the end."""
    seen: dict[str, str] = {}
    for label in fractions:
        if (other := seen.setdefault(label.rstrip("0"), label)) != label:
            return other, label
    return None


def words_of(column: pa.Array) -> pa.Array:
    return column.dictionary if pa.types.is_dictionary(column.type) else column


def holds_byte(texts: pa.Array, byte: bytes) -> bool:
    text = text_bytes(texts)
    return bool(text.min(initial=127) <= ord(byte) and (text == ord(byte)).any())


def first_bytes(texts: pa.Array) -> np.ndarray:
    """Each cell's first byte, or 0 for an empty one."""
    return _ends(texts)[0].view(np.uint8)


def numeral_lengths(texts: pa.Array) -> tuple[int, int]:
    """Of the shortest text that begins with a digit, and of the longest number with an idle zero; or 0."""
    lengths = np.zeros(2, np.int64)
    if len(text := text_bytes(texts)):
        offsets = _offsets(texts)
        call("columns_find_numerals", offsets, address(text) - int(offsets[0]), len(texts), lengths)
    return int(lengths[0]), int(lengths[1])


def byte_kinds(texts: pa.Array) -> np.ndarray:
    """For each set of the kinds of byte in `styles.py`, a bit for each length that its texts have."""
    _scan(texts, lengths := np.zeros(_SETS_OF_KINDS, np.uint64), stops_at_marks=False)
    return lengths


def _scan(texts: pa.Array, lengths: np.ndarray | None, *, stops_at_marks: bool) -> bool:
    """Whether it came to their end."""
    stops = np.array([stops_at_marks])
    if not len(text := text_bytes(texts)):
        return True
    offsets = _offsets(texts)
    call("styles_scan", offsets, address(text) - int(offsets[0]), len(texts), lengths, stops)
    return not stops[0]


def among(texts: pa.Array, words: Sequence[str]) -> np.ndarray:
    """Which cells are null, empty or one of the words. Only those short enough are looked up."""
    longest = max((len(word.encode()) for word in words), default=0)
    if not len(texts) or (not texts.null_count and length_range(texts)[0] > longest):
        return np.zeros(len(texts), np.bool_)
    text, lengths = text_bytes(texts).view(np.uint8), np.diff(_offsets(texts))
    found: np.ndarray = (lengths == 0) | (as_numpy(texts.is_null()) if texts.null_count else False)
    if not (words := [word for word in words if word]) or lengths.min() > longest:
        return found
    least, greatest = text.min(initial=255), text.max(initial=0)
    possible = [word for word in map(str.encode, words) if least <= min(word) and max(word) <= greatest]
    if possible:
        rows = np.flatnonzero(lengths <= max(map(len, possible)))
        firsts = text.take(_offsets(texts)[rows] - _offsets(texts)[0], mode="clip")
        rows = rows[np.isin(firsts, [word[0] for word in possible], kind="table")]
        found[rows] |= as_numpy(pc.is_in(texts.take(as_arrow(rows)), text_array(words)))
    return found


def _by_word(column: pa.Array, change: Callable[[pa.Array], pa.Array]) -> pa.Array:
    """Changes each distinct cell once. A coded column stays coded, with distinct words."""
    coded = column if pa.types.is_dictionary(column.type) else column.dictionary_encode()
    words = change(coded.dictionary)
    if words.equals(coded.dictionary):
        return column
    if coded is not column:
        return words.take(coded.indices)
    merged = words.dictionary_encode()
    return pa.DictionaryArray.from_arrays(merged.indices.take(coded.indices), merged.dictionary)


def _offsets(texts: pa.Array) -> np.ndarray:
    return np.frombuffer(texts.buffers()[1], np.int32, len(texts) + 1, 4 * texts.offset)


def text_bytes(texts: pa.Array) -> np.ndarray:
    """Signed, so that what is not ASCII is negative."""
    if not len(texts) or not (buffer := texts.buffers()[2]):
        return np.empty(0, np.int8)
    offsets = _offsets(texts)
    return np.frombuffer(buffer, np.int8)[offsets[0] : offsets[-1]]


def _ends(texts: pa.Array) -> tuple[np.ndarray, np.ndarray]:
    """Each cell's first and last byte, or 0 for an empty one."""
    firsts, lasts = np.zeros((2, len(texts)), np.int8)
    if len(text_bytes(texts)):
        call("columns_find_ends", _offsets(texts), texts.buffers()[2].address, len(texts), firsts, lasts)
    return firsts, lasts
