"""The manual's weekly script, run more than once in a week."""

import json
import os
import shlex
import subprocess

from tests.cli.running import COMMAND, run
from tests.cli.test_docs import blocks, desk  # noqa: F401


def test_a_second_run_starts_from_the_week_before_and_a_bad_one_changes_nothing(desk):  # noqa: F811
    def weekly(week, options=""):
        stand_ins = f'date() {{ echo {week}; }}\nelastic-cp() {{ {shlex.join(COMMAND)} "$@"; }}\n'
        text = stand_ins + script.replace('"$@")', f'"$@" {options})')
        status = subprocess.run(["bash", "-c", text], cwd="results", env=os.environ | settings).returncode
        return status, json.loads((desk / "results/latest/result.json").read_text())

    run("cluster", "up", "team", "--nodes", 2)
    (desk / "results").mkdir()
    (script,) = blocks("machines.md", "sh")
    settings = {"ELASTIC_CP_CLUSTER": str(desk / "team"), "TAPS": str(desk / "taps"), "RANK": "3"}
    statuses, (_, first, second, again) = zip(*(weekly(f"week-{n}") for n in (1, 1, 2, 2)), strict=True)
    assert statuses == (0, 0, 0, 0) and first["warm_start"] is None
    assert second["warm_start"]["job"] == again["warm_start"]["job"] == first["job"]
    assert again["job"] != second["job"]
    assert weekly("week-2", "--time-limit 0.0001") == (3, again)
    (desk / "results/before").unlink()  # As the script of earlier releases leaves the folder.
    assert weekly("week-2") == (2, again)
