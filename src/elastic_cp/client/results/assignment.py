"""A mode's factor as each label's expected counts."""

import functools
import math
from collections.abc import Sequence
from contextlib import AbstractContextManager
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from elastic_cp.client import workers
from elastic_cp.client.results.factor import Factor
from elastic_cp.client.results.folder import ResultFolder
from elastic_cp.client.results.spread import spread_of
from elastic_cp.client.results.synced import write_synced
from elastic_cp.errors import InputError
from elastic_cp.model.block import Array
from elastic_cp.model.losses import Poisson, loss_named
from elastic_cp.tensor.arrays import as_arrow
from elastic_cp.tensor.factor_files import LABEL
from elastic_cp.tensor.members import memberships

MOST_ERROR = 0.02
TIE = 0.01
_BATCH_ROWS = 1 << 13


def require_counts(result: ResultFolder, mode: str) -> None:
    """Refuses a mode whose rows, times the weights, are not its labels' counts in the input.

    Only the Poisson loss makes a fit keep each label's total. The losses of odds do while those are small.
    """
    summary, cause = result.summary, None
    loss = loss_named(summary.loss_name)
    total = summary.nnz if loss.binary else summary.total
    fitted = result.weights.sum() / loss.model_for(np.ones(()))
    adds_up = total is not None and abs(fitted - total) <= MOST_ERROR * total
    if summary.options.get("ridge") and not adds_up:
        cause = "was fitted with --ridge, which has shrunk its counts"
    elif loss.binary and not adds_up:
        cause = "has odds that are far above the counts"
    elif not (loss.by_counts or (isinstance(loss, Poisson) and _are_small_odds(result, mode, fitted))):
        cause = f"has the {loss.name} loss, under which its sums by {mode} are not the input's"
    elif mode in map(summary.names.called, summary.options.get("fix") or ()):
        cause = f"held {mode} fixed, so its sums by {mode} are not the input's"
    elif not summary.converged and result.mode_index(mode) != summary.slice_mode:
        cause = f"has not converged, so its sums by {mode} are not the input's"
    if cause:
        raise InputError(f"{result.location} {cause}; give the input as well, and its counts are divided up")


def _are_small_odds(result: ResultFolder, mode: str, total: float) -> bool:
    """A count weighs less by about its cell's odds, so a label's total is off by those over its own root."""
    spreads = [result.summary.spread.get(each) or spread_of(result, each) for each in result.modes]
    cells = np.prod([np.maximum(each.effective, 1) for each in spreads if each], axis=0)
    odds = result.weights @ (result.weights / cells) / result.weights.sum()
    return bool(odds <= MOST_ERROR * math.sqrt(total / result.shape[result.mode_index(mode)]))


def writers_for(result: ResultFolder, mode: str) -> AbstractContextManager[workers.Map]:
    return workers.started([__name__], result.shape[result.mode_index(mode)] * result.rank // 4)


def write_assignment(
    result: ResultFolder, mode: str, folder: Path, mapped: workers.Map, unit: float = 1.0
) -> None:
    """One file for each row group of the factor. `unit` is the count that a model of 1 stands for."""
    factor = result.stored(mode)
    paths = [folder / f"part-{number:06d}.parquet" for number in range(factor.group_count)]
    for path in paths:
        path.touch()  # With this process's permissions.
    write = functools.partial(_write, factor, result.components, (unit * result.weights)[:, None])
    list(mapped(write, [{number: paths[number] for number in own} for own in workers.shares(len(paths))]))


def _write(factor: Factor, components: Sequence[str], weights: Array, paths: dict[int, Path]) -> None:
    groups = factor.groups()
    for number, path in paths.items():
        batches = [
            _batch(components, labels[at : at + _BATCH_ROWS], rows.T[:, at : at + _BATCH_ROWS] * weights)
            for labels, rows in groups[number]
            for at in range(0, len(rows), _BATCH_ROWS)
        ]
        table, sink = pa.Table.from_batches(batches), pa.BufferOutputStream()
        pq.write_table(table, sink, compression="zstd", use_dictionary=["component"], write_statistics=False)
        write_synced(path, sink.getvalue())


def sizes_of(result: ResultFolder, mode: str, names: Sequence[str], unit: float = 1.0) -> pa.Table:
    """How many labels have each component as their largest. A last row has any that have no count."""

    def counted(rows: Array) -> Array:
        counts = rows.T * (unit * result.weights)[:, None]
        largest = np.where(counts.sum(axis=0) > 0, _largest(counts), result.rank)
        return np.bincount(largest, minlength=result.rank + 1)

    sizes = np.sum(result.map_parts(mode, counted), axis=0)
    given: list[str | None] = [name or None for name in names] or [None] * result.rank
    columns = {"component": [*result.components, None], "name": pa.array([*given, None], pa.string())}
    return pa.table({**columns, "riders": sizes})[: result.rank + bool(sizes[-1])]


def _largest(counts: Array) -> Array:
    """The first of those that tie, as a commuter's mornings and evenings do but for their last digits."""
    most, largest = counts.max(axis=0) * (1 - TIE), np.zeros(counts.shape[1], np.int32)
    for component in reversed(range(len(counts))):  # `argmax` would turn the whole array first.
        largest[counts[component] >= most] = component
    return largest


def _batch(names: Sequence[str], labels: pa.Array, counts: Array) -> pa.RecordBatch:
    """`counts` has a row for each component. A label with no count has no component."""
    totals, largest = counts.sum(axis=0), _largest(counts)
    has_count = pa.py_buffer(np.packbits(totals > 0, bitorder="little"))
    components = pa.Array.from_buffers(pa.int32(), len(largest), [has_count, pa.py_buffer(largest)])
    own, rows = np.divmod(np.flatnonzero(memberships(counts)).astype(np.int32), len(labels))
    starts = np.cumsum(np.bincount(rows + 1, minlength=len(labels) + 1), dtype=np.int32)
    member_of = pa.ListArray.from_arrays(as_arrow(starts), as_arrow(own[np.argsort(rows, kind="stable")]))
    columns = [labels, components, as_arrow(totals), *map(as_arrow, counts.astype(np.float32)), member_of]
    named = zip([LABEL, "component", "count", *names, "member_of"], columns, strict=True)
    schema = pa.schema(pa.field(name, own.type, nullable=name not in names) for name, own in named)
    return pa.RecordBatch.from_arrays(columns, schema=schema)
