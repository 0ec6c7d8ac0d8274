"""Jobs whose riders a release did not count."""

import json

import pyarrow.parquet as pq
import pytest

from elastic_cp import Cluster, Forbidden
from tests.cli.running import TAP_MODES, taps
from tests.gateway.site import Gateway

FITTING = f"""
import json, elastic_cp

with elastic_cp.Cluster.up("cluster", 2) as cluster:
    try:
        cluster.dataset("taps").add("taps.parquet", modes={TAP_MODES}, no_key=True)
        jobs = [cluster.submit("dataset:taps", 1, modes={TAP_MODES}[first:]) for first in range(2)]
        with open("jobs.json", "w") as file:
            json.dump([job.wait().job for job in jobs], file)
    finally:
        cluster.down()
"""


@pytest.mark.parametrize("release", ["94699a4e"], indirect=True)
def test_the_keys_get_every_job_and_a_viewer_those_with_a_mode_of_riders(release, tmp_path, monkeypatch):
    pq.write_table(taps(), tmp_path / "taps.parquet")
    release.python(f"import os; os.chdir({str(tmp_path)!r})\n{FITTING}")
    counted, uncounted = json.loads((tmp_path / "jobs.json").read_text())
    with Cluster.up(tmp_path / "cluster") as cluster:
        try:
            for job in (counted, uncounted):
                assert cluster.job(job).export(tmp_path / job).summary.total == len(taps())
            monkeypatch.setenv("ELASTIC_CP_TOKEN", cluster.add_token("vic", "viewer"))
            with Gateway(tmp_path / "cluster", tmp_path) as gateway, Cluster(gateway.address) as viewer:
                assert "station" in viewer.job(counted).export(tmp_path / "shown").exported_modes
                with pytest.raises(Forbidden, match="its riders were not counted"):
                    viewer.job(uncounted).export(tmp_path / "withheld")
        finally:
            cluster.down()
