"""The client's part in a refresh: its period, and which of its options are for the add and for the fit."""

import contextlib
from collections.abc import Iterator, Mapping
from datetime import date, timedelta
from typing import Any, cast

import msgspec

from elastic_cp.client.api.job import Job
from elastic_cp.client.api.result import Result
from elastic_cp.client.options import Location, Options, checked_date, settled
from elastic_cp.errors import ElasticError, InputError
from elastic_cp.tensor.input.lookups import Lookup, giving

MOST_WEEKS = 520
_OF_THE_FILES = (
    *("key", "order", "shape", "timezone", "date_order", "time_format", "missing", "thousands", "columns"),
    *("first_index", "strip_zeros", "as_text", "drop_incomplete", "multiline", "trust_quotes"),
    *("trust_lone_quotes", "exact_labels"),
)
"""They tell how rows are read. The fit has them from the dataset."""
_ONLY_OF_THE_ADD = (*_OF_THE_FILES, "allow_overlap", "closed", "unknown", "riders")
_OF_BOTH = ("exact_labels", "dated_by", "week_starts", "timezone")
_OF_THE_CALENDAR = ("dated_by", "day_starts", "week_starts")
_OF_A_FIRST_ADD = ("modes", "value", "count_rows", "value_is", "day_starts")
"""They choose what is stored, and by which days. Later they are only for the fit."""


def period(weeks: int, until: date | str | None, today: date | None = None) -> tuple[date, date]:
    """The first and the last day. By default they end on the last Sunday before today."""
    if isinstance(weeks, bool) or weeks not in range(1, MOST_WEEKS + 1):
        raise InputError(f"--weeks takes a whole number from 1 to {MOST_WEEKS}, not {weeks!r}")
    today = today or date.today()
    last = today - timedelta(today.isoweekday()) if until is None else checked_date("--until", until)
    if last.toordinal() < 7 * weeks:
        raise InputError(f"--until {last} leaves no room for {weeks} weeks")
    return last - timedelta(7 * int(weeks) - 1), last


def checked_options(options: Mapping[str, Any], since: date, until: date) -> Options:
    if "since" in options:
        raise InputError("a refresh takes no --since: its period is the --weeks that end on --until")
    return settled(cast(Options, {**options, "since": since, "until": until}))


def is_repeated(out: Location, dataset: str, since: date, until: date) -> bool:
    """Whether `out` has a result of the same dataset and period, which a refresh replaces unasked."""
    try:
        summary = Result(out).summary
    except (ElasticError, OSError):
        return False
    said = (
        summary.dataset and summary.dataset.name,
        *(str(summary.options.get(own)) for own in ("since", "until")),
    )
    return said == (dataset, str(since), str(until))


def divided(options: Options, earlier: Result | None, *, is_first: bool) -> tuple[Options, Options]:
    """Those of the add, and those of the fit. A filter is the fit's, so that the dataset keeps every row."""
    given: dict[str, Any] = {name: value for name, value in options.items() if value is not None}
    names = (*_ONLY_OF_THE_ADD, *_OF_BOTH, *_OF_A_FIRST_ADD * is_first)
    of_add = {name: given[name] for name in names if name in given}
    if is_first and earlier:  # The dataset's files are read as that result's were.
        reading, has_value = earlier.summary.reading(), given.keys() & {"value", "count_rows"}
        known = (*_OF_THE_FILES, *_OF_THE_CALENDAR, "modes", *(() if has_value else ("value", "count_rows")))
        of_add = {name: own for name in known if (own := getattr(reading, name))} | of_add
    if is_first and of_add.get("modes"):
        lookups = msgspec.convert(given.get("lookup", ()), list[Lookup])
        lookups = lookups or list(earlier.summary.reading().lookup if earlier else ())
        others = [*(own["name"] for own in given.get("where") or []), *filter(None, [of_add.get("dated_by")])]
        of_add["modes"] = _stored_columns(of_add["modes"], others, lookups)
    of_fit = {
        name: value for name, value in given.items() if name in _OF_BOTH or name not in _ONLY_OF_THE_ADD
    }
    return cast(Options, of_add), cast(Options, of_fit)


def _stored_columns(modes: list[str], others: list[str], lookups: list[Lookup]) -> list[str]:
    def sources(name: str) -> list[str]:
        return (
            [lookup.column]
            if (lookup := giving(name, lookups))
            else [name]
            if ":" in name
            else name.split("+")
        )

    def columns(mode: str) -> set[str]:
        return set(mode.strip().lower().partition(":")[0].split("+"))

    stored = list(dict.fromkeys(source for mode in modes for source in sources(mode)))
    for name in (source for own in others for source in sources(own)):
        stored += [name] * (not any(columns(name) & columns(mode) for mode in stored))
    return stored


@contextlib.contextmanager
def telling_what_is_kept(job: Job) -> Iterator[None]:
    try:
        yield
    except (ElasticError, OSError) as error:
        if not job.has_succeeded:
            raise
        kind = type(error) if isinstance(error, ElasticError) else ElasticError
        raise kind(f"{error}. The files are added, and the finished fit is kept as job {job.id}") from None
