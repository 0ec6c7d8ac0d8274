"""Input files and their entries, as the readers describe them."""

import operator
from collections.abc import Callable, Iterable, Mapping, Sequence
from dataclasses import dataclass, field
from datetime import date
from itertools import zip_longest
from typing import Any, ClassVar, Literal, NamedTuple, TypeVar

import msgspec
import numpy as np
import pyarrow as pa
import xxhash

from elastic_cp.errors import IS_ONLY_THE_CLIENT, InputError
from elastic_cp.tensor.arrays import text_array
from elastic_cp.tensor.audit.findings import Audit
from elastic_cp.tensor.days.calendar import TIME_PARTS, DayHours, date_of, joined_hours
from elastic_cp.tensor.days.counts import DayCounts, tallied
from elastic_cp.tensor.input.columns import listed_dates
from elastic_cp.tensor.input.columns.time_spellings import DateOrder
from elastic_cp.tensor.input.lookups import Lookup
from elastic_cp.tensor.input.unknown.declared import Unknown
from elastic_cp.tensor.input.zones import ZoneRules
from elastic_cp.tensor.labelling import left_out
from elastic_cp.tensor.labelling.spellings import fractions_in

T = TypeVar("T")

LEAST_RIDERS = 50
"""Of a fit whose figures are aggregates. No load counts further."""

Partitions = tuple[tuple[str, str], ...]
"""The columns that a file has from folders named like `fare=pass`, each with its one cell."""

MOST_MODES = 8
READER_EDITION = 9
MISSING = ("NA", "N/A", "n/a", "#N/A", "<NA>", "NaN", "nan", "NaT", "NULL", "null", "None", "\\N")
"""What R, spreadsheets, pandas and databases write for a missing cell."""
FORMULA_ERRORS = ("#REF!", "#VALUE!", "#DIV/0!", "#NAME?", "#NUM!", "#NULL!")

_MOST_SHOWN = 24
_MOST_HEADERS = 64
_DATED = " between --since and --until"

NO_MODE = ""
"""As a schema's `dated_by`: the column that tells a row's date is none of the modes."""
INSTANT = "instant"
"""The `time_part` of a key's column of timestamps, which count in full."""

BY_NAME, BY_ADD = "name", "added"
"""The values of `--order` that are no columns."""

RANGES_KEY = b"elastic_cp.ranges"
"""Parquet schema metadata that keeps unused indices: JSON of `{column: [first label, count]}`."""
VALUE_KEY = b"elastic_cp.value"
"""Parquet schema metadata that names the column which was a pandas Series."""
PART_KEY = b"elastic_cp.part"
"""Parquet schema metadata that numbers the files into which one table in memory was cut."""


def header_digest(names: Iterable[str]) -> int:
    return xxhash.xxh3_64_intdigest("\n".join(names).lower().encode()) >> 1


def latest_headers(*schemas: "Schema | None") -> tuple[int, ...]:
    return tuple(dict.fromkeys(each for own in schemas if own for each in own.headers))[-_MOST_HEADERS:]


class Filter(msgspec.Struct, frozen=True, kw_only=True):
    """One `--where`."""

    name: str
    """A column or a part of a time, as `--modes` would name it."""
    keeps: bool
    """Whether the rows with these labels are kept, or all others."""
    listed: str | None
    """As `packed` gives the labels. None once they are stripped from a result."""
    labels: tuple[str, ...] = ()
    """Unless they were a list, which is not recorded."""
    is_inherited: bool = False
    is_of_dataset: bool = False
    """It was applied when a dataset's rows were added."""
    day_starts: str | None = None
    """That dataset's, by which it goes whatever a job's are."""

    @staticmethod
    def packed(labels: Sequence[str], is_exact: bool) -> str:
        fractions = [] if is_exact else fractions_in(text_array(labels))
        return listed_dates.packed([*labels, *(text.rstrip("0") for text in fractions)])

    @property
    def time_part(self) -> str | None:
        column, _, part = self.name.rpartition(":")
        return part if column and part in TIME_PARTS else None

    @property
    def due(self) -> tuple[str, ...]:
        """The labels that must occur, lest they be misspelled. An empty one stands for any of a list's."""
        is_sure = self.is_inherited or (self.time_part and self.labels) or not self.listed
        return () if is_sure else self.labels or ("",)

    def __str__(self) -> str:
        shown = [*self.labels[:_MOST_SHOWN], *["..."] * (not 0 < len(self.labels) <= _MOST_SHOWN)]
        return f"{self.name}{'=' if self.keeps else '!='}{','.join(shown)}"


