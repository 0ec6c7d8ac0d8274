"""`verify` of a large dataset takes minutes, in other processes, and must not seem to hang meanwhile."""

from elastic_cp import fit, verify
from elastic_cp.client import workers
from elastic_cp.client.api import verification_routes
from elastic_cp.client.verify import by_ranges
from elastic_cp.model.scoring import baseline
from tests.cli.test_worker_processes import MODES, week  # noqa: F401


def test_it_tells_of_each_part_of_a_workers_share(cluster, week, monkeypatch):  # noqa: F811
    (dataset := cluster.dataset("progress")).add(week, modes=["card", "station", "time", "fare"], no_key=True)
    result, steps = fit(dataset, 1, cluster=cluster, modes=MODES, grid=(4, 1, 1, 1)), []
    monkeypatch.setattr(baseline, "ALWAYS_VISITED_ENTRIES", 0)
    monkeypatch.setattr(workers, "count", lambda: 1)
    monkeypatch.setattr(by_ranges, "ROWS_A_ROUND", 1, raising=False)
    monkeypatch.delattr(verification_routes, "recompute")
    assert verify(result, dataset, cluster=cluster, on_step=lambda *step: steps.append(step)).agrees
    done = [done for name, done in steps if name == "recomputing"]
    assert len(done) >= 5 and done == sorted(done) and (done[0], done[-1]) == (0, 1)
