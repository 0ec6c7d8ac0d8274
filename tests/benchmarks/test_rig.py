import importlib
from pathlib import Path

import numpy as np
import pytest

from elastic_cp import Result
from elastic_cp.synthetic.generate import generate


@pytest.fixture
def script(monkeypatch):
    monkeypatch.syspath_prepend(Path(__file__).parents[2] / "benchmarks")
    return importlib.import_module


def test_the_audit_passes_a_fit_on_slow_workers_and_fails_a_spoiled_one(script, tmp_path):
    data, out, audit = tmp_path / "data", tmp_path / "out", script("audit").audit
    generate(data, 2000, 40)
    with script("rig").Rig(2, slowdown=2, cores=(0.9, 0.9), same_start=True).running(tmp_path) as running:
        run = running.fit(data, out, rank=4)
    assert run["converged"] and 0 < run["idle_tail"] < run["tail"] < 1

    problem = script("peer_scoring").Problem(data, "poisson")
    model = problem.read_export(out, Result(out).weights)
    gains = audit(problem, model)
    # A 512th is four riders here, who may gain nothing on the null model, so its ratio says little.
    assert 0 < gains["overall"] < 0.01 and gains["quietest_tenth"] < 0.25

    stations = model.factors[1]
    stations[:] = np.sqrt(stations) / np.sqrt(stations).sum(axis=0)
    assert audit(problem, model)["overall"] > 0.01
