"""The files that a node spills to, and a real fit within `--memory`."""

import os
import threading

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import elastic_cp
from elastic_cp import resources
from elastic_cp.cluster import local, machine
from elastic_cp.cluster.setup import init
from elastic_cp.cluster.storage.spills import SpillFolder
from elastic_cp.errors import InputError
from elastic_cp.model.paging.paged import paged
from elastic_cp.model.paging.pool import SpillError
from tests.simulation.spills import small_pool


def test_spills_have_no_names(tmp_path):
    array = paged(pool := small_pool(disk=SpillFolder(tmp_path)), plain := np.arange(10_000))
    assert pool.spilled_bytes == plain.nbytes and np.array_equal(array, plain)
    assert not list(tmp_path.iterdir())


def test_a_hung_disk_is_given_up(tmp_path, monkeypatch):
    array, ended = paged(small_pool(disk=SpillFolder(tmp_path, 1.0)), np.arange(10)), threading.Event()
    monkeypatch.setattr(os, "preadv", lambda *_: ended.wait() and 0)
    with pytest.raises(SpillError, match="does not answer"):
        array.sum()
    ended.set()


@pytest.mark.parametrize(
    ("given", "count"), [("8GB", 8 * 10**9), ("1.5 GiB", 3 << 29), ("500m", 5 * 10**8), (10**9, 10**9)]
)
def test_sizes_of_memory(given, count):
    assert resources.parse_memory(given) == count


@pytest.mark.parametrize("given", ["8", "", "lots", "-1GB", "8 GB RAM", 0, True])
def test_what_is_no_size_of_memory_is_refused(given):
    with pytest.raises(InputError, match="--memory must be"):
        resources.parse_memory(given)


def test_little_memory_starts_fewer_nodes():
    assert resources.usual_nodes(600 * 10**6) == 1
    assert 4 * resources.node_bytes(4, 10**9) + resources.LAUNCHER_BYTES == 10**9


@pytest.mark.parametrize(("nodes", "works"), [(None, [True, False]), (2, [True, True])])
def test_a_node_that_the_memory_leaves_out_still_serves_its_files(tmp_path, nodes, works):
    (tmp_path / "nodes/1/files/job").mkdir(parents=True)
    config = init(tmp_path / "cluster.json", [address := "127.0.0.1"], [])
    options = machine.MachineOptions(nodes=nodes, memory="600MB")
    plans = machine._plan_nodes(config, tmp_path, options, address, address, None)
    assert [plan.works for plan in plans] == works


def test_a_fit_whose_rows_do_not_fit_finds_the_patterns_and_a_smaller_memory_is_refused(tmp_path):
    random, cards = np.random.default_rng(0), np.repeat(np.arange(1_500_000), 2)
    kinds = {name: (cards % 16 * 4 + random.integers(0, 4, len(cards))) for name in ("stop", "line")}
    pq.write_table(pa.table({"card": cards, **kinds}), data := tmp_path / "taps.parquet")
    options = {"modes": ["card", "stop", "line"], "nodes": 2, "seed": 1}
    result = elastic_cp.fit(data, 16, memory="650MB", **options)
    assert result.converged and len(list((result.path / "factors/card").iterdir())) > 2
    assert result.weights == pytest.approx([len(cards) / 16] * 16, rel=1e-3)
    assert elastic_cp.verify(result, data).agrees
    with pytest.raises(InputError, match=r"it needs \d+ MB of memory on .*, which has 150 MB"):
        elastic_cp.fit(data, 16, memory="300MB", **options)


def test_a_local_cluster_keeps_its_memory_until_it_is_stopped(tmp_path):
    def budgets():
        return [node.memory_bytes for node in local.running(tmp_path)]

    try:
        local.up(tmp_path, 2, memory=950 * 10**6)
        with pytest.raises(InputError, match="cluster down"):
            local.up(tmp_path, memory=10**9)
        local.down(tmp_path)
        local.up(tmp_path)
        assert budgets() == [400 * 10**6] * 2
    finally:
        local.down(tmp_path)
