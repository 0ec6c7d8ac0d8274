"""Where the default choice of modes and value is probably not what the user means, so that we ask instead.

A doubt never changes how a file is read. Naming the columns settles it. A job is asked only what the release
that accepted it would have asked.
"""

import re
from collections.abc import Iterator

import pyarrow as pa
import pyarrow.compute as pc

from elastic_cp.tensor.arrays import is_text, text_array
from elastic_cp.tensor.days.calendar import TIME_PARTS
from elastic_cp.tensor.input.columns import samples
from elastic_cp.tensor.input.columns.timestamps import holds_dates, holds_timestamps
from elastic_cp.tensor.input.formats.delimited import NAME_THE_COLUMNS, is_unnamed
from elastic_cp.tensor.input.formats.table import Table
from elastic_cp.tensor.source import MOST_MODES, InputOptions

Sample = dict[str, pa.Array]

_NUMBER = r"[-+]?[0-9.]+"
INDEX_NAME = re.compile(r"(?i)unnamed: \d+|index|level_\d+|__null_dask_index__|\.\.\.\d+|row_?(nr|number)")
_MOST_FARES = 50


def of_header(table: Table, sample: Sample, options: InputOptions) -> Iterator[str]:
    """A row of data that was taken for the header, or the reverse."""
    stored = {name: cells for name, cells in sample.items() if name in table.stored.untyped}
    if options.columns:
        for name, cells in stored.items():
            if not re.search("[0-9]", first := cells[0].as_py()) and first not in ("", *options.markers):
                below = samples.filled(cells[1:], options)
                if len(below) > 1 and (samples.all_match(below, _NUMBER) or _holds_times(below)):
                    yield f"the first row looks like a header, with {first!r} for {name!r}; omit --columns"
        return
    if options.modes and list(table.stored.types) == list(map(str, range(len(table.stored.types)))):
        return  # As pandas names columns.
    plainly = [name for name in stored if _is_number_or_time(name) and name != "0"]
    alike = [name for name, cells in stored.items() if _is_among(name, cells)]
    if options.modes:
        dated = any(_holds_times(text_array([name])) and _holds_times(stored[name]) for name in plainly)
        certain = dated or (len(stored) > 1 and len({*plainly, *alike}) == len(stored))
    else:
        certain = bool(plainly) or (len(alike) > 1 and 2 * len(alike) >= len(stored))
    if certain:
        yield f"the first row holds {(plainly or alike)[0]!r}, which looks like data; {NAME_THE_COLUMNS}"


def may_be_price(value: str, sample: Sample) -> bool:
    """On raw events, a column that happens to be named `value` may be a price. `sample` has all columns."""
    others = [cells for name, cells in sample.items() if name != value]
    return any(map(holds_clock_times, others)) or (_holds_prices(sample[value]) and samples.repeats(others))


def of_price(value: str, *, is_later: bool = False) -> str:
    """Input that is read as a result's was cannot be given a value."""
    advice = f"Say --count-rows to count each row as 1, or --value {value} to add that column up"
    if is_later:
        advice = "The result counted its rows: rename the column to `count` to add it up, or say --count-rows"
    return f"the rows look like single events, and {value!r} may be a price rather than a count. {advice}"


def of_modes(table: Table, sample: Sample, options: InputOptions) -> Iterator[str]:
    """`sample` has the columns that became modes by default."""
    if table.doubt:
        yield table.doubt
    for name, cells in sample.items():
        without = advice([other for other in sample if other != name and not is_unnamed(other)])
        cells = samples.filled(cells, options)
        if is_unnamed(name):
            yield f"a column has no name; name it, or leave it out with {without}"
        if INDEX_NAME.fullmatch(name):
            yield (
                f"column {name!r} looks like a stored index, or a level of one without a name of its own. "
                f"Leave it out with {without}; or name it in --modes to keep it"
            )
        if name in table.untyped and samples.holds_fractions(cells):
            yield (
                f"column {name!r} holds fractions, which are rarely labels. "
                "If it is the value, name it with --value; otherwise choose the modes with --modes"
            )
        if holds_clock_times(cells) and not (options.keeps_times and holds_timestamps(cells)):
            part = "hour-of-week" if holds_timestamps(cells) else "hour"
            taken = advice([f"{other}:{part}" if other == name else other for other in sample])
            yield (
                f"column {name!r} holds raw timestamps, which make a poor mode. Take a part of them "
                f"({', '.join(TIME_PARTS)}), as in {taken}; or name the column to keep it raw"
            )


def advice(columns: list[str]) -> str:
    """An option that can be run: the columns with a part of a time, and the first of the others."""
    kept = sorted(columns, key=lambda column: column.rpartition(":")[2] not in TIME_PARTS)[:MOST_MODES]
    return "--modes " + ",".join(column for column in columns if column in kept)


def _is_number_or_time(name: str) -> bool:
    return bool(re.fullmatch(_NUMBER, name)) or _holds_times(text_array([name]))


def _is_among(name: str, cells: pa.Array) -> bool:
    """Whether a column's name is one of its cells, or is an id of the same make."""
    if len(re.findall("[0-9]", name)) > 2 and samples.all_match(cells, _make_of(name)):
        return True
    return len(name) > 1 and name in cells[: samples.ROWS_COMPARED].unique().to_pylist()


def _make_of(name: str) -> str:
    return "".join("[0-9a-zA-Z]" if char.isalnum() else rf"\x{{{ord(char):x}}}" for char in name)


def _holds_times(texts: pa.Array) -> bool:
    return holds_clock_times(texts) or holds_dates(texts)


def holds_clock_times(cells: pa.Array) -> bool:
    """Timestamps, or times of day that are too fine to be the names of slots."""
    if holds_timestamps(cells):
        return True
    if pa.types.is_time(cells.type):
        cells = cells[:100].cast(pa.string())
    clock = is_text(cells.type) and samples.all_match(cells, r"[0-9]?[0-9]:[0-9]{2}(:[0-9.]+)?")
    return clock and not samples.all_match(cells, r"[0-9]+:[0-9][05](:[0.]+)?")


def _holds_prices(cells: pa.Array) -> bool:
    distinct = pc.unique(cells[: samples.ROWS_COMPARED]).cast(pa.string())
    return len(distinct) <= _MOST_FARES and not samples.all_match(distinct, r"[1-9][0-9]*(\.0+)?|true|false")
