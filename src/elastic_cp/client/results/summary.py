"""The contents of `result.json`."""

import datetime
import re
from collections.abc import Callable, Collection, Sequence
from itertools import compress, starmap
from pathlib import Path
from typing import Any, Literal, TypeVar

import msgspec
from msgspec.structs import replace

from elastic_cp.client.results import label_tables
from elastic_cp.client.results.label_tables import LabelTables
from elastic_cp.client.results.layout import SUMMARY, Replaced
from elastic_cp.client.results.names import ModeNames
from elastic_cp.client.results.privacy import is_always_public, shows_dates
from elastic_cp.client.results.synced import write_synced
from elastic_cp.cluster.storage import json_files
from elastic_cp.errors import InputError
from elastic_cp.model.problem import EPSILON, Sampling
from elastic_cp.tensor.days.calendar import EPOCH, Time, WeekdayBounds, WeekdayHours, are_months
from elastic_cp.tensor.days.incomplete import Incomplete
from elastic_cp.tensor.input.columns.time_spellings import DateOrder
from elastic_cp.tensor.input.unknown.declared import DARK_ROWS
from elastic_cp.tensor.labelling.riders import are_riders
from elastic_cp.tensor.source import Filter, InputOptions, Schema
from elastic_cp.tensor.stored.erased_rows import NONE_ERASED, ErasedRows

T = TypeVar("T")

FORMAT = 6
FORMAT_WITH_SUMS = 5
LEAST_PREDICTIVE_FIT = 0.02
"""Shuffled columns score less."""


class Fingerprint(msgspec.Struct, frozen=True):
    path: str
    size: int
    fingerprint: str


class DatasetVersion(msgspec.Struct, frozen=True, omit_defaults=True):
    name: str
    version: int
    erased_rows: ErasedRows = NONE_ERASED

    def without_days(self) -> "DatasetVersion":
        return replace(self, erased_rows=ErasedRows(self.erased_rows.rows))


class SavedVersion(msgspec.Struct, frozen=True):
    version: int
    loss: float
    fit: float
    seconds: float
    """Of fitting, loading left out."""
    exchanges: float
    bytes_exchanged: int
    rank: int | None = None


class FittedRank(msgspec.Struct, frozen=True):
    rank: int
    fit: float
    predictive_interval: tuple[float, float] | None = None


class Event(msgspec.Struct, frozen=True):
    time: float
    """Seconds since 1970."""
    kind: str
    """`note` or `failure`."""
    text: str


def without_paths(text: str) -> str:
    """Of an event or a reason. A file's name can be a card's, and why a run failed may quote a label."""
    if text.startswith("--unknown"):  # Its dates and labels may be private too.
        return re.sub(r"(?s) from [\d-]+ to [\d-]+|: the input has no .*", "", text)
    return "failed" if text.startswith("failed: ") else re.sub(r"(?s)\S*/.*", "a file ...", text)


def count_weekdays(dates: Collection[datetime.date], *, are_whole: bool) -> list[int]:
    """Unless all are known to be whole, eight dates are a week whose last night passed midnight."""
    numbers = [date.weekday() for date in dates]
    numbers = numbers if are_whole or len(numbers) > 8 else list(set(numbers))
    return [numbers.count(weekday) for weekday in range(7)] if numbers else []


def open_parts(said: InputOptions, dates: Collection[datetime.date]) -> list[float]:
    """By weekday, the part of a period's dates that was not closed. Empty without closed dates."""
    first, last = said.since or min(dates, default=None), said.until or max(dates, default=None)
    if not (said.closed and first and last):
        return []
    span = [first + datetime.timedelta(days) for days in range((last - first).days + 1)]
    closed = {*said.closed}.intersection(span).difference(dates)
    lost, due = ([each.weekday() for each in own] for own in (closed, span))
    return [1 - lost.count(weekday) / max(due.count(weekday), 1) for weekday in range(7)]


