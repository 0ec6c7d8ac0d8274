"""One schema from what each file says, or an error that names two files that disagree."""

from collections.abc import Sequence
from itertools import islice

from elastic_cp.errors import InputError
from elastic_cp.tensor.input.columns.choice import REPEAT_SHARE
from elastic_cp.tensor.source import InputFile, Mode, Schema

_ROWS_TO_JUDGE = 100
_ROWS_TO_JUDGE_WITH_VALUES = 10_000


def merge_schemas(found: Sequence[tuple[InputFile, Schema]]) -> Schema:
    """One schema for all files, with the first file's order of modes.

    Nearly unique columns are refused here, since only all files together can tell a trip's number from a
    rider who travels once a day.
    """
    if not found:
        raise InputError("the input has no entries")
    first_file, first = found[0]
    for file, schema in found:
        if _columns(schema) != _columns(first):
            raise InputError(
                f"{first_file.path} and {file.path} have different columns: "
                f"{_describe(first)} against {_describe(schema)}"
            )
    modes = []
    for mode in first.modes:
        views = [(file, next(m for m in schema.modes if m.name == mode.name)) for file, schema in found]
        _refuse_nearly_unique(views, first)
        modes.append(_merge_mode(views))
    return Schema(modes=tuple(modes), value=first.value)


def _refuse_nearly_unique(views: list[tuple[InputFile, Mode]], schema: Schema) -> None:
    evidence = [mode.unrepeated for _, mode in views if mode.unrepeated is not None]
    enough = _ROWS_TO_JUDGE if schema.value is None else _ROWS_TO_JUDGE_WITH_VALUES
    if len(evidence) < len(views) or sum(found.rows for found in evidence) < enough:
        return
    # Labels that recur from file to file also recur among each file's smallest.
    witnesses = [label for found in evidence for label in found.smallest]
    if len(set(witnesses)) < (1 - REPEAT_SHARE) * len(witnesses):
        return
    file, mode = views[0]
    others = ",".join(other.source for other in schema.modes if other.name != mode.name)
    raise InputError(
        f"{file.path}: column {mode.source!r} is nearly unique by row, so it has no pattern to find. "
        f"Leave it out with --modes {others}; or name it in --modes to keep it, or in --value"
    )


def _columns(schema: Schema) -> tuple[set[tuple[str, str]], str | None]:
    return {(mode.name, mode.source) for mode in schema.modes}, schema.value


def _describe(schema: Schema) -> str:
    value = f"value {schema.value}" if schema.value else "no value"
    return f"({', '.join(mode.source for mode in schema.modes)}; {value})"


def _merge_mode(views: list[tuple[InputFile, Mode]]) -> Mode:
    def agreed(what: str, stated: list[tuple[InputFile, object]]) -> None:
        stated = [(file, fact) for file, fact in stated if fact is not None]
        for file, fact in islice(stated, 1, None):
            if fact != stated[0][1]:
                raise InputError(
                    f"{stated[0][0].path} and {file.path} disagree on the {what} of {modes[0].source!r}: "
                    f"{stated[0][1]} against {fact}"
                )

    modes = [mode for _, mode in views]
    families = {"auto": None, "string": "text", "date32": "dates", "bool": "booleans"}
    agreed("type", [(file, families.get(mode.label_type, "integers")) for file, mode in views])
    agreed("first index and size", [(file, mode.declared) for file, mode in views])
    agreed("order of day and month", [(file, mode.date_order) for file, mode in views])
    agreed("way to write labels", [(file, mode.number_style) for file, mode in views])
    declared = next((mode.declared for mode in modes if mode.declared), None)
    types = {mode.label_type for mode in modes}
    integers = declared or all(mode.kind == "integer" for mode in modes)
    if len(types) == 1:
        (label_type,) = types
    elif integers:
        label_type = "int64"
    else:
        label_type = "string" if "string" in types else "auto"
    return Mode(
        name=modes[0].name,
        kind="integer" if integers else "text",
        label_type=label_type,
        declared=declared,
        column=modes[0].column,
        time_part=modes[0].time_part if all(mode.time_part for mode in modes) else None,
        date_order=next((mode.date_order for mode in modes if mode.date_order), None),
    )
