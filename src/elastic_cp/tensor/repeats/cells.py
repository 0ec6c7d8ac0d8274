"""Hashes of the cells of a column that is not fitted, which survive a table's conversion to another format.

A time counts as its instant, a number as its whole part, since exports round fractions, and other text in its
loosest form. Nobody has said how to read such a column, so no cell is an error: what cannot be read counts as
written.
"""

import contextlib
from typing import Literal, NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from msgspec.structs import replace

from elastic_cp.model.block import Array
from elastic_cp.tensor.arrays import as_arrow, as_hex, as_numpy, decoded, is_bytes, text_array
from elastic_cp.tensor.input.columns import time_spellings, timestamps
from elastic_cp.tensor.input.columns.cells import BadCell
from elastic_cp.tensor.input.columns.time_spellings import DateOrder
from elastic_cp.tensor.labelling.forms import loosest
from elastic_cp.tensor.labelling.labels import Labels, row_hashes
from elastic_cp.tensor.labelling.spellings import among, is_bare
from elastic_cp.tensor.source import MISSING, InputOptions

Kind = Literal["dates", "times", "clocks", "plain", "guessed", "long", "rounded"] | DateOrder
"""What a column has: dates, those with times of day, or such times alone. And the order of its days and
months: they need none, show none, or show that one. Or long numbers, with all their digits or without."""

_UNREADABLE = (BadCell, UnicodeDecodeError, pa.ArrowInvalid, pa.ArrowNotImplementedError)
_DAY_NS = timestamps.DAY_S * 10**9
_LIKE_A_DATE = (
    r"^(\w+, )?(\d{1,4}[-/. ](\d\d?|[A-Za-z]{3,9})[-/. ]\d{1,4}|[A-Za-z]{3,9} \d\d?,? \d{4})($|[ T,])"
)
_ROUNDED = r"^(\d([.,]\d+)?[eE]\+?[1-3]\d|\d{15}0+|\d{16,}\.0)$"
_FEWEST_ROUNDED = 5
_WITH_EXPONENT = r"^-?\d(\.\d+[eE][-+]?|[eE][-+])\d\d?$"


class Hashed(NamedTuple):
    hashes: Array
    kinds: set[Kind]


def cell_hashes(cells: pa.Array, options: InputOptions) -> Hashed:
    """`options` are the job's, with the `date_order` for dates that show none."""
    cells, options = decoded(cells), replace(options, timezone=options.timezone or "UTC")
    hashes, kinds = np.repeat(row_hashes([text_array([""])]), len(cells)), set[Kind]()
    if pa.types.is_timestamp(cells.type) or pa.types.is_date(cells.type):
        is_left = as_numpy(cells.is_valid())
        timed = [is_left]
    else:
        cells = pc.coalesce(pc.ascii_trim_whitespace(as_text(cells)), text_array([""])[0])
        is_left = ~among(cells, (*MISSING, *options.markers))
        timed = [_matching(cells, pattern) for pattern in _time_patterns(options)]
    for is_time in timed:
        with contextlib.suppress(*_UNREADABLE):
            if (is_time := is_time & is_left).any():
                hashes[is_time], own = _of_times(cells.filter(as_arrow(is_time)), options)
                is_left, kinds = is_left & ~is_time, kinds | own
    if is_left.any():
        hashes[is_left] = row_hashes([_loose(words := as_text(cells.filter(as_arrow(is_left))))])
        if _matching(words[:100], time_spellings.TIME_OF_DAY.pattern).all():
            kinds.add("clocks")
        if len(some := words[:100]) >= _FEWEST_ROUNDED and _matching(some, _ROUNDED).all():
            kinds.add("rounded")
        elif _matching(some, r"^\d{12,}$").all():
            kinds.add("long")
    return Hashed(hashes, kinds)


def as_text(cells: pa.Array) -> pa.Array:
    try:
        if pa.types.is_duration(cells.type):
            texts = timestamps.clock_text(cells.drop_null())
            return pc.replace_with_mask(pa.nulls(len(cells), pa.string()), cells.is_valid(), texts)
        return as_hex(cells) if is_bytes(cells.type) else cells.cast(pa.string())
    except _UNREADABLE:
        return pa.nulls(len(cells), pa.string())


def _time_patterns(options: InputOptions) -> list[str]:
    if options.time_format in (None, *time_spellings.NUMBER_FORMATS):
        return [_LIKE_A_DATE]
    return [time_spellings.spelling_of(options.time_format).pattern, _LIKE_A_DATE]


def _of_times(cells: pa.Array, options: InputOptions) -> Hashed:
    if options.time_format and not timestamps.fits_format(cells, options):
        options = replace(options, time_format=None)
    shown = timestamps.shown_date_order(cells, [cells], options)
    instants = timestamps.instants(cells, shown or options.date_order, options)
    needs_order = not pa.types.is_temporal(cells.type) and _matching(cells[:1], r"^\d\d?[-/]\d\d?[-/]").any()
    kinds: set[Kind] = {"dates", shown or ("guessed" if needs_order else "plain")}
    if (instants % _DAY_NS).any() and timestamps.has_times_of_day(
        cells, shown or options.date_order, options
    ):
        kinds.add("times")
    return Hashed(Labels(instants).hashes(), kinds)


def _loose(words: pa.Array) -> pa.Array:
    with contextlib.suppress(*_UNREADABLE):
        if (found := pc.match_substring_regex(words, _WITH_EXPONENT)).true_count:
            numbers = as_numpy(words.filter(found).cast(pa.float64())).tolist()
            words = pc.replace_with_mask(words, found, text_array([str(int(own)) for own in numbers]))
        if not is_bare(words):
            words = pc.replace_substring_regex(words, r"^(-?\d+)(\.\d*|,\d\d?|,\d{4,})$", r"\1")
        return loosest(words)
    return words


def _matching(texts: pa.Array, pattern: str) -> Array:
    return as_numpy(pc.match_substring_regex(texts, pattern))
