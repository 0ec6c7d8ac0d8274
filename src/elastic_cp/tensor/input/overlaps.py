"""Finding the rows of one file in another, so that a table is not added to a part of itself.

Where two files share a stretch of rows, one of them begins within the other. So each file's first entries
are its landmark, and every batch of every file is searched for the landmarks of the others. The search is on
the labels and values that are fitted, so formats, codecs, filters and readers make no difference.

A landmark is found if WINDOW of its entries follow each other. A part that was picked out by some column
lies scattered in its table, so GROUP of its entries suffice, in any order, where chance cannot explain them.
Each landmark has two windows and two groups, since the end of a batch may cut through one. Dated entries
have two more groups, the earliest and the latest: exports that are sorted by card share only some days.
The first group of timed events may also lie anywhere in a file, as in a copy that is sorted otherwise. That
shows only once all the input's sightings are joined.

Entries without a date can be the same in different rows, so the other columns may rule them out. So they may
a group of dated slots. A window of those is ruled out only by folders' columns, and timed events by none.
The exception is a steady log: every bus of a route has an entry in every minute. Beside one, entries that
differ in little but their time prove nothing, and any other column without dates may rule them out.
"""

import itertools
from collections.abc import Callable, Sequence
from functools import cache, lru_cache
from typing import NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import xxhash
from msgspec.structs import replace

from elastic_cp.errors import InputError
from elastic_cp.tensor import sightings
from elastic_cp.tensor.arrays import as_arrow, as_numpy, is_text, text_array
from elastic_cp.tensor.input import other_columns
from elastic_cp.tensor.labels import Labels
from elastic_cp.tensor.sightings import GROUP, REPEATS_IN_A_GROUP
from elastic_cp.tensor.source import Batch, InputFile, Landmark, OtherCells, Schema

WINDOW = 128
FIRST_ROWS = 2048
"""Among which the earliest and the latest are chosen."""
MOST_LANDMARKS = 512
"""They are stored with the job, and sent to every node."""
_MOST_COUNTED = 32
"""Landmarks whose entries are counted in their own files. Every block reports those sightings."""
ADD_THEM_UP = "fit with --allow-overlap to add them up"
"""Later commands have the option from the result."""
_SLOT_S = 300
_FEW_KINDS = 2 * WINDOW // GROUP
"""Of entries, apart from their times: so few that each can fill a group."""
_FEWEST_COUNTS = GROUP // 3
"""Distinct values in a group of slots. Where each counts 1, any full table of those days has the group."""
_SHIFTS = 12
"""Reports every 55 s fall on the minutes alike after so many."""
_ODD = np.uint64(0x9E3779B97F4A7C15)
_SIEVE_BITS = 18
_TRUTHS = ("false", "true", "f", "t")


class Overlap(NamedTuple):
    row: int
    """In the batch."""
    landmark: Landmark


def refusal(place: str, mark: Landmark) -> InputError:
    return InputError(
        f"{place}: here are the same entries as {mark.path} begins with, so they would count twice. "
        f"Leave one of the files out, or {ADD_THEM_UP}"
    )


