"""The words that tell a component from the others. A component is given as its profile in each mode."""

from collections.abc import Sequence

import numpy as np

from elastic_cp.client.pages.profiles import Profile
from elastic_cp.client.results.modes import DAYS, named
from elastic_cp.tensor.days.calendar import HOURS_A_DAY, WORKDAYS

_SPANS = {
    "mornings": range(5, 10),
    "middays": range(10, 16),
    "evenings": range(16, 20),
    "nights": (*range(20, 24), *range(5)),
}


def names_of(
    components: Sequence[Sequence[Profile]], given: Sequence[str], *, are_shares: bool
) -> list[tuple[str, str]]:
    """Each one's title, and a label that tells it from the others of that title. A given name comes first."""
    titles = [_title_of(own) if are_shares else "" for own in components]
    marks: dict[int, str] = {}
    for title in set(titles):
        numbers = [number for number, own in enumerate(titles) if own == title]
        marks.update(zip(numbers, _marks_of([components[number] for number in numbers]), strict=True))
    named = {number: (name, "") for number, name in enumerate(given) if name}
    return [named.get(number, (title, marks[number])) for number, title in enumerate(titles)]


def _title_of(own: Sequence[Profile]) -> str:
    return next((_describe_week(each) for each in own if each.kind == "week"), "")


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


def leaders_of(own: Sequence[Profile]) -> list[tuple[str, float, float]]:
    """The largest label of each mode, with its value and the part of that which is filled in."""
    rows = [(each, int(np.abs(each.values).argmax())) for each in own]
    return [(_spoken(each.labels[row], each, own), each.values[row], each.filled[row]) for each, row in rows]


def _spoken(label: str, profile: Profile, own: Sequence[Profile]) -> str:
    """With its mode's name beside another of that kind, as an origin is beside a destination."""
    has_a_twin = profile.kind in ("top", "mix") and sum(each.kind == profile.kind for each in own) > 1
    return f"{profile.mode} {label}" if has_a_twin else named(label, profile.mode)


def _describe_week(profile: Profile) -> str:
    """A few words for a non-negative profile, such as "Weekday mornings". They always take in its peak.

    Each hour weighs by its square, or many quiet hours would outweigh the few that stand out.
    """
    week, filled = (
        np.reshape(own, (len(DAYS), HOURS_A_DAY)) for own in (np.square(profile.values), profile.filled)
    )
    if week.sum() <= 0:
        return "Empty"
    peak_day, peak_hour = divmod(int(week.argmax()), HOURS_A_DAY)
    shares = {name: week[:, list(hours)].sum() / week.sum() for name, hours in _SPANS.items()}
    first = next(name for name, hours in _SPANS.items() if peak_hour in hours)
    second = max((name for name in shares if name != first), key=shares.__getitem__)
    spans = (
        [first] if shares[first] >= 0.6 else [first, second] if shares[first] + shares[second] >= 0.7 else []
    )
    hours = " and ".join(name for name in _SPANS if name in spans)
    is_seen, is_like_peak = (
        filled.mean(axis=1) < 0.5,
        (np.arange(len(DAYS)) < WORKDAYS) == (peak_day < WORKDAYS),
    )
    own, others = (week[is_seen & days].sum(axis=1) for days in (is_like_peak, ~is_like_peak))
    if not (len(own) and len(others)):
        return (hours or "all hours").capitalize()
    days = "All-week" if own.mean() <= 2 * others.mean() else "Weekday" if peak_day < WORKDAYS else "Weekend"
    return f"{days} {hours}" if hours else f"{days}, all hours"
