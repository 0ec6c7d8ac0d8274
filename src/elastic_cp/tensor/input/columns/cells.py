"""From a column as its file holds it to labels and values. A cell that cannot be one raises `BadCell`."""

import re
from collections.abc import Callable, Iterable, Sequence
from contextlib import suppress
from decimal import Decimal

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from msgspec.structs import replace

from elastic_cp.tensor.arrays import as_arrow, as_hex, as_numpy, decoded, is_bytes, is_text, text_array
from elastic_cp.tensor.input import zones
from elastic_cp.tensor.labelling.float_ids import (
    CUT,
    DIGITS_OF_C,
    DIGITS_OF_SPREADSHEETS,
    ROUNDED,
    SPOILT,
)
from elastic_cp.tensor.labelling.forms import as_hex_digits, as_truths
from elastic_cp.tensor.labelling.labels import recoded, used_codes
from elastic_cp.tensor.labelling.spellings import (
    TWO_SPELLINGS,
    among,
    fractions_in,
    holds_byte,
    longest_plain,
    may_hold_floats,
    same_number,
    tidied,
    with_whole_numbers,
    without_idle_zeros,
    words_of,
)
from elastic_cp.tensor.source import InputOptions

_LARGEST_EXACT = {pa.float16(): 2**11, pa.float32(): 2**24, pa.float64(): 2**53}
_SHOWN_CHARACTERS = 60
_FEWEST_CUT = 10
_SHORTEST_HASH_BYTES = 4
_PLAIN_NUMBER = r"(?!-0$)-?((0|[1-9][0-9]*)(\.[0-9]+)?|[1-9](\.[0-9]+)?e[-+]?(?!0$)[0-9]+|inf|infinity|nan)"
_WHOLE_BY_EXPONENT = r"-?[1-9](\.[0-9]+)?e\+?(0?[1-9]|1[0-8])"
_THOUSANDS = r"^[-+]?[1-9][0-9]{0,2}(%s[0-9]{3})+$"


class BadCell(Exception):
    """The caller knows the file, the column and where the row is."""

    def __init__(self, row: int, cause: str, alike: np.ndarray | None = None) -> None:
        super().__init__(cause)
        self.row = row
        self.alike = alike
        """Whether each row has this flaw."""


def bad_cell(column: pa.Array, row: int, complaint: str, alike: np.ndarray | None = None) -> BadCell:
    (cell,) = zones.as_text(column[row : row + 1]).to_pylist()
    shown = cell if len(cell) <= _SHOWN_CHARACTERS else cell[:_SHOWN_CHARACTERS] + "..."
    return BadCell(row, f"{shown!r} {complaint}" if is_text(column.type) else f"{shown} {complaint}", alike)


def unusable(column: pa.Array, error: Exception) -> str:
    return f"its {column.type} cannot be read ({error}); store it as text, numbers or times"


def refuse(column: pa.Array, bad: np.ndarray, complaint: str) -> None:
    if bad.any():
        raise bad_cell(column, int(bad.argmax()), complaint, bad)


def missing_cells(column: pa.Array, options: InputOptions, *, nan_is_empty: bool) -> np.ndarray | None:
    """As `empty_cells`. A marker that was given, such as -1, counts in any type that spells it so."""
    if not options.missing:
        return empty_cells(column, options.markers, nan_is_empty=nan_is_empty)
    given, kind = text_array(options.missing), words_of(column).type
    in_full = [] if options.exact_labels and is_text(kind) else _in_full(options.missing)
    markers = [*options.missing, *in_full, *with_whole_numbers(given).to_pylist()]
    if is_text(kind):
        whole = (m for m in markers if m.removeprefix("-").isdecimal() and not options.exact_labels)
        floats = [marker + end for marker in whole for end in (".0", ".00", ",0", ",00")]
        return empty_cells(column, [*options.missing, *in_full, *floats], nan_is_empty=nan_is_empty)
    empty, column = empty_cells(column, (), nan_is_empty=nan_is_empty), decoded(column)
    if pa.types.is_timestamp(kind) and kind.tz:
        markers += [f"{marker}{end}" for marker in markers for end in ("Z", "T00Z")]
    for marker in {marker for marker in markers if _may_spell(marker, kind)}:
        with suppress(pa.ArrowInvalid, pa.ArrowNotImplementedError):
            marked = as_numpy(pc.is_in(column, text_array([marker]).cast(kind)))
            empty = marked if empty is None else empty | marked
    return empty if empty is not None and empty.any() else None


