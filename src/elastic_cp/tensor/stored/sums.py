"""A sum over the hashes of rows, which is the same for a file's batches and for the tiles made of them.

A row that was left out and only supersedes others counts with its key alone, as does an incomplete one.
A row that is dropped or erased also supersedes others, so it counts unless its key has an erased label.
"""

import enum
from collections.abc import Iterable, Iterator, Sequence
from typing import NamedTuple

import msgspec
import numpy as np
import pyarrow as pa

from elastic_cp.model.block import Array
from elastic_cp.tensor.arrays import as_arrow, decoded
from elastic_cp.tensor.days.hours import QUARTER_S
from elastic_cp.tensor.labelling.labels import Labels, row_hashes
from elastic_cp.tensor.scatter.row_format import RowFormat
from elastic_cp.tensor.source import Batch, Schema
from elastic_cp.tensor.stored import key_sums
from elastic_cp.tensor.stored.columns import (
    FILE,
    QUARTERS_A_DAY,
    VALUE,
    VOID,
    as_values,
    columns_of,
    each,
    week_of,
)
from elastic_cp.tensor.stored.erasures import Erased
from elastic_cp.tensor.stored.file_reader import Cut, OpenFile
from elastic_cp.tensor.stored.keys import keys_of


class Absent(msgspec.Struct, frozen=True):
    """The rows that a dataset would not have."""

    erased: dict[str, bytes]
    salt: bytes
    dated_by: int | None
    """The mode that tells a row's day."""
    first_day: int
    unloaded_weeks: tuple[int, ...]


class Fate(enum.IntEnum):
    """What would become of a row that nothing supersedes."""

    STORED = 0
    VOID = 1
    UNLOADED = 2
    ABSENT = 3


class Hashed(NamedTuple):
    rows: Array
    keys: Array
    """Without a key, each row is its own."""
    order: Array | None = None


def of_batches(batches: Iterable[Batch], schema: Schema, absent: Absent) -> int:
    return sum(int(own.rows.sum()) for own, _ in _hashed(batches, schema, absent)) % 2**64


def by_key(batches: Iterable[Batch], schema: Schema, absent: Absent, wanted: key_sums.Wanted) -> Array:
    table = key_sums.empty(wanted.cells)
    for own, _ in _hashed(batches, schema, absent):
        is_taken = wanted.among(own.keys)
        key_sums.add(table, own.keys[is_taken], own.rows[is_taken])
    return table


def listed(
    pieces: Iterable[tuple[int, Iterable[Batch]]], schema: Schema, absent: Absent, wanted: key_sums.Wanted
) -> Array:
    """For each wanted row in turn: its piece, its key's hash, its own, its fate, and its `--order`."""
    found = [np.empty((5, 0), np.uint64)]
    for piece, batches in pieces:
        for own, fates in _hashed(batches, schema, absent):
            order = (
                np.zeros_like(own.keys)
                if own.order is None
                else own.order.view(np.uint64) ^ np.uint64(1 << 63)
            )
            rows = np.stack([np.full_like(own.keys, piece), own.keys, own.rows, fates, order])
            found.append(rows[:, wanted.among(own.keys)])
    return np.concatenate(found, axis=1)


