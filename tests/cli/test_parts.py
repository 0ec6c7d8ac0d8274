"""Real fits, verified from parts."""

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import elastic_cp
from tests.cli.running import run, run_json


def test_parts_are_read_as_the_job_read_them_although_alone_they_show_less(cluster, tmp_path):
    """One day's dates are ambiguous, and a machine may have only an empty file."""
    days = {"a.csv": "01/02/2025", "b.csv": "13/02/2025", "empty.csv": None}
    for name, day in days.items():
        rows = [f"C{row % 17},S{row % 5},{day} {row % 23:02d}:00\n" for row in range(300 if day else 0)]
        (tmp_path / name).write_text("".join(["card,stop,time\n", *rows]))
    modes = ["card", "stop", "time:hour-of-week"]
    result = elastic_cp.fit(tmp_path / "*.csv", 2, cluster=cluster, modes=modes, out=tmp_path / "out")
    parts = [tmp_path / f"{name}.part" for name in days]
    for name, part in zip(days, parts, strict=True):
        assert run("verify", result.path, tmp_path / name, "--save-part", part).stdout == f"{part}\n"
    said = run("verify", result.path, "--from-parts", *parts).stdout
    assert said.startswith("verified: loss") and "600 nonzeros\nnot checked: the null loss" in said
    assert run_json("verify", result.path, "--from-parts", *parts)["agrees"]
    assert "b.csv" in run("verify", result.path, "--from-parts", *parts[::2], status=2).stderr


@pytest.mark.parametrize(
    ("loss", "split_cells"), [("negative-binomial", False), ("huber", False), ("poisson-log", True)]
)
def test_parts_find_the_sample_of_zeros_that_the_job_scored(cluster, tmp_path, loss, split_cells):
    random = np.random.default_rng(0)
    cells = random.integers(400, size=(3, 3000))[:, random.integers(3000, size=6000)]
    table = pa.table(dict(zip("abc", cells, strict=True)))
    machines = (np.arange(6000) if split_cells else cells[1]) % 2
    files = [tmp_path / f"{machine}.parquet" for machine in range(2)]
    for machine, path in enumerate(files):
        pq.write_table(table.filter(machines == machine), path)
    result = elastic_cp.fit(files, 2, cluster=cluster, loss=loss, grid=(2, 2, 1), time_limit=1)
    for path in files:
        elastic_cp.save_part(result, path, path.with_suffix(".part"))
    found = elastic_cp.verify_parts(result, tmp_path.glob("*.part"))
    assert found.agrees and (found.nnz is None) == split_cells
    assert found.loss == pytest.approx(elastic_cp.verify(result, files).loss, rel=1e-12)
