"""What a notebook shows of a result: a table of its components, and a matplotlib figure."""

from collections.abc import Sequence
from typing import TYPE_CHECKING, cast

import numpy as np

from elastic_cp.client.pages.html_pages import render
from elastic_cp.client.pages.profiles import Profile, profiles_by_component
from elastic_cp.client.pages.titles import leaders_of, names_of
from elastic_cp.client.results.folder import ResultFolder
from elastic_cp.client.results.hidden import hidden_modes
from elastic_cp.client.results.modes import DAYS
from elastic_cp.errors import InputError
from elastic_cp.tensor.days.calendar import HOURS_A_DAY

if TYPE_CHECKING:
    from matplotlib.axes import Axes
    from matplotlib.figure import Figure

_PANEL_INCHES = 4.0, 1.7
_LETTERS_ALONG_AN_AXIS = 36


def table(result: ResultFolder) -> str:
    """Notebooks are passed on, so it has no private label."""
    hidden = hidden_modes(result)
    components = _profiles(result, [mode for mode in result.modes if mode not in hidden])
    names = names_of(components, result.summary.component_names, are_shares=result.nonnegative)
    rows = zip(result.components, names, result.weights, map(leaders_of, components), strict=True)
    return render("notebook.html", result=result, rows=rows, hidden=hidden)


def figure(result: ResultFolder, modes: Sequence[str], numbers: Sequence[int]) -> "Figure":
    from matplotlib import pyplot

    hidden = hidden_modes(result)
    if not (modes := modes or [mode for mode in result.modes if mode not in hidden]):
        raise InputError(
            f"every mode is private; name those to draw, as in plot({list(result.exported_modes)})"
        )
    if not numbers or not set(numbers).issubset(range(result.rank)):
        raise InputError(f"components are numbers from 0 to {result.rank - 1}, not {list(numbers)}")
    components = _profiles(result, modes)
    names = names_of(components, result.summary.component_names, are_shares=result.nonnegative)
    shape = len(numbers), len(components[0])
    with pyplot.rc_context({"text.parse_math": False, "text.usetex": False, "font.size": 8}):
        inches = np.multiply(_PANEL_INCHES, shape[::-1])
        drawn, rows = pyplot.subplots(*shape, figsize=inches, squeeze=False, layout="constrained")
        for number, row in zip(numbers, rows, strict=True):
            for profile, axes in zip(components[number], row, strict=True):
                _draw(profile, axes)
            name = ": ".join(filter(None, names[number]))
            row[0].set_title(f"{result.components[number]} {name}", loc="left", weight="bold")
    return cast("Figure", drawn)


def _profiles(result: ResultFolder, modes: Sequence[str]) -> list[list[Profile]]:
    """With the signs that the factors have."""
    return profiles_by_component(result, dict.fromkeys(modes, np.ones(result.rank)))


def _draw(profile: Profile, axes: "Axes") -> None:
    places = range(len(profile.values))
    if profile.kind == "week":
        week, peak = np.reshape(profile.values, (len(DAYS), HOURS_A_DAY)), np.abs(profile.values).max()
        colours, least = ("RdBu", -peak) if week.min() < 0 else ("Blues", 0)
        axes.imshow(week, cmap=colours, vmin=least, vmax=peak, aspect="auto")
        axes.set_yticks(range(len(DAYS)), DAYS)
    elif profile.kind == "series":
        step = 1 + sum(len(label) + 2 for label in profile.labels) // _LETTERS_ALONG_AN_AXIS
        axes.bar(places, profile.values)
        axes.set_xticks(places[::step], profile.labels[::step])
    else:
        axes.barh(places, profile.values, tick_label=profile.labels)
        axes.invert_yaxis()
    axes.set_xlabel(f"top {profile.mode}" if profile.kind == "top" else profile.mode)
