"""What modes are called."""

from collections.abc import Sequence
from typing import NamedTuple

from elastic_cp.tensor.days.calendar import TIMES, Time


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
