"""Verifies a result on a cluster's nodes, a range of its long factor at a time. No row comes here.

Under `poisson` the loss of the absent cells is linear in each factor, so the sum of a range's rows stands for
them all. If the factor's row groups are such ranges, as a dataset's fit has them, no process needs all of it.
"""

import asyncio
import itertools
import math
from collections.abc import Callable, Iterable, Sequence
from functools import partial

import msgspec
import numpy as np
import pyarrow as pa

from elastic_cp.client.results.factor import Factor
from elastic_cp.client.results.folder import ResultFolder
from elastic_cp.client.verify.local_input import OnStep, as_fitted, in_the_jobs_order
from elastic_cp.client.verify.verification import Verification, concluded, recomputation_of
from elastic_cp.client.verify.weights import mask_of
from elastic_cp.model.block import Array
from elastic_cp.model.losses import loss_named
from elastic_cp.model.problem import Settings
from elastic_cp.model.scoring.baseline import null_needs_only_margins
from elastic_cp.model.scoring.recompute import Recomputation
from elastic_cp.protocol.core import row_counts
from elastic_cp.protocol.query import exchange, keys
from elastic_cp.protocol.query.scheduler import Query
from elastic_cp.protocol.query.verification import Check, Checked, Form, LongFactor, Reading
from elastic_cp.tensor.labelling.labels import Labels
from elastic_cp.tensor.source import Mode
from elastic_cp.tensor.verify.entries import UnknownLabel, comparable
from elastic_cp.tensor.verify.ranges import Excerpt, Groups, Model, NullModel, RangeSums, Rows


class _ByGroups:
    """Ranges that are runs of the factor's row groups, with about as many rows each."""

    def __init__(self, factor: Factor, mode: Mode, firsts: list[int], count: int, *, is_shared: bool) -> None:
        """`firsts` has each group's first hash. The files may be seen by the nodes if it `is_shared`."""
        self._factor, self._mode, self._is_shared = factor, mode, is_shared
        starts = np.array(factor.first_rows())
        even = np.arange(count + 1) * starts[-1] / count
        nearest = np.searchsorted((starts[:-1] + starts[1:]) / 2, even)
        self._ends = np.unique(nearest).tolist()
        self.firsts = [0, *(firsts[at] for at in self._ends[1:-1])]

    def forms(self, number: int) -> list[Form]:
        """Decoding it here comes last, and names a damaged file."""
        makers: list[Callable[[int], Rows | Groups]] = [self._paths, self._excerpts, self._read]
        return [partial(asyncio.to_thread, own, number) for own in makers[not self._is_shared :]]

    def _paths(self, number: int) -> Groups:
        return list(map(self._factor.place_of, self._run(number)))

    def _excerpts(self, number: int) -> Groups:
        factor = self._factor
        return [(Excerpt(*factor.excerpt(at)), factor.place_of(at)[1]) for at in self._run(number)]

    def _read(self, number: int) -> Rows:
        labels, rows = zip(*map(self._factor.group, self._run(number)), strict=True)
        return Rows(_labels(pa.concat_arrays(labels), self._mode), np.concatenate(rows))

    def _run(self, number: int) -> range:
        return range(*self._ends[number : number + 2])


