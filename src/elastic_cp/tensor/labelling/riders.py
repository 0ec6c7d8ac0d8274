"""Which column holds an input's riders.

Rules:
- Places and times are no riders, and nor is what a lookup or a pair makes of other columns.
- Of the other columns it is the long one, whatever its name, unless another is called a card or a rider, or
  its own name says that it numbers trips, of which one rider has many.
- Beside trips it is the only other one, or the only one that is called an account. Otherwise nothing tells.
"""

import re

from elastic_cp.tensor.labelling.shown import is_kept_though_long
from elastic_cp.tensor.labelling.subjects import is_among
from elastic_cp.tensor.labelling.users import SHOWN_BY_NAME
from elastic_cp.tensor.source import Mode, Schema

RIDERS = "card rider"
_EVENTS = "trip journey leg ride tap boarding transaction txn event record row sequence seq"
_HOLDERS = "account wallet member holder subscriber client"
_PSEUDONYM = re.compile(r"[\W_]?(hash(ed)?|token|serial|digest|sha\d*|ref(erence)?)$", re.IGNORECASE)


def are_riders(column: str) -> bool:
    """Whether its name says so. In the names of unfitted columns, `cardID` has become one word."""
    names = column, column.removesuffix("id")
    return any(is_among(own, f"{RIDERS} passenger customer user uid person") for own in names)


def may_be_riders(column: str) -> bool:
    return not (is_kept_though_long(column, ()) or is_among(column, " ".join(SHOWN_BY_NAME)))


def riders_among(schema: Schema, long_mode: int) -> Mode | None:
    """None if it has only places and times."""
    return next(iter(_likeliest(schema, long_mode)), None)


def cannot_tell(schema: Schema, long_mode: int) -> bool:
    """Whether several columns are equally likely. Only the long one's size is known."""
    return is_among(schema.modes[long_mode].source, _EVENTS) and len(_likeliest(schema, long_mode)) > 1


def _likeliest(schema: Schema, long_mode: int) -> list[Mode]:
    modes = list(dict.fromkeys([schema.modes[long_mode], *schema.modes]))
    modes = [own for own in modes if not (own.time_part or own.derived_from) and may_be_riders(own.source)]
    modes = [own for own in modes if not is_among(own.source, _EVENTS)] or modes[:1]
    if named := [own for own in modes if are_riders(_PSEUDONYM.sub("", own.source))]:
        return named[:1]
    if schema.modes[long_mode] in modes:
        return [schema.modes[long_mode]]
    return [own for own in modes if is_among(own.source, _HOLDERS)] or modes
