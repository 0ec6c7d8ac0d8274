"""What is mounted or linked below a data folder is missed when it is gone."""

import random

import pytest

from elastic_cp.errors import InputError
from tests.listing.estate import DATA, MACHINES, OWN, link, local, shared, write


def with_a_second_disk(estate):
    estate.declare(local())
    estate.spread("first")
    write(estate["m1"] / "second" / "more.csv")
    estate.mount(estate["m1"] / "second", "m1")
    return estate["m1"] / "second"


@pytest.mark.parametrize("leaves_files", [False, True])
@pytest.mark.parametrize("pattern", ["", "*", "s*/*.csv", "**/m*.csv", "second", "second/more.csv"])
def test_a_disk_below_a_local_folder_is_waited_for_where_the_input_leads_into_it(
    estate, pattern, leaves_files
):
    point = with_a_second_disk(estate)
    whole = estate.names(DATA / pattern)
    mend = estate.unmount(point)
    if leaves_files:
        write(point / "more.csv")
    assert estate.waits(DATA / pattern) == ["m1"]
    assert estate.names(DATA / "f*") == list(MACHINES)
    mend()
    assert estate.names(DATA / pattern) == whole


def test_a_disk_is_given_up_with_its_mount_point(estate):
    point = with_a_second_disk(estate)
    estate.find()
    estate.unmount(point)
    assert estate.waits() and "remove the folder" in estate.found.why()
    point.rmdir()
    assert estate.names() == list(MACHINES)


def test_a_disk_that_was_never_seen_is_waited_for_if_it_is_declared(estate):
    estate.unmount(point := with_a_second_disk(estate))
    point.rmdir()
    estate.declare(local(), local(DATA / "second", ["m1"]))
    assert estate.waits() == estate.waits(DATA / "*" / "*.csv") == ["m1"]
    assert estate.names(DATA / "f*") == list(MACHINES)


def test_a_disk_that_comes_after_the_search_is_searched_too(estate):
    point = with_a_second_disk(estate)
    estate.find()
    mends = [estate.unmount(point)]
    estate.on_step = lambda step: step.endswith("m1.csv") and mends and mends.pop()()
    assert estate.names() == [*MACHINES, "more"]


@pytest.mark.parametrize("kind", [shared, local])
def test_a_new_empty_disk_holds_nothing_up(estate, kind):
    estate.declare(kind())
    estate.share("a.csv")
    (estate.server / "new").mkdir()
    estate.mount(estate.server / "new", *MACHINES)
    assert estate.names() == ["a"]


@pytest.mark.parametrize("is_read_only", [False, True])
def test_a_share_below_a_share_is_waited_for_if_no_machine_has_it(estate, request, is_read_only):
    if is_read_only:
        request.getfixturevalue("read_only")
    estate.declare(shared())
    estate.share("a.csv", "archive/b.csv")
    estate.mount(estate.server / "archive", *MACHINES)
    assert estate.names(down=["m3"]) == ["a", "b"]
    estate.unmount(estate.server / "archive")
    assert estate.waits() and "archive is not mounted" in estate.found.why()
    assert estate.names(DATA / "*.csv") == ["a"]


@pytest.mark.parametrize("pattern", ["", "own", "own/week"])
def test_a_link_on_a_share_that_leads_to_a_local_folder_waits_for_its_machines(estate, pattern):
    estate.declare(shared(estate.server), local())
    estate.spread("week")
    link(estate.server / "own", DATA)
    assert estate.waits(estate.server / pattern, down=["m3"]) == ["m3"]
    assert estate.names(estate.server / pattern) == list(MACHINES)


def with_links_to_the_server(estate, kind, targets):
    estate.declare(kind(), shared(OWN / "mnt"))
    for machine, target in zip(MACHINES, targets, strict=True):
        link(estate.folder / machine / "mnt", estate.server)
        link(estate[machine] / "taps", OWN / "mnt" / target)
        write(estate.server / target / f"of-{target}.csv")


@pytest.mark.parametrize("pattern", ["", "taps"])
@pytest.mark.parametrize("target", ["", "north"])
def test_a_failed_share_behind_a_link_stalls_nothing(estate, target, pattern):
    with_links_to_the_server(estate, shared, [target] * 4)
    estate.unmount(estate.folder / "m3" / "mnt")
    assert estate.names(DATA / pattern, down=["m3"]) == estate.names(DATA / pattern) == [f"of-{target}"]


