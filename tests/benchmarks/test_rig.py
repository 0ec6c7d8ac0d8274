import pytest

from benchmarks.rig import Rig, cost_to_reach, traced_fit
from elastic_cp.tensor.generate import generate


def test_a_rig_stops_a_job_with_slow_workers_after_its_exchanges(tmp_path):
    generate(tmp_path / "data", 2000, 40)
    with Rig(2, slowdown=2, exchanges=6).cluster(tmp_path) as cluster:
        run = traced_fit(cluster, tmp_path / "data", method="sync")
    assert not run["converged"] and run["exchanges"] == 7
    assert run["curve"][-1][3] == pytest.approx(run["fit"], abs=1e-5)
    assert cost_to_reach(run, 0.5 * run["fit"])[1] <= 7 < cost_to_reach(run, 1.0)[1]
