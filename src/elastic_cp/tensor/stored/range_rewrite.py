"""Makes the new files of one range of hashes: from an add's rows, and from the files that a change replaces.

Each file has rows of one week, from Monday on, so that a window reads and a drop deletes whole files.
Rows without a date are filed under the first week of 1970, and are dropped with their add's last usual day.
"""

import contextlib
import itertools
from collections import Counter, defaultdict, deque
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from functools import partial
from typing import NamedTuple

import msgspec
import numpy as np

from elastic_cp.errors import InputError
from elastic_cp.model.block import Array
from elastic_cp.model.paging.pool import Pool, SpillError, Writer
from elastic_cp.tensor.bindings import call
from elastic_cp.tensor.days.calendar import date_of
from elastic_cp.tensor.days.counts import UNDATED, last_usual_day, tallied
from elastic_cp.tensor.empty_cells import IS_VOID, SPAN
from elastic_cp.tensor.input.columns import date_column
from elastic_cp.tensor.labelling.labels import Labels
from elastic_cp.tensor.repeats.counts import Equals
from elastic_cp.tensor.scatter.row_format import Coding, RowFormat
from elastic_cp.tensor.stored import copies, giants, long_keys, row_matcher
from elastic_cp.tensor.stored.bulk import Bulk, Limits
from elastic_cp.tensor.stored.columns import (
    FILE,
    QUARTERS_A_DAY,
    VALUE,
    VOID,
    Column,
    Numbers,
    columns_of,
    each,
    fields_of,
    looked_up,
    undated_bit,
    week_of,
)
from elastic_cp.tensor.stored.contests import Contest, Outcome, Unhashed, summed
from elastic_cp.tensor.stored.erasures import Erased, Met
from elastic_cp.tensor.stored.file_reader import (
    Cut,
    OpenFile,
    Portion,
    common_codes,
    cuts_of,
    rows_like,
    steps,
    up_to,
)
from elastic_cp.tensor.stored.file_writer import FileWriter, Written
from elastic_cp.tensor.stored.lost_rows import Hasher, LostRows
from elastic_cp.tensor.stored.row_matcher import ORIGIN, Matcher
from elastic_cp.tensor.stored.rows import PackedRows, Rows, end_of, holding, prefixes
from elastic_cp.tensor.tiles import bucket_parts
from elastic_cp.tensor.tiles.tile_buffer import KEY_BYTES_A_ROW, Bucket, fewer_for_keys

FILE_BYTES = 32 << 20
"""A file that has grown to this is ended, and saved while the next is made, unless that would be small."""
USUAL_ROW_BYTES = 6
"""If memory allows, a file of wider rows grows up to twice as large, to share its lists and sums."""
ROWS_A_FILE_BYTE = 512
"""The files of a dataset of over 17 billion rows are larger if memory allows, so that they stay few."""
STEP_ROWS = 1 << 17
"""Stored rows that are unpacked at a time."""
RIVALS_A_ROW, MOST_STEPS_IN_ONE = 4, 16
WAITING_ROWS = 1 << 19
"""New rows that are unpacked at a time."""


