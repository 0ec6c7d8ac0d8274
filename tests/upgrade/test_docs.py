"""The releases' documented commands and Python, on today's code."""

from pathlib import Path

import pytest

from tests.cli.test_docs import WEEK_2_COMPARED, blocks, desk, follow, follow_the_weekly_script  # noqa: F401
from tests.upgrade import interface
from tests.upgrade.release import COMMITS, from_history

WITHDRAWN = {
    *("Result.first_factor", "save_part", "save_keys", "verify_parts", "Verification.unchecked"),
    *(
        f"elastic-cp verify {without}--{option}"
        for option in ("save-part", "from-parts", "save-keys", "keys")
        for without in ("", "without ")
    ),
}
"""Each has its upgrade step in the changelog."""
UNDOCUMENTED = {"Cluster.margin", "Cluster.read_dataset"}
"""Other modules' helpers, whose names lacked the underscore. No release's manual has them."""


def editions(page, language, folder):
    """The page of each release, unless its examples are a later one's, or those that today's tests run."""
    seen = [blocks(page, language)]
    for commit in reversed(COMMITS):
        (path := folder / f"{commit}.md").write_bytes(from_history("show", commit, f":docs/{page}"))
        if (examples := blocks(path, language)) not in seen:
            seen.append(examples)
            yield path


@pytest.fixture(params=COMMITS)
def its(request, desk):  # noqa: F811
    def page(name, language):
        if (path := desk / f"{request.param}.md") not in editions(name, language, desk):
            pytest.skip("another test runs the same examples")
        return path

    return page


def test_every_command_option_and_python_name_is_still_there(release):
    released = release.python(Path(interface.__file__).read_text()).splitlines()
    gone = {name.partition("(")[0] for name in set(released) - set(interface.names())}
    assert len(released) > 400 and not gone - WITHDRAWN - UNDOCUMENTED


def test_its_tutorial(its, desk):  # noqa: F811
    follow("".join(blocks(its("tutorial.md", "sh"), "sh")))
    assert "Weekday mornings" in (desk / "results/week-1/report.html").read_text()
    assert WEEK_2_COMPARED in (desk / "results/week-2/report.html").read_text()
    assert (desk / "to-share/report.html").exists() and not (desk / "to-share/factors/card").exists()


def test_its_weekly_script(its, desk):  # noqa: F811
    follow_the_weekly_script(desk, its("machines.md", "sh"))


def test_its_python_page(its):
    names = {}
    exec("".join(blocks(its("python.md", "python"), "python")), names)
    assert names["expected"][0] >= 0 and names["next_week"].summary.warm_start
    assert names["final"].state == "converged"
