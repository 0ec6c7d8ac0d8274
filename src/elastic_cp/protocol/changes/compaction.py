"""Which of a dataset's files an add merges, so that a week has few however often rows were added to it."""

import itertools
from collections import defaultdict
from collections.abc import Iterator, Sequence

import numpy as np

from elastic_cp.protocol.core.datasets import TileFile
from elastic_cp.protocol.windows import extent
from elastic_cp.tensor.stored.columns import week_of
from elastic_cp.tensor.stored.range_rewrite import FILE_BYTES

MERGED_RATIO = 8
"""A file is merged with the smaller ones of its week and range once they have an eighth of its rows."""
CANCELLED_SHARE = 0.01
"""A full file of one label is merged once the list of its cancelled rows has this share of its bytes."""
MOST_MERGED_GROUPS = 4 * extent.MOST_RANGES
"""Of slivers, in one add. They take room twice until it ends."""


def due(files: Sequence[TileFile]) -> Iterator[TileFile]:
    """A file may come twice."""
    for group in extent.slivers(files)[:MOST_MERGED_GROUPS]:
        yield from group
    by_week = defaultdict(list)
    for file in sorted(filter(_may_gain, files), key=lambda file: file.rows):
        by_week[week_of(file.first_day)].append(file)
    for own in filter(_overlap, by_week.values()):
        yield from _due_in_a_week(own)


def _overlap(files: Sequence[TileFile]) -> bool:
    ends = sorted((file.low, file.high) for file in files)
    return any(low < high for (_, high), (low, _) in itertools.pairwise(ends))


def _may_gain(file: TileFile) -> bool:
    """A giant label fills several files with the same range, which a merge would only write again."""
    size, cancelled = file.file.stored.size, file.cancelled.stored.size if file.cancelled else 0
    return file.high - file.low > 1 or size < FILE_BYTES or cancelled >= CANCELLED_SHARE * size


def _due_in_a_week(files: Sequence[TileFile]) -> Iterator[TileFile]:
    """The smallest come first. Their ends cut the hashes into strips, and each looks only at its own."""
    ends = sorted({end for file in files for end in (file.low, file.high)})
    widths, places = np.diff(ends), {end: at for at, end in enumerate(ends)}
    strips = [slice(places[file.low], places[file.high]) for file in files]
    smaller_rows, are_due = np.zeros(len(widths)), []
    for file, own in zip(files, strips, strict=True):
        are_due.append(MERGED_RATIO * smaller_rows[own].sum() >= file.rows)
        smaller_rows[own] += widths[own] * (file.rows / (file.high - file.low))
    is_merged = np.zeros(len(widths), np.bool_)
    for file, own, is_due in reversed(list(zip(files, strips, are_due, strict=True))):
        if is_due:
            is_merged[own] = True
        if is_merged[own].any():
            yield file
