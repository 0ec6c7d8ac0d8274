"""The ways in which a column's hexadecimal ids, fractions, truths and times are written, without the labels.

A style is a number: the kinds of byte that a label has, and for a time its length. Datasets store them.
"""

from collections.abc import Collection

import numpy as np
import pyarrow as pa

from elastic_cp.tensor.labelling.spellings import byte_kinds, length_range, text_bytes

HEXADECIMAL = r"^(0x|\\x)?([-{}:0-9a-f]{8,}|[-{}:0-9A-F]{8,})$"
NUMBER = r"^-?[0-9]+([.,][0-9]+)?$"
TIME = "[0-9]:[0-9]{2}"
TRUTH = "(?i)^(true|false)$"
QUARTER_NS = 900 * 10**9
_TICKS_NS = (60 * 10**9, 10**9, 10**6, 10**3, 1)
_SHORTEST_ID = 8
_LENGTH_SHIFT, _QUARTER_SHIFT = 16, 33


class _Kind:
    """Up to `OTHER`, as in `native/blocks/styles.c`."""

    LOWER = 1
    UPPER = 2
    DASH = 4
    WRAPPING = 8
    POINT = 16
    COMMA = 32
    CLOCK = 64
    SPACING = 128
    OTHER = 256
    TRUTH = 512
    LOCAL = 1024
    ZONED = 2048
    PRECISION = 4096


FULL_CLOCK, SHORT_CLOCK = (_Kind.CLOCK | len(own) << _LENGTH_SHIFT for own in ("06:07:04", "6:07:04"))
_CASES, _MARKS = _Kind.LOWER | _Kind.UPPER, _Kind.DASH | _Kind.WRAPPING


def styles_in(words: pa.Array, known_kinds: np.ndarray | None = None) -> set[int]:
    styles, lengths_by_kinds = _of_truths(words), byte_kinds(words) if known_kinds is None else known_kinds
    for kinds in np.flatnonzero(lengths_by_kinds).tolist():
        lengths = int(lengths_by_kinds[kinds])
        if kinds & _CASES and kinds & (_CASES | _MARKS | _Kind.CLOCK) == kinds:
            styles.update([kinds & (_CASES | _MARKS)] if lengths >> _SHORTEST_ID else [])
        elif kinds & _Kind.CLOCK:
            styles.update(kinds | length << _LENGTH_SHIFT for length in range(64) if lengths >> length & 1)
        elif (mark := kinds & ~_Kind.DASH) in (_Kind.POINT, _Kind.COMMA):
            styles.add(mark)
    return styles


def in_conflict(styles: Collection[int]) -> list[str]:
    """Patterns of the labels that may have two spellings. An id of mixed case shows that case counts."""
    ids = [style for style in styles if style and style & (_CASES | _MARKS) == style]
    cases, marks = ({style & kinds for style in ids} for kinds in (_CASES, _MARKS))
    conflicts = {
        HEXADECIMAL: cases == {_Kind.LOWER, _Kind.UPPER} or (len(marks) > 1 and _CASES not in cases),
        NUMBER: _Kind.POINT in styles and _Kind.COMMA in styles,
        TIME: sum(bool(style & _Kind.CLOCK) for style in styles) > 1,
        TRUTH: sum(bool(style & _Kind.TRUTH) for style in styles) > 1,
    }
    return [pattern for pattern, is_in_conflict in conflicts.items() if is_in_conflict]


def tick_of(instants: np.ndarray) -> int:
    """The nanoseconds to which a writer has cut its times. A thousand from all over the batch tell."""
    some = instants[:: 1 + len(instants) // 1000]
    return next(tick for tick in _TICKS_NS if not (some[some > 0] % tick).any())


def of_precision(instants: np.ndarray, *, has_seconds: bool = False) -> int:
    tick = tick_of(instants)
    return _Kind.PRECISION | (min(tick, 10**9) if has_seconds else tick) << _LENGTH_SHIFT


def tick_in_conflict(styles: Collection[int]) -> int:
    """The longest of several, or 0."""
    ticks = [own >> _LENGTH_SHIFT for own in styles if own & _Kind.PRECISION]
    return max(ticks) if len(ticks) > 1 else 0


def of_repeated_quarter(quarter: int, shift_s: int, *, zoned: bool) -> int:
    """The style of a timestamp whose local time occurs in that quarter hour since 1970, and again later."""
    return (_Kind.ZONED if zoned else _Kind.LOCAL) | shift_s << _LENGTH_SHIFT | quarter << _QUARTER_SHIFT


def quarters_in_conflict(styles: Collection[int]) -> tuple[tuple[int, int], ...]:
    """Those that have times with a zone and without, each with the seconds until its clock is repeated."""
    local, zoned = (
        {own >> _LENGTH_SHIFT for own in styles if own & kind} for kind in (_Kind.LOCAL, _Kind.ZONED)
    )
    return tuple(divmod(own, 1 << _QUARTER_SHIFT - _LENGTH_SHIFT) for own in sorted(local & zoned))


def _of_truths(words: pa.Array) -> set[int]:
    longest = len("unknown")
    if not len(words) or len(text_bytes(words)) > longest * len(words) or length_range(words)[1] > longest:
        return set()
    if not {"true", "false"} & {word.lower() for word in words[:100].unique().to_pylist()}:
        return set()
    truths = (word for word in words.unique().to_pylist() if word.lower() in ("true", "false"))
    return {_Kind.TRUTH | _Kind.LOWER * word.islower() | _Kind.UPPER * word.isupper() for word in truths}
