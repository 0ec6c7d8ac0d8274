"""The manual's weekly script, run more than once in a week."""

import json
import os
import shlex
import subprocess

import pyarrow.parquet as pq

from tests.cli.running import COMMAND, run, run_json, taps, with_outage
from tests.cli.test_docs import DOCS, desk  # noqa: F401

SUNDAYS = {"week-1": "2025-03-23", "week-2": "2025-03-30"}


def test_a_second_run_starts_from_the_week_before_and_a_bad_one_changes_nothing(desk):  # noqa: F811
    def weekly(week, options=""):
        stand_ins = f'date() {{ command date "${{@/last Sunday/{SUNDAYS[week]}}}"; }}\n'
        stand_ins += f'elastic-cp() {{ {shlex.join(COMMAND)} "$@"; }}\n'
        text = stand_ins + script.replace('"$@"', f'"$@" {options}')
        status = subprocess.run(["bash", "-c", text], cwd="results", env=os.environ | settings).returncode
        return status, json.loads((desk / "results/latest/result.json").read_text())

    run("cluster", "up", "team", "--nodes", 2)
    (desk / "results").mkdir()
    script = (DOCS.parent / "deploy/weekly-fit").read_text()
    settings = {"ELASTIC_CP_CLUSTER": str(desk / "team"), "TAPS": str(desk / "taps"), "RANK": "3"}
    settings["WEEKS"] = "2"
    pq.write_table(taps(3).rename_columns({"tapped_at": "time"}), desk / "taps/week-3.parquet")
    statuses, (_, first, second, again) = zip(*(weekly(f"week-{n}") for n in (1, 1, 2, 2)), strict=True)
    assert statuses == (0, 0, 0, 0) and first["warm_start"] is None
    assert (desk / "results/.lock").stat().st_mode & 0o666 == 0o666
    assert second["warm_start"]["job"] == again["warm_start"]["job"] == first["job"]
    assert again["job"] != second["job"]
    assert (desk / "results/latest").resolve().name == "2025-03-30"
    compared = "Mon 2025-03-24 to Sun 2025-03-30, against Mon 2025-03-17 to Sun 2025-03-23"
    assert compared in (desk / "results/latest/report.html").read_text()
    assert again["dates"][::13] == ["2025-03-17", "2025-03-30"]
    kept = run_json("dataset", "show", "taps", "--cluster", "team")["rows"]
    assert kept == again["total"] == len(with_outage(taps(2))) + len(taps(3))
    assert len(run_json("jobs", "--cluster", "team")) == 4
    (desk / "results/latest/notes.txt").write_text("c0 are commuters")
    status, again = weekly("week-2")
    assert status == 0 and [own.read_text() for own in desk.glob("results/*/notes.txt")] == [
        "c0 are commuters"
    ]
    assert weekly("week-2", "--time-limit 0.0001") == (3, again)
    (desk / "results/before").unlink()  # As the script of earlier releases leaves the folder.
    assert weekly("week-2") == (2, again)
