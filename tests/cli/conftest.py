import pyarrow.csv
import pytest

from tests.cli.running import taps
from tests.cli.spread_cluster import spread_cluster


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with spread_cluster(tmp_path_factory.mktemp("cluster"), 3) as running:
        yield running


@pytest.fixture(scope="module")
def taps_csv(tmp_path_factory):
    path = tmp_path_factory.mktemp("input") / "taps.csv"
    pyarrow.csv.write_csv(taps(), path)
    return path
