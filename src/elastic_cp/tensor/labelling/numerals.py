"""One number under two labels, anywhere in the input: `007` and `7`, `4120.1` and `4120.10`, `72,0` and `72`.

The two may be read on different machines. So each batch reports a few signs, and only if those allow such a
pair are the mode's distinct labels searched. `07` and `7` side by side are two ids, as their writer meant.
"""

from collections.abc import Iterable, Sequence

import pyarrow as pa
import pyarrow.compute as pc

from elastic_cp.errors import InputError
from elastic_cp.tensor.arrays import as_arrow, as_numpy
from elastic_cp.tensor.labelling.labels import Labels
from elastic_cp.tensor.labelling.spellings import (
    COMMA_AND_ZEROS,
    TWO_SPELLINGS,
    fractions_in,
    holds_byte,
    numeral_lengths,
    words_of,
)
from elastic_cp.tensor.source import Mode, Numerals, Seen

_DIGITS = "^[0-9]+$"
_IDLE_FRACTION = rf"^(-?[0-9]+\.[0-9]*[1-9])0+$|{COMMA_AND_ZEROS}"


def signs_in(mode: Mode, column: pa.Array, *, is_bare: bool = False) -> Numerals | None:
    words = words_of(column)
    idle = not is_bare and (
        any(label[-1] == "0" for label in fractions_in(words))
        or (holds_byte(words, b",") and pc.any(pc.match_substring_regex(words, COMMA_AND_ZEROS)).as_py())
    )
    shortest, longest = numeral_lengths(words)
    if shortest >= longest:
        return Numerals(mode.name, shortest, longest, idle) if shortest or idle else None
    near = pc.unique(words.filter(as_arrow(as_numpy(pc.binary_length(words)) <= longest)))
    near = near.filter(pc.ascii_is_decimal(near))
    return Numerals(mode.name, shortest, longest, idle, len(pc.unique(pc.ascii_ltrim(near, "0"))) < len(near))


class PairSearch:
    """Give all of a mode's distinct labels to `collect`, and then again to `refuse`, in any parts."""

    def __init__(self, mode: Mode, seen: Seen) -> None:
        signs = [each for each in seen.numerals if each.mode == mode.name]
        shortest = min((each.shortest for each in signs if each.shortest), default=0)
        longest = max((each.longest_padded for each in signs), default=0)
        self._mode, self._fractions = mode, any(each.idle_fractions for each in signs)
        are_apart = mode.keeps_zeros_apart or any(each.are_apart for each in signs)
        self._width = longest if shortest < longest and not are_apart else 0
        self._odd: list[pa.Array] = []

    @property
    def is_needed(self) -> bool:
        return bool(self._width or self._fractions)

    def collect(self, labels: Labels) -> None:
        """One of each pair is shorter than the longest padded id, or has an idle zero at its end."""
        texts = self._numbers(labels)
        is_odd = as_numpy(pc.match_substring_regex(texts, _IDLE_FRACTION))
        is_short = as_numpy(pc.binary_length(texts)) < self._width
        self._odd.append(texts.filter(as_arrow(is_odd | (is_short & as_numpy(pc.ascii_is_decimal(texts))))))

    def refuse(self, labels: Labels) -> None:
        odd, texts = pa.concat_arrays(self._odd), self._numbers(labels)
        others = odd.take(pc.index_in(_keys(texts), _keys(odd)))
        if (row := _first(pc.not_equal(others, texts))) is not None:
            one, other = others[row].as_py(), texts[row].as_py()
            joining = "" if not (one + other).isdecimal() else ". --strip-zeros joins them"
            raise InputError(f"column {self._mode.source!r}: {one!r} and {other!r} {TWO_SPELLINGS}{joining}")

    def _numbers(self, labels: Labels) -> pa.Array:
        texts = labels.as_text().to_arrow().cast(pa.large_string())
        kinds = [_DIGITS] * bool(self._width) + [r"^-?[0-9]+([.,][0-9]+)?$"] * self._fractions
        return texts.filter(pc.match_substring_regex(texts, "|".join(kinds)))


def refuse_pairs(modes: Sequence[Mode], labels: Iterable[Labels | None], seen: Seen) -> None:
    """For labels that are all at hand."""
    for mode, own in zip(modes, labels, strict=False):
        if own is not None and (search := PairSearch(mode, seen)).is_needed:
            search.collect(own)
            search.refuse(own)


def _keys(texts: pa.Array) -> pa.Array:
    bare = pc.replace_substring_regex(texts, _IDLE_FRACTION, r"\1\2\3")
    return pc.if_else(pc.ascii_is_decimal(bare), pc.ascii_ltrim(bare, "0"), bare)


def _first(flags: pa.Array) -> int | None:
    rows = pc.indices_nonzero(flags)
    return int(rows[0].as_py()) if len(rows) else None
