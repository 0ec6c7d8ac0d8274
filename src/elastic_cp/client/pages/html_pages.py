"""Renders HTML pages. Every value is escaped, and by default a page may run and load nothing."""

import os
from collections.abc import Sequence
from dataclasses import dataclass
from typing import Any

import jinja2

from elastic_cp.client.wording import duration, moment, size

CONTENT_POLICY = "default-src 'none'; style-src 'unsafe-inline'"


@dataclass(frozen=True)
class Curve:
    """Fit against time, with each coordinate also as a fraction of its axis."""

    points: list[tuple[float, float, str]]
    x_ticks: list[tuple[float, str]]
    y_ticks: list[tuple[float, str]]


def fit_curve(versions: Sequence[tuple[int, float, float]]) -> Curve | None:
    """From (version, seconds, fit). None if there is nothing to draw."""
    if not versions:
        return None
    fits = [fit for _, _, fit in versions]
    margin = max(max(fits) - min(fits), 0.01) * 0.15
    low, span = min(fits) - margin, max(fits) - min(fits) + 2 * margin
    end_s = max(max(seconds for _, seconds, _ in versions), 0.1) * 1.05
    fractions = (0.0, 0.25, 0.5, 0.75, 1.0)
    return Curve(
        points=[
            (seconds / end_s, (fit - low) / span, f"version {version}: fit {fit:.4f} at {duration(seconds)}")
            for version, seconds, fit in versions
        ],
        x_ticks=[(fraction, duration(fraction * end_s)) for fraction in fractions],
        y_ticks=[(fraction, f"{low + fraction * span:.4f}") for fraction in fractions],
    )


def render(template: str, policy: str = CONTENT_POLICY, **values: Any) -> str:
    return _environment.get_template(template).render(policy=policy, **values)


def _links(shares: Sequence[tuple[int, float]]) -> str:
    """To components. An index has 100,000, and numbers need no escaping."""
    links = (f' <a href="#c{own:d}">c{own:d} {100 * share:.0f}%</a>' for own, share in shares)
    return jinja2.filters.do_mark_safe("".join(links))


_environment = jinja2.Environment(
    loader=jinja2.PackageLoader("elastic_cp.client"),
    autoescape=True,
    undefined=jinja2.StrictUndefined,
    trim_blocks=True,
    lstrip_blocks=True,
)
_environment.filters.update(
    duration=duration,
    size=size,
    links=_links,
    moment=moment,
    commas="{:,}".format,
    whole="{:,.0f}".format,
    relative=lambda share: f"{share:+.1%}" if abs(share) < 0.1 else f"{share:+,.0%}",
    basename=os.path.basename,
    percent="{:.1%}".format,
)
