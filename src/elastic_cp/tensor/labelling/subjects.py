"""The words in a column's name, and what they say that its labels are."""

import re

_WORD = re.compile(r"[A-Z]?[a-z]+|[A-Z]+(?![a-z])|[^\W\d_a-zA-Z]+")
_QUALIFIERS = "id name code number no nr num key label index idx in out on off from to start end"


def words_of(name: str) -> list[str]:
    return [word.lower() for word in _WORD.findall(name)]


def subject(mode: str) -> str:
    """The word that says what a mode's labels are: `station` in `start_station_id`, `type` in `cardType`."""
    words = words_of(mode)
    words = words[: words.index("of")] if "of" in words else words
    nouns = [word for word in words if word not in _QUALIFIERS.split()]
    return nouns[-1] if nouns else ""


def is_among(mode: str, subjects: str) -> bool:
    return any(subject(mode) in (word, f"{word}s") for word in subjects.split())
