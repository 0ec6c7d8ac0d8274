"""The size and place of a fit's own cluster. Chosen before any heavy import, so from file sizes alone."""

import glob
import math
import os
import tempfile
from collections.abc import Iterator, Sequence
from pathlib import Path

from elastic_cp import resources

_BYTES_A_ROW = {".parquet": 3, ".pq": 3, ".gz": 6}
_BYTES_A_TEXT_ROW = 20


def nodes_for(patterns: Sequence[str], grid: Sequence[int] | None) -> int:
    cores = resources.cores()
    if grid:
        return min(cores, math.prod(grid))
    rows = 0
    for path in _files(patterns):
        rows += path.stat().st_size // _BYTES_A_ROW.get(path.suffix.lower(), _BYTES_A_TEXT_ROW)
        if rows >= cores * resources.ROWS_A_NODE:
            break
    return resources.nodes_for_rows(rows, cores)


def _files(patterns: Sequence[str]) -> Iterator[Path]:
    for pattern in patterns:
        for found in map(Path, [pattern] if os.path.exists(pattern) else glob.iglob(pattern, recursive=True)):
            yield from filter(os.path.isfile, found.rglob("*") if os.path.isdir(found) else [found])


def work_folder(preferred: Path | None = None) -> Path:
    """A folder on a local disk: saved versions must not fill memory, and the ledger needs file locks."""
    candidates = [*([preferred] if preferred else []), Path(tempfile.gettempdir()), Path("/var/tmp")]
    usable = (path for path in candidates if os.access(path, os.W_OK) and _is_local_disk(path))
    return next(usable, candidates[0])


def _is_local_disk(folder: Path) -> bool:
    return resources.file_system(folder) in resources.DISK_FILE_SYSTEMS
