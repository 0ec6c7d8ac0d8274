"""Pieces a file together from copies that are all damaged. Only its checksums say which bytes are right."""

import itertools
from collections.abc import Sequence

import numpy as np

from elastic_cp.model.block import Array
from elastic_cp.tensor.stored.file_format import PART, Index, Span, checksum

MOST_PLACES = 10
"""Under one checksum, where the copies differ. Further ones are joined with their nearest neighbours."""
MOST_TRIES, MOST_HASHED_BYTES = 1 << 12, 16 << 30


def pieced(copies: Sequence[Array], size: int, expected: int, index: Span | None = None) -> Array | None:
    """A file of tiles has an `index`, with a checksum for each part. So it bears far more damage."""
    if index is None or (end := _piece(copies, index.offset, index.sizes[0], index.checksums[0])) is None:
        return _piece(copies, 0, size, expected)
    decoded = Index.decode(end)
    parts, offset = [decoded.header], len(decoded.header)
    for part_size, part_checksum, *_ in np.frombuffer(decoded.part_table, PART).tolist():
        if (part := _piece(copies, offset, part_size, part_checksum)) is None:
            return None
        parts.append(part)
        offset += part_size
    return whole if checksum(whole := np.concatenate([*parts, end])) == expected else None


def _piece(copies: Sequence[Array], offset: int, size: int, expected: int) -> Array | None:
    """Begins with the majority's bytes, and then tries each copy's at each place where they differ."""
    own = [copy[offset : offset + size] for copy in copies]
    if len(longest := max(own, key=len)) < size:
        return None
    own = [np.concatenate([each, longest[len(each) :]]) for each in own]
    guess = np.where(own[1] == own[2], own[1], own[0]) if len(own) > 2 else own[0].copy()
    places = _places(np.flatnonzero(np.any([each != guess for each in own], axis=0)))
    choices = [dict.fromkeys(each[place].tobytes() for each in (guess, *own)) for place in places]
    tries = min(MOST_TRIES, 1 + MOST_HASHED_BYTES // max(size, 1))
    for chosen in itertools.islice(itertools.product(*choices), tries):
        for place, content in zip(places, chosen, strict=True):
            guess[place] = np.frombuffer(content, np.uint8)
        if checksum(guess) == expected:
            return guess
    return None


def _places(differing: Array) -> list[slice]:
    widest_gaps = np.argsort(np.diff(differing))[-(MOST_PLACES - 1) :]
    return [slice(run[0], run[-1] + 1) for run in np.split(differing, np.sort(widest_gaps) + 1) if len(run)]
