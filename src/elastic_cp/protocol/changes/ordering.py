"""The order of a dataset's files, by which the last row of a key counts.

Rules:
- Files sort by the paths where they were last known to be, as in a fit.
- A table has no path. It comes after all that was added before it, and before all that is added later.
- If a new path puts a file after one that has superseded some of its rows, it has risen, and is read again.
"""

from collections import defaultdict
from collections.abc import Collection, Iterable, Sequence

import numpy as np
from msgspec.structs import replace

from elastic_cp.model.block import Array
from elastic_cp.protocol.changes.notes import Added
from elastic_cp.tensor.stored.matching import TABLE_RANK

MOST_NOTED_RIVALS = 32


def ranks(files: Sequence[Added]) -> Array:
    found = np.argsort(sorted(range(len(files)), key=lambda at: files[at].path)).astype(np.int32)
    found[[at for at, own in enumerate(files) if own.is_table]] = TABLE_RANK
    return found


def risen(earlier: Sequence[Added], now: Sequence[Added]) -> dict[int, int]:
    """The numbers of the files that have risen, each with one that it has passed."""
    files = (at for at, own in enumerate(earlier) if not own.is_table)
    order = sorted(files, key=lambda at: earlier[at].sorted_as)
    rank, found, lowest = ranks(now).tolist(), dict[int, int](), None
    for at in reversed(order):
        if lowest is None or rank[at] < rank[lowest]:
            lowest = at
            continue
        rivals = (lowest,) if (noted := earlier[at].lost_to) is None else noted
        found.update((at, rival) for rival in rivals if TABLE_RANK < rank[rival] < rank[at])
    return found


def with_contests(
    files: Sequence[Added], read_whole: Collection[int], contests: Iterable[tuple[int, int]]
) -> list[Added]:
    """`contests` has the numbers of a file that lost a key, and of one that took it."""
    noted, winners = list(files), defaultdict(set)
    for at in read_whole:
        noted[at] = replace(noted[at], lost_to=())
    for loser, winner in contests:
        winners[loser].add(winner)
    for at, own in winners.items():
        earlier = noted[at].lost_to
        rivals = tuple(sorted(own.union(earlier or ())))
        is_whole = earlier is not None and len(rivals) <= MOST_NOTED_RIVALS
        # Of a table it only matters whether a later input has corrected it.
        kept = rivals[-1:] if noted[at].is_table else rivals if is_whole else None
        noted[at] = replace(noted[at], lost_to=kept)
    return noted