class _ByHashes:
    """Ranges of a factor that is in memory, each with as many labels."""

    def __init__(self, labels: Labels, matrix: Array, count: int) -> None:
        self._labels, self._matrix, hashes = labels, matrix, labels.hashes()
        order = np.argsort(hashes)
        self.firsts = sorted({*hashes[order[np.arange(count) * len(order) // count]].tolist()})
        self.places = np.split(order, hashes[order].searchsorted(np.array(self.firsts[1:], np.uint64)))
        self.firsts[0] = 0

    def forms(self, number: int) -> list[Form]:
        own = self.places[number]
        return [partial(asyncio.to_thread, lambda: Rows(self._labels.take(own), self._matrix[own], own))]


async def recompute_on_nodes(
    result: ResultFolder, tell: OnStep, query: Query, *, is_local: bool
) -> Verification:
    """The nodes of a cluster that `is_local` may see the result's files."""
    summary, note = result.summary, []
    if (own := summary.dataset) and query.window and own.name == (now := query.window.record).name:
        note = [f"it is of version {own.version}, and {now.name} is now at {now.version}"] * (
            own.version != now.version
        )
    try:
        found = await _recompute(result, tell, query, is_local=is_local)
    except UnknownLabel as error:
        raise UnknownLabel("; ".join([str(error), *note])) from None
    found = msgspec.structs.replace(found, dataset_version=query.window and query.window.record.version)
    return (
        found if found.agrees else msgspec.structs.replace(found, disagreements=[*found.disagreements, *note])
    )


async def _recompute(result: ResultFolder, tell: OnStep, query: Query, *, is_local: bool) -> Verification:
    summary, at, superseded = result.summary, result.summary.slice_mode, None
    if query.window:
        row_counts.require_stored(query.window.record)
        schema = query.window.inputs.schema
    else:
        if summary.reading().knows_manifests:
            await query.check_manifests()
        by_file = {source.file: source for source in query.sources}
        query.sources = [by_file[file] for file in in_the_jobs_order(summary, list(by_file))]
        schema = await asyncio.to_thread(as_fitted, await query.schema(result.modes, is_refit=True), result)
        if schema.key:
            tell("comparing the keys", 0.0)
        superseded = await keys.settle(query, schema, summary.loss_name, by_arrow=True)
    model = await asyncio.to_thread(_model, result, schema.modes)
    count = exchange.range_count(query, 1 + sum(own.rows.nbytes for own in model.others))
    count = query.kept.setdefault("ranges", count)  # Also with fewer nodes.
    reading = Reading(schema, query.options, summary.loss_name, query.sources[0].holding)

    async def checked(
        step: str, long: LongFactor, null: Callable[[int], NullModel] | None = None
    ) -> list[Checked]:
        tell(step, 0.0)
        found = await Check(query, reading, model, long).run(partial(tell, step), null)
        result.check_unchanged()
        return found

    if "groups" not in query.kept:
        query.kept["groups"] = await asyncio.to_thread(_by_groups, result, model, count, is_shared=is_local)
    if groups := query.kept["groups"]:
        sums = [own.sums for own in await checked("recomputing", groups) if own.sums]
        whole = _added(_of_summed_rows(result, model, sums), sums, at, np.arange(len(sums))[:, None])
        return await asyncio.to_thread(
            concluded, summary, whole, superseded, math.fsum(own.entropy for own in sums)
        )

    whole = await asyncio.to_thread(recomputation_of, result)
    labels = await asyncio.to_thread(
        lambda: _labels(result.stored(result.modes[at]).labels(), schema.modes[at])
    )
    long = await asyncio.to_thread(_ByHashes, labels, whole.factors[at], count)
    _added(whole, [own.sums for own in await checked("recomputing", long) if own.sums], at, long.places)
    if whole.nnz and whole.needs_entries_again:
        shares, total = await asyncio.to_thread(whole.null_model)

        def of_range(number: int) -> NullModel:
            return NullModel([*shares[:at], shares[at][long.places[number]], *shares[at + 1 :]], total)

        again = await checked("recomputing the null loss", long, of_range)
        whole.null_at_entries = math.fsum(own.null_loss or 0.0 for own in again)
    return await asyncio.to_thread(concluded, summary, whole, superseded)


def _model(result: ResultFolder, modes: tuple[Mode, ...]) -> Model:
    summary, at = result.summary, result.summary.slice_mode
    factors = ((result.stored(name), mode) for name, mode in zip(result.modes, modes, strict=True))
    others = [
        Rows(_labels(own.labels(), mode), own.matrix()) for own, mode in factors if mode is not modes[at]
    ]
    loss = summary.loss_name, summary.epsilon, summary.only_given
    return Model(modes, at, others, summary.weights, *loss, mask_of(result), summary.layer_sizes, summary.nnz)


def _by_groups(result: ResultFolder, model: Model, count: int, *, is_shared: bool) -> _ByGroups | None:
    """None unless sums can stand for the long factor's rows, and its groups are enough ranges of hashes."""
    loss, at = loss_named(model.loss, model.epsilon), model.long_mode
    factor, mode = result.stored(result.modes[at]), model.modes[at]
    is_linear = loss.name == "poisson" and null_needs_only_margins(loss, result.shape, model.nnz)
    if (
        not is_linear
        or model.only_given
        or (model.mask and at in model.mask.modes)
        or 4 * factor.group_count < count
    ):
        return None

    def ends_of(_: int, labels: pa.Array) -> tuple[int, int]:
        hashes = _labels(labels, mode).hashes()
        return int(hashes.min()), int(hashes.max())

    ends = factor.map_labels(ends_of)
    if any(last >= first for (_, last), (first, _) in itertools.pairwise(ends)):
        return None
    return _ByGroups(factor, mode, [first for first, _ in ends], count, is_shared=is_shared)


def _of_summed_rows(result: ResultFolder, model: Model, sums: Sequence[RangeSums]) -> Recomputation:
    """With one row for each range."""
    summary, factors = result.summary, [own.rows for own in model.others]
    factors.insert(model.long_mode, np.array([own.row for own in sums]))
    layout = [1] * len(factors), model.long_mode, [[len(rows)] for rows in factors]
    settings = msgspec.convert(summary.options, Settings)
    return Recomputation(
        settings, factors, result.weights, *layout, summary.nnz, summary.epsilon, summary.sampling, model.mask
    )


def _added(
    whole: Recomputation, sums: Sequence[RangeSums], long_mode: int, places: Iterable[Array]
) -> Recomputation:
    """`places` has each range's rows of the long mode."""
    for own, rows in zip(sums, places, strict=True):
        margins = [(rows if at == long_mode else slice(None), each) for at, each in enumerate(own.margins)]
        whole.add_sums(own.nnz, own.total, own.terms, margins, own.anchors)
    return whole


def _labels(labels: pa.Array, mode: Mode) -> Labels:
    return Labels.from_arrow(comparable(labels, mode))
