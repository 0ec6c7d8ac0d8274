"""Whose options hold: a command's, a dataset's, or those that an earlier result hands on.

Rules:
- What decided the stored rows is fixed by the first add. A command that says otherwise is refused.
- Otherwise a command's word comes first, then the dataset's, and last a result's. `unknown/list_union.py`
  applies that to each outage.
- A result notes which options it only borrowed from its dataset. Another dataset may lack them.
- Labels and keys are spelled as in the first add.
- Consent holds for the command that gives it. Neither a later add nor a warm start has it.
- A job has only the filters that it must apply itself. Its result records all that it was given, and apart
  from them all of the dataset's. Those hold for later files, but for no dataset, since each has its own.
"""

from collections.abc import Collection, Sequence
from datetime import date

from msgspec.structs import asdict, replace

from elastic_cp.errors import InputError
from elastic_cp.tensor.days.calendar import PARTS_OF_A_DAY, TIME_PARTS, day_of
from elastic_cp.tensor.input.columns import date_column
from elastic_cp.tensor.input.unknown import list_union
from elastic_cp.tensor.input.unknown.mode_match import matched
from elastic_cp.tensor.source import BY_ADD, BY_NAME, INSTANT, Filter, InputOptions, Schema, header_digest
from elastic_cp.tensor.stored import filter_erasure
from elastic_cp.tensor.stored.schemas import usual_mode

CONSENT = ("allow_overlap",)
_LENIENT = ("multiline", "trust_quotes", "trust_lone_quotes", "drop_incomplete")
"""They only let through what would be refused, and hold from the first add that gives them."""
_SAID_WHEN_NEEDED = ("date_order", "time_format", "missing", "thousands")
"""They tell how files are written, and hold likewise."""
_OF_THE_ROWS = ("value", "shape", "timezone", "exact_labels", "strip_zeros", "as_text", "key", "first_index")
"""They decided what the stored rows are."""
_OF_THE_FILES = (*_SAID_WHEN_NEEDED, "columns", *_LENIENT, *CONSENT)
_EDITIONS = ("reader_edition", "dataset_edition")
_OF_ONE_JOB = ("leave_out", "lookup", "keeps_times", "unlisted")
_BORROWED = ("dated_by", "day_starts", "key", "order", "riders", "timezone")
_OF_THE_CELLS = (*_SAID_WHEN_NEEDED, "columns")
_GATHERED = ("closed", "unknown", "dated_by", "riders", "week_starts", "emptied", "unlisted")
HANDED_ON = (
    *_SAID_WHEN_NEEDED,
    *("timezone", "drop_incomplete", "exact_labels", "strip_zeros", "key", "order", "multiline"),
    *("trust_quotes", "trust_lone_quotes", "where", "lookup", "day_starts", "week_starts", "unknown"),
)
"""What a warm start takes from a result, unless its command says otherwise."""
HANDED_ON_WITH_THE_MODES = ("modes", "columns", "first_index", "shape", "dated_by", "riders")


