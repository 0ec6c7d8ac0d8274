"""What a label means, where tools are known to spell one thing in several ways.

Such labels are exported as they are written. The meanings serve only to notice that two files disagree.
"""

import re

import pyarrow as pa
import pyarrow.compute as pc
import xxhash

from elastic_cp.tensor.arrays import is_text
from elastic_cp.tensor.input import zones
from elastic_cp.tensor.input.columns.time_spellings import ORDERS, DateOrder, day_number
from elastic_cp.tensor.labelling.spellings import holds_byte

_HASH = r"[0-9a-f]{16,}|\{?[0-9a-f]{8}(?:-[0-9a-f]{4}){3}-[0-9a-f]{12}\}?"
_TIME = (
    r"(?P<day>[0-9]{1,4}[-/.][0-9]{1,2}[-/.][0-9]{2,4})?[T ]?"
    r"(?:(?P<hour>[0-9]{1,2}):(?P<rest>[0-9]{2}(?::[0-9]{2}(?:\.[0-9]+)?)?) ?(?P<half>[AP]M)?"
    r"(?P<zone>Z| ?UTC|[-+][0-9:]+)?)?"
)
_TIMES_READ = 256
_KEPT = 32


def meanings_of(cells: pa.Array, order: DateOrder | None) -> tuple[tuple[str, str], ...]:
    """Pairs of a meaning and its label. The least by hash are kept, so that two files keep the same."""
    if not len(cells) or not (is_text(cells.type) or pa.types.is_temporal(cells.type)):
        return ()
    first = zones.as_text(cells[:1])[0].as_py()
    if re.fullmatch(f"true|false|{_HASH}", first.lower()):
        keys = pc.ascii_lower(cells)
        for mark in (mark for mark in "-{}" if holds_byte(cells, mark.encode())):
            keys = pc.replace_substring(keys, mark, "")
        kept = pc.bottom_k_unstable(keys, _KEPT)
        pairs = dict.fromkeys(zip(keys.take(kept).to_pylist(), cells.take(kept).to_pylist(), strict=True))
        return tuple(pair for pair in pairs if re.fullmatch(f"true|false|{_HASH}", pair[1].lower()))
    labels = zones.as_text(pc.unique(cells)[:_TIMES_READ]).to_pylist() if _times(first, order) else []
    times = [(meaning, label) for label in labels for meaning in _times(label, order)]
    return tuple(sorted(times, key=lambda pair: xxhash.xxh3_64_intdigest(pair[0].encode()))[:_KEPT])


def _times(label: str, order: DateOrder | None) -> list[str]:
    """One for each order of day and month, since two labels are one time only under the same order."""
    if not (found := re.fullmatch(_TIME, label)) or not (found["day"] or found["hour"]):
        return []
    hour = int(found["hour"] or 0)
    hour = hour % 12 + 12 * (found["half"] == "PM") if found["half"] else hour
    rest, zone = (re.sub("[^-0-9]", "", found[name] or "").rstrip("0") for name in ("rest", "zone"))
    days = {
        each: day_number(found["day"], each) if found["day"] else 0 for each in ([order] if order else ORDERS)
    }
    return [f"{each} {day} {hour} {rest} {zone}" for each, day in days.items() if day is not None]
