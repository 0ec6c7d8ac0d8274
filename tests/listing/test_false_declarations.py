"""A false declaration of a folder cannot be noticed, since a sound estate gives the same listings.

docs/promises.md states this limit. Each test shows it, and the declaration that ends it.
"""

import contextlib

import pytest

from elastic_cp import InputError
from tests.listing.estate import DATA, link, local, shared, write


def test_a_machine_that_was_never_seen_is_waited_for_only_if_its_folder_is_declared_local(estate):
    estate.declare(shared())
    estate.share("a.csv")
    write(estate.folder / "depot" / "b.csv")
    link(estate["m3"], estate.folder / "depot")
    assert estate.names(down=["m3"]) == ["a"]
    estate.declare(local())
    assert estate.waits(down=["m3"]) == ["m3"]


def test_a_disk_that_was_never_seen_is_waited_for_only_if_it_is_declared(estate):
    estate.declare(local())
    estate.spread()
    write(estate["m1"] / "second" / "more.csv")
    estate.unmount(estate["m1"] / "second")
    assert estate.names() == ["m0", "m1", "m2", "m3"]
    estate.declare(local(), local(DATA / "second", on=["m1"]))
    assert estate.waits() == ["m1"]


def test_old_files_beneath_a_read_only_share_are_told_apart_only_by_a_marker(estate, read_only):
    estate.declare(shared())
    estate.share("a.csv")
    estate.unmount(estate.server)
    write(estate.server / "old.csv")
    assert estate.names() == ["old"]
    estate.declare(shared(), markers=[DATA / "a.csv"])
    assert estate.waits()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="three-inputs-that-cannot-be-judged")
def test_old_files_beneath_a_read_only_share_are_not_the_input_without_a_marker_either(estate, read_only):
    estate.declare(shared())
    estate.share("a.csv")
    estate.unmount(estate.server)
    write(estate.server / "old.csv")
    with contextlib.suppress(InputError):
        assert estate.names() != ["old"]
