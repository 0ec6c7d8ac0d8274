"""A drop that is taken back, a week that comes back from a new export, and rows without a time."""

import random
import shutil
from datetime import timedelta

import pytest

from elastic_cp import Cluster, InputError, fit, inspect
from tests.cli.dataset_support import FITTED, KEY, STORED, changed, day, taps, voided, write
from tests.cli.running import run
from tests.cli.test_dataset_order import dataset  # noqa: F401
from tests.cluster.waiting import found_in

# ruff: noqa: F811

WORDS = {"plain": {"no_key": True}, "keyed": {"key": KEY}, "stale": {"key": KEY, "reverts": False}}


def timeless(rows):
    return changed(rows, time=lambda _: None)


def contents(dataset, cluster):
    rows = (
        inspect(dataset, cluster=cluster, modes=["card", "station"], where=own).rows
        for own in (None, "fare=adult")
    )
    return dataset.show().rows_by_day, *rows


@pytest.mark.parametrize("feed", WORDS)
def test_a_drop_that_is_taken_back_leaves_what_no_drop_would_have(cluster, tmp_path, feed):
    rng, (slipped, sound) = (
        random.Random(1),
        (cluster.dataset(f"{own}-{feed}") for own in ("slipped", "sound")),
    )
    gone, paths = taps(0)[0]["card"], []
    for night in range(12):
        rows = (
            taps(night, 60)
            + taps(max(0, night - 4), 3, f"late {night}")
            + timeless(taps(night, 2, "no time"))
        )
        if feed != "plain" and night > 3:
            corrected = taps(night - 4, 60)[:8]
            rows += changed(voided(corrected), time=lambda own: own + timedelta(rng.randrange(4)))
        if feed == "stale" and night > 4:
            rows += taps(night - 5, 60)[:4]
        paths.append(write(tmp_path / f"{day(night)}.parquet", rows))
        for own in (slipped, sound):
            own.add(
                paths[-1],
                modes=STORED,
                drop_incomplete=True,
                **WORDS[feed],
                settled_before=day(8) if feed == "stale" else None,
            )
        if night == 9:
            slipped.drop(day(8), yes=True)
    for own in (slipped, sound):
        own.erase({"card": [gone]})
    sound.drop(day(2))
    assert slipped.add(tmp_path, drop_before=day(2)).files_added == 0
    if feed == "stale":
        with pytest.raises(InputError, match="only it can tell their old copies"):
            slipped.add(paths[5:], refill=day(2))
    slipped.add(paths[5 * (feed != "stale") :], refill=day(2))
    assert slipped.show().dropped_before == day(2)
    slipped.add(tmp_path)
    assert contents(slipped, cluster) == contents(sound, cluster)
    assert slipped.add(tmp_path, refill=day(2)).version == slipped.add(tmp_path).version
    assert contents(slipped, cluster) == contents(sound, cluster)


def test_a_file_that_has_lost_an_erased_rider_refills_too(cluster, dataset, tmp_path):
    write(tmp_path / "a.csv", rows := taps(0) + taps(1))
    dataset.add(tmp_path, modes=STORED, key=KEY, drop_before=day(1))
    dataset.erase({"card": [gone := rows[0]["card"]]})
    write(tmp_path / "a.csv", rows := [row for row in rows if row["card"] != gone])
    run("dataset", "add", dataset.name, tmp_path, "--refill", day(0), "--cluster", cluster.config.path)
    assert dataset.show().rows == len(rows)


@pytest.mark.parametrize("event", ["late row", "erasure", "erasure at the source", "another feed"])
def test_a_new_export_brings_a_week_back(cluster, dataset, tmp_path, event):
    rows = taps(0) + taps(1)
    dataset.add(write(tmp_path / "old/a.csv", rows + taps(7)), modes=STORED, key=KEY)
    dataset.unload(day(0))
    shutil.rmtree(tmp_path / "old")
    if event.startswith("erasure"):
        dataset.erase({"card": [gone := rows[0]["card"]]})
        rows = [row for row in rows if row["card"] != gone or event == "erasure"]
    else:
        count = 1 if event == "late row" else 300
        dataset.add(write(tmp_path / "old/b.csv", taps(0, count, "late") + taps(1, count, "late")))
        dataset.add(write(tmp_path / "old/c.csv", taps(8)))
    assert dataset.show().unloaded_weeks == (day(0),)
    dataset.add(export := write(tmp_path / "old/export.csv", rows))
    if event == "erasure at the source":  # Only the operator can tell that it is whole.
        with pytest.raises(InputError, match=f"--refill {day(0)}"):
            inspect(dataset, cluster=cluster)
        dataset.add(export, refill=day(0))
    assert dataset.show().unloaded_weeks == ()


