"""A shared folder waits for no absent machine, and is known by its stamp."""

import shutil
import time

import pytest

from elastic_cp.cluster import folder_declarations
from elastic_cp.errors import InputError
from elastic_cp.tensor.input import folder_stamps
from tests.listing.estate import DATA, MACHINES, link, shared, write

DIFFERENT = r"show different folders.*--local-folder \S+/data --on m0,m1,m2,m3"


def test_one_machine_with_the_stamp_is_enough(estate):
    estate.declare(shared())
    estate.share("a.csv", "b.csv")
    estate.unmount(estate["m1"])
    found = estate.find(down=["m2", "m3"])
    assert [source.machines for source in found.whole()] == [None, None]
    assert found.verdict.without(f"{DATA}/a.csv") == {"m1"}
    assert not any(estate["m1"].iterdir())


@pytest.mark.parametrize("pattern", ["", "*.csv", "a.csv"])
@pytest.mark.parametrize("stamped_by", ["a listing", "cluster init"])
def test_old_files_under_every_bare_mount_point_are_not_the_input(estate, stamped_by, pattern):
    write(estate.server / "a.csv")
    estate.declare(shared(estate.server))
    if stamped_by == "a listing":
        estate.find(estate.server)
    else:
        estate.declared = folder_declarations.stamped(estate.declared)
    mend = estate.unmount(estate.server)
    write(estate.server / "a.csv")
    assert estate.waits(estate.server / pattern) and "is not mounted on m0, m1" in estate.found.why()
    mend()
    assert estate.names(estate.server / pattern) == ["a"]


def test_a_stamp_that_was_deleted_is_put_back_as_the_wait_says(estate):
    estate.declare(shared())
    estate.share("a.csv")
    estate.find()
    (estate.server / folder_stamps.NAME).unlink()
    assert estate.waits()
    estate.obey("m2")
    assert estate.names() == ["a"]


@pytest.mark.parametrize("was_stamped", [False, True])
def test_a_link_to_another_folder_of_the_server_is_refused_and_remembered(estate, was_stamped):
    estate.declare(shared())
    estate.share("a.csv")
    if was_stamped:
        estate.find()
    write(estate.folder / "depot" / "b.csv")
    link(estate["m3"], estate.folder / "depot")
    with pytest.raises(InputError, match=DIFFERENT):
        estate.names()
    assert estate.waits(down=["m3"]) == ["m3"]
    link(estate["m3"], estate.server)
    assert estate.names(down=["m0"]) == estate.names(down=["m3"]) == ["a"]


@pytest.mark.parametrize("is_assumed", [False, True])
@pytest.mark.parametrize("down", [(), ["m2", "m3"]])
def test_own_disks_are_refused_with_the_other_option(estate, down, is_assumed):
    estate.declare(shared(is_assumed=is_assumed))
    estate.spread()
    with pytest.raises(InputError, match=DIFFERENT):
        estate.names(down=down)


def test_own_disks_are_refused_although_the_stamp_was_copied(estate):
    estate.declare(shared(id="same"))
    estate.spread()
    for machine in MACHINES:
        (estate[machine] / folder_stamps.NAME).write_text("same")
        time.sleep(0.005)  # Change times are as coarse as the kernel's tick.
    with pytest.raises(InputError, match=DIFFERENT):
        estate.names()


def test_equal_copies_are_read_only_while_every_machine_shows_its_own(estate):
    estate.declare(shared())
    for machine in MACHINES:
        write(estate[machine] / "a.csv")
    assert estate.names() == estate.names(DATA / "a.csv", down=["m3"]) == ["a"]
    assert estate.waits(down=["m3"]) == ["m3"] and "--local-folder" in estate.found.why()


def test_a_file_that_arrives_between_two_machines_listings_is_no_refusal(estate):
    estate.declare(shared())
    estate.share("a.csv")
    estate.on_step = lambda _: DATA.cwd().name == "m2" and write(estate.server / "b.csv")
    assert estate.names(down=()) == ["a", "b"]


@pytest.mark.parametrize("files", [[], ["a.csv"]])
def test_a_mistyped_name_is_refused_at_once(estate, files):
    estate.declare(shared())
    estate.share(*files)
    with pytest.raises(InputError, match="no table file is there"):
        estate.names(DATA / "wek", down=["m3"])


def test_a_folder_of_format_1_counts_as_shared_once_all_machines_have_shown_it(estate):
    estate.declare(shared(is_assumed=True))
    estate.share("a.csv")
    assert estate.waits(down=["m3"]) == ["m3"] and f"--data-folder {DATA} ;" in estate.found.why()
    assert estate.names() == estate.names(down=["m3"]) == ["a"]


def test_a_folder_of_format_1_that_few_machines_have_files_in_never_counts_as_shared(estate):
    estate.declare(shared(is_assumed=True))
    write(estate["m0"] / "a.csv")
    for machine in MACHINES[1:]:
        assert estate.waits()[0] == machine  # Its own disk may not be mounted.
        time.sleep(0.005)
        shutil.copytree(estate["m0"], estate[machine])
    assert estate.names() == ["a"] and estate.waits(down=["m3"]) == ["m3"]


def test_a_read_only_share_needs_a_second_machine_or_a_marker(estate, read_only):
    estate.declare(shared())
    estate.share("a.csv", "README")
    estate.unmount(estate["m1"])
    assert estate.names(down=["m2"]) == ["a"]
    assert estate.waits(down=["m2", "m3"]) and f"--marker {DATA}/FILE" in estate.found.why()
    estate.declare(shared(), markers=[DATA / "README"])
    assert estate.names(down=["m2", "m3"]) == ["a"]
    estate.unmount(estate.server)
    write(estate.server / "old.csv")
    assert estate.waits() and "marker" in estate.found.why()
