"""Cuts batches into chunks, one for each block that gets rows."""

import dataclasses
import math
from collections.abc import Callable, Iterable, Iterator, Sequence
from typing import NamedTuple, TypeAlias

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from elastic_cp.libraries import plain
from elastic_cp.model.block import Array
from elastic_cp.tensor.arrays import as_arrow, as_numpy, decoded, is_text, plain_text, text_array
from elastic_cp.tensor.bindings import call
from elastic_cp.tensor.days.hours import in_quarters
from elastic_cp.tensor.empty_cells import IS_VOID
from elastic_cp.tensor.labelling.labels import Labels, row_hashes
from elastic_cp.tensor.scatter.arenas import Arena
from elastic_cp.tensor.scatter.ids import integer_ids, listed, text_ids
from elastic_cp.tensor.scatter.placed import Placed
from elastic_cp.tensor.scatter.row_format import Field, RowFormat, Settling
from elastic_cp.tensor.scatter.segments import Column, Groups, GrowingChunks, add_segments
from elastic_cp.tensor.source import Batch
from elastic_cp.tensor.values import VALUE_TYPES, value_bytes

Chunk: TypeAlias = np.ndarray
"""uint8: segments, one after another."""

_TRIAL_NEIGHBOURS, _SINGLE_SHARE = 1 << 11, 0.9
"""If so many of a batch's first ids differ from their neighbour, groups are not worth looking for."""


class _Rows(NamedTuple):
    """Rows to send. The batch's keys are those of its kept rows."""

    batch: Batch
    piece: Array | int = 0
    row: Array | int = 0
    void: Array | int = 0
    """Not 0 for rows that were not kept. `IncompleteRows` has the numbers other than `IS_VOID`."""
    only_orders: bool = False
    """The rows are consecutive, and their numbers need only keep their order within each block."""


def split(
    batches: Iterable[Placed],
    form: RowFormat,
    wanted: Sequence[int] | None = None,
    *,
    squeeze: bool = False,
    expected_rows: int = 0,
    arena: Arena | None = None,
    on_bytes: Callable[[int], None] = lambda _: None,
) -> dict[int, Chunk]:
    """The chunks by block. Each batch is let go before the next is read, which can then take its memory."""
    is_wanted = np.full(form.grid.blocks, wanted is None)
    is_wanted[list(wanted or ())] = True
    chunks = GrowingChunks(form.grid.blocks, expected_rows, arena)

    def add(placed: Placed) -> None:
        for rows in filter(lambda rows: len(rows.batch.values), _rows_to_send(placed, form)):
            add_segments(chunks, _grouped(rows, form), form, is_wanted, squeeze=squeeze)

    for placed in batches:
        add(placed)
        del placed
        on_bytes(chunks.held_bytes)
    return chunks.finish()


def _rows_to_send(placed: Placed, form: RowFormat) -> Iterator[_Rows]:
    batch, incomplete = placed.batch, placed.batch.incomplete
    if not form.has_keys:
        files = placed.file if form.settling == Settling.COUNT_EQUALS else 0
        yield _Rows(batch, _at(files, batch.kept_at))
        if incomplete and incomplete.stored:
            yield _Rows(incomplete.stored, _at(files, incomplete.at), void=incomplete.voids)
        return
    rows, keys, order = placed.rows(), batch.keys, batch.order
    if batch.kept_at is not None and len(keys[0]) > len(batch.values):
        keyed_at = np.arange(batch.rows_read) if batch.keyed_at is None else batch.keyed_at
        voids = np.full(batch.rows_read, IS_VOID, np.int32)
        voids[batch.kept_at] = 0
        is_kept = voids[keyed_at] == 0
        if incomplete and incomplete.stored:
            places = keyed_at.searchsorted(incomplete.at)
            own = [key.take(as_arrow(places)) for key in keys]
            stored = dataclasses.replace(
                incomplete.stored, keys=own, order=None if order is None else order[places]
            )
            yield _Rows(stored, _at(placed.piece, incomplete.at), rows[incomplete.at], incomplete.voids)
        if incomplete:
            voids[incomplete.at] = 0 if incomplete.stored else incomplete.voids
        at = keyed_at[is_void := voids[keyed_at] != 0]
        yield _Rows(_void(batch, is_void, form), _at(placed.piece, at), rows[at], voids[at])
        keys = [key.filter(as_arrow(is_kept)) for key in keys]
        order = None if order is None else order[is_kept]
    kept = Batch(batch.labels, batch.values, seconds=batch.seconds, order=order, keys=keys)
    only_orders = form.is_stored and batch.kept_at is None and isinstance(placed.row, int)
    yield _Rows(kept, _at(placed.piece, batch.kept_at), _at(rows, batch.kept_at), only_orders=only_orders)