def file_bytes(rows: int, held_bytes: int) -> int:
    return max(FILE_BYTES, min(rows // ROWS_A_FILE_BYTE, held_bytes // 2))


class Plan(msgspec.Struct, frozen=True, eq=False):
    """What all ranges of a change have in common."""

    form: RowFormat
    file_of_piece: np.ndarray
    """The dataset's number for the file of each of the add's pieces."""
    ranks: np.ndarray | None
    """With a key: each of its files' place."""
    first_day: int | None
    """Earlier rows are dropped."""
    erased: dict[str, bytes]
    """Digests, by column."""
    salt: bytes
    again: dict[int, list[int]] = {}
    """The files that were added before, each with the weeks of which its rows are to be stored."""
    refiles: bool = False
    """The stored rows were filed by another column's dates, so all are counted afresh."""
    stored_rows: int = 0
    reverts: bool | None = None
    """What the user has said: whether the feed takes corrections back."""
    last_day: int = 0
    """The dataset's last usual one, before the change."""
    unhashed: Unhashed | None = None
    today: int = 0
    refilled: dict[int, int] = {}
    """Some of `again`, each with the day before which its rows are to be stored too."""
    undated_days: dict[int, int] = {}
    """Some of `again`, each with the day that its rows without a time had."""
    rehashes: bool = False
    """All rows that are read again meet the stored ones, for the hashes of those that have lost."""
    finds_copies: bool = False
    """Equal rows are usual, so the matcher looks for copies, in which values agree too."""

    @property
    def long_column(self) -> Column:
        coding = Coding.TEXTS if self.form.has_text_ids else Coding.INTEGERS
        return Column("label", coding, self.form.schema.modes[self.form.grid.slice_mode].name)

    @property
    def dated(self) -> int | None:
        """The column that tells a row's day."""
        mode = self.form.schema.dated_mode
        return columns_of(self.form).index(Column("quarter", Coding.INTEGERS, mode.name)) if mode else None

    @property
    def rival_dates(self) -> list[int]:
        """The columns that the user may mean as well, as long as nobody has said which tells a row's day."""
        modes = (
            date_column.dated_columns(self.form.schema).values()
            if date_column.is_in_doubt(self.form.schema)
            else ()
        )
        return [columns_of(self.form).index(Column("quarter", Coding.INTEGERS, mode.name)) for mode in modes]

    @property
    def matched_columns(self) -> list[int]:
        """What is read of a file that is only held against the new rows."""
        return sorted({*self.compared, VOID, FILE, self.dated or VOID})

    @property
    def compared(self) -> list[int]:
        found = row_matcher.compared_columns(columns_of(self.form), has_key=self.ranks is not None)
        return sorted({*found, VALUE}) if self.finds_copies and self.form.schema.value else found

    def days_to_match(self, new: "NewRows") -> Array | None:
        """On which stored rows can equal new ones. A key can recur on any."""
        return None if self.ranks is not None or self.dated is None else self._days_of(new)

    def weeks_of(self, new: "NewRows") -> set[int] | None:
        """Whose hashes its rows are held against. None for all: a dropped day's row may meet any mark."""
        days = self._days_of(new)
        is_early = self.first_day is not None and (days < self.first_day).any()
        return None if is_early else {int(week_of(day)) for day in days.tolist()}

    def _days_of(self, new: "NewRows") -> Array:
        if self.dated is None:
            return np.zeros(1, np.int64)
        return np.unique(new.labels_of(fields_of(self.form)[self.dated]).values // QUARTERS_A_DAY)


class Counts(msgspec.Struct, frozen=True, eq=False):
    rows_by_day: dict[int, int]
    """What each has gained or lost, if it is not dropped."""
    superseded: int
    erased: int
    equals: Equals
    equal_to_stored: list[tuple[int, int, int]]
    sampled: dict[int, int]
    """Both as in the matcher."""
    copied: np.ndarray
    """As `copies.py` has them."""
    timed: list[str]
    """The columns of times in which it has met a time of day."""
    weeks_of_files: list[tuple[int, int]]
    """Numbers of files, each with a week in which some of its rows were written."""
    passed_over: int
    """Rows of files that were read again."""
    dropped_from: int
    """As in the dataset's record."""
    contests: Outcome
    doubted: list[tuple[str, str]]
    """Columns, each with a label that may be the same as an erased one."""
    undated: int
    """The gain in rows that are void or have no date, before any are dropped or erased."""
    refiled: int
    """Stored rows that were booked to their days afresh."""
    erased_by_day: dict[int, int] = {}
    cut_weeks: list[tuple[int, int]] = []
    """Numbers of files, each with a week in which some of its rows were read and dropped."""

    @staticmethod
    def total(parts: Sequence["Counts"]) -> "Counts":
        def by_key(counts: Iterable[dict[int, int]]) -> dict[int, int]:
            return dict(summed(own.items() for own in counts))

        return Counts(
            by_key(own.rows_by_day for own in parts),
            sum(own.superseded for own in parts),
            sum(own.erased for own in parts),
            Equals.total([own.equals for own in parts]),
            summed(own.equal_to_stored for own in parts),
            by_key(own.sampled for own in parts),
            copies.total([own.copied for own in parts]),
            sorted(set().union(*(own.timed for own in parts))),
            sorted(set().union(*(own.weeks_of_files for own in parts))),
            sum(own.passed_over for own in parts),
            max(own.dropped_from for own in parts),
            Outcome.total([own.contests for own in parts]),
            sorted(dict(pair for own in parts for pair in own.doubted).items()),
            sum(own.undated for own in parts),
            sum(own.refiled for own in parts),
            by_key(own.erased_by_day for own in parts),
            sorted(set().union(*(own.cut_weeks for own in parts))),
        )


class NewRows(NamedTuple):
    labels_of: Callable[[int], Labels]
    buckets: Iterator[Bucket]
    rows_by_day: Mapping[int, int]
    """Of all ranges, if some rows may lack their time."""


class Ended(NamedTuple):
    written: Written
    low: int
    high: int
    first_day: int
    last_day: int


class Rivals(NamedTuple):
    """Files of which only the keys were read, and whose other columns are needed now."""

    files: list[int]


class Rewriter:
    """Takes ranges that follow each other: each by `reach`, `files_needed` and `advance` in turn."""

    def __init__(
        self,
        plan: Plan,
        new: NewRows | None,
        files: Sequence[OpenFile],
        replaced: int,
        ends: tuple[int, int],
        held_bytes: int,
        pool: Pool,
        lost_days: Iterable[tuple[int, int]] = (),
    ) -> None:
        """The first so many `files` are replaced. The unfinished files take about `held_bytes` at most.

        `lost_days` has the first and the last day of each file of lost rows.
        """
        self._plan, self._files, self._replaced, self._most_bytes = plan, files, replaced, held_bytes
        low, self._high = ends
        self._columns, self._fields, self._dated = columns_of(plan.form), fields_of(plan.form), plan.dated
        self._matcher = Matcher(
            self._columns, plan.compared, plan.file_of_piece, plan.ranks, plan.form.schema
        )
        self._matched, self._pool, self._pages = plan.matched_columns, pool, Writer(pool)
        self._file_bytes = file_bytes(plan.stored_rows + plan.form.rows, held_bytes)
        self._lists: dict[int, Labels] = {}
        self._codes: list[dict[int, Array]] = [{} for _ in files]
        for index, column in enumerate(self._columns):
            if column.has_list:  # The new rows' labels come first, so their codes stay.
                own = new.labels_of(self._fields[index]) if new else column.no_labels()
                stored = (file.lists.get(index, column.no_labels()) for file in files)
                self._lists[index], (_, *codes) = common_codes([own, *stored])
                for tables, table in zip(self._codes, codes, strict=True):
                    tables[index] = table.astype(np.int64)
        self._no_date = undated_bit(plan.form.schema)
        self._last_times, self._spans = self._times_of_the_add(new)
        self._days = (
            self._lists[self._dated].values // QUARTERS_A_DAY if self._dated else np.zeros(1, np.int64)
        )
        self._copies: copies.Copies | None = None
        self._compares_files = plan.finds_copies and len(np.unique(plan.file_of_piece)) > 1
        if plan.finds_copies and self._dated and (files or self._compares_files):
            self._copies = copies.Copies(self._matcher, self._dated, self._lists[self._dated].values)
        self._weeks, places = np.unique(week_of(np.append(self._days, UNDATED)), return_inverse=True)
        self._week_by_code = places.astype(np.min_scalar_type(len(self._weeks)))
        """The last is for the rows without a date."""
        self._has_one_week = len(np.unique(places[:-1])) == 1
        self._contest: Contest | None = None
        if plan.ranks is not None:
            hasher = Hasher(plan.form, self._lists, self._dated, plan.salt)
            self._contest = Contest(
                self._columns,
                plan.ranks,
                hasher,
                plan.reverts,
                [*plan.again],
                [*plan.refilled],
                plan.unhashed,
                self._erasable,
            )
        self._whole: dict[int, Portion] = {}
        """By file, those of the present range that have all columns."""
        self._has_lists = set(range(replaced))
        self._cancelled: dict[int, list[Array]] = defaultdict(list)
        self._rows_written = Counter[int]()
        self._cut_weeks: set[tuple[int, int]] = set()
        self._weeks_of_files: set[tuple[int, int]] = set()
        self._gains = np.zeros(len(self._days), np.int64)
        self._erased = {name: Erased(listed, plan.salt) for name, listed in plan.erased.items()}
        self._doubted: dict[str, str] = {}
        self._is_allowed = {
            index: ~self._are_erased(column.name, self._lists[index])
            for index, column in enumerate(self._columns)
            if column.role == "label" and column.name in self._erased
        }
        self._erased_days = Counter[int]()
        self._passed_over = self._dropped_from = self._undated = self._refiled = 0
        self._counted_cancelled = Counter[int]()
        self._buckets = (
            own for bucket in (new.buckets if new else ()) for own in giants.in_ranges(bucket, pool)
        )
        self._waiting: deque[Rows] = deque()
        """New rows, a bucket at a time."""
        self._giants: dict[int, giants.Partitioned] = {}
        """The new rows of labels that have more than `_most_rows`, by hash."""
        self._most_rows = giants.most_rows(pool)
        self._writers: dict[int, FileWriter] = {}
        self._begun: dict[int, int] = defaultdict(lambda: low)
        """By week, the hash at which its next file's range begins."""
        self._lost_days, self._reached, self._advanced = set(lost_days), low, low
        self._bulk: Bulk | None = None
        self._main_week = 0
        """That of the bulk."""

    def reach(self, high: int) -> int:
        """Unpacks the new rows up to here, or as far as memory allows. The next range ends there."""
        special: list[Rows] = []

        def line_up(parts: list[Rows]) -> None:
            if filled := [own for own in parts if own.size]:
                self._waiting.append(self._settled(Rows.concatenate(filled)))

        while self._reached < high:
            key_bytes = sum(long_keys.text_bytes(own.long_keys) for own in self._waiting)
            waiting = sum(own.size for own in (*self._waiting, *special))
            waiting += self._bulk.weight if self._bulk else 0
            is_full = waiting >= min(WAITING_ROWS, self._most_rows) and self._reached > self._advanced
            if is_full or 2 * key_bytes > KEY_BYTES_A_ROW * self._most_rows:
                high = self._reached
                break
            if not (bucket := next(self._buckets, None)):
                break
            rows = self._without_giants(bucket)
            self._reached = end_of(rows.labels) if rows.size else self._reached
            if isinstance(rows, PackedRows) and (own := self._special_rows(rows)):
                special.append(own)
                continue
            line_up(special)
            line_up([rows.unpacked() if isinstance(rows, PackedRows) else rows])
            special.clear()
        line_up(special)
        self._advanced = high
        return high

    def files_needed(self, high: int) -> list[int]:
        if any(giant < high for giant in self._giants) or (self._bulk and self._bulk.is_unsifted):
            return list(range(len(self._files)))
        others = self._files[self._replaced :]
        candidates = [self._matcher.candidates(rows, others) for rows in self._waiting] if others else []
        met = (
            at for at, file in enumerate(others, self._replaced) if self._matcher.may_meet(candidates, file)
        )
        return [*range(self._replaced), *met]

    def advance(self, portions: Mapping[int, Portion], low: int, high: int) -> Iterator[int | Rivals]:
        """Pauses for `complete`. Between a giant's parts it gives the end of its hash, so files can end."""
        self._whole = {at: own for at, own in portions.items() if at < self._replaced}
        stored = (cut for _, cut in cuts_of(portions.items(), low, high))
        if self._bulk and (more := [own for own in self._bulk.sifted(stored, low, high) if own.size]):
            parts = [*self._waiting, self._settled(Rows.concatenate(more))]
            self._waiting = deque([Rows.union(parts)])
        rows, most = sum(own.rows for own in portions.values()), rows_like(self._most_rows, portions.values())
        new_rows, whole_rows = (
            sum(own.size for own in self._waiting),
            sum(own.rows for own in self._whole.values()),
        )
        # Of the files that stay, only the rows of the new rows' labels are unpacked.
        unpacked = min(rows, whole_rows + max(RIVALS_A_ROW * new_rows, rows // MOST_STEPS_IN_ONE))
        at_once = min(most, rows_like(STEP_ROWS, portions.values()) * max(1, rows) // max(1, unpacked))
        for start, stop in steps(low, high, rows, at_once):
            while start < stop:
                new = self._waiting[0] if self._waiting else None
                end = min(stop, new.end) if new else stop
                yield from self._step(new, portions, most, start, end)
                if new and end == new.end:
                    self._waiting.popleft()
                start = end

    def complete(self, at: int, file: OpenFile, portion: Portion) -> None:
        """Takes all columns of one of the `Rivals`. Its labels join the lists, whose codes stay."""
        for index in () if at in self._has_lists else self._lists.keys() - {self._dated}:
            self._lists[index], (_, codes) = common_codes([self._lists[index], file.lists[index]])
            self._codes[at][index] = codes.astype(np.int64)
        self._whole[at] = portion
        self._has_lists.add(at)

    def remember(self, lost: list[LostRows]) -> None:
        """Takes those of the next range."""
        if self._contest:
            self._contest.remembered = lost

    def take_lost_rows(self) -> list[LostRows]:
        """Those that have lost since the last call."""
        if not self._contest:
            return []
        noted, self._contest.noted = self._contest.noted, []
        return [own.kept(self._plan.first_day, self._erased) for own in noted]

    def ended(self, high: int, *, is_last: bool = False, goes_on: bool = False) -> list[Ended]:
        """Some of the files that end here. Ask until there are none. `goes_on` is said within a giant.

        Those of many weeks are spilled while they grow. Only without a disk for that do they end early.
        """
        for rows in self._bulk.take(high) if self._bulk else ():
            self._write_bulk(rows)
        if not is_last:
            self._spill()
        must_end, ended, size_bytes = is_last or self._is_full(), [], 0
        for week, writer in sorted(self._writers.items()):
            if (must_end or self._is_large(week, high, goes_on)) and size_bytes < self._most_bytes / 2:
                size_bytes += writer.size_bytes
                ended.append(self._end(week, high))
                self._begun[week] = high - goes_on
        return ended

    def _is_large(self, week: int, high: int, goes_on: bool) -> bool:
        """Whether its file should end at this hash. Within a giant, hashes do not tell how much is left."""
        writer, low = self._writers[week], self._begun[week]
        if 2 * self._file_bytes > self._most_bytes:
            return writer.size_bytes >= self._file_bytes
        if not goes_on and writer.size_bytes * (self._high - low) < 2 * self._file_bytes * (high - low):
            return False  # What is left of the range would make a small file, which has no sums.
        weight = max(min(writer.size_bytes, USUAL_ROW_BYTES * writer.rows), writer.size_bytes / 2)
        return weight >= self._file_bytes

    def _spill(self) -> None:
        if self._is_full() and self._pool.has_disk:
            with contextlib.suppress(SpillError):
                for writer in self._writers.values():
                    if writer.size_bytes < self._file_bytes:
                        writer.spill(self._pool, self._pages)

    def _is_full(self) -> bool:
        return sum(writer.held_bytes for writer in self._writers.values()) >= self._most_bytes

    def cancelled(self) -> dict[int, tuple[Array, int]]:
        """By file, for those that are not replaced: the rows that were superseded, and how many counted."""
        kept = sorted(file for file in self._cancelled if file >= self._replaced)
        return {
            at: (np.sort(np.concatenate(self._cancelled[at])), self._counted_cancelled[at]) for at in kept
        }

    def counts(self) -> Counts:
        by_day, matcher = Counter[int](), self._matcher
        for code in np.flatnonzero(self._gains).tolist():
            by_day[int(self._days[code])] += int(self._gains[code])
        quarters = (
            (own.name, self._lists[at]) for at, own in enumerate(self._columns) if own.role == "quarter"
        )
        timed = [name for name, own in quarters if (own.values % QUARTERS_A_DAY).any()]
        outcome = self._contest.outcome if self._contest else Outcome()
        return Counts(
            dict(by_day),
            matcher.superseded,
            self._erased_days.total(),
            matcher.equals(),
            sorted((*pair, rows) for pair, rows in matcher.equal_to_stored.items()),
            dict(matcher.sampled),
            self._copies.sums() if self._copies else copies.NO_SUMS,
            timed,
            sorted(self._weeks_of_files),
            self._passed_over,
            self._dropped_from,
            msgspec.structs.replace(outcome, written=sorted(self._rows_written.items())),
            sorted(self._doubted.items()),
            self._undated,
            self._refiled,
            dict(self._erased_days),
            sorted(self._cut_weeks),
        )

    def _end(self, week: int, high: int) -> Ended:
        written, low = self._writers.pop(week).finish(self._dated), self._begun[week]
        days = written.lists[self._dated].values // QUARTERS_A_DAY if self._dated else self._days
        self._weeks_of_files.update((file, week) for file in written.files)
        first_day = int(days.min(initial=UNDATED) if week == week_of(UNDATED) else days.min())
        return Ended(written, low, high, first_day, int(days.max()))

    def _times_of_the_add(self, new: NewRows | None) -> tuple[Array, Array]:
        """The code of a file's last day, and the days that its add spans, which are none if it has no times.

        The last of each is for all later files.
        """
        if not self._dated:
            return np.zeros(1, np.int64), np.zeros(1, np.int64)
        listed = self._lists[self._dated]
        quarters = listed.values[: len(new.labels_of(self._fields[self._dated])) if new else None]
        days = (new and new.rows_by_day) or tallied(quarters // QUARTERS_A_DAY)
        last = last_usual_day(days, self._plan.today) or self._plan.last_day
        noted = self._plan.undated_days
        lasts = np.array([noted.get(at, last) for at in range(max(noted, default=-1) + 2)])
        own, places = np.unique(lasts, return_inverse=True)
        self._lists[self._dated], (_, codes) = common_codes([listed, Labels(own * QUARTERS_A_DAY)])
        spans = lasts + 1 - min(days.keys() - {UNDATED}, default=lasts.max() + 1)
        return codes.astype(np.int64)[places], spans.clip(0)

    def _weeks_of(self, rows: Rows) -> Numbers:
        """Their places among the weeks."""
        codes = rows.columns[self._dated] if self._dated and not self._has_one_week else 0
        if np.any(is_undated := rows.columns[VOID] & self._no_date):
            codes = np.where(each(is_undated, rows.size), len(self._days), codes)
        return looked_up(self._week_by_code, codes)

    def _with_dates(self, rows: Rows) -> Rows:
        """A row without a time takes the add's last one, so that it is dropped with the rest."""
        if not (self._dated and np.any(rows.columns[VOID])):
            return rows
        columns = list(rows.columns)
        codes = each(columns[self._dated], rows.size)
        is_timeless = (self._lists[self._dated].values == 0)[codes] & (
            columns[VOID] & (IS_VOID | self._no_date) != 0
        )
        last, span = (own.take(columns[FILE], mode="clip") for own in (self._last_times, self._spans))
        columns[self._dated] = np.where(is_timeless, last, codes)
        is_undated = is_timeless & (columns[VOID] & IS_VOID == 0)
        columns[VOID] = np.where(is_undated, columns[VOID] % SPAN + SPAN * span, columns[VOID])
        return rows._replace(columns=columns)

    def _still_wanted(self, rows: Rows) -> Rows:
        return rows.only(self._are_wanted(rows))

    def _are_wanted(self, rows: Rows) -> Array | int:
        if not (rows.size and self._plan.again):
            return True
        files = each(rows.columns[FILE], rows.size)
        is_wanted = np.ones((max(files.max(), *self._plan.again) + 1, len(self._weeks)), np.bool_)
        for file, weeks in self._plan.again.items():
            is_wanted[file] = [week in weeks for week in self._weeks.tolist()]
        own_weeks = self._weeks_of(rows)
        is_void = rows.columns[VOID] & IS_VOID != 0  # It may have lain in any week.
        ends = np.full(len(is_wanted), np.iinfo(np.int64).min)
        ends[list(self._plan.refilled)] = list(self._plan.refilled.values())
        is_early = looked_up(self._days, rows.columns[self._dated] if self._dated else 0) < ends[files]
        is_early &= rows.columns[VOID] & self._no_date == 0
        return np.asarray(is_wanted[files, own_weeks] | is_void | is_early)

    def _settled(self, new: Rows) -> Rows:
        return self._with_dates(self._matcher.settled(self._matcher.numbered(new)))

    def _special_rows(self, rows: PackedRows) -> Rows | None:
        """Those that the bulk does not keep, or None if it keeps none. The first rows choose its week."""
        if (
            not self._dated
            or self._plan.again
            or self._plan.refiles
            or rows.long_keys
            or self._compares_files
        ):
            return None
        if self._files and self._matcher.coarsely_compared != self._matcher.compared:
            return None  # The matcher then judges by the share of all times that are on whole minutes.
        if not self._bulk:
            weeks = looked_up(self._week_by_code, rows.column(self._dated))
            self._main_week = int(self._weeks[np.bincount(each(weeks, 1)).argmax()])
            self._bulk = Bulk(self._limits(self._dated), self._matcher, has_key=self._contest is not None)
        return self._bulk.special_rows(rows)

    def _limits(self, dated: int) -> Limits:
        plan, days, long = self._plan, self._days, self._plan.long_column.name
        is_due = (week_of(days) == self._main_week) & (self._lists[dated].values != 0)
        is_due &= plan.first_day is None or days >= plan.first_day
        is_contested = np.zeros(len(days), np.bool_)
        for tables in () if self._contest else self._codes:
            is_contested[tables[dated]] = True
        for first, last in self._lost_days if self._contest else ():
            is_contested |= (first <= days) & (days <= last)
        if self._contest and plan.unhashed and plan.unhashed.lacks_winners:
            is_contested |= np.maximum(days, 0) < plan.unhashed.before
        return Limits(
            dated,
            self._no_date,
            self._is_allowed | {dated: is_due},
            partial(self._are_erased, long) if long in self._erased else None,
            is_contested & is_due,
            self._matcher.key_ranges(self._files) if self._contest and self._files else None,
        )

    def _write_bulk(self, rows: PackedRows) -> None:
        writer, file_of_piece = self._writer(self._main_week), self._plan.file_of_piece
        if rows.size < writer.tile_rows or np.any(rows.column(VOID) & IS_VOID):
            writer.add(self._counted(rows))
            return
        by_piece = np.zeros(len(file_of_piece), np.int64)
        writer.add_packed(
            rows, file_of_piece, {self._dated or 0: self._gains} | ({FILE: by_piece} if self._contest else {})
        )
        for piece in np.flatnonzero(by_piece).tolist():
            self._rows_written[int(file_of_piece[piece])] += int(by_piece[piece])

    def _counted(self, bulk: PackedRows) -> Rows:
        rows = self._matcher.filed(bulk.unpacked())
        self._undated += rows.size - self._count(rows, 1).size
        self._note_files(rows)
        return rows._replace(columns=rows.columns[:ORIGIN])

    def _without_giants(self, bucket: Bucket) -> Rows | PackedRows:
        """Their rows are partitioned, and wait for their turn."""
        fields = [None if field == self._plan.form.long_key_field else field for field in self._fields]
        heads, most, rest = (
            ((tile.labels, tile.lengths) for tile in bucket),
            bucket.rows_like(self._most_rows),
            [],
        )
        if bucket.rows <= most or not (found := giants.among(heads, most)):
            return PackedRows.of_tiles(list(bucket), fields)
        self._giants |= {giant: self._no_rows() for giant in found}
        sized = ((tile, fewer_for_keys(self._most_rows, tile.rows, tile.key_bytes)) for tile in bucket)
        for piece in itertools.chain.from_iterable(itertools.starmap(bucket_parts.pieces, sized)):
            rows = PackedRows.of_tiles([piece], fields).unpacked()
            for giant in found:
                self._giants[giant].add(rows.between(giant, giant + 1))
            rest.append(rows.only(np.repeat(~np.isin(prefixes(rows.labels), found), rows.lengths)))
        return Rows.union(rest)

    def _no_rows(self) -> giants.Partitioned:
        """Equal rows may differ in their seconds."""
        columns = [at for at in self._matcher.compared if self._columns[at].role != "second"]
        return giants.Partitioned(columns, self._pool)

    def _step(
        self, new: Rows | None, portions: Mapping[int, Portion], most: int, low: int, high: int
    ) -> Iterator[int | Rivals]:
        """A label with more than `most` stored rows is a giant."""
        new = new and new.between(low, high)
        coming = cuts_of(portions.items(), low, high)
        cuts, are_many = up_to(coming, most)
        found = [giant for giant in self._giants if low <= giant < high]
        if are_many:
            found += giants.among(
                (own for portion in portions.values() for own in portion.heads(low, high)), most
            )

        def rivals(hashes: Array) -> list[Rows]:
            return [
                self._rows(
                    file, cut, self._matched, row_matcher.rows_of_labels(cut.labels, cut.lengths, hashes)
                )
                for file, cut in cuts
            ]

        if not found:
            cuts += coming
            met = self._met(new, rivals if portions or self._copies else None)
            wanted = self._matcher.rivals(met) if met and self._contest else {}
            if lacking := sorted(wanted.keys() - self._whole.keys()):
                yield Rivals(lacking)
            stored = self._rows_at(wanted, low, high) if self._contest or not met else [met]
            self._merge(new, stored, self._replaced_rows(cuts))
        elif high - low == 1:
            if self._contest and (low in self._giants or (new and new.size)):
                yield Rivals(sorted(portions.keys() - self._whole.keys()))
                cuts, coming = [], cuts_of(self._whole.items(), low, high)
            partitioned = self._giants.pop(low, self._no_rows())
            yield from (
                high for _ in self._merge_in_parts(new, partitioned, itertools.chain(cuts, coming), most)
            )
        else:
            cuts.clear()
            for own in itertools.pairwise(sorted({low, high, *found, *(giant + 1 for giant in found)})):
                yield from self._step(new, portions, most, *own)

    def _met(self, new: Rows | None, rivals: Callable[[Array], list[Rows]] | None) -> Rows | None:
        """Stored rows, and the new ones that may match them. `rivals` gives them by their labels' hashes."""
        if not (new and new.size and rivals):
            return None
        new = new if self._plan.rehashes else self._still_wanted(new)
        if not (own := self._matcher.candidates(new, self._files)).size:
            return None
        return Rows.union([*rivals(own.labels.hashes()), _bare(own, self._matched)])

    def _rows_at(self, rows: Mapping[int, Array], low: int, high: int) -> list[Rows]:
        """With all their columns. Takes rising rows by file."""
        found = []
        for file, cut in cuts_of(((at, self._whole[at]) for at in rows), low, high):
            first, end = rows[file].searchsorted((cut.first_row, cut.first_row + cut.size))
            if first < end:
                is_wanted = np.zeros(cut.size, np.bool_)
                is_wanted[rows[file][first:end] - cut.first_row] = True
                found.append(self._rows(file, cut, range(len(self._columns)), is_wanted))
        return found

    def _replaced_rows(self, cuts: Iterable[tuple[int, Cut]]) -> Iterator[Rows]:
        columns = range(len(self._columns))
        return (self._rows(file, cut, columns, None) for file, cut in cuts if file < self._replaced)

    def _merge_in_parts(
        self, few: Rows | None, new: giants.Partitioned, cuts: Iterable[tuple[int, Cut]], most: int
    ) -> Iterator[None]:
        """A giant's new rows are either `few`, which are settled, or already partitioned."""
        stored, replaced, are_settled = self._no_rows(), self._no_rows(), not new.sizes.any()
        is_matched = self._copies is not None
        if few:
            new.add(few)
        for file, cut in ((at, piece) for at, whole in cuts for piece in whole.pieces(most)):
            is_matched = True
            if new.sizes.any():
                stored.add(
                    self._rows(file, cut, range(len(self._columns)) if self._contest else self._matched, None)
                )
            for rows in self._replaced_rows([(file, cut)]):
                replaced.add(rows)

        def merge(
            new: giants.Partitioned, stored: giants.Partitioned, replaced: giants.Partitioned, parts: range
        ) -> None:
            own = Rows.union(pieces) if (pieces := new.rows(parts)) else None
            pieces.clear()
            own = own if own is None or are_settled else self._settled(own)
            if self._contest:
                self._merge(own, stored.rows(parts), replaced.rows(parts))
            else:
                met = self._met(own, (lambda _: stored.rows(parts)) if is_matched else None)
                self._merge(own, [met] if met else [], replaced.rows(parts))

        for group in giants.groups((new, stored, replaced), self._most_rows):
            if group.is_crowded:
                yield from self._merge_copies(group, are_settled=are_settled, is_matched=is_matched)
            else:
                merge(*group.partitioned, group.parts)
            yield

    def _merge_copies(self, group: giants.Group, *, are_settled: bool, is_matched: bool) -> Iterator[None]:
        """Rows are compared as tallies. With a key only the winners are written, and else all, in runs."""
        matcher, (new, stored, replaced) = self._matcher, group.partitioned

        def runs(partitioned: giants.Partitioned) -> Iterator[Rows]:
            found = partitioned.runs(group.parts, self._most_rows)
            return map(matcher.numbered, found) if partitioned is new and not are_settled else found

        tally = next(iter(matcher.tallied(runs(new))), None)
        if self._plan.ranks is not None:
            winners = tally and self._with_dates(matcher.settled(tally))
            self._merge(winners, stored.rows(group.parts), runs(replaced))
            return
        if tally and not are_settled:
            tally = matcher.settled(tally)
        if tally and is_matched and (own := matcher.candidates(self._still_wanted(tally), self._files)).size:
            (self._copies or matcher).meet(Rows.union([*matcher.tallied(runs(stored)), own]))
        for run in runs(new):
            self._merge(self._with_dates(run), [], ())
            yield
        for run in runs(replaced):
            self._merge(None, [], [run])
            yield

    def _merge(self, new: Rows | None, stored: list[Rows], replaced: Iterable[Rows]) -> None:
        """With a key, `stored` has the new rows' rivals. Without, it has what `_met` gave."""
        parts, gone = [], np.empty(0, np.int64)
        if new and new.size and self._contest:
            new, cancelled, superseded, passed_over = self._contest.settle(new, stored, self._are_wanted)
            self._matcher.superseded += superseded
            self._passed_over += passed_over
            self._undated -= cancelled.size - (counted := self._count(cancelled, -1)).size
            for file, rows in row_matcher.by_file(each(counted.columns[ORIGIN], counted.size)).items():
                self._counted_cancelled[file] += len(rows)
            for file, rows in row_matcher.by_file(
                gone := each(cancelled.columns[ORIGIN], cancelled.size)
            ).items():
                self._cancelled[file].append(rows)
        elif stored and not self._contest:
            (self._copies or self._matcher).meet(*stored)
        if new:
            given, new = new.size, self._still_wanted(new)
            self._passed_over += given - new.size
            new = self._bulk.without_returned(new) if self._bulk else new
        if new and new.size:
            self._undated += new.size - self._count(new, 1).size
            parts.append(new)
        for whole in replaced:
            if self._plan.refiles:
                self._refiled += self._count(whole := self._with_dates(whole), 1).size
            parts.append(row_matcher.without(whole, gone))
        if parts:
            self._write(
                self._sifted(Rows.union([own._replace(columns=own.columns[:ORIGIN]) for own in parts]))
            )

    def _rows(self, file: int, cut: Cut, wanted: Sequence[int], is_wanted: Array | None) -> Rows:
        if cut.is_live is not None:
            is_wanted = cut.is_live if is_wanted is None else is_wanted & cut.is_live
        rows = None if is_wanted is None else np.flatnonzero(is_wanted)
        labels, lengths = (
            (cut.labels, cut.lengths) if rows is None else holding(cut.labels, cut.lengths, rows)
        )
        columns: list[Numbers] = [0] * len(self._columns)
        for index in wanted:
            numbers, codes = cut.numbers(index, rows), self._codes[file].get(index)
            columns[index] = numbers if codes is None else looked_up(codes, numbers)
        origins = row_matcher.stored_origins(
            file, cut.first_row + (np.arange(cut.size) if rows is None else rows)
        )
        return Rows(labels, lengths, len(origins), [*columns, origins], cut.value_type, cut.long_keys(rows))

    def _sifted(self, rows: Rows) -> Rows:
        def erased(is_kept: Array | int) -> Rows:
            gone = self._count(rows.only(np.logical_not(is_kept)), -1)
            self._erased_days.update(
                tallied(self._days[each(gone.columns[self._dated] if self._dated else 0, gone.size)])
            )
            return rows.only(is_kept)

        if self._dated and (first := self._plan.first_day) is not None and (self._days < first).any():
            is_kept = looked_up(self._days >= first, rows.columns[self._dated])
            self._refuse_doubtful_drop(rows, is_kept, first)
            cut = rows.only(
                np.logical_not(np.logical_or(is_kept, rows.columns[VOID] & (IS_VOID | self._no_date)))
            )
            files, weeks = (each(own, cut.size) for own in (cut.columns[FILE], self._weeks_of(cut)))
            files, weeks = np.divmod(np.unique(files * len(self._weeks) + weeks), len(self._weeks))
            self._cut_weeks.update(zip(files.tolist(), self._weeks[weeks].tolist(), strict=True))
            last = each(rows.columns[FILE], rows.size).max(where=np.logical_not(is_kept), initial=-1)
            rows, self._dropped_from = rows.only(is_kept), max(self._dropped_from, int(last) + 1)
        long = self._plan.long_column.name
        if long in self._erased and (is_erased := self._are_erased(long, rows.labels)).any():
            rows = erased(np.repeat(~is_erased, rows.lengths))
        for index, is_allowed in self._is_allowed.items():
            rows = erased(looked_up(is_allowed, rows.columns[index]))
        return rows

    def _refuse_doubtful_drop(self, rows: Rows, is_kept: Array | int, first_day: int) -> None:
        for column in self._plan.rival_dates:
            dropped = rows.only(np.logical_not(np.logical_or(is_kept, rows.columns[VOID] & IS_VOID)))
            is_late = self._lists[column].values // QUARTERS_A_DAY >= first_day
            if dropped.size and np.any(looked_up(is_late, dropped.columns[column])):
                own, rival = (self._columns[at].name for at in (self._dated or column, column))
                raise InputError(
                    f"some rows are before {date_of(first_day)} by {own!r}, but not by {rival!r}, so nothing "
                    "was changed. Say once which column tells a row's date, with "
                    + date_column.choices(self._plan.form.schema)
                )

    def _erasable(self, rows: Rows) -> Array:
        """Whether each row has an erased label. Codes that joined the lists later are of stored rows."""
        found, long = np.zeros(rows.size, np.bool_), self._plan.long_column.name
        if long in self._erased:
            found |= np.repeat(self._erased[long].among(rows.labels), rows.lengths)
        for index, is_allowed in self._is_allowed.items():
            found |= ~np.append(is_allowed, True).take(each(rows.columns[index], rows.size), mode="clip")
        return found

    def _are_erased(self, column: str, labels: Labels) -> Array:
        is_erased, doubted = self._erased[column].judged(labels, Met())
        for at in doubted[:1]:
            self._doubted[column] = str(labels.slice(at, at + 1).to_list()[0])
        return is_erased

    def _count(self, rows: Rows, sign: int) -> Rows:
        """Books rows to their days, and returns those that count. Void and undated ones do not."""
        counted = rows.only(np.logical_not(rows.columns[VOID] & (IS_VOID | self._no_date)))
        codes = each(counted.columns[self._dated] if self._dated else 0, counted.size)
        call("stored_tally", codes, counted.size, sign, self._gains)
        return counted

    def _note_files(self, rows: Rows) -> None:
        if self._plan.ranks is not None:
            counts = np.bincount(each(rows.columns[FILE], rows.size))
            self._rows_written.update({file: int(counts[file]) for file in np.flatnonzero(counts).tolist()})

    def _write(self, rows: Rows) -> None:
        if not rows.size:
            return
        self._note_files(rows)
        own = self._weeks_of(rows)
        for index, part in [(own, rows)] if isinstance(own, int) else rows.split(own):
            week = int(self._weeks[index])
            earlier = self._bulk.take(part.end) if self._bulk and week == self._main_week else ()
            self._writer(week).add(Rows.union([*map(self._counted, earlier), part]))

    def _writer(self, week: int) -> FileWriter:
        if week not in self._writers:
            self._writers[week] = FileWriter(
                self._plan.long_column, self._columns, self._lists, self._most_rows, self._no_date
            )
        return self._writers[week]


def _bare(rows: Rows, wanted: Sequence[int]) -> Rows:
    columns = [own if index in wanted else 0 for index, own in enumerate(rows.columns[:ORIGIN])]
    return rows._replace(columns=[*columns, rows.columns[ORIGIN]])