def landmarks(
    batch: Batch, schema: Schema, files: Sequence[InputFile], rows: Sequence[int]
) -> tuple[Landmark, ...]:
    """Of files that have so many `rows` each in the batch, for either kind that their labels may get."""
    found, bounds = [], np.cumsum([0, *rows]).tolist()
    has_integers = any(mode.kind == "integer" and not mode.time_part for mode in schema.modes)
    dated = batch.seconds.get(schema.dated_mode.name) if schema.dated_mode else None
    spans = {
        file: (start, stop)
        for file, start, stop in zip(files, bounds, bounds[1:], strict=False)
        if start < stop
    }
    firsts = [slice(start, min(stop, start + 2 * WINDOW)) for start, stop in spans.values()]
    others = other_columns.cells_of(batch.others, firsts)
    with_dates = other_columns.with_dates(batch.others)
    for as_text in (True, False)[: 1 + has_integers] if len(batch.values) else ():
        all_keys, all_kinds = _keys(batch, schema, as_text), _keys(batch, schema, as_text, timeless=True)
        for (file, (start, stop)), own, cells in zip(spans.items(), firsts, others, strict=True):
            keys, counts = all_keys[own], batch.values[own] != 0
            ends = (slice(WINDOW), slice(-WINDOW, None)) if len(keys) >= WINDOW else ()
            windows = {
                int(keys[e].sum()) for e in ends if len(set(keys[e][counts[e]].tolist())) >= WINDOW // 2
            }
            is_timed = dated is not None and bool((dated[own] % _SLOT_S).any())
            groups = _groups(keys[counts]) if is_timed or file.partitions else b""
            lower = _distinct(keys[counts])[:GROUP].astype("<u4").tobytes() if is_timed and groups else b""
            slot_cells = None
            if dated is not None:
                some = start + np.flatnonzero(batch.values[start : min(stop, start + FIRST_ROWS)])
                in_order = some[dated[some].argsort(kind="stable")]
                are_counts = not is_timed and all(
                    len(np.unique(batch.values[end])) >= _FEWEST_COUNTS
                    for end in (in_order[:GROUP], in_order[-GROUP:])
                )
                if are_counts or (in_order != some).any():
                    groups += _groups(all_keys[in_order])
                    like = tuple(each for each in cells if not (are_counts and each[0] in with_dates))
                    slot_cells = None if is_timed else other_columns.at_ends(batch.others, in_order, like)
            if windows or groups:
                home = file.path, file.fingerprint, file.partitions
                folders = {name.lower() for name, _ in file.partitions if not is_timed}
                telling = tuple(each for each in cells if dated is None or each[0] in folders)
                wanted = tuple(sorted(windows)), groups
                mark = Landmark(*home, as_text, is_timed, *wanted, telling, lower, slot_cells)
                if dated is not None and len(np.unique(kinds := all_kinds[own][counts])) <= _FEW_KINDS:
                    source_cells = other_columns.in_any_form(cells, with_dates)
                    is_steady = _is_steady(kinds, dated[own][counts] // 60)
                    mark = replace(mark, is_steady=is_steady, source_cells=source_cells)
                if dated is None and telling:
                    mark = replace(mark, end_keys=tuple(_short(keys[[0, -1]]).tolist()))
                found.append(mark)
    return tuple(found)


def _is_steady(kinds: np.ndarray, minutes: np.ndarray) -> bool:
    """Whether half of the entries recur, just as often, a fixed time later. Of random arrivals 28% do."""
    minutes = (minutes - minutes.min()).astype(np.uint64)
    entries, repeats = np.unique(kinds + minutes * _ODD, return_counts=True)
    entries += repeats.astype(np.uint64)
    entries.sort()
    later = entries + np.unique(minutes)[1 : 1 + _SHIFTS, None] * _ODD
    recur = entries.take(entries.searchsorted(later), mode="clip") == later
    return bool((recur.mean(axis=1) >= 0.5).any())


def _groups(keys: np.ndarray) -> bytes:
    distinct = _short(_distinct(keys)).astype("<u4")
    return distinct[:GROUP].tobytes() + distinct[-GROUP:].tobytes() if len(distinct) >= GROUP else b""


def _distinct(keys: np.ndarray) -> np.ndarray:
    distinct: np.ndarray = keys[np.sort(np.unique(_short(keys), return_index=True)[1])]
    return distinct


def chosen(schemas: Sequence[Schema], merged: Schema) -> tuple[Landmark, ...]:
    """Those that suit the kinds of the merged modes. Of very many files, those of a sample."""
    kinds = {mode.name.lower(): mode.kind for mode in merged.modes}
    own = [mark for schema in schemas for mark in schema.landmarks]
    as_text = all(mark.as_text for mark in own) or any(
        mode.kind != kinds[mode.name.lower()] for schema in schemas for mode in schema.modes
    )
    suited = sorted((mark for mark in own if mark.as_text == as_text), key=lambda mark: mark.fingerprint)
    has_logs = any(mark.is_steady for mark in suited)
    return tuple(
        replace(mark, other_cells=mark.other_cells + mark.source_cells * has_logs, source_cells=())
        for mark in suited[:MOST_LANDMARKS]
    )


def search(
    batch: Batch,
    schema: Schema,
    files: Sequence[InputFile],
    rows: Sequence[int],
    unfitted: other_columns.Piece | None = None,
    in_piece: Callable[[np.ndarray], np.ndarray] = np.asarray,
) -> Overlap | Batch:
    """Where another file's landmark is, among the files that have so many `rows` each in the batch.

    Without `unfitted` that is only a suspicion. If none is there whole, returns the batch with its sightings.
    `in_piece` gives the numbers that rows of the batch have in `unfitted`.
    """
    if not schema.landmarks or not len(batch.values):
        return batch
    keys, ends = _keys(batch, schema, schema.landmarks[0].as_text), np.cumsum(rows)
    windows, groups, firsts = _wanted(schema.landmarks)

    run = other_columns.Run(batch.others, rows)

    def file_at(row: int) -> InputFile:
        return files[int(ends.searchsorted(row, "right"))]

    def may_repeat(row: int, mark: Landmark) -> bool:
        at = int(ends.searchsorted(row, "right"))
        return at in run.not_ruled_out(mark.other_cells) and _may_repeat(files[at], mark)

    def is_sought(mark: Landmark) -> bool:
        return any(_may_repeat(files[at], mark) for at in run.not_ruled_out(mark.other_cells))

    @cache
    def stands(cells: OtherCells) -> bool:
        return not (unfitted and unfitted.rules_out(cells))

    def has_an_end(mark: Landmark) -> bool:
        """A part that is cut within a day has the next part's date, but in other rows."""
        if not (unfitted and mark.end_keys):
            return True
        ends = (np.flatnonzero(_short(keys) == key) for key in mark.end_keys)
        return any(
            len(like) and not unfitted.rules_out_at(mark.other_cells, end, in_piece(like))
            for end, like in enumerate(ends)
        )

    sums = np.zeros(len(keys) + 1, np.uint64)
    np.cumsum(keys, out=sums[1:])
    for window, found in windows.rows_with(sums[WINDOW:] - sums[:-WINDOW]).items():
        for mark in windows.owners[window]:
            first = next((row for row in found if may_repeat(row, mark)), None)
            if first is not None and stands(mark.other_cells) and has_an_end(mark):
                return Overlap(first, mark)
    met = groups.rows_with(_short(keys)) if groups.owners else {}
    for mark in dict.fromkeys(mark for key in met for mark in groups.owners[key]):
        for group in np.frombuffer(mark.groups, "<u4").reshape(-1, GROUP).tolist():
            if all(key in met for key in group) and is_sought(mark):
                if mark.is_steady and not stands(mark.other_cells):
                    break  # Every log of a fleet has every other's groups.
                places = [[row for row in met[key] if may_repeat(row, mark)] for key in group]
                if (
                    all(places)
                    and _is_no_chance(places, file_at(places[0][0]), mark, unfitted)
                    and stands(mark.other_cells)
                ):
                    return Overlap(places[0][0], mark)
    seen = []
    for row in itertools.chain(*met.values()):
        for number, entry in firsts.get(int(keys[row]), ()):
            mark = schema.landmarks[number]
            if mark.is_steady and not stands(mark.other_cells):
                continue
            if may_repeat(row, mark) and stands(mark.other_cells):
                seen.append((number, _file_number(file_at(row)), entry, int(sums[-1]) + row))
            elif number < _MOST_COUNTED and not mark.is_steady and _is_own(file_at(row), mark):
                seen.append((number, sightings.OWN_FILE, entry, int(sums[-1]) + row))
    return batch.with_sightings(sightings.packed(seen))


def refuse_scattered(schema: Schema, met: bytes) -> None:
    """`met` has the sightings of the whole input."""
    for number, file in sightings.whole_groups(met):
        other = next((mark.path for mark in schema.landmarks if _file_number(mark) == file), "another file")
        raise refusal(f"{other}, in another order", schema.landmarks[number])


def _file_number(file: InputFile | Landmark) -> int:
    number = xxhash.xxh3_64_intdigest(repr((file.fingerprint, file.partitions)).encode())
    return 1 + number % (sightings.FILE_NUMBERS - 1)


def _is_own(file: InputFile, mark: Landmark) -> bool:
    return (file.fingerprint, file.partitions) == (mark.fingerprint, mark.partitions)


def _may_repeat(file: InputFile, mark: Landmark) -> bool:
    """Not the landmark's own file, nor one that a folder's name sets apart from it."""
    cells = dict(mark.partitions)
    return not _is_own(file, mark) and all(cells.get(name, cell) == cell for name, cell in file.partitions)


def _is_no_chance(
    places: list[list[int]], file: InputFile, mark: Landmark, unfitted: other_columns.Piece | None
) -> bool:
    """Dated entries that hardly repeat; or a partition's entries in a file above it, with its columns."""
    are_rare = sum(map(len, places)) <= GROUP + REPEATS_IN_A_GROUP
    has_columns = (
        mark.is_timed or not unfitted or all(unfitted.has_column(name) for name, _ in mark.partitions)
    )
    if len(file.partitions) < len(mark.partitions) and has_columns:
        return True
    if are_rare and mark.slot_cells is not None:
        return not (unfitted and unfitted.rules_out(mark.slot_cells))
    return are_rare and mark.is_timed


class _Wanted:
    """Numbers to look for. A table of their low bits spares most rows the search."""

    def __init__(self, owners: dict[int, list[Landmark]]) -> None:
        self.owners, self._numbers = owners, np.array(sorted(owners), np.uint64)
        self._sieve = np.zeros(1 << _SIEVE_BITS, np.bool_)
        self._sieve[self._low_bits(self._numbers)] = True

    def rows_with(self, numbers: np.ndarray) -> dict[int, list[int]]:
        rows = np.flatnonzero(self._sieve.take(self._low_bits(numbers)))
        rows = rows[
            self._numbers.take(self._numbers.searchsorted(numbers[rows]), mode="clip") == numbers[rows]
        ]
        rows = rows[np.argsort(numbers[rows], kind="stable")]
        distinct, starts = np.unique(numbers[rows], return_index=True)
        some = (part[:WINDOW].tolist() for part in np.split(rows, starts[1:]))
        return dict(zip(distinct.tolist(), some, strict=False))

    @staticmethod
    def _low_bits(numbers: np.ndarray) -> np.ndarray:
        bits: np.ndarray = numbers.view(np.int64) & (1 << _SIEVE_BITS) - 1
        return bits


@lru_cache(maxsize=4)
def _wanted(marks: tuple[Landmark, ...]) -> tuple[_Wanted, _Wanted, dict[int, list[tuple[int, int]]]]:
    """The windows, the groups, and the first groups' whole keys, with the numbers of landmark and entry."""
    firsts: dict[int, list[tuple[int, int]]] = {}
    windows: dict[int, list[Landmark]] = {}
    groups: dict[int, list[Landmark]] = {}
    for number, mark in enumerate(marks):
        halves = (np.frombuffer(half, "<u4").tolist() for half in (mark.groups, mark.lower_halves))
        for entry, (upper, lower) in enumerate(zip(*halves, strict=False)):
            firsts.setdefault(upper << 32 | lower, []).append((number, entry))
        for window in mark.windows:
            windows.setdefault(window, []).append(mark)
        for key in np.frombuffer(mark.groups, "<u4").tolist():
            groups.setdefault(key, []).append(mark)
    return _Wanted(windows), _Wanted(groups), firsts


def _short(keys: np.ndarray) -> np.ndarray:
    upper: np.ndarray = keys >> np.uint64(32)
    return upper


def _keys(batch: Batch, schema: Schema, as_text: bool, *, timeless: bool = False) -> np.ndarray:
    """A hash of each entry. Times count to the minute, since one week has the same hours as the next."""
    keys = np.zeros(len(batch.values), np.uint64)
    # A reader may ask for a mode again, further on, with another part of its times.
    columns = {mode.name: own for mode, own in reversed(list(zip(schema.modes, batch.labels, strict=True)))}
    for name in sorted(columns, key=str.lower):
        seconds = batch.seconds.get(name)
        if timeless and seconds is not None:
            continue
        numbers = _numbers(columns[name], as_text) if seconds is None else seconds // 60
        np.add(keys, numbers, out=keys, dtype=np.uint64, casting="unsafe")
        keys *= _ODD
    if schema.value:
        with np.errstate(over="ignore"):
            keys += batch.values.astype(np.float32).view(np.uint32)
    for _ in range(2):
        keys *= _ODD
        keys ^= _short(keys)
    return keys


def _numbers(column: pa.Array, as_text: bool) -> np.ndarray:
    if pa.types.is_dictionary(column.type):
        return _numbers(column.dictionary, as_text).take(as_numpy(column.indices))
    if pa.types.is_integer(column.type) and not as_text:
        return as_numpy(column)
    if is_text(column.type) and column[0].as_py().lower() in _TRUTHS:  # Another file may make them booleans.
        found = pc.index_in(pc.utf8_lower(column), text_array(_TRUTHS))
        column = column if found.null_count else as_arrow(as_numpy(found) % 2)
    return Labels.from_arrow(column.cast(pa.string())).hashes()
