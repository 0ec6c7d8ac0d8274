"""Quantities and names as people read them."""

import datetime
import re
import unicodedata

LONGEST_NAME = 100


def duration(seconds: float) -> str:
    if seconds < 100:
        return f"{seconds:.1f} s"
    minutes, rest = divmod(round(seconds), 60)
    if minutes < 100:
        return f"{minutes} min {rest:02d} s"
    return f"{minutes // 60} h {minutes % 60:02d} min"


def size(count_bytes: float) -> str:
    for unit in ("B", "kB", "MB", "GB"):
        if count_bytes < 999.5:
            return f"{count_bytes:.3g} {unit}"
        count_bytes /= 1000
    return f"{count_bytes:,.1f} TB"


def in_natural_order(name: str) -> list[tuple[str, int]]:
    """A key that sorts `node-2` before `node-10`."""
    return [(text, int(digits or 0)) for text, digits in re.findall(r"(\D*)(\d*)", name)]


def moment(unix_s: float) -> str:
    return datetime.datetime.fromtimestamp(unix_s, datetime.UTC).strftime("%Y-%m-%d %H:%M:%S UTC")


def is_one_line(text: str) -> bool:
    """Of a name's length. Control characters would reach other people's terminals."""
    return len(text) <= LONGEST_NAME and all(unicodedata.category(own) not in ("Cc", "Cs") for own in text)