def markers_among(missing: pa.Array, options: InputOptions) -> set[str]:
    """Those without which one of these `missing_cells` might not be so."""
    distinct = pc.unique(decoded(missing))
    if (blank := empty_cells(distinct, (), nan_is_empty=options.missing is None)) is not None:
        distinct = distinct.filter(as_arrow(~blank))
    alone = ((each, replace(options, missing=(each,))) for each in options.markers if len(distinct))
    return {each for each, own in alone if missing_cells(distinct, own, nan_is_empty=False) is not None}


def _in_full(markers: Sequence[str]) -> list[str]:
    """Those such as 1e9, as an integer column has them."""
    return [f"{Decimal(each):f}" for each in markers if re.fullmatch(_WHOLE_BY_EXPONENT, each, re.IGNORECASE)]


def _may_spell(marker: str, kind: pa.DataType) -> bool:
    """Arrow also makes 0 of `0000` and false of `0`, which are markers meant for other columns."""
    if pa.types.is_boolean(kind):
        return marker.lower() in ("true", "false")
    is_number = pa.types.is_integer(kind) or pa.types.is_floating(kind) or pa.types.is_decimal(kind)
    return not is_number or bool(re.fullmatch(_PLAIN_NUMBER, marker, re.IGNORECASE))


def empty_cells(column: pa.Array, markers: Sequence[str], *, nan_is_empty: bool) -> np.ndarray | None:
    """Which cells are empty or hold a marker, or None if none does."""
    if pa.types.is_dictionary(column.type):
        among_words = empty_cells(column.dictionary, markers, nan_is_empty=nan_is_empty)
        if not column.null_count and among_words is None:
            return None
        column = decoded(column)
    if is_text(column.type):
        empty = among(column, markers)
    elif nan_is_empty and pa.types.is_floating(column.type):
        empty = as_numpy(column.cast(pa.float64()).is_null(nan_is_null=True))
    elif column.null_count:
        empty = as_numpy(column.is_null())
    else:
        return None
    return empty if empty.any() else None


def integer_labels(column: pa.Array) -> pa.Array:
    if (column := decoded(column)).type == pa.int64():
        return column
    complaint = "is not a whole number of 64 bits, so it cannot be an index"
    if is_text(column.type):
        try:
            return column.cast(pa.int64())
        except pa.ArrowInvalid:
            column = _cast(column, pa.float64(), complaint)
    if pa.types.is_floating(column.type):
        numbers = as_numpy(column)
        advice = "if the column holds the values, name it with --value"
        refuse(column, numbers != np.floor(numbers), f"is not a whole number, so it is no label; {advice}")
        rounded = np.abs(numbers) > _LARGEST_EXACT[column.type]
        refuse(column, rounded, "may have been rounded; store the labels as integers or text")
    return _cast(column, pa.int64(), complaint)


def stored_integers(texts: pa.Array, options: InputOptions) -> pa.Array:
    """Text of a column that a dataset keeps as integers. As text, `007` and `7` would be two labels."""
    texts = decoded(texts if options.labels_as_written else one_spelling(texts))
    texts = without_idle_zeros(texts) if options.strip_zeros else texts
    complaint = (
        "is not a plain integer, as all labels of this column must be in the dataset; "
        "write it so, or begin a new dataset with --as-text for this column"
    )
    integers = _cast(texts, pa.int64(), complaint)
    refuse(texts, as_numpy(pc.not_equal(integers.cast(texts.type), texts)), complaint)
    return integers


def truths(column: pa.Array) -> pa.Array:
    """Text of a column that other files store as booleans."""
    if not is_text((column := decoded(column)).type):
        return column
    found = as_truths(column)
    refuse(column, as_numpy(found.is_null()), "is not true or false, as this column is in another file")
    return found.cast(pa.int32())


def hex_digits(column: pa.Array) -> pa.Array:
    """Text of a column that other files store as bytes."""
    digits = as_hex_digits(column := decoded(column))
    refuse(
        column, as_numpy(digits.is_null()), "is not hexadecimal, and another file has bytes in this column"
    )
    return digits


def holds_hashes(cells: pa.Array) -> bool:
    """Bytes of one length that are not text. Names in another encoding have many lengths, and are refused."""
    if not is_bytes(cells.type):
        return False
    cells = cells.cast(pa.binary())
    try:
        cells.cast(pa.string())
    except pa.ArrowInvalid:
        lengths = pc.min_max(pc.binary_length(cells)).as_py()
        return bool(lengths["min"] == lengths["max"] >= _SHORTEST_HASH_BYTES)
    return False


