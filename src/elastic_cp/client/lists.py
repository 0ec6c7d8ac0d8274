"""The labels that a user lists, from a file or from memory, as text. Imports nothing heavy."""

import os
import re
from contextlib import suppress
from datetime import time
from pathlib import Path
from typing import Any

from elastic_cp.errors import InputError

MOST_LISTED = 20_000
"""Their hashes are part of the job's record in the ledger."""
_QUOTED = re.compile(r'"((?:[^"]|"")*)"')
_WITH_A_REMARK = re.compile(r'\t|[,;]([^\s\d]|$)|^\S*[\d"][,;] *[^\d ]|\s#\s*[^\d\s]|^\d+\s+#')


def read_lists(
    given: Any, option: str = "--leave-out", advice: str = "filter the input instead"
) -> dict[str, list[str]]:
    """A path stands for a text file with a label on each line."""
    lists = {}
    for mode, labels in given.items():
        if isinstance(labels, str | os.PathLike):
            try:
                lines = Path(labels).read_text("utf-8-sig").splitlines()
            except (OSError, UnicodeError) as error:
                raise InputError(f"{option} {mode}: cannot read {labels}: {error}") from None
            labels = [
                _label_on(line, f"{option} {mode}", is_first=not number) for number, line in enumerate(lines)
            ]
        is_table, labels = len(getattr(labels, "shape", ())) > 1, list(labels)
        if is_table or any(isinstance(label, list | tuple) for label in labels):
            raise InputError(f"{option} {mode}: give one column of labels, such as table[{mode!r}]")
        lists[mode] = sorted({spelling for label in labels for spelling in _spellings(label)} - {""})
    if sum(map(len, lists.values())) > MOST_LISTED:
        raise InputError(f"{option} takes up to {MOST_LISTED:,} labels; {advice}")
    return lists


def _label_on(line: str, option: str, *, is_first: bool) -> str:
    """A later line may be a name like `King St, North`. In the first, any delimiter may be a header's."""
    if quoted := _QUOTED.fullmatch(label := line.strip()):
        return quoted[1].replace('""', '"')
    if not label.startswith("#") and (
        _WITH_A_REMARK.search(label) or (is_first and set(line) & set(",;|\t"))
    ):
        raise InputError(
            f"{option}: the file needs one label a line, and has {line!r}; "
            "remove the rest, or put a label like that in double quotes"
        )
    return label.strip('"') if label.startswith('"') else label


def _spellings(label: Any) -> list[str]:
    """Those that a reader may give a cell of that type."""
    label = label.as_py() if hasattr(label, "as_py") else label
    if isinstance(label, bytes):
        with suppress(UnicodeError):
            # A hash may be text by chance. The digits of a short text, as 31 of b"1", may be another label.
            return [label.decode(), label.hex()] if len(label) > 3 else [label.decode()]
        return [label.hex()]
    if type(label).__name__ == "bool":  # NumPy's too.
        return [str(label), str(label).lower(), str(label).upper(), str(int(label))]
    if isinstance(label, time):
        exact = label.isoformat("microseconds")
        return [str(label), label.isoformat("milliseconds"), exact, exact + "000"]
    return [str(label)]
