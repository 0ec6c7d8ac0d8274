"""One list from those of a dataset's adds, of a fit of it, and of an earlier result.

Rules:
- Rows with the same start and the same labels, however those are spelled, speak of one outage. The later word
  on it holds. So an outage that was still going on gets its end, and a weight of 1 takes one back.
- A column that the files have and the dataset does not store may hold labels or remarks. It holds a remark in
  the only later word on an outage that is still open, or that was listed without that column.
- A job's list notes each row's origin. What a result had from a dataset, it never hands on. What it
  had from a command holds until the dataset says something new of that outage.
- A drop prunes the dataset's word. A result's outage that it may have ended is then refused.
- A release's result notes no origins. Then an open outage is the older word, and two ends must agree.
"""

import base64
import zlib
from datetime import date

import numpy as np
from msgspec.structs import replace

from elastic_cp.errors import InputError
from elastic_cp.model.block import Array
from elastic_cp.tensor.arrays import as_arrow, as_numpy, text_array
from elastic_cp.tensor.days.calendar import TIME_PARTS, date_of, day_of
from elastic_cp.tensor.input.columns.timestamps import DAY_S
from elastic_cp.tensor.input.unknown.declared import (
    FOREVER,
    NO_COLUMN,
    SAID,
    UNSURE,
    WHOLE,
    Rows,
    Unknown,
    origin_of,
)
from elastic_cp.tensor.input.unknown.mode_match import local_times, spelled
from elastic_cp.tensor.labelling.labels import row_hashes
from elastic_cp.tensor.source import InputOptions, Mode, Schema

_SIEVE_BITS = 1 << 14


def of_add(
    stored: Unknown | None, given: Unknown | None, columns: Schema, options: InputOptions
) -> Unknown | None:
    """It need not match anything."""
    if given is None:
        return stored
    rows = _stacked(*(own.rows() for own in (stored, given) if own)).from_origin(0)
    is_given = np.arange(len(rows.weights)) >= len(rows.weights) - given.count
    rows = _without_remarks(rows, is_given, columns, options)
    settled = _settled(rows, _outages(rows, columns, options), is_given)
    return replace(settled, pruned=stored.pruned if stored else "")


def with_pruned(stored: Unknown, is_over: Array, columns: Schema, options: InputOptions) -> Unknown:
    """Marks these rows, which are about to go."""
    if not is_over.any():
        return stored
    sieve = _sieve(stored)
    sieve[_marks(stored.rows().chosen(np.flatnonzero(is_over)), columns, options)] = True
    return replace(stored, pruned=base64.b64encode(zlib.compress(np.packbits(sieve).tobytes())).decode())


