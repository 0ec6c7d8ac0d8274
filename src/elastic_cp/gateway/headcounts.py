"""Counts the riders behind a question of a dataset, before it is put for a token that sees no private labels.

Rules:
- The rows that are read must be those of `LEAST_RIDERS`. A fit's own load counts them again, for its result.
- The rows that filters leave out must be nobody's, or a `HANDFUL` of riders'. Otherwise the same question
  without those filters would differ by their trips. That holds for each filter, each column's, and all.
- A filter of one rare label, or of another spelling of one, is refused as a misspelled one is.
- Whether a question is refused must not tell when a few riders travelled. So a time at which they have no
  row is refused as one at which they have.

Two questions that each pass can still differ by one rider. Only noise in every answer would prevent that.
"""

import asyncio
import contextlib
import math
from collections.abc import Collection, Hashable, Iterator, Sequence
from functools import partial
from typing import Never

import msgspec
import xxhash
from msgspec.structs import replace

from elastic_cp.errors import STALL_TIMEOUT_S, ElasticError, Forbidden, InputError, Stalled
from elastic_cp.gateway.rules import needs_labels
from elastic_cp.gateway.withholding import State, without_rows
from elastic_cp.protocol.access.control import Control
from elastic_cp.protocol.access.datasets import dataset_record
from elastic_cp.protocol.access.patience import Patience
from elastic_cp.protocol.core.datasets import PREFIX, DatasetRecord, VersionRead
from elastic_cp.protocol.core.headcount import UNCOUNTED, few, has_no_riders
from elastic_cp.protocol.core.tasks import every, first
from elastic_cp.protocol.query.census import count_labels
from elastic_cp.protocol.query.scheduler import run_query
from elastic_cp.protocol.windows.versions import existing
from elastic_cp.tensor.days.calendar import DAYS_A_WEEK, date_of
from elastic_cp.tensor.input.lookups import giving
from elastic_cp.tensor.labelling.riders import riders_among
from elastic_cp.tensor.labelling.users import HANDFUL
from elastic_cp.tensor.source import LEAST_RIDERS, MOST_MODES, Filter, InputOptions, Mode
from elastic_cp.tensor.stored.schemas import usual_mode

MOST_KEPT = 4096
BRIEF_S = 4.0
"""A listing waits no longer for a count, and a question then says that it is stalled."""
_WAITING = "waiting for the nodes that have the dataset's files"