def _at(numbers: Array | int, positions: Array | None) -> Array | int:
    return numbers if positions is None or isinstance(numbers, int) else numbers[positions]


def _void(batch: Batch, is_void: Array, form: RowFormat) -> Batch:
    """Any labels will do besides the id, since those that no entry has are dropped.

    A dataset stores such rows, and needs their times to drop them with their days.
    """
    keys = [key.filter(as_arrow(is_void)) for key in batch.keys]
    times = {name: seconds[is_void] for name, seconds in batch.keyed_seconds.items()}
    zeros, modes = np.zeros(len(keys[0]), np.int32), form.schema.modes
    blank = pa.DictionaryArray.from_arrays(as_arrow(zeros), text_array([""]), safe=False)
    labels = [blank if mode.kind == "text" else blank.indices for mode in modes]
    assert form.slice_key is not None
    labels[form.grid.slice_mode] = keys[form.slice_key]
    return Batch(
        labels,
        np.ones(len(zeros), np.uint8),
        seconds={mode.name: zeros for mode in modes} | times,
        keys=keys,
        order=None if batch.order is None else batch.order[is_void],
    )


def _grouped(rows: _Rows, form: RowFormat) -> Groups:
    """A group ends where the id changes, or the block."""
    batch, grid, count = rows.batch, form.grid, len(rows.batch.values)
    sent = [
        batch.seconds[mode.name] if mode.time_part else batch.labels[at]
        for at, mode in enumerate(form.schema.modes)
    ]
    if any(len(column) != count for column in (*sent, *batch.keys * form.has_keys)):
        raise ValueError("a batch's columns differ in length")

    def blocks_by(mode: int) -> Array:
        numbers, texts = _numbered(batch.labels[mode])
        if texts is None:
            parts = grid.parts(mode, Labels(numbers.astype(np.int64, copy=False)))
        else:
            parts = grid.parts(mode, texts).take(numbers)
        return parts * math.prod(grid.counts[mode + 1 :])

    others = [mode for mode, parts in enumerate(grid.counts) if parts > 1 and mode != grid.slice_mode]
    by_others = sum(map(blocks_by, others)) if others else None
    ids, texts, lengths = _groups(batch, form, by_others if isinstance(by_others, np.ndarray) else None)
    if texts is None:
        assert ids is not None
        head, blocks = [Column(), *integer_ids(ids)], grid.parts(grid.slice_mode, Labels(ids))
    else:
        fields, blocks, buckets = text_ids(texts, ids, form)
        if grid.bounds is not None:
            blocks = grid.parts(grid.slice_mode, Labels.from_arrow(texts))[
                slice(None) if ids is None else ids
            ]
        head = [Column(buckets), *fields]
    if isinstance(by_others, np.ndarray):
        blocks = blocks * math.prod(grid.counts[grid.slice_mode + 1 :]) + by_others[: len(blocks)]
    if rows.only_orders and lengths is None:  # Without gaps they take 2 bits among 500 blocks, and not 12.
        call("scatter_renumber", blocks, count, np.zeros(grid.blocks, np.int64), rows.row)
    return Groups([Column(1 if lengths is None else lengths), *head, *_body(rows, form)], lengths, blocks)


