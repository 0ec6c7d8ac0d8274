"""A dataset of fe49e0b7 that a mistyped drop has shut."""

import pytest

from elastic_cp import Cluster, InputError, inspect
from tests.cli.dataset_support import KEY, STORED, changed, day, taps, voided, write


@pytest.mark.parametrize("release", ["fe49e0b7"], indirect=True)
def test_the_right_date_brings_back_every_file_and_no_erased_rider(release, tmp_path):
    home, folder, erased = tmp_path / "cluster", tmp_path / "in", taps(0)[0]["card"]
    (cards := tmp_path / "cards.txt").write_text(erased)
    words = {"keyed": ("--key", ",".join(KEY)), "plain": ()}
    for number in range(3):
        write(folder / f"{day(number)}.csv", taps(number))
    release.run("cluster", "up", home, "--nodes", 2)
    try:
        for name, own in words.items():
            release.run("dataset", "add", name, folder, "--modes", ",".join(STORED), *own, "--cluster", home)
            release.run("dataset", "erase", name, "--labels", f"card={cards}", "--cluster", home)
            release.run("dataset", "drop", name, "--before", "2052-03-25", "--cluster", home)
        write(folder / f"{day(3)}.csv", taps(3) + voided(taps(2)[:9]))
        for name in words:
            assert release.run_json("dataset", "add", name, folder, "--cluster", home)["rows"] == 0
    finally:
        release.run("cluster", "down", home)
    write(folder / f"{day(4)}.csv", taps(4))
    kept = sum(row["card"] != erased for number in range(1, 5) for row in taps(number))
    corrections = sum(row["card"] != erased for row in taps(2)[:9])
    with Cluster.up(home, 2) as cluster:
        try:
            keyed, plain = map(cluster.dataset, words)
            with pytest.raises(InputError, match=r"dropped before 2052-03-25.* with --refill DATE"):
                keyed.add(folder)
            assert keyed.add(folder, refill=day(1)).version == keyed.add(folder, refill=day(1)).version
            assert keyed.add(folder).rows == kept
            assert plain.add(folder, refill=day(1)).rows == kept + corrections
            for dataset in (keyed, plain):
                assert dataset.add(folder, drop_before=day(0)).files_added == 0
                assert dataset.show().dropped_before == day(1)
        finally:
            cluster.down()


@pytest.mark.parametrize("release", ["94699a4e"], indirect=True)
@pytest.mark.parametrize(("key", "drops"), [(["--no-key"], [7]), (["--key", ",".join(KEY)], [0, 7])])
def test_rows_without_a_time_come_back_once(release, tmp_path, key, drops):
    home, folder = tmp_path / "cluster", tmp_path / "taps"
    release.run("cluster", "up", home, "--nodes", 2)
    try:
        for number in (0, 7):
            timeless = changed(taps(number, 10, "no time"), time=lambda _: None)
            write(folder / f"{number}.parquet", taps(number) + timeless)
            words = "--modes", ",".join(STORED), *key, "--drop-incomplete", "--cluster", home
            release.run("dataset", "add", "taps", folder, *words)
    finally:
        release.run("cluster", "down", home)
    with Cluster.up(home, 2) as cluster:
        try:
            for first in drops:
                (dataset := cluster.dataset("taps")).drop(day(first))
                dataset.add(folder, refill=day(min(first - 1, 0)))
                assert inspect(dataset, cluster=cluster, modes=["card", "station"]).rows == 420
        finally:
            cluster.down()


@pytest.mark.parametrize("release", ["94699a4e"], indirect=True)
def test_rows_without_a_time_come_back_though_their_neighbours_did_first(release, tmp_path):
    home, folder = tmp_path / "cluster", tmp_path / "taps"
    release.run("cluster", "up", home, "--nodes", 2)
    try:
        for number in (0, 1, 2, 7):
            timeless = changed(taps(number, 10, "no time"), time=lambda _: None)
            write(folder / f"{number}.parquet", taps(number) + timeless)
            words = "--modes", ",".join(STORED), "--no-key", "--drop-incomplete", "--cluster", home
            release.run("dataset", "add", "taps", folder, *words)
    finally:
        release.run("cluster", "down", home)
    with Cluster.up(home, 2) as cluster:
        try:
            (dataset := cluster.dataset("taps")).drop(day(7))
            dataset.add([folder / "0.parquet", folder / "2.parquet"], refill=day(0))
            dataset.add(folder)
            assert inspect(dataset, cluster=cluster, modes=["card", "station"]).rows == 840
            dataset.drop(day(7))
            assert inspect(dataset, cluster=cluster, modes=["card", "station"]).rows == 210
        finally:
            cluster.down()


@pytest.mark.parametrize("release", ["94699a4e"], indirect=True)
def test_rows_without_a_time_that_came_back_go_with_their_own_week(release, tmp_path):
    home, folder = tmp_path / "cluster", tmp_path / "taps"
    release.run("cluster", "up", home, "--nodes", 2)
    try:
        for number in (0, 7, 14):
            timeless = changed(taps(number, 10, "no time"), time=lambda _: None)
            write(folder / f"{number}.parquet", taps(number) + timeless)
            words = "--modes", ",".join(STORED), "--no-key", "--drop-incomplete", "--cluster", home
            release.run("dataset", "add", "taps", folder, *words)
    finally:
        release.run("cluster", "down", home)
    with Cluster.up(home, 2) as cluster:
        try:
            (dataset := cluster.dataset("taps")).drop(day(14))
            dataset.add(folder, refill=day(0))
            for first, left in [(0, 630), (7, 420), (14, 210)]:
                dataset.drop(day(first))
                assert inspect(dataset, cluster=cluster, modes=["card", "station"]).rows == left
        finally:
            cluster.down()


@pytest.mark.parametrize("release", ["94699a4e"], indirect=True)
def test_a_week_that_the_release_dropped_in_part_waits_for_its_files(release, tmp_path):
    home, paths = tmp_path / "cluster", [write(tmp_path / f"in/{own}.csv", taps(own)) for own in range(3)]
    release.run("cluster", "up", home, "--nodes", 1)
    try:
        words = "--modes", ",".join(STORED), "--no-key", "--cluster", home
        release.run("dataset", "add", "taps", *paths, *words)
        release.run("dataset", "drop", "taps", "--before", day(2), "--cluster", home)
    finally:
        release.run("cluster", "down", home)
    with Cluster.up(home) as cluster:
        try:
            (dataset := cluster.dataset("taps")).add(paths[0], refill=day(0))
            assert dataset.show().unloaded_weeks == (day(0),)
            assert (dataset.add(paths).rows, dataset.show().unloaded_weeks) == (600, ())
        finally:
            cluster.down()
