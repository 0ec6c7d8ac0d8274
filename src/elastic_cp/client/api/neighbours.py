"""Tells an add which files lie beside its uploads, since the nodes cannot look whether those have moved."""

import glob
import os
from collections.abc import Iterator, Sequence
from contextlib import suppress
from itertools import islice
from pathlib import Path

from msgspec.structs import replace

from elastic_cp import objects
from elastic_cp.protocol.changes.paths import mark_of, series_of
from elastic_cp.protocol.core.records import Spec
from elastic_cp.tensor.source import InputFile

MOST_FILES = 4096
"""So many are looked at on each side of the first upload."""


def noted_in(spec: Spec, uploads: Sequence[InputFile]) -> Spec:
    """The files that sort after an upload, and those of which one may be a copy."""
    sizes = {own.path: own.size for own in uploads if not objects.is_url(own.path)}
    if not (spec.change and sizes) or "from_memory" in spec.notes:
        return spec
    series, first, sent = set(map(series_of, sizes)), min(sizes), set(sizes.values())
    patterns = {_with_its_series(Path(path).parent) for path in sizes}
    paths = (path for own in patterns for path in glob.iglob(os.path.join(own, "*")))
    others = sorted(path for path in paths if path not in sizes and series_of(path) in series)
    later = _with_sizes(path for path in others if path > first)
    earlier = _with_sizes(path for path in reversed(others) if path < first)
    found = [*later, *((path, size) for path, size in earlier if size in sent)]
    return replace(spec, change=replace(spec.change, beside=tuple(mark_of(*own) for own in found)))


def _with_its_series(folder: Path) -> str:
    """A glob that also has the other days' folders."""
    if "0" not in (name := series_of(f"{folder.name}/")):
        return glob.escape(str(folder))
    return os.path.join(_with_its_series(folder.parent), glob.escape(name).replace("0", "*"))


def _with_sizes(paths: Iterator[str]) -> Iterator[tuple[str, int]]:
    for path in islice(paths, MOST_FILES):
        with suppress(OSError):
            yield path, os.stat(path).st_size
