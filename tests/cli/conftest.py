import pyarrow.csv
import pytest

from elastic_cp import Cluster
from tests.cli.running import taps


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with Cluster.up(tmp_path_factory.mktemp("cluster"), 3) as running:
        yield running
        running.down()


@pytest.fixture(scope="module")
def taps_csv(tmp_path_factory):
    path = tmp_path_factory.mktemp("input") / "taps.csv"
    pyarrow.csv.write_csv(taps(), path)
    return path
