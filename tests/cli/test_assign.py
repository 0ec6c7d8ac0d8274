"""Which components each card follows, for the fitted cards and for new ones."""

import numpy as np
import pandas as pd
import pytest

from elastic_cp import InputError, assign, fit
from tests.cli.running import run
from tests.client.commuters import LABELS, WEIGHTS, matrices
from tests.client.handmade import write_result

COMPONENTS = ["c0", "c1", "c2"]


def week(seed, cards=600):
    """Card i follows pattern i % 3 nine times in ten. Pattern r has the stops 10r to 10r + 14."""
    random = np.random.default_rng(seed)
    card = random.integers(cards, size=30 * cards)
    pattern = np.where(random.random(len(card)) < 0.9, card % 3, random.integers(3, size=len(card)))
    stop, hour = (
        10 * pattern + random.integers(15, size=len(card)),
        6 * pattern + random.integers(9, size=len(card)),
    )
    return pd.DataFrame({"card": card + 30_000 * seed, "stop": stop, "hour": hour})


def read(folder):
    return pd.read_parquet(folder).set_index("label").sort_index()


@pytest.fixture(scope="module")
def result(cluster):
    return fit(week(0), 3, cluster=cluster)


@pytest.fixture(scope="module")
def own(result, tmp_path_factory):
    return read(assign(result, out=tmp_path_factory.mktemp("own")))


def test_each_fitted_card_gets_its_pattern_and_its_counts(own):
    assert list(own.columns) == ["component", "count", *COMPONENTS, "member_of"]
    assert np.allclose(own["count"], week(0).groupby("card").size(), rtol=1e-3)
    assert np.allclose(own[COMPONENTS].sum(axis=1), own["count"])
    assert sorted(own.component[:3]) == [0, 1, 2] and list(own.component) == list(own.component[:3]) * 200


def test_the_fitted_input_gives_the_same_counts_again(result, own, cluster, tmp_path):
    again = read(assign(result, week(0)[["hour", "card", "stop"]], out=tmp_path, cluster=cluster))
    assert np.abs(again[COMPONENTS] - own[COMPONENTS]).to_numpy().max() < 0.5


def test_a_new_card_gets_the_same_row_alone_as_among_others(result, own, cluster, tmp_path):
    taps, jobs = week(1), len(cluster.jobs())
    taps.loc[::50, "stop"] = 999
    among = read(assign(result, taps, out=tmp_path / "all", cluster=cluster))
    assert list(among.component) == list(own.component)
    assert np.allclose(among["count"], taps.groupby("card").size(), rtol=1e-3)
    alone = read(assign(result, taps[taps.card == 30_001], out=tmp_path / "one", cluster=cluster))
    assert np.allclose(alone[COMPONENTS], among.loc[[30_001], COMPONENTS], atol=0.05)
    assert len(cluster.jobs()) == jobs


def test_the_command_reads_input_with_the_results_options_and_needs_no_cards(cluster, own, tmp_path):
    for seed in (0, 1):
        taps = week(seed)
        taps["at"] = pd.Timestamp("2025-03-10") + pd.to_timedelta(taps.pop("hour"), "h")
        taps.assign(note="x").to_parquet(tmp_path / f"{seed}.parquet")
    job = cluster.submit(
        tmp_path / "0.parquet", 3, modes=["card", "stop", "at:hour"], loss="negative-binomial:2"
    )
    job.wait()
    job.export(tmp_path / "shared", omit=["card"])
    run("assign", tmp_path / "shared", tmp_path / "1.parquet", "--out", tmp_path / "new")
    new = read(tmp_path / "new")
    assert new.component.nunique() == 3 and list(new.component) == list(new.component[:3]) * 200
    whole = read(assign(job.export(tmp_path / "whole"), out=tmp_path / "old"))
    assert whole["count"].sum() == pytest.approx(18_000, rel=0.05)


@pytest.mark.parametrize(("modes", "assigned"), [(["card", "stop"], "card"), (["stop"], "stop")])
def test_the_hours_are_not_assigned_for_being_the_most(cluster, tmp_path, modes, assigned):
    taps = week(0, cards=40)
    taps["hour-of-week"] = 8 * taps["hour"] + taps.index % 8
    taps = taps[[*modes, "hour-of-week"]]
    result = fit(taps, 3, cluster=cluster)
    said = run("assign", result.path, "--out", tmp_path / "own").stderr
    own, again = read(tmp_path / "own"), read(assign(result, taps, out=tmp_path / "again", cluster=cluster))
    assert f"labels of {assigned}" in said
    assert np.allclose(own["count"], taps.groupby(assigned).size(), rtol=1e-2)
    assert np.allclose(again[COMPONENTS], own[COMPONENTS], atol=0.05 * own["count"].max())
    assert len(read(assign(result, out=tmp_path / "hours", mode="hour-of-week"))) == max(result.shape)


def test_what_cannot_be_assigned_is_refused_and_leaves_nothing(result, cluster, tmp_path):
    with pytest.raises(InputError, match="the result has card, stop, hour"):
        assign(result, week(1).rename(columns={"stop": "line"}), out=tmp_path / "out", cluster=cluster)
    with pytest.raises(InputError, match="not counts"):
        assign(fit(week(0), 1, loss="gaussian", cluster=cluster), out=tmp_path / "out")
    with pytest.raises(InputError, match="not empty"):
        assign(result, out=result.path)
    assert list(tmp_path.iterdir()) == []


@pytest.mark.parametrize("how", [{"ridge": 0.01}, {"loss": "bernoulli-odds"}])
def test_rows_that_are_no_counts_are_not_given_as_counts(cluster, tmp_path, how):
    chances = np.full((100, 12, 7), 0.02)
    chances[:50, :3, :5], chances[50:, 6:9, 5:] = 0.97, 0.9
    cells = np.argwhere(np.random.default_rng(0).random(chances.shape) < chances)
    used = pd.DataFrame(cells, columns=["card", "stop", "weekday"])
    result = fit(used, 2, cluster=cluster, time_limit=5, **how)
    with pytest.raises(InputError, match="give the input"):
        assign(result, out=tmp_path / "out")
    cards = read(assign(result, used, out=tmp_path / "out", cluster=cluster))
    assert sorted(cards["count"]) == pytest.approx(sorted(used["card"].value_counts()), rel=1e-3)


def test_a_fit_that_was_cut_short_has_counts_only_in_its_long_mode(tmp_path):
    result = write_result(tmp_path / "short", LABELS, matrices(), WEIGHTS, converged=False)
    assert read(assign(result, out=tmp_path / "riders"))["count"].sum() == pytest.approx(sum(WEIGHTS))
    with pytest.raises(InputError, match="give the input"):
        assign(result, out=tmp_path / "stations", mode="station")
