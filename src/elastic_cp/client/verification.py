"""Recomputes a result's loss and fit from its exported factors and the input, in float64.

It shares the file readers with a fit, and nothing after them: cells are matched, summed and scored here.
"""

import functools
import math
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import msgspec
import numpy as np
import pyarrow as pa

from elastic_cp import resources
from elastic_cp.client.buckets import Batches, CellBuckets, Packed
from elastic_cp.client.lookup import ABSENT, RowLookup
from elastic_cp.client.options import Location
from elastic_cp.client.result import Result
from elastic_cp.client.tables import as_paths
from elastic_cp.errors import ElasticError, InputError
from elastic_cp.model.losses import loss_named
from elastic_cp.model.problem import Settings
from elastic_cp.model.recompute import Recomputation
from elastic_cp.tensor.files import local_files
from elastic_cp.tensor.reading import read_piece, read_schemas
from elastic_cp.tensor.source import InputFile, InputOptions

TOLERANCE = 1e-6
_SHARE_OF_MEMORY = 0.25

OnStep = Callable[[str, float], None]
"""Is told the step under way, and how much of it is done."""


class Verification(msgspec.Struct, frozen=True, kw_only=True):
    """The recomputed figures."""

    agrees: bool
    disagreements: list[str]
    loss: float
    relative_error: float
    """Of the reported loss."""
    null_loss: float
    fit: float
    nnz: int


def verify(
    result: Result | Location, data: Any, *, memory_bytes: int | None = None, on_step: OnStep | None = None
) -> Verification:
    """`data` is what was fitted, in any form that `fit` takes.

    Entries take about 8 bytes each. If they need more than `memory_bytes`, by default a quarter of the
    machine's, the input is read several times. The factors are held in memory besides.
    """
    result = result if isinstance(result, Result) else Result(result)
    summary = result.summary
    settings = msgspec.convert(summary.options, Settings)
    tell = on_step or (lambda step, done: None)
    with as_paths(data) as paths, resources.thread_pool() as pool:
        tell("reading the factors", 0.0)
        matrices = pool.map(result.matrix, result.modes)
        entries = _Entries(result, local_files(paths), pool)
        recomputation = Recomputation(
            settings,
            list(matrices),
            result.weights,
            summary.grid,
            summary.slice_mode,
            summary.layer_sizes,
            summary.nnz,
        )
        budget_bytes = memory_bytes or int(resources.memory_bytes() * _SHARE_OF_MEMORY)
        nnz = sum(entries.add_to(recomputation, wanted, tell) for wanted in entries.passes(budget_bytes))
        if not nnz:
            raise InputError("the input has no entries")
        score, baseline = recomputation.result(pool.map)

    deviance = baseline.null - baseline.saturated
    fit = baseline.fit(score.loss)
    # A near-perfect fit has a loss near zero, which is only known to a share of the null loss.
    scale = max(abs(score.loss), 1e-6 * abs(baseline.null), math.ulp(0.0))
    checks = {
        "loss": (summary.loss, score.loss, TOLERANCE * scale),
        "null loss": (summary.null_loss, baseline.null, TOLERANCE * abs(baseline.null)),
        "fit": (summary.fit, fit, TOLERANCE * (abs(baseline.null) + scale) / (abs(deviance) or 1.0)),
        "number of nonzeros": (summary.nnz, nnz, 0),
    }
    disagreements = [
        f"the {name} is reported as {reported:.12g}, but recomputes to {found:.12g}"
        for name, (reported, found, allowed) in checks.items()
        if not abs(reported - found) <= allowed
    ]
    return Verification(
        agrees=not disagreements,
        disagreements=disagreements,
        loss=score.loss,
        relative_error=abs(summary.loss - score.loss) / scale,
        null_loss=baseline.null,
        fit=fit,
        nnz=nnz,
    )


class _Entries:
    """The input's cells, in terms of the result's rows."""

    def __init__(self, result: Result, files: list[InputFile], pool: ThreadPoolExecutor) -> None:
        self._pool = pool
        self._modes = result.modes
        self._loss = loss_named(result.summary.loss_name)
        self._options = msgspec.convert(result.summary.options, InputOptions)
        schema = read_schemas(files, self._options, pool)
        by_name = {mode.name: mode for mode in schema.modes}
        if by_name.keys() != set(result.modes):
            raise InputError(
                f"the input has the modes {', '.join(by_name)}, but the result has {', '.join(result.modes)}"
            )
        self._schema = msgspec.structs.replace(schema, modes=tuple(by_name[name] for name in result.modes))
        self._lookups = []
        for mode in self._schema.modes:
            labels = result.labels(mode.name)
            try:
                labels = labels.cast(pa.int64() if mode.kind == "integer" else pa.large_string())
            except pa.ArrowException:
                raise InputError(
                    f"the input's labels of {mode.name!r} are not of the result's type"
                ) from None
            self._lookups.append(RowLookup(labels))
        self._pieces = [(file, piece) for file in files for piece in range(file.pieces)]
        self._rows = sum(file.rows for file in files)
        self._buckets = CellBuckets(result.shape, self._rows, least_buckets=2 * resources.cores())

    def passes(self, budget_bytes: int) -> list[range]:
        """The buckets that each reading of the input keeps."""
        sample = self._read(range(self._buckets.count), self._pieces[0]) if self._rows > 10**7 else []
        needed_bytes = self._rows * self._buckets.row_bytes(sample)
        count = self._buckets.count
        step = math.ceil(count / max(1, math.ceil(needed_bytes / budget_bytes)))
        return [range(start, min(start + step, count)) for start in range(0, count, step)]

    def add_to(self, recomputation: Recomputation, wanted: range, tell: OnStep) -> int:
        """Returns the number of nonzero cells in the wanted buckets."""
        read: list[Packed] = []
        for done, packed in enumerate(self._pool.map(functools.partial(self._read, wanted), self._pieces)):
            read += packed
            tell("reading the input", (done + 1) / len(self._pieces))
        if not read:
            return 0
        batches = Batches(read)

        def add(bucket: int) -> int:
            count = 0
            for indices, values in self._buckets.cells(batches, bucket):
                recomputation.add(indices, np.minimum(values, 1) if self._loss.binary else values)
                count += len(values)
            return count

        nnz = 0
        for bucket, count in zip(wanted, self._pool.map(add, wanted), strict=True):
            nnz += count
            tell("recomputing", (bucket + 1) / self._buckets.count)
        return nnz

    def _read(self, wanted: range, piece: tuple[InputFile, int]) -> list[Packed]:
        packed = []
        for batch in read_piece(*piece, self._schema, self._options, self._loss.first_bad):
            indices = [
                lookup.rows(labels) for lookup, labels in zip(self._lookups, batch.labels, strict=True)
            ]
            for mode, rows, labels in zip(self._modes, indices, batch.labels, strict=True):
                if rows.min(initial=0) == ABSENT:
                    raise ElasticError(
                        f"{piece[0].path} has the {mode} {labels[int(rows.argmin())].as_py()!r}, and the "
                        "result has no row for it, so the result is not of this input"
                    )
            packed.append(self._buckets.pack(indices, batch.values, wanted))
        return packed
