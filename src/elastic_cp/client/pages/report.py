"""The report: one self-contained HTML page that shows what each component is."""

from dataclasses import dataclass

import numpy as np

from elastic_cp.client.pages.profiles import DAYS, Profile, describe_week, profiles
from elastic_cp.client.pages.rendering import fit_curve, render
from elastic_cp.client.results.folder import ResultFolder

_PANEL_ORDER = ("top", "week", "series", "mix")


@dataclass(frozen=True)
class Component:
    name: str
    """As the factors' columns are named."""
    share: float
    previous_share: float | None
    profiles: list[Profile]
    title: str

    @property
    def similarity(self) -> float | None:
        cosines = [profile.similarity for profile in self.profiles if profile.similarity is not None]
        return sum(cosines) / len(cosines) if cosines else None

    @property
    def leaders(self) -> list[str]:
        """The largest label of each mode. A bare number says nothing, so it gets its mode's name."""
        largest = {each.mode: each.labels[int(np.abs(each.values).argmax())] for each in self.profiles}
        return [f"{mode} {label}" if label.isdigit() else label for mode, label in largest.items()]


def report_page(result: ResultFolder, hidden: dict[str, str]) -> str:
    by_mode = [profiles(result, mode) for mode in result.modes if mode not in hidden]
    by_mode.sort(key=lambda columns: _PANEL_ORDER.index(columns[0].kind))

    summary = result.summary
    previous = summary.warm_start
    shares = _shares(summary.weights)
    previous_shares = _shares(previous.weights) if previous else None
    components = []
    for number, name in enumerate(result.components):
        own = [columns[number] for columns in by_mode]
        weeks = [profile for profile in own if profile.kind == "week" and result.nonnegative]
        title = describe_week(weeks[0].values) if weeks else ""
        before = previous_shares[number] if previous_shares else None
        components.append(Component(name, shares[number], before, own, title))

    scored = [(saved.version, saved.seconds, saved.fit) for saved in summary.history]
    return render(
        "report.html",
        summary=summary,
        previous=previous,
        components=sorted(components, key=lambda component: -component.share),
        shares=result.nonnegative,
        share_of="the total" if summary.loss_name == "poisson" else "the weights",
        hidden=hidden,
        curve=fit_curve(scored),
        failures=[event for event in summary.events if event.kind == "failure"],
        days=DAYS,
    )


def _shares(weights: list[float]) -> list[float]:
    sizes = np.abs(weights)
    return [float(share) for share in sizes / (sizes.sum() or 1.0)]
