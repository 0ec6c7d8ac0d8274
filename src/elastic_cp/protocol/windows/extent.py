"""How many files a dataset has. Its record names them all, in one ledger value. See journal/few-files.md.

Rules:
- A week's files follow its rows, and never the number of nodes beyond `most_ranges`.
- An add is refused before any work once the record is so large that a fit's list of those files, or the
  record after an erasure, might not fit. Drops and erasures never are.
"""

from collections import defaultdict
from collections.abc import Sequence
from datetime import date

from elastic_cp.errors import InputError
from elastic_cp.protocol.core.datasets import Change, TileFile
from elastic_cp.tensor.days.calendar import day_of
from elastic_cp.tensor.stored.columns import week_of
from elastic_cp.tensor.stored.range_rewrite import FILE_BYTES
from elastic_cp.tensor.stored.rows import HASHES

MOST_RANGES = 256
FEW_FILES, MOST_FILES = 20_000, 110_000
LIST_WEIGHT = 0.4
"""What a list of superseded rows counts for."""
FEWEST_SLIVERS = 4


def most_ranges(nodes: int, files: Sequence[TileFile]) -> int:
    """With a range for each node, a fit reads nothing over the network. That is worth twice the files."""
    return nodes if nodes < 2 * MOST_RANGES and len(files) < FEW_FILES else min(nodes, MOST_RANGES)


def rows_a_week(files: Sequence[TileFile], rows: int) -> int:
    """At most, since the weeks of an add's rows are not known before they are read."""
    return rows // max(1, len({week_of(day) for day in {own.first_day for own in files}}))


def slivers(files: Sequence[TileFile]) -> list[list[TileFile]]:
    """Groups that could each be one file. Format 3 had a file for each node and week."""
    groups = defaultdict(list)
    for own in files:
        if own.file.stored.size < FILE_BYTES // 2 and 2 * MOST_RANGES * (own.high - own.low) <= HASHES:
            groups[week_of(own.first_day), own.low * MOST_RANGES // HASHES].append(own)
    return [group for group in groups.values() if len(group) >= FEWEST_SLIVERS]


def require_room(change: Change, files: Sequence[TileFile], lost_files: Sequence[TileFile] = ()) -> None:
    """For an add. One that merges slivers leaves the record smaller."""
    name, first_day = change.dataset, day_of(change.before or date.min)
    files = [own for own in files if own.last_day >= first_day]
    lists = sum(own.cancelled is not None for own in files)
    count = len(files) + sum(own.last_day >= first_day for own in lost_files)
    if count + LIST_WEIGHT * lists >= MOST_FILES and len(slivers(files)) < MOST_RANGES:
        raise InputError(
            f"dataset {name} is stored in {count + lists:,} files, which is as many as the ledger can "
            "name. Let old weeks go with --drop-before DATE, or add to a new dataset"
        )
