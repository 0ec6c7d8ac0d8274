"""The words that tell a component from the others. A component is given as its profile in each mode."""

from collections.abc import Sequence

import numpy as np

from elastic_cp.client.pages.profiles import Profile
from elastic_cp.client.results.modes import DAYS, named
from elastic_cp.tensor.days.calendar import HOURS_A_DAY


def names_of(components: Sequence[Sequence[Profile]], *, are_shares: bool) -> list[tuple[str, str]]:
    """Each one's title, and a label that tells it from the others of that title."""
    titles = [_title_of(own) if are_shares else "" for own in components]
    marks: dict[int, str] = {}
    for title in set(titles):
        numbers = [number for number, own in enumerate(titles) if own == title]
        marks.update(zip(numbers, _marks_of([components[number] for number in numbers]), strict=True))
    return [(title, marks[number]) for number, title in enumerate(titles)]


def _title_of(own: Sequence[Profile]) -> str:
    return next((_describe_week(each.values) for each in own if each.kind == "week"), "")


def _marks_of(namesakes: Sequence[Sequence[Profile]]) -> list[str]:
    """The label in which each is furthest ahead of all the others, in the first mode where it is ahead."""
    marks = [""] * len(namesakes)
    for profiles in zip(*namesakes, strict=True) if len(namesakes) > 1 else ():
        labels = list(dict.fromkeys(label for each in profiles for label in each.labels))
        sizes = np.array([_sizes(each, labels) for each in profiles])
        for number, ahead in enumerate(sizes - np.sort(sizes, axis=0)[-2]):
            if ahead.max() > 0 and not marks[number]:
                marks[number] = _spoken(labels[ahead.argmax()], profiles[number], namesakes[number])
    return marks


def _sizes(profile: Profile, labels: Sequence[str]) -> list[float]:
    known = dict(zip(profile.labels, profile.values, strict=True))
    return [abs(known.get(label, 0.0)) for label in labels]


def leaders_of(own: Sequence[Profile]) -> list[tuple[str, float]]:
    rows = [(each, int(np.abs(each.values).argmax())) for each in own]
    return [(_spoken(each.labels[row], each, own), each.values[row]) for each, row in rows]


def _spoken(label: str, profile: Profile, own: Sequence[Profile]) -> str:
    """With its mode's name beside another of that kind, as an origin is beside a destination."""
    has_a_twin = profile.kind in ("top", "mix") and sum(each.kind == profile.kind for each in own) > 1
    return f"{profile.mode} {label}" if has_a_twin else named(label, profile.mode)


def _describe_week(values: list[float]) -> str:
    """A few words for a non-negative profile over the hours of the week, such as "Weekday mornings"."""
    week = np.reshape(values, (len(DAYS), HOURS_A_DAY))
    if week.sum() <= 0:
        return "Empty"
    week = week / week.sum()
    weekday, weekend_day = week[:5].sum() / 5, week[5:].sum() / 2
    days = "All-week"
    if max(weekday, weekend_day) > 1.5 * min(weekday, weekend_day):
        days = "Weekday" if weekday > weekend_day else "Weekend"
    by_hour = week.sum(axis=0)
    spans = {
        "mornings": by_hour[5:10].sum(),
        "middays": by_hour[10:16].sum(),
        "evenings": by_hour[16:20].sum(),
        "nights": by_hour[20:].sum() + by_hour[:5].sum(),
    }
    first, second, *_ = sorted(spans, key=lambda span: -spans[span])
    if spans[first] >= 0.6:
        return f"{days} {first}"
    if spans[first] + spans[second] >= 0.7:
        return f"{days} " + " and ".join(span for span in spans if span in (first, second))
    return f"{days}, all hours"