class InputOptions(msgspec.Struct, frozen=True, kw_only=True):
    """How columns become a tensor."""

    modes: tuple[str, ...] | None = None
    value: str | None = None
    shape: tuple[int, ...] | None = None
    """A size for each mode. 0 leaves that mode to its labels."""
    timezone: str | None = None
    zone_rules: ZoneRules | None = None
    """The client's, while a job runs. Neither a dataset nor a result keeps them."""
    drop_incomplete: bool = False
    date_order: DateOrder | None = None
    """How to read 01/02/2024, where the files do not show it."""
    found_date_order: bool = False
    """That order was found in an earlier input, and nobody stated it."""
    count_rows: bool = False
    set_aside: tuple[str, ...] | None = None
    """If `count_rows` was said of earlier input: that input's unused columns. It says nothing of others."""
    time_format: str | None = None
    missing: tuple[str, ...] | None = None
    """Replaces MISSING."""
    exact_labels: bool = False
    strip_zeros: bool = False
    as_text: tuple[str, ...] | None = None
    """Columns whose integers are read as text, so that a dataset can take any label in them later."""
    key: tuple[str, ...] | None = None
    """The columns that identify a row."""
    order: str | None = None
    """Which row of a key counts: `BY_NAME`, which is the default, `BY_ADD`, or a column."""
    allow_overlap: bool = False
    multiline: bool = True
    """Quoted cells may hold line breaks. The default is for what earlier releases stored."""
    trust_quotes: bool = True
    """Such a cell is one even if each of its lines is as wide as a row. The default is for the same."""
    trust_lone_quotes: bool = False
    """And even if both its quotes stand alone, as ditto marks do."""
    value_is: Literal["count", "amount"] | None = None
    thousands: str | None = None
    columns: tuple[str, ...] | None = None
    """The names for delimited text that has no header."""
    first_index: int | None = None
    since: date | None = None
    until: date | None = None
    """The first and the last local date to keep."""
    dated_by: str | None = None
    """The column that tells a row's date, where several have dates."""
    riders: str | None = None
    closed: tuple[date, ...] | None = None
    """Dates that rightly have no rows."""
    leave_out: tuple[tuple[str, str], ...] = ()
    """Modes, each with the labels whose rows are left out, as `left_out.packed` gives them."""
    where: tuple[Filter, ...] = ()
    lookup: tuple[Lookup, ...] = ()
    repeated_filters: tuple[int, ...] = ()
    """Of a job: the numbers of its dataset's filters that it was given too, and need not apply."""
    borrowed: tuple[str, ...] = ()
    """The options that came from other input, and not from the command, so that they bind no dataset."""
    emptied: tuple[date, ...] = ()
    """Of a dataset: the dates whose rows its filters of labels have all left out."""
    unlisted: str = ""
    """Of a dataset: what erasures took out of its filters, as `unlisting.py` keeps it."""
    day_starts: str | None = None
    """Like `04:00`. An earlier time of day counts for the date before."""
    week_starts: str | None = None
    """Like `sunday` or `sunday=1`: how numbered days and hours of the week count. It changes no label."""
    unknown: Unknown | None = None
    """Cells and times that were not observed."""
    keeps_times: bool = False
    """A column of timestamps is read as times, and not as labels, although no part of it is asked for."""
    reader_edition: int = 1
    """The edition that made a job or a result. There is one reader: this only tells how the stored labels are
    spelled, and what the stored outages mean."""
    dataset_edition: int | None = None
    """That of a dataset's first add, by which its labels and keys are spelled for good."""
    decodes_natively: ClassVar[bool] = not IS_ONLY_THE_CLIENT
    """Otherwise Arrow decodes everything. It changes no cell, so it is not recorded."""

    @staticmethod
    def for_new_job(values: Mapping[str, Any]) -> "InputOptions":
        """`leave_out` maps modes to the labels themselves, and `where` has `client.filters.Condition`s."""
        for mode, labels in () if values.get("exact_labels") else (values.get("leave_out") or {}).items():
            left_out.refuse_rounded(f"--leave-out {mode}", labels)
        for each in () if values.get("exact_labels") else values.get("where") or ():
            left_out.refuse_rounded(f"--where {each['name']}", each["labels"])
        lists = [
            (mode, listed_dates.packed(labels))
            for mode, labels in (values.get("leave_out") or {}).items()
            if labels
        ]
        where = [
            {**each, "listed": Filter.packed(each["labels"], bool(values.get("exact_labels")))}
            | ({"labels": ()} if each["is_list"] else {})
            for each in values.get("where") or ()
        ]
        trusts_quotes = bool(values.get("trust_quotes") or values.get("trust_lone_quotes"))
        own = {
            "where": where,
            "multiline": bool(values.get("multiline") or trusts_quotes),
            "trust_quotes": trusts_quotes,
            "leave_out": lists,
            "lookup": values.get("lookup") or (),
            "reader_edition": READER_EDITION,
        }
        return msgspec.convert({**values, **own}, InputOptions)

    def sets_aside(self, column: str) -> bool:
        """Whether the user has said that it is not to be added up."""
        return self.count_rows and (self.set_aside is None or column.lower() in self.set_aside)

    @property
    def order_column(self) -> str | None:
        return None if self.order in (BY_NAME, BY_ADD) else self.order

    @property
    def spelling_edition(self) -> int:
        return self.dataset_edition or self.reader_edition

    @property
    def dates_by_first_column(self) -> bool:
        """Whether it is of a stored result whose period and outages went by its first column of dates."""
        return self.reader_edition < 7

    @property
    def knows_manifests(self) -> bool:
        """The input of an older result may have a `_manifest.json` of another program."""
        return self.reader_edition >= 6

    @property
    def date_order_is_stated(self) -> bool:
        """Only then does it hold for dates with points."""
        return self.date_order is not None and not self.found_date_order

    @property
    def labels_as_written(self) -> bool:
        return self.exact_labels or self.spelling_edition == 1

    @property
    def trims_zero_bytes(self) -> bool:
        """An earlier release's dataset has them in its labels and keys."""
        return self.spelling_edition >= 8

    @property
    def may_drop_rows(self) -> bool:
        return bool(
            self.drop_incomplete or self.leave_out or self.where or self.since or self.until or self.unknown
        )

    @property
    def day_starts_s(self) -> int:
        hours, minutes = map(int, (self.day_starts or "0:0").split(":"))
        return 60 * (60 * hours + minutes)

    def unmatched(self, seen: "Seen") -> list[tuple[Filter, str]]:
        due = ((number, own, label) for number, own in enumerate(self.where) for label in own.due)
        return [(own, label) for number, own, label in due if (number, label) not in seen.matched]

    def require_matches(self, seen: "Seen", *, has_entries: bool) -> None:
        """`seen` is of the whole input."""
        dated = _DATED if self.since or self.until else ""
        for own, label in self.unmatched(seen):
            raise InputError(
                f"--where {own}: no row{dated} has the {own.name} {label!r}; check its spelling, or omit it"
                if label
                else f"--where {own.name}: no row{dated} has any of the listed labels; check their spelling"
            )
        if self.where and not has_entries:
            raise self.nothing_passes()

    def nothing_passes(self) -> InputError:
        dated = _DATED if self.since or self.until else ""
        words = " ".join(f"--where {own}" for own in self.where)
        return InputError(f"no entry{dated} passes {words}; check the labels and their spelling")

    def closed_by_filters(self, seen: "Seen") -> "InputOptions":
        """A date whose rows `--where` has all left out is not missing."""
        closed = {*(self.closed or ()), *map(date_of, seen.served_days)}
        return msgspec.structs.replace(self, closed=tuple(sorted(closed))) if seen.served_days else self

    def unused_lists(self, seen: "Seen") -> list[str]:
        return [name for name, _ in self.leave_out if name not in seen.lists]

    def require_lists_used(self, seen: "Seen") -> None:
        """`seen` is of the whole input."""
        for name in self.unused_lists(seen):
            raise InputError(
                f"--leave-out {name}: none of the labels is in the input; "
                "check their spelling, or omit the option"
            )

    @property
    def markers(self) -> tuple[str, ...]:
        """The texts that stand for a missing cell."""
        return MISSING + FORMULA_ERRORS if self.missing is None else self.missing