class Headcounts:
    """It runs on the loop of the gateway's cluster. Calls with the same question share one count."""

    def __init__(self, control: Control) -> None:
        self._control = control
        self._counts: dict[Hashable, asyncio.Future[int]] = {}

    async def require(
        self,
        dataset: str,
        options: InputOptions,
        public: Collection[str],
        *,
        is_fit: bool = False,
        stall_timeout_s: float | None = None,
    ) -> None:
        """Raises Forbidden if a rule is broken. It waits for absent nodes, as a job would."""
        patience = Patience(STALL_TIMEOUT_S if stall_timeout_s is None else stall_timeout_s)

        async def check() -> None:
            while True:
                try:
                    await self._require_many(dataset, options, public, is_fit)
                    return await self._require_broad_filters(dataset, options)
                except ElasticError as error:
                    if isinstance(error, InputError):
                        raise
                    await asyncio.sleep(1)

        async def run_out() -> Never:
            await asyncio.sleep(BRIEF_S)
            while not patience.has_run_out:
                if self._control.on_stall:
                    self._control.on_stall(_WAITING)
                await asyncio.sleep(1)
            raise Stalled(_WAITING)

        await patience.during(first(check(), run_out()))

    async def shown(self, datasets: Sequence[State]) -> list[State]:
        """Without the counts of those that are not known to have many riders."""

        async def judged(dataset: State) -> State:
            with contextlib.suppress(ElasticError, TimeoutError):
                async with asyncio.timeout(BRIEF_S):
                    if not dataset.rows or await self._riders(dataset.name, InputOptions()) >= LEAST_RIDERS:
                        return dataset
            return without_rows(dataset)

        return await every(map(judged, datasets))

    async def _require_many(
        self, dataset: str, options: InputOptions, public: Collection[str], is_fit: bool
    ) -> None:
        if (riders := (await self._column(dataset))[2]) is None:
            return
        refusal = needs_labels(f"that is withheld, since {few(riders)}. It")
        if 0 < await self._riders(dataset, InputOptions()) < LEAST_RIDERS:
            raise refusal
        where = [own for own in options.where if not own.is_of_dataset]
        for own in (own for own in where if not own.time_part and own.name.lower() not in public):
            for label in own.due:
                await self._require_label(dataset, options, own, label)
        count = await self._riders(dataset, options) if where or not is_fit else math.inf
        if count < LEAST_RIDERS and (count or where):  # The job itself says that a period has no rows.
            raise refusal

    async def _require_label(self, dataset: str, options: InputOptions, own: Filter, label: str) -> None:
        """An empty `label` stands for all of a list's."""
        listed = Filter.packed([label], options.exact_labels) if label else own.listed
        alone = replace(own, keeps=True, listed=listed, labels=(), is_inherited=True)
        least, options = LEAST_RIDERS if own.keeps else HANDFUL, _at_any_time(options)
        enough = least if len(own.due) == 1 else 1  # Several are counted together.
        with contextlib.suppress(InputError):  # As for another spelling of a label that it has.
            if await self._riders(dataset, replace(options, where=(alone,)), enough) >= enough:
                return
        await self._riders(dataset, replace(options, where=()))  # It may find fault with another option.
        which = f"the {own.name[:100]} {label[:100]!r}" if label else "any of the listed labels"
        raise Forbidden(
            f"--where {own.name[:100]} is withheld, since no row has {which}, or that "
            f"{'has' if own.keeps else 'leaves out'} fewer than {least} riders. Check its spelling, omit it, "
            "or use a token that was made with --private-labels"
        )

    async def _require_broad_filters(self, dataset: str, options: InputOptions) -> None:
        for own, beside in _contexts(options):
            left_out = replace(options, where=(*beside, replace(own, keeps=not own.keeps)))
            count = await self._riders(dataset, left_out, HANDFUL, own)
            if not (count or own.time_part):
                count = await self._riders(dataset, _at_any_time(left_out), HANDFUL, own)
            if 0 < count < HANDFUL:
                whose = "the earlier result's " * own.is_inherited
                raise needs_labels(
                    f"{whose}--where {own.name[:100]} leaves out fewer than {HANDFUL} riders. That"
                )

    async def _column(self, dataset: str) -> tuple[DatasetRecord, VersionRead, Mode | None]:
        record, read = existing(dataset, await dataset_record(self._control, dataset))
        if not ((riders := riders_among(read.schema, read.long_mode)) or has_no_riders(read)):
            raise needs_labels(f"that is withheld, since {UNCOUNTED}. It")
        return record, read, riders

    async def _riders(
        self, dataset: str, options: InputOptions, enough: int = LEAST_RIDERS, turned: Filter | None = None
    ) -> float:
        """Exact below `enough`. Infinite if no column could be theirs."""
        record, read, riders = await self._column(dataset)
        # Only an operator can leave out cards, such as the staff's, and nobody else is told which.
        if riders is None or (turned and turned.name.lower() == riders.source.lower()):
            return math.inf
        named = options.modes or [usual_mode(own) for own in read.schema.modes]
        others = [own for own in named if own.strip().lower() != riders.source.lower()]
        others = others if options.modes else others[:1]
        options = replace(options, modes=(riders.source, *others)[:MOST_MODES], shape=None)
        if (mondays := record.lacking_mondays) and not (options.since or options.until):
            days = (date_of(monday + day) for monday in mondays for day in range(DAYS_A_WEEK))
            options = replace(options, closed=tuple(days))
        version = record.id, record.version, record.claim_token  # A restore gives a number to another.
        key = version, enough, xxhash.xxh3_128_digest(msgspec.msgpack.encode(options))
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


def _at_any_time(options: InputOptions) -> InputOptions:
    places = tuple(own for own in options.where if not own.time_part)
    return replace(options, since=None, until=None, closed=None, unknown=None, where=places)


def _contexts(options: InputOptions) -> Iterator[tuple[Filter, tuple[Filter, ...]]]:
    """Each filter beside all others, beside those of other columns, and alone. A twin hides its effect."""

    def column_of(own: Filter) -> str:
        lookup = giving(own.name, options.lookup)
        return (lookup.column if lookup else own.name.partition(":")[0]).strip().lower()

    where = [own for own in options.where if not own.is_of_dataset]
    for at, own in enumerate(where):
        others = *where[:at], *where[at + 1 :]
        apart = tuple(each for each in others if column_of(each) != column_of(own))
        yield from ((own, beside) for beside in dict.fromkeys((others, apart, ())))
