"""Ranges of the blocks' slices, and how they are assigned among nodes. Pure functions."""

import itertools
from collections import defaultdict
from collections.abc import Iterable, Mapping, Sequence
from typing import TypeVar

import msgspec

T = TypeVar("T")

SLACK = 1 / 16
"""Of a node's share. It may have so much more, which spares it a small range, and the rest many."""


class Range(msgspec.Struct, frozen=True, array_like=True, order=True):
    """Consecutive slices of a stored block. They are in the order of their hashes, and so a fair sample."""

    block: int
    start: int
    stop: int

    @property
    def size(self) -> int:
        return self.stop - self.start

    def in_pieces(self, size: int) -> tuple["Range", ...]:
        starts = range(self.start, self.stop, size)
        return tuple(Range(self.block, at, min(at + size, self.stop)) for at in starts)

    def within(self, other: "Range") -> "Range | None":
        start, stop = max(self.start, other.start), min(self.stop, other.stop)
        return Range(self.block, start, stop) if self.block == other.block and start < stop else None


def size_of(ranges: Iterable[Range]) -> int:
    return sum(each.size for each in ranges)


def place_in(ranges: Sequence[Range], part: Range) -> int | None:
    """Where the part begins when the ranges lie end to end. None unless one of them has all of it."""
    for each, end in zip(ranges, itertools.accumulate(each.size for each in ranges), strict=True):
        if each.block == part.block and each.start <= part.start and part.stop <= each.stop:
            return end - each.stop + part.start
    return None


def merged(ranges: Iterable[Range]) -> tuple[Range, ...]:
    """Without the seams between ranges that do not overlap, and the largest first."""
    found: list[Range] = []
    for each in sorted(ranges):
        continues = found and (found[-1].block, found[-1].stop) == (each.block, each.start)
        found.append(Range(each.block, found.pop().start, each.stop) if continues else each)
    return tuple(sorted(found, key=lambda each: -each.size))


class Stock:
    """Slices of which each can be taken once."""

    def __init__(self, ranges: Iterable[Range]) -> None:
        self._by_block: dict[int, list[Range]] = defaultdict(list)
        for each in ranges:
            self._by_block[each.block].append(each)

    @classmethod
    def of_blocks(cls, sizes: Sequence[int]) -> "Stock":
        return cls(Range(block, 0, size) for block, size in enumerate(sizes) if size)

    def left(self) -> list[Range]:
        return list(itertools.chain(*self._by_block.values()))

    def within(self, ranges: Iterable[Range]) -> list[Range]:
        """What is left of these, each slice once."""
        ranges = list(ranges)
        near = (each for block in {each.block for each in ranges} for each in self._by_block.get(block, ()))
        return Stock(near).take(ranges)

    def take(self, wanted: Iterable[Range], most: int | None = None) -> list[Range]:
        """What is left of these, in their order, and at most so many slices."""
        taken: list[Range] = []
        for each in wanted:
            left = []
            for own in self._by_block.pop(each.block, ()):
                start, stop = max(own.start, each.start), min(own.stop, each.stop)
                stop = stop if most is None else min(stop, start + most - size_of(taken))
                if start < stop:
                    taken.append(Range(own.block, start, stop))
                    left += [Range(own.block, own.start, start), Range(own.block, stop, own.stop)]
                else:
                    left.append(own)
            if left := [own for own in left if own.size]:
                self._by_block[each.block] = left
            if size_of(taken) == most:
                break
        return taken


def assignment(
    sizes: Sequence[int], speeds: Mapping[T, float], held: Mapping[T, Sequence[Range]]
) -> dict[T, tuple[Range, ...]]:
    """Each slice of blocks of these sizes goes to one node. Nodes keep what they hold, as far as they can."""
    stock, per_speed = Stock.of_blocks(sizes), sum(sizes) / sum(speeds.values())
    assigned: dict[T, list[Range]] = {node: [] for node in speeds}

    def lack(node: T) -> float:
        return speeds[node] * per_speed - size_of(assigned[node])

    def serve(node: T, offered: list[Range]) -> None:
        slack = SLACK * speeds[node] * per_speed
        wanted = int(max(lack(node), slack)) + 1
        ends = itertools.accumulate(each.size for each in offered)
        seam = next((end for end in ends if end >= wanted), wanted)
        assigned[node] += stock.take(offered, seam if seam <= lack(node) + slack else wanted)

    for node in sorted(speeds, key=lambda node: size_of(held.get(node, ()))):
        serve(node, stock.within(held.get(node, ())))
    for node in sorted(speeds, key=lack, reverse=True):
        if not (left := stock.left()):
            break
        serve(node, sorted(left))
    return {node: merged(own) for node, own in assigned.items() if own}
