"""Where the first entries of timed landmarks were met, in all the batches and on all the nodes.

A sighting is one number: the landmark, the file that it was met in, which of its entries it was, and where.
Joining is a union, so neither the order nor a repetition matters. A landmark that is met more often than a
few copies explain has common entries, which prove nothing. One mark then stands for all its sightings, so
that they take a bounded room. Entries that repeat prove a copy only if each does so just as often in the
landmark's own file, so those sightings are kept too.
"""

from collections.abc import Iterable, Iterator

import numpy as np

GROUP = 24
"""The entries of a landmark that must all be met."""
REPEATS_IN_A_GROUP = 2
"""Where entries repeat more often than this, they are common enough to occur in any file."""
FILE_NUMBERS = 1 << 24
OWN_FILE = 0
_MOST = 5 * (GROUP + REPEATS_IN_A_GROUP)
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
    """Each landmark and file that has all of its entries: hardly any twice, or each as often as its own."""
    numbers = np.frombuffer(sightings, "<u8")
    entries, counts = np.unique(numbers >> _ENTRY_AT, return_counts=True)
    pairs, starts, sizes = np.unique(entries >> _FILE_AT - _ENTRY_AT, return_index=True, return_counts=True)
    repeats = {
        divmod(pair, FILE_NUMBERS): counts[start : start + GROUP].tolist()
        for pair, start in zip(pairs[sizes == GROUP].tolist(), starts[sizes == GROUP], strict=True)
    }
    for (landmark, file), own in repeats.items():
        is_no_chance = sum(own) <= GROUP + REPEATS_IN_A_GROUP or own == repeats.get((landmark, OWN_FILE))
        if file != OWN_FILE and is_no_chance:
            yield landmark, file


def _bounded(numbers: np.ndarray) -> bytes:
    numbers = np.unique(numbers)
    landmarks = (numbers >> _LANDMARK_AT).astype(np.intp)
    is_common = np.bincount(landmarks, np.where(numbers & _COMMON == _COMMON, _MOST + 1, 1)) > _MOST
    return np.unique(np.where(is_common[landmarks], numbers | _COMMON, numbers)).astype("<u8").tobytes()