@pytest.mark.parametrize("pattern", ["", "taps"])
def test_links_to_different_folders_of_a_server_are_refused_until_they_are_declared_local(estate, pattern):
    with_links_to_the_server(estate, shared, ["north"] * 3 + ["south"])
    with pytest.raises(InputError, match=f"--local-folder {DATA} --on m0,m1,m2,m3"):
        estate.names(DATA / pattern)
    estate.declare(local(), shared(OWN / "mnt"))
    assert estate.waits(DATA / pattern, down=["m3"]) == ["m3"]
    mend = estate.unmount(estate.folder / "m3" / "mnt")
    assert estate.waits(DATA / pattern) == ["m3"] and "mnt is not mounted on m3" in estate.found.why()
    mend()
    assert estate.names(DATA / pattern) == ["of-north", "of-south"]


def test_a_broken_link_within_a_sound_folder_is_refused(estate):
    estate.declare(local())
    estate.spread()
    link(estate["m1"] / "gone.csv", DATA / "nowhere.csv")
    with pytest.raises(InputError, match="broken link, on m1"):
        estate.names()


@pytest.mark.parametrize("seed", range(40))
def test_whatever_is_lost_the_input_is_whole_or_is_not_given(estate, seed):
    draw, points = random.Random(seed), []
    on = draw.sample(MACHINES, draw.randint(1, 4))
    estate.declare(local(on=on), shared(OWN / "mnt", is_assumed=draw.random() < 0.3))
    for name in ("a.csv", "below/b.csv"):
        write(estate.server / name)
    estate.mount(estate.server / "below", *MACHINES)
    for machine in MACHINES:
        link(estate.folder / machine / "mnt", estate.server)
    for machine in on:
        write(estate[machine] / f"{machine}.csv")
        if draw.random() < 0.5:
            write(estate[machine] / "disk" / f"disk-{machine}.csv")
            estate.mount(estate[machine] / "disk", machine)
            points.append(estate[machine] / "disk")
        if draw.random() < 0.5:
            write(estate.server / machine / f"depot-{machine}.csv")
            link(estate[machine] / "depot", OWN / "mnt" / draw.choice([machine, "below", ""]))
    points += [estate.server / "below", *(estate[name] for name in on)]
    points += [estate.folder / name / "mnt" for name in MACHINES]
    patterns = draw.choice([[DATA], [OWN / "mnt"], [DATA / "**" / "*.csv"], [DATA, OWN / "mnt" / "*"]])
    whole, mends = estate.names(*patterns), []
    for point in points:
        if draw.random() < 0.15:
            mends.append(estate.unmount(point))
            if draw.random() < 0.4:
                write(point / "stray.csv")
    found = estate.find(*patterns, down=draw.sample(MACHINES, draw.choice([0, 0, 1, 2])))
    if not (found.is_open or found.verdict.refusals):
        assert sorted(OWN.joinpath(source.name).stem for source in found.whole()) == whole
    for mend in reversed(mends):
        mend()
    assert estate.names(*patterns) == whole


@pytest.mark.parametrize("pattern", ["", "*.csv"])
def test_a_name_that_leads_to_a_local_folder_on_only_some_of_its_machines_is_refused(estate, pattern):
    estate.declare(local())
    estate.spread()
    for machine in MACHINES[:-1]:
        link(estate[machine].with_name("short"), DATA)
        with pytest.raises(InputError, match=f"m3.*path within {DATA}"):
            estate.names(OWN / "short" / pattern)
    assert estate.names(OWN / "short" / "m0.csv") == ["m0"]
    link(estate["m3"].with_name("short"), DATA)
    assert estate.names(OWN / "short" / pattern) == list(MACHINES)


def test_one_machines_real_path_of_a_local_folder_is_refused(estate):
    estate.declare(local())
    for machine in MACHINES:
        write(estate[machine].with_name(f"volume-{machine}") / f"{machine}.csv")
        link(estate[machine], f"volume-{machine}")
    assert estate.names() == list(MACHINES)
    with pytest.raises(InputError, match=f"m0, m2, m3.*path within {DATA}"):
        estate.names(OWN / "volume-m1")
