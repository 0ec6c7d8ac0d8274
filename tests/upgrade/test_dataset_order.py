"""A release's dataset with a key keeps the order of its files, and guards the corrections that follow."""

import contextlib
import os

import pytest

from elastic_cp import Cluster, InputError, inspect
from tests.cli.dataset_support import KEY, STORED, day, taps, voided, write
from tests.cli.test_dataset_order import REVERTS

pytestmark = pytest.mark.parametrize("release", ["e85b66e", "fe49e0b7", "94699a4e"], indirect=True)
GONE = taps(7)[-1]["card"]


def kept(rows):
    return sum(row["card"] != GONE for row in rows)


def test_its_files_keep_their_places_through_moves_rewrites_and_an_unload(release, tmp_path):
    home, feed = tmp_path / "cluster", tmp_path / "feed"

    def change(*words):
        release.run("dataset", words[0], "taps", *words[1:], "--cluster", home)

    write(feed / "in/1.csv", taps(0))
    write(feed / "in/3.csv", taps(7))
    write(feed / "in/5.csv", voided(taps(7)[:50]) + taps(8))
    (tmp_path / "cards.txt").write_text(GONE)
    release.run("cluster", "up", home, "--nodes", 2)
    try:
        change("add", feed, "--modes", ",".join(STORED), "--key", ",".join(KEY))
        os.renames(feed / "in/1.csv", feed / "archive/1.csv")
        write(feed / "in/6.csv", taps(9))
        change("add", feed)
        change("drop", "--before", day(7))
        change("erase", "--labels", f"card={tmp_path}/cards.txt")
    finally:
        release.run("cluster", "down", home)

    with Cluster.up(home, 2) as cluster, contextlib.ExitStack() as stack:
        stack.callback(cluster.down)
        dataset, all_rows = cluster.dataset("taps"), kept(taps(7) + taps(8) + taps(9))

        def voids_after_an_add(**options):
            assert dataset.add(feed, **options).rows == all_rows
            return all_rows - inspect(dataset, cluster=cluster, where="fare=adult,child,pass").rows

        assert (dataset.show().order, dataset.show().reverts) == ("name", None)
        os.renames(feed / "in/3.csv", feed / "processed/3.csv")
        assert voids_after_an_add() == kept(taps(7)[:50])
        write(feed / "in/4.csv", taps(7)[:20] + voided(taps(7)[50:80]))  # Between the two.
        assert voids_after_an_add(settled_before=day(7)) == kept(taps(7)[:80])
        dataset.unload(day(7))
        assert voids_after_an_add() == kept(taps(7)[:80])
        write(feed / "processed/three.parquet", taps(7))
        with pytest.raises(InputError, match=REVERTS):
            dataset.add(feed)
        assert voids_after_an_add(reverts=False) == kept(taps(7)[:80])
        write(feed / "0.csv", voided(taps(9)))
        assert voids_after_an_add(order="added") == kept(taps(7)[:80] + taps(9))