def stand_for_months(dates: Collection[datetime.date]) -> bool:
    return are_months((date - EPOCH).days for date in dates)


def may_end_within_a_day(dates: Collection[datetime.date]) -> bool:
    """Where no hours were recorded, only a week, whole weeks or whole months are taken for whole days."""
    if not dates:
        return False
    first, following = min(dates), max(dates) + datetime.timedelta(1)
    length = (following - first).days
    return length > 8 and length % 7 > 0 and (first.day, following.day) != (1, 1)


def _without_days(rows: Incomplete | None) -> Incomplete | None:
    """Where the dates are kept back. If any day's rows were not counted, day 0 stands for it."""
    return rows and Incomplete({}, rows.undated + sum(rows.by_day.values()), (0,) * bool(rows.uncounted_days))


class Spread(msgspec.Struct, frozen=True):
    """How many of a mode's labels each component has."""

    effective: list[float]
    """The number of equal labels that would be as concentrated: the inverse of Simpson's index."""
    members: list[int] | None = None
    """The labels that have `member_share` of their count in it, where they have been counted."""
    heavy: list[tuple[int, float]] | None = None
    """The labels that have 5% of it or more, and their share of it together."""
    member_share: float | None = None
    """None in an earlier release's result, whose members were decided by ties."""

    @staticmethod
    def of(sums: Sequence[float], squares: Sequence[float]) -> "Spread":
        pairs = zip(sums, squares, strict=True)
        return Spread([round(total**2 / square, 2) if square else 0.0 for total, square in pairs])


class ByRow(msgspec.Struct, frozen=True):
    """A warm start's tables of labels, in a job's record. There they go by the order of its stored rows."""

    common_labels: dict[str, bytes] = {}
    common_and_dark: dict[str, bytes] = {}
    """Labels that it did not observe at all may have no rows, so these go by the order of `Origin.doubts`."""


class Origin(msgspec.Struct, frozen=True):
    """The result that a job was warm-started from."""

    path: str
    job: str
    version: int
    weights: list[float]
    dates: list[datetime.date] = []
    """Its first and its last."""
    has_counts: bool = True
    dataset: DatasetVersion | None = None
    incomplete: Incomplete | None = None
    weekdays: list[int] = []
    """How many Mondays, Tuesdays and so on it had. Empty where that was not recorded."""
    may_be_cut: bool = False
    """It may have had only a part of some day, so that `weekdays` is not certain."""
    spread: dict[str, Spread] = {}
    privately_dated_by: list[str] = []
    """The modes, as `--modes` had them, that `--public` must name before `dates` are shown."""
    handfuls: dict[int, str] | None = None
    """The components that a handful of people made, each with their mode. None if they were not judged."""
    doubts: LabelTables = {}
    """The labels that it did not observe at all, so that a station keeps its name through a long closure."""
    rare_labels: LabelTables = {}
    """Those that it did not show, although this result does. Its rows of them may be one rider's."""
    read_differently: list[str] = []
    """The options by which its input was read otherwise than this result's."""
    unchecked: list[str] = []
    """Those whose lists were stripped from it, so that they may be others."""
    reading: dict[str, str] = {}
    """Until the export: a digest of each such option."""
    by_row: ByRow | None = None
    """Until the export."""
    is_aggregate: bool = False
    """As in its summary. Otherwise its sums and rows may be one rider's."""


class Change(msgspec.Struct, frozen=True):
    """The observed counts of two periods in one component, with its pattern held fixed."""

    component: int
    before: float
    after: float | None
    change: float | None = None
    low: float | None = None
    high: float | None = None
    """A share and its 95% interval, each None where it has no bound."""
    listed: bool = False


