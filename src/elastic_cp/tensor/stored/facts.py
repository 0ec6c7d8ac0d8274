"""Holds an add's files against a dataset's earlier ones, by the verdict that a fit of them all would get.

The dataset's columns are what its files said, merged. They stand in for those files, and have no labels.
"""

from msgspec.structs import replace

from elastic_cp.errors import InputError
from elastic_cp.tensor.input.columns.agreement import Found, merge_schemas
from elastic_cp.tensor.source import InputFile, InputOptions, Mode, Schema


def merged_with_stored(name: str, columns: Schema, found: Found, options: InputOptions) -> Schema:
    """The one schema of the new files."""
    with_rows = [pair for pair in found if pair[1].modes]
    for file, own in with_rows:
        if (own.value or "").lower() != (columns.value or "").lower():
            has = f"its values in {columns.value!r}" if columns.value else "no values, and counts rows"
            theirs = f"the column {own.value!r}" if own.value else "no such column"
            raise InputError(f"dataset {name} has {has}, but {file.path} has {theirs}")
    stand_in = InputFile(path=f"dataset {name}", size=0, mtime_ns=0, fingerprint="", pieces=0, rows=0)
    stored = _as_described(columns, with_rows[0][1]) if with_rows else columns
    schema = merge_schemas(
        [(stand_in, stored), *found], replace(options, day_starts=None)
    )  # That is settled.
    return replace(schema, is_one_table=all(own.is_one_table for _, own in found))


def with_precision(schema: Schema, *, by_minute: bool) -> Schema:
    modes = (replace(mode, by_minute=by_minute and bool(mode.time_part)) for mode in schema.modes)
    return replace(schema, modes=tuple(modes))


def _as_described(columns: Schema, new: Schema) -> Schema:
    """The stored facts, under the names and the parts of times by which a new file is described."""
    by_source = {mode.source.lower(): mode for mode in columns.modes}

    def stored(own: Mode) -> Mode:
        theirs = by_source.get(own.source.lower(), own)
        if not (own.time_part or theirs.time_part):
            return replace(theirs, name=own.name, column=own.column)
        return replace(own, date_order=theirs.date_order, by_minute=theirs.by_minute, evidence=None)

    return replace(new, modes=tuple(map(stored, new.modes)), key=columns.key, order=columns.order)
