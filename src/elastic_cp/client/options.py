"""The options of a fit, and the checks that need no cluster. Imports nothing heavy."""

import datetime
import math
import os
import re
from collections.abc import Iterable, Mapping, Sequence
from datetime import date, time
from typing import TYPE_CHECKING, Any, Literal, TypeAlias, TypedDict, TypeVar, cast

import msgspec

from elastic_cp.client.filters import Condition, conditions, time_of_day
from elastic_cp.client.lists import read_lists
from elastic_cp.client.wording import LONGEST_NAME, is_one_line
from elastic_cp.errors import InputError
from elastic_cp.model.problem import Method

if TYPE_CHECKING:
    from elastic_cp.tensor.source import InputOptions

MAX_RANK = 256
MOST_RANKS = 12
"""The job's record in the ledger lists the files of a version for each."""
Location: TypeAlias = str | os.PathLike[str]
Ranks: TypeAlias = int | Sequence[int]
Where: TypeAlias = str | Sequence[str] | Mapping[str, object] | None
T = TypeVar("T", bound=Location)


class Options(TypedDict, total=False):
    """The keyword arguments of `fit` and `submit`. They mean what the command line's options do."""

    loss: str
    modes: Sequence[str] | None
    value: str | None
    shape: Sequence[int] | None
    timezone: str | None
    date_order: Literal["dmy", "mdy", "ymd"] | None
    time_format: str | None
    count_rows: bool
    missing: Sequence[str] | None
    exact_labels: bool
    strip_zeros: bool
    as_text: Sequence[str] | None
    key: Sequence[str] | None
    order: str | None
    allow_overlap: bool
    multiline: bool
    trust_quotes: bool
    trust_lone_quotes: bool
    value_is: Literal["count", "amount"] | None
    thousands: Literal[",", ".", " ", "'"] | None
    columns: Sequence[str] | None
    first_index: Literal[0, 1] | None
    drop_incomplete: bool
    since: date | str | None
    until: date | str | None
    dated_by: str | None
    riders: str | None
    closed: Sequence[date | str] | None
    leave_out: Mapping[str, Location | Iterable[object]] | None
    where: Where
    lookup: Mapping[str, Any] | None
    """By column, a file or a table in any form that `fit` takes."""
    names: Any
    """Such a file or table, or a mapping like `{"c0": "Commuters"}`."""
    day_starts: time | str | None
    week_starts: str | None
    unknown: Any
    """A file, or a table in any form that `fit` takes."""
    absent: Literal["zero", "unknown"] | None
    public: Sequence[str] | None
    read_alike: bool
    method: Method
    grid: Sequence[int] | None
    partition: Literal["hash", "ranges"]
    period: int | None
    batch: int | None
    pull: float | None
    ridge: float
    fix: Sequence[str] | None
    owners: int | None
    seed: int
    time_limit: float | None
    name: str | None
    submitter: str | None
    priority: bool


_CHECKED_AS: dict[str, Any] = {
    **Options.__annotations__,
    **{"since": date | None, "until": date | None, "leave_out": dict[str, list[str]] | None},
    "closed": list[date] | None,
    "where": list[Condition] | None,
    "day_starts": str | None,
    "lookup": list[dict[str, Any]] | None,
    "names": dict[int, str] | None,
}
_DAYS = ("monday", "tuesday", "wednesday", "thursday", "friday", "saturday", "sunday")
_LISTS = ("as_text", "key", "public", "fix")
_RANGES = {
    "rank": (1, MAX_RANK),
    "period": (1, 2**31 - 1),
    "batch": (1, 2**31 - 1),
    "pull": (0, 1e6),
    "ridge": (0, 1e100),
    "owners": (1, 4096),
    "seed": (0, 2**63 - 1),
    "time_limit": (0, math.inf),
}


def checked_ranks(given: Ranks | None) -> list[int]:
    """Each once, in rising order."""
    if given is None:
        raise InputError("--rank is needed, unless --warm-start gives it")
    is_list = isinstance(given, Iterable) and not isinstance(given, str)
    ranks = {checked(rank, {})["rank"] for rank in cast(Iterable[int], given if is_list else [given])}
    if not 1 <= len(ranks) <= MOST_RANKS:
        raise InputError(f"--rank takes 1 to {MOST_RANKS} ranks, not {len(ranks)}")
    return sorted(ranks)


