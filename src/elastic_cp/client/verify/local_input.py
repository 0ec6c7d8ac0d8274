"""A result's input files, read again on this machine for verification."""

import functools
import math
import operator
from collections import defaultdict
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
from msgspec.structs import replace

from elastic_cp import resources
from elastic_cp.client.results.factor import damage_named
from elastic_cp.client.results.folder import ResultFolder
from elastic_cp.client.results.summary import Summary
from elastic_cp.model.block import Array
from elastic_cp.model.losses import loss_named
from elastic_cp.model.scoring.recompute import EntrySums
from elastic_cp.tensor.arrays import is_text
from elastic_cp.tensor.factor_files import LABEL
from elastic_cp.tensor.input.batch_reader import pieces_of, read_schemas, read_whole
from elastic_cp.tensor.input.columns.choice import NoColumnToFilter
from elastic_cp.tensor.source import Batch, InputFile, Mode, Schema
from elastic_cp.tensor.verify import keys
from elastic_cp.tensor.verify.buckets import Packed
from elastic_cp.tensor.verify.entries import ByArrow, Entries, Gathered

_SHARE_OF_MEMORY = 0.25
_PIECE_SHIFT = 38
"""A row's position is its piece's number, and then its own."""

OnStep = Callable[[str, float], None]
"""Is told the step under way, and how much of it is done."""


class Input:
    """Read as the result's job read it, and several times if it would take more than `memory_bytes`."""

    def __init__(
        self, result: ResultFolder, files: list[InputFile], pool: ThreadPoolExecutor, memory_bytes: int | None
    ) -> None:
        summary, self._pool = result.summary, pool
        self._budget = memory_bytes or int(resources.memory_bytes() * _SHARE_OF_MEMORY)
        self._loss = loss_named(summary.loss_name, summary.epsilon)
        self._options = msgspec.convert(summary.options, ByArrow)
        self._pieces, self._rows = (
            pieces_of(in_the_jobs_order(summary, files)),
            sum(file.rows for file in files),
        )
        self.superseded: Array = np.empty(0, np.int64)
        try:
            schema = read_schemas(files, self._options, pool, fitted=result.modes, is_refit=True)
        except NoColumnToFilter:  # The comparison will tell whether the files were filtered already.
            own = tuple(each for each in self._options.where if not each.is_of_dataset)
            self._options = replace(self._options, where=own)
            schema = read_schemas(files, self._options, pool, fitted=result.modes, is_refit=True)
        self._schema = as_fitted(schema, result)

    def settle(self, tell: OnStep) -> None:
        """From now on a row is left out if a later one has its key."""

        def records(piece: int) -> Iterator[tuple[Array, Array]]:
            return (keys.of_batch(*own) for own in self._all_rows(piece))

        if self._schema.key:
            tell("comparing the keys", 0.0)
            sources = [functools.partial(records, piece) for piece in range(len(self._pieces))]
            self.superseded = keys.superseded(sources, self._rows, self._budget, self._pool)

    def entries(self, labels: Sequence[pa.Array]) -> Entries:
        return Entries(self._schema.modes, labels, self._rows, resources.cores())

    def add_to(self, sums: EntrySums, entries: Entries, tell: OnStep) -> None:
        count, pieces = entries.buckets.count, range(len(self._pieces))
        sample = self._packed(entries, range(count), 0) if self._rows > 10**7 else []
        needed_bytes = self._rows * entries.buckets.row_bytes(sample)
        step = math.ceil(count / max(1, math.ceil(needed_bytes / self._budget)))
        for wanted in (range(start, min(start + step, count)) for start in range(0, count, step)):
            for most_rows in (2 * self._rows * step / count, math.inf):
                read = Gathered(entries.buckets, wanted, most_rows)
                gather = functools.partial(self._gather, entries, wanted, read)
                for done, _ in enumerate(self._pool.map(gather, pieces), 1):
                    tell("reading the input", done / len(pieces))
                if not read.has_summed_too_soon:
                    break
            for bucket in self._pool.map(read.adder(sums, is_binary=self._loss.binary), wanted):
                tell("recomputing", (bucket + 1) / count)

    def _gather(self, entries: Entries, wanted: range, read: Gathered, piece: int) -> None:
        for packed in self._packed(entries, wanted, piece):
            read.add(packed)

    def _packed(self, entries: Entries, wanted: range, piece: int) -> list[Packed]:
        batches = (keys.without(*own, self.superseded) for own in self._all_rows(piece))
        return [entries.packed(batch, wanted, self._pieces[piece].file.path) for batch in batches]

    def _all_rows(self, piece: int) -> Iterator[tuple[Batch, Array]]:
        """With their positions, where a key needs them."""
        start = piece << _PIECE_SHIFT
        for batch in read_whole(self._pieces[piece], self._schema, self._options, self._loss.first_bad):
            yield batch, np.arange(start, start := start + batch.rows_read * bool(self._schema.key))


def in_the_jobs_order(summary: Summary, files: Sequence[InputFile]) -> list[InputFile]:
    """If the job read them all. That order decides between the rows of a key, wherever the files are now."""
    numbers = numbers_in_job(summary, files) if summary.options.get("key") else {}
    return sorted(files, key=lambda file: numbers[file.path]) if len(numbers) == len(files) else list(files)


def numbers_in_job(summary: Summary, files: Sequence[InputFile]) -> dict[str, int]:
    """By path, their places among the job's sorted paths. Of equal files, the name's end tells which."""
    left = defaultdict(list)
    for number, fitted in enumerate(sorted(summary.inputs, key=lambda each: each.path)):
        left[fitted.size, fitted.fingerprint].append((number, fitted.path))
    numbers = {}
    for file in files:
        if alike := left[file.size, file.fingerprint]:
            shared = [list(map(operator.eq, path[::-1], file.path[::-1])) for _, path in alike]
            numbers[file.path] = alike.pop(shared.index(max(shared)))[0]
    return numbers


def as_fitted(schema: Schema, result: ResultFolder) -> Schema:
    """With the result's modes, and with what the job may have learned from other files."""
    by_name = {mode.name: mode for mode in schema.modes}
    modes = tuple(_as_fitted(by_name[name], result) for name in result.modes)
    orders = {mode.source.lower(): mode.date_order for mode in modes}
    key = (replace(own, date_order=own.date_order or orders.get(own.source.lower())) for own in schema.key)
    return replace(schema, modes=modes, key=tuple(key))


def _as_fitted(mode: Mode, result: ResultFolder) -> Mode:
    mode = replace(mode, date_order=mode.date_order or result.summary.date_orders.get(mode.name))
    mode = replace(
        mode, has_service_days=mode.has_service_days or mode.name in result.summary.on_service_days
    )
    for path in result.files(mode.name)[:1]:
        with damage_named(path):
            kinds = [field.type for field in pq.read_schema(path) if field.name == LABEL]
            if any(is_text(kind) or (kind == pa.uint64() and not mode.declared) for kind in kinds):
                return replace(mode, kind="text")
    return mode
