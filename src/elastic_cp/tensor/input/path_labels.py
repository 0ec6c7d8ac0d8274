"""The labels that folders named like `card=123` bring into a path. Dates name nobody."""

import re
from collections.abc import Callable
from urllib.parse import unquote

Change = Callable[[str, str], str | None]
"""From a column and its label to what stands for the label, or None to keep it."""

_IN_PATH = re.compile(r"(?<=/)([^/=]+)=([^/]*)")
_IN_TEXT = re.compile(r"(?m)(?<=/)([^/=:;\n]+)=([^/\n]*(?=/)|.*?(?=[:,;] |$))")
_DATE = re.compile(r"(?i).*=(19|20)\d\d(-[\d*?]{1,2}){1,2}|(year|month|week|day|date|dt|hour)=[\d*?]{1,8}")


def _star(column: str, label: str) -> str:
    return "*"


def changed(path: str, change: Change) -> str:
    return _changed(_IN_PATH, path, change)


def changed_text(message: str, change: Change = _star) -> str:
    """Where a path's end is in doubt, it loses too much and not too little."""
    return _changed(_IN_TEXT, message, change)


def _is_date(column: str, label: str) -> bool:
    return bool(_DATE.fullmatch(f"{column}={label}"))


def _changed(folders: re.Pattern[str], text: str, change: Change) -> str:
    def one(folder: re.Match[str]) -> str:
        column, label = map(unquote, folder.groups())
        new = None if _is_date(column, label) else change(column, label)
        return f"{folder[1]}={new}" if new else folder[0]

    return folders.sub(one, text) if "=" in text else text
