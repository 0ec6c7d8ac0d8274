"""A pattern that is still there after a warm start has its earlier number."""

import numpy as np
import pandas as pd
import pytest

from elastic_cp import Result, fit
from tests.cli.running import run

RANK = 6


def week(number, shift_days=7):
    """The same riders and patterns in every week."""
    random = np.random.default_rng(0)
    expected = 60 * random.dirichlet(np.full(RANK, 0.05), 600)
    stations, days = random.dirichlet(np.full(40, 0.2), RANK), random.dirichlet(np.full(7, 2), RANK)
    random, parts = np.random.default_rng(number + 1), []
    for pattern, counts in enumerate(random.poisson(expected).T):
        card = np.repeat(np.arange(len(counts)), counts)
        day = shift_days * number + random.choice(7, len(card), p=days[pattern])
        time = np.datetime64("2025-03-03T08:00:00") + day.astype("timedelta64[D]")
        station = random.choice(40, len(card), p=stations[pattern])
        parts.append(pd.DataFrame({"card": card, "station": station, "time": time}))
    return pd.concat(parts)


def cosines(before, after, mode):
    tables = [result.factor(mode).to_pandas().set_index("label") for result in (before, after)]
    left, right = (each.fillna(0).to_numpy() for each in tables[0].align(tables[1]))
    return np.abs((left / np.linalg.norm(left, axis=0)).T @ (right / np.linalg.norm(right, axis=0)))


@pytest.mark.parametrize(("loss", "shift_days"), [("gaussian", 7), ("huber", 7), ("gaussian", 6)])
def test_with_a_mode_of_dates(cluster, loss, shift_days):
    before = fit(week(0), RANK, modes=["card", "station", "time:date"], loss=loss, cluster=cluster)
    after = fit(week(1, shift_days), warm_start=before, cluster=cluster)
    assert np.diag(cosines(before, after, "station")).min() > 0.98
    assert after.summary.changed_components == []


def test_after_generations_of_a_search(tmp_path):
    size = "--kind", "neighbourhoods", "--riders", 10_000, "--stations", 1200
    run("generate", "a", *size, cwd=tmp_path)
    run("generate", "b", *size, "--week", 1, "--change", "new-fare", cwd=tmp_path)
    run("fit", "a", "--rank", 24, "--nodes", 1, "--out", "before", cwd=tmp_path)
    run("fit", "b", "--warm-start", "before", "--nodes", 1, "--out", "after", cwd=tmp_path)
    before, after = Result(tmp_path / "before"), Result(tmp_path / "after")
    likeness = np.prod([cosines(before, after, mode) for mode in ("station", "hour", "fare")], axis=0)
    partners = likeness.argmax(axis=1)
    mutual = np.flatnonzero(likeness.argmax(axis=0)[partners] == np.arange(24))
    assert len(mutual) > 12 and partners[mutual].tolist() == mutual.tolist()