@pytest.mark.parametrize("cover", ["an earlier erasure", "new rows"])
def test_a_short_export_ends_no_unload(dataset, tmp_path, cover):
    main, late = taps(0), changed(taps(0, 2, "late"), card=lambda _: "late")
    write(tmp_path / "2-late.csv", late)
    dataset.add([write(tmp_path / "1.csv", main + taps(7)), tmp_path / "2-late.csv"], modes=STORED, key=KEY)
    more = taps(0, 10, "new") * (cover == "new rows")
    if not more:
        dataset.erase({"card": sorted({row["card"] for row in main})[:10]})
    whole = dataset.show().rows + len(more)
    dataset.unload(day(0))
    dataset.add(write(tmp_path / "3-export.csv", main + more))
    assert dataset.show().unloaded_weeks == (day(0),)
    assert dataset.add(tmp_path).rows == whole


def test_erased_rows_of_another_day_make_up_for_no_missing_ones(dataset, tmp_path):
    main = taps(0) + changed(taps(1, 2, "gone"), card=lambda _: "gone") + taps(1)
    write(tmp_path / "1.csv", main + taps(7))
    write(tmp_path / "2-late.csv", taps(0, 2, "late"))
    dataset.add(tmp_path, modes=STORED, key=KEY)
    whole = dataset.erase({"card": ["gone"]}).rows
    dataset.unload(day(0))
    dataset.add(write(tmp_path / "3-export.csv", main))
    assert dataset.add(tmp_path).rows == whole


def test_a_refill_that_is_repeated_ends_no_unload(dataset, tmp_path):
    paths = [write(tmp_path / f"{number}.csv", taps(number)) for number in (0, 1, 2, 7, 8)]
    dataset.add(tmp_path, modes=STORED, no_key=True)
    dataset.drop(day(1))
    dataset.unload(day(2))
    assert dataset.add(paths[0], refill=day(0)).version == dataset.add(paths[0], refill=day(0)).version
    assert dataset.add(tmp_path).rows == 1000


def test_rows_without_a_time_come_back_under_their_own_day(cluster, dataset, tmp_path):
    for number in range(3):
        keyless = changed(timeless(taps(number, 3, "no key")), **{KEY[-1]: lambda _: None})
        write(tmp_path / f"{number}.parquet", taps(number) + timeless(taps(number, 10, "no time")) + keyless)
        dataset.add(tmp_path, modes=STORED, key=KEY, drop_incomplete=True)
    dataset.drop(day(1))
    dataset.add(tmp_path, refill=day(0))
    for left in (3, 2):
        dataset.drop(day(3 - left))
        found = fit(dataset, 1, cluster=cluster, modes=["card", "station"]).summary
        assert (found.total, found.incomplete_rows) == (210 * left, 3 * left)


@pytest.mark.parametrize(("days", "strays"), [(27_000, 100), (300, 3)])
def test_misdated_taps_keep_no_row_without_a_time_from_its_drop(cluster, dataset, tmp_path, days, strays):
    misdated = changed(taps(0, strays, "stray"), time=lambda own: own + timedelta(days))
    first = write(tmp_path / "a.parquet", taps(0) + taps(1) + timeless(taps(0, 40, "no time")) + misdated)
    dataset.add(first, modes=STORED, no_key=True, drop_incomplete=True)
    dataset.add(write(tmp_path / "b.parquet", taps(2)))
    dataset.drop(day(1))
    assert contents(dataset, cluster)[1] == 440 + strays
    dataset.drop(day(2))
    assert contents(dataset, cluster)[1] == 200 + strays


