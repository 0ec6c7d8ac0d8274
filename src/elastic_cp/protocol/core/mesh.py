"""The workers in rows and columns, so that each needs only about twice the root of their number as peers.

A node that is lost leaves a gap. The others keep their places, and so their connections.
"""

import functools
import itertools
import math
import zlib
from collections.abc import Collection, Container, Iterable
from typing import NamedTuple

import msgspec

from elastic_cp.protocol.core.ports import Member
from elastic_cp.protocol.core.tree import group_size

MOST_DIRECT_NODES = 256
"""Among more, a node that called all the others would spend seconds on handshakes."""
MOST_PEERS = 160
"""To which a node keeps connections open, so that a shuffle's rows cross the network only once."""
MOST_GAPS = 0.25
"""The share of the places. Past it, too many pairs have no peer in common, and the gaps are closed."""


class Place(NamedTuple):
    row: int
    column: int


class Mesh(msgspec.Struct, frozen=True, dict=True):
    """Nodes are named by their addresses."""

    places: tuple[str | None, ...]
    """Row by row. None is a gap, and the last row may be short."""
    width: int

    @property
    def height(self) -> int:
        return math.ceil(len(self.places) / self.width)

    @functools.cached_property
    def _places(self) -> dict[str | None, Place]:
        return {node: Place(*divmod(index, self.width)) for index, node in enumerate(self.places)}

    def __contains__(self, node: str) -> bool:
        return node in self._places

    def at(self, row: int, column: int) -> str | None:
        index = row * self.width + column
        return self.places[index] if index < len(self.places) else None

    def place(self, node: str) -> Place:
        """A node outside the mesh borrows a place in a row that has nodes, and then uses its peers."""
        if own := self._places.get(node):
            return own
        row, column = divmod(zlib.crc32(node.encode()) % max(1, len(self.places)), self.width)
        return Place(next(filter(self.row, [*range(row, self.height), *range(row)]), row), column)

    def row(self, row: int) -> list[str]:
        return [node for node in self.places[row * self.width : (row + 1) * self.width] if node]

    def column(self, column: int) -> list[str]:
        return [node for node in self.places[column :: self.width] if node]

    def peers(self, node: str) -> list[str]:
        """The others of its row and its column."""
        row, column = self.place(node)
        return [peer for peer in dict.fromkeys(self.row(row) + self.column(column)) if peer != node]

    def next_hop(self, source: str, destination: str, shunned: Container[str] = ()) -> str:
        """The destination, or a peer of both that passes the message on.

        The way leads along the source's column and then the destination's row. If that corner is a gap or
        is shunned, it takes the other corner, and if both are, it goes directly.
        """
        if destination not in self._places:
            return destination
        start, end = self.place(source), self.place(destination)
        if start.row == end.row or start.column == end.column:
            return destination
        corners = self.at(end.row, start.column), self.at(start.row, end.column)
        return next((node for node in corners if node and node not in shunned), destination)


def arrange(known: Iterable[Member], present: Collection[Member]) -> Mesh:
    """The mesh of the workers in `present`. `known` has them too, with those that are down or set aside."""
    addresses = {member.id: member.address for member in present if member.works}
    ordered = sorted((member for member in known if member.works), key=lambda each: (each.machine, each.id))
    places = [addresses.get(member.id) for member in ordered]
    if places.count(None) > MOST_GAPS * len(places):
        places = [address for address in places if address]
    return Mesh(tuple(places), group_size(len(places)))


def for_shuffles(known: Iterable[Member], square: Mesh) -> Mesh:
    """The nodes of `square`. Where machines have several, each column is a machine.

    One of two hops then stays within a machine. See journal/the-first-half-of-a-keyed-refresh.md.
    """
    if square.height < 2 or square.height + square.width > MOST_PEERS:
        return square
    ordered = sorted((member for member in known if member.works), key=lambda each: (each.machine, each.id))
    columns = [
        [member.address if member.address in square else None for member in own]
        for _, own in itertools.groupby(ordered, lambda each: each.machine)
    ]
    places = tuple(itertools.chain(*itertools.zip_longest(*columns)))
    if places.count(None) > MOST_GAPS * len(places):
        return square
    mesh = Mesh(places, len(columns))
    return mesh if min(mesh.height, mesh.width) > 1 and mesh.height + mesh.width <= MOST_PEERS else square
