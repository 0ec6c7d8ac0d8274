"""What a fit would see in the input, found on this machine before anyone waits for it."""

import copy
import math
import sys
from collections import Counter
from collections.abc import Callable, Iterable, Sequence
from functools import partial
from itertools import compress
from typing import Self

import msgspec
import numpy as np
import pyarrow as pa
from msgspec.structs import replace

from elastic_cp import resources
from elastic_cp.errors import InputError
from elastic_cp.model.losses import loss_named
from elastic_cp.model.problem import Settings
from elastic_cp.tensor.arrays import as_arrow, as_numpy
from elastic_cp.tensor.days.calendar import DayHours, date_of, joined_hours
from elastic_cp.tensor.days.closed_dates import missing_days, require_dates
from elastic_cp.tensor.days.hours import hours_of_batch
from elastic_cp.tensor.input import files as input_files
from elastic_cp.tensor.input import manifests
from elastic_cp.tensor.input.batch_reader import (
    Map,
    Piece,
    read_schemas,
)
from elastic_cp.tensor.input.columns.date_column import require_one_period
from elastic_cp.tensor.input.unknown.mode_match import masked_modes
from elastic_cp.tensor.labelling.labels import Labels, row_hashes
from elastic_cp.tensor.labelling.pairs import refuse_pairs
from elastic_cp.tensor.layout import needs
from elastic_cp.tensor.layout.grid import choose_grid, threads_for
from elastic_cp.tensor.layout.survey import (
    Survey,
    heaviest_shares,
    merge_surveys,
    survey,
)
from elastic_cp.tensor.local_input import LocalInput
from elastic_cp.tensor.repeats.counts import CellSample
from elastic_cp.tensor.source import NOTHING_SEEN, Batch, InputFile, InputOptions, Mode, Schema, Seen

ROWS_READ = 100_000_000
"""A larger input is sampled, by whole pieces. Only the columns of its long modes are read to the end."""
COUNTED_LABELS = 1 << 16
"""A mode with more labels than this is estimated from a sketch."""
BUSY_PART = 0.05
_ROWS_SURVEYED = 2_000_000
"""A survey costs more than all the rest, and only tells the busiest labels of long modes."""
_BUSIEST_SHOWN = 3
_SKETCH_HASHES = 1 << 16
_PAIRED_LABELS = 1 << 12


class ModeFacts(msgspec.Struct, frozen=True, kw_only=True):
    name: str
    column: str
    label_type: str
    size: int
    size_exact: bool
    """If not, a long mode's size is right to about 1%; a short mode may have unread labels."""
    busiest_share: float
    """Of all rows, held by the busiest label."""
    busy_share: float | None
    """Of all rows, held by the busiest 5% of labels. None if there are too many labels to count."""
    skew_exact: bool
    busiest: tuple[str, ...]
    busiest_shares: tuple[float, ...] = ()
    """Of all rows, held by each of `busiest`."""
    is_private: bool = False
    """If so, `busiest` is empty."""
    gives_dates: bool = False
    """Whether `rows_by_day` is of its column."""


class FileFacts(msgspec.Struct, frozen=True, kw_only=True):
    path: str
    size_bytes: int
    rows: int
    rows_exact: bool


class Inspection(msgspec.Struct, frozen=True, kw_only=True):
    modes: tuple[ModeFacts, ...]
    value: str | None
    """The column of values. Without one, each row counts 1."""
    value_range: tuple[float, float]
    """Among the rows read."""
    rows: int
    """Repeated cells are not yet summed, so this bounds the number of nonzeros."""
    rows_read: int
    dropped: int
    """Incomplete rows among those read."""
    superseded: int = 0
    """Rows that a later one with their key replaces. They are among no other figure's rows."""
    complete: bool
    """Whether every row was read and checked. If so, `rows`, `dropped` and `rows_by_day` are exact."""
    files: tuple[FileFacts, ...]
    rows_by_day: dict[str, int]
    """By local ISO date, among the rows read. Empty if no mode comes from a timestamp or a date."""
    has_personal_times: bool = False
    """No label of the longest mode was seen at two times, as with a time of signing up."""
    rank: int
    memory_bytes: int
    """An estimate for the tensor and its factors over all nodes, without the processes themselves."""
    version_bytes: int
    """An estimate for one copy of one saved version."""


