"""Results and parts that a release wrote, read by today's code."""

import json

import numpy as np
import pyarrow.compute
import pyarrow.csv
import pytest

import elastic_cp
from tests.cli.running import MODES, TAP_MODES, run, run_json, taps

WRITING = f"""
import json, elastic_cp

with elastic_cp.Cluster.up("cluster", 2) as cluster:
    try:
        options = dict(cluster=cluster, modes={TAP_MODES})
        cold = elastic_cp.fit("week-0", 3, "poisson", **options)
        elastic_cp.fit("week-1", 3, "warm", warm_start=cold, **options)
        cluster.job(cold.summary.job).export("shared", omit=["card"])
        for loss in ("gaussian", "negative-binomial"):
            elastic_cp.fit("week-0", 3, loss, loss=loss, time_limit=2, grid=(2, 2, 1, 1), **options)
        elastic_cp.fit("week-0", 2, "poisson-log", loss="poisson-log", time_limit=1, **options)
    finally:
        cluster.down()

for name in ("poisson", "gaussian", "negative-binomial"):
    result = elastic_cp.Result(name)
    result.report()
    cells = {{mode: result.labels(mode)[:2].to_pylist() for mode in result.modes}}
    with open(f"{{name}}.json", "w") as file:
        json.dump([cells, result.predict(cells).tolist()], file)
"""


@pytest.fixture(scope="module")
def stored(release, tmp_path_factory):
    folder = tmp_path_factory.mktemp("stored")
    for week in range(2):
        (folder / f"week-{week}").mkdir()
        rows = taps(week)
        for part, fare in zip("ab", ("pass", "single"), strict=True):
            pyarrow.csv.write_csv(
                rows.filter(pyarrow.compute.field("fare") == fare), folder / f"week-{week}/{part}.csv"
            )
    release.python(f"import os; os.chdir({str(folder)!r})\n{WRITING}")
    return folder


def test_results_keep_every_figure(release, stored, tmp_path):
    for name in ("poisson", "gaussian", "negative-binomial"):
        result = elastic_cp.Result(stored / name)
        cells, predicted = json.loads((stored / f"{name}.json").read_text())
        assert np.allclose(result.predict(cells), predicted, rtol=1e-6, atol=0)
        assert elastic_cp.verify(result, stored / "week-0").agrees

    for name in ("poisson", "gaussian", "negative-binomial", "warm", "shared"):
        assert "Overview" in elastic_cp.Result(stored / name).report().read_text()
    lacks_sums = release.commit != "94699a4e"
    assert ("an earlier release made this result" in (stored / "warm/report.html").read_text()) == lacks_sums

    run("strip", stored / "poisson", "--public", "station,fare", "--out", tmp_path / "stripped")
    before, after = (
        json.loads((each / "result.json").read_text()) for each in (stored / "shared", tmp_path / "stripped")
    )
    assert after["public"] == ["station", "fare"]
    for figures in (before, *before.get("ranks", ())):  # Format 5 withdrew these.
        for key in ("stability", "predictive_fit", "of_other_dates", "omitted_gaps"):
            figures.pop(key, None)
    lost = {key for key in before.keys() - {"public"} if not _holds(after[key], before[key])}
    assert lost <= {"seconds", "inputs"} and after["inputs"] == []  # Another export's time; files' names.

    run("assign", stored / "poisson", stored / "week-1", "--out", tmp_path / "cards")
    assert run_json("anomalies", stored / "poisson", stored / "week-0", "--by", "station,weekday") == []
    warm = run_json(
        "fit",
        stored / "week-1",
        *MODES,
        "--rank",
        3,
        "--warm-start",
        stored / "shared",
        "--out",
        stored / "warm",
        "--overwrite",
    )
    assert warm["converged"] and min(warm["similarities"]) > 0.95


def test_a_plain_strip_of_a_stored_result_omits_the_labels_whose_riders_were_not_counted(stored, tmp_path):
    run("strip", stored / "poisson", "--out", tmp_path / "stripped")
    whole, stripped = (elastic_cp.Result(each) for each in (stored / "poisson", tmp_path / "stripped"))
    uncounted = {"station", "fare"} if whole.summary.format < 4 else set()
    assert set(stripped.summary.omitted_modes) == {"card", *uncounted}
    assert stripped.summary.weights == whole.summary.weights
    (time,) = set(stripped.exported_modes) - {"station", "fare"}
    assert (stripped.matrix(time) == whole.matrix(time)).all()


def test_a_stored_result_is_shared_as_before_once_its_modes_are_named(stored, tmp_path):
    run(
        "strip",
        stored / "poisson",
        "--omit-mode",
        "fare",
        "--public",
        "card,station",
        "--out",
        tmp_path / "stripped",
    )
    assert elastic_cp.Result(tmp_path / "stripped").summary.omitted_modes == ["fare"]
    run("report", stored / "poisson", "--public", "card", "--out", tmp_path / "page.html")
    assert "C000001" in (tmp_path / "page.html").read_text()


def test_a_stored_result_under_a_log_link_is_shared_once_all_components_are_asked_for(stored, tmp_path):
    words = ("strip", stored / "poisson-log", "--public", "station,fare", "--out", tmp_path / "stripped")
    run(*words, status=2)
    run(*words, "--all-components")
    stripped = elastic_cp.Result(tmp_path / "stripped")
    assert (stripped.rank, stripped.summary.omitted_modes) == (2, ["card"])


FILLED_IN = (("members", None), ("heavy", None), ("member_share", None))


def _holds(new, old):
    """Whether all that is in the old value is in the new."""
    if isinstance(old, dict):
        return all(
            key in new and _holds(new[key], each) for key, each in old.items() if (key, each) not in FILLED_IN
        )
    if isinstance(old, list):
        return len(new) == len(old) and all(map(_holds, new, old))
    return new == old
