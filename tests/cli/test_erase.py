"""A rider is found in exported results, and removed from them."""

import pyarrow.parquet as pq
import pytest

from elastic_cp import InputError, Result, fit, verify
from elastic_cp.client.time_left import TimeLeft
from tests.cli.running import TAP_MODES, run, run_json, taps

GONE = "C000007"


def mentions(folder):
    texts = (
        str(pq.read_table(path)["label"].to_pylist()) if path.suffix == ".parquet" else path.read_text()
        for path in folder.rglob("*.*")
    )
    return sum(GONE in text for text in texts)


def test_a_rider_leaves_every_file_and_the_others_stay(cluster, tmp_path):
    first, second, third = (tmp_path / name for name in "abc")
    before = fit(taps(), 3, first, cluster=cluster, modes=TAP_MODES, public=["card"])
    rows, _ = before.to_pandas("card"), before.report()
    fit(taps(1), out=second, cluster=cluster, warm_start=before)  # It has the rider among its earlier rows.
    fit(taps(), 3, third, cluster=cluster, modes=TAP_MODES, where=f"card!={GONE}")
    (listed := tmp_path / "gone.txt").write_text(f"{GONE}\nC999999\n")
    words = "erase", first, second, third, "--labels", f"card={listed}"

    found = run_json(*words, "--dry-run")
    assert [(each["had_any"], each["rows"]) for each in found] == [
        (True, {"card": 1}),
        (True, {}),
        (True, {}),
    ]
    assert all(map(mentions, (first, second, third)))

    assert "is not a result" in run("erase", tmp_path, *words[1:], status=2).stderr
    assert not any(map(mentions, (first, second, third)))
    assert run(*words).stdout.count("holds none of them") == 3
    assert Result(first).to_pandas("card").equals(rows.drop(GONE))
    assert Result(second).report() and fit(taps(1), cluster=cluster, warm_start=first).converged
    with pytest.raises(InputError, match="open it again"):
        before.labels("card")
    with pytest.raises(InputError, match="cannot be verified"):
        verify(first, taps())
    assert "no mode 'cards'" in run("erase", first, "--labels", f"cards={listed}", status=2).stderr


def test_the_time_left_follows_the_pace_of_one_step():
    left = TimeLeft()
    assert [left.words("read", done, at) for done, at in ((0.1, 5), (0.15, 6))] == ["", ""]
    assert left.words("read", 0.5, 15) == ", about 12.5 s left in this step"
    assert left.words("export", 0.6, 30) == ""
