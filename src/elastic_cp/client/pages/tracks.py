"""The page of `track`: each component's size and likeness to its first self, result by result."""

from collections.abc import Callable, Sequence
from dataclasses import dataclass

import numpy as np

from elastic_cp.client.changes.comparison import Change
from elastic_cp.client.pages.coverage import period
from elastic_cp.client.pages.html_pages import Curve, render
from elastic_cp.client.pages.profiles import profiles_by_component, signs_of
from elastic_cp.client.pages.titles import names_of
from elastic_cp.client.results import modes
from elastic_cp.client.results.component_series import Stage, caveats
from elastic_cp.client.results.folder import ResultFolder
from elastic_cp.client.results.hidden import hidden_modes
from elastic_cp.tensor.lookup import ABSENT

MOST_TICKS = 6


@dataclass(frozen=True)
class Track:
    name: str
    title: str
    last_title: str | None
    """None if the last result has no component for it."""
    shares: tuple[float | None, float | None]
    """In the first result, and in the latest that tells it."""
    change: Change | None
    """From the first period to the latest that can be compared with it."""
    similarity: float
    """In the latest result that has it."""
    least_alike: str
    """The mode in which it has moved most."""
    drifted_in: str | None
    has_returned: bool
    sizes: Curve | None
    likenesses: Curve


def tracks_page(stages: Sequence[Stage]) -> str:
    dates = [sorted(each.result.summary.without_dates_of(hidden_modes(each.result)).dates) for each in stages]
    names = [period(own) or f"result {number}" for number, own in enumerate(dates, 1)]
    ticks = [str(own[-1] if all(dates) else number) for number, own in enumerate(dates, 1)]
    units = {modes.unit(stage.result) for stage in stages}
    unit = units.pop() if len(units) == 1 else None
    counted = {at: stage.sizes for at, stage in enumerate(stages) if not isinstance(stage.sizes, str)}
    first_titles, last_titles = _titles(stages[0].result), _titles(stages[-1].result)

    def chart(values: dict[int, float], low: float, high: float, text: Callable[[float], str]) -> Curve:
        places = np.linspace(0, 1, len(stages))
        return Curve(
            [(places[at], (y - low) / (high - low), f"{names[at]}: {text(y)}") for at, y in values.items()],
            list(zip(places, ticks, strict=True))[:: -(-len(stages) // MOST_TICKS)],
            [(part, text(low + part * (high - low))) for part in np.linspace(0, 1, 5)],
        )

    def track(number: int) -> Track:
        own = {at: stage for at, stage in enumerate(stages) if stage.numbers[number] != ABSENT}
        told = {at: each for at, each in counted.items() if np.isfinite(each.weights[number])}
        sizes = {at: float(each.weights[number]) for at, each in told.items()}
        shares = [float(told[at].shares[number]) if at in told else None for at in (0, max([1, *told]))]
        last = counted[max(counted)].compared if counted else None
        figures = (last.before, last.after, last.change, last.low, last.high, last.listed) if last else ()
        likenesses, latest = (
            {at: float(stage.similarities[number]) for at, stage in own.items()},
            own[max(own)],
        )
        away = [at for at, each in counted.items() if each.drifted[number]]
        return Track(
            name=f"c{number}",
            title=first_titles[number],
            last_title=last_titles[latest.numbers[number]] if latest is stages[-1] else None,
            shares=(shares[0], shares[1]),
            change=Change._make(each[number].item() for each in figures) if figures else None,
            similarity=latest.similarities[number],
            least_alike=min(latest.cosines, key=lambda mode: latest.cosines[mode][number]),
            drifted_in=names[away[0]] if away else None,
            has_returned=max(counted, default=0) not in away,
            sizes=chart(sizes, 0, _round_top(max(sizes.values())), _short) if sizes else None,
            likenesses=chart(likenesses, 0.6 * (min(likenesses.values()) >= 0.6), 1, "{:.2f}".format),
        )

    return render(
        "tracks.html",
        tracks=list(map(track, range(stages[0].result.rank))),
        periods=names,
        caveats=caveats(stages, names),
        are_dated=all(dates),
        lengths_differ=len({sum(stage.result.summary.weekdays) for stage in stages} - {0}) > 1,
        unconverged=[name for name, stage in zip(names, stages, strict=True) if not stage.result.converged],
        compared=list(stages[0].cosines),
        unit=unit,
        is_counted=bool(counted),
        version=stages[-1].result.summary.software_version,
    )


def _titles(result: ResultFolder) -> list[str]:
    hidden = hidden_modes(result)
    signs = {mode: signs_of(result, mode) for mode in result.modes if mode not in hidden}
    names = names_of(
        profiles_by_component(result, signs), result.summary.component_names, are_shares=result.nonnegative
    )
    return [": ".join(filter(None, words)) for words in names]


def _round_top(largest: float) -> float:
    """The end of an axis whose quarters are round numbers."""
    power = 10 ** np.floor(np.log10(largest / 4)) if largest > 0 else 1.0
    return float(next(4 * step * power for step in (1, 1.5, 2, 3, 5, 10) if 4 * step * power >= largest))


def _short(amount: float) -> str:
    size, suffix = next(
        (each for each in ((1e9, "bn"), (1e6, "m"), (1e3, "k")) if amount >= each[0]), (1, "")
    )
    return f"{amount / size:.4g}{suffix}"
