"""`fit` on a cluster of its own."""

import json
import signal

import numpy as np
import psutil
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from tests.cli.running import ENDLESS, MODES, read_until, run, start
from tests.cluster.waiting import eventually, has_ended

ENDLESS_FLAGS = [f"--{name}={value}" for name, value in ENDLESS.items()]


def test_demo_writes_the_documented_result(tmp_path):
    run("demo", cwd=tmp_path)
    (out,) = tmp_path.iterdir()
    summary = json.loads((out / "result.json").read_text())
    assert summary["converged"] and summary["copies_on_one_host"] and 0.2 < summary["fit"] < 1
    assert summary["weights"] == sorted(summary["weights"], reverse=True)
    assert summary["seconds"].keys() == {"load", "fit", "export", "wait", "total"}
    assert summary["history"][-1]["loss"] == summary["loss"] < summary["null_loss"]
    assert summary["exchanges"] > 0 and summary["inputs"][0]["fingerprint"]
    for mode, size in zip(summary["modes"], summary["shape"], strict=True):
        table = pq.read_table(out / "factors" / mode)
        assert table.column_names == ["label", *(f"c{r}" for r in range(summary["rank"]))]
        assert table.num_rows == size
        np.testing.assert_allclose([column.to_numpy().sum() for column in table.columns[1:]], 1, rtol=1e-5)
    assert "Weekday mornings" in (out / "report.html").read_text()
    assert "--overwrite" in run("demo", cwd=tmp_path, status=2).stderr


def test_nodes_share_one_block_where_the_modes_are_all_large(cluster, tmp_path):
    random = np.random.default_rng(0)
    group = random.integers(4, size=150_000)
    modes = {name: 4 * random.integers(6000, size=len(group)) + group for name in ("user", "item", "tag")}
    data, out = tmp_path / "tags.parquet", tmp_path / "out"
    pq.write_table(pa.table(modes), data)
    run("fit", data, "--modes", "user,item,tag", "--rank", 16, "--out", out, "--cluster", cluster.config.path)
    summary = json.loads((out / "result.json").read_text())
    assert summary["grid"] == [1, 1, 1] and summary["converged"]
    # The four groups alone would gain log(16) for each count.
    assert summary["null_loss"] - summary["loss"] > len(group) * np.log(16)
    run("verify", out, data)


def test_generated_parts_fit_on_a_split_grid_and_verify(tmp_path):
    data, out = tmp_path / "data", tmp_path / "out"
    for part in ("0/2", "1/2"):
        run("generate", data, "--riders", 1500, "--stations", 20, "--part", part)
    said = run("fit", data / "*.parquet", "--rank", 4, "--out", out, "--nodes", 2, "--grid", "2x2x1x1").stderr
    assert "value: the column count" in said and "version" in said
    run("verify", out, data)
    assert "recomputes to" in run("verify", out, next(data.glob("*.parquet")), status=1).stderr


def test_a_time_limit_gives_status_3_and_a_result_that_says_so(tmp_path, taps_csv):
    out = tmp_path / "out"
    run("fit", taps_csv, *MODES, "--rank", 9, "--out", out, "--nodes", 1, "--time-limit", 0, status=3)
    assert json.loads((out / "result.json").read_text())["converged"] is False
    run("verify", out, taps_csv)


@pytest.mark.parametrize(
    ("arguments", "cause"),
    [
        ((), "raw timestamps"),
        ((*MODES, "absent.csv"), "absent.csv"),
        ((*MODES, "\udcff.csv"), "not UTF-8"),
        ((*MODES, "--rank", 257), "--rank"),
        ((*MODES, "--loss", "hinge"), "unknown loss"),
        ((*MODES, "--grid", "2by2"), "--grid"),
        ((*MODES, "--grid", "2x2"), "one number for each"),
        ((*MODES, "--pull", "nan"), "--pull"),
        ((*MODES, "--warm-start", "absent"), "not a result"),
        ((*MODES, "--cluster", "absent"), "no cluster"),
    ],
)
def test_bad_usage_gives_status_2_and_leaves_nothing(tmp_path, taps_csv, arguments, cause):
    done = run("fit", taps_csv, "--rank", 2, "--out", "new/out", *arguments, status=2, cwd=tmp_path)
    assert cause in done.stderr.splitlines()[-1]
    assert list(tmp_path.iterdir()) == []


@pytest.mark.parametrize("stop", [signal.SIGINT, signal.SIGTERM, signal.SIGHUP, signal.SIGKILL])
def test_a_stopped_fit_leaves_no_process_or_file(tmp_path, taps_csv, stop):
    with start("fit", taps_csv, *MODES, "--rank", 2, "--out", tmp_path / "out", *ENDLESS_FLAGS) as process:
        try:
            read_until(process, "running")
            nodes = psutil.Process(process.pid).children(recursive=True)
        finally:
            process.send_signal(stop)
        assert "Traceback" not in process.stderr.read()
    assert process.returncode not in (0, 2, 3, 4) and nodes
    eventually(lambda: all(map(has_ended, nodes)) and not any(tmp_path.iterdir()))
