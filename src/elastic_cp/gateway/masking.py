"""Messages as a token that sees no private labels reads them.

Only what is known to be harmless passes: the words of the program's own messages, figures, and what the
reader knows already. So a message may put a label anywhere, with quotes or without.
"""

import re
from collections.abc import Iterable
from functools import cache
from pathlib import Path

_NAME = r"\d{8}-\d{6}-[0-9a-f]{6}|c\d{1,3}|15min"
"""A job, a component, and a part of a time."""
_FIGURE = r"\d{4}-\d\d-\d\d|\d{1,3}(?:,\d{3})*(?:\.\d+)?"
_WORD = r"[^\W\d]+"
_QUOTED = r"""(?<!\w)'(?:\\.|[^\\])*?'(?!\w)|(?<!\w)'.*?'(?!\w)|".*?\""""
"""An escaped quote ends a label only if no other does."""
_PIECE = re.compile(
    rf"""(?<![\w-])(?:(?P<name>{_NAME})|(?P<figure>{_FIGURE}))(?![\w-])"""
    rf"""|{_QUOTED}|[^\s'"]*/\S*|[\w-]*\d[\w-]*|(?P<word>{_WORD})""",
    re.DOTALL,
)


def masked(text: str, known: Iterable[str] = (), *, has_figures: bool = True) -> str:
    """With `...` for the rest. A word of the program's goes too where it is quoted, or part of a path."""
    known = set(known)
    words = set(re.findall(_WORD, " ".join(known)))

    def shown(piece: re.Match[str]) -> str:
        is_harmless = piece["name"] or (piece["figure"] and has_figures) or piece[0].strip("'\"") in known
        return piece[0] if is_harmless or piece["word"] in words or piece["word"] in _own_words() else "..."

    return _PIECE.sub(shown, text)


@cache
def _own_words() -> frozenset[str]:
    """Those in the texts of the packages that a gateway's messages come from. Docstrings are no messages."""
    root = Path(__file__).parent.parent
    paths = (own for own in root.rglob("*.py") if own.relative_to(root).parts[0] not in ("cli", "synthetic"))
    code = (re.sub(r'(?s)""".*?"""', "", own.read_text("utf-8")) for own in paths)
    texts = (text for own in code for text in re.findall(r'"(.*)"', own))
    return frozenset(re.findall(_WORD, " ".join(texts).replace("\\n", " ")))
