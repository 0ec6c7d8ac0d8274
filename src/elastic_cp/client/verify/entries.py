"""A result's input, read again for verification. It shares only the rules for cells with a fit."""

import abc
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
from elastic_cp.client.results.lookup import ABSENT, RowLookup
from elastic_cp.client.results.summary import Summary
from elastic_cp.client.verify import keys
from elastic_cp.client.verify.buckets import Batches, CellBuckets, Packed
from elastic_cp.client.verify.key_files import KeyFile
from elastic_cp.errors import ElasticError, InputError
from elastic_cp.model.block import Array
from elastic_cp.model.losses import loss_named
from elastic_cp.model.scoring.recompute import EntrySums
from elastic_cp.tensor.arrays import as_arrow, is_text
from elastic_cp.tensor.factor_files import LABEL
from elastic_cp.tensor.input.batch_reader import Piece, pieces_of, read_schemas, read_whole
from elastic_cp.tensor.input.columns.choice import NoColumnToFilter
from elastic_cp.tensor.source import Batch, InputFile, InputOptions, Mode, Schema

_SHARE_OF_MEMORY = 0.25
_PIECE_SHIFT = 38
"""A row's position is its piece's number, then its own from 1. At 0 are other machines' rows before it."""

OnStep = Callable[[str, float], None]
"""Is told the step under way, and how much of it is done."""


class _ByArrow(InputOptions, frozen=True):
    """A fault in the loader's own decoders must not be repeated here."""

    decodes_natively = False


def require_whole(result: ResultFolder) -> None:
    if result.summary.erased_labels:
        raise InputError(f"{result.location} cannot be verified, since `erase` has removed some of its rows")


class Rows(abc.ABC):
    """Those that a result is held against."""

    schema: Schema
    pieces: list[Piece]
    rows: int
    """Roughly."""

    def __init__(self, summary: Summary, pool: ThreadPoolExecutor) -> None:
        self.pool, self._job = pool, summary.job
        self.loss = loss_named(summary.loss_name, summary.epsilon)

    @abc.abstractmethod
    def batches(self, piece: int) -> Iterator[Batch]:
        """Of the rows that count."""


class Input(Rows):
    """All or some of a result's files, read as its job read them."""

    def __init__(
        self, result: ResultFolder, files: list[InputFile], pool: ThreadPoolExecutor, *, apart: bool = False
    ) -> None:
        """With `apart`, small files are not joined, since other machines' files may come between them."""
        require_whole(result)
        super().__init__(result.summary, pool)
        self._options = msgspec.convert(result.summary.options, _ByArrow)
        self.numbers = numbers_in_job(result.summary, files) if self._options.key else {}
        """Of those files that the job read. Its order decides between rows, wherever the files are now."""
        is_known = len(self.numbers) == len(files)
        ordered = sorted(files, key=lambda file: self.numbers[file.path]) if is_known else files
        self.pieces = (
            [each for file in ordered for each in pieces_of([file])] if apart else pieces_of(ordered)
        )
        self.rows = sum(file.rows for file in files)
        self.superseded: Array = np.empty(0, np.int64)
        try:
            schema = read_schemas(files, self._options, pool, fitted=result.modes, is_refit=True)
        except NoColumnToFilter:  # The comparison will tell whether the files were filtered already.
            own = tuple(each for each in self._options.where if not each.is_of_dataset)
            self._options = replace(self._options, where=own)
            schema = read_schemas(files, self._options, pool, fitted=result.modes, is_refit=True)
        by_name = {mode.name: mode for mode in schema.modes}
        modes = tuple(_as_fitted(by_name[name], result) for name in result.modes)
        orders = {mode.source.lower(): mode.date_order for mode in modes}
        key = (
            replace(each, date_order=each.date_order or orders.get(each.source.lower()))
            for each in schema.key
        )
        self.schema = replace(schema, modes=modes, key=tuple(key))

    def settle(self, others: Sequence[KeyFile], memory_bytes: int | None, tell: OnStep) -> None:
        """From now on `batches` leaves out a row if a later one, here or in `others`, has its key."""
        if not self.schema.key:
            return
        tell("comparing the keys", 0.0)
        own_files = [self.numbers[piece.file.path] for piece in self.pieces] if others else []

        def foreign(file: KeyFile, group: int) -> Iterator[tuple[Array, Array]]:
            for digests, numbers in file.group(group):
                rows = ~np.isin(numbers, own_files)
                yield digests[rows], np.searchsorted(own_files, numbers[rows]) << _PIECE_SHIFT

        sources = [functools.partial(self.keys, piece) for piece in range(len(self.pieces))]
        sources += [
            functools.partial(foreign, file, group) for file in others for group in range(file.groups)
        ]
        rows = self.rows + sum(file.rows for file in others)
        found = keys.superseded(sources, rows, budget(memory_bytes), self.pool)
        self.superseded = found[found % (1 << _PIECE_SHIFT) > 0]

    def keys(self, piece: int) -> Iterator[tuple[Array, Array]]:
        """The digests and the positions of the rows that have a key, whether a filter drops them or not."""
        for batch, positions in self._all_rows(piece):
            keyed = positions if batch.keyed_at is None else positions[batch.keyed_at]
            yield keys.with_order(keys.digests(batch.keys, self._job), batch.order), keyed

    def batches(self, piece: int) -> Iterator[Batch]:
        if not len(self.superseded):
            yield from self._read(piece)
            return
        for batch, positions in self._all_rows(piece):
            if len(kept := positions if batch.kept_at is None else positions[batch.kept_at]):
                near = self.superseded[slice(*np.searchsorted(self.superseded, [kept[0], kept[-1] + 1]))]
                rows = np.flatnonzero(~np.isin(kept, near))
                yield Batch([labels.take(as_arrow(rows)) for labels in batch.labels], batch.values[rows])

    def _all_rows(self, piece: int) -> Iterator[tuple[Batch, Array]]:
        start = (piece << _PIECE_SHIFT) + 1
        for batch in self._read(piece):
            yield batch, np.arange(start, start := start + len(batch.values) + batch.dropped)

    def _read(self, piece: int) -> Iterator[Batch]:
        return read_whole(self.pieces[piece], self.schema, self._options, self.loss.first_bad)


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


