"""Tables in memory, folders and input options, from the call to a verified result."""

import json

import numpy as np
import pandas as pd
import polars as pl
import pytest

from elastic_cp import InputError, Result, fit, inspect, verify
from tests.cli.running import run
from tests.cli.test_inputs import fitted, margins
from tests.tensor.reading_support import write

TAPS = {"card": ["A", "B", "A"], "stop": ["611", "611", "T1"]}
MARGINS = {"card": {"A": 2, "B": 1}, "stop": {"611": 2, "T1": 1}}


@pytest.mark.parametrize("kind", [pl.Categorical, pl.Enum(["T1", "611", "unused"])])
def test_polars_categories(cluster, kind):
    frame = pl.DataFrame(TAPS).cast({"stop": kind})
    result = fitted(cluster, frame)
    assert margins(result) == MARGINS
    np.testing.assert_allclose(result.predict(frame), [4 / 3, 2 / 3, 2 / 3], rtol=1e-3)


@pytest.mark.parametrize("table", [pd.DataFrame, dict])
def test_objects_of_several_types(cluster, table):
    data = table(TAPS | {"stop": [611.0, "611", "T1"], "note": [1, "x", {}]})
    assert margins(fitted(cluster, data, modes=["card", "stop"])) == MARGINS


def test_no_level_of_an_index_and_no_mask_is_lost():
    taps = pd.DataFrame(TAPS | {"hour": [8, 9, 9]})
    unnamed = taps.groupby(["card", "stop", taps.hour.to_numpy()]).size()
    clashing = taps.groupby(["card", "stop", "hour"]).agg({"hour": "count"})
    for data, value in ((unnamed, "value"), (clashing, "hour")):
        with pytest.raises(InputError, match="'level_2'"):
            inspect(data, value=value)
        assert inspect(data, value=value, modes=["card", "level_2"]).modes[1].size == 2
    assert len(inspect(taps.set_index(["card", "stop"], drop=False)).modes) == 3
    with pytest.raises(InputError, match=r"\.stack\(\)"):
        inspect(pd.crosstab(taps.card, taps.stop))
    with pytest.raises(InputError, match="masked"):
        inspect(([[0, 0], [1, 1]], np.ma.array([1.0, 999.0], mask=[0, 1])))


@pytest.mark.parametrize("upload", [False, True])
def test_partitions_of_small_files(cluster, tmp_path, upload):
    for number in range(120):
        write(tmp_path / f"fare={number % 2}/{number}.csv", f"card,stop\n{number // 2},x\n{number // 2},y\n")
    found = margins(fitted(cluster, tmp_path, upload=upload, modes=["card", "stop", "fare"]))
    assert found == {
        "card": dict.fromkeys(range(60), 4),
        "stop": {"x": 120, "y": 120},
        "fare": {0: 120, 1: 120},
    }
    write(tmp_path / "fare=1/51.csv", "card,stop\n1,x\n2,\n")
    with pytest.raises(InputError, match=r"fare=1/51\.csv, line 3, column 'stop'"):
        fit(tmp_path, 1, cluster=cluster, upload=upload, modes=["card", "stop", "fare"])


def test_verify_reads_with_the_options_of_the_command(cluster, tmp_path):
    path = write(tmp_path / "a.csv", "NA,10MAR2025:08,2.5\n7.0,10MAR2025:09,0\n-,10MAR2025:09,1\n")
    options = ["--columns", "card,t,value", "--modes", "card,t:hour", "--time-format", "%d%b%Y:%H"]
    options += ["--missing", "-", "--drop-incomplete", "--exact-labels", "--count-rows"]
    run("fit", path, *options, "--rank", 1, "--cluster", cluster.config.path, "--out", tmp_path / "out")
    assert margins(Result(tmp_path / "out")) == {"card": {"NA": 1, "7.0": 1}, "hour": {8: 1, 9: 1}}
    run("verify", tmp_path / "out", path)


def test_an_earlier_releases_result_is_verified_by_todays_rules_and_says_so(cluster, tmp_path):
    """Its labels keep their spelling."""
    options = {"exact_labels": True, "count_rows": True}
    path = write(tmp_path / "in/a.csv", text := "card,stop\nB,7.0\nA,7\n")
    fit(path, 1, tmp_path / "out", cluster=cluster, **options)
    summary = json.loads((stored := tmp_path / "out/result.json").read_text())
    for name in ("exact_labels", "reader_edition"):
        del summary["options"][name]
    stored.write_text(json.dumps(summary))
    assert verify(tmp_path / "out", path).agrees
    assert "today's rules" in verify(tmp_path / "out", write(path, text + "A,7.0\n")).disagreements[-1]
    with pytest.raises(InputError, match=r"missing.*today's rules"):
        verify(tmp_path / "out", write(path, text + "NA,7\n"))


def test_dates_and_cards_are_left_out_and_the_list_is_not_kept(cluster, tmp_path):
    rows = [f"{card},2025-03-{day:02d} 08:00" for card in ("K1", "K2", "STAFF") for day in range(1, 11)]
    path, out = write(tmp_path / "a.csv", "\n".join(["card,t", *rows])), tmp_path / "out"
    options = ["--modes", "card,t:hour", "--since", "2025-03-03", "--until", "2025-03-09"]
    options += ["--leave-out", f"card={write(tmp_path / 'staff', 'STAFF ')}"]
    run("fit", path, *options, "--rank", 1, "--cluster", cluster.config.path, "--out", out)
    result = Result(out)
    assert (margins(result)["card"], result.summary.dropped_rows) == ({"K1": 7, "K2": 7}, 16)
    assert verify(out, path).agrees and "STAFF" not in (out / "result.json").read_text()
    assert result.summary.options["leave_out"][0][1]
    assert result.summary.without(["card"]).options["leave_out"] == [("card", "")]
    assert inspect(path, modes=["card", "t:hour"], leave_out={"card": pd.Series(["K1"])}).rows == 20
    with pytest.raises(InputError, match="--since cannot be '3/3/2025'"):
        inspect(path, since="3/3/2025")


def test_predict_knows_the_labels_as_they_were_written(cluster, tmp_path):
    data = {"card": ["7.0", "8.0", "7.0"], "stop": ["Mill  ", "Mill", "Cafe\u0301"]}
    text = "card,stop\n" + "".join(map("{},{}\n".format, *data.values()))
    for given in (data, write(tmp_path / "a.csv", text)):
        np.testing.assert_allclose(fitted(cluster, given).predict(data), [4 / 3, 2 / 3, 2 / 3], rtol=1e-3)
