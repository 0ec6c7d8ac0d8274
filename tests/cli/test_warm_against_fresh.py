"""A warm start that says `converged` is within 1% of a fresh fit, whatever it started from."""

import numpy as np
import pytest

from elastic_cp import fit
from elastic_cp.client.api.warm_start import rows_of
from elastic_cp.model.problem import Settings
from tests.model.planted import cosines, full

RANK, STATIONS = 4, 300


def table(loss, seed, first, dates, days_apart=7, fares=0):
    """Stations by dates, of which each has about the same total. Fares tell no pattern from another."""
    random = np.random.default_rng(seed)
    factors = [20 * random.lognormal(0, 1, (STATIONS, RANK)), random.dirichlet([0.5] * RANK, dates)]
    factors[0] *= factors[0].mean() / factors[0].mean(axis=0)
    means, random = (
        full(factors + [np.ones((fares, RANK))] * bool(fares)),
        np.random.default_rng([seed, first]),
    )
    if loss in ("gamma", "rayleigh"):
        values = random.gamma(20, means / 20) if loss == "gamma" else random.rayleigh(means)
    else:
        values = random.poisson(means)
    columns = dict(
        zip(("station", "day", "fare"), np.indices(means.shape).reshape(means.ndim, -1), strict=False)
    )
    columns["day"] = np.datetime64("2025-01-06") + days_apart * (first + columns["day"])
    return columns | {"value": values.ravel()}


def hold_against_fresh(cluster, tmp_path, data, earlier, rank, **options):
    fresh = fit(data, rank, tmp_path / "fresh", cluster=cluster, **options).summary
    warm = fit(data, rank, tmp_path / "warm", cluster=cluster, warm_start=earlier, **options).summary
    assert fresh.converged and warm.converged
    assert warm.fit >= 0.99 * fresh.fit > 0.3


LAYOUTS = {
    "new weeks": (26, {"dates": 26}),
    "one week in common": (25, {"dates": 26}),
    "new days": (140, {"dates": 140, "days_apart": 1}),
    "a third mode": (26, {"dates": 26, "fares": 2}),
}
LOSSES = ["poisson", "gamma", "rayleigh", "gaussian", "negative-binomial", "beta", "poisson-log"]


@pytest.mark.parametrize(
    ("loss", "absent", "layout"),
    [
        *((loss, None, "new weeks") for loss in LOSSES),
        *((loss, None, layout) for loss in LOSSES[:2] for layout in list(LAYOUTS)[1:]),
        *((loss, "unknown", "new weeks") for loss in ("poisson", "gaussian")),
    ],
)
def test_on_new_dates(cluster, tmp_path, loss, absent, layout):
    (later, shape), seed = LAYOUTS[layout], len(loss + layout)
    before, after = (table(loss, seed, first, **shape) for first in (0, later))
    options = {"loss": loss, "absent": absent, "modes": list(before)[:-1], "value": "value"}
    earlier = fit(before, RANK, tmp_path / "earlier", cluster=cluster, **options)
    hold_against_fresh(cluster, tmp_path, after, earlier, RANK, **options)


@pytest.mark.parametrize("loss", ["poisson", "gamma", "gaussian"])
def test_where_another_mode_has_become_the_longest(cluster, tmp_path, loss):
    before, after = (table(loss, 0, 0, dates, days_apart=1) for dates in (28, 700))
    before["site"], after["site"] = before.pop("station"), after.pop("station")
    options = {"loss": loss, "modes": ["site", "day"], "value": "value"}
    earlier = fit(before, RANK, tmp_path / "earlier", cluster=cluster, **options)
    hold_against_fresh(cluster, tmp_path, after, earlier, RANK, **options)


@pytest.mark.parametrize(
    ("loss", "name", "fares", "most_slices"),
    [
        *((loss, name, 0, STATIONS) for loss in ("poisson", "gamma") for name in ("station", "card")),
        ("gamma", "card", 2, STATIONS),
        ("gamma", "card", 0, STATIONS // 3),
    ],
)
def test_patterns_keep_their_numbers_on_new_weeks(
    cluster, tmp_path, monkeypatch, loss, name, fares, most_slices
):
    monkeypatch.setattr("elastic_cp.model.search.component_numbers.MOST_SLICES", most_slices)
    before, after = (table(loss, 0, first, 26, fares=fares) for first in (0, 26))
    before[name], after[name] = before.pop("station"), after.pop("station")
    modes = [name, "day", *["fare"] * bool(fares)]
    options = {"cluster": cluster, "loss": loss, "modes": modes, "value": "value"}
    earlier = fit(before, RANK, tmp_path / "earlier", public=[name], **options)
    for seed in range(1, 4):
        warm = fit(after, RANK, tmp_path / str(seed), warm_start=earlier, seed=seed, **options)
        assert cosines(earlier.matrix(name), warm.matrix(name)).argmax(axis=1).tolist() == [0, 1, 2, 3]


def test_a_warm_start_on_new_weeks_neither_sends_nor_keeps_the_rows_of_private_riders(cluster, tmp_path):
    before, after = (table("gamma", 0, first, 26) for first in (0, 26))
    before["card"], after["card"] = before.pop("station"), after.pop("station")
    options = {"cluster": cluster, "loss": "gamma", "modes": ["card", "day"], "value": "value"}
    earlier = fit(before, RANK, tmp_path / "earlier", **options)
    for public, fix in (((), ()), (["card"], ()), ((), ("card",))):
        sent = rows_of(earlier, Settings(rank=RANK, loss="gamma", fix=fix or None), None, public)
        assert ("card" in sent) == bool(public or fix)
    assert fit(after, RANK, tmp_path / "warm", warm_start=earlier, **options).summary.warm_start
    assert not list(tmp_path.glob("*/previous/card*"))


def taps(rank):
    random, rows = np.random.default_rng(0), []
    expected = 20 * random.dirichlet([0.02] * rank, 4000) * random.lognormal(-0.5, 1, (4000, 1))
    for counts in random.poisson(expected).T:
        riders = np.repeat(np.arange(4000), counts)
        rows.append(
            [riders, *(random.choice(n, len(riders), p=random.dirichlet([0.05] * n)) for n in (150, 48))]
        )
    return dict(zip(("rider", "station", "slot"), np.hstack(rows), strict=True))


@pytest.mark.parametrize("seed", range(3))
def test_from_a_stopped_fit(cluster, tmp_path, seed):
    data = taps(24)
    earlier = fit(
        data, 24, tmp_path / "earlier", cluster=cluster, modes=list(data), seed=seed, time_limit=0.1
    )
    hold_against_fresh(cluster, tmp_path, data, earlier, 24, modes=list(data))
