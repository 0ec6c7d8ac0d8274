"""Counts the riders behind a question of a dataset, for tokens that see no private labels.

Rules:
- The rows that are read must be those of `LEAST_RIDERS`.
- The rows that one filter alone leaves out must be nobody's, or a `HANDFUL` of riders'. Otherwise the same
  question without that filter would differ by their trips.

Two questions that each pass can still differ by one rider. Only noise in every answer would prevent that.
"""

import asyncio
from collections.abc import Hashable
from functools import partial

import msgspec
import xxhash
from msgspec.structs import replace

from elastic_cp.gateway.privacy import LEAST_RIDERS, counts_riders
from elastic_cp.gateway.rules import needs_labels
from elastic_cp.protocol.access.control import Control
from elastic_cp.protocol.access.datasets import dataset_record
from elastic_cp.protocol.core.datasets import PREFIX
from elastic_cp.protocol.query.census import count_labels
from elastic_cp.protocol.query.scheduler import run_query
from elastic_cp.tensor.labelling.users import HANDFUL
from elastic_cp.tensor.source import MOST_MODES, InputOptions

MOST_KEPT = 4096


class Headcounts:
    """It runs on the loop of the gateway's cluster. Calls with the same question share one count."""

    def __init__(self, control: Control) -> None:
        self._control = control
        self._counts: dict[Hashable, asyncio.Future[int]] = {}

    async def require_many(self, dataset: str, options: InputOptions) -> None:
        if 0 < await self._riders(dataset, options, LEAST_RIDERS) < LEAST_RIDERS:
            raise needs_labels(f"that is withheld, since its rows have fewer than {LEAST_RIDERS} riders. It")

    async def require_broad_filters(self, dataset: str, options: InputOptions) -> None:
        """A filter that comes with a warm start was its submitter's to give."""
        for at, own in enumerate(where := options.where):
            left_out = replace(
                options, where=(*where[:at], replace(own, keeps=not own.keeps), *where[at + 1 :])
            )
            if not own.is_inherited and 0 < await self._riders(dataset, left_out, HANDFUL) < HANDFUL:
                raise needs_labels(f"--where {own.name[:100]} leaves out fewer than {HANDFUL} riders. That")

    async def _riders(self, dataset: str, options: InputOptions, enough: int) -> int:
        """Exact below `enough`. 0 if no column names riders."""
        record = await dataset_record(self._control, dataset)
        assert record.schema
        if (
            column := next((own.name for own in record.schema.modes if counts_riders(own.name)), None)
        ) is None:
            return 0
        named = options.modes or [own.source for own in record.schema.modes][:2]
        others = (own for own in named if own.strip().lower() != column.lower())
        options = replace(options, modes=(column, *others)[:MOST_MODES], shape=None)
        key = record.id, record.version, enough, xxhash.xxh3_128_digest(msgspec.msgpack.encode(options))
        count = self._counts.pop(key, None)
        if count is None or (count.done() and (count.cancelled() or count.exception())):
            work = partial(count_labels, enough)
            count = asyncio.ensure_future(
                run_query(self._control, [PREFIX + dataset], options, work, borrows=False)
            )
        self._counts[key] = count
        if len(self._counts) > MOST_KEPT:
            del self._counts[next(iter(self._counts))]
        return await asyncio.shield(count)
