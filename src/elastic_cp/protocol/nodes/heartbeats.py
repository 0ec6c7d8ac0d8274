"""What goes up the tree twice a second, and what comes back. While nothing changes, both are a few bytes."""

from collections.abc import Sequence
from typing import NamedTuple

import msgspec

from elastic_cp.protocol.core import stored_format
from elastic_cp.protocol.core.mesh import Mesh
from elastic_cp.protocol.core.ports import Member, Request
from elastic_cp.protocol.core.records import Lease
from elastic_cp.protocol.core.tree import Tree

INTERVAL_S = 0.5
TICK_S = 0.25
LATE_S = 1.25
"""A node vouches for one below it until it has been silent for this long."""
NEAR_IN_ORDER = 5
"""That reaches the node's triple, which keeps its copies, and both that have the neighbouring ranges."""


class Places(msgspec.Struct, frozen=True):
    """The tree and the meshes, packed. A node reads its own place from them once, and hands them on."""

    version: str = ""
    packed: bytes = b""

    @classmethod
    def of(cls, tree: Tree, meshes: Sequence[Mesh], by_copyset: Sequence[Member] = ()) -> "Places":
        """Without a mesh, as where all nodes share a host, no connections are kept open."""
        packed = stored_format.pack((tree, meshes, [node.address for node in by_copyset]))
        return cls(str(stored_format.checksum(packed)), packed.tobytes())

    def around(self, address: str) -> "Neighbours":
        packed = stored_format.as_array(self.packed)
        tree, meshes, order = stored_format.unpack(packed, tuple[Tree, list[Mesh], list[str]])
        at = order.index(address) if address in order else -NEAR_IN_ORDER - 1
        near = [own for own in order[max(0, at - NEAR_IN_ORDER) : at + NEAR_IN_ORDER + 1] if own != address]
        peers = [*(own for mesh in meshes for own in mesh.peers(address)), *near] if meshes else None
        return Neighbours(tree.parents.get(address), tree.children(address), tree.children(None), peers)


class Neighbours(NamedTuple):
    parent: str | None = None
    children: Sequence[str] = ()
    tops: Sequence[str] = ()
    """The root's children."""
    peers: Sequence[str] | None = None
    """In the mesh, and among the holders of files."""


class Pulse(msgspec.Struct, frozen=True, kw_only=True):
    lease: Lease | None = None
    age_s: float = 0.0
    """Since the leader gave it."""
    patience_s: float = 4.0
    """How long a silence is taken for a failure, at this cluster's size."""
    silence_s: float = 4.0
    """The same at present, if a neighbour confirms it. At most a patience."""
    successor: bool = False
    """Whether the receiver is among the first to take over."""
    candidates: tuple[str, ...] = ()
    """The addresses of the few that are. Other nodes ask them who leads, and leave the ledger alone."""
    ledger_hosts: bytes = b""
    """The ledger's list of replaced hosts, as it stores that."""
    fit_to_lead: bool = True
    """Whether the leader reaches the ledger, and the receiver should not take its lease over a cut."""
    catalog: str = ""
    """Changes whenever a node should `Sweep` again."""
    places: Places | None = None
    """Unless the receiver has them."""
    heard: int = 0
    """The `serial` of the lines that the sender has from the receiver."""
    refuses: str = ""
    """The incarnation of a node that must end, since another machine has its machine's name."""
    pid: int = 0
    """Of the node that has handed it on."""


class Line(msgspec.Struct, frozen=True, array_like=True):
    """A node that is alive."""

    member: Member
    unreachable: tuple[str, ...] = ()
    """Addresses that it keeps failing to call."""
    missed: tuple[str, ...] = ()
    """Those of its neighbours in the tree that have fallen silent."""


class Heartbeat(Request[Pulse], frozen=True):
    urgent = True
    address: str
    serial: int
    """Differs whenever the lines do."""
    lines: tuple[Line, ...] | None
    """The sender's own, and then all that it vouches for. None if the receiver has them."""
    places: str
    """The version that the sender has."""
    to_leader: bool = True


class Rouse(Request[Heartbeat], frozen=True):
    """The same exchange begun from above: by a parent as a rule, and by a leader for nodes to follow it."""

    urgent = True
    pulse: Pulse
    sender: str | None
    """None for the leader."""


class WhoLeads(Request[Pulse], frozen=True):
    """Any node answers at once, with the latest that it has heard. `successor` is of that node."""

    urgent = True


class Probe(Request[Member], frozen=True):
    """Asks who listens."""

    urgent = True


class Heard:
    """The latest lines from each sender."""

    def __init__(self) -> None:
        self.by_sender: dict[str, tuple[int, tuple[Line, ...]]] = {}

    def take(self, heartbeat: Heartbeat) -> tuple[Line, ...]:
        """Nothing if they were left out and are not those that are kept."""
        if heartbeat.lines is not None:
            self.by_sender[heartbeat.address] = heartbeat.serial, heartbeat.lines
        serial, lines = self.by_sender.get(heartbeat.address, (0, ()))
        return lines if serial == heartbeat.serial else ()
