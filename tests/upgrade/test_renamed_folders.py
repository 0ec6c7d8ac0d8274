"""94699a4e put a digest in the name of any folder that had an erased label, and sorted its files by that."""

import gzip
import shutil

import pytest

from elastic_cp import Cluster, inspect
from tests.cli.dataset_support import KEY, STORED, voided, write
from tests.cli.test_known_files import numbered

pytestmark = pytest.mark.parametrize("release", ["94699a4e"], indirect=True)


def test_their_files_are_known_and_back_in_their_places(release, tmp_path):
    home, folder, stored = tmp_path / "cluster", tmp_path / "in", ("--modes", ",".join(STORED))
    (cards := tmp_path / "cards.txt").write_text("12\n")
    for number in (10, 12):
        write(folder / f"batch={number:04}/a.csv", numbered(number))
    text = write(tmp_path / "plain.csv", numbered(0)).read_bytes()
    (packed := tmp_path / "packed").mkdir()
    (packed / "a.csv.gz").write_bytes(gzip.compress(text))
    release.run("cluster", "up", home, "--nodes", 2)
    try:
        for name in ("listed", "gone"):
            release.run("dataset", "add", name, folder, *stored, "--key", ",".join(KEY), "--cluster", home)
            release.run("dataset", "erase", name, "--labels", f"card={cards}", "--cluster", home)
        words = "--no-key", "--equal-rows-are-usual", "--cluster", home
        release.run("dataset", "add", "packed", packed, *stored, *words)
    finally:
        release.run("cluster", "down", home)
    write(folder / "batch=0011/a.csv", voided(numbered(12)[:3]))
    last = write(folder / "batch=0013/a.csv", voided(numbered(12)[3:10]))
    with Cluster.up(home, 2) as cluster:
        try:
            for name, given, files in (("listed", folder, 2), ("gone", last, 1)):
                assert (dataset := cluster.dataset(name)).add(given).files_added == files
                assert inspect(dataset, cluster=cluster, where="fare=void").rows == 7
            assert cluster.dataset("packed").add(packed).files_added == 0
            shutil.rmtree(packed)
            assert cluster.dataset("packed").add(tmp_path / "plain.csv").rows == 200
        finally:
            cluster.down()
