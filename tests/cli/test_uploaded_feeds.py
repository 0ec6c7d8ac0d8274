"""A feed with a key, in a folder that the nodes cannot see."""

import pytest

from tests.cli.dataset_support import day, taps, write
from tests.cli.own_disks import Site
from tests.cli.test_dataset_order import CORRECTIONS, add, dataset  # noqa: F401

# ruff: noqa: F811


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with Site(tmp_path_factory.mktemp("site"), 2).running() as site:
        yield site.cluster


@pytest.mark.parametrize("name", ["in/{}.csv", "in[a]/day-{}/taps.csv"])
def test_a_late_file_needs_no_word(add, tmp_path, name):
    add(later := write(tmp_path / name.format(day(2)), CORRECTIONS + taps(2)))
    assert add(write(tmp_path / name.format(day(0)), taps(0))) == 50
    later.rename(tmp_path / "0.csv")
    assert add(write(tmp_path / name.format(day(1)), taps(0)[:10])) == 50


def test_a_file_that_is_sent_again_counts_if_its_first_copy_is_uploaded_beside_it(add, tmp_path):
    voids = []
    for at, rows in enumerate([taps(0), CORRECTIONS, taps(0), CORRECTIONS]):
        write(tmp_path / f"in/{day(at)}/taps.csv", rows)
        voids.append(add(tmp_path, reverts=True))
    assert voids == [0, 50, 0, 50]