def of_job(
    name: str,
    stored: Unknown | None,
    given: Unknown | None,
    columns: Schema,
    options: InputOptions,
    first_day: int,
) -> Unknown | None:
    """`stored` is of the dataset with that name, whose days before the first are dropped."""
    if given is None:
        return stored and Unknown.of(stored.rows().from_origin(origin_of(name)), is_inherited=True)
    if stored is None and given.is_handed_on:
        _refuse_unsure(name, given.rows())
    own = beside_dataset(name, given, first_day).rows()
    own = own.from_origin(np.where(own.origins == 0, SAID, own.origins))
    if stored is None:
        kept = Unknown.of(own)
        return replace(given, count=kept.count, packed=kept.packed, written_by=()) if kept.count else None
    rows = _stacked(stored.rows().from_origin(origin_of(name)), own)
    is_given = np.arange(len(rows.weights)) >= stored.count
    rows = _without_remarks(rows, is_given != given.is_handed_on, columns, options)
    outages = _outages(rows, columns, options)
    words = np.full(len(outages), SAID)
    said = row_hashes([as_arrow(rows.times[1].copy()), as_arrow(rows.weights.view(np.int64))]).view(np.int64)
    np.add.at(words, outages[~is_given], said[~is_given])
    if given.is_handed_on:
        starts, ends = local_times(rows, options)
        is_alone = (
            ~np.isin(outages, outages[~is_given]) & (starts < first_day * DAY_S) & (first_day * DAY_S < ends)
        )
        _refuse_pruned(name, stored, rows.chosen(np.flatnonzero(is_alone)), columns, options)
        overruled = outages[is_given & (rows.origins == words[outages])]
        is_unsure, since_s = rows.origins == UNSURE, max(first_day, day_of(options.since or date.min)) * DAY_S
        theirs = np.full(len(outages), SAID)
        np.add.at(theirs, outages[is_unsure], said[is_unsure])
        differs = is_unsure & ~_are_open(rows) & (words != SAID)[outages] & (words != theirs)[outages]
        ends_it = differs & np.isin(outages, outages[~is_given & _are_open(rows)])
        overruled = np.append(overruled, outages[ends_it])
        for start in starts[differs & ~ends_it & np.isin(outages, outages[ends > since_s])].tolist():
            raise InputError(
                f"--unknown: the earlier result and dataset {name} differ on an outage that began "
                f"{_began(start)}, and that result's release did not record which word is newer; give this "
                "command --unknown with the right one, and with any other outage that only a fit declared"
            )
        left = np.flatnonzero(~(is_unsure & ~ends_it & (ends <= (first_day - 1) * DAY_S)))
        return _settled(rows.chosen(left), outages[left], (is_given == np.isin(outages, overruled))[left])
    origins = np.where(rows.origins == SAID, words[outages], rows.origins)
    return _settled(rows.from_origin(origins), outages, is_given)


def beside_dataset(name: str, given: Unknown, first_day: int) -> Unknown:
    """Without what a result had from the list of that dataset."""
    if not given.is_handed_on:
        return given
    rows = given.rows()
    return given.only((rows.origins != origin_of(name)) & ~may_have_ended(rows, first_day))


def may_have_ended(rows: Rows, first_day: int) -> Array:
    """The open outages that may be the dataset's, and whose end a drop may have pruned."""
    return np.asarray((rows.origins == UNSURE) & (rows.times[0] < first_day * DAY_S) & _are_open(rows))


def _are_open(rows: Rows) -> Array:
    return np.asarray((rows.times[1] >= FOREVER) & (rows.weights < 1))


def _began(start: int) -> str:
    return f"on {date_of(start // DAY_S)}" if start > -FOREVER else "before the dataset's first day"


def _refuse_unsure(name: str, rows: Rows) -> None:
    """Beside a dataset without a list, an open outage is a command's, or that of an earlier dataset."""
    for start in rows.times[0][(rows.origins == UNSURE) & _are_open(rows)].tolist():
        raise InputError(
            f"--unknown: the earlier result has an open outage that began {_began(start)}, and dataset "
            f"{name} has none. That result's release did not record where it was from; give this command "
            "--unknown with that outage, and with its end if it has ended"
        )


def _refuse_pruned(name: str, stored: Unknown, rows: Rows, columns: Schema, options: InputOptions) -> None:
    if not (stored.pruned and len(rows.weights)):
        return
    for start in local_times(rows, options)[0][_sieve(stored)[_marks(rows, columns, options)]].tolist():
        began = _began(start)
        raise InputError(
            f"--unknown: the earlier result has an outage that began {began}, and dataset {name} may have "
            "dropped its end with those days. If it has ended, give this command --unknown with its end; "
            "if it goes on, give it to `dataset add --unknown`"
        )


