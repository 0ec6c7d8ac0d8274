"""The owner of one shard of the center.

Rules:
- A staged part has no effect and never changes. Only a block's next exchange can be staged.
- A step replaces the rows as a whole, so rows that were handed out stay as of their step.
- A block reads the rows as of the step that names its exchange, however late it asks.
"""

from collections.abc import Iterable, Mapping, Sequence
from typing import TypeAlias

import msgspec
import numpy as np

from elastic_cp.model.block import Array
from elastic_cp.model.checks import FailedCheck
from elastic_cp.model.exchange import Proposal
from elastic_cp.model.paging.paged import is_paged
from elastic_cp.model.sparse_rows import SparseRows, without_zeros
from elastic_cp.protocol.core.ports import Refused, Threads
from elastic_cp.protocol.core.tasks import Scope

Rows: TypeAlias = dict[int, Array]
"""By mode."""
Part: TypeAlias = dict[int, Proposal]
"""By mode."""
Proposals: TypeAlias = dict[int, list[Proposal]]
"""By mode: those of several exchanges, which may have been added up."""


def by_mode(parts: Iterable[Part]) -> Proposals:
    proposals: Proposals = {}
    for part in parts:
        for mode, proposal in part.items():
            proposals.setdefault(mode, []).append(proposal)
    return proposals


def size_of(proposals: Proposals) -> int:
    return sum(proposal.rows.nbytes for each in proposals.values() for proposal in each)


async def in_memory(rows: Rows, threads: Threads) -> Rows:
    if not any(map(is_paged, rows.values())):
        return rows
    return await threads.quick(lambda: {mode: np.asarray(each) for mode, each in rows.items()})


class Shard(msgspec.Struct, frozen=True):
    """A shard as of one step. A `StoredShard` can be read as one."""

    rows: dict[int, np.ndarray]
    sequences: dict[int, int]
    """For each block that touches the shard, its last applied exchange."""
    sparse: dict[int, SparseRows] = {}
    """These become `rows` at once."""

    def __post_init__(self) -> None:
        for mode in list(self.sparse):
            self.rows[mode] = self.sparse.pop(mode).dense()


class StoredShard(msgspec.Struct, frozen=True):
    """As a version stores it: a mode whose entries are mostly zero is `sparse`, and not among the `rows`."""

    rows: dict[int, np.ndarray]
    sequences: dict[int, int]
    sparse: dict[int, SparseRows] = {}

    @classmethod
    def of(cls, shard: Shard) -> "StoredShard":
        sparse = {mode: own for mode, rows in shard.rows.items() if (own := without_zeros(rows))}
        return cls(
            {mode: rows for mode, rows in shard.rows.items() if mode not in sparse}, shard.sequences, sparse
        )

    def norms(self) -> Rows:
        """By mode: each column's sum, and below it that of its squares."""
        return {mode: own.norms() for mode, own in self.sparse.items()} | {
            mode: np.array(
                [rows.sum(axis=0, dtype=np.float64), np.einsum("ij,ij->j", rows, rows, dtype=np.float64)]
            )
            for mode, rows in self.rows.items()
        }


class Owner:
    def __init__(self, shard: Shard, scope: Scope) -> None:
        self.rows: Rows = shard.rows
        self.sequences = dict(shard.sequences)
        self._staged: dict[int, Part] = {}
        self._unread: dict[int, Rows] = dict.fromkeys(self.sequences, self.rows)
        self._pinned: Shard | None = None
        self._pinned_step = 0
        self._arrived = scope.signal()
        self._applied = scope.signal()

    def stage(self, block: int, sequence: int, part: Part) -> None:
        last = self.sequences[block]
        if sequence > last + 1:
            raise Refused("stale", f"exchange {sequence} of block {block} came before exchange {last + 1}")
        if sequence == last + 1 and block not in self._staged:
            self._staged[block] = part
            self._unread.pop(block, None)
            self._arrived.notify()

    def own(self, exchanges: Iterable[tuple[int, int]]) -> dict[int, int]:
        """The exchanges of a step that touch this shard: sequence numbers by block."""
        own = {block: sequence for block, sequence in exchanges if block in self.sequences}
        for block, sequence in own.items():
            if sequence != self.sequences[block] + 1:
                raise Refused("stale", f"a step names exchange {sequence} of block {block} out of turn")
        return own

    async def parts(self, exchanges: Mapping[int, int]) -> list[Part]:
        """A step may be sealed without waiting for acknowledgements, so parts may be late."""
        await self._arrived.until(lambda: exchanges.keys() <= self._staged.keys())
        return [self._staged[block] for block in exchanges]

    def advance(self, exchanges: Mapping[int, int], rows: Rows) -> None:
        """`rows` are the result of merging the exchanges' parts."""
        self.rows = rows
        for block, sequence in exchanges.items():
            self._staged.pop(block, None)  # Unless it lay at a relay.
            self.sequences[block] = sequence
            self._unread[block] = rows
        self._applied.notify()

    def admit(self, blocks: Iterable[int]) -> None:
        """Their first read is of the present rows."""
        self._unread |= {block: self.rows for block in blocks if block in self.sequences}

    def replace_rows(self, rows: Rows) -> None:
        """For private rows, between their block's first read and its first exchange."""
        self.rows = rows

    def pin(self, step: int, sequences: Sequence[int]) -> None:
        if any(sequences[block] != own for block, own in self.sequences.items()):
            raise FailedCheck(f"a shard is not as of step {step}, which was to be saved")
        self._pinned, self._pinned_step = Shard(self.rows, dict(self.sequences)), step
        self._applied.notify()

    def unpin(self) -> None:
        self._pinned = None

    async def read(self, block: int, sequence: int) -> Rows:
        await self._applied.until(lambda: self.sequences[block] >= sequence)
        if self.sequences[block] > sequence or block not in self._unread:
            raise Refused("stale", f"block {block} has moved on from exchange {sequence}")
        return self._unread[block]

    async def pinned(self, step: int) -> Shard:
        await self._applied.until(lambda: self._pinned_step >= step)
        if self._pinned is None or self._pinned_step > step:
            raise Refused("stale", f"step {step} is no longer pinned")
        return self._pinned