def checked(rank: int, options: Options) -> dict[str, Any]:
    """The rank and the options, as plain values of the right types and within their limits."""
    if unknown := options.keys() - Options.__annotations__.keys():
        raise InputError(f"unknown option {min(unknown)!r}; there are {', '.join(Options.__annotations__)}")
    values: dict[str, Any] = {}
    for name, value in sorted(
        {"rank": rank, **options, "unknown": None}.items(), key=lambda item: item[0] == "closed"
    ):
        flag = "--" + name.replace("_", "-")
        try:
            plain = read_lists(value) if name == "leave_out" and value else value
            plain = _day(flag, value) if name in ("since", "until") else plain
            if value is not None and name in ("where", "day_starts"):
                plain = conditions(value) if name == "where" else time_of_day(value)
            if value is not None and name == "closed":
                from elastic_cp.tensor.days.closed_dates import spelled_out  # It imports NumPy.

                days = spelled_out(_listed(value), values.get("since"), values.get("until"))
                plain = [_day(flag, day) for day in days]
            if value is not None and name in ("lookup", "names"):
                from elastic_cp.client import small_tables  # It imports Arrow.

                quoting = {
                    own: options.get(own) for own in ("trust_quotes", "trust_lone_quotes") if options.get(own)
                }
                is_lookup = name == "lookup"
                plain = (
                    small_tables.read_lookups(value, quoting) if is_lookup else small_tables.read_names(value)
                )
            plain = _week_start(value) if value is not None and name == "week_starts" else plain
            plain = _listed(value) if value is not None and name in _LISTS else plain
            plain = msgspec.to_builtins(plain, enc_hook=lambda array: array.tolist())
            values[name] = msgspec.convert(plain, _CHECKED_AS.get(name, int))
        except (msgspec.ValidationError, AttributeError, TypeError, KeyError) as error:
            raise InputError(f"{flag} cannot be {value!r}: {error}") from None
        if name in _RANGES and value is not None:
            least, most = _RANGES[name]
            if not least <= values[name] <= most:
                allowed = f"from {least:,} to {most:,}" if most < math.inf else f"at least {least:,}"
                raise InputError(f"{flag} must be {allowed}, not {value}")
    for name, least in (("grid", 1), ("shape", 0)):
        if not all(least <= number < 2**63 for number in values.get(name) or ()):
            raise InputError(f"--{name} needs numbers of {least} or more that fit in 63 bits")
    if (values.get("since") or date.min) > (values.get("until") or date.max):
        raise InputError("--since is after --until, so no date would be left")
    for name in ("name", "submitter"):
        if not is_one_line(values.get(name) or ""):
            raise InputError(f"--{name} takes one line of up to {LONGEST_NAME} characters")
    for pair in (own for own in values.get("modes") or () if "+" in own and ":" not in own):
        from elastic_cp.tensor.labelling.riders import are_riders  # It imports Arrow.

        if any(map(are_riders, pair.split("+"))):
            raise InputError(f"--modes {pair}: no erasure finds a rider within a pair, so give two modes")
    if values.get("count_rows") and values.get("value"):
        raise InputError("--count-rows counts each row as 1, so it cannot go with --value")
    if values.get("method") == "tied" and values.get("pull") is not None and not 0 < values["pull"] <= 1:
        raise InputError("--pull is a fraction of the way for --method tied: above 0, and at most 1")
    if options.get("unknown") is not None:
        from elastic_cp.client.unknown import read_unknown  # It imports Arrow.

        values["unknown"] = read_unknown(options["unknown"], values)
    return values


def settled(options: Options) -> Options:
    """Checked, and with each list read. A pipe or a generator would be empty for whoever read it next."""
    # That list is read later, while the nodes start.
    values = checked(1, options | {"unknown": None}) | {"unknown": options.get("unknown")}
    return cast(Options, {name: values[name] for name in options})


def with_list_read(options: Options, recorded: "InputOptions") -> Options:
    """By the spellings that were recorded, where the options state none."""
    if options.get("unknown") is None:
        return options
    from elastic_cp.client.unknown import SPELLING, read_unknown  # It imports Arrow.

    values = checked(1, cast(Options, {name: options.get(name) for name in SPELLING}))
    return options | Options(unknown=read_unknown(options["unknown"], values, recorded))


def _listed(given: Any) -> list[Any]:
    return list(given) if isinstance(given, Iterable) and not isinstance(given, str) else [given]


def checked_date(flag: str, given: object) -> date:
    try:
        return msgspec.convert(_day(flag, given), date)
    except msgspec.ValidationError:
        raise InputError(f"{flag} takes a date such as 2025-03-03, not {given!r}") from None


def _day(flag: str, given: object) -> object:
    """A midnight stands for its date, whether it is Python's, pandas' or numpy's."""
    if not (found := re.fullmatch(r"(\d{4}-\d\d-\d\d)(?:[ T]([\d:.]+)(?:Z|[+-][\d:]+)?)?", str(given))):
        return given if given is None else str(given)
    if re.search("[1-9]", found[2] or ""):
        raise InputError(f"{flag} takes a date without a time of day, such as {found[1]}, not {given}")
    return found[1]


def _week_start(given: object) -> str:
    """In one spelling, like `sunday` or `sunday=1`."""
    day, sign, number = (each.strip() for each in str(given).lower().partition("="))
    days = [name for name in _DAYS if day in (name, name[:3])]
    if not days or sign + number not in ("", "=0", "=1"):
        raise InputError(
            "--week-starts takes the day with which the numbers begin, such as monday or sunday, and perhaps "
            f"its number, as in sunday=0 or sunday=1; not {given!r}"
        )
    return days[0] + sign + number


def several(given: Iterable[T] | T) -> list[T]:
    """A name or a path that is given alone, and not in a list, is not taken letter by letter."""
    return list(cast(Iterable[T], [given] if isinstance(given, str | os.PathLike) else given))


def parse_age(age: datetime.timedelta | str) -> float:
    """The seconds of an age such as `7d`."""
    if isinstance(age, datetime.timedelta) and age.total_seconds() >= 0:
        return age.total_seconds()
    if isinstance(age, str) and (found := re.fullmatch(r"([0-9]+(?:\.[0-9]+)?)([smhdw])", age.strip())):
        return float(found[1]) * {"s": 1, "m": 60, "h": 3600, "d": 86400, "w": 7 * 86400}[found[2]]
    raise InputError(f"{str(age)!r} is no age; give a number and one of s, m, h, d and w, as in 7d")