def options_of_add(
    name: str, given: InputOptions, stored: InputOptions, columns: Schema | None
) -> InputOptions:
    """`columns` are None for the first add."""
    if given.since or given.until:
        raise InputError("an add takes all the rows of its files; --since and --until are for the fit")
    if given.lookup:
        raise InputError("an add stores the files' own columns; --lookup is for the fit")
    given = _with_times_as_filters(given, given.modes or stored.modes or ())
    given = replace(given, modes=given.modes and tuple(_by_column(given.modes).values()), keeps_times=True)
    if columns is None:
        return given
    stored = _with_times_as_filters(stored, stored.modes or ())
    if given.modes and _by_column(given.modes).keys() == _by_column(stored.modes or ()).keys():
        given = replace(given, modes=stored.modes)
    if given.key and _by_column(given.key).keys() == _by_column(stored.key or ()).keys():
        given = replace(given, key=stored.key)
    if list(map(_meaning, given.where)) == list(map(_meaning, stored.where)):
        given = replace(given, where=stored.where)
    sayable = {*_SAID_WHEN_NEEDED}
    if all(own.time_part != INSTANT for own in (*columns.key, *filter(None, [columns.order]))):
        sayable.add("timezone")  # A zone would move those.
    if columns.key and stored.order in (None, BY_NAME) and given.order in (BY_NAME, BY_ADD):
        stored = replace(stored, order=given.order)  # That moves no stored file.
    free = {"zone_rules", *CONSENT, *_LENIENT, *_GATHERED, *_EDITIONS, *(sayable - _stated(stored).keys())}
    in_effect = replace(stored, value=columns.value, count_rows=columns.value is None)
    _refuse_differences(name, given, in_effect, set(given.__struct_fields__) - free)
    own = {field: getattr(given, field) for field in (*CONSENT, "unknown")}
    set_aside = columns.unstored or None if stored.count_rows and not given.count_rows else None
    return replace(_completed(given, stored), set_aside=set_aside, **own)


def options_to_keep(options: InputOptions, stored: InputOptions, columns: Schema) -> InputOptions:
    """After an add. They name the modes, so that a column which later files bring along does not become one.

    Any add's consent is noted, since `verify` needs it for the same files.
    """
    if given := options.unknown:
        matched(columns, options)  # A list that no fit could use is refused before it is kept.
    options = replace(options, unknown=list_union.of_add(stored.unknown, given, columns, options))
    options = replace(options, zone_rules=None, set_aside=None)
    consent = {field: getattr(options, field) or getattr(stored, field) for field in CONSENT}
    return replace(options, modes=options.modes or tuple(mode.source for mode in columns.modes), **consent)


def adds_facts(options: InputOptions, stored: InputOptions) -> bool:
    """Whether they make a change even without a new file."""
    return any(getattr(options, field) != getattr(stored, field) for field in (*_GATHERED, "order"))


def options_of_job(
    name: str,
    given: InputOptions,
    stored: InputOptions,
    columns: Schema,
    before: date | None = None,
    salt: bytes = b"",
) -> InputOptions:
    """The dataset's days `before` that date are dropped."""
    given = _borrowing(given, stored, columns)
    in_effect = replace(stored, value=columns.value, order=stored.order or BY_NAME)
    _refuse_differences(name, given, in_effect, (*_OF_THE_ROWS, "order"))
    own = {field: getattr(given, field) for field in _OF_ONE_JOB}
    theirs = {field: getattr(stored, field) for field in (*_OF_THE_FILES, "emptied")}
    options, applied = replace(_completed(given, stored), **own, **theirs), _filters_of(stored, columns)
    first_day = day_of(before or date.min)
    unknown = list_union.of_job(name, stored.unknown, given.unknown, columns, options, first_day)
    said = [each for each in given.where if not each.is_of_dataset]
    lists = {each: Filter(name=each[0], keeps=False, listed=each[1]) for each in given.leave_out}

    def repeats(own: Filter) -> list[int]:
        rest = filter_erasure.without(InputOptions(where=(own,)), stored.unlisted, salt).where
        return [at for at, each in enumerate(applied) if not each.time_part and is_among(each, rest)]

    where = [each for each in said if not repeats(each)]
    repeated = (at for each in (*said, *lists.values()) for at in repeats(each))
    if unknown:  # Times that were left out weigh nothing.
        times = {"+".join(column.sources).lower() for column in columns.modes if column.time_part}
        where += (each for each in applied if each.time_part and _split(each.name)[0] in times)
    return replace(
        options,
        modes=given.modes or tuple(map(usual_mode, columns.modes)),
        value=None if options.sets_aside(columns.value or "") else columns.value,
        order=stored.order_column,  # Files have no adds, so the result's later input goes by name.
        found_date_order=False,
        where=tuple(where),
        leave_out=tuple(each for each in given.leave_out if not repeats(lists[each])),
        repeated_filters=tuple(sorted({*given.repeated_filters, *repeated})),
        unknown=unknown,
    )


