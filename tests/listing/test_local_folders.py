"""A local folder waits for each of its machines, and for the folder that each had before."""

import pytest

from elastic_cp.errors import InputError
from tests.listing.estate import DATA, MACHINES, link, local, shared, write


def test_a_machine_that_never_joined_is_waited_for(estate):
    estate.declare(local())
    estate.spread()
    estate.joined.remove("m3")
    assert estate.waits() == ["m3"] and estate.found.why().endswith("--on m0,m1,m2")
    estate.joined.add("m3")
    assert estate.names() == list(MACHINES)


def test_only_named_machines_are_waited_for_and_only_for_a_search_of_their_folder(estate):
    estate.declare(local(on=["m0", "m1"]), shared(estate.server))
    for path in (estate["m0"] / "a.csv", estate["m1"] / "b.csv", estate.server / "c.csv"):
        write(path)
    assert estate.names(down=["m2"]) == ["a", "b"]
    assert estate.names(DATA / "a.csv", estate.server, down=["m1"]) == ["a", "c"]
    assert estate.waits(DATA / "b.csv", down=["m1"]) == estate.waits(DATA / "a*", down=["m1"]) == ["m1"]


def test_files_on_a_machine_that_is_not_named_are_refused(estate):
    estate.declare(local(on=MACHINES[:3]))
    estate.spread()
    with pytest.raises(InputError, match=r"m3 has files of its own.*--on m0,m1,m2,m3$"):
        estate.names()


@pytest.mark.parametrize("instead", ["nothing", "old files", "another machine's folder"])
def test_nothing_stands_in_for_the_folder_that_a_machine_had(estate, instead):
    estate.declare(local())
    estate.spread()
    estate.find()
    mend = estate.unmount(estate["m2"])
    if instead == "old files":
        write(estate["m2"] / "old.csv")
    elif instead != "nothing":
        estate["m2"].rmdir()
        link(estate["m2"], estate["m1"])
    assert estate.waits() == ["m2"] and "is not mounted on m2" in estate.found.why()
    mend()
    assert estate.names() == list(MACHINES)


@pytest.mark.parametrize("was_stamped", [False, True])
def test_an_empty_folder_is_waited_for_until_the_operator_vouches_for_it(estate, was_stamped):
    estate.declare(local())
    estate.spread()
    if was_stamped:
        estate.find()
    estate.unmount(estate["m3"])
    for name in ("README", "elastic-cp/nodes/0/node.log"):
        write(estate["m3"] / name)
    assert estate.waits() == ["m3"]
    estate.obey("m3")
    assert estate.names() == list(MACHINES[:3])


def test_a_read_only_folder_is_refused_until_it_has_a_marker(estate, read_only):
    estate.declare(local())
    estate.spread()
    with pytest.raises(InputError, match=f"--marker {DATA}/FILE"):
        estate.names()
    estate.declare(local(), markers=[DATA / "README"])
    for machine in MACHINES:
        assert estate.waits()[0] == machine
        write(estate[machine] / "README")
    assert estate.names() == list(MACHINES)


def test_machines_without_a_file_in_common_each_have_a_marker(estate):
    estate.spread()
    estate.declare(local(), markers=[DATA / "mistyped", *(DATA / f"{name}.csv" for name in MACHINES)])
    assert estate.names() == list(MACHINES)
    estate.unmount(estate["m2"])
    assert estate.waits() == ["m2"]
