"""What a fit would see in a dataset. A large one is sampled by its riders, each with all its rows."""

from collections.abc import Iterator
from concurrent.futures import Executor
from datetime import date
from typing import Protocol

from msgspec.structs import replace

from elastic_cp import resources
from elastic_cp.model.problem import Settings
from elastic_cp.tensor.days.calendar import day_of
from elastic_cp.tensor.days.closed_dates import missing_days
from elastic_cp.tensor.days.counts import DayCounts
from elastic_cp.tensor.input.batch_reader import Piece
from elastic_cp.tensor.input.inspection import Census, FileFacts, Inspection, ModeFacts
from elastic_cp.tensor.source import Batch, InputOptions, Schema, Seen
from elastic_cp.tensor.stored.batches import ALL_HASHES
from elastic_cp.tensor.stored.columns import Holding

ROWS_READ = 4_000_000
THREADS = 4


class Stored(Protocol):
    holding: Holding
    schema: Schema
    options: InputOptions
    rows: int
    rows_by_day: dict[int, int]
    counts: DayCounts

    def pieces(self, hashes: range = ALL_HASHES) -> list[Piece]: ...

    def read(self, piece: Piece, schema: Schema, hashes: range = ALL_HASHES) -> Iterator[Batch]: ...


def inspect(stored: Stored, settings: Settings, nodes: int, rows_read: int = ROWS_READ) -> Inspection:
    """The sample grows until it has a good part of `rows_read`, and every label and date that is due."""
    share, options = min(1.0, rows_read / stored.rows), stored.options
    with resources.thread_pool() as pool:
        census = _census(stored, share, pool)
        while share < 1 and (
            census.rows < rows_read / 4
            or options.unused_lists(census.seen)
            or options.unmatched(census.seen)
            or missing_days(census.hours, options.closed_by_filters(census.seen))
        ):
            census = _census(stored, share := min(1.0, 8 * share), pool)
    census.seen |= Seen(counts=stored.counts)
    census.require_all(is_sample=share < 1)
    counted, long = (
        _counted_rows(stored),
        stored.holding.schema.modes[stored.holding.long_mode].source.lower(),
    )
    rows = counted or round(census.rows / share)
    modes = [
        _of_all(mode, share) if mode.column.lower() == long and not mode.size_exact else mode
        for mode in census.modes(census.rows, complete=share == 1)
    ]
    size = sum(file.size for file in {piece.file for piece in stored.pieces()})
    path, is_exact = f"dataset:{stored.holding.name}", share == 1 or bool(counted)
    whole = FileFacts(path=path, size_bytes=size, rows=rows, rows_exact=is_exact)
    return census.report(modes, (whole,), settings, nodes, complete=share == 1)


def _of_all(long: ModeFacts, share: float) -> ModeFacts:
    """A sketch of the lowest hashes estimates all the labels already, and a count only the sample's."""
    size = long.size if long.busy_share is None else round(long.size / share)
    return replace(long, size=size, busiest_share=long.busiest_share * share)


def _census(stored: Stored, share: float, pool: Executor) -> Census:
    hashes = range(int(share * ALL_HASHES.stop))

    def read(pieces: list[Piece]) -> Census:
        part = Census(stored.schema, stored.options, share * stored.rows)
        for piece in pieces:
            for batch in stored.read(piece, stored.schema, hashes):
                part.add(batch)
        return part

    pieces = stored.pieces(hashes)
    census, *parts = pool.map(read, [pieces[at::THREADS] for at in range(THREADS)])
    for part in parts:
        census.absorb(part)
    return census


def _counted_rows(stored: Stored) -> int:
    """As the dataset has counted them. 0 if the options leave rows out by more than their dates."""
    options, own, dated = stored.options, stored.holding.schema.dated_mode, stored.schema.dated_mode
    is_alike = options.day_starts_s == stored.holding.day_starts_s
    is_alike &= not (own and dated) or own.source.lower() == dated.source.lower()
    if options.where or options.leave_out or options.unknown or options.drop_incomplete or not is_alike:
        return 0
    first, last = day_of(options.since or date.min), day_of(options.until or date.max)
    return sum(rows for day, rows in stored.rows_by_day.items() if first <= day <= last)
