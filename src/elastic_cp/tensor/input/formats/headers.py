"""Knowing a header among rows, in whatever order and spelling it gives the columns' names.

A header is a row of words of which two or more, and at least half, are names of columns. Labels may be
spelled like columns too, such as `peak` and `weekday`, but those also occur in other rows.
"""

import re
from collections.abc import Iterable, Sequence

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from elastic_cp.tensor.arrays import as_arrow, as_numpy
from elastic_cp.tensor.labelling.spellings import first_bytes

_IDLE = r"[\s_.\-\x{feff}\"]*"
_TRIAL_CELLS = 64
"""A column of which so many are numbers is looked at first, since it mostly leaves no row to look at."""


def _are_numbers(column: pa.Array) -> np.ndarray:
    return np.asarray(first_bytes(column) - np.uint8(ord("0")) <= 9)


class _Names:
    def __init__(self, names: Sequence[str]) -> None:
        words = [re.findall(r"[^\s_.\-]", name) for name in names]
        spelled = (_IDLE.join(rf"\x{{{ord(letter):x}}}" for letter in word) for word in words if word)
        self._pattern = f"(?i)^{_IDLE}(?:{'|'.join(spelled)}){_IDLE}$"
        self._initials = (np.arange(256) > 127) & bool(names)
        for word in filter(None, words):
            self._initials[list((word[0].lower() + word[0].upper() + '_."').encode())] = True

    def among(self, column: pa.Array, wanted: np.ndarray) -> np.ndarray:
        if not self._initials.any():
            return np.zeros_like(wanted)
        found: np.ndarray = wanted & self._initials.take(first_bytes(column))
        if found.any():
            found[found] = as_numpy(pc.match_substring_regex(column.filter(as_arrow(found)), self._pattern))
        return found


class HeaderFinder:
    def __init__(self, names: Sequence[str]) -> None:
        self._words = _Names([name for name in names if not name[:1].isdigit()])
        self._numbered = _Names([name for name in names if name[:1].isdigit()])

    def may_be_in(self, columns: Iterable[pa.Array]) -> bool:
        """Quick, and from only some of the columns."""
        columns = list(columns)
        wordy = self._wordy(columns)
        return bool(wordy.any()) and any(self._words.among(column, wordy).any() for column in columns)

    def find(self, columns: Sequence[pa.Array]) -> int | None:
        """The first row that is a header, from all the columns."""
        wordy = self._wordy(columns)
        named = [self._words.among(column, wordy) for column in columns]
        suspect = np.sum(named, axis=0) >= max(2, len(columns) / 2)
        rows, others = np.flatnonzero(suspect), as_arrow(~suspect)
        is_header = np.zeros(len(rows), np.bool_)
        for column, names in zip(columns, named, strict=True) if len(rows) else ():
            is_label = pc.is_in(column.take(as_arrow(rows)), pc.unique(column.filter(others)))
            is_header |= names[rows] & ~as_numpy(is_label)
        return int(rows[is_header][0]) if is_header.any() else None

    def _wordy(self, columns: Sequence[pa.Array]) -> np.ndarray:
        """The rows in which no cell begins with a digit, unless it is a column's name."""
        wordy = np.ones(len(columns[0]), np.bool_)
        for column in sorted(columns, key=lambda own: not _are_numbers(own[:_TRIAL_CELLS]).all()):
            if wordy.any():
                is_number = _are_numbers(column)
                wordy &= ~is_number | self._numbered.among(column, wordy & is_number)
        return wordy
