"""The Python interface, on data in memory."""

import asyncio
import gc

import numpy as np
import pandas as pd
import polars as pl
import pytest
import pyttb

import elastic_cp
from elastic_cp import Coordinates, InputError
from tests.cli.running import TAP_MODES, taps


def planted():
    random = np.random.default_rng(0)
    truth = pyttb.ktensor([random.gamma(0.5, size=(size, 2)) for size in (30, 20, 10)], np.array([9.0, 6.0]))
    return truth, pyttb.tensor(random.poisson(truth.full().data).astype(float)).to_sptensor()


@pytest.mark.parametrize(
    "convert",
    [lambda table: table, lambda table: table.to_pandas().astype({"fare": "category"}), pl.from_arrow],
    ids=["arrow", "pandas", "polars"],
)
def test_tables_give_the_same_patterns(cluster, convert):
    result = elastic_cp.fit(convert(taps()), 3, cluster=cluster, modes=TAP_MODES)
    stations = result.factor("station").to_pandas().set_index("label")
    assert set(stations.idxmax()) == {"Mill Lane", "Exchange", "Harbour"}
    assert elastic_cp.verify(result, taps()).agrees


def test_the_index_of_grouped_counts_holds_labels(cluster):
    counts = taps().to_pandas().groupby(["card", "station"]).size()
    for data in (counts, counts.to_frame("count")):
        result = elastic_cp.fit(data, 3, cluster=cluster)
        assert result.modes == ("card", "station")
        assert result.weights.sum() == pytest.approx(counts.sum(), rel=1e-3)


def test_periods_and_intervals_are_labelled_as_pandas_prints_them(cluster):
    months = pd.PeriodIndex(["2025-01", "2025-02", "2025-02"], freq="M")
    frame = pd.DataFrame({"month": months, "age": pd.cut([10, 40, 99], [0, 18, 65])})
    result = elastic_cp.fit(frame, 1, cluster=cluster, drop_incomplete=True)
    assert sorted(result.labels("month").to_pylist()) == ["2025-01", "2025-02"]
    assert sorted(result.labels("age").to_pylist()) == ["(0, 18]", "(18, 65]"]
    assert frame["month"].dtype == months.dtype


def test_a_sptensor_comes_back_as_the_planted_ktensor(cluster):
    truth, tensor = planted()
    result = elastic_cp.fit(tensor, 2, cluster=cluster)
    assert result.to_ktensor().score(truth)[0] > 0.9


def test_a_fit_of_its_own_works_inside_an_event_loop_and_cleans_up():
    _, tensor = planted()
    seen = []

    async def notebook_cell():
        return elastic_cp.fit((tensor.subs, tensor.vals, (31, 20, 10)), np.int64(2), on_status=seen.append)

    result = asyncio.run(notebook_cell())
    assert result.shape == (31, 20, 10) and seen[-1].state == "converged"
    path = result.path
    del result
    gc.collect()
    assert not path.exists()


@pytest.mark.parametrize(
    ("data", "options", "cause"),
    [
        ({1, 2}, {}, "cannot fit a set"),
        ([], {}, "no input"),
        ({"a": [1], "b": [1, 2]}, {}, "table"),
        ({"a": 1, "b": 2}, {}, "table"),
        (Coordinates([[0.5, 1]], [1]), {}, "integers"),
        (Coordinates([[0, 5]], [1], shape=(2, 2)), {}, "outside the shape"),
        ({"a": [1], "b": [1]}, {"speed": 1}, "unknown option"),
        ({"a": [1], "b": [1]}, {"method": "fast"}, "--method"),
        ({"a": [1], "b": [1]}, {"modes": "a,b"}, "--modes"),
    ],
)
def test_mistakes_are_named(cluster, data, options, cause):
    with pytest.raises(InputError, match=cause):
        elastic_cp.fit(data, 2, cluster=cluster, **options)


def test_a_missing_work_folder_is_named(tmp_path):
    with pytest.raises(InputError, match=r"cannot make a folder in .*absent"):
        elastic_cp.fit(taps(), 2, work_dir=tmp_path / "absent")


def test_a_closed_cluster_says_so(cluster):
    with elastic_cp.Cluster(cluster.config.path) as closed:
        pass
    with pytest.raises(elastic_cp.ElasticError, match="has been closed"):
        closed.jobs()


def test_every_exported_name_exists():
    assert all(getattr(elastic_cp, name) for name in elastic_cp.__all__)
