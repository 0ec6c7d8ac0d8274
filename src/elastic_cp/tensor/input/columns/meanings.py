"""What a label means, where tools are known to spell one thing in several ways.

Such labels are exported as they are written. The meanings serve only to notice that two files disagree.
"""

import re

import pyarrow as pa
import pyarrow.compute as pc
import xxhash

from elastic_cp.tensor.arrays import is_text
from elastic_cp.tensor.input.columns.time_spellings import ORDERS, day_number
from elastic_cp.tensor.source import DateOrder

_HASH = r"[0-9a-f]{16,}|\{?[0-9a-f]{8}(?:-[0-9a-f]{4}){3}-[0-9a-f]{12}\}?"
_TIME = (
    r"(?P<day>[0-9]{1,4}[-/.][0-9]{1,2}[-/.][0-9]{2,4})?[T ]?"
    r"(?:(?P<hour>[0-9]{1,2}):(?P<rest>[0-9]{2}(?::[0-9]{2}(?:\.[0-9]+)?)?) ?(?P<half>[AP]M)?"
    r"(?P<zone>Z| ?UTC|[-+][0-9:]+)?)?"
)
_ROWS_LOOKED_AT = 20_000
_TIMES_READ = 512
_KEPT = 32


def meanings_of(cells: pa.Array, order: DateOrder | None) -> tuple[tuple[str, str], ...]:
    """Pairs of a meaning and its label. Those are kept whose hashes are least, as in every other file."""
    if not len(cells) or not (is_text(cells.type) or pa.types.is_temporal(cells.type)):
        return ()
    if not _meanings(cells[:1].cast(pa.string())[0].as_py(), order):
        return ()
    labels = pc.unique(cells[:_ROWS_LOOKED_AT]).cast(pa.string()).to_pylist()
    labels = labels if re.fullmatch(_HASH, labels[0].lower()) else labels[:_TIMES_READ]
    pairs = [(meaning, label) for label in labels for meaning in _meanings(label, order)]
    return tuple(sorted(pairs, key=lambda pair: xxhash.xxh3_64_intdigest(pair[0].encode()))[:_KEPT])


def _meanings(label: str, order: DateOrder | None) -> set[str]:
    if (lower := label.lower()) in ("true", "false") or re.fullmatch(_HASH, lower):
        return {lower.strip("{}").replace("-", "")}
    if not (found := re.fullmatch(_TIME, label)) or not (found["day"] or found["hour"]):
        return set()
    hour = int(found["hour"] or 0)
    hour = hour % 12 + 12 * (found["half"] == "PM") if found["half"] else hour
    rest = re.sub(r"\D", "", found["rest"] or "").rstrip("0")
    zone = re.sub(r"[^-1-9]", "", found["zone"] or "")
    days: set[int | None] = {0}
    if found["day"]:
        days = {day_number(found["day"], each) for each in ([order] if order else ORDERS)}
    return {f"{day} {hour} {rest} {zone}" for day in days if day is not None}