def inspect(
    patterns: Sequence[str],
    options: InputOptions,
    rank: int = 32,
    loss: str = "poisson",
    *,
    rows_read: int = ROWS_READ,
    nodes: int = 2,
    mapped: Map = map,
) -> Inspection:
    """Reads up to about `rows_read` rows, and raises the errors that a fit would raise for them.

    The memory is that of a fit by so many `nodes`. `mapped` may work in other processes.
    """

    def in_shares(
        work: Callable[[Sequence[Piece]], "_FileCensus"], own: Sequence[Piece]
    ) -> Iterable["_FileCensus"]:
        size = -(-len(own) // resources.cores()) or 1
        return mapped(work, [own[at : at + size] for at in range(0, len(own), size)])

    first_bad = loss_named(loss).first_bad
    files = input_files.local_files(patterns)
    if options.where:
        rows_read = sys.maxsize  # A sample cannot tell how many rows of the other pieces are kept.
    manifests.check_here(patterns, files, options)
    with resources.thread_pool() as pool:
        schema = read_schemas(files, options, pool, mapped=mapped)
        pieces = (source := LocalInput(files, schema, options, first_bad, pool)).pieces
        share = min(1, rows_read / max(1, sum(file.rows for file in files)))
        chosen = np.linspace(0, len(pieces), math.ceil(len(pieces) * share), endpoint=False).astype(int)
        census = _FileCensus(source, schema, options, rows_read)
        for part in list(in_shares(partial(census.after, _FileCensus.read), [pieces[at] for at in chosen])):
            census.absorb(part)
        if not census.complete(files):
            for part in list(in_shares(partial(census.for_the_rest().after, _FileCensus.skim), pieces)):
                census.absorb(part)
        census.refuse_two_spellings()
        source.samples = census.samples
        source.refuse_repeats()
    census.require_all(is_sample=not census.complete(files))
    facts, complete = tuple(map(census.file_facts, files)), census.complete(files)
    modes = census.modes(sum(file.rows for file in facts), complete=complete)
    found = census.report(modes, facts, Settings(rank=rank, loss=loss), nodes, complete=complete)
    return replace(found, superseded=len(source.superseded.positions))


class _LabelCounts(msgspec.Struct, eq=False):
    """Exact rows for each label until the labels are too many, and their lowest hashes, which count them."""

    labels: Labels | None = None
    rows: np.ndarray = msgspec.field(default_factory=lambda: np.empty(0))
    overflowed: bool = False
    _lowest_hashes: np.ndarray = msgspec.field(default_factory=lambda: np.empty(0, np.uint64))

    def add(self, column: pa.Array) -> None:
        if self.overflowed and not pa.types.is_dictionary(column.type):
            self.sketch(Labels.from_arrow(column).hashes())
            return
        if pa.types.is_dictionary(column.type):
            labels, codes = Labels.from_arrow(column.dictionary), as_numpy(column.indices)
        else:
            labels, codes = Labels.from_arrow(column).encode()
        used = np.flatnonzero(rows := np.bincount(codes))
        self.sketch((labels := labels.take(used)).hashes())
        self._count(labels, rows[used])

    def absorb(self, other: Self) -> None:
        self.sketch(other._lowest_hashes)
        if other.labels:
            self._count(other.labels, other.rows)
        self.overflowed |= other.overflowed

    def _count(self, labels: Labels, rows: np.ndarray) -> None:
        if self.overflowed:
            return
        self.labels, codes = Labels.concatenate([self.labels, labels] if self.labels else [labels]).encode()
        self.rows = np.bincount(codes, np.concatenate([self.rows, rows]))
        self.overflowed = len(self.labels) > COUNTED_LABELS

    def sketch(self, hashes: np.ndarray) -> None:
        if len(lowest := self._lowest_hashes) == _SKETCH_HASHES:
            hashes = hashes[hashes < lowest[-1]]
        merged = np.sort(np.concatenate([self._lowest_hashes, hashes]))
        self._lowest_hashes = merged[np.append(True, merged[1:] != merged[:-1])[: len(merged)]][
            :_SKETCH_HASHES
        ]

    def distinct(self) -> int:
        if len(self._lowest_hashes) < _SKETCH_HASHES:
            return len(self._lowest_hashes)
        return round((_SKETCH_HASHES - 1) * 2.0**64 / float(self._lowest_hashes[-1]))

    def by_label(self) -> Counter[str]:
        labels = self.labels.as_text().to_list() if self.labels else []
        return Counter(dict(sorted(zip(labels, map(int, self.rows), strict=True))))


class _Times(msgspec.Struct, eq=False):
    """Whether some label of one mode has two times. Until one has, those with the lowest hashes are kept."""

    are_two: bool = False
    _pairs: np.ndarray = msgspec.field(default_factory=lambda: np.empty((2, 0), np.uint64))

    def add(self, labels: np.ndarray, times: np.ndarray) -> None:
        """Hashes, for each row."""
        is_low = labels <= self._pairs[0, -1] if self._pairs.shape[1] == _PAIRED_LABELS else slice(None)
        pairs = np.hstack([self._pairs, [labels[is_low], times[is_low]]])
        _, firsts, places = np.unique(pairs[0], return_index=True, return_inverse=True)
        self.are_two |= bool((pairs[1] != pairs[1, firsts][places]).any())
        self._pairs = pairs[:, firsts[:_PAIRED_LABELS]]

    def absorb(self, other: Self) -> None:
        self.are_two |= other.are_two
        self.add(*other._pairs)


class CensusCounts(msgspec.Struct, frozen=True, eq=False):
    """A census as it travels."""

    rows: int
    dropped: int
    labels: list[_LabelCounts]
    times: list[_Times]
    surveys: list[Survey]
    seen: Seen
    hours: DayHours
    hours_met: DayHours
    value_range: tuple[float, float]


class Census:
    """What one reader has seen so far, in memory that does not grow with the rows."""

    def __init__(self, schema: Schema, options: InputOptions, rows: float) -> None:
        """`rows` are roughly those that will come."""
        self._schema, self._options, self._step = schema, options, max(1, int(rows / _ROWS_SURVEYED)) | 1
        self.rows = 0
        self._counts = [_LabelCounts() for _ in schema.modes]
        self._times = [_Times() for _ in schema.modes]
        self._surveys: list[Survey] = []
        self._dropped = 0
        self.seen = NOTHING_SEEN
        self.hours: DayHours = ()
        self._hours_met: DayHours = ()
        """Of rows that were not counted."""
        self._value_range = math.inf, -math.inf

    def add(self, batch: Batch) -> None:
        self.seen, self.hours = self.seen | batch.seen, joined_hours(self.hours + hours_of_batch(batch))
        self._dropped += batch.dropped
        if not len(batch.values):
            return
        for counts, column in zip(self._counts, columns := list(batch.labels), strict=True):
            counts.add(column)
        if dated := self._schema.dated_mode:
            are_dated = [mode.sources == dated.sources for mode in self._schema.modes]
            for times, column, is_dated in zip(self._times, columns, are_dated, strict=True):
                times.are_two |= is_dated
                if not times.are_two:
                    times.add(row_hashes([column]), row_hashes(list(compress(columns, are_dated))))
        some = np.arange(0, len(batch.values), self._step)
        labels = [column.take(as_arrow(some)) for column in columns]
        seen = survey(Batch(labels, batch.values[some]), self._schema)
        low, high = float(batch.values.min()), float(batch.values.max())
        self.rows += len(batch.values)
        self._surveys = [merge_surveys([*self._surveys, seen])]
        self._value_range = min(self._value_range[0], low), max(self._value_range[1], high)

    def counts(self) -> CensusCounts:
        surveys, hours = (
            [merge_surveys(self._surveys)] if self._surveys else [],
            (self.hours, self._hours_met),
        )
        return CensusCounts(
            self.rows, self._dropped, self._counts, self._times, surveys, self.seen, *hours, self._value_range
        )

    def absorb_counts(self, other: CensusCounts) -> None:
        for own, its in zip(self._counts, other.labels, strict=True):
            own.absorb(its)
        for times, theirs in zip(self._times, other.times, strict=True):
            times.absorb(theirs)
        self.rows, self._dropped = self.rows + other.rows, self._dropped + other.dropped
        self.seen, self.hours = self.seen | other.seen, joined_hours(self.hours + other.hours)
        self._hours_met = joined_hours(self._hours_met + other.hours_met)
        self._surveys += other.surveys
        lows, highs = zip(self._value_range, other.value_range, strict=True)
        self._value_range = min(lows), max(highs)

    def require_all(self, *, is_sample: bool) -> None:
        """Refuses the input for a label, a date or entries that it lacks."""
        require_one_period(self._schema, self.seen, self._options)
        self._options.require_lists_used(self.seen)
        self._options.require_matches(self.seen, has_entries=self.rows > 0)
        require_dates(
            joined_hours(self.hours + self._hours_met), self._options, self.seen, is_sample=is_sample
        )
        if not self.rows:
            raise InputError("the input has no entries")

    def modes(self, rows: int, *, complete: bool) -> list[ModeFacts]:
        self._surveys = [merge_surveys(self._surveys)]
        shares = heaviest_shares(self._surveys[0], rows // self._step)
        modes = [
            _mode_facts(*parts, complete=complete)
            for parts in zip(self._schema.modes, self._counts, shares, strict=False)
        ]
        dated = self._schema.dated_mode
        return [replace(mode, gives_dates=bool(dated and dated.name == mode.name)) for mode in modes]

    def report(
        self,
        modes: list[ModeFacts],
        files: tuple[FileFacts, ...],
        settings: Settings,
        nodes: int,
        *,
        complete: bool,
    ) -> Inspection:
        (seen,) = self._surveys
        rows = max(self.rows, sum(file.rows for file in files))
        rank, shape = settings.rank, [mode.size for mode in modes]
        threads = threads_for(shape, rows, [nodes], settings)
        masked, log_link = masked_modes(self._schema, self._options), loss_named(settings.loss).log_link
        grid = choose_grid(
            seen, rows, self._schema, nodes // threads, None, "hash", threads, masked, log_link=log_link
        )
        extent = needs.average_extent(seen, shape, rows, grid, self._schema.key)
        memory, client_bytes = needs.block_memory(extent, grid, settings), needs.client_bytes(extent, grid)
        by_node = [[memory] if node < grid.blocks else [] for node in range(nodes)]
        return Inspection(
            modes=tuple(modes),
            value=self._schema.value,
            value_range=self._value_range,
            rows=rows,
            rows_read=self.rows,
            dropped=self._dropped,
            complete=complete,
            files=files,
            rows_by_day={str(date_of(day)): own.rows for day, own in self.hours},
            has_personal_times=bool(self.hours) and not self._times[int(np.argmax(shape))].are_two,
            rank=rank,
            memory_bytes=int(client_bytes + needs.host_bytes(by_node, resources.memory_bytes())),
            version_bytes=needs.version_bytes(shape, rank),
        )


class _FileCensus(Census):
    def __init__(self, source: LocalInput, schema: Schema, options: InputOptions, rows_a_piece: int) -> None:
        super().__init__(schema, options, min(rows_a_piece, sum(file.rows for file in source.files)))
        self._source, self._rows_a_piece = source.branch(), rows_a_piece
        self._rows: Counter[str] = Counter()
        self._pieces: Counter[str] = Counter()
        self._sampled_hours: DayHours = ()

    def after(self, step: Callable[[Self, Piece], None], pieces: Sequence[Piece]) -> Self:
        """A copy that has seen these pieces."""
        part = copy.deepcopy(
            self, {id(self._source): self._source.branch(), id(self._options): self._options}
        )
        for piece in pieces:
            step(part, piece)
        return part

    def absorb(self, other: Self) -> None:
        self.absorb_counts(other.counts())
        self._rows.update(other._rows)
        self._pieces.update(other._pieces)
        self._source.samples += other._source.samples

    @property
    def samples(self) -> list[CellSample]:
        return self._source.samples

    def for_the_rest(self) -> "_FileCensus":
        """It has no rows, and knows which modes are long, and which lists and days are due."""
        rest = _FileCensus(self._source, self._schema, self._options, self._rows_a_piece)
        rest.seen, rest._sampled_hours = self.seen, self.hours
        for own, its in zip(self._counts, rest._counts, strict=True):
            its.overflowed = own.overflowed
        return rest

    def skim(self, piece: Piece) -> None:
        self._sketch(piece)
        self._seek_lists(piece)

    def read(self, piece: Piece) -> None:
        files, first = piece.run or [piece.file], self._source.first_pieces[piece.file.path]
        rows = np.zeros(len(files), np.int64)
        for placed in self._source.read(piece, self._schema):
            if not piece.run and rows[0] > self._rows_a_piece:
                return  # A compressed file is one piece, however long.
            self.add(batch := placed.batch)
            self._source.note(placed, self._schema)
            if isinstance(placed.file, int):
                rows[placed.file - first] += len(batch.values)
            else:
                np.add.at(
                    rows, (placed.file if batch.kept_at is None else placed.file[batch.kept_at]) - first, 1
                )
        self._rows.update({file.path: own for file, own in zip(files, rows.tolist(), strict=True)})
        self._pieces.update(file.path for file in files)

    def _sketch(self, piece: Piece) -> None:
        """A sample cannot count a long mode: in files sorted by rider, it never meets a rider twice."""
        long = [
            (mode, counts)
            for mode, counts in zip(self._schema.modes, self._counts, strict=False)
            if counts.overflowed and not mode.declared
        ]
        if not long:
            return
        schema = self._schema.led_by([mode for mode, _ in long], only=not self._options.may_drop_rows)
        schema = replace(schema, value=schema.value if self._options.drop_incomplete else None)
        for placed in self._source.read(piece, schema):
            for (_, counts), column in zip(long, placed.batch.labels, strict=False):
                counts.sketch(Labels.from_arrow(column).hashes())

    def _seek_lists(self, piece: Piece) -> None:
        """A fit refuses a list that matches no row, and a sample may miss the few rows that it matches."""
        if self._options.unused_lists(self.seen) or missing_days(
            joined_hours(self._sampled_hours + self._hours_met), self._options
        ):
            for placed in self._source.read(piece, self._schema):
                self.seen |= placed.batch.seen
                self._hours_met = joined_hours(self._hours_met + hours_of_batch(placed.batch))

    def refuse_two_spellings(self) -> None:
        refuse_pairs(self._schema.modes, (counts.labels for counts in self._counts), self.seen)

    def complete(self, files: list[InputFile]) -> bool:
        return all(map(self._was_read, files))

    def _was_read(self, file: InputFile) -> bool:
        return self._pieces[file.path] == file.pieces

    def file_facts(self, file: InputFile) -> FileFacts:
        read = self._was_read(file)
        rows = self._rows[file.path] if read else file.rows
        return FileFacts(path=file.path, size_bytes=file.size, rows=rows, rows_exact=read)


def _mode_facts(mode: Mode, counts: _LabelCounts, share: float, *, complete: bool) -> ModeFacts:
    busy_share, busiest, shares = None, [], np.zeros(0)
    counted = not counts.overflowed
    size = mode.declared[1] if mode.declared else len(counts.rows) if counted else counts.distinct()
    if counted:
        shares = np.sort(counts.rows)[::-1] / counts.rows.sum()
        share, busy_share = float(shares[0]), float(shares[: math.ceil(BUSY_PART * size)].sum())
        busiest = [label for label, _ in counts.by_label().most_common(_BUSIEST_SHOWN)]
    label_type = mode.label_type
    if label_type == "auto":
        label_type = "int64" if counts.labels and counts.labels.all_plain_integers() else "string"
    return ModeFacts(
        name=mode.name,
        column=mode.source,
        label_type=label_type,
        size=size,
        size_exact=bool(mode.declared) or (counted and complete),
        busiest_share=share,
        busy_share=busy_share,
        skew_exact=counted and complete,
        busiest=tuple(busiest),
        busiest_shares=tuple(shares[: len(busiest)].tolist()),
    )
