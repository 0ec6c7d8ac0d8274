"""What modes are called, and the words in a name, for the sentences that speak of them."""

import re
from collections.abc import Sequence
from typing import NamedTuple

from elastic_cp.tensor.days.calendar import TIMES, Time

_WORD = re.compile(r"[A-Z]?[a-z]+|[A-Z]+(?![a-z])|[^\W\d_a-zA-Z]+")
_QUALIFIERS = "id name code number no nr num key label index idx in out on off from to start end"


class ModeNames(NamedTuple):
    own: Sequence[str]
    asked: Sequence[str] | None
    """`--modes`, if it was given."""

    def asked_as(self, mode: str) -> str:
        return (self.asked or self.own)[self.own.index(mode)].strip()

    def called(self, name: str) -> str | None:
        """The mode with that name, or that was asked for so, in any case."""
        plain = name.strip().lower()
        alike = [mode for mode in self.own if plain in (mode.lower(), self.asked_as(mode).lower())]
        return name if name in self.own else alike[0] if len(alike) == 1 else None

    def made_from(self, mode: str) -> tuple[str, Time | None]:
        """The mode's column, and the part of its times that was asked for."""
        column, _, part = self.asked_as(mode).rpartition(":")
        for time in TIMES:
            if column and part == time and ":" not in mode.removeprefix(column):
                return column, time
        return mode, None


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
