"""What a token that sees no private labels may ask about riders, and what it is told.

It gets results only as `strip` makes them, with no mode public but on the operator's word. It may choose
rows only by time and by public columns, and gets nothing of a fit that few riders are left in.
"""

import re
import warnings
from collections.abc import Collection, Mapping, Sequence
from typing import Any

import pyarrow as pa
from msgspec.structs import replace

from elastic_cp.client.anomalies.findings import Anomaly, CellsLeftOut
from elastic_cp.client.filters import Condition
from elastic_cp.client.groups import groupings
from elastic_cp.client.results.folder import ResultFolder
from elastic_cp.client.results.modes import time_of
from elastic_cp.client.results.privacy import are_riders, has_long_number
from elastic_cp.client.results.summary import Event, Summary, without_paths
from elastic_cp.client.status import Status
from elastic_cp.errors import Forbidden
from elastic_cp.gateway.rules import needs_labels
from elastic_cp.protocol.core.datasets import PREFIX
from elastic_cp.protocol.core.tokens import Token
from elastic_cp.tensor.days.calendar import TIMES, WEEKDAYS
from elastic_cp.tensor.input.lookups import Lookup, giving
from elastic_cp.tensor.labelling.shown import PUBLIC_TIMES, is_public_by_name, plain_name
from elastic_cp.tensor.labelling.users import HANDFUL, SHOWN_BY_NAME

LEAST_RIDERS = 5 * HANDFUL
_REFUSED = "its input was refused; its submitter and the operators can see why"
_HARMLESS = r"\d{4}-\d\d-\d\d|\d{8}-\d{6}-[0-9a-f]{6}|\d{1,3}(?:,\d{3})*(?:\.\d+)?|c\d{1,3}|15min"
"""A date, a job, a figure, a component, and a part of a time."""
_QUOTED = r"""(?<!\w)'(?:\\.|[^\\])*?'(?!\w)|(?<!\w)'.*?'(?!\w)|".*?\""""
"""An escaped quote ends a label only if no other does."""
_SUSPECT = re.compile(
    rf"""(?<![\w-])(?P<harmless>{_HARMLESS})(?![\w-])|{_QUOTED}|[^\s'"]*/\S*|[\w-]*\d[\w-]*""",
    re.DOTALL,
)


def masked(text: str, known: Collection[str] = ()) -> str:
    """Messages put labels in quotes. Those go, and so do paths and codes, unless they are `known`."""
    return _SUSPECT.sub(
        lambda own: own[0] if own["harmless"] or own[0].strip("'\"") in known else "...", text
    )


def _is_a_time(name: str, dated_by: str | None) -> bool:
    """The dates of another column may be birthdays."""
    column, _, part = name.strip().lower().rpartition(":")
    if not column:
        return plain_name(part) in PUBLIC_TIMES
    return part in PUBLIC_TIMES or (part in TIMES and column == (dated_by or "").lower())


def _is_open(token: Token, name: str, dated_by: str | None) -> bool:
    return _is_a_time(name, dated_by) or name.strip().lower() in token.public


def _is_a_place(token: Token, column: str) -> bool:
    return is_public_by_name(column.strip().lower(), token.public)


def check_derived(token: Token, modes: Sequence[str], lookups: Sequence[Lookup]) -> None:
    """A derived column must not pass for riders, who are counted, or for one whose every label is shown."""
    for mode in (own for own in modes if "+" in own and ":" not in own):
        if not all(_is_a_place(token, half) for half in mode.split("+")):
            raise needs_labels(f"the pair {mode[:100]}")
    for own in lookups:
        if not _is_a_place(token, own.column):
            raise needs_labels(f"--lookup by anything but {', '.join((*SHOWN_BY_NAME, *token.public))}")
        for name in own.gives:
            is_shown = _is_open(token, name, None) or any(
                each.lower() in WEEKDAYS for each in own.cells(name)[1]
            )
            if are_riders(name) or {*":+"} & {*name} or (is_shown and own.column.lower() not in token.public):
                raise needs_labels(f"--lookup with a column like {name[:100]}, of riders, hours or weekdays,")


def check_filters(
    token: Token, where: Sequence[Condition], lookups: Sequence[Lookup], dated_by: str | None
) -> None:
    for own in (each for each in where if not _is_open(token, each["name"], dated_by)):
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