def test_lost_rows_without_a_time_stall_no_fit_of_dates(tmp_path):
    with Cluster.up(tmp_path / "cluster", 2) as cluster:
        try:
            for number in (0, 7, 14):
                path = write(
                    tmp_path / f"{number}.parquet", taps(number) + timeless(taps(0, int(number == 7), "no"))
                )
                cluster.dataset("taps").add(path, modes=STORED, no_key=True, drop_incomplete=True)
        finally:
            cluster.down()
    assert [own.unlink() for own in found_in(tmp_path, "cluster/nodes/*/files/dataset-*/0*/0-*")]
    with Cluster.up(tmp_path / "cluster", 2) as cluster:
        try:
            for number in (0, 14):
                period = {"since": day(number), "until": day(number), "stall_timeout": 20}
                assert fit("dataset:taps", 1, cluster=cluster, modes=FITTED, **period).summary.total == 200
        finally:
            cluster.down()


def test_a_week_of_which_only_sunday_is_kept_can_be_declared_whole(cluster, dataset, tmp_path):
    dataset.add(first := write(tmp_path / "a.csv", taps(5) + taps(6) + taps(7)), modes=STORED, no_key=True)
    dataset.drop(day(6))
    dataset.unload(day(6))
    first.unlink()
    dataset.add(write(tmp_path / "export.csv", taps(6)[1:]))
    dataset.add(tmp_path, refill=day(6))
    with pytest.raises(InputError, match=f"--refill {day(6)} --yes"):
        inspect(dataset, cluster=cluster)
    dataset.add(tmp_path, refill=day(6), yes=True)
    assert inspect(dataset, cluster=cluster).rows == 399


@pytest.mark.parametrize("feed", WORDS)
@pytest.mark.parametrize("is_gone", [False, True])
def test_a_week_whose_refill_lacks_a_stored_file_is_not_fitted(cluster, dataset, tmp_path, feed, is_gone):
    write(tmp_path / "bus.csv", taps(0, part="bus"))
    rail = [write(tmp_path / f"rail-{number}.csv", taps(number)) for number in (0, 7)]
    dataset.add(tmp_path, modes=STORED, **WORDS[feed])
    dataset.drop(day(7))
    dataset.add(rail, refill=day(0))
    assert dataset.show().unloaded_weeks == (day(0),)
    assert inspect(dataset, cluster=cluster, since=day(7)).rows == 200
    dataset.add(rail, refill=day(1))
    with pytest.raises(InputError, match=f"lacks rows.*--refill {day(6)} --yes"):
        inspect(dataset, cluster=cluster)
    dataset.add(rail, refill=day(6), yes=True) if is_gone else dataset.add(tmp_path)
    assert inspect(dataset, cluster=cluster).rows == 600 - 200 * is_gone


def test_a_period_with_dropped_days_is_told_how_to_take_the_drop_back(cluster, dataset, tmp_path):
    dataset.add(write(tmp_path / "a.csv", taps(0) + taps(1)), modes=STORED, no_key=True, drop_before=day(1))
    with pytest.raises(InputError, match=f"dropped before {day(1)}.*--refill {day(0)}"):
        fit(dataset, 1, cluster=cluster, since=day(0), until=day(1))


@pytest.mark.parametrize("way", ["as they came", "nightly", "at once"])
@pytest.mark.parametrize("first", [3, 7])
def test_a_refill_waits_for_just_the_files_that_have_lost_rows(dataset, tmp_path, way, first):
    paths = [write(tmp_path / f"{number}.csv", taps(number)) for number in (0, 2, first)]
    for own in paths if way == "nightly" else [paths]:
        dataset.add(
            own,
            modes=STORED,
            no_key=True,
            drop_before=day(first) if way == "as they came" else None,
            yes=True,
        )
    dataset.drop(day(first), yes=True)
    dataset.add(paths[0], refill=day(0))
    assert dataset.show().unloaded_weeks == (day(0),)
    assert (dataset.add(paths[1]).rows, dataset.show().unloaded_weeks) == (600, ())
