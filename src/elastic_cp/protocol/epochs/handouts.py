"""Values that many requests of an epoch have in common, such as the digests of a dataset's erased labels.

Rules:
- The leader packs such a value once, off its event loop, and sends it to one node.
- Each node passes it on to a few others, so none sends more than `FAN_OUT` copies, however many there are.
- It lies in memory until the epoch ends, so that a drop still works on full disks.
"""

import math
from collections.abc import Iterable
from typing import TypeVar

import msgspec
import numpy as np

from elastic_cp.protocol.core import placement, stored_format
from elastic_cp.protocol.core.ports import Epoch, Member, Request
from elastic_cp.protocol.core.tasks import every
from elastic_cp.protocol.epochs.session import Session
from elastic_cp.protocol.epochs.view import View

T = TypeVar("T")

FAN_OUT = 4
ENCLOSED_BYTES = 8 << 10
"""A smaller value travels in each request. That spares a round, on connections that may not be open yet."""


class Handout(msgspec.Struct, frozen=True, array_like=True):
    """Stands for the value in a request."""

    checksum: int
    enclosed: bytes | None = None

    @staticmethod
    def enclosing(value: object) -> "Handout":
        return Handout(stored_format.checksum(packed := stored_format.pack(value)), packed.tobytes())


class PassOn(Request[None], frozen=True):
    """Answered once the node has the value, and all those `below` it."""

    epoch: Epoch
    checksum: int
    packed: np.ndarray
    below: list[str]


async def hand_out(view: View, nodes: Iterable[Member], value: object) -> Handout:
    def pack() -> tuple[np.ndarray, int]:
        return (packed := stored_format.pack(value)), stored_format.checksum(packed)

    packed, checksum = await view.cluster.host.threads.quick(pack)
    if len(packed) <= ENCLOSED_BYTES:
        return Handout(checksum, packed.tobytes())
    # A machine's nodes are neighbours, so most copies cross no link.
    if order := [node for own in placement.by_machine(list(set(nodes))) for node in own]:
        await view.call(order[0], PassOn(view.epoch, checksum, packed, [node.address for node in order[1:]]))
    return Handout(checksum)


async def pass_on(session: Session, request: PassOn) -> None:
    session.handouts[request.checksum], below = request.packed, request.below
    size = math.ceil(len(below) / FAN_OUT) or 1
    await every(
        session.peers.insist(below[at], msgspec.structs.replace(request, below=below[at + 1 : at + size]))
        for at in range(0, len(below), size)
    )


async def received(session: Session, handout: Handout, kind: type[T]) -> T:
    packed = (
        stored_format.as_array(handout.enclosed) if handout.enclosed else session.handouts[handout.checksum]
    )
    return await session.threads.quick(lambda: stored_format.unpack(packed, kind))
