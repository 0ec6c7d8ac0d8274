"""What kind of thing a mode's labels are, and how people read them."""

from typing import Any, Literal

import pyarrow as pa
import pyarrow.compute as pc

from elastic_cp.client.results import privacy
from elastic_cp.client.results.folder import ResultFolder

DAYS = ("Mon", "Tue", "Wed", "Thu", "Fri", "Sat", "Sun")
DAY_NAMES = ("Monday", "Tuesday", "Wednesday", "Thursday", "Friday", "Saturday", "Sunday")
HOURS_A_DAY = 24
HOURS_A_WEEK = len(DAYS) * HOURS_A_DAY
MOST_IN_A_MIX = 10
MOST_IN_A_SERIES = 750

Kind = Literal["week", "series", "mix", "top"]


def kind_of(result: ResultFolder, mode: str) -> Kind:
    size = result.shape[result.mode_index(mode)]
    if size > MOST_IN_A_SERIES:
        return "top"
    labels = result.labels(mode)
    name = mode.lower()
    if pa.types.is_integer(labels.type):
        least, most = pc.min(labels).as_py(), pc.max(labels).as_py()
        if "hour" in name and least >= 0 and most < HOURS_A_WEEK:
            return "week" if "week" in name or most > HOURS_A_DAY else "series"
        if name == "weekday" and least >= 0 and most < len(DAYS):
            return "series"
    if name == "date" or pa.types.is_temporal(labels.type):
        return "series"
    return "mix" if size <= MOST_IN_A_MIX and result.nonnegative else "top"


def label_text(label: Any, mode: str, kind: Kind) -> str:
    if kind == "week" and isinstance(label, int) and 0 <= label < HOURS_A_WEEK:
        day, hour = divmod(label, HOURS_A_DAY)
        return f"{DAYS[day]} {hour:02d}:00"
    if kind == "series" and isinstance(label, int):
        return DAYS[label % len(DAYS)] if mode.lower() == "weekday" else f"{label:02d}:00"
    return str(label)


def named(label: str, mode: str) -> str:
    """A bare number says nothing, so it gets its mode's name."""
    return f"{mode} {label}" if label.isdigit() else label


def plural(mode: str) -> str:
    """`cards` for `card_id`, and `labels of mode1` for a name that is no noun."""
    noun = privacy.subject(mode)
    if noun in ("", "mode") or not noun.isascii():
        return f"labels of {mode}"
    return noun if noun.endswith("s") else f"{noun}s"


def unit(result: ResultFolder) -> str | None:
    """What the weights count. Only under the Poisson loss do they add up to the input's total."""
    if result.summary.loss_name != "poisson":
        return None
    is_transit = any(privacy.is_among(mode, "station stop fare") for mode in result.modes)
    return "taps" if is_transit and result.summary.value in (None, "count", "value", "taps") else "counts"
