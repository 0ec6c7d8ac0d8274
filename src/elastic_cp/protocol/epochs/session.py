"""What the roles of one node share during one epoch of one job."""

from collections.abc import Callable
from dataclasses import dataclass, field
from typing import TypeVar

import msgspec
import numpy as np

from elastic_cp.model.block import Array, Block
from elastic_cp.model.training.momentum import Momentum
from elastic_cp.protocol.core.numerics import Numerics
from elastic_cp.protocol.core.peers import Peers
from elastic_cp.protocol.core.ports import Epoch, Host, Threads
from elastic_cp.protocol.core.stored import Stored
from elastic_cp.protocol.core.tasks import Scope
from elastic_cp.protocol.epochs.messages import AsOf, Open
from elastic_cp.protocol.storage.store import Store

T = TypeVar("T")

INLINE_BYTES = 4 << 20
"""Adding up this much holds up the event loop for under a millisecond, which a thread would cost too."""


class Span(msgspec.Struct, frozen=True, array_like=True):
    """The rows that one shard has of one of a block's layers."""

    shard: int
    start: int
    stop: int


class HeldBlock(msgspec.Struct, frozen=True):
    """A block with all that its worker needs."""

    block: Block
    margins: list[np.ndarray]
    """By mode, for the rows of the block's layer."""
    spans: list[list[Span]]
    """By mode, in the order of the rows."""


@dataclass(frozen=True)
class KeptRows:
    """What a worker last read of the center, from which a later epoch can resume."""

    position: AsOf
    snapshot: bytes
    spans: list[list[Span]]
    factors: list[Array]
    momentum: Momentum

    def of_shard(self, shard: int) -> dict[int, Array]:
        return {
            mode: self.factors[mode][each.start : each.stop]
            for mode, spans in enumerate(self.spans)
            for each in spans
            if each.shard == shard
        }


@dataclass
class Session:
    opened: Open
    host: Host
    peers: Peers
    store: Store
    numerics: Numerics
    blocks: dict[int, HeldBlock]
    """Taken over from the previous epoch where the layout is the same."""
    kept: dict[int, KeptRows]
    """By block, and taken over with it."""
    scope: Scope = field(default_factory=Scope)

    @property
    def epoch(self) -> Epoch:
        return self.opened.epoch

    @property
    def threads(self) -> Threads:
        return self.host.threads

    async def soon(self, work: Callable[[], T], size_bytes: int) -> T:
        """For arithmetic that others wait for, on so many bytes."""
        return work() if size_bytes <= INLINE_BYTES else await self.threads.quick(work)

    async def save(self, name: str, value: object) -> Stored:
        return await self.store.save(name, value, self.opened.keepers, self.opened.copies, self.scope)