class InputFile(msgspec.Struct, frozen=True, kw_only=True):
    path: str
    size: int
    mtime_ns: int
    fingerprint: str
    """Of the content alone, so copies on different machines agree."""
    pieces: int
    """Parts that can be read independently."""
    rows: int
    """Exact for Parquet, an estimate for text."""
    likeness: str = ""
    """Equal for files that may hold the same bytes once decompressed."""
    partitions: Partitions = ()


class Unrepeated(msgspec.Struct, frozen=True, kw_only=True):
    """A column whose labels hardly repeat within one file. They may still recur in other files."""

    rows: int
    smallest: tuple[str, ...]


class Digits(msgspec.Struct, frozen=True):
    """Of the labels that are whole numbers."""

    padded: tuple[str, ...]
    """The smallest of those that begin with an idle zero."""
    plain: tuple[str, ...]
    """The smallest of the others."""
    are_all: bool


class Evidence(msgspec.Struct, frozen=True, kw_only=True):
    """What one file shows of a mode, which only all files together can weigh."""

    blank: bool = False
    """The column is all empty, so its type says nothing."""
    digits: Digits | None = None
    fractions: tuple[str, ...] = ()
    """Some of the labels like `4120.10`."""
    meanings: tuple[tuple[str, str], ...] = ()
    """Some of the times, hashes or truths, each with the label that spells it."""
    unrepeated: Unrepeated | None = None
    counts_rows: bool = False
    """The column's first cells go up by one, from 0 or 1. In joined files they may begin again in each."""
    is_constant: bool = False
    """The file has one label. That is looked into only if another column `counts_rows`."""
    keeps_zeros_apart: bool = False
    """The file has a pair like `07` and `7`, far from each other since it is sorted."""
    has_clock: bool = False
    """Many cells have a time other than midnight, so the column is not one of dates."""


