"""Whether two results' inputs were read alike. If not, their counts differ by more than ridership."""

import hashlib
from collections.abc import Mapping

import msgspec
from msgspec.structs import replace

from elastic_cp.client.results.summary import Summary

LEAVE_OUT = "--leave-out"
_DATASET, _OF_DATASET = "dataset", "the dataset's filters"


def reading_of(summary: Summary) -> dict[str, str]:
    """A digest of each option that decides which rows count, where and for how much.

    One whose labels were stripped has none.
    """
    options, filters = summary.reading(), dict[bool, list[tuple[str, bool, str | None]]]()
    for own in options.where:
        filters.setdefault(own.is_of_dataset, []).append((own.name.lower(), own.keeps, own.listed))
    lists = {"--where": filters.get(False, []), _OF_DATASET: filters.get(True, [])}
    lists[LEAVE_OUT] = [(mode.lower(), False, listed or None) for mode, listed in options.leave_out]
    value = (summary.value or "count").lower()
    said: dict[str, object] = {
        **{name: sorted(own) for name, own in lists.items() if all(each[2] is not None for each in own)},
        "--value": "count" if options.value_is == "count" else value,
        "--day-starts": options.day_starts_s,
        "--timezone": options.timezone,
    }
    said |= {_DATASET: summary.dataset.name} if summary.dataset else {}
    return {name: hashlib.sha256(msgspec.json.encode(own)).hexdigest()[:16] for name, own in said.items()}


def differences(one: Mapping[str, str], other: Mapping[str, str]) -> list[str]:
    """A dataset's filters never change, though an earlier release's result does not record them."""
    names = [name for name in one if name != _DATASET and other.get(name, one[name]) != one[name]]
    is_one_dataset = _DATASET in one and one[_DATASET] == other.get(_DATASET)
    return [name for name in names if not (name == _OF_DATASET and is_one_dataset)]


def with_reading_compared(summary: Summary) -> Summary:
    """The digests go, since a short list could be guessed from them."""
    if (origin := summary.warm_start) is None:
        return summary
    names = differences(origin.reading, reading_of(summary))
    return replace(summary, warm_start=replace(origin, read_differently=names, reading={}))