def _hashed(batches: Iterable[Batch], schema: Schema, absent: Absent) -> Iterator[tuple[Hashed, Array]]:
    """With the rows' fates. `schema` has the dataset's columns, in their order."""
    names = [mode.source.lower() for mode in schema.modes]
    erased = {names.index(name.lower()): Erased(own, absent.salt) for name, own in absent.erased.items()}
    in_key = {column.source.lower(): at for at, column in enumerate(schema.key)}
    for batch in batches:
        is_kept = np.zeros(batch.rows_read, np.bool_)
        is_kept[slice(len(batch.values)) if batch.kept_at is None else batch.kept_at] = True
        is_kept = is_kept if batch.keyed_at is None else is_kept[batch.keyed_at]
        is_kept = is_kept if batch.keys else is_kept[is_kept]
        keys = _hashes(batch.keys) if batch.keys else np.empty(len(is_kept), np.uint64)
        rows, counts = keys.copy(), np.ones(len(keys), np.bool_)
        fates = np.where(is_kept, Fate.STORED, Fate.VOID).astype(np.uint8)
        if len(batch.values):
            kept_at = np.flatnonzero(is_kept)
            if absent.dated_by is not None:
                days = batch.seconds[schema.modes[absent.dated_by].name] // (QUARTERS_A_DAY * QUARTER_S)
                fates[kept_at[np.isin(week_of(days), absent.unloaded_weeks)]] = Fate.UNLOADED
                fates[kept_at[days < absent.first_day]] = Fate.ABSENT
            cells = [
                as_arrow(batch.seconds[mode.name].astype(np.int64)) if mode.time_part else batch.labels[at]
                for at, mode in enumerate(schema.modes)
            ]
            cells += (own.filter(as_arrow(is_kept)) for own in batch.keys)
            rows[is_kept] = _hashes(cells, batch.values)
        for at, own in erased.items():
            for places, labels in _cells(batch, is_kept, at, in_key.get(names[at])):
                erased_at = places[own.among(Labels.from_arrow(decoded(labels)))]
                fates[erased_at] = Fate.ABSENT
                counts[erased_at] &= names[at] not in in_key
        keys, counts = (keys, counts) if in_key else (rows, fates == Fate.STORED)
        yield (
            Hashed(rows[counts], keys[counts], None if batch.order is None else batch.order[counts]),
            fates[counts],
        )


def _cells(batch: Batch, is_kept: Array, mode: int, in_key: int | None) -> Iterator[tuple[Array, pa.Array]]:
    """A column's labels in the rows that an add would store, with their places among the hashed rows."""
    if in_key is not None and len(is_kept):
        yield np.arange(len(is_kept)), batch.keys[in_key]  # So has a row that only supersedes others.
    if len(batch.values):
        yield np.flatnonzero(is_kept), batch.labels[mode]
    if batch.keys and batch.incomplete and batch.incomplete.stored and len(at := batch.incomplete.at):
        yield (
            at if batch.keyed_at is None else batch.keyed_at.searchsorted(at),
            batch.incomplete.stored.labels[mode],
        )


def of_cut(form: RowFormat, file: OpenFile, cut: Cut) -> tuple[Hashed, Array]:
    """Its live rows, and the number of each one's file."""
    places = {(own.role, own.name): at for at, own in enumerate(columns_of(form))}

    def numbers(column: int) -> Array:
        return each(cut.numbers(column), cut.size)

    cells = []
    for at, mode in enumerate(form.schema.modes):
        if at == form.grid.slice_mode:
            cells.append(cut.labels.take(np.repeat(np.arange(len(cut.labels)), cut.lengths)).to_arrow())
        elif mode.time_part:
            quarters = file.lists[column := places["quarter", mode.name]].values[numbers(column)]
            cells.append(as_arrow(quarters * QUARTER_S + numbers(places["second", mode.name])))
        else:
            labels = file.lists[column := places["label", mode.name]]
            cells.append(
                (labels.as_text() if mode.kind == "text" else labels).take(numbers(column)).to_arrow()
            )
    keys = keys_of(form, cut) if form.schema.key else []
    rows = _hashes([*cells, *keys], as_values(numbers(VALUE), cut.value_type))
    of_keys, live = _hashes(keys) if keys else rows, slice(None) if cut.is_live is None else cut.is_live
    rows = np.where(numbers(VOID), of_keys, rows)
    if not keys:
        live = (numbers(VOID) == 0) & (cut.is_live is None or cut.is_live)
    return Hashed(rows[live], of_keys[live]), numbers(FILE)[live]


def _hashes(cells: Sequence[pa.Array], values: Array | None = None) -> Array:
    """They are mixed once more, so that no sum stays the same when two rows swap a cell."""
    if values is not None:
        cells = [*cells, as_arrow((values.astype(np.float64) + 0.0).view(np.int64))]  # Without -0.0.
    return key_sums.mixed(row_hashes(cells))
