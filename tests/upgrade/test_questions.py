"""Input that is now asked about: a release's result of it still verifies, and the answers read it."""

import json
import subprocess

import pyarrow.parquet as pq
import pytest

import elastic_cp
from elastic_cp.errors import InputError
from tests.cli.running import COMMAND, run, run_json
from tests.tensor.reading_support import write
from tests.tensor.test_parquet_marks import ID, MODES, NUMBERED
from tests.upgrade.release import COMMITS


@pytest.mark.parametrize("release", COMMITS[: COMMITS.index("e85b66e")], indirect=True)
def test_line_breaks_in_cells_and_a_column_of_counts(release, tmp_path):
    rows = (f'{n % 9},{n % 4},{n % 5},"one\ntwo"\n' for n in range(90))
    (taps := tmp_path / "taps.csv").write_text("".join(["card,stop,boardings,note\n", *rows]))
    fit, old = ("fit", taps, "--modes", "card,stop", "--rank", 1, "--out"), tmp_path / "old"
    release.run(*fit, old)
    run("verify", old, taps)
    assert "--multiline" in run("assign", old, taps, "--out", tmp_path / "cards", status=2).stderr
    assert "--count-rows" in run("inspect", *fit[1:4], "--multiline", status=2).stderr
    assert "rows: 90;" in run("inspect", *fit[1:4], "--multiline", "--count-rows").stdout


@pytest.mark.parametrize("release", ["6a687fa"], indirect=True)
def test_a_foreign_manifest_icebergs_files_times_in_utc_and_a_limit_on_memory(release, tmp_path):
    taps, old, new = tmp_path / "taps", tmp_path / "old", tmp_path / "new"
    stored = write(taps / f"00000-0-{ID}.parquet", NUMBERED, write_time_adjusted_to_utc=True)
    manifest = write(taps / "_manifest.json", json.dumps({"files": [f"taps/{stored.name}"]}))
    fit = ["fit", str(taps), "--modes", ",".join(MODES), "--rank", "1", "--out"]
    before = release.run_json(*fit, old)
    run("verify", old, taps)

    with pytest.raises(InputError, match="rename it"):
        elastic_cp.inspect(taps, modes=MODES)
    manifest.rename(taps / "_exported.json")

    with pytest.raises(InputError, match=r"(?i)Iceberg.*export"):
        elastic_cp.inspect(taps, modes=MODES)
    write(taps / "current.parquet", pq.read_table(stored), write_time_adjusted_to_utc=True)
    stored.unlink()

    with pytest.raises(InputError, match="--timezone UTC"):
        elastic_cp.inspect(taps, modes=MODES)
    assert "--timezone UTC" in run("assign", old, taps, "--out", tmp_path / "cards", status=2).stderr
    fit += [str(new), "--timezone", "UTC", "--warm-start", str(old)]

    limited = ["bash", "-c", 'ulimit -m 20000 && exec "$@"', "bash", *COMMAND, *fit]
    refused = subprocess.run(limited, capture_output=True, text=True)
    assert refused.returncode == 2 and "of memory" in refused.stderr
    assert run_json(*fit)["null_loss"] == pytest.approx(before["null_loss"])
    assert elastic_cp.Result(new).labels("hour") == elastic_cp.Result(old).labels("hour")
    run("assign", new, taps, "--out", tmp_path / "cards")


@pytest.mark.parametrize("release", ["6a687fa"], indirect=True)
def test_a_cell_as_wide_as_rows_and_a_column_that_disagrees_with_its_times(release, tmp_path):
    notes = {7: '"late\nlost, found, kept, sent"'}
    rows = (f"{n % 9},{n % 4},2025-03-03 {n % 24:02}:{n % 60:02},{notes.get(n, 'ok')}\n" for n in range(90))
    (taps := tmp_path / "taps.csv").write_text("".join(["card,stop,time,note\n", *rows]))
    fit, old = ("fit", taps, "--modes", "card,stop,time:hour", "--rank", 1, "--out"), tmp_path / "old"
    before = release.run_json(*fit, old)
    run("verify", old, taps)
    assert "--trust-quotes" in run("inspect", *fit[1:4], "--multiline", status=2).stderr
    now = run_json(*fit, tmp_path / "new", "--multiline", "--trust-quotes")
    assert (now["nnz"], now["null_loss"]) == (before["nnz"], pytest.approx(before["null_loss"]))

    result, cell = elastic_cp.Result(old), {"card": [0], "stop": [0]}
    times = {"time": ["2025-03-03 03:30"]}
    with pytest.raises(InputError, match="leave out one of the two"):
        result.predict(cell | times | {"hour": [20]})
    by_time, by_hour = result.predict(cell | times), result.predict(cell | {"hour": [20]})
    assert by_time == result.predict(cell | {"hour": [3]})
    assert by_hour == pytest.approx(by_time * 3 / 4, rel=1e-3)