def _groups(
    batch: Batch, form: RowFormat, parts: Array | None
) -> tuple[Array | None, pa.Array | None, Array | None]:
    """Their ids, the texts if those are places in a list, and their lengths. Without ids, each text is one.

    `parts` has a number for each row, at whose changes groups end too. Afterwards it has one for each group.
    """
    count, texts = len(batch.values), None
    if form.is_of_keys:
        numbers = row_hashes(batch.keys) >> (64 - form.key_slice_bits)
    elif is_text((column := batch.labels[form.grid.slice_mode]).type):
        texts = plain_text(column)
        if _are_single(_runs(texts[:_TRIAL_NEIGHBOURS])):
            return None, texts, None
        numbers = _runs(texts)
    elif pa.types.is_dictionary(column.type):
        numbers, texts = as_numpy(column.indices).astype(np.int32, copy=False), plain_text(column.dictionary)
    else:
        numbers, _ = _numbered(column)
    if _are_single(numbers[:_TRIAL_NEIGHBOURS]):
        return numbers.astype(np.int64, copy=False), texts, None
    ids, lengths, found = np.empty(count, np.int64), np.empty(count, np.uint32), np.zeros(1, np.int64)
    call("scatter_group", numbers, numbers.itemsize, parts, count, ids, lengths, found)
    return ids[: found[0]], texts, lengths[: found[0]]


def _are_single(ids: Array) -> bool:
    return bool(np.count_nonzero(np.diff(ids)) > _SINGLE_SHARE * len(ids))


def _runs(texts: pa.Array) -> Array:
    """Equal neighbours get the position of the first of them."""
    call("ids_find_runs", Labels.from_arrow(texts).pointer(), firsts := np.empty(len(texts), np.uint32))
    return firsts


def _numbered(column: pa.Array) -> tuple[Array, Labels | None]:
    """Integers, or places in a list of texts, which may hold a label twice."""
    if pa.types.is_integer(column.type):
        return plain(
            as_numpy(column) if column.type == pa.int32() else Labels.from_arrow(column).values
        ), None
    return listed(column)


def _body(rows: _Rows, form: RowFormat) -> Iterator[Column]:
    """In the order of `RowFormat.body`."""
    batch = rows.batch
    yield Column(batch.values.astype(VALUE_TYPES[value_bytes([batch.values])], copy=False))
    yield from map(Column, (rows.void, rows.piece, rows.row))
    for field in form.body:
        if field.mode is not None and field.role == "label":
            yield _label_column(batch.labels[field.mode], field, form)
        elif field.mode is not None and field.role == "quarter":
            quarters, seconds = in_quarters(batch.seconds[form.schema.modes[field.mode].name])
            yield Column(quarters)
        elif field.role == "second":
            yield Column(seconds)
    for at in form.key_columns("integer"):
        yield Column(_numbered(batch.keys[at])[0])
    if columns := [decoded(batch.keys[at]) for at in form.key_columns("text")]:
        yield from text_ids(plain_text(_joined(columns)), digests=form.long_key_field is None).fields
    if form.has_keys and batch.order is not None:
        yield Column(batch.order)


def _label_column(column: pa.Array, field: Field, form: RowFormat) -> Column:
    numbers, texts = _numbered(column)
    if texts is None or not (known := len(form.vocabulary(field))):
        return Column(numbers, texts)
    places = form.vocabulary_indices[field.mode].positions_of(texts)
    unknown = np.flatnonzero(places < 0)
    places[unknown] = known + np.arange(len(unknown))
    return Column(numbers, texts.take(unknown), known, places)


def _joined(texts: Sequence[pa.Array]) -> pa.Array:
    """All but the last follow their lengths, so that no two rows of different texts are joined alike."""
    if len(texts) == 1:
        return texts[0]
    lengths = [pc.binary_length(each).cast(pa.string()) for each in texts[:-1]]
    return pc.binary_join_element_wise(*lengths, *texts, text_array([","])[0])