def budget(memory_bytes: int | None) -> int:
    return memory_bytes or int(resources.memory_bytes() * _SHARE_OF_MEMORY)


def _as_fitted(mode: Mode, result: ResultFolder) -> Mode:
    """With what the job may have learned from other files."""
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


def comparable(labels: pa.Array, mode: Mode) -> pa.Array:
    """Labels of the input or of the result, in one type."""
    try:
        return labels.cast(pa.int64() if mode.kind == "integer" else pa.large_string())
    except pa.ArrowException:
        raise InputError(f"the input's labels of {mode.name!r} are not of the result's type") from None


class UnknownLabel(ElasticError):
    pass


def unknown_label(place: str, mode: Mode, label: pa.Scalar) -> UnknownLabel:
    return UnknownLabel(
        f"{place} has the {mode.name} {label.as_py()!r}, and the result has no row for it, so the result is "
        "not of this input"
    )


class Entries:
    """The input's cells, with repeats summed, in terms of the positions of their labels."""

    def __init__(self, source: Rows, labels: Sequence[pa.Array], threads: int = 0) -> None:
        self._input = source
        self._lookups = list(map(RowLookup, map(comparable, labels, source.schema.modes)))
        self._buckets = CellBuckets(
            list(map(len, labels)), source.rows, least_buckets=2 * (threads or resources.cores())
        )

    def add_to(self, sums: EntrySums, memory_bytes: int | None, tell: OnStep) -> None:
        for wanted in self._passes(budget(memory_bytes)):
            self._add(sums, wanted, tell)

    def _passes(self, budget_bytes: int) -> list[range]:
        """The buckets that each reading of the input keeps."""
        rows, count = self._input.rows, self._buckets.count
        sample = self._read(range(count), 0) if rows > 10**7 else []
        needed_bytes = rows * self._buckets.row_bytes(sample)
        step = math.ceil(count / max(1, math.ceil(needed_bytes / budget_bytes)))
        return [range(start, min(start + step, count)) for start in range(0, count, step)]

    def _add(self, sums: EntrySums, wanted: range, tell: OnStep) -> None:
        pool, pieces = self._input.pool, self._input.pieces
        read: list[Packed] = []
        for done, packed in enumerate(pool.map(functools.partial(self._read, wanted), range(len(pieces)))):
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

    def _read(self, wanted: range, piece: int) -> list[Packed]:
        packed = []
        for batch in self._input.batches(piece):
            indices = [
                lookup.rows(labels) for lookup, labels in zip(self._lookups, batch.labels, strict=True)
            ]
            for mode, rows, labels in zip(self._input.schema.modes, indices, batch.labels, strict=True):
                if rows.min(initial=0) == ABSENT:
                    raise unknown_label(self._input.pieces[piece].file.path, mode, labels[int(rows.argmin())])
            packed.append(self._buckets.pack(indices, batch.values, wanted))
        return packed
