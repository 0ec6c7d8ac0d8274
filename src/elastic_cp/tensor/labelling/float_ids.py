"""Whole numbers that a writer spelled as floating point: which of them still have all their digits.

`1.23457e+07` may stand for any of a hundred ids, and `1.2e+07` is how R writes exactly 12000000. So a
spelling that leaves digits out is believed only where its writer is known not to round: by its notation, or
because a neighbour shows more digits than it does.
"""

import re
from collections.abc import Sequence
from decimal import Decimal

ANY_EXPONENT = r"^-?[0-9](([.,][0-9]+)?[eE]\+[0-9][0-9]?|\.[0-9]+[eE]([7-9]|[1-3][0-9]))$"
LONG_WITH_ZEROS = r"^-?[0-9]{16,}[.,]0+$"
SPOILT = f"{ANY_EXPONENT}|{LONG_WITH_ZEROS}"
"""What is still spelled so after the exact ones were written in full."""
DIGITS_OF_SPREADSHEETS = 15
CUT = rf"^[1-9][0-9]{{{DIGITS_OF_SPREADSHEETS - 1}}}0+$"
ROUNDED = (
    "looks like an id that a spreadsheet or floating point has rounded; export it again as text, "
    "or say --exact-labels"
)
_LARGEST_EXACT = 2**53
_DIGITS_SHOWN_IN_FULL = 11
"""Spreadsheets round longer numbers."""
DIGITS_OF_C = 6
"""Those that `%g` keeps."""
_UNROUNDED = re.compile(r".*([eE][0-9]+|E\+[0-9])")
"""Java, Rust and decimal types write as many digits as the number needs."""


def in_full(words: Sequence[str], longest_plain: int) -> list[str]:
    """Words with exponents as integers, or unchanged if digits may be lost or they are no whole numbers.

    `longest_plain` is the number of digits in the longest of their neighbours that has no exponent.
    """
    numbers = [Decimal(word.replace(",", ".")) for word in words]
    shown = [len(number.as_tuple().digits) for number in numbers]
    whole = {
        _exponent(word)
        for word, n, digits in zip(words, numbers, shown, strict=True)
        if digits == n.adjusted() + 1
    }
    spelled = []
    for word, number, digits in zip(words, numbers, shown, strict=True):
        length, needed = number.adjusted() + 1, len(number.normalize().as_tuple().digits)
        # R takes the exponent only where that is shorter, and so writes most ids in full.
        may_be_r = "e" in word and length <= _DIGITS_SHOWN_IN_FULL
        is_round = needed == 1 and (length <= DIGITS_OF_C or longest_plain > 0)
        is_shorter = needed == digits and len(word.lstrip("-")) < length <= longest_plain
        is_vouched = needed == digits and _exponent(word) in whole
        is_exact = digits >= length or is_vouched or (may_be_r and (is_round or is_shorter))
        is_exact = is_exact or bool(_UNROUNDED.fullmatch(word))
        is_exact = is_exact and abs(number) <= _LARGEST_EXACT and number == int(number)
        spelled.append(str(int(number)) if is_exact else word)
    return spelled


def _exponent(word: str) -> str:
    """As it is written, which tells one writer from another."""
    return word[word.lower().index("e") :]


def are_rounded(words: Sequence[str]) -> bool:
    """Of words like `603712000000000128.0`: only a decimal type holds long numbers that no double does."""
    numbers = [int(re.split("[.,]", word)[0]) for word in words]
    long = [number for number in numbers if _LARGEST_EXACT < abs(number) < 10**40]
    return bool(long) and all(float(number) == number for number in long)
