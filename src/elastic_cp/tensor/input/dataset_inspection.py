"""What a fit would see in a dataset, from the census of some of its riders or of all."""

from datetime import date
from typing import NamedTuple

from msgspec.structs import replace

from elastic_cp.model.problem import Settings
from elastic_cp.tensor.days.calendar import day_of
from elastic_cp.tensor.days.closed_dates import missing_days
from elastic_cp.tensor.days.counts import DayCounts
from elastic_cp.tensor.input.inspection import Census, FileFacts, Inspection, ModeFacts
from elastic_cp.tensor.source import InputOptions, Seen
from elastic_cp.tensor.stored.window import Question


class Stored(NamedTuple):
    """What the dataset's record says of a window."""

    question: Question
    rows_by_day: dict[int, int]
    counts: DayCounts
    size_bytes: int


def has_all_due(census: Census, options: InputOptions) -> bool:
    """Whether it has met every label and date without which a fit is refused."""
    seen = census.seen
    is_missing = missing_days(census.hours, options.closed_by_filters(seen))
    return not (is_missing or options.unused_lists(seen) or options.unmatched(seen))


def report(stored: Stored, census: Census, share: float, settings: Settings, nodes: int) -> Inspection:
    """The census is of that `share` of the riders."""
    census.seen |= Seen(counts=stored.counts)
    census.require_all(is_sample=share < 1)
    counted, dataset = _counted_rows(stored), stored.question.dataset
    long, rows = dataset.schema.modes[dataset.long_mode].source.lower(), counted or round(census.rows / share)
    modes = [
        _of_all(mode, share) if mode.column.lower() == long and not mode.size_exact else mode
        for mode in census.modes(census.rows, complete=share == 1)
    ]
    path, is_exact = f"dataset:{dataset.name}", share == 1 or bool(counted)
    whole = FileFacts(path=path, size_bytes=stored.size_bytes, rows=rows, rows_exact=is_exact)
    return census.report(modes, (whole,), settings, nodes, complete=share == 1)


def _of_all(long: ModeFacts, share: float) -> ModeFacts:
    """A sketch of the lowest hashes estimates all the labels already, and a count only the sample's."""
    size = long.size if long.busy_share is None else round(long.size / share)
    return replace(long, size=size, busiest_share=long.busiest_share * share)


def _counted_rows(stored: Stored) -> int:
    """As the dataset has counted them. 0 if the options leave rows out by more than their dates."""
    question = stored.question
    options, own, dated = question.options, question.stored.dated_mode, question.schema.dated_mode
    is_alike = options.day_starts_s == question.dataset.day_starts_s
    is_alike &= not (own and dated) or own.source.lower() == dated.source.lower()
    if options.where or options.leave_out or options.unknown or options.drop_incomplete or not is_alike:
        return 0
    first, last = day_of(options.since or date.min), day_of(options.until or date.max)
    return sum(rows for day, rows in stored.rows_by_day.items() if first <= day <= last)
