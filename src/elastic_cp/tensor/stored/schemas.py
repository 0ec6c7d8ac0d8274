"""A dataset's columns: what later adds must keep to, and what a job may ask of them."""

from collections.abc import Iterator, Sequence

import numpy as np
import pyarrow as pa
from msgspec.structs import replace

from elastic_cp.errors import InputError
from elastic_cp.tensor.arrays import as_arrow, text_array
from elastic_cp.tensor.days.calendar import CLOCK_PARTS, PARTS_OF_A_DAY, date_of
from elastic_cp.tensor.input.columns import date_column
from elastic_cp.tensor.input.columns.agreement import Found, merge_schemas
from elastic_cp.tensor.input.columns.choice import choose_schema
from elastic_cp.tensor.input.columns.derived import with_derived
from elastic_cp.tensor.input.columns.timestamps import DAY_S
from elastic_cp.tensor.input.formats.table import Chunk, Table
from elastic_cp.tensor.input.lookups import Lookup
from elastic_cp.tensor.input.unknown.declared import Unknown
from elastic_cp.tensor.labelling.riders import are_riders
from elastic_cp.tensor.source import InputFile, InputOptions, Mode, Schema, latest_headers

_ASKED = ("modes", "leave_out", "where", "lookup", "keeps_times", "reader_edition")
_SOME_TIME_S, _SOME_LABEL = 1_700_000_001, "label"


def refuse_dates_among_times(found: Found, columns: Schema | None) -> None:
    """They would be stored as midnights, and a fit by hours could not tell."""
    described = [columns] if columns else [schema for _, schema in found]
    timed = {
        own.source.lower()
        for schema in described
        for own in schema.modes
        if own.time_part and not own.whole_days
    }
    for file, schema in found:
        for mode in (own for own in schema.modes if own.whole_days and own.source.lower() in timed):
            raise InputError(
                f"{file.path}: column {mode.source!r} has only dates, and other files have times in it; "
                f"write every cell with a time, or begin a dataset with {mode.source}:date in --modes, "
                "in which a date counts as its midnight"
            )


def refuse_unused_format(found: Schema, options: InputOptions) -> None:
    """Of a first add. Numbers do not show that they are times, and labels could not become times later."""
    if options.time_format and not any(mode.time_part for mode in (*found.modes, *found.key, *found.filters)):
        raise InputError(
            f"--time-format {options.time_format}: say which column has the times, as COLUMN:hour-of-week "
            "or COLUMN:date in --modes. The dataset keeps the whole of each time"
        )


def as_stored(schema: Schema, earlier: Schema | None = None, listed: Unknown | None = None) -> Schema:
    """Each mode is named for its column.

    Before this add, the dataset had the `earlier` columns and the `listed` outages, whose remarks stay so.
    """

    def column(mode: Mode) -> Mode:
        if mode.time_part and not mode.undated:
            mode = replace(mode, time_part="date", kind="text", label_type="date32", declared=None)
        return replace(mode, name=mode.source, column=None)

    new = {*schema.others, *(mode.source.lower() for mode in schema.key)}
    new -= {
        *(mode.source.lower() for mode in schema.modes),
        *map(str.lower, listed.columns if listed else ()),
    }
    unstored = tuple(sorted({*new, *(earlier.unstored if earlier else ())}))
    return Schema(
        modes=tuple(map(column, schema.modes)),
        value=schema.value,
        key=schema.key,
        order=schema.order,
        unstored=unstored,
        riders=earlier.riders if earlier else None,
        headers=() if earlier and earlier.modes and not earlier.headers else latest_headers(earlier, schema),
    )


def for_adding(found: Schema, columns: Schema, long_mode: int) -> Schema:
    """How to read new files, so that their labels can be held against the stored ones.

    A short column of integers may become one of text. The long column and the key cannot, since their
    hashes have placed the stored rows.
    """

    def read_as(stored: Mode, own: Mode, is_short: bool = False) -> Mode:
        if bool(own.time_part) != bool(stored.time_part):
            return replace(stored, whole_days=False)
        if own.time_part:
            days = stored.has_service_days
            own = replace(own, date_order=own.date_order or stored.date_order, has_service_days=days)
        else:
            own = _beside_stored_labels(own, stored, is_short)
        own = replace(own, pads_hours=stored.pads_hours, unpads_hours=stored.unpads_hours)
        apart = own.keeps_zeros_apart or stored.keeps_zeros_apart
        return replace(own, column=stored.source, undated=stored.undated, keeps_zeros_apart=apart)

    by_source = {mode.source.lower(): mode for mode in found.modes}
    modes = tuple(
        read_as(stored, by_source[stored.source.lower()], at != long_mode)
        for at, stored in enumerate(columns.modes)
    )
    return replace(found, modes=modes, key=tuple(map(read_as, columns.key, found.key)), value=columns.value)


