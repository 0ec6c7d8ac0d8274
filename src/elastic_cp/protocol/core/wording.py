"""Words for messages."""

from collections.abc import Sequence


def some(names: Sequence[object], most: int = 4) -> str:
    """A list for a message."""
    shown = ", ".join(map(str, names[:most]))
    return shown if len(names) <= most else f"{shown} and {len(names) - most} more"