def text_labels(column: pa.Array, *, hexadecimal: bool = False) -> pa.Array:
    """Strings, or a dictionary of strings that are all in use."""
    if pa.types.is_dictionary(column.type) and is_text(column.type.value_type) and not hexadecimal:
        codes = as_numpy(column.indices).astype(np.int32, copy=False)
        used = used_codes(codes, len(column.dictionary))
        words = column.dictionary.cast(pa.string())
        if not used.all():
            codes, words = recoded(codes, np.cumsum(used, dtype=np.int32) - 1), words.filter(as_arrow(used))
        return pa.DictionaryArray.from_arrays(as_arrow(codes), words, safe=False)
    if (column := decoded(column)).type == pa.string() and not hexadecimal:
        return column
    if pa.types.is_floating(column.type):
        column = integer_labels(column)
    if is_bytes(column.type) or hexadecimal:
        column = as_hex(column) if hexadecimal else column.cast(pa.binary())
    return _cast(column, pa.string(), "is not UTF-8 text")


def tidy_labels(column: pa.Array, *, padded: bool, trims_zeros: bool) -> pa.Array:
    """Nothing has checked yet that Parquet's strings are UTF-8."""
    try:
        return tidied(column, padded=padded, trims_zeros=trims_zeros)
    except pa.ArrowInvalid:
        require_utf8(column)
        raise


def require_utf8(column: pa.Array) -> None:
    try:
        words_of(column).cast(pa.binary()).cast(pa.string())
    except pa.ArrowInvalid:
        _cast(decoded(column).cast(pa.binary()), pa.string(), "is not UTF-8 text")


def refuse_cut_ids(texts: pa.Array) -> None:
    """A spreadsheet keeps 15 digits of a number, and writes zeros for the rest."""
    if not len(words := words_of(texts)) or not re.match(CUT, words[0].as_py()):
        return
    if pc.all(pc.match_substring_regex(words := words.unique(), CUT)).as_py():
        last_kept = pc.utf8_slice_codeunits(words, DIGITS_OF_SPREADSHEETS - 1, DIGITS_OF_SPREADSHEETS)
        if len(words) >= _FEWEST_CUT and len(last_kept.unique()) > 1:
            raise bad_cell(texts, 0, ROUNDED)


def one_spelling(written: pa.Array, elsewhere: Iterable[pa.Array] = ()) -> pa.Array:
    """Undoes what floating point did to ids, and refuses those that it has spoilt.

    The file's cells `elsewhere` are read only in doubt. A long id in full shows that it was not rounded.
    """
    if not may_hold_floats(texts := with_whole_numbers(written)):
        return texts
    lengths = (longest_plain(cells) for cells in elsewhere if is_text(cells.type))
    longest = DIGITS_OF_C
    while pc.any(pc.match_substring_regex(pc.unique(words_of(texts)), SPOILT)).as_py():
        if not (longest := next((length for length in lengths if length > longest), 0)):
            refuse(texts := decoded(texts), as_numpy(pc.match_substring_regex(texts, SPOILT)), ROUNDED)
            break
        texts = with_whole_numbers(written, longest_elsewhere=longest)
    if pair := same_number(fractions_in(texts)):
        row = decoded(texts).to_pylist().index(pair[1])
        raise BadCell(row, f"{pair[0]!r} and {pair[1]!r} {TWO_SPELLINGS}")
    return texts


def check_range(labels: pa.Array, first: int, count: int | None) -> None:
    indices = as_numpy(labels)
    if indices.min() < first and count is None:
        cause = (
            f"is not a valid index: this format counts from {first}; say --first-index 0 if the file does not"
        )
        refuse(labels, indices < first, cause)
    if count is not None and (indices.min() < first or indices.max() >= first + count):
        outside = (indices < first) | (indices >= first + count)
        refuse(
            labels, outside, f"is outside the shape, whose indices run from {first} to {first + count - 1}"
        )


def has_decimal_comma(column: pa.Array) -> bool:
    if not is_text((words := words_of(column)).type) or not holds_byte(words, b","):
        return False
    return bool(pc.any(pc.match_substring_regex(words, ",([0-9]{1,2}|[0-9]{4,})$|^-?0,")).as_py())


