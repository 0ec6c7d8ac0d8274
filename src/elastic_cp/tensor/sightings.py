"""Where the first entries of timed landmarks were met, in all the batches and on all the nodes.

A sighting is one number: the landmark, the file that it was met in, which of its entries it was, and where.
Joining is a union, so neither the order nor a repetition matters. A landmark that is met more often than a
few copies explain has common entries, which prove nothing. One mark then stands for all its sightings, so
that they take a bounded room.
"""

from collections.abc import Iterable, Iterator

import numpy as np

GROUP = 24
"""The entries of a landmark that must all be met."""
REPEATS_IN_A_GROUP = 2
"""Where entries repeat more often than this, they are common enough to occur in any file."""
FILE_NUMBERS = 1 << 24
_MOST = 4 * (GROUP + REPEATS_IN_A_GROUP)
_ENTRY_AT, _FILE_AT, _LANDMARK_AT = 25, 30, 54
_COMMON = (1 << _LANDMARK_AT) - 1


def packed(sightings: Iterable[tuple[int, int, int, int]]) -> bytes:
    numbers = [
        landmark << _LANDMARK_AT | file << _FILE_AT | entry << _ENTRY_AT | place % (1 << _ENTRY_AT)
        for landmark, file, entry, place in sightings
    ]
    return _bounded(np.array(numbers, "<u8")) if numbers else b""


def joined(some: bytes, others: bytes) -> bytes:
    return _bounded(np.frombuffer(some + others, "<u8")) if some and others else some or others


def whole_groups(sightings: bytes) -> Iterator[tuple[int, int]]:
    """Each landmark and file that has all of its entries, and hardly any twice."""
    numbers = np.frombuffer(sightings, "<u8")
    pairs, counts = np.unique(numbers >> _FILE_AT, return_counts=True)
    _, entries = np.unique(np.unique(numbers >> _ENTRY_AT) >> _FILE_AT - _ENTRY_AT, return_counts=True)
    for pair in pairs[(entries == GROUP) & (counts <= GROUP + REPEATS_IN_A_GROUP)].tolist():
        yield divmod(pair, FILE_NUMBERS)


def _bounded(numbers: np.ndarray) -> bytes:
    numbers = np.unique(numbers)
    landmarks = (numbers >> _LANDMARK_AT).astype(np.intp)
    is_common = np.bincount(landmarks, np.where(numbers & _COMMON == _COMMON, _MOST + 1, 1)) > _MOST
    return np.unique(np.where(is_common[landmarks], numbers | _COMMON, numbers)).astype("<u8").tobytes()
