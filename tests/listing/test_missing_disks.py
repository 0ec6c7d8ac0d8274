"""Disks below a local folder that go at awkward moments, or lie in awkward places."""

import asyncio

import pytest

from elastic_cp.errors import InputError
from elastic_cp.protocol.listing import mount_watch
from elastic_cp.tensor.input import mounts
from tests.listing.estate import DATA, MACHINES, link, write
from tests.listing.test_mounts_and_links import with_a_second_disk

THROUGH_THE_LINK = ["", "taps", "taps/*.csv", "taps/**/*.csv", "taps/monday.csv"]


def test_a_disk_that_goes_during_a_listing_is_missed(estate):
    points = [with_a_second_disk(estate)]
    estate.find()
    estate.on_step = lambda step: step.endswith("m1.csv") and points and estate.unmount(points.pop())
    assert estate.waits() == ["m1"] and not points


def test_every_missing_disk_is_named(estate):
    second = with_a_second_disk(estate)
    write((third := estate["m1"] / "third") / "most.csv")
    estate.mount(third, "m1")
    estate.find()
    estate.unmount(second)
    estate.unmount(third)
    assert estate.waits() == ["m1"]
    assert "second" in estate.found.why() and "third" in estate.found.why()


def test_a_disk_that_was_noted_at_the_start_is_missed_by_the_first_listing(estate):
    estate.unmount(point := with_a_second_disk(estate))
    asyncio.run(mount_watch.note_mounts(estate.registry, "m1", [str(point)]))
    assert estate.waits() == ["m1"]


def test_a_disk_that_came_after_the_start_is_missed_though_only_other_input_was_listed(estate):
    point = with_a_second_disk(estate)
    estate.find(DATA / "first")
    estate.unmount(point)
    assert estate.waits() == ["m1"]


def test_a_disk_that_came_and_went_between_two_jobs_is_missed(estate, monkeypatch):
    estate.unmount(point := with_a_second_disk(estate))
    steps = [lambda: estate.mount(point, "m1"), lambda: estate.unmount(point)]

    async def take_a_step(_):
        steps.pop(0)()

    with monkeypatch.context() as patch, pytest.raises(IndexError):
        patch.chdir(estate.folder / "m1")
        patch.setattr(mount_watch.asyncio, "sleep", take_a_step)
        asyncio.run(mount_watch.watch_mounts(estate.host("m1")))
    assert estate.waits() == ["m1"]


def test_a_file_in_the_bare_point_of_a_disk_that_no_job_has_read_is_not_that_disk(estate):
    point = with_a_second_disk(estate)
    estate.find(DATA / "first")
    mend = estate.unmount(point)
    write(point / "stray.csv")
    assert estate.waits() == ["m1"]
    mend()
    assert "stray" not in estate.names()


def test_a_mount_that_was_given_up_is_forgotten(estate):
    point = with_a_second_disk(estate)
    estate.find()
    estate.unmount(point)
    point.rmdir()
    assert estate.names() == list(MACHINES)
    point.mkdir()
    assert estate.names() == list(MACHINES)


def test_a_mount_point_on_a_lost_disk_is_not_forgotten(estate):
    point = with_a_second_disk(estate)
    write(point / "week" / "monday.csv")
    estate.mount(point / "week", "m1")
    estate.find()
    estate.unmount(point / "week")
    mend = estate.unmount(point)
    estate.find(DATA / "first")
    mend()
    assert estate.waits() == ["m1"]


def with_a_link_into_the_disk(estate):
    point = with_a_second_disk(estate)
    write(point / "week" / "monday.csv")
    link(estate["m1"] / "taps", DATA / "second" / "week")
    estate.find()
    return point


@pytest.mark.parametrize("pattern", THROUGH_THE_LINK)
def test_a_link_into_a_missing_disk_is_a_fault_and_no_bad_input(estate, pattern):
    mend = estate.unmount(with_a_link_into_the_disk(estate))
    assert estate.waits(DATA / pattern) == ["m1"]
    mend()
    assert "monday" in estate.names(DATA / pattern)


@pytest.mark.parametrize("pattern", THROUGH_THE_LINK[1:])
def test_a_link_to_nowhere_is_bad_input_beside_a_missing_disk(estate, pattern):
    estate.unmount(with_a_link_into_the_disk(estate))
    link(estate["m1"] / "taps", DATA / "nowhere")
    with pytest.raises(InputError):
        estate.names(DATA / pattern)


def test_a_link_whose_disk_comes_during_a_listing_is_no_bad_input(estate):
    point = with_a_second_disk(estate)
    write(point / "week" / "monday.csv")
    link(estate["m1"] / "first" / "taps", DATA / "second" / "week")
    estate.find()
    mends = [estate.unmount(point)]
    estate.on_step = lambda step: step.endswith("first/taps") and mends and mends.pop()()
    assert estate.names(DATA / "first") == [*MACHINES, "monday"]


def test_a_disk_below_a_missing_one_is_read_and_does_not_hide_it(estate):
    point = with_a_second_disk(estate)
    write(point / "week" / "monday.csv")
    estate.mount(point / "week", "m1")
    estate.find()
    below = (point / "week").rename(estate.folder / "below")
    estate.unmount(point)
    below.rename(point / "week")
    assert estate.waits(DATA / "second") == ["m1"]
    for pattern in ("week", "week/*.csv"):
        assert estate.names(DATA / "second" / pattern) == ["monday"]


def test_a_mount_point_may_have_a_space_in_its_name(tmp_path, monkeypatch):
    (table := tmp_path / "mounts").write_text("2 1 8:2 / /data/a\\040disk rw - xfs /dev/sdb rw\n")
    monkeypatch.setattr(mounts, "_TABLE", table)
    assert list(mounts.table()) == ["/data/a disk"]
