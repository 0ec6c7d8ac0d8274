"""The tables that people keep by hand: those of `--lookup`, and the names of components."""

import os
import re
from collections.abc import Mapping
from typing import Any

import msgspec
import pyarrow as pa

from elastic_cp import objects
from elastic_cp.client.tables import as_table
from elastic_cp.client.wording import LONGEST_NAME, is_one_line
from elastic_cp.errors import InputError
from elastic_cp.tensor.arrays import as_arrow, decoded, plain_text
from elastic_cp.tensor.input.columns.cells import BadCell, empty_cells, holds_hashes, text_labels
from elastic_cp.tensor.input.formats import open_table
from elastic_cp.tensor.input.formats.delimited import is_unnamed
from elastic_cp.tensor.input.lookups import MOST_ROWS, Lookup
from elastic_cp.tensor.labelling.riders import are_riders
from elastic_cp.tensor.source import InputOptions


def read_lookups(given: Any, quoting: Mapping[str, Any]) -> list[Lookup]:
    """By column, a file or a table in any form that `fit` takes. Those that were read before stay.

    `quoting` has the fit's options on quotes.
    """
    if not isinstance(given, Mapping):
        return msgspec.convert(msgspec.to_builtins(given), list[Lookup])
    return [_lookup(column.strip(), table, quoting) for column, table in given.items()]


def _lookup(column: str, given: Any, quoting: Mapping[str, Any]) -> Lookup:
    flag = f"--lookup {column}"
    if are_riders(column):
        raise InputError(
            f"{flag}: results keep that table and no erasure reaches it, so it cannot list riders"
        )
    columns = _columns(flag, given, **quoting)
    if len(columns) < 2:
        raise InputError(f"{flag} needs a column of labels, and at least one more")
    names = sorted(columns, key=lambda name: name.lower() != column.lower())
    rows = list(dict.fromkeys(row for row in zip(*map(columns.__getitem__, names), strict=True) if row[0]))
    return Lookup.of(column, names[1:], [[row[at] for row in rows] for at in range(len(names))])


def read_names(given: Any) -> dict[int, str]:
    """From a table with the columns `component` and `name`, or a mapping. A component is like `c3` or 3."""
    if isinstance(given, Mapping) and all(isinstance(name, str) for name in given.values()):
        pairs = list(given.items())
    else:
        columns = {name.lower(): own for name, own in _columns("--names", given).items()}
        if not {"component", "name"} <= columns.keys():
            raise InputError(
                "--names takes a table with the header component,name and rows like c0,Commuters"
            )
        pairs = list(zip(columns["component"], columns["name"], strict=True))
    names: dict[int, str] = {}
    for component, name in pairs:
        if not (found := re.fullmatch(r"[cC]?([0-9]{1,3})", str(component))):
            raise InputError(f"--names: {component!r} is no component; they are called c0, c1 and so on")
        if not is_one_line(name):
            raise InputError(
                f"--names: the name of {component} must be one line of up to {LONGEST_NAME} characters"
            )
        if names.setdefault(int(found[1]), name) != name:
            raise InputError(f"--names: {component} has two names; keep one")
    return names


def _columns(flag: str, given: Any, **quoting: Any) -> dict[str, list[str]]:
    """As they are written. A missing cell is an empty one."""
    options = InputOptions.for_new_job({**quoting, "multiline": True})
    if isinstance(given, str | os.PathLike):
        try:
            file = open_table(objects.absolute(given), options)
            _require_few(flag, file.rows // 2)  # That of text is an estimate.
            chunks = [own for piece in range(file.pieces) for own in file.chunks(piece, list(file.types))]
        except OSError as error:
            raise InputError(f"{flag}: cannot read {given}: {error.strerror or error}") from None
        parts = {name: [chunk.columns[name] for chunk in chunks] for name in file.types}
    else:
        table = as_table(given)
        parts = {name: table[name].chunks for name in table.column_names}
    named = {name.strip(): own for name, own in parts.items() if not is_unnamed(name)}
    _require_few(flag, max((sum(map(len, own)) for own in named.values()), default=0))
    return {name: _texts(own) if own else [] for name, own in named.items()}


def _require_few(flag: str, rows: int) -> None:
    if rows > MOST_ROWS:
        raise InputError(f"{flag} takes a table of up to {MOST_ROWS:,} rows")


def _texts(parts: list[pa.Array]) -> list[str]:
    """A column that cannot be labels, as one of coordinates, stops no use of the others."""
    column = pa.concat_arrays([plain_text(decoded(part)) for part in parts])
    empty = empty_cells(column, (), nan_is_empty=True)
    filled = column if empty is None else column.filter(as_arrow(~empty))
    try:
        texts = iter(text_labels(filled, hexadecimal=holds_hashes(filled)).to_pylist())
    except (BadCell, pa.ArrowException):
        texts = map(str, filled.to_pylist())
    return ["" if empty is not None and empty[at] else next(texts) for at in range(len(column))]
