"""A node's side of the search: giving excerpts of its blocks, and running trials on samples."""

import math
from collections import defaultdict
from dataclasses import dataclass, field
from typing import NamedTuple

from elastic_cp.model.block import Array, Block
from elastic_cp.model.search import samples, stability
from elastic_cp.model.search.searcher import Searcher
from elastic_cp.protocol.core import messages as m
from elastic_cp.protocol.core import packing
from elastic_cp.protocol.core.records import Stored
from elastic_cp.protocol.core.tasks import both, every
from elastic_cp.protocol.core.timeline import span
from elastic_cp.protocol.epochs.session import Session
from elastic_cp.tensor.dictionary import Dictionary, joined
from elastic_cp.tensor.factor_files import EarlierRows, earlier_rows
from elastic_cp.tensor.labels import Labels


class _Ready(NamedTuple):
    searcher: Searcher
    labels: dict[str, Labels]
    """By the name of each mode but the slice mode."""


@dataclass
class _Search:
    ready: _Ready | None = None
    generation: float = -1
    """The latest to have begun. A trial of an earlier one is late, and gives up."""
    rows: dict[int, dict[str, EarlierRows]] = field(default_factory=dict)


class Searching:
    def __init__(self, session: Session) -> None:
        self._session = session
        self._by_rank: dict[int, _Search] = defaultdict(_Search)

    async def excerpt(self, request: m.GetExcerpt | m.GetPackedExcerpt) -> samples.Excerpt:
        held, problem = self._session.blocks[request.cut.block], request.problem
        margins = held.margins[problem.slice_mode]
        return await self._session.threads.quick(
            lambda: samples.excerpt(problem, held.block, margins, request.cut.part)
        )

    async def packed_excerpt(self, request: m.GetPackedExcerpt) -> Array:
        async def pack() -> Array:
            excerpt = await self.excerpt(request)
            return await self._session.threads.quick(lambda: packing.pack(excerpt))

        return await self._session.scope.once(request.cut, pack)

    async def run_trial(self, request: m.RunTrial) -> float:
        session, rank, search = self._session, request.rank, self._by_rank[request.rank]
        search.generation = max(search.generation, request.generation)

        def is_late() -> bool:
            return session.scope.closed or search.generation > request.generation

        async def load_parent() -> dict[str, EarlierRows] | None:
            return (
                await session.store.load(request.parent, dict[str, EarlierRows]) if request.parent else None
            )

        _, earlier = await both(
            session.scope.once(("searcher", rank), lambda: self._prepare(search, request.setting)),
            load_parent(),
        )
        if (ready := search.ready) is None or is_late():
            return -math.inf

        def run() -> tuple[float, list[Array]]:
            parent = earlier and [
                earlier_rows(earlier, name, each, rank) for name, each in ready.labels.items()
            ]
            return ready.searcher.run(request.trial, parent or None, is_late)

        score, rows = await session.threads.compute(run)
        if request.trial.heat and not is_late():
            pairs = zip(ready.labels.items(), rows, strict=True)
            search.rows = {
                request.generation: {name: EarlierRows(labels, each) for (name, labels), each in pairs}
            }
        return score

    async def keep_trial(self, request: m.KeepTrial) -> Stored:
        return await self._session.save(request.file, self._by_rank[request.rank].rows[request.generation])

    async def compare_trials(self, request: m.CompareTrials) -> tuple[float, ...]:
        session = self._session

        async def load(file: m.Located) -> list[Array]:
            return [each.rows for each in (await session.store.load(file, dict[str, EarlierRows])).values()]

        async def likeness(file: m.Located) -> Array:
            other = await load(file)
            return (await session.threads.compute(lambda: stability.matched(model, other)))[1]

        model = await load(request.model)
        # One at a time, since a model may be large.
        return stability.stability([await likeness(file) for file in request.independent])

    async def end(self, request: m.EndSearch) -> None:
        search = self._by_rank[request.rank]
        search.generation, search.ready, search.rows = math.inf, None, {}

    async def _prepare(self, search: _Search, setting: m.SearchSetting) -> None:
        session, problem = self._session, setting.problem

        async def fetch(cut: samples.Cut) -> samples.Excerpt:
            address = setting.addresses[cut.block]
            if cut.block not in setting.distant:
                return await session.peers.insist(address, m.GetExcerpt(session.epoch, problem, cut))
            packed = await session.peers.insist(address, m.GetPackedExcerpt(session.epoch, problem, cut))
            return await session.threads.compute(lambda: packing.unpack(packed, samples.Excerpt))

        async def sample(cuts: tuple[samples.Cut, ...]) -> Block:
            excerpts = list(zip(cuts, await every(map(fetch, cuts)), strict=True))
            return await session.threads.compute(
                lambda: samples.assemble(problem, setting.layer_sizes, setting.alike, excerpts)
            )

        with span("gather samples"):
            blocks, shards = await both(
                every(map(sample, dict.fromkeys((setting.training, setting.validation)))),
                every(session.store.load(each, Dictionary) for each in setting.dictionaries),
            )

        def make() -> _Ready:
            whole = joined(shards, [mode for mode in range(len(problem.shape)) if mode != problem.slice_mode])
            searcher = session.numerics.make_searcher(
                problem, blocks[0], blocks[-1], list(whole.margins.values())
            )
            return _Ready(
                searcher, {setting.schema.modes[mode].name: each for mode, each in whole.labels.items()}
            )

        ready = await session.threads.compute(make)
        search.ready = ready if search.generation < math.inf else None
