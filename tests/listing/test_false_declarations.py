"""Parts of an input that pass for the whole, because nothing that can be seen contradicts the declaration."""

import pytest

from tests.listing.estate import link, local, shared, write

pytestmark = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a sound estate gives the same listings"
)


def test_a_machine_with_its_own_files_under_a_shared_name_is_waited_for_though_never_seen(estate):
    estate.declare(shared())
    estate.share("a.csv")
    write(estate.folder / "depot" / "b.csv")
    link(estate["m3"], estate.folder / "depot")
    assert estate.waits(down=["m3"]) == ["m3"]


def test_a_disk_that_was_neither_declared_nor_seen_is_waited_for(estate):
    estate.declare(local())
    estate.spread()
    write(estate["m1"] / "second" / "more.csv")
    estate.unmount(estate["m1"] / "second")
    assert estate.waits() == ["m1"]


def test_old_files_under_the_bare_mount_points_of_a_read_only_share_are_not_the_input(estate, read_only):
    estate.declare(shared())
    estate.share("a.csv")
    estate.unmount(estate.server)
    write(estate.server / "old.csv")
    assert estate.waits()
