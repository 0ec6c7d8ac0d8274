"""A dataset that is deleted and begun again keeps its erasures."""

import pytest

from elastic_cp import Cluster, InputError, fit
from tests.cli.dataset_support import FITTED, KEY, STORED, taps, write
from tests.cli.running import run
from tests.cli.test_dataset_order import dataset  # noqa: F401
from tests.cluster.waiting import eventually, found_in

# ruff: noqa: F811

ROWS = taps(0)
CARDS = sorted({row["card"] for row in ROWS})


def left(count):
    return sum(row["card"] not in CARDS[:count] for row in ROWS)


def test_each_new_dataset_of_the_name_has_all_its_erasures(cluster, dataset, tmp_path):
    write(tmp_path / "a.csv", ROWS)
    for erased, words in ((0, {"no_key": True}), (1, {"key": KEY}), (2, {"no_key": True})):
        assert dataset.add(tmp_path, modes=STORED, **words).rows == left(erased)
        if erased < 2:
            dataset.erase({"card": [CARDS[erased]]})
        dataset.delete()
    with pytest.raises(InputError, match=r"'card' were erased from the earlier .* --forget-erasures"):
        dataset.add(tmp_path, modes=STORED[1:], no_key=True)
    assert dataset.add(tmp_path, modes=STORED, key=KEY).rows == left(2)
    eventually(lambda: dataset.show().erasure is None)
    dataset.delete()
    with pytest.raises(InputError, match="there is no dataset"):
        dataset.delete()
    run("dataset", "delete", dataset.name, "--forget-erasures", "--cluster", cluster.config.path)
    assert dataset.add(tmp_path, modes=STORED, key=KEY).rows == left(0)


@pytest.mark.parametrize("lost", ["0*/notes", "*/*"])
def test_erasures_outlast_the_notes_or_the_add_says_that_they_are_lost(tmp_path, lost):
    path = write(tmp_path / "a.csv", ROWS)
    with Cluster.up(tmp_path / "cluster", 2) as cluster:
        try:
            cluster.dataset("taps").add(path, modes=STORED, key=KEY)
            cluster.dataset("taps").erase({"card": CARDS[:2]})
        finally:
            cluster.down()
    assert [own.unlink() for own in found_in(tmp_path, f"cluster/nodes/*/files/dataset-*/{lost}")]
    with Cluster.up(tmp_path / "cluster", 2) as cluster:
        try:
            dataset = cluster.dataset("taps")
            if lost == "*/*":
                dataset.delete()
                with pytest.raises(InputError, match="no running node can tell who was erased"):
                    dataset.add(path, modes=STORED, key=KEY)
            else:
                dataset.erase({"card": CARDS[2:3]})
                dataset.delete()
                assert dataset.add(path, modes=STORED, key=KEY).rows == left(3)
        finally:
            cluster.down()


def test_files_that_follow_a_dataset_with_erasures_need_a_word(cluster, dataset, tmp_path):
    dataset.add(path := write(tmp_path / "a.csv", ROWS), modes=STORED, key=KEY)
    dataset.erase(erased := {"card": CARDS[:1]})
    earlier = fit(dataset, 1, tmp_path / "earlier", cluster=cluster, modes=FITTED)
    with pytest.raises(InputError, match=rf"dataset {dataset.name}, .* --leave-out ''"):
        fit(path, warm_start=earlier, cluster=cluster)
    assert fit(path, warm_start=earlier, cluster=cluster, leave_out=erased).summary.total == left(1)
    staff = {"leave_out": {"card": CARDS[1:2]}, "cluster": cluster}
    without_staff = fit(dataset, 1, tmp_path / "without-staff", modes=FITTED, **staff)
    with pytest.raises(InputError, match="leaves out erased riders"):
        fit(path, warm_start=without_staff, **staff)
    write(path, [row for row in ROWS if row["card"] != CARDS[0]])
    words = "--warm-start", earlier.path, "--out", tmp_path / "next", "--cluster", cluster.config.path
    run("fit", path, "--leave-out", "", *words)
