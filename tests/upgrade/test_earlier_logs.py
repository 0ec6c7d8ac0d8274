"""What an earlier release has logged, and what this one says to its nodes."""

import pandas as pd
import pytest

from elastic_cp import Cluster, ElasticError
from tests.cli.running import run
from tests.cli.searching import places_of
from tests.cluster.waiting import eventually

RIDER = "RIDER-7-Q"


@pytest.mark.parametrize("release", ["e85b66e"], indirect=True)
def test_a_complete_erasure_leaves_no_label_in_the_logs_of_a_release(release, tmp_path):
    rows = {"card": [f"RIDER-{number}-Q" for number in range(60)], "station": ["Zoo", "Mill"] * 30}
    pd.DataFrame(rows | {"time": "2025-03-03 12:00:01"}).to_csv(taps := tmp_path / "taps.csv", index=False)
    at = "--cluster", (folder := tmp_path / "cluster")
    release.run("cluster", "up", folder, "--nodes", 2)
    try:
        release.run("dataset", "add", "taps", taps, "--modes", "card,station,time", *at)
        release.run("cluster", "down", folder)
        # That release logged the text of any exception, and a KeyError's is its key.
        with min(folder.rglob("node.log")).open("a") as log:
            log.write(f"KeyError: {RIDER!r}\n")
        run("cluster", "up", folder)
        with Cluster(folder) as cluster:
            cluster.dataset("taps").erase({"card": [RIDER]})
        eventually(lambda: "erasure: complete" in run("dataset", "show", "taps", *at).stdout)
        if places := places_of([RIDER.encode()], folder):
            pytest.fail(f"the label is left: {places}")
    finally:
        run("cluster", "down", folder)


@pytest.mark.parametrize("release", ["94699a4e"], indirect=True)
def test_a_releases_running_nodes_are_not_called_down(release, tmp_path):
    release.run("cluster", "up", folder := tmp_path / "cluster", "--nodes", 2)
    try:
        eventually(lambda: "coordinator" in release.run("status", "--cluster", folder).split())
        with Cluster(folder) as cluster, pytest.raises(ElasticError, match="an earlier release led"):
            cluster.survey()
    finally:
        release.run("cluster", "down", folder)
