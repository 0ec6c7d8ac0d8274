"""Verifies a Poisson fit of a dataset, a row group of its long factor at a time.

Such a group has one range of the labels' hashes, as stored tiles do. So no cell has rows in two ranges,
and no process needs the whole factor. The loss of the absent cells is linear in each factor, so there the sum
of a group's rows stands for them all.
"""

import dataclasses
import functools
import itertools
import math
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import AbstractContextManager
from typing import NamedTuple

import msgspec
import numpy as np
import pyarrow as pa

from elastic_cp import resources
from elastic_cp.client import workers
from elastic_cp.client.results.factor import Factor
from elastic_cp.client.results.folder import ResultFolder
from elastic_cp.client.results.summary import Summary
from elastic_cp.client.verify.entries import Entries, OnStep, Rows, budget, comparable
from elastic_cp.client.verify.verification import Verification, judge, total_of
from elastic_cp.client.verify.weights import mask_of
from elastic_cp.errors import InputError
from elastic_cp.model.block import Array
from elastic_cp.model.losses import loss_named
from elastic_cp.model.mask import Mask
from elastic_cp.model.problem import Settings
from elastic_cp.model.scoring.anchors import Anchors
from elastic_cp.model.scoring.baseline import null_needs_only_margins
from elastic_cp.model.scoring.recompute import EntrySums, Recomputation, Terms
from elastic_cp.tensor.input.dataset_inspection import Stored
from elastic_cp.tensor.labelling.labels import Labels
from elastic_cp.tensor.source import Batch, Mode
from elastic_cp.tensor.stored.batches import ALL_HASHES

ROWS_A_ROUND = 50_000_000
"""For each worker. Progress shows only as a round ends."""


class StoredInput(Rows):
    def __init__(
        self, summary: Summary, stored: Stored, pool: ThreadPoolExecutor, hashes: range = ALL_HASHES
    ) -> None:
        super().__init__(summary, pool)
        self._stored, self._hashes, self.schema, self.pieces = (
            stored,
            hashes,
            stored.schema,
            stored.pieces(hashes),
        )
        self.rows = stored.rows * (hashes.stop - hashes.start) // ALL_HASHES.stop

    def batches(self, piece: int) -> Iterator[Batch]:
        return self._stored.read(self.pieces[piece], self.schema, self._hashes)


class _Sums(NamedTuple):
    nnz: int
    terms: Terms
    margins: list[Array]
    row: Array
    """In these two, all the group's labels are as one."""
    entropy: float
    """What the null loss gains when they are told apart."""


@dataclasses.dataclass(frozen=True)
class _Check:
    summary: Summary
    connect: Callable[[], AbstractContextManager[Stored]]
    long: Factor
    short: list[tuple[pa.Array, Array]]
    mask: Mask | None
    memory_bytes: int

    def __call__(self, groups: list[tuple[int, range]]) -> list[_Sums]:
        with self.connect() as stored, resources.thread_pool(1) as pool:
            return [self._sums(at, StoredInput(self.summary, stored, pool, hashes)) for at, hashes in groups]

    def _sums(self, group: int, source: Rows) -> _Sums:
        summary, at = self.summary, self.summary.slice_mode
        labels, factors = zip(*self.short[:at], self.long.group(group), *self.short[at:], strict=True)
        anchors = Anchors(summary.layer_sizes, summary.nnz)
        sums = EntrySums(source.loss, factors, summary.weights, anchors, self.mask)
        if source.pieces:
            Entries(source, labels, threads=1).add_to(sums, self.memory_bytes, lambda step, done: None)
        own, sums.margins[at] = sums.margins[at][sums.margins[at] > 0], sums.margins[at].sum(keepdims=True)
        entropy = -float((own * np.log(own / own.sum())).sum())
        return _Sums(sums.nnz, sums.terms(), sums.margins, factors[at].sum(axis=0, dtype=np.float64), entropy)


def recompute(
    result: ResultFolder,
    stored: Stored,
    connect: Callable[[], AbstractContextManager[Stored]],
    mapped: workers.Map,
    memory_bytes: int | None,
    tell: OnStep,
) -> Verification | None:
    """None if the result is not of that kind. `connect` gives `stored` again in any process."""
    summary, at, holding = result.summary, result.summary.slice_mode, stored.holding
    mode, long, loss = (
        stored.schema.modes[at],
        result.stored(result.modes[at]),
        loss_named(summary.loss_name, summary.epsilon),
    )
    if not (
        loss.name == "poisson"
        and not summary.only_given
        and null_needs_only_margins(loss, summary.shape, summary.nnz)
        and mode.source.lower() == holding.schema.modes[holding.long_mode].source.lower()
        and 4 * long.group_count >= workers.count()
        and long.group_count * (sum(summary.shape) - summary.shape[at]) <= summary.nnz
    ):
        return None
    if (mask := mask_of(result)) and at in mask.modes:
        return None
    short = [
        (own.labels(), own.matrix()) for own in map(result.stored, result.modes[:at] + result.modes[at + 1 :])
    ]
    shares = workers.shares(long.group_count)
    ends = list(itertools.chain(*mapped(functools.partial(_ends_of, long, mode), shares)))
    if any(last >= first for (_, last), (first, _) in itertools.pairwise(ends)):
        return None
    cuts = [0, *(first for first, _ in ends[1:]), ALL_HASHES.stop]
    check, found = (
        _Check(summary, connect, long, short, mask, budget(memory_bytes) // len(shares) + 1),
        list[_Sums](),
    )
    tell("recomputing", 0.0)
    rounds = min(len(shares[-1]), 1 + summary.nnz // (ROWS_A_ROUND * len(shares)))
    for turn in range(rounds):
        parts = [[(group, range(*cuts[group : group + 2])) for group in own[turn::rounds]] for own in shares]
        for own in mapped(check, list(filter(None, parts))):
            found += own
            tell("recomputing", len(found) / long.group_count)
    if not (nnz := sum(own.nnz for own in found)):
        raise InputError("the input has no entries")

    factors = [rows for _, rows in short]
    factors.insert(at, np.array([own.row for own in found]))
    layout = [1] * len(factors), at, [[len(rows)] for rows in factors]
    settings = msgspec.convert(summary.options, Settings)
    whole = Recomputation(
        settings, factors, result.weights, *layout, summary.nnz, summary.epsilon, summary.sampling, mask
    )
    for group, own in enumerate(found):
        rows = [np.array([group]) if m == at else np.arange(len(each)) for m, each in enumerate(own.margins)]
        whole.add_sums(
            0, own.terms, list(zip(rows, own.margins, strict=True)), ()
        )  # Its cells are not these.
    score, baseline = whole.result()
    return judge(
        summary,
        score,
        baseline.null + math.fsum(own.entropy for own in found),
        baseline.saturated,
        nnz,
        totals=total_of(whole),
    )


def _ends_of(long: Factor, mode: Mode, groups: range) -> list[tuple[int, int]]:
    hashes = (Labels.from_arrow(comparable(long.labels_of(group), mode)).hashes() for group in groups)
    return [(int(own.min()), int(own.max())) for own in hashes]
