"""A list of `--unknown`, with the modes by which a result places it in other rows than its own."""

from collections.abc import Sequence

import pyarrow as pa
from msgspec.structs import replace

from elastic_cp.client.results.folder import ResultFolder
from elastic_cp.tensor.input.unknown.mode_match import matched, modes_of_time, with_own_widening
from elastic_cp.tensor.margins import Margin
from elastic_cp.tensor.source import Filter, InputOptions, Mode, Schema

WEEK = "(the week's hours)"


def listed(
    result: ResultFolder, options: InputOptions, margin: Margin | None
) -> tuple[Schema | None, InputOptions]:
    """With a dataset's own outages. There is no schema without a list."""
    options = replace(options, unknown=(margin and margin.unknown) or options.unknown)
    has_list = options.unknown and options.unknown.packed
    return _schema(result, options, margin.columns if margin else ()) if has_list else None, options


def _schema(result: ResultFolder, options: InputOptions, columns: Sequence[str] = ()) -> Schema:
    """The result's modes. Ranges of time are to be folded into the hours of a week alone."""

    def described(name: str) -> Mode:
        column, part = result.summary.made_from(name)
        is_named = options.unknown and name.lower() in map(str.lower, options.unknown.columns)
        is_integer = is_named and pa.types.is_integer(result.labels(name).type)
        mode = Mode(name=name, kind="integer" if is_integer else "text", label_type="auto", column=column)
        return replace(mode, time_part=part, has_service_days=bool(part and options.day_starts_s))

    schema = result.summary.unknown_in or Schema(modes=tuple(map(described, result.modes)), value=None)
    schema = replace(schema, others=(*schema.others, *columns))
    schema = with_own_widening(schema, options)
    if not ((timed := modes_of_time(schema)) and (rows := matched(schema, options)).is_timed):
        names = [own.name for own in options.where[: len(schema.filters)]]
        return schema if names == [own.name for own in schema.filters] else replace(schema, filters=())
    idle, dated = set(timed) - rows.codes.keys(), schema.dated_mode or schema.modes[timed[0]]
    week = replace(dated, name=WEEK, column=dated.source, time_part="hour-of-week")
    others = (own for number, own in enumerate(schema.modes) if number not in idle)

    def filtered(own: Filter) -> Mode:
        """Only those of the dated column change how much time a cell has."""
        is_dated = own.name.rpartition(":")[0].partition("+")[0].lower() == dated.source.lower()
        if own.time_part and is_dated:
            return replace(week, name=own.name, time_part=own.time_part)
        return Mode(name=own.name, kind="text", label_type="auto", column=WEEK)

    filters = tuple(map(filtered, options.where))
    return replace(schema, modes=(*others, week), filters=filters, dated_by=WEEK)
