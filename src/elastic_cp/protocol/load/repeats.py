"""Has whole rows sampled where rows repeat, and refuses the input if they would count twice."""

from collections.abc import Awaitable, Callable, Sequence

import numpy as np

from elastic_cp.protocol.core.ports import Request
from elastic_cp.protocol.core.records import Source
from elastic_cp.protocol.core.tasks import every, now
from elastic_cp.protocol.load.post import grouped
from elastic_cp.tensor.repeats.row_ids import Variety
from elastic_cp.tensor.repeats.whole_rows import Order, RowSample
from elastic_cp.tensor.source import InputOptions, Schema
from elastic_cp.tensor.stored.key_sums import Wanted
from elastic_cp.tensor.stored.sums import Absent

SHORT_CALL_S = 0.25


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
    kept: dict[int, RowSample] | None = None,
) -> list[tuple[Order, RowSample]]:
    """Shares the request out among the addresses that can read each file.

    It may read the whole input again. So `kept` gets each sample soon, by its turn, for a later call.
    """
    found = {} if kept is None else kept

    def reader(turn: int) -> str:
        able = readers_of(request.orders[turn][0])
        return able[turn % len(able)]

    async def ask(address: str, turns: list[int]) -> None:
        count = 1
        while some := turns[:count]:
            began, own = now(), tuple(request.orders[turn] for turn in some)
            samples = await call(address, SampleRows(own, request.schema, request.options))
            found.update(zip(some, samples, strict=True))
            turns, count = turns[count:], 2 * count if now() - began < SHORT_CALL_S else count

    shares = grouped((turn for turn in range(len(request.orders)) if turn not in found), reader)
    await every(ask(*share) for share in shares.items())
    return [(order, found[turn]) for turn, (_, order) in enumerate(request.orders)]