class Summary(msgspec.Struct, frozen=True, kw_only=True):
    """docs/formats.md describes each field."""

    format: int
    software_version: str
    job: str
    version: int
    converged: bool
    loss_name: str
    epsilon: float = EPSILON
    loss: float
    standard_error: float
    sampling: Sampling = "margins"
    null_loss: float
    saturated_loss: float
    fit: float
    predictive_interval: tuple[float, float] | None = None
    no_predictive_fit: str | None = None
    rank: int
    ranks: list[FittedRank] = []
    best_ranks: list[int] = []
    """Those that no other is shown to beat. Empty if some rank had not ended, and before format 5."""
    weights: list[float]
    component_names: list[str] = []
    modes: list[str]
    public: list[str] = []
    typed_modes: dict[str, Literal["integers", "bytes"]] | None = None
    """What the columns held that were not text. None before format 4."""
    common_labels: LabelTables = {}
    common_filters: list[int] = []
    """Among those of `--where`, the ones whose labels are all common, though no mode may have them."""
    has_personal_times: bool = False
    riders: str | None = None
    """The mode that has them, if a dataset or the mode's name tells. None before format 6."""
    is_aggregate: bool | None = None
    """Whether its load found many riders, or no column that could be theirs. None before format 6."""
    unfitted_cards: str | None = None
    """The input's column of riders, if no mode has them."""
    omitted_modes: list[str]
    omitted_components: list[int] = []
    erased_labels: dict[str, int] = {}
    erased_indices: dict[str, tuple[int, int]] = {}
    erasure: str | None = None
    """Random, so that a result differs from what it was before its latest `erase`."""
    row_order: str | None = None
    """Random where another export of this version may have its rows in another order."""
    shape: list[int]
    value: str | None
    total: float | None = None
    squares: float | None = None
    first_index: int | None = None
    nnz: int
    repeats: int
    dropped_rows: int
    incomplete_rows: int | None = None
    """Those of the period that `--drop-incomplete` took. None if an earlier release did not count them."""
    incomplete: Incomplete | None = None
    """None before format 5."""
    superseded_rows: int = 0
    equal_rows: int = 0
    exchanges: float
    global_exchanges: float | None = None
    barriers: int | None = None
    search_trials: int = 0
    bytes_exchanged: int
    seconds: dict[str, float]
    phase_seconds: dict[str, float]
    copies_on_one_host: bool
    options: dict[str, Any]
    warm_start: Origin | None
    grid: list[int]
    slice_mode: int
    layer_sizes: list[list[int]]
    history: list[SavedVersion]
    events: list[Event]
    inputs: list[Fingerprint]
    dataset: DatasetVersion | None = None
    unknown_in: Schema | None = None
    """The modes that `--unknown` was matched to."""
    date_orders: dict[str, DateOrder] = {}
    dates: list[datetime.date] = []
    dated_by: str | None = None
    on_service_days: list[str] = []
    slight_dates: list[datetime.date] = []
    has_partial_days: bool = False
    partial_dates: list[datetime.date] = []
    weekday_counts: list[int] = []
    weekday_open_parts: list[float] = []
    """As `open_parts` gave them, where the closed dates are kept back."""
    weekday_hours: WeekdayHours = ()
    weekday_bounds: WeekdayBounds = ()
    day_shares: list[tuple[datetime.date, float]] = []
    doubts: LabelTables | None = None
    strays: LabelTables = {}
    withheld_gaps: dict[str, int] = {}
    """By mode, how many unobserved labels `strip` took out of `doubts`."""
    withheld_parts: dict[str, list[float]] = {}
    """By mode, the part of each component that lay in the rows which `strip` took out."""
    withheld_lists: dict[str, list[int | None]] = {}
    """By column, the packed sizes of the filters' lists that `strip` took out."""
    unused_labels: dict[str, list[int]] = {}
    spread: dict[str, Spread] = {}
    similarities: list[float] = []
    changed_components: list[int] = []
    changes: list[Change] = []
    unexplained: float | None = None

    @property
    def identity(self) -> tuple[str, int]:
        return self.job, self.version

    @property
    def rider_modes(self) -> list[str]:
        """With any other that is named so. `--public` can say that a dataset's long column is none."""
        own = self.riders if self.riders not in self.public else None
        return sorted(
            (mode for mode in self.modes if mode == own or are_riders(mode)), key=lambda m: m != own
        )

    @property
    def has_counts(self) -> bool:
        """Whether the model's sums are the input's, as only under the Poisson loss with no ridge."""
        return self.loss_name == "poisson" and not (self.options.get("ridge") or self.only_given)

    @property
    def full_total(self) -> float | None:
        """The input's total, with what the model expects of any cells that `--unknown` names."""
        if self.unknown_in is None:
            return self.total
        return sum(self.weights) if self.has_counts and not self.omitted_components else None

    @property
    def value_is(self) -> str | None:
        """None where only the user can tell."""
        return self.options.get("value_is") or (
            "count" if (self.value or "count").lower() == "count" else None
        )

    @property
    def mean_value(self) -> float:
        return (self.total or 0.0) / (self.nnz + self.repeats)

    @property
    def event_worth(self) -> float:
        """A sum of amounts varies as a count of events does that are each worth Σv² / Σv.

        The squares are of cells, which may hold several rows. Earlier releases recorded none.
        """
        if self.value_is == "count" or not self.total:
            return 1.0
        by_cell = self.squares / self.total if self.squares else self.total / self.nnz
        worth = by_cell * self.nnz / (self.nnz + self.repeats)
        return worth if self.value_is else max(worth, 1.0)

    @property
    def only_given(self) -> bool:
        return self.options.get("absent") == "unknown"

    @property
    def notes_on_unknown_cells(self) -> list[str]:
        return list(dict.fromkeys(event.text for event in self.events if event.text.startswith("--unknown")))

    @property
    def weekdays(self) -> list[int]:
        """How many Mondays, Tuesdays and so on the input had. Empty if its dates are not known."""
        dates = set() if stand_for_months(self.dates) else set(self.dates).difference(self.slight_dates)
        return self.weekday_counts or count_weekdays(dates, are_whole=self.total is not None)

    @property
    def ends(self) -> list[datetime.date]:
        """Its first and its last date, if its rows or its options tell them."""
        named = [msgspec.convert(self.options.get(name), datetime.date | None) for name in ("since", "until")]
        dates = sorted(self.dates or (filter(None, named) if all(named) else ()))
        return dates[:1] + dates[-1:]

    @property
    def open_parts(self) -> list[float]:
        return self.weekday_open_parts or open_parts(msgspec.convert(self.options, InputOptions), self.dates)

    @property
    def may_be_cut(self) -> bool:
        """Whether the input may have only a part of some day, so that `weekdays` is not certain."""
        return self.has_partial_days or (self.total is None and may_end_within_a_day(self.dates))

    @property
    def notes_on_dark_rows(self) -> list[str]:
        return [note for note in self.notes_on_unknown_cells if DARK_ROWS in note]

    def reading(self) -> InputOptions:
        """How another week's input is read: as this one's was, but for its dates and its consent."""
        options = msgspec.convert(self.options, InputOptions)
        options = replace(options, value=self.value, since=None, until=None, closed=None, allow_overlap=False)
        dataset = self.dataset.name if self.dataset else None
        options = replace(options, unknown=options.unknown and options.unknown.for_other_input(dataset))
        said = {name: bool(self.options.get(name)) for name in ("multiline", "trust_quotes")}
        options = replace(options, **said)
        options = replace(options, where=tuple(replace(own, is_inherited=True) for own in options.where))
        orders = set(self.date_orders.values())
        if len(orders) != 1:
            return options
        return replace(options, date_order=orders.pop(), found_date_order=not options.date_order_is_stated)

    def dated_as_fitted(self, options: InputOptions) -> InputOptions:
        """For reading its own rows from a dataset, which may have named another column since."""
        column = self.made_from(self.dated_by)[0] if self.dated_by else None
        borrowed = tuple(name for name in options.borrowed if name != "dated_by")
        return replace(options, dated_by=options.dated_by or column, borrowed=borrowed)

    def filters_without(self, hidden: Collection[str]) -> list[Filter]:
        """Those of `--where`, with only the labels that may be shown."""

        def shown(number: int, own: Filter) -> Filter:
            mode = self.names.called(own.name) or own.name
            common = label_tables.unpacked(self.common_labels).get(mode, {})
            are_common = bool(own.labels) and all(label in common for label in own.labels)
            are_common |= number in self.common_filters
            is_shown = mode not in hidden and (
                are_common or is_always_public(mode, own.time_part, self.public)
            )
            return own if is_shown else replace(own, listed=None, labels=())

        return list(starmap(shown, enumerate(msgspec.convert(self.options.get("where", ()), list[Filter]))))

    def events_without_paths(self) -> list[Event]:
        return [replace(event, text=without_paths(event.text)) for event in self.events]

    @property
    def names(self) -> ModeNames:
        return ModeNames(self.modes, self.options.get("modes"))

    def made_from(self, mode: str) -> tuple[str, Time | None]:
        return self.names.made_from(mode)

    @property
    def date_sources(self) -> list[str]:
        def may_give(mode: str) -> bool:
            """Format 1 does not say which. A mode of dates has as many labels as there are dates."""
            has_as_many = self.shape[self.modes.index(mode)] == len(self.dates)
            return mode == self.dated_by if self.dated_by else has_as_many or bool(self.made_from(mode)[1])

        return list(filter(may_give, self.modes))

    def without_dates_of(self, modes: Collection[str]) -> "Summary":
        """`dates` are those of one mode's column. They go with that mode, and where they are private."""
        summary = self._without_own_dates(modes)
        origin = summary.warm_start
        if summary.dates and (origin is None or origin.dates):
            return summary
        origin = origin and replace(origin, dataset=origin.dataset and origin.dataset.without_days())
        return replace(summary, dataset=self.dataset and self.dataset.without_days(), warm_start=origin)

    def _without_own_dates(self, modes: Collection[str]) -> "Summary":
        sources, origin = self.date_sources, self.warm_start
        origin = origin and replace(origin, dates=[], incomplete=_without_days(origin.incomplete))
        is_kept = set(modes).isdisjoint(sources)
        if is_kept and all(
            shows_dates(self.names, mode, self.dates, self.public, self.has_personal_times)
            for mode in sources
        ):
            needed = set(self.warm_start.privately_dated_by if self.warm_start else ())
            are_named = needed.issubset(map(self.names.asked_as, self.public))
            return self if are_named else replace(self, warm_start=origin)
        declared = dict.fromkeys(self.options.keys() & {"since", "until", "closed"})
        summary = replace(self, dates=[], slight_dates=[], partial_dates=[], day_shares=[])
        summary = replace(summary, incomplete=_without_days(self.incomplete), options=self.options | declared)
        if is_kept:
            # The mode's rows cannot be compared without the number of each weekday, which names no date.
            summary = replace(summary, weekday_counts=self.weekdays, weekday_open_parts=self.open_parts)
            return replace(summary, has_partial_days=self.may_be_cut, warm_start=origin)
        origin = origin and replace(origin, weekdays=[], may_be_cut=False)
        return replace(
            summary,
            has_partial_days=False,
            weekday_counts=[],
            weekday_open_parts=[],
            weekday_hours=(),
            weekday_bounds=(),
            warm_start=origin,
        )

    def without(self, omit: Collection[str]) -> "Summary":
        """For a result that is to be shared, and lacks these modes."""
        # A list of cards that were left out can be guessed from its hashes.
        withheld = [(mode, "") for mode, _ in self.options.get("leave_out", ())]
        summary, filters = self.without_dates_of(omit), msgspec.to_builtins(self.filters_without(omit))
        summary = summary.with_labels(lambda mode, labels: [mode not in omit] * len(labels))
        unknown = self.options.get("unknown") and self.options["unknown"] | {"packed": None}
        lookup = [own | {"packed": None} for own in self.options.get("lookup", ())]
        lists = {"leave_out": withheld, "where": filters, "unknown": unknown, "lookup": lookup}
        return replace(
            summary,
            options=summary.options | lists,
            omitted_modes=[mode for mode in self.modes if mode in omit],
            events=self.events_without_paths(),
            inputs=[],
            unused_labels={mode: own for mode, own in self.unused_labels.items() if mode not in omit},
            warm_start=summary.warm_start and replace(summary.warm_start, path=""),
        )

    def with_labels(self, are_kept: Callable[[str, list[str]], Sequence[bool]]) -> "Summary":
        """With only some of the labels in each of its tables."""

        def kept(tables: LabelTables) -> LabelTables:
            whole = label_tables.unpacked(tables)
            left = {
                mode: dict(compress(own.items(), are_kept(mode, list(own)))) for mode, own in whole.items()
            }
            return tables if left == whole else label_tables.packed(left)

        if origin := self.warm_start:
            origin = replace(origin, doubts=kept(origin.doubts), rare_labels=kept(origin.rare_labels))
        doubts, common = self.doubts and kept(self.doubts), kept(self.common_labels)
        return replace(self, common_labels=common, doubts=doubts, strays=kept(self.strays), warm_start=origin)

    def without_origin(self) -> "Summary":
        """As after a cold start, and without its changes."""
        return replace(
            self, warm_start=None, similarities=[], changed_components=[], changes=[], unexplained=None
        )

    def without_components(self, omit: Collection[int]) -> "Summary":
        """The others are numbered anew. It must have no origin."""
        if not omit:
            return self

        def kept(figures: Sequence[T]) -> list[T]:
            return [figure for number, figure in enumerate(figures) if number not in omit]

        fitted = range(self.rank + len(self.omitted_components))
        left = kept([number for number in fitted if number not in self.omitted_components])
        spread = {
            mode: Spread(
                kept(own.effective),
                own.members and kept(own.members),
                own.heavy and kept(own.heavy),
                own.member_share,
            )
            for mode, own in self.spread.items()
        }
        return replace(
            self,
            format=FORMAT,
            rank=len(left),
            omitted_components=[number for number in fitted if number not in left],
            weights=kept(self.weights),
            component_names=kept(self.component_names),
            spread=spread,
        )

    @property
    def verdict_on_ranks(self) -> str:
        if len(self.best_ranks) == 1:
            return f"rank {self.best_ranks[0]} predicts best"
        *others, last = self.best_ranks or [each.rank for each in self.ranks]
        return f"cannot tell which of ranks {', '.join(map(str, others))} and {last} predicts best"

    def check_unchanged(self, folder: Path) -> None:
        found = Summary.read(folder)
        marks = "identity", "omitted_modes", "omitted_components", "erased_labels", "erasure", "row_order"
        if any(getattr(found, name) != getattr(self, name) for name in marks):
            raise Replaced.at(folder)

    def write(self, folder: Path) -> None:
        write_synced(folder / SUMMARY, json_files.encode(self))

    @staticmethod
    def read(folder: Path) -> "Summary":
        path = folder / SUMMARY
        try:
            summary = json_files.read(path, Summary, FORMAT)
        except OSError as error:
            raise InputError(f"{folder} is not a result: {SUMMARY}: {error.strerror}") from error
        if len(summary.weights) != summary.rank or len(summary.shape) != len(summary.modes):
            raise InputError(f"{path} is damaged: its weights, rank, modes and shape disagree")
        if summary.format < FORMAT_WITH_SUMS:  # Those were differences of two models.
            return replace(summary, changes=[], changed_components=[], unexplained=None)
        return summary
