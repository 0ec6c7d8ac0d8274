"""An entry holds up the whole ledger while it crosses the links between its hosts, so each must be small."""

import random

import pytest

from elastic_cp import Cluster, fit
from tests.cluster.machines import Machines
from tests.cluster.waiting import found_in
from tests.tensor.reading_support import save

SMALL_BYTES = 25_000
"""A fifth of a second at 1 Mbit/s."""
CARDS = [f"{random.Random(number).getrandbits(64):016X}-X" for number in range(30_000)]
MODES = ["card", "operator"]


@pytest.fixture(scope="module")
def machines(tmp_path_factory):
    with Machines(tmp_path_factory.mktemp("machines"), count=2, ledgers=1) as own:
        yield own


@pytest.fixture
def cluster(machines):
    with Cluster(machines.path) as own:
        yield own


@pytest.fixture
def taps(tmp_path):
    save(path := tmp_path / "taps.csv", {"card": CARDS * 2, "operator": ["Bus"] * 30_000 + ["Tram"] * 30_000})
    return path


def largest_entry(machines):
    """Of all that etcd has been given. Its log begins each with its length."""
    largest = 0
    for log in (path.read_bytes() for path in found_in(machines[0].data_dir, "**/*.wal")):
        at = 0
        while frame := int.from_bytes(log[at : at + 8], "little"):
            size = frame & ((1 << 56) - 1)
            largest, at = max(largest, size), at + 8 + size + (frame >> 56 & 7)
    assert largest > 500
    return largest


def test_a_jobs_long_list_is_written_in_small_entries(machines, cluster, taps):
    result = fit(taps, 1, cluster=cluster, modes=MODES, leave_out={"card": CARDS[:19_000]})
    assert result.summary.total == 22_000
    assert largest_entry(machines) < SMALL_BYTES


def test_a_datasets_long_list_is_written_in_small_entries(machines, cluster, taps):
    dataset = cluster.dataset("listed")
    assert dataset.add(taps, modes=MODES, leave_out={"card": CARDS[:19_000]}).rows == 22_000
    assert fit(dataset, 1, cluster=cluster).summary.total == 22_000
    assert dataset.erase({"card": CARDS[10_000:20_000]}).rows == 20_000
    assert largest_entry(machines) < SMALL_BYTES


def test_a_long_erasure_is_written_in_small_entries(machines, cluster, taps):
    (dataset := cluster.dataset("erased")).add(taps, modes=MODES)
    assert dataset.erase({"card": CARDS[:19_000]}).rows == 22_000
    assert largest_entry(machines) < SMALL_BYTES