def refuse_other_reading(name: str, given: InputOptions, stored: InputOptions, columns: Schema) -> None:
    """A fit cannot read the stored cells again. It may say what changes none, or how its own list is written.

    `late_options.py` holds a new marker or mark of thousands against the rows.
    An earlier release's job does not tell its own words from those of its warm start.
    """
    idle = {*given.borrowed, "missing"}
    if "riders" not in idle and given.riders not in (None, columns.riders):
        raise InputError(f"a dataset is told its --riders once, so give that to `dataset add {name}`")
    if columns.value is None or not stored.thousands:
        idle.add("thousands")
    orders = {mode.date_order for mode in (*columns.modes, *columns.key)}
    if orders <= {None, given.date_order}:
        idle.add("date_order")
    read = {_has_day_first(each) for each in orders if each} or {False}
    if not stored.time_format and read == {_has_day_first(given.time_format or "")}:
        idle.add("time_format")
    if given.columns and not stored.columns and _may_be_the_header(given.columns, columns):
        idle.add("columns")
    if given.unknown and not given.unknown.is_handed_on:
        idle.update(given.unknown.written_by)
    _refuse_differences(name, given, stored, {*_OF_THE_CELLS} - idle)


def _may_be_the_header(names: Sequence[str], columns: Schema) -> bool:
    if columns.headers:
        return header_digest(names) in columns.headers
    return {name.lower() for mode in columns.modes for name in mode.sources} <= {*map(str.lower, names)}


def _has_day_first(order_or_format: str) -> bool:
    return "m" in order_or_format.partition("d")[2]


def borrowed_from(earlier: InputOptions, kept: Collection[str]) -> tuple[str, ...]:
    """Of the options that a warm start has `kept`, those that were only about the earlier input."""
    own = _stated(earlier).keys() & {*_OF_THE_CELLS, "riders"}
    return tuple(sorted({*earlier.borrowed, *own}.intersection(kept)))


def on_the_results_days(given: InputOptions) -> InputOptions:
    """Rows that are held against a result's factors go by its days, whichever dataset they are from."""
    return replace(given, borrowed=tuple(field for field in given.borrowed if field != "day_starts"))


def _borrowing(given: InputOptions, stored: InputOptions, columns: Schema) -> InputOptions:
    """Without what another dataset said. Its days stay if this says nothing of them and can go by them."""
    column = date_column.column_called(columns, given.dated_by or "")
    fitted = {name.partition("+")[0] for name in _by_column(given.modes or ())}
    stays = (
        column and not stored.dated_by and (column == columns.dated_mode or column.source.lower() in fitted)
    )
    staying = {"dated_by": stays, "day_starts": not stored.day_starts}
    kept = set(filter(staying.get, given.borrowed))
    given = replace(given, **dict.fromkeys({*given.borrowed} - kept))
    taken = {field for field in _BORROWED if getattr(stored, field) and not getattr(given, field)}
    return replace(given, borrowed=tuple(sorted(kept | taken)))


def options_of_result(of_job: InputOptions, stored: InputOptions, columns: Schema) -> InputOptions:
    """With which the dataset's files would give the job's tensor."""
    applied = _filters_of(stored, columns)
    repeated = (
        replace(each, is_of_dataset=False) for at, each in enumerate(applied) if at in of_job.repeated_filters
    )
    others = (each for each in applied if each not in of_job.where)
    return replace(of_job, where=(*of_job.where, *repeated, *others), repeated_filters=(), emptied=())


def filters_of_warm_start(given: Sequence[Filter], earlier: Sequence[Filter]) -> tuple[Filter, ...]:
    """A command's replace those of the earlier fit. A dataset's hold unless it names the same column."""
    named = {each.name.lower() for each in given}
    return (
        *given,
        *(each for each in earlier if given and each.is_of_dataset and each.name.lower() not in named),
    )


