"""Where a pattern leads, by its wildcards and links. The search itself is followed, so that the two agree."""

import os
from collections.abc import Collection, Iterator, Sequence
from itertools import product

from elastic_cp import objects
from elastic_cp.tensor.input.access import is_within
from elastic_cp.tensor.input.search import Search, fixed_part
from elastic_cp.tensor.input.whereabouts import lies_under


class _Followed(Search):
    def __init__(self, allowed: Sequence[str] | None) -> None:
        super().__init__(allowed)
        self._places: list[str] = []

    def places(self, pattern: str) -> list[str]:
        list(self._expand(pattern))
        return [fixed_part(pattern), *self._places]

    def _glob(self, path: str, parts: list[str], above: tuple[str, ...]) -> Iterator[str]:
        self._places += [path] if parts else []
        return super()._glob(path, parts, above)

    def _walk(self, folder: str, above: tuple[str, ...]) -> Iterator[str]:
        self._places.append(folder)
        return super()._walk(folder, above)


def leads_into(
    pattern: str, folders: Sequence[str], allowed: Sequence[str] | None, mounted: Collection[str] = ()
) -> dict[str, str]:
    """Those of these real folders in which files are looked for, each with a name by which it is reached."""
    found: dict[str, str] = {}
    for place, folder in product(
        [] if objects.is_url(pattern) else _Followed(allowed).places(pattern), folders
    ):
        if folder not in found and lies_under(os.path.realpath(place), folder, mounted):
            while place != (above := os.path.dirname(place)) and is_within(os.path.realpath(above), folder):
                place = above
            found[folder] = place
    return found
