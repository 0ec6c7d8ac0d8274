"""Hashes of the cells of a column that is not fitted, which survive a table's conversion to another format.

A time counts as its instant, a number as its whole part, since exports round fractions, and text in any case.
Nobody has said how to read such a column, so no cell is an error: what cannot be read counts as written.
"""

import contextlib
from typing import Literal

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from elastic_cp.model.block import Array
from elastic_cp.tensor.arrays import as_hex, as_numpy, decoded, is_bytes, text_array
from elastic_cp.tensor.input.columns import timestamps
from elastic_cp.tensor.input.columns.cells import BadCell
from elastic_cp.tensor.labelling.labels import Labels, row_hashes
from elastic_cp.tensor.source import InputOptions

_AS_WRITTEN = InputOptions.for_new_job({"timezone": "UTC"})
_UNREADABLE = (BadCell, UnicodeDecodeError, pa.ArrowInvalid, pa.ArrowNotImplementedError)
_DAY_NS = timestamps.DAY_S * 10**9


def cell_hashes(cells: pa.Array) -> tuple[Array, Literal["times", "dates", "other"]]:
    cells, blank = decoded(cells), text_array([""])
    if pa.types.is_integer(cells.type):
        return row_hashes([pc.coalesce(cells.cast(pa.string()), blank[0])]), "other"
    if not (is_time := pa.types.is_timestamp(cells.type) or pa.types.is_date(cells.type)):
        cells = pc.coalesce(_as_text(cells), blank[0])
    is_filled = cells.is_valid() if is_time else pc.not_equal(cells, blank[0])
    with contextlib.suppress(*_UNREADABLE):
        filled = cells.filter(is_filled)
        if len(filled) and (
            is_time or timestamps.holds_timestamps(filled) or timestamps.holds_dates(filled[:1])
        ):
            order = timestamps.shown_date_order(filled, [filled], _AS_WRITTEN) or "dmy"
            instants = timestamps.instants(filled, order, _AS_WRITTEN)
            hashes = np.repeat(row_hashes([blank]), len(cells))
            hashes[as_numpy(is_filled)] = Labels(instants).hashes()
            return hashes, "times" if (instants % _DAY_NS).any() else "dates"
    words = pc.ascii_lower(pc.coalesce(_as_text(cells), blank[0]) if is_time else cells)
    if (letters := Labels.from_arrow(words).text) is not None and ord(".") in letters:
        words = pc.replace_substring_regex(words, r"^(-?\d+)\.\d*$", r"\1")
    return row_hashes([words]), "other"


def _as_text(cells: pa.Array) -> pa.Array:
    try:
        return as_hex(cells) if is_bytes(cells.type) else pc.ascii_trim_whitespace(cells.cast(pa.string()))
    except _UNREADABLE:
        return pa.nulls(len(cells), pa.string())
