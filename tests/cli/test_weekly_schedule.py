"""The weekly schedule in `deploy/`, from an untidy feed's raw files to its reports."""

import json
import os
import random
import re
import shlex
import subprocess
from collections import Counter, defaultdict
from datetime import date, timedelta

from tests.cli.dataset_support import write
from tests.cli.running import COMMAND, run, run_json, taps
from tests.cli.test_docs import DOCS, desk  # noqa: F401

DEPLOY = DOCS.parent / "deploy"
MONDAY, WEEKS, RUNS = date(2025, 3, 3), 2, 4


def daily_files():
    """Rows by the day on which they are sent. Some corrections move a tap to the day before."""
    draw, files = random.Random(0), defaultdict(list)
    rows = (
        row
        for week in range(RUNS)
        for row in taps(week, 300).rename_columns({"tapped_at": "time"}).to_pylist()
    )
    for number, row in enumerate(rows):
        row, luck = row | {"transaction": 1000 + 7 * number}, draw.random()
        files[sent := row["time"].date() + timedelta(luck < 0.03)].append(row)
        if luck > 0.94:
            fix = draw.choice([{}, {"station": "Depot"}, {"time": row["time"] - timedelta(1)}])
            files[sent + timedelta(draw.randrange(4))].append(row | fix)
    return dict(sorted(files.items()))


class Schedule:
    """Sends the feed week by week, and holds each week's result against the last row of each tap."""

    def __init__(self, desk):  # noqa: F811
        (words,) = re.findall(
            'Environment="ADD_OPTIONS=(.*)"', (DEPLOY / "elastic-cp-weekly.service").read_text()
        )
        self.settings = {"ELASTIC_CP_CLUSTER": str(desk / "team"), "TAPS": str(desk / "feed")}
        self.settings |= {"ADD_OPTIONS": words, "WEEKS": str(WEEKS), "RANK": "3"}
        self.desk, self.files, self.latest, self.rows_sent, self.earlier = desk, daily_files(), {}, 0, None
        (desk / "results").mkdir()

    def send(self, week):
        self.sunday = MONDAY + timedelta(7 * week - 1)
        for sent in [own for own in self.files if own <= self.sunday]:
            write(self.desk / f"feed/{sent}.csv", rows := self.files.pop(sent))
            self.latest |= {row["transaction"]: row for row in rows}
            self.rows_sent += len(rows)

    def follow(self, script, status=0, **environment):
        stand_ins = f'date() {{ command date "${{@/last Sunday/{self.sunday}}}"; }}\n'
        stand_ins += f'elastic-cp() {{ {shlex.join(COMMAND)} "$@"; }}\n'
        done = subprocess.run(
            ["bash", "-c", stand_ins + script],
            cwd=self.desk / "results",
            env=os.environ | self.settings | environment,
            capture_output=True,
            text=True,
        )
        assert done.returncode == status, done.stderr
        return done.stderr

    def check(self, ask=run_json):
        first = self.sunday - timedelta(7 * WEEKS - 1)
        kept = [row for row in self.latest.values() if row["time"].date() >= first]
        cells = {(row["card"], row["station"], f"{row['time']:%a %H}", row["fare"]) for row in kept}
        result = json.loads((self.desk / "results/latest/result.json").read_text())
        assert self.rows_sent > len(self.latest)
        assert (result["total"], result["nnz"]) == (len(kept), len(cells))
        shown = ask("dataset", "show", "taps", "--cluster", "team")
        assert shown["rows_by_day"] == Counter(str(row["time"].date()) for row in kept)
        assert (result["warm_start"] and result["warm_start"]["job"]) == self.earlier
        assert f"{len(kept):,}" in (self.desk / f"results/{self.sunday}/report.html").read_text()
        self.earlier = result["job"]


def test_each_week_has_exactly_the_last_row_of_each_tap(desk):  # noqa: F811
    run("cluster", "up", "team", "--nodes", 2)
    schedule = Schedule(desk)
    for week in range(WEEKS, RUNS + 1):
        schedule.send(week)
        schedule.follow((DEPLOY / "weekly-fit").read_text())
        schedule.check()
