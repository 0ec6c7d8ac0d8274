"""Dates in a list of labels, which may be spelled as input may spell them.

Only hashes of a list are kept, and the order of day and month is known only once the input is. So a date that
needs an order is listed once for each, under a tag.
"""

import re
from collections.abc import Iterable, Iterator, Sequence
from datetime import timedelta
from itertools import product

import numpy as np
import pyarrow as pa

from elastic_cp.errors import InputError
from elastic_cp.tensor.arrays import as_numpy, text_array
from elastic_cp.tensor.input.columns.time_spellings import EPOCH_DAY, MIDNIGHT, ORDERS, DateOrder, day_number
from elastic_cp.tensor.labelling import left_out

_MAY_BE_A_DAY = re.compile(r"(.*[-/. ]){2}.*|(19|20)[0-9]{6}")
_COMMENT = re.compile(r"#(?![0-9].*#$)")
"""Unlike `#1/31/2024#`, which is how Access writes a date."""
_LONGEST_DAY = len("Wednesday, 10 September 2025")
_NO_DATE = "\0no date"


def packed(labels: Sequence[str]) -> str:
    """The hashes of a list, with those of the dates that it may mean."""
    return left_out.packed([*labels, *set(meanings(labels))])


def meanings(labels: Iterable[str]) -> Iterator[str]:
    """What to list beside the labels."""
    lines = (each.strip() for each in labels if re.search("[0-9]", each))
    for label in (re.sub(MIDNIGHT, "", line) for line in lines if not _COMMENT.match(line)):
        may_be_a_day = len(label) <= _LONGEST_DAY and _MAY_BE_A_DAY.fullmatch(label)
        ways = product(ORDERS, (False, True)) if may_be_a_day else ()
        days = {way: day_number(label, way[0], is_stated=way[1]) for way in ways}
        possible = list(dict.fromkeys(day for day in days.values() if day is not None))
        if not possible:
            yield _NO_DATE
        for way, day in days.items() if possible else ():
            tag = _tag(*way) if len(possible) > 1 else ""
            yield f"{tag}{EPOCH_DAY + timedelta(possible[0] if day is None else day)}"


def require_dates(option: str, listed: str) -> None:
    """Comments, and words without a digit such as a heading, are passed over."""
    if left_out.among(text_array([_NO_DATE]), listed)[0]:
        raise InputError(
            f"{option}: not every line is read as a date; write them like 2024-01-31, "
            "and begin other lines with #"
        )


def among(days: pa.Array, listed: str, order: DateOrder | None, *, is_stated: bool) -> list[np.ndarray]:
    """Which of the dictionary-coded dates are listed, under each order that is possible."""
    tags = (_tag(each, is_stated) for each in ([order] if order else ORDERS))
    texts = (text_array([tag + day for day in days.dictionary.to_pylist()]) for tag in tags)
    return [left_out.among(each, listed).take(as_numpy(days.indices)) for each in texts]


def _tag(order: DateOrder, is_stated: bool) -> str:
    return f"\0{order} {is_stated} "