def marks_of_values(column: pa.Array) -> str:
    """A comma if some value has a decimal one, and a point if all those with one may be in thousands."""
    words, comma = words_of(column), "," * has_decimal_comma(column)
    if not is_text(words.type) or not holds_byte(words, b"."):
        return comma
    for some in (words[:100], words):
        marked = pc.match_substring(some, ".").true_count
        if marked != pc.match_substring_regex(some, _THOUSANDS % "[.]").true_count:
            return comma
    return comma + "."


def values(column: pa.Array, thousands: str | None, *, decimal_comma_likely: bool) -> np.ndarray:
    if is_bytes((column := decoded(column)).type):
        raise BadCell(0, "the values are bytes that are not text; store them as numbers")
    if is_text(column.type):
        column = (
            _parse_numbers(column, decimal_comma_likely)
            if thousands is None
            else _ungrouped(column, thousands)
        )
    elif pa.types.is_boolean(column.type):
        column = column.cast(pa.uint8())
    elif pa.types.is_decimal(column.type) or pa.types.is_float16(column.type):
        column = column.cast(pa.float64())
    numbers = as_numpy(column)
    if numbers.dtype.kind == "f":
        refuse(column, ~np.isfinite(numbers), "is not a finite number (NaN and infinity cannot be fitted)")
    return numbers


def _parse_numbers(texts: pa.Array, decimal_comma_likely: bool) -> pa.Array:
    if decimal_comma_likely:
        _refuse_thousands(texts, ".")
    try:
        return texts.cast(pa.float64())
    except pa.ArrowInvalid:
        pass
    _refuse_thousands(texts, ",")
    plain = pc.utf8_lower(texts)
    for spelling, meaning in (
        (r"^([-+]?[0-9]*),([0-9]+(e[-+]?[0-9]+)?)$", r"\1.\2"),
        ("^true$", "1"),
        ("^false$", "0"),
    ):
        plain = pc.replace_substring_regex(plain, spelling, meaning)
    try:
        return plain.cast(pa.float64())
    except pa.ArrowInvalid:
        row = first_failure(plain, lambda part: part.cast(pa.float64()))
        raise bad_cell(texts, row, "is not a number; write values like 1234.5, or say --thousands") from None


def without_thousands(texts: pa.Array, mark: str) -> tuple[np.ndarray, pa.Array]:
    """Which cells are numbers that the mark groups, and all without it. The other mark is the decimal one."""
    marks = _pattern_of(mark)
    grouped = pc.match_substring_regex(
        texts, rf"^[-+]?[0-9]{{1,3}}({marks}[0-9]{{2,3}})*{marks}[0-9]{{3}}([.,][0-9]*)?$"
    )
    return as_numpy(grouped), pc.replace_substring(pc.replace_substring_regex(texts, marks, ""), ",", ".")


def _pattern_of(mark: str) -> str:
    return r"\p{Zs}" if mark == " " else f"[{mark}]"


def _ungrouped(texts: pa.Array, mark: str) -> pa.Array:
    grouped, plain = without_thousands(texts, mark)
    marked = as_numpy(pc.match_substring_regex(texts, _pattern_of(mark)))
    refuse(texts, marked & ~grouped, f"is not a number with {mark!r} between its thousands")
    return _parse_numbers(plain, decimal_comma_likely=False)


def _refuse_thousands(texts: pa.Array, mark: str) -> None:
    """1,234 is a fraction only where other cells show that the mark is a decimal one."""
    marked = as_numpy(pc.match_substring(texts, mark))
    if marked.any():
        grouped = as_numpy(pc.match_substring_regex(texts, _THOUSANDS % f"[{mark}]"))
        if (grouped == marked).all():
            other = "," if mark == "." else "."
            advice = f"say --thousands '{mark}' if it is thousands, or --thousands '{other}' if not"
            refuse(texts, grouped, f"could be thousands or a fraction; {advice}")


def _cast(column: pa.Array, kind: pa.DataType, complaint: str) -> pa.Array:
    try:
        return column.cast(kind)
    except pa.ArrowInvalid:
        row = first_failure(column, lambda part: part.cast(kind))
    if kind == pa.string():
        raise BadCell(row, f"the label {complaint}")
    raise bad_cell(column, row, complaint)


def first_failure(column: pa.Array, convert: Callable[[pa.Array], object]) -> int:
    """Arrow does not say which row it could not convert, so we bisect."""
    low, high = 0, len(column)
    while high - low > 1:
        middle = (low + high) // 2
        try:
            convert(column[low:middle])
            low = middle
        except pa.ArrowInvalid:
            high = middle
    return low
