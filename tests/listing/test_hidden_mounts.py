"""A mount stays in the kernel's table when a later one above it hides it."""

import random
import subprocess
from pathlib import Path

import pytest

from elastic_cp.cluster.storage import mounts as storage
from elastic_cp.tensor.input import mounts
from tests.listing.estate import DATA, MACHINES, local, shared, write


@pytest.fixture
def kernel(tmp_path, monkeypatch):
    """Sets the table from rows of a number, its parent's number and a point."""

    def show(rows):
        lines = (f"{number} {parent} 8:2 / {point} rw - xfs a rw\n" for number, parent, point in rows)
        mounts._TABLE.write_text("".join(lines))

    monkeypatch.setattr(mounts, "_TABLE", tmp_path / "table")
    return show


def hide(estate, kernel, outer, machines, *, has_the_point):
    """The inner disk, with its input, is beneath the outer one."""
    write(outer / "outer.csv")
    if has_the_point:
        (outer / "2025").mkdir()
    kernel([(2, 1, outer / "2025"), (3, 1, outer)])
    for machine in machines:
        estate.tables[machine] = mounts.table()


@pytest.mark.parametrize("has_the_point", [True, False])
@pytest.mark.parametrize("pattern", ["", "archive", "**/*.csv", "archive/2025"])
@pytest.mark.parametrize("is_local", [True, False])
def test_a_hidden_mount_is_waited_for(estate, kernel, is_local, pattern, has_the_point):
    estate.declare(local() if is_local else shared())
    estate.spread() if is_local else estate.share("top.csv")
    outer = (estate["m1"] if is_local else estate.server) / "archive"
    hide(estate, kernel, outer, ["m1"] if is_local else MACHINES, has_the_point=has_the_point)
    estate.waits(DATA / pattern)
    assert "archive/2025 is hidden" in estate.found.why()
    assert estate.names(DATA / "archive/*.csv") == ["outer"]

    write(outer / "2025" / "inner.csv")
    kernel([(2, 1, outer / "2025"), (3, 1, outer), (4, 3, outer / "2025")])
    for machine in ["m1"] if is_local else MACHINES:
        estate.tables[machine] = mounts.table()
    assert "inner" in estate.names(DATA / pattern)


@pytest.mark.parametrize("has_the_point", [True, False])
@pytest.mark.parametrize("is_local", [True, False])
def test_a_mount_that_was_hidden_on_purpose_is_given_up_as_advised(estate, kernel, is_local, has_the_point):
    estate.declare(local() if is_local else shared())
    estate.spread() if is_local else estate.share("top.csv")
    outer = (estate["m1"] if is_local else estate.server) / "archive"
    hide(estate, kernel, outer, ["m1"] if is_local else MACHINES, has_the_point=has_the_point)
    estate.waits()
    words = estate.found.verdict.troubles["m1"].text.partition("run there: ")[2]
    # `mkdir -p` changes its folder as it goes, on which the estate's path depends.
    subprocess.run(words.replace(str(DATA), str(estate["m1"])), shell=True, check=True)
    assert "outer" in estate.names()


def test_a_path_lies_on_the_mount_that_a_walk_from_the_root_ends_in(kernel):
    def walk(path):
        number = 1
        for step in [*path.parents[::-1], path][1:]:
            while (number, step) in mounted:
                number = mounted[number, step]
        return number

    for seed in range(200):
        draw, mounted = random.Random(seed), {}
        paths = [Path("/", *draw.choices("ab", k=draw.randint(1, 3))) for _ in range(12)]
        for number, point in enumerate(paths[:6], 2):
            mounted[walk(point), point] = number
        rows = [(1, 0, "/"), *((number, parent, point) for (parent, point), number in mounted.items())]
        kernel(draw.sample(rows, len(rows)))  # A moved mount keeps its place in the table.
        for path in paths:
            assert mounts.holding(str(path), mounts.table()) == f"{walk(path)} 8:2", seed
            assert storage.holding(path, storage.table()).identity == f"{walk(path)} 8:2", seed
