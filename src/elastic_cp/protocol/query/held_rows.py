"""The rows that a node has read for a query and sorted by range, until other nodes have fetched them."""

import asyncio
from collections.abc import Sequence
from typing import NamedTuple

import msgspec
import numpy as np

from elastic_cp.model.block import Array
from elastic_cp.protocol.core.ports import Refused, Request
from elastic_cp.tensor.labelling.labels import Labels

HELD_S = 30.0
"""After the client was last heard."""


class Columns(msgspec.Struct, frozen=True, eq=False):
    labels: list[Labels]
    values: np.ndarray

    @staticmethod
    def joined(parts: Sequence["Columns"]) -> "Columns":
        labels = zip(*(part.labels for part in parts), strict=True)
        return Columns(list(map(Labels.concatenate, labels)), np.concatenate([part.values for part in parts]))


class Round(msgspec.Struct, frozen=True):
    """The ranges from `first` to `end`, whose rows the readers hold under one name."""

    name: str
    first: int
    end: int
    readers: tuple[str, ...]


class GetRows(Request[list[Columns]], frozen=True):
    name: str
    range: int


class HoldRows(Request[None], frozen=True):
    """Says how much longer the rows are needed."""

    name: str
    seconds: float


class Sorted(NamedTuple):
    columns: Columns
    ranges: Array

    @staticmethod
    def of(columns: Columns, ranges: Array, wanted: Round) -> "Sorted":
        rows = np.flatnonzero((wanted.first <= ranges) & (ranges < wanted.end))
        ranges = ranges.astype(np.min_scalar_type(wanted.end))
        rows = rows[np.argsort(ranges[rows], kind="stable")]
        return Sorted(Columns([own.take(rows) for own in columns.labels], columns.values[rows]), ranges[rows])


class HeldRows:
    """A node's, by the name of their round."""

    def __init__(self) -> None:
        self._held: dict[str, list[Sorted]] = {}
        self._ends: dict[str, asyncio.TimerHandle] = {}

    def put(self, name: str, rows: list[Sorted]) -> None:
        self._held[name] = rows
        self._hold(name, HELD_S)

    async def hold(self, request: HoldRows) -> None:
        self._hold(request.name, request.seconds)

    def of_range(self, request: GetRows) -> list[Columns]:
        if (held := self._held.get(request.name)) is None:
            raise Refused("missing", "a node no longer has the rows that it read")
        parts = []
        for columns, ranges in held:
            if (first := ranges.searchsorted(request.range)) < (
                end := ranges.searchsorted(request.range, "right")
            ):
                labels = [own.slice(int(first), int(end)) for own in columns.labels]
                parts.append(Columns(labels, columns.values[first:end]))
        return [Columns.joined(parts)] if parts else []

    def _hold(self, name: str, seconds: float) -> None:
        def end() -> None:
            del self._held[name], self._ends[name]

        if name in self._ends:
            self._ends[name].cancel()
        if name in self._held:
            self._ends[name] = asyncio.get_running_loop().call_later(seconds, end)
