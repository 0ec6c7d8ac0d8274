"""The query for a margin: the input's sums over all but a few modes, as `anomalies` compares them."""

from collections.abc import Iterator, Sequence

import msgspec
import numpy as np

from elastic_cp.protocol.core.ports import Request
from elastic_cp.protocol.listing.inputs import refuse_twins
from elastic_cp.protocol.listing.messages import HashInput
from elastic_cp.protocol.load.repeats import SampleRows, sample_rows
from elastic_cp.protocol.query import keys
from elastic_cp.protocol.query.scheduler import Query
from elastic_cp.protocol.query.shares import QueryNode, Share
from elastic_cp.protocol.windows.scans import cells_worth_counting
from elastic_cp.tensor import margins
from elastic_cp.tensor.audit import checksums
from elastic_cp.tensor.audit.findings import Audit
from elastic_cp.tensor.days.calendar import day_of
from elastic_cp.tensor.margins import Clock, Margin
from elastic_cp.tensor.repeats import verdict
from elastic_cp.tensor.repeats.counts import CellSample, share_of
from elastic_cp.tensor.scatter.placed import Placed
from elastic_cp.tensor.source import InputOptions, Schema, Seen
from elastic_cp.tensor.stored.cell_counter import columns_of_cells
from elastic_cp.tensor.stored.columns import Holding
from elastic_cp.tensor.stored.precedence import options_of_result
from elastic_cp.tensor.stored.window import Question
from elastic_cp.tensor.sums import cells
from elastic_cp.tensor.sums.cells import Cells
from elastic_cp.tensor.sums.tables import Sums, Table


class Summed(msgspec.Struct, frozen=True, eq=False):
    margin: Margin
    sample: CellSample
    counts: list[Cells] = []
    """Further rows, in a form that is several times smaller than a margin."""


class SumBy(Request[Summed], frozen=True):
    shares: tuple[Share, ...]
    schema: Schema
    options: InputOptions
    modes: int
    """How many of the schema's first modes the margin has."""
    clock: Clock | None
    loss: str
    """It says which values are allowed."""
    holding: Holding | None = None
    sampled_share: float = 0.0

    def add(self, replies: Sequence[Summed]) -> Summed:
        counts = [own.compact() for own in cells.totals([each for own in replies for each in own.counts])]
        sample = CellSample.union(own.sample for own in replies)
        return Summed(Margin.total([own.margin for own in replies]), sample, counts)

    @property
    def counted(self) -> Schema:
        """With only the modes that the margin is made from. The others can only leave rows out."""
        names = {
            mode.name for mode in self.schema.modes[: len(self.clock.modes) if self.clock else self.modes]
        }
        own = [mode for mode in self.schema.modes if mode.name in names or mode == self.schema.dated_mode]
        return self.schema.led_by(own, only=True)


async def sum_margin(
    modes: Sequence[str], by: Sequence[str], clock: Clock | None, loss: str, query: Query
) -> Margin:
    """`modes` are all of the result's, whose options the query has."""
    return await (
        _of_dataset(by, clock, loss, query) if query.window else _of_files(modes, by, clock, loss, query)
    )


async def _of_dataset(by: Sequence[str], clock: Clock | None, loss: str, query: Query) -> Margin:
    """Keys and repeats were settled when the rows were added."""
    assert query.window
    inputs, options = query.window.inputs, query.options
    filters = InputOptions(allow_overlap=True, leave_out=options.leave_out, unknown=options.unknown)
    schema = margins.schema_for(clock.modes if clock else by, inputs.schema, filters)
    request = SumBy(query.shares, schema, options, len(by), clock, loss, inputs.sources[0].holding)
    margin = (summed := await query.call(query.shares[0].address, request)).margin
    for counts in summed.counts:
        margin.add_counts(counts.dense(), request.counted)
    audit, margin.seen = margin.seen.audit, msgspec.structs.replace(margin.seen, audit=Audit())
    query.require_read(audit)
    axes = tuple(mode.name for mode in schema.modes[: len(by)])
    table = Table(axes, np.asarray(margin.sums.sum(-1)) if clock else margin.sums)
    (found,) = checksums.of_sums(Sums(dict(zip(axes, margin.labels, strict=False)), (table,)))
    checksums.require_as_stored("the sums", found, audit, has_values=bool(schema.value))
    options.require_matches(margin.seen, has_entries=bool(margin.sums.any()))
    closed = frozenset(map(day_of, options.closed or ()))
    margin.seen |= Seen(days=closed, skipped_days=closed)
    margin.unknown = options.unknown
    if stored := inputs.dataset:
        margin.seen |= Seen(counts=stored.counts)
        margin.applied = options_of_result(InputOptions(), stored.options, stored.schema).where
    return margins.with_columns(margin, inputs.schema)


async def _of_files(
    modes: Sequence[str], by: Sequence[str], clock: Clock | None, loss: str, query: Query
) -> Margin:
    sources, options, call = query.sources, query.options, query.call
    readers = {order.source.name: share.address for share in query.shares for order in share.pieces}
    await query.check_manifests()
    if not (options.key or options.allow_overlap):
        await refuse_twins(sources, lambda own: call(readers[own.name], HashInput(own)))
    whole = await query.schema(modes)
    schema = margins.schema_for(clock.modes if clock else by, whole, options)
    share = share_of(query.rows) * (not schema.key and verdict.is_needed(schema, options))
    await keys.settle(query, schema, loss)
    request = SumBy(query.shares, schema, options, len(by), clock, loss, None, share)
    summed, files = await call(query.shares[0].address, request), [source.file for source in sources]
    orders = [] if schema.key else verdict.orders(files, summed.sample.equals(), schema, options)
    while orders:
        sampling = SampleRows(tuple((sources[order.file], order) for order in orders), schema, options)
        found = await sample_rows(sampling, lambda source: [readers[source.name]], call)
        orders = verdict.refuse_repeats(files, found, schema)
    return margins.with_columns(summed.margin, whole)


async def sum_by(node: QueryNode, request: SumBy) -> Summed:
    own = _sum_tiles(node, request, request.holding) if request.holding else _sum_pieces(node, request)
    return await node.added_up(request, request.shares, own)


async def _sum_tiles(node: QueryNode, request: SumBy, holding: Holding) -> Summed:
    question, tiles = (
        Question(holding, request.schema, request.options, request.loss),
        request.shares[0].tiles,
    )
    margin, counts = Margin.empty(request.modes, request.clock, request.options), None
    scanner, modes = node.scanner(question), request.counted.modes
    if columns_of_cells(question, modes) and (question.schema.dated_mode or not question.other_times):
        most = cells_worth_counting(sum(own.tiles.rows for own in tiles), node.host.me.memory_bytes)
        counts = await scanner.count(tiles, modes, most)
    if counts is None:
        await scanner.read(tiles, margin.add_stored)
    return Summed(margin, CellSample.union(()), [counts] if counts else [])


async def _sum_pieces(node: QueryNode, request: SumBy) -> Summed:
    def summed(rows: Iterator[Placed]) -> Summed:
        margin, samples = Margin.empty(request.modes, request.clock, request.options), []
        for placed in rows:
            margin.add_batches([request.shares[0].superseded.removed_from(placed).batch])
            if request.sampled_share:
                samples.append(CellSample.of(placed, request.schema, request.sampled_share))
        return Summed(margin, CellSample.union(samples))

    return await node.read(request.shares[0], request.schema, request.options, request.loss, summed)
