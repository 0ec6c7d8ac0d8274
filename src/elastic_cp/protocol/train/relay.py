"""A relay: the part of an owner's staging area that lies in another row of the mesh, machine or zone.

Rules:
- A staged part has no effect and never changes, as at an owner.
- The node above collects the sum of a step's terms (`terms.py`), which is made once however often it is asked
  for. Parts that the step does not name stay staged.
- The blocks of one sum share one reading of the owner's rows, as of that step. It has every row.
"""

import asyncio
from collections.abc import Hashable, Mapping
from typing import NamedTuple

from msgspec.structs import replace

from elastic_cp.protocol.core.ports import Refused, Request
from elastic_cp.protocol.core.timeline import span
from elastic_cp.protocol.epochs.session import Session
from elastic_cp.protocol.train import messages as m
from elastic_cp.protocol.train.owner import Part, Proposals, Rows, size_of
from elastic_cp.protocol.train.terms import Terms


class _Reading(NamedTuple):
    number: int
    """What orders the readings of one kind: a sequence number or a step."""
    rows: "asyncio.Task[Rows]"


class Relay:
    """For one shard."""

    def __init__(self, session: Session) -> None:
        self._session = session
        self._staged: dict[int, tuple[int, Part]] = {}
        """Each block's latest exchange."""
        self._terms: Terms | None = None
        self._sum: tuple[int, asyncio.Task[Proposals]] | None = None
        """The latest step's."""
        self._readings: dict[Hashable, _Reading] = {}
        self._arrived = session.scope.signal()
        self._collected = session.scope.signal()

    def stage(self, block: int, sequence: int, part: Part) -> None:
        if sequence > self._staged_sequence(block):
            self._staged[block] = (sequence, part)
            self._arrived.notify()

    async def collect(self, request: m.Collect) -> Proposals:
        if self._sum is None or self._sum[0] < request.step:
            self._sum = request.step, self._session.scope.spawn(self._collect(request))
        if self._sum[0] != request.step:
            raise Refused("stale", "the exchanges have been applied")
        return await self._session.scope.outcome(self._sum[1])

    async def read(self, block: int, sequence: int) -> Rows:
        await self._collected.until(
            lambda: block in self._readings and self._readings[block].number >= sequence
        )
        return await self._rows(block, sequence)

    async def read_shared(self, request: m.RelayFirst | m.RelayPinned) -> Rows:
        """The first to ask for the first or the pinned rows asks for all."""
        inner = replace(request.read, subsets={})
        kind, number = type(inner), inner.step if isinstance(inner, m.ReadPinned) else 0
        if kind not in self._readings or self._readings[kind].number < number:
            rows = self._ask(request.onward[0], m.relayed(inner, request.onward[1:]))
            self._readings[kind] = _Reading(number, rows)
        return await self._rows(kind, number)

    async def _collect(self, request: m.Collect) -> Proposals:
        named = request.exchanges
        rows = self._ask(request.caller, m.Read(request.epoch, request.shard, *named[0]))
        self._readings |= {block: _Reading(sequence, rows) for block, sequence in named}
        self._collected.notify()
        self._terms = self._terms or Terms(self._session, request.below)
        proposals = await self._terms.of_step(request, self._parts)
        with span("add up", shard=request.shard, exchanges=len(named)):
            return await self._add_up(request, proposals)

    async def _parts(self, exchanges: Mapping[int, int]) -> list[Part]:
        named = exchanges.items()
        await self._arrived.until(lambda: all(self._staged_sequence(b) == sequence for b, sequence in named))
        parts = [self._staged[block][1] for block in exchanges]
        self._staged |= {block: (sequence, {}) for block, sequence in named}  # They are added up only once.
        return parts

    async def _add_up(self, request: m.Collect, proposals: Proposals) -> Proposals:
        combine = self._session.numerics.combine
        return await self._session.soon(
            lambda: {mode: combine(request.problem, request.rule, each) for mode, each in proposals.items()},
            size_of(proposals),
        )

    def _staged_sequence(self, block: int) -> int:
        return self._staged[block][0] if block in self._staged else 0

    def _ask(self, owner: str, request: Request[Rows]) -> "asyncio.Task[Rows]":
        return self._session.scope.spawn(self._session.peers.insist(owner, request))

    async def _rows(self, key: Hashable, number: int) -> Rows:
        if self._readings[key].number != number:
            raise Refused("stale", "those rows are no longer kept")
        return await self._session.scope.outcome(self._readings[key].rows)