def _filters_of(stored: InputOptions, columns: Schema) -> list[Filter]:
    """A list of `--leave-out` counts as one, since its column may be none of a fit's modes."""
    stored = _with_times_as_filters(stored, stored.modes or ())
    filters = list(stored.where)
    for name, listed in stored.leave_out:
        if column := columns.mode_called(name):
            name = "+".join(column.sources) + ":date" * bool(column.time_part)
        filters.append(Filter(name=name, keeps=False, listed=listed))

    def day_starts(own: Filter) -> str | None:
        column = columns.mode_called(_split(own.name)[0].partition("+")[0])
        is_unmoved = column and (column.whole_days or bool(stored.day_starts_s) > column.has_service_days)
        return (
            None if is_unmoved or own.time_part in (None, *PARTS_OF_A_DAY) else stored.day_starts or "00:00"
        )

    return [
        replace(own, is_inherited=True, is_of_dataset=True, day_starts=day_starts(own)) for own in filters
    ]


def is_among(own: Filter, others: Sequence[Filter]) -> bool:
    return _meaning(own) in map(_meaning, others)


def _meaning(own: Filter) -> object:
    return own.name.lower(), own.keeps, own.listed


def _with_times_as_filters(options: InputOptions, modes: Sequence[str]) -> InputOptions:
    """An add keeps the whole of each time, so it has no mode of hours for a list of `--leave-out`."""
    timed = [(*_split(mode), mode.strip()) for mode in reversed(modes) if _split(mode)[1]]
    by_name = {column.partition("+")[0]: mode for column, _, mode in timed}
    for column, part, mode in timed:
        by_name |= dict.fromkeys([part, f"{column.partition('+')[0]}-{part}"], mode)
    for column, part in map(_split, modes):
        if not part:
            by_name.pop(column, None)
    lists = tuple(each for each in options.leave_out if each[0].lower() not in by_name)
    filters = (
        Filter(name=by_name[name.lower()], keeps=False, listed=listed)
        for name, listed in options.leave_out
        if name.lower() in by_name
    )
    return replace(options, leave_out=lists, where=(*options.where, *filters))


def _split(mode: str) -> tuple[str, str]:
    """Its column in lower case, and its part of a time, if any."""
    name, _, part = mode.strip().rpartition(":")
    return (name.strip().lower(), part) if name and part in TIME_PARTS else (mode.strip().lower(), "")


def _by_column(modes: Sequence[str]) -> dict[str, str]:
    """One mode for each, since a time is stored whole."""
    return {_split(mode)[0]: mode for mode in modes}


def _completed(given: InputOptions, stored: InputOptions) -> InputOptions:
    closed = tuple(sorted({*(given.closed or ()), *(stored.closed or ())})) or None
    return replace(
        replace(stored, **_stated(given)),
        closed=closed,
        reader_edition=max(given.reader_edition, stored.spelling_edition),
        dataset_edition=stored.spelling_edition,
    )


def _stated(options: InputOptions) -> dict[str, object]:
    unstated = asdict(InputOptions.for_new_job({}))
    return {field: value for field, value in asdict(options).items() if value != unstated[field]}


def _refuse_differences(
    name: str, given: InputOptions, stored: InputOptions, fields: Collection[str]
) -> None:
    for field, value in _stated(given).items():
        if field in fields and str(value).lower() != str(theirs := getattr(stored, field)).lower():
            flag = f"--{field.replace('_', '-')}"
            is_plain = isinstance(theirs, tuple) and field not in ("leave_out", "where")
            shown = ",".join(map(str, theirs)) if is_plain else theirs if isinstance(theirs, str) else "..."
            raise InputError(
                f"dataset {name} was begun {f'with {flag} {shown}' if theirs else f'without {flag}'}, "
                f"which holds for all its rows; omit {flag}, or add the files to a new dataset"
            )
