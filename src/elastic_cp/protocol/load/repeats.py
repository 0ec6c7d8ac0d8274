"""Has whole rows sampled where rows repeat, and refuses the input if they would count twice."""

from collections.abc import Awaitable, Callable, Sequence

import numpy as np

from elastic_cp.protocol.core.ports import Request
from elastic_cp.protocol.core.records import Source
from elastic_cp.protocol.core.tasks import every
from elastic_cp.protocol.load.post import grouped
from elastic_cp.tensor.repeats.row_ids import Variety
from elastic_cp.tensor.repeats.whole_rows import Order, RowSample
from elastic_cp.tensor.source import InputOptions, Schema
from elastic_cp.tensor.stored.key_sums import Wanted
from elastic_cp.tensor.stored.sums import Absent


class SampleRows(Request[list[RowSample]], frozen=True):
    orders: tuple[tuple[Source, Order], ...]
    schema: Schema
    options: InputOptions


class SampleVariety(Request[Variety], frozen=True):
    source: Source
    piece: int
    schema: Schema
    options: InputOptions
    long_mode: int


class SumRows(Request[np.ndarray], frozen=True):
    """For each piece, by which an add knows rows that it has."""

    pieces: tuple[tuple[Source, int], ...]
    schema: Schema
    options: InputOptions
    absent: Absent
    wanted: Wanted | None = None
    """If so, the answer is one table of `key_sums` for all the pieces; or if it lists keys, their rows."""


async def sample_rows(
    request: SampleRows,
    readers_of: Callable[[Source], Sequence[str]],
    call: Callable[[str, SampleRows], Awaitable[list[RowSample]]],
) -> list[tuple[Order, RowSample]]:
    """Shares the request out among the addresses that can read each file."""

    def reader(turn: int) -> str:
        able = readers_of(request.orders[turn][0])
        return able[turn % len(able)]

    async def ask(address: str, turns: list[int]) -> list[tuple[Order, RowSample]]:
        own = tuple(request.orders[turn] for turn in turns)
        samples = await call(address, SampleRows(own, request.schema, request.options))
        return [(order, sample) for (_, order), sample in zip(own, samples, strict=True)]

    shares = grouped(range(len(request.orders)), reader)
    return [pair for pairs in await every(ask(*share) for share in shares.items()) for pair in pairs]
