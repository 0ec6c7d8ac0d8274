"""A keyed dataset of e85b66e that once saw a file move to a folder that sorts last."""

import shutil

import pytest

from elastic_cp import Cluster
from tests.cli.dataset_support import KEY, STORED, day, taps, write

pytestmark = pytest.mark.parametrize("release", ["e85b66e"], indirect=True)


def test_the_next_add_does_not_ask_for_that_file(release, tmp_path):
    home, folder = tmp_path / "cluster", tmp_path / "in"
    add = "dataset", "add", "taps", folder, "--modes", ",".join(STORED), "--key", ",".join(KEY)
    first, _ = (write(folder / f"{day(number)}.csv", taps(number)) for number in range(2))
    release.run("cluster", "up", home, "--nodes", 2)
    try:
        release.run(*add, "--cluster", home)
        (folder / "archive").mkdir()
        first.rename(folder / "archive" / first.name)
        write(folder / f"{day(2)}.csv", taps(2))
        release.run(*add, "--cluster", home)
    finally:
        release.run("cluster", "down", home)
    shutil.rmtree(folder / "archive")
    write(folder / f"{day(3)}.csv", taps(3))
    with Cluster.up(home, 2) as cluster:
        try:
            assert cluster.dataset("taps").add(folder).rows == 800
        finally:
            cluster.down()
