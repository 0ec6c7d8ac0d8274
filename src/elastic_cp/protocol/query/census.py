"""The queries that count a dataset's labels. A large one is sampled by its riders, each with all its rows."""

from collections.abc import Sequence

from elastic_cp.model.problem import Settings
from elastic_cp.protocol.core.ports import Request
from elastic_cp.protocol.query.scheduler import Query
from elastic_cp.protocol.query.shares import QueryNode, Share
from elastic_cp.tensor.input import dataset_inspection
from elastic_cp.tensor.input.inspection import Census, CensusCounts, Inspection
from elastic_cp.tensor.stored.batches import ALL_HASHES, prefixes_of
from elastic_cp.tensor.stored.window import Question

ROWS_READ, FIRST_ROWS_COUNTED = 4_000_000, 50_000


class TakeCensus(Request[CensusCounts], frozen=True):
    shares: tuple[Share, ...]
    question: Question
    share: float
    """Of the long column's hashes, from the lowest."""
    rows: float
    """That all nodes will read, roughly."""

    @property
    def hashes(self) -> range:
        return range(int(self.share * ALL_HASHES.stop))

    def census(self) -> Census:
        return Census(self.question.schema, self.question.options, self.rows)

    def add(self, replies: Sequence[CensusCounts]) -> CensusCounts:
        census = self.census()
        for own in replies:
            census.absorb_counts(own)
        return census.counts()


async def inspect_dataset(settings: Settings, query: Query) -> Inspection:
    """The sample grows until it has a good part of `ROWS_READ`, and every label and date that is due."""
    assert query.window
    inputs, question, share = (
        query.window.inputs,
        _question(query, settings.loss),
        min(1.0, ROWS_READ / query.rows),
    )
    assert inputs.dataset
    while True:
        census = await _census(query, question, share)
        if share == 1 or (
            census.rows >= ROWS_READ / 4 and dataset_inspection.has_all_due(census, query.options)
        ):
            break
        share = min(1.0, 8 * share)
    size = sum(own.file.size for own in query.sources)
    stored = dataset_inspection.Stored(question, query.window.record.rows_by_day, inputs.dataset.counts, size)
    return dataset_inspection.report(stored, census, share, settings, max(1, len(query.alive)))


async def count_labels(enough: int, query: Query) -> int:
    """Those of the first mode. The sample grows until it has `enough`, so a lower count is exact."""
    question, share = _question(query, "gaussian"), min(1.0, FIRST_ROWS_COUNTED / max(1, query.rows))
    while True:
        census = await _census(query, question, share)
        found = census.modes(census.rows, complete=True)[0].size if census.rows else 0
        if share == 1 or found >= enough:
            return found
        share = min(1.0, 8 * share)


def _question(query: Query, loss: str) -> Question:
    holding = query.sources[0].holding
    assert query.window
    assert holding
    return Question(holding, query.window.inputs.schema, query.options, loss)


async def _census(query: Query, question: Question, share: float) -> Census:
    _, end = prefixes_of(range(int(share * ALL_HASHES.stop)))
    sources = [own for own in query.sources if own.tiles and own.tiles.low < end]
    request = TakeCensus(query.shares_of(sources or query.sources), question, share, share * query.rows)
    (census := request.census()).absorb_counts(await query.call(request.shares[0].address, request))
    return census


async def take_census(node: QueryNode, request: TakeCensus) -> CensusCounts:
    async def own() -> CensusCounts:
        census, scanner = request.census(), node.scanner(request.question)
        await scanner.read(request.shares[0].tiles, lambda rows: census.add(rows.batch()), request.hashes)
        return census.counts()

    return await node.added_up(request, request.shares, own())
