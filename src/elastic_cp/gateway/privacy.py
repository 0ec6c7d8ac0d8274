"""What a token that sees no private labels may ask about riders. `withholding.py` has what it is told.

It may choose rows only by time and by public columns, and no mode is public but on the operator's word.
"""

import re
from collections.abc import Mapping, Sequence
from typing import Any

from msgspec.structs import replace

from elastic_cp.client.filters import Condition
from elastic_cp.client.results.privacy import has_long_number
from elastic_cp.client.results.summary import Summary
from elastic_cp.errors import Forbidden
from elastic_cp.gateway.rules import needs_labels
from elastic_cp.protocol.core.datasets import PREFIX
from elastic_cp.protocol.core.tokens import Token
from elastic_cp.tensor.days.calendar import TIMES, WEEKDAYS
from elastic_cp.tensor.input.lookups import Lookup, giving
from elastic_cp.tensor.labelling.riders import are_riders
from elastic_cp.tensor.labelling.shown import PUBLIC_TIMES, is_public_by_name, plain_name
from elastic_cp.tensor.labelling.users import SHOWN_BY_NAME


def _is_a_time(name: str, dated_by: str | None) -> bool:
    """The dates of another column may be birthdays."""
    column, _, part = name.strip().lower().rpartition(":")
    if not column:
        return plain_name(part) in PUBLIC_TIMES
    return part in PUBLIC_TIMES or (part in TIMES and column == (dated_by or "").lower())


def is_open(token: Token, name: str, dated_by: str | None) -> bool:
    return _is_a_time(name, dated_by) or name.strip().lower() in token.public


def _is_a_place(token: Token, column: str) -> bool:
    return is_public_by_name(column.strip().lower(), token.public)


def check_derived(token: Token, modes: Sequence[str], lookups: Sequence[Lookup], used: Sequence[str]) -> None:
    """A derived column must not pass for riders, who are counted, or for one whose every label is shown.

    Filters could leave only its weekdays, so one is enough in a column that is `used`. Empty stands for all.
    """
    for mode in (own for own in modes if "+" in own and ":" not in own):
        if not all(_is_a_place(token, half) for half in mode.split("+")):
            raise needs_labels(f"the pair {mode[:100]}")
    for own in lookups:
        if not _is_a_place(token, own.column):
            raise needs_labels(f"--lookup by anything but {', '.join((*SHOWN_BY_NAME, *token.public))}")
        for name in own.gives:
            share = any if not used or name.lower() in _columns_in(used) else all
            has_weekdays = share(each.lower() in WEEKDAYS for each in own.cells(name)[1])
            is_shown = is_open(token, name, None) or has_weekdays
            if are_riders(name) or {*":+"} & {*name} or (is_shown and own.column.lower() not in token.public):
                raise needs_labels(f"--lookup with a column like {name[:100]}, of riders, hours or weekdays,")


def _columns_in(names: Sequence[str]) -> set[str]:
    return {own.strip().lower() for name in names for own in (name, *re.split("[:+]", name))}


def handed_on(earlier: Summary, modes: Sequence[str]) -> list[Lookup]:
    """Its lookups that give one of these modes, which it has not. Nobody has judged those columns yet."""
    new = _columns_in(modes) - _columns_in(earlier.modes)
    return [own for own in earlier.reading().lookup if new.intersection(map(str.lower, own.gives))]


def check_filters(
    token: Token, where: Sequence[Condition], lookups: Sequence[Lookup], dated_by: str | None
) -> None:
    for own in (each for each in where if not is_open(token, each["name"], dated_by)):
        if not (_is_a_place(token, own["name"]) or giving(own["name"], lookups)):
            raise needs_labels(f"--where on anything but times, {', '.join((*SHOWN_BY_NAME, *token.public))}")
        if any(map(has_long_number, own["labels"])):
            raise needs_labels("--where with a long number")


def check_times(token: Token, names: Sequence[str], dated_by: str | None) -> None:
    """Of modes and filters. Even the weekday of a birthday would give sums by birthday."""
    for column in (own.strip().lower().rpartition(":")[0] for own in names):
        if column and column not in ((dated_by or "").lower(), *token.public):
            raise needs_labels(f"a part of {column[:100]}, which is not the time that dates the dataset,")


def check_public(token: Token, named: Sequence[str], modes: Sequence[str] | None, is_own_input: bool) -> None:
    """`modes` have passed `check_times`. They are None for a fit, whose export decides what it shows."""
    asked = [own.strip().lower() for own in modes or ()]
    parts = {form for own in asked if ":" in own for form in (own, own.rpartition(":")[2])}
    parts -= {own for own in asked if ":" not in own}
    for name in (each.strip().lower() for each in named):
        is_a_part = name.rpartition(":")[2] in TIMES and (modes is None or name in parts)
        if not (name in token.public or is_a_part or (is_own_input and not are_riders(name))):
            raise Forbidden(
                f"--public {name} needs a token that was made with --private-labels, or with --public {name}"
            )


def with_allowed_public(token: Token, summary: Summary, dated_by: str | None, is_own_input: bool) -> Summary:
    """Whoever submitted the job may have been allowed more than this token is.

    `dated_by` is its dataset's column. A fit is dated by any column with dates, which may be birthdays.
    """

    def is_public(mode: str) -> bool:
        if mode.lower() in token.public:
            return True
        is_a_date = not summary.has_personal_times and _is_a_time(summary.names.asked_as(mode), dated_by)
        return mode in summary.public and (is_a_date or (is_own_input and not are_riders(mode)))

    return replace(summary, public=list(filter(is_public, summary.modes)))


def of_other_dates(token: Token, summary: Summary, dated_by: str | None) -> list[str]:
    """The modes made from other times than its dataset's. A fit's sums may go by their days."""
    allowed = (dated_by or "").lower(), *token.public
    timed = (mode for mode in summary.modes if summary.made_from(mode)[1] or mode == summary.dated_by)
    return [mode for mode in timed if dated_by and summary.made_from(mode)[0].lower() not in allowed]


def check_by(summary: Summary, by: Sequence[str]) -> None:
    """No finer than the sums of a stripped result, since a finer cell can show one trip."""
    modes = [summary.names.called(name) or name.strip().lower() for name in by]
    for mode in set(modes).intersection(summary.omitted_modes):
        raise needs_labels(f"--by {mode}")
    if len(set(modes) - {"weekday"}) > 1:
        raise needs_labels("--by with more than one mode and `weekday`")


def words_in(value: Any) -> set[str]:
    """The texts of a request, which an error may repeat to its sender."""
    if isinstance(value, Mapping):
        return words_in([*value, *value.values()])
    if isinstance(value, list):
        return {word for each in value for word in words_in(each)}
    if isinstance(value, int | float):  # As a message is masked, piece by piece.
        return set(str(value).split("."))
    return {value, value.removeprefix(PREFIX)} if isinstance(value, str) else set()
