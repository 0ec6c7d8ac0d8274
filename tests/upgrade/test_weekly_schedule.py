"""A release's weekly script runs on through an upgrade, and today's takes over from it."""

from datetime import timedelta

import pytest

from tests.cli.running import run
from tests.cli.test_docs import blocks, desk  # noqa: F401
from tests.cli.test_weekly_schedule import DEPLOY, WEEKS, Schedule
from tests.upgrade.release import from_history

pytestmark = pytest.mark.parametrize("release", ["e85b66e", "fe49e0b7"], indirect=True)

CORRECTED_FOR = timedelta(5)


def test_its_schedule_needs_only_the_changelogs_step(release, desk):  # noqa: F811
    (manual := desk / "datasets.md").write_bytes(from_history("show", release.commit, ":docs/datasets.md"))
    (script,) = blocks(manual, "sh")
    script = script.replace("--drop-before", "--key card,transaction --drop-before")  # As its page advises.
    schedule = Schedule(desk)
    release.run("cluster", "up", "team", "--nodes", 2)
    try:
        schedule.send(WEEKS)
        schedule.follow(script, **release.environment)
        schedule.check(release.run_json)
    finally:
        release.run("cluster", "down", "team")
    settled = schedule.sunday - CORRECTED_FOR

    run("cluster", "up", "team")
    schedule.send(WEEKS + 1)
    assert "--settled-before" in schedule.follow(script, status=2)
    run("dataset", "add", "taps", "feed", "--settled-before", settled, "--cluster", "team")
    schedule.follow(script)
    schedule.check()

    schedule.send(WEEKS + 2)
    schedule.follow((DEPLOY / "weekly-fit").read_text())
    schedule.check()
