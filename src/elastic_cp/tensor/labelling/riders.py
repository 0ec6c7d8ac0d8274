"""Which column holds an input's riders.

Rules:
- Places and times are no riders, and nor is what a lookup or a pair makes of other columns.
- Of the other columns it is the long one, whatever its name, unless another is called a card or a rider, or
  its own name says that it numbers trips, of which one rider has many.
"""

import re
from collections.abc import Iterable

from elastic_cp.tensor.labelling.shown import is_kept_though_long
from elastic_cp.tensor.labelling.subjects import is_among
from elastic_cp.tensor.labelling.users import SHOWN_BY_NAME
from elastic_cp.tensor.source import Mode, Schema

RIDERS = "card rider"
_EVENTS = "trip journey leg ride tap boarding transaction txn event record row sequence seq"
_PSEUDONYM = re.compile(r"[\W_]?(hash(ed)?|token|serial|digest|sha\d*|ref(erence)?)$", re.IGNORECASE)


def are_riders(column: str) -> bool:
    """Whether its name says so. In the names of unfitted columns, `cardID` has become one word."""
    names = column, column.removesuffix("id")
    return any(is_among(own, f"{RIDERS} passenger customer user uid person") for own in names)


def may_be_riders(column: str) -> bool:
    return not (is_kept_though_long(column, ()) or is_among(column, " ".join(SHOWN_BY_NAME)))


def riders_among(schema: Schema, long_mode: int) -> Mode | None:
    """None if it has only places and times."""
    modes: Iterable[Mode] = schema.modes[long_mode], *schema.modes
    modes = [own for own in modes if not (own.time_part or own.derived_from) and may_be_riders(own.source)]
    modes = [own for own in modes if not is_among(own.source, _EVENTS)] or modes
    return min(modes, key=lambda own: not are_riders(_PSEUDONYM.sub("", own.source)), default=None)
