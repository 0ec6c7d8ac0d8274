"""Whether two periods' inputs were read alike. If not, their counts differ by more than ridership.

Rules:
- It is all one whether `--where`, `--leave-out` or a dataset chose the rows.
- A filter of the period's own dates chooses the period, which the calendar allows for.
- A list that `strip` withheld is known by its column and its size. They can show that another differs, but
  only the user can tell that it is the same.
- Two values are alike if both are counts, or if their columns have one name.
"""

import hashlib
from collections.abc import Collection, Mapping, Sequence
from typing import NamedTuple

import msgspec
from msgspec.structs import replace

from elastic_cp.client.results.summary import Summary
from elastic_cp.tensor.source import Filter, InputOptions

WHERE, LEAVE_OUT, _OF_DATASET = _LISTS = "--where", "--leave-out", "the dataset's filters"
OF_FLAWS = "--key", "--drop-incomplete"
MOSTLY_SLIGHT = frozenset((LEAVE_OUT, *OF_FLAWS))
"""In most weeks these are for a few erased riders or a few flawed rows."""
OF_TIMES = "--day-starts", "--timezone"
_DATASET, _ALL_LISTS = "dataset", "lists"
_VALUES = "--value", "--value/column"


class Choice(NamedTuple):
    """A list by which rows were chosen."""

    option: str
    filter: Filter
    size: int | None

    @property
    def column(self) -> tuple[str, bool]:
        return self.filter.name.lower(), self.filter.keeps

    def is_like(self, other: "Choice") -> bool:
        pairs = (self.filter.listed, other.filter.listed), (self.size, other.size)
        return self.column == other.column and all(None in pair or pair[0] == pair[1] for pair in pairs)

    def __str__(self) -> str:
        return f"{LEAVE_OUT} {self.filter.name}" if self.option == LEAVE_OUT else f"{WHERE} {self.filter}"


def choices_of(summary: Summary, options: InputOptions | None = None) -> list[Choice]:
    """Its own, or those of a later input that is read with `options`."""
    options, found = options or summary.reading(), []
    lists = [(_OF_DATASET if own.is_of_dataset else WHERE, own) for own in options.where]
    for mode, listed in options.leave_out:
        name = summary.names.asked_as(called) if (called := summary.names.called(mode)) else mode
        lists.append((LEAVE_OUT, Filter(name=name, keeps=False, listed=listed or None)))
    dated = summary.made_from(summary.dated_by)[0].partition("+")[0].lower() if summary.dated_by else None
    sizes = {name: iter(own) for name, own in summary.withheld_lists.items()}
    for option, own in lists:
        size = next(sizes.get(own.name.lower(), iter(())), None) if own.listed is None else len(own.listed)
        column = own.name.rpartition(":")[0].partition("+")[0].lower()
        if not (own.time_part in ("date", "week", "month") and column == dated):
            found.append(Choice(option, own, size))
    return found


def only_of(own: Sequence[Choice], others: Sequence[Choice]) -> list[Choice]:
    return [each for each in own if not any(map(each.is_like, others))]


def for_sharing(summary: Summary, omit: Collection[str]) -> Summary:
    """As `Summary.without`, with the sizes of the lists that go. A digest would let a list be guessed."""
    shared, sizes = summary.without(omit), dict[str, list[int | None]]()
    for whole, left in zip(choices_of(summary), choices_of(shared), strict=True):
        if left.filter.listed is None:
            sizes.setdefault(whole.filter.name.lower(), []).append(whole.size)
    return replace(shared, withheld_lists=sizes)


def reading_of(summary: Summary) -> dict[str, str]:
    """Digests of what is known of each option that decides which rows count, where and for how much."""
    options, choices = summary.reading(), choices_of(summary)
    said: dict[str, object] = {}
    for name in (*_LISTS, _ALL_LISTS):
        own = [each for each in choices if name in (each.option, _ALL_LISTS)]
        said[f"{name}/columns"] = sorted({each.column for each in own})
        if all(each.size is not None for each in own):
            said[f"{name}/sizes"] = sorted({(each.column, each.size) for each in own})
        if all(each.filter.listed is not None for each in own):
            said[name] = sorted({(*each.column, each.filter.listed) for each in own})
    column = (summary.value or "count").lower()
    said |= zip(_VALUES, ("count" if options.value_is == "count" else column, column), strict=True)
    said |= {
        "--day-starts": options.day_starts_s,
        "--timezone": options.timezone,
        "--key": sorted(name.strip().lower() for name in options.key or ()),
        "--drop-incomplete": options.drop_incomplete and sorted(options.missing or ()),
    }
    said |= {"--week-starts": options.week_starts} if options.week_starts else {}
    said |= {_DATASET: summary.dataset.name} if summary.dataset else {}
    return {name: hashlib.sha256(msgspec.json.encode(own)).hexdigest()[:16] for name, own in said.items()}


def differences(one: Mapping[str, str], other: Mapping[str, str]) -> list[str]:
    """A dataset's filters and key never change, though an earlier release's result may not record them."""

    def differs(name: str) -> bool:
        if name in _VALUES:
            return all(one.get(each) != other.get(each) for each in _VALUES) and name in other
        return one[name] != other.get(name, one[name])

    names = dict.fromkeys(name.partition("/")[0] for name in one if differs(name))
    idle = {_DATASET, _ALL_LISTS, *(() if _ALL_LISTS in names else _LISTS)}
    if _are_of_one_dataset(one, other):
        idle |= {_OF_DATASET, "--key"}
    return [name for name in names if name not in idle]


def unchecked(one: Mapping[str, str], other: Mapping[str, str]) -> list[str]:
    """The options that show no difference, but of which either lacks some list."""
    known = {*differences(one, other), *[_OF_DATASET] * _are_of_one_dataset(one, other)}
    return [name for name in _LISTS if one and name not in known and not (name in one and name in other)]


def _are_of_one_dataset(one: Mapping[str, str], other: Mapping[str, str]) -> bool:
    return _DATASET in one and one[_DATASET] == other.get(_DATASET)


def with_reading_compared(summary: Summary) -> Summary:
    """The digests go, since a short list could be guessed from them."""
    if (origin := summary.warm_start) is None:
        return summary
    both = origin.reading, reading_of(summary)
    origin = replace(origin, read_differently=differences(*both), unchecked=unchecked(*both), reading={})
    return replace(summary, warm_start=origin)
