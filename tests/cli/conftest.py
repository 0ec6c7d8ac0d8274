import pyarrow.csv
import pytest

from elastic_cp import Cluster
from elastic_cp.cluster import local
from tests.cli.running import taps
from tests.cluster import spread_node


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    local.up(folder := tmp_path_factory.mktemp("cluster"), 3, entry=spread_node.ENTRY)
    with Cluster.up(folder, 3) as running:
        yield running
        running.down()


@pytest.fixture(scope="module")
def taps_csv(tmp_path_factory):
    path = tmp_path_factory.mktemp("input") / "taps.csv"
    pyarrow.csv.write_csv(taps(), path)
    return path
