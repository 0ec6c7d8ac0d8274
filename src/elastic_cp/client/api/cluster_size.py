"""The size of a fit's own cluster. Chosen before any heavy import, so from file sizes alone."""

import contextlib
import glob
import math
import os
from collections.abc import Iterator, Sequence
from pathlib import Path

from elastic_cp import objects, resources

_BYTES_A_ROW = {".parquet": 3, ".pq": 3, ".gz": 6}
_BYTES_A_TEXT_ROW = 20


def nodes_for(
    patterns: Sequence[str], grid: Sequence[int] | None, memory: int | None = None, loss: str | None = None
) -> int:
    """The other losses' searches and scores take about twice the memory of Poisson's."""
    cores = resources.usual_nodes(memory, resources.BYTES_A_NODE * (1 if loss in (None, "poisson") else 2))
    if grid:
        return min(cores, math.prod(grid))
    return resources.nodes_for_rows(rows_in(patterns, cores * resources.ROWS_A_NODE), cores)


def rows_in(patterns: Sequence[str], enough: int) -> int:
    rows = 0
    for path, size in _sizes(patterns):
        rows += size // _BYTES_A_ROW.get(Path(path).suffix.lower(), _BYTES_A_TEXT_ROW)
        if rows >= enough:
            break
    return rows


def _sizes(patterns: Sequence[str]) -> Iterator[tuple[str | Path, int]]:
    for pattern in patterns:
        if objects.is_url(pattern):
            from elastic_cp.tensor.input.search import Search

            yield from Search(None).objects_of(pattern).items()
            continue
        for found in [pattern] if os.path.exists(pattern) else glob.iglob(pattern, recursive=True):
            below = (Path(parent, name) for parent, _, names in os.walk(found) for name in names)
            for path in below if os.path.isdir(found) else [Path(found)]:
                with contextlib.suppress(OSError):  # An exporter may remove its temporary files meanwhile.
                    yield path, path.stat().st_size