class Mode(msgspec.Struct, frozen=True, kw_only=True):
    name: str
    kind: Literal["integer", "text"]
    """How batches carry the labels: as integers, or as strings."""
    label_type: str
    """The Arrow type of exported labels. `auto` is int64 if every label is a plain integer, else string."""
    declared: tuple[int, int] | None = None
    """The first label and the count, where `--shape` or a header keeps unused indices."""
    first_index: int | None = None
    """Where the labels are indices, as in a file of coordinates."""
    column: str | None = None
    """The input column, if it is not called `name`."""
    time_part: str | None = None
    """What is taken from a column of timestamps, such as `hour-of-week`."""
    date_order: DateOrder | None = None
    clock_column: str | None = None
    """The column of times of day, where `column` has only the dates."""
    undated: bool = False
    """The column has only times of day."""
    has_service_days: bool = False
    """`--day-starts` is given, and the column has both dates and times of day."""
    by_minute: bool = False
    """Some file's times have no seconds, so rows are equal if they are of the same minute."""
    whole_days: bool = False
    """Nobody asked for dates: the cells seemed to be those. So none may have a time of day."""
    as_hex: bool = False
    """The labels are bytes that are not text."""
    keeps_zeros_apart: bool = False
    """Some file does, so such pairs are two labels."""
    pads_hours: bool = False
    """A dataset's key has times of day as text, all like `06:07:04`. So `6:07:04` is read as that."""
    unpads_hours: bool = False
    """The reverse: all are like `6:07:04`."""
    evidence: Evidence | None = None
    """`merge_schemas` removes it."""
    derived_from: tuple[str, ...] = ()
    """The column that it is looked up by, or the two that it is a pair of."""

    @property
    def source(self) -> str:
        return self.column or self.name

    @property
    def sources(self) -> tuple[str, ...]:
        return (self.source, self.clock_column) if self.clock_column else (self.source,)

    @property
    def read_from(self) -> tuple[str, ...]:
        """The stored columns that it needs."""
        return self.derived_from or self.sources


