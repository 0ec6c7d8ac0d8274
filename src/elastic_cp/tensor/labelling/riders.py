"""Which column holds an input's riders. See journal/riders-are-counted-at-the-load.md.

Rules:
- It is the one that `--riders` names, or else one that is called so, as `card_id` is.
- Otherwise it is the long column, if its labels recur. Those of trips do not, and one rider makes many.
- A `uid` may be a trip's, so its name tells only where no other column could be theirs.
- Places and times are no riders, and nor is what a lookup or a pair makes of other columns.
"""

import re

from msgspec.structs import replace

from elastic_cp.errors import InputError
from elastic_cp.tensor.labelling.shown import is_kept_though_long
from elastic_cp.tensor.labelling.subjects import is_among, subject
from elastic_cp.tensor.labelling.users import SHOWN_BY_NAME
from elastic_cp.tensor.source import Mode, Schema

RIDERS = "card rider"
ROWS_A_RIDER = 4
"""On average, of labels that recur. A trip has a row or two for each leg."""
_PEOPLE = f"{RIDERS} passenger customer user person"
_NAMES = f"{_PEOPLE} uid"
_ID = re.compile(r"[\W_]?(hash(ed)?|token|serial|digest|sha\d*|ref(erence)?)$", re.IGNORECASE)


def are_riders(column: str) -> bool:
    """Whether its name says that it may be theirs."""
    return any(is_among(own, _NAMES) for own in (column, column.removesuffix("id")))


def names_a_rider(column: str, names: str = _NAMES) -> bool:
    """A plural may as well count them. In the names of unfitted columns, `cardID` has become one word."""
    return any(
        subject(own) in names.split() for own in (_ID.sub("", column), re.sub("(?i)u?id$", "", column))
    )


def may_be_riders(column: str) -> bool:
    return not (is_kept_though_long(column, ()) or is_among(column, " ".join(SHOWN_BY_NAME)))


def candidates(schema: Schema) -> list[Mode]:
    return [
        own for own in schema.modes if not (own.time_part or own.derived_from) and may_be_riders(own.source)
    ]


def riders_among(schema: Schema, long_mode: int, *, recur: bool = False) -> Mode | None:
    """None if there are none, or nothing tells. `recur` is whether the long column's labels are known to."""
    modes, long = candidates(schema), schema.modes[long_mode]
    if schema.riders:
        return next((own for own in modes if own.source.lower() == schema.riders.lower()), None)
    if named := [own for own in (long, *modes) if own in modes and names_a_rider(own.source, _PEOPLE)]:
        return min(named, key=lambda own: not names_a_rider(own.source, RIDERS))
    if long not in modes and len(modes) != 1:
        return None
    likely = long if long in modes else modes[0]
    read = (own.source for own in (*modes, *schema.filters) if not own.time_part)
    rivals = [
        own for own in (*schema.unstored, *schema.others, *read) if own.lower() != likely.source.lower()
    ]
    if any(map(names_a_rider, rivals)):
        return None
    is_sole_id = names_a_rider(likely.source) and not any(map(may_be_riders, rivals))
    return likely if recur or likely != long or is_sole_id else None


def as_said(schema: Schema, column: str | None) -> Schema:
    if column and column.lower() not in (known := [own.source.lower() for own in candidates(schema)]):
        others = f"; name one of {', '.join(known)}" * bool(known)
        raise InputError(f"--riders {column}: that must be among --modes, and no place or time{others}")
    return replace(schema, riders=column) if column else schema
