"""Which rows of the input a block has been given, so that none is counted twice and none is left out.

Pieces are numbered through the job's list of files. A block gets each piece's rows in order, so one number
says how much of a piece it has.
"""

from collections import defaultdict
from collections.abc import Iterator, Mapping, Sequence
from typing import NamedTuple

import msgspec
import numpy as np
import xxhash

from elastic_cp.tensor.input.stamps import Stamp
from elastic_cp.tensor.source import NOTHING_SEEN, Seen


def stamp_hashes(piece: int, stamp: Stamp | None) -> tuple[int, int]:
    """Of what a program can put back, and of the whole."""
    if stamp is None:
        return 0, 0
    visible, whole = (repr((piece, *part)).encode() for part in (stamp[:2], stamp))
    return xxhash.xxh3_64_intdigest(visible), xxhash.xxh3_64_intdigest(whole)


class Unsent(msgspec.Struct, frozen=True, array_like=True):
    """What only the readers of some rows know."""

    dropped: int = 0
    superseded: int = 0
    seen: Seen = NOTHING_SEEN
    stored: int = 0
    """Those of the dropped rows that an add without a key sends all the same, as incomplete ones."""

    def __add__(self, other: "Unsent") -> "Unsent":
        is_known = other.seen == self.seen and not other.seen.has_counts  # Each block adds every piece's.
        seen = self.seen if is_known else self.seen | other.seen
        dropped, superseded = self.dropped + other.dropped, self.superseded + other.superseded
        return Unsent(dropped, superseded, seen, self.stored + other.stored)


class Stretch(msgspec.Struct, frozen=True, array_like=True):
    """Consecutive rows of a piece, whether they are sent or not."""

    piece: int
    start: int
    stop: int
    unsent: Unsent | None = None
    """For the piece's last stretch: of the whole piece. The first of a run of small files has that of all."""
    stamp: tuple[int, int] = (0, 0)
    """For the piece's first stretch: the `stamp_hashes` from before it was read. Others may spoil the sum."""


class Receipts(msgspec.Struct):
    pieces: int
    whole: bytearray
    """A bit for each piece, the lowest first."""
    begun: dict[int, int] = {}
    """The rows so far of the pieces that are not whole."""
    rows: int = 0
    unsent: Unsent = Unsent()
    stamps: tuple[int, int] = (0, 0)
    """Those of the stretches, joined by exclusive or."""

    @classmethod
    def none(cls, pieces: int) -> "Receipts":
        return cls(pieces, bytearray(-(-pieces // 8)))

    def copy(self) -> "Receipts":
        return msgspec.structs.replace(self, whole=self.whole.copy(), begun=self.begun.copy())

    def are_complete(self) -> bool:
        return int.from_bytes(self.whole).bit_count() == self.pieces

    def enter(self, stretches: Sequence[Stretch]) -> bool:
        """Notes the stretches of one chunk, each of another piece. False if they were noted before."""
        if all(map(self._has, stretches)):
            return False
        if not all(map(self._is_next, stretches)):
            raise ValueError("a chunk overlaps an earlier one, or leaves a gap after it")
        for each in stretches:
            self.stamps = self.stamps[0] ^ each.stamp[0], self.stamps[1] ^ each.stamp[1]
            self.rows += each.stop - each.start
            self.begun[each.piece] = each.stop
            if each.unsent is not None:
                self.unsent += each.unsent
                self.whole[each.piece // 8] |= 1 << each.piece % 8
                del self.begun[each.piece]
        return True

    def touched(self) -> np.ndarray:
        """For each piece, whether the block has any of it."""
        had = np.unpackbits(np.frombuffer(self.whole, np.uint8), count=self.pieces, bitorder="little")
        had[list(self.begun)] = 1
        return had > 0

    def differ_in_change_times(self, stamps: np.ndarray) -> bool:
        """Whether the pieces were read with these `stamp_hashes` but for the change times."""
        visible, whole = np.bitwise_xor.reduce(stamps[self.touched()]).tolist()
        return bool(visible == self.stamps[0] and whole != self.stamps[1])

    def _is_next(self, stretch: Stretch) -> bool:
        return not self._has(stretch) and self.begun.get(stretch.piece, 0) == stretch.start <= stretch.stop

    def _has(self, stretch: Stretch) -> bool:
        if self.whole[stretch.piece // 8] >> stretch.piece % 8 & 1:
            return True
        return stretch.unsent is None and stretch.stop <= self.begun.get(stretch.piece, 0)


class Owed(NamedTuple):
    """Blocks that lack a piece from the same row on."""

    piece: int
    start: int
    blocks: tuple[int, ...]


def owed(pieces: int, receipts: Mapping[int, Receipts]) -> Iterator[Owed]:
    """All that the blocks still lack, by piece."""
    blocks = np.array(list(receipts))
    bits = np.array([np.frombuffer(each.whole, np.uint8) for each in receipts.values()])
    lacks = ~np.unpackbits(bits, axis=1, count=pieces, bitorder="little").T.astype(bool, order="C")
    begun = {piece for each in receipts.values() for piece in each.begun}
    known: dict[bytes, tuple[int, ...]] = {}
    for piece, lacking in enumerate(lacks):
        if (key := lacking.tobytes()) not in known:
            known[key] = tuple(blocks[lacking].tolist())
        if piece in begun:
            by_start = defaultdict(list)
            for block in known[key]:
                by_start[receipts[block].begun.get(piece, 0)].append(block)
            yield from (Owed(piece, start, tuple(some)) for start, some in by_start.items())
        elif known[key]:
            yield Owed(piece, 0, known[key])