def counts_riders(mode: str) -> bool:
    return are_riders(mode) and "+" not in mode


def riders_of(status: Status) -> list[int]:
    """By each of its modes of riders."""
    return [
        size
        for mode, size in zip(status.modes or (), status.shape or (), strict=False)
        if counts_riders(mode)
    ]


def why_withheld(status: Status) -> str | None:
    """Why even the figures of this job may tell of a few riders, if they may."""
    if status.shape is None or status.modes is None:
        return None
    if riders := riders_of(status):
        return f"it has fewer than {LEAST_RIDERS} riders" if min(riders) < LEAST_RIDERS else None
    if all(_column_of(own).rpartition(":")[2] in TIMES and ":" in own for own in status.filters):
        return None
    return "it has a filter, and no mode such as `card` by which to count the riders that are left"


def _column_of(filter: str) -> str:
    return re.split("!?=", filter)[0]


def shown_status(token: Token, status: Status) -> Status:
    is_own, reason = status.submitter == token.name, status.reason
    if status.bad_input and not is_own:
        reason = _REFUSED
    filters = tuple(
        own if _names_nobody(token, own) else re.sub("(?s)=.*", "=...", own) for own in status.filters
    )
    shown = replace(
        status,
        reason=reason and masked(reason, status.modes or ()),
        inputs=tuple(each if each.startswith(PREFIX) else "..." for each in status.inputs[:2]),
        filters=filters,
    )
    if why_withheld(status):
        return replace(shown, shape=None, nnz=None, repeats=None, dropped_rows=None, loss=None)
    return shown


def _names_nobody(token: Token, filter: str) -> bool:
    """A listing also has the labels that the job's own --public allows."""
    column = _column_of(filter)
    is_a_place = is_public_by_name(column, ()) and not any(map(has_long_number, filter.split(",")))
    return is_a_place or _is_open(token, column, None)


def shown_events(events: Sequence[Event]) -> list[Event]:
    return [replace(event, text=masked(without_paths(event.text))) for event in events]


def check_by(summary: Summary, by: Sequence[str]) -> None:
    """No finer than the sums of a stripped result, since a finer cell can show one trip."""
    modes = [summary.names.called(name) or name.strip().lower() for name in by]
    for mode in set(modes).intersection(summary.omitted_modes):
        raise needs_labels(f"--by {mode}")
    if len(set(modes) - {"weekday"}) > 1:
        raise needs_labels("--by with more than one mode and `weekday`")


def shown_anomalies(
    found: Sequence[Anomaly], result: ResultFolder, by: Sequence[str], lookup: Any
) -> list[Anomaly]:
    """`result` is stripped. A label that it lacks may be one rider's, however busy it has become."""
    known = {
        mode: {None, *result.labels(mode).to_pylist()}
        for mode in by
        if mode in result.modes and mode not in result.summary.public and not time_of(result, mode)
    }
    for name, own in groupings(result, by, lookup).items():
        known[name] = {None, *own.of(result.labels(own.mode), False)}
    shown = [own for own in found if all(own.labels[name] in labels for name, labels in known.items())]
    if len(shown) < len(found):
        warnings.warn("the anomalies of labels that the result lacks are withheld", CellsLeftOut, 1)
    return [own for own in shown if max(own.observed, own.expected) >= HANDFUL]


def shown_sizes(sizes: pa.Table, omitted: Collection[int]) -> pa.Table:
    """Of `assign`, by the numbers of the stripped result. The components that it lacks count as none."""
    rows = [own for own in sizes.to_pylist() if own["component"] and int(own["component"][1:]) not in omitted]
    rows = [own | {"component": f"c{number}"} for number, own in enumerate(rows)]
    rest = sum(sizes["riders"].to_pylist()) - sum(own["riders"] for own in rows)
    return pa.Table.from_pylist([*rows, *[{"riders": rest}] * bool(rest)], sizes.schema)


def words_in(value: Any) -> set[str]:
    """The texts of a request, which an error may repeat to its sender."""
    if isinstance(value, Mapping):
        return words_in([*value, *value.values()])
    if isinstance(value, list):
        return {word for each in value for word in words_in(each)}
    return {value, value.removeprefix(PREFIX)} if isinstance(value, str) else set()
