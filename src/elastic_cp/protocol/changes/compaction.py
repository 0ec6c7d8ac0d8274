"""Which of a dataset's files an add merges, so that a week has few however often rows were added to it."""

from collections import defaultdict
from collections.abc import Iterator, Sequence

import numpy as np

from elastic_cp.protocol.core.datasets import TileFile
from elastic_cp.tensor.stored.rewriting import week_of

MERGED_RATIO = 8
"""A file is merged with the smaller ones of its week and range once they have an eighth of its rows."""


def due(files: Sequence[TileFile]) -> Iterator[TileFile]:
    by_week = defaultdict(list)
    for file in sorted(files, key=lambda file: file.rows):
        by_week[week_of(file.first_day)].append(file)
    for own in by_week.values():
        low, high, rows = np.array([(file.low, file.high, file.rows) for file in own]).T
        shared = np.minimum(high[:, None], high) - np.maximum(low[:, None], low)
        beside = np.tril(shared.clip(0) * (rows / (high - low)), -1)
        is_due = MERGED_RATIO * beside.sum(axis=1) >= rows
        yield from (own[at] for at in np.flatnonzero(is_due | beside[is_due].any(axis=0)))
