"""Private rows as an epoch's assignment cuts them, and as they are stored.

A cut gives each private shard of an epoch its runs of stored shards, in order. It is empty without an
assignment.
"""

import math
from collections import defaultdict

import numpy as np


def as_stored(rows, cut, mode):
    """A row that no shard has, or that two have, is NaN."""
    stored, runs = {shard: own for shard, own in rows.items() if shard not in cut}, defaultdict(list)
    for shard in filter(rows.get, cut):
        left = rows[shard][mode]
        for target, start, stop in cut[shard]:
            own, left = np.split(left, [stop - start])
            runs[target].append((np.arange(start, stop), own))
    for shard, found in runs.items():
        places, own = map(np.concatenate, zip(*found, strict=True))
        whole = np.zeros((places.max() + 1, own.shape[1]), own.dtype)
        whole[places] = own
        whole[np.bincount(places) != 1] = np.nan
        stored[shard] = {mode: whole}
    return stored


def as_assigned(stored, cut, mode, rank):
    """Likewise."""

    def run(shard, start, stop):
        own = stored[shard][mode][start:stop] if stored.get(shard) else np.zeros((0, rank))
        return np.vstack([own, np.full((stop - start - len(own), rank), np.nan)])

    return stored | {shard: {mode: np.vstack([run(*each) for each in runs])} for shard, runs in cut.items()}


def renumbered(sequences, blocks, new_blocks):
    """Another number of blocks go on from the mean number of exchanges. `sequences` are by block."""
    if blocks == new_blocks:
        return sequences
    return dict.fromkeys(range(new_blocks), math.ceil(sum(sequences.values()) / len(sequences)))