def _sieve(stored: Unknown) -> Array:
    data = zlib.decompress(base64.b64decode(stored.pruned)) if stored.pruned else bytes(_SIEVE_BITS // 8)
    return np.unpackbits(np.frombuffer(data, np.uint8)).astype(np.bool_)


def _marks(rows: Rows, columns: Schema, options: InputOptions) -> Array:
    """Each outage's place in a sieve. It is the same in any list."""
    hashes = row_hashes([as_arrow(local_times(rows, options)[0].copy())])
    for name, texts, codes in zip(rows.columns, rows.labels, rows.codes, strict=True):
        if texts and (mode := _possible_mode(name, columns)):
            own = row_hashes([spelled(text_array(texts), mode, options)])
            hashes = hashes + np.append(own, np.zeros(2, own.dtype))[codes]
    return np.asarray(hashes % np.uint64(_SIEVE_BITS), np.intp)


def _stacked(*lists: Rows) -> Rows:
    names = {name.lower(): name for own in lists for name in own.columns}
    labels: dict[str, dict[str, int]] = {name: {} for name in names}
    codes = [np.full((len(names), len(own.weights)), NO_COLUMN) for own in lists]
    for own, out in zip(lists, codes, strict=True):
        for name, texts, old in zip(map(str.lower, own.columns), own.labels, own.codes, strict=True):
            new = [labels[name].setdefault(text, len(labels[name])) for text in texts]
            out[list(names).index(name)] = np.array([*new, NO_COLUMN, WHOLE])[old]
    rest = (
        np.hstack(parts) for parts in zip(*(own.from_origin(own.origins)[3:] for own in lists), strict=True)
    )
    return Rows(tuple(names.values()), list(map(list, labels.values())), np.hstack(codes), *rest)


def _without_remarks(rows: Rows, is_later: Array, columns: Schema, options: InputOptions) -> Rows:
    """Clears the cells of unstored columns that would keep a later row from the outage that it speaks of."""
    unstored = [at for at, name in enumerate(rows.columns) if name.lower() in columns.unstored]
    if not (unstored := [at for at in unstored if not _possible_mode(rows.columns[at], columns)]):
        return rows
    exact, loose = (_outages(rows, own, options) for own in (columns, replace(columns, unstored=())))
    is_plain, codes = (rows.codes[unstored] < 0).all(axis=0), rows.codes.copy()
    is_unanswered = is_plain & ~np.isin(exact, exact[is_later])
    answers = ~np.isin(exact, exact[~is_later])
    for own in rows.codes[unstored]:
        awaits = is_unanswered & (_are_open(rows) | (own == NO_COLUMN))
        answers &= (own < 0) | np.isin(loose, loose[awaits])
    is_only = np.bincount(loose[is_later], minlength=len(loose))[loose] == 1
    codes[np.ix_(np.array(unstored), np.flatnonzero(answers & is_only & ~is_plain))] = NO_COLUMN
    return rows._replace(codes=codes)


def _outages(rows: Rows, columns: Schema, options: InputOptions) -> Array:
    """For each row, the number of the outage that it speaks of."""
    keys = [local_times(rows, options)[0]]
    for name, texts, codes in zip(rows.columns, rows.labels, rows.codes, strict=True):
        unstored = (
            Mode(name=name, kind="text", label_type="string") if name.lower() in columns.unstored else None
        )
        if mode := _possible_mode(name, columns) or unstored:
            alike = as_numpy(spelled(text_array(texts), mode, options).dictionary_encode().indices)
            keys.append(np.append(alike, [WHOLE] * 2)[codes])
    order, numbers = np.lexsort(keys), np.empty(len(rows.weights), np.int64)
    table = np.vstack(keys)[:, order]
    numbers[order] = np.cumsum(np.diff(table, prepend=table[:, :1]).any(axis=0))
    return numbers


def _possible_mode(name: str, columns: Schema) -> Mode | None:
    """Of any fit. Other columns of a list hold remarks."""
    if column := columns.mode_called(name):
        return column
    for column in (own for own in columns.modes if own.time_part):
        for part, count in TIME_PARTS.items():
            if name.lower() in (part, f"{column.source.lower()}-{part}"):
                return replace(column, name=name, time_part=part, kind="integer" if count else "text")
    return None


def _settled(rows: Rows, outages: Array, is_later: Array) -> Unknown:
    is_kept = is_later | ~np.isin(outages, outages[is_later])
    return Unknown.of(rows.chosen(np.flatnonzero(is_kept)), is_inherited=True)