def _beside_stored_labels(own: Mode, stored: Mode, is_short: bool) -> Mode:
    """With a type that holds the labels of both."""
    if own.as_hex > stored.as_hex or own.label_type == "bool" != stored.label_type:
        raise InputError(
            f"the new files have {'bytes' if own.as_hex else 'booleans'} in column {stored.source!r}, and "
            "the dataset has not; write that column as in its first files, or begin a new dataset"
        )
    is_fixed = not is_short or stored.declared or stored.label_type == "bool"
    kind = stored.kind if is_fixed or own.kind == "integer" else "text"
    types = {stored.label_type, own.label_type}
    wider = "int64" if kind == "integer" else "string" if "string" in types else "auto"
    label_type = stored.label_type if len(types) == 1 or "bool" in types else wider
    return replace(own, name=stored.name, kind=kind, as_hex=stored.as_hex, label_type=label_type)


def for_job(name: str, columns: Schema, options: InputOptions) -> Schema:
    """The modes are chosen as for a file with these columns."""
    sample = _Sample(f"dataset:{name}", columns)
    asked = InputOptions(
        **{field: getattr(options, field) for field in _ASKED},
        count_rows=True,
    )
    found = choose_schema(with_derived(sample, _without_rows(asked)), asked)
    assert found is not None
    file = InputFile(path=sample.path, size=0, mtime_ns=0, fingerprint="", pieces=1, rows=1)
    found = merge_schemas([(file, found)], asked)

    def of_the_dataset(mode: Mode) -> Mode:
        if mode.derived_from:
            return replace(mode, evidence=None)
        stored = columns.mode_called(mode.source)
        if stored is None or _reading(stored) != _reading(mode):
            have, asked = ",".join(map(usual_mode, columns.modes)), "+".join(mode.sources)
            raise InputError(f"{sample.path}: {asked!r} cannot be read so; its modes are like --modes {have}")
        if stored.whole_days and mode.time_part in CLOCK_PARTS:
            raise InputError(f"{sample.path}: column {stored.source!r} has only dates, and no times of day")
        if stored.undated and mode.time_part not in PARTS_OF_A_DAY:
            raise InputError(f"{sample.path}: column {stored.source!r} has only times of day, and no dates")
        if not mode.time_part:
            return replace(stored, name=mode.name, column=mode.column)
        has_service_days = bool(options.day_starts_s) and not (stored.whole_days or stored.undated)
        return replace(mode, clock_column=None, has_service_days=has_service_days)

    if (options.since or options.until) and not columns.dated_mode:
        raise InputError(f"{sample.path}: --since and --until need a column of dates or timestamps")
    modes, filters = (tuple(map(of_the_dataset, own)) for own in (found.modes, found.filters))
    for pair in (
        own for own in filters if len(own.derived_from) > 1 and any(map(are_riders, own.derived_from))
    ):
        raise InputError(
            f"--where {pair.source}: no erasure finds a rider within a pair, so give two filters"
        )
    others = {*columns.unstored, *(mode.source.lower() for mode in columns.modes)}
    others -= {mode.source.lower() for mode in modes}
    schema = Schema(modes=modes, filters=filters, value=options.value, others=tuple(sorted(others)))
    return date_column.of_job(schema, columns, options)


def _without_rows(options: InputOptions) -> InputOptions:
    """With lookups that know the sample's label and date."""
    known = [_SOME_LABEL, str(date_of(_SOME_TIME_S // DAY_S))]
    cells = ([known] * (1 + len(own.gives)) for own in options.lookup)
    return replace(
        options, lookup=tuple(Lookup.of(own.column, own.gives, next(cells)) for own in options.lookup)
    )


class _Sample(Table):
    """One row that could be the dataset's."""

    def __init__(self, path: str, columns: Schema) -> None:
        super().__init__(path)
        time = as_arrow(np.array([_SOME_TIME_S])).view(pa.timestamp("s"))
        self._cells = {
            mode.clock_column: time.cast(pa.time32("s")) for mode in columns.modes if mode.clock_column
        }
        for mode in columns.modes:
            kind = pa.date32() if mode.whole_days else pa.time32("s") if mode.undated else time.type
            self._cells[mode.source] = time.cast(kind) if mode.time_part else text_array([_SOME_LABEL])
        self.types, self.rows, self.pieces = {name: own.type for name, own in self._cells.items()}, 1, 1

    def chunks(self, piece: int, names: Sequence[str], *, small: bool = False) -> Iterator[Chunk]:
        yield Chunk({name: self._cells[name] for name in names}, lambda _: "its columns")


def _reading(mode: Mode) -> tuple[bool, str]:
    """A clock may move a row to another date, so dates are not read with it and without it."""
    return bool(mode.time_part), (mode.clock_column or "").lower()


def usual_mode(column: Mode) -> str:
    part = "hour" if column.undated else "date" if column.whole_days else "hour-of-week"
    return f"{'+'.join(column.sources)}:{part}" if column.time_part else column.source