class Schema(msgspec.Struct, frozen=True, kw_only=True):
    modes: tuple[Mode, ...]
    value: str | None
    """The column of values. Without one, each row counts 1."""
    key: tuple[Mode, ...] = ()
    """The columns of `--key`, each described as if it were a mode."""
    order: Mode | None = None
    """Likewise that of `--order`."""
    filters: tuple[Mode, ...] = ()
    """Likewise what each `--where` is of, in their order."""
    doubt: str | None = None
    """Why one file's defaults are probably not what the user means. `merge_schemas` refuses with it."""
    flaw: str | None = None
    """Why the file would be misread."""
    may_be_price: bool = False
    """The doubt about the value, which a result does not settle: one that had this column would name it."""
    only_line: tuple[str, ...] = ()
    """The cells of a file of one line, which has no modes. Only other files can tell if it is a header."""
    others: tuple[str, ...] = ()
    """The columns that all files have and that are not fitted, in lower case. Stored indices are left out."""
    from_folders: tuple[str, ...] = ()
    """Of one file: those of `read_columns` that it lacks, and takes from its folders' names."""
    unstored: tuple[str, ...] = ()
    """Of a dataset: the `others` of any of its adds."""
    headers: tuple[int, ...] = ()
    """The `header_digest`s of some of the text files. A dataset notes none unless its first add did."""
    numbering: tuple[str, ...] = ()
    """Those that number one text file's rows. If they do so in every file, they are stored indices."""
    is_one_table: bool = False
    """The files were cut from one table in memory."""
    dated_by: str | None = None
    """The mode that tells a row's date, if the user has said so or the modes are in another order."""
    dating_column: Mode | None = None
    """Of files: the column that tells a row's date, where it is none of the modes."""
    rival_dates: tuple[str, ...] = ()
    """The modes that may be meant as well. A period must keep the same rows by each."""
    unfitted_dates: tuple[Mode, ...] = ()
    """The columns of dates that are no modes, where a period must be held against them."""
    same_dates: tuple[str, ...] = ()
    """Once all rows are read: the modes of other columns that have each row's date, and so its outages."""
    widening: tuple[bool, bool] | None = None
    """Of outages, to days and to weeks. None: that follows from these modes. A sum of some has the fit's."""
    riders: str | None = None
    """Their column, as `--riders` has named it or an add has found it. Ask `labelling/riders.py`."""
    keeps_zeros: bool = False
    """A cell whose rows add up to 0 is an entry, as it is where absent cells are unknown."""

    def led_by(self, modes: Sequence[Mode], *, only: bool) -> "Schema":
        """For reading the same rows with these modes first. `only` is right where none is left out."""
        others = () if only else [mode for mode in self.modes if mode not in modes]
        dated_by = self.dated_mode.name if self.dated_mode else self.dated_by
        return msgspec.structs.replace(self, modes=(*modes, *others), dated_by=dated_by)

    @property
    def read_columns(self) -> set[str]:
        """In lower case."""
        modes = filter(None, (*self.modes, *self.key, *self.filters, self.order))
        return {name.lower() for mode in modes for name in (*mode.read_from, self.value) if name}

    def mode_called(self, name: str) -> Mode | None:
        """By its own name, or else by its column's, in any case."""
        named = [mode for mode in self.modes if mode.name.lower() == name.lower()]
        return next(iter(named or (mode for mode in self.modes if mode.source.lower() == name.lower())), None)

    @property
    def dated_mode(self) -> Mode | None:
        """The first mode whose column tells a row's date."""
        dated = (mode for mode in self.modes if mode.time_part and not mode.undated)
        return next((mode for mode in dated if self.dated_by in (None, mode.name)), None)


class Numerals(msgspec.Struct, frozen=True, array_like=True):
    """What a batch shows of a mode's labels that are numbers. numerals.py weighs it."""

    mode: str
    shortest: int = 0
    longest_padded: int = 0
    idle_fractions: bool = False
    """Some are like `4120.10`."""
    are_apart: bool = False
    """It has a pair like `07` and `7`."""
    style: int = 0
    """One of the ways in which its hexadecimal ids, truths or times are written. styles.py numbers them."""
    is_wrapped: bool = False
    """Some are like `="1007"`."""


