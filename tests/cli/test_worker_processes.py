"""Commands that spread a large input over processes answer as they do for a small one."""

import functools
import operator
import os

import pytest

from elastic_cp import ElasticError, inspect, verify
from elastic_cp import fit as fitted
from elastic_cp.client import workers
from elastic_cp.client.api import verification_routes
from elastic_cp.model.scoring import baseline
from tests.cli.running import run

MODES = ["card", "station", "time:hour", "fare"]


@pytest.fixture
def in_processes(monkeypatch):
    monkeypatch.setattr(workers, "LEAST_ROWS", 0)
    monkeypatch.setattr(workers, "count", lambda: 2)


@pytest.fixture(scope="module")
def week(tmp_path_factory):
    run(
        "generate",
        folder := tmp_path_factory.mktemp("raw") / "taps",
        "--raw",
        "--riders",
        70_000,
        "--stations",
        100,
    )
    return folder


def test_an_error_in_a_process_is_raised_as_itself(in_processes):
    with workers.started([], 1) as mapped:
        (pid,) = mapped(operator.call, [os.getpid])
        assert pid != os.getpid()
        with pytest.raises(ZeroDivisionError):
            list(mapped(functools.partial(operator.truediv, 1), [1, 0, 2]))
        assert list(mapped(abs, [-1, -2])) == [1, 2]


def test_inspect(week, request):
    in_threads = inspect(week, modes=MODES)
    request.getfixturevalue("in_processes")
    assert inspect(week, modes=MODES) == in_threads


def test_a_dataset_is_verified_by_ranges_as_its_files_are_as_a_whole(
    cluster, week, in_processes, monkeypatch
):
    (dataset := cluster.dataset("by-ranges")).add(
        week, modes=["card", "station", "time", "fare"], no_key=True
    )
    station = inspect(dataset, cluster=cluster, modes=MODES, public="station").modes[1].busiest[0]
    dark = {"station": [station], "start": ["2025-03-04 06:00"], "end": ["2025-03-04 12:00"]}
    result = fitted(dataset, 2, cluster=cluster, modes=MODES, grid=(2, 1, 1, 1), unknown=dark)
    monkeypatch.setattr(baseline, "ALWAYS_VISITED_ENTRIES", 0)
    whole = verify(result, week)
    monkeypatch.delattr(verification_routes, "recompute")
    own = verify(result, dataset, cluster=cluster)
    assert (own.agrees, own.nnz) == (True, whole.nnz)
    assert (own.loss, own.null_loss, own.fit) == pytest.approx(
        (whole.loss, whole.null_loss, whole.fit), rel=1e-9
    )

    dataset.erase({"card": result.labels("card")[:1].to_pylist()})
    assert "number of nonzeros" in " ".join(verify(result, dataset, cluster=cluster).disagreements)
    fare = result.labels("fare")[:1].to_pylist()
    dataset.add({"card": ["stranger"], "station": [station], "time": ["2025-03-05 08:00:00"], "fare": fare})
    with pytest.raises(ElasticError, match="has the card 'stranger'"):
        verify(result, dataset, cluster=cluster)
    dataset.delete()
