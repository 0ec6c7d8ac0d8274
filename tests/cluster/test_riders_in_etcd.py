"""etcd's log keeps every value that was written, so no rider should get there."""

import contextlib
import re
import zlib

import pytest

from elastic_cp import Cluster, InputError
from tests.cluster.machines import Machines
from tests.tensor.reading_support import save

MODES, CARD, OTHER = ["card", "operator", "time"], "CARD-7-X", "CARD-8-X"


@pytest.fixture(scope="module")
def machines(tmp_path_factory):
    with Machines(tmp_path_factory.mktemp("machines"), count=2, ledgers=1) as own:
        yield own


@pytest.fixture
def dataset(machines, tmp_path):
    with Cluster(machines.path) as cluster:
        yield cluster.dataset(tmp_path.name)


def taps(folder):
    cards = [f"CARD-{number}-X" for number in range(12)]
    times = [f"2025-03-03 08:{number:02}:07" for number in range(12)]
    save(path := folder / "taps.csv", {"card": cards, "operator": ["Bus", "Tram"] * 6, "time": times})
    return path


def ever_written(machines):
    """All that etcd's log has, unpacked."""
    logs = b"".join(path.read_bytes().rstrip(b"\0") for path in machines[0].data_dir.rglob("*.wal"))
    return b"".join(unpacked(logs))


def unpacked(data):
    for found in re.finditer(b"\x05\x78\x01", data):
        with contextlib.suppress(zlib.error):
            yield zlib.decompressobj().decompress(data[found.start() + 1 : found.start() + 100_000])


def test_the_riders_of_an_adds_filter_never_reach_etcd(machines, dataset, tmp_path):
    path, where = taps(tmp_path), [f"card!={CARD}", "operator=Tram"]
    with pytest.raises(InputError, match=f"--where card!={CARD},CARD-70-X: no row has the card 'CARD-70-X'"):
        dataset.add(path, modes=MODES, where=f"card!={CARD},CARD-70-X")
    assert dataset.add(path, modes=MODES, where=where).rows == 5
    assert list(map(str, dataset._record().options.where)) == ["card!=...", "operator=Tram"]
    dataset.erase({"card": [CARD]})
    assert dataset.add(path, where=where).files_passed_over == 1
    assert b"Tram" in (written := ever_written(machines)) and CARD.encode() not in written


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="etcd's log keeps a deleted job's record")
def test_the_rider_of_a_deleted_fits_filter_leaves_etcd(machines, dataset, tmp_path):
    dataset.add(taps(tmp_path), modes=MODES)
    with Cluster(machines.path) as cluster:
        (job := cluster.submit(dataset, 1, where=f"card!={OTHER}")).wait()
        dataset.erase({"card": [OTHER]})
        cluster.delete(job.id)
    assert OTHER.encode() not in ever_written(machines)
