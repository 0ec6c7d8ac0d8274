"""The last release's documented commands and Python, on today's code."""

from pathlib import Path

import pytest

from tests.cli.test_docs import blocks, desk, follow, follow_the_weekly_script  # noqa: F401
from tests.upgrade import interface
from tests.upgrade.release import COMMITS

pytestmark = pytest.mark.parametrize("release", COMMITS[-1:], indirect=True)


def test_every_command_option_and_python_name_is_still_there(release):
    released = release.python(Path(interface.__file__).read_text()).splitlines()
    assert len(released) > 400 and set(released) - set(interface.names()) == set()


def test_its_tutorial(release, desk):  # noqa: F811
    follow("".join(blocks(release.folder / "docs/tutorial.md", "sh")))
    assert "Weekday mornings" in (desk / "results/week-1/report.html").read_text()
    assert "Similarity" in (desk / "results/week-2/report.html").read_text()
    assert (desk / "to-share/report.html").exists() and not (desk / "to-share/factors/card").exists()


def test_its_weekly_script(release, desk):  # noqa: F811
    follow_the_weekly_script(desk, release.folder / "docs/machines.md")


def test_its_python_page(release, desk):  # noqa: F811
    names = {}
    exec("".join(blocks(release.folder / "docs/python.md", "python")), names)
    assert names["expected"][0] >= 0 and names["next_week"].summary.warm_start
    assert names["final"].state == "converged"
