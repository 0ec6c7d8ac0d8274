"""A result's input, read again for verification. It shares the file readers with a fit, and nothing after."""

import functools
import math
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
from msgspec.structs import replace

from elastic_cp import objects, resources
from elastic_cp.client.results.factor import damage_named
from elastic_cp.client.results.folder import ResultFolder
from elastic_cp.client.results.lookup import ABSENT, RowLookup
from elastic_cp.client.verify.buckets import Batches, CellBuckets, Packed
from elastic_cp.errors import ElasticError, InputError
from elastic_cp.model.losses import loss_named
from elastic_cp.model.scoring.recompute import EntrySums
from elastic_cp.tensor.arrays import is_text
from elastic_cp.tensor.factor_files import LABEL
from elastic_cp.tensor.input.files import local_files
from elastic_cp.tensor.input.reading import Piece, pieces_of, read_schemas, read_whole
from elastic_cp.tensor.input.search import was_taken
from elastic_cp.tensor.source import Batch, InputFile, InputOptions, Mode

_SHARE_OF_MEMORY = 0.25

OnStep = Callable[[str, float], None]
"""Is told the step under way, and how much of it is done."""


class Input:
    """All or some of a result's files, read as its job read them."""

    def __init__(self, result: ResultFolder, files: list[InputFile], pool: ThreadPoolExecutor) -> None:
        self.pool = pool
        self.loss = loss_named(result.summary.loss_name, result.summary.epsilon)
        self.pieces = pieces_of(files)
        self.rows = sum(file.rows for file in files)
        self._options = msgspec.convert(result.summary.options, InputOptions)
        schema = read_schemas(files, self._options, pool, fitted=result.modes, is_refit=True)
        by_name = {mode.name: mode for mode in schema.modes}
        self.schema = replace(schema, modes=tuple(_as_fitted(by_name[name], result) for name in result.modes))

    def batches(self, piece: Piece) -> Iterator[Batch]:
        return read_whole(piece, self.schema, self._options, self.loss.first_bad)


def files_of(result: ResultFolder, paths: Sequence[str]) -> list[InputFile]:
    """Listed as the result's job listed them."""
    options, patterns = (
        msgspec.convert(result.summary.options, InputOptions),
        list(map(objects.absolute, paths)),
    )
    files = local_files(paths, by_suffix=options.first_edition, uncommitted=options.reader_edition < 5)
    return [file for file in files if was_taken(options.reader_edition, patterns, file.path)] or files


def _as_fitted(mode: Mode, result: ResultFolder) -> Mode:
    """With what the job may have learned from other files."""
    mode = replace(mode, date_order=mode.date_order or result.summary.date_orders.get(mode.name))
    for path in result.files(mode.name)[:1]:
        with damage_named(path):
            kinds = [field.type for field in pq.read_schema(path) if field.name == LABEL]
            if any(is_text(kind) or (kind == pa.uint64() and not mode.declared) for kind in kinds):
                return replace(mode, kind="text")
    return mode


def comparable(labels: pa.Array, mode: Mode) -> pa.Array:
    """Labels of the input or of the result, in one type."""
    try:
        return labels.cast(pa.int64() if mode.kind == "integer" else pa.large_string())
    except pa.ArrowException:
        raise InputError(f"the input's labels of {mode.name!r} are not of the result's type") from None


def unknown_label(place: str, mode: Mode, label: pa.Scalar) -> ElasticError:
    return ElasticError(
        f"{place} has the {mode.name} {label.as_py()!r}, and the result has no row for it, so the result is "
        "not of this input"
    )


class Entries:
    """The input's cells, with repeats summed, in terms of the positions of their labels."""

    def __init__(self, source: Input, labels: Sequence[pa.Array]) -> None:
        self._input = source
        self._lookups = list(map(RowLookup, map(comparable, labels, source.schema.modes)))
        self._buckets = CellBuckets(list(map(len, labels)), source.rows, least_buckets=2 * resources.cores())

    def add_to(self, sums: EntrySums, memory_bytes: int | None, tell: OnStep) -> None:
        for wanted in self._passes(memory_bytes or int(resources.memory_bytes() * _SHARE_OF_MEMORY)):
            self._add(sums, wanted, tell)

    def _passes(self, budget_bytes: int) -> list[range]:
        """The buckets that each reading of the input keeps."""
        rows, count = self._input.rows, self._buckets.count
        sample = self._read(range(count), self._input.pieces[0]) if rows > 10**7 else []
        needed_bytes = rows * self._buckets.row_bytes(sample)
        step = math.ceil(count / max(1, math.ceil(needed_bytes / budget_bytes)))
        return [range(start, min(start + step, count)) for start in range(0, count, step)]

    def _add(self, sums: EntrySums, wanted: range, tell: OnStep) -> None:
        pool, pieces = self._input.pool, self._input.pieces
        read: list[Packed] = []
        for done, packed in enumerate(pool.map(functools.partial(self._read, wanted), pieces)):
            read += packed
            tell("reading the input", (done + 1) / len(pieces))
        if not read:
            return
        batches = Batches(read)

        def add(bucket: int) -> int:
            for indices, values in self._buckets.cells(batches, bucket):
                sums.add(indices, np.minimum(values, 1) if self._input.loss.binary else values)
            return bucket

        for bucket in pool.map(add, wanted):
            tell("recomputing", (bucket + 1) / self._buckets.count)

    def _read(self, wanted: range, piece: Piece) -> list[Packed]:
        packed = []
        for batch in self._input.batches(piece):
            indices = [
                lookup.rows(labels) for lookup, labels in zip(self._lookups, batch.labels, strict=True)
            ]
            for mode, rows, labels in zip(self._input.schema.modes, indices, batch.labels, strict=True):
                if rows.min(initial=0) == ABSENT:
                    raise unknown_label(piece.file.path, mode, labels[int(rows.argmin())])
            packed.append(self._buckets.pack(indices, batch.values, wanted))
        return packed