class Seen(msgspec.Struct, frozen=True, array_like=True):
    """What some rows showed, besides their entries. Datasets keep it by position, so new fields come last."""

    lists: frozenset[str] = frozenset()
    """Those of `leave_out` that have a row's label."""
    numerals: frozenset[Numerals] = frozenset()
    matched: frozenset[tuple[int, str]] = frozenset()
    """The number of a `--where`, with each of its `due` labels that some row has."""
    days: frozenset[int] = frozenset()
    """Days that are not missing, as those that had rows before `--where` chose among them."""
    dark_rows: int = 0
    """Those left out because `--unknown` says that nothing was observed there."""
    touched_days: frozenset[int] = frozenset()
    """Those that had rows at any hour before `--where` chose among them."""
    skipped_days: frozenset[int] = frozenset()
    """Those of them that a filter leaves out by their date."""
    within_period: frozenset[str] = frozenset()
    """Those of the schema's `unfitted_dates` by which some row is of the period."""
    at_odds: frozenset[str] = frozenset()
    """Those by which the period would have other rows."""
    rows_on_their_date: tuple[int, ...] = ()
    """For the dated column, and then each of `dating.other_times`: the rows that have their date there."""
    day_hours: DayHours = ()
    """Those of the kept rows, by a dated column that is no mode."""
    old_incomplete: dict[int, float] = {}
    users: dict[str, int] = {}
    """The riders of the filters' labels, as `filtered_users.marks` gives them."""
    old_complete: dict[int, float] = {}
    """Only a dataset's record of format 4 has these two, which `unstored.of_an_earlier_release` reads."""
    counts: DayCounts = DayCounts()
    rows_a_week_before: tuple[int, ...] = ()
    rows_a_week_after: tuple[int, ...] = ()
    """As `rows_on_their_date`, those whose date there is their own, or up to a week before it or after it."""
    riders: frozenset[int] = frozenset()
    """Hashes of some of the kept rows' riders, where no mode has them. Only their number is ever stored."""
    audit: Audit = Audit()
    """Of a dataset's files."""

    @property
    def has_counts(self) -> bool:
        """Otherwise joining it twice changes nothing."""
        return bool(self.dark_rows or self.rows_on_their_date or self.day_hours or self.counts or self.audit)

    def without_counts(self) -> "Seen":
        """What may be joined again."""
        tuples = {name: () for name in self.__struct_fields__ if isinstance(getattr(self, name), tuple)}
        return msgspec.structs.replace(self, dark_rows=0, counts=DayCounts(), audit=Audit(), **tuples)

    def without(self, marks: np.ndarray) -> "Seen":
        """Some incomplete rows no longer count here."""
        gone, counted = tallied(marks), self.counts.incomplete
        left = {mark: rows for mark, own in counted.items() if (rows := own - gone.get(mark, 0))}
        return msgspec.structs.replace(self, counts=msgspec.structs.replace(self.counts, incomplete=left))

    @property
    def served_days(self) -> frozenset[int]:
        """A night alone does not count, since the file of the day before may have it, unless all are so."""
        return self.days or self.touched_days

    def __or__(self, other: "Seen") -> "Seen":
        def joined(name: str, own: Any, theirs: Any) -> Any:
            if name == "day_hours":
                return joined_hours(own + theirs) if own and theirs else own or theirs
            if isinstance(own, tuple):
                return tuple(map(sum, zip_longest(own, theirs, fillvalue=0)))
            if name == "riders":
                return own if len(own) >= LEAST_RIDERS else own | theirs
            if name == "users":
                return joined_tables(own, theirs, operator.or_)
            return own + theirs if isinstance(own, int) else own | theirs

        return Seen(*map(joined, self.__struct_fields__, *map(msgspec.structs.astuple, (self, other))))


def joined_tables(own: dict[Any, T], theirs: dict[Any, T], join: Callable[[T, T], T]) -> dict[Any, T]:
    return own | {key: join(own[key], each) if key in own else each for key, each in theirs.items()}


NOTHING_SEEN = Seen()


class IncompleteRows(NamedTuple):
    """Those of a batch that have their key, and were not kept because of an empty cell."""

    at: np.ndarray
    """Their positions among the rows read."""
    voids: np.ndarray
    """What each has in the field `void`: in an add the bits of `empty_cells`, and else its `counts.marks`."""
    stored: "Batch | None" = None
    """In an add: their cells."""


@dataclass(frozen=True)
class Batch:
    """Checked rows of one file."""

    labels: Sequence[pa.Array]
    """For each mode, without nulls: int64 or int32, string, or a dictionary array of strings."""
    values: np.ndarray
    """Of any integer or floating type. Zeros may occur: they keep their labels but add no entry."""
    dropped: int = 0
    """Rows that were left out: as incomplete, by their date or by a label."""
    kept_at: np.ndarray | None = None
    """Positions among the rows read, unless all were kept."""
    seen: Seen = NOTHING_SEEN
    seconds: Mapping[str, np.ndarray] = field(default_factory=dict)
    """Each row's local time, for the modes that are made from times."""
    keys: list[pa.Array] = field(default_factory=list)
    """The key's columns, in the forms of labels, for each row that has a key, whether it was kept or not."""
    keyed_at: np.ndarray | None = None
    """Their positions among the rows read, unless all have a key. Every row that was kept has one."""
    dated_by: str | None = None
    """The mode whose `seconds` tell the rows' dates."""
    others: Mapping[str, pa.Array] = field(default_factory=dict)
    """Columns that were asked for besides, as the file has them."""
    keyed_seconds: Mapping[str, np.ndarray] = field(default_factory=dict)
    """In an add that may leave rows out: like `seconds`, for the rows that have a key. 0 if one has none."""
    order: np.ndarray | None = None
    """With a column of `--order`: an int64 for each row that has a key."""
    incomplete: IncompleteRows | None = None

    @property
    def rows_read(self) -> int:
        return len(self.values) + self.dropped
