"""A result that its export is still writing, as the comparison with earlier weeks reads it."""

import functools
from collections.abc import Mapping
from pathlib import Path

from elastic_cp.client.results.folder import ResultFolder
from elastic_cp.tensor.sums.tables import Sums


class Draft(ResultFolder):
    """Nothing can replace it, so each of its files is read once."""

    def __init__(self, path: Path, sums: Mapping[str, Sums | None]) -> None:
        """`sums` are by whose they are, as read from its files."""
        super().__init__(path)
        self._sums = sums
        for name in ("stored", "labels", "matrix", "previous_factor"):
            setattr(self, name, functools.cache(getattr(self, name)))

    def sums(self, whose: str) -> Sums | None:
        return self._sums.get(whose)
