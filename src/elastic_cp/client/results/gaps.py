"""Words for what a period did not observe."""

import itertools
from collections.abc import Collection, Sequence

from elastic_cp.client.results.folder import ResultFolder
from elastic_cp.client.results.hidden import shown_as
from elastic_cp.client.results.modes import label_text, named, numbering_of, plural, time_of
from elastic_cp.client.results.observed import UNOBSERVED, Doubts
from elastic_cp.tensor.arrays import text_array
from elastic_cp.tensor.days.calendar import DAY_NAMES, HOURS_A_DAY

MOST_NAMES = 14


def gaps(
    result: ResultFolder, doubts: Doubts, weekdays: Sequence[int], hidden: Collection[str] = ()
) -> list[str]:
    """The unobserved labels, and the weekdays of which there are none."""
    names = [name for name, count in zip(DAY_NAMES, weekdays, strict=False) if not count]
    for mode in (mode for mode in result.modes if mode in doubts):
        labels = [label for label, doubt in doubts[mode].items() if doubt >= UNOBSERVED]
        if mode in hidden:
            names += [f"{len(labels):,} of the {plural(result, mode)}"] * bool(labels)
        elif (time := time_of(result, mode)) and all(map(str.isdecimal, labels)):
            numbers = sorted(numbering_of(result, mode).place(int(label), time) for label in labels)
            names += (
                _runs_of_hours(numbers) if time == "hour-of-week" else [label_text(n, time) for n in numbers]
            )
        else:
            names += [named(str(label), mode) for label in shown_as(result, mode, text_array(labels))]
    days = {name[:3]: name for name in DAY_NAMES}
    names = list(dict.fromkeys(days.get(name, name) for name in names))
    return names[:MOST_NAMES] + [f"{len(names) - MOST_NAMES:,} more"] * (len(names) > MOST_NAMES)


def _runs_of_hours(hours: list[int]) -> list[str]:
    names = []
    for (day, _), run in itertools.groupby(
        enumerate(hours), lambda own: (own[1] // HOURS_A_DAY, own[1] - own[0])
    ):
        own = [hour % HOURS_A_DAY for _, hour in run]
        names.append(
            DAY_NAMES[day] + f" from {own[0]:02}:00 to {own[-1] + 1:02}:00" * (len(own) < HOURS_A_DAY)
        )
    return names
