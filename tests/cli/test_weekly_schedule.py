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


def test_each_week_has_exactly_the_last_row_of_each_tap(desk):  # noqa: F811
    script = (DEPLOY / "weekly-fit").read_text()
    (words,) = re.findall(
        'Environment="ADD_OPTIONS=(.*)"', (DEPLOY / "elastic-cp-weekly.service").read_text()
    )
    settings = {"ELASTIC_CP_CLUSTER": str(desk / "team"), "TAPS": str(desk / "feed"), "ADD_OPTIONS": words}
    settings |= {"WEEKS": str(WEEKS), "RANK": "3"}
    run("cluster", "up", "team", "--nodes", 2)
    (desk / "results").mkdir()
    files, latest, rows_sent, earlier = daily_files(), {}, 0, None
    for week in range(WEEKS, RUNS + 1):
        sunday = MONDAY + timedelta(7 * week - 1)
        for sent in [own for own in files if own <= sunday]:
            write(desk / f"feed/{sent}.csv", rows := files.pop(sent))
            latest |= {row["transaction"]: row for row in rows}
            rows_sent += len(rows)
        stand_ins = f'date() {{ command date "${{@/last Sunday/{sunday}}}"; }}\n'
        stand_ins += f'elastic-cp() {{ {shlex.join(COMMAND)} "$@"; }}\n'
        subprocess.run(
            ["bash", "-c", stand_ins + script], cwd="results", env=os.environ | settings, check=True
        )

        kept = [row for row in latest.values() if row["time"].date() > sunday - timedelta(7 * WEEKS)]
        cells = {(row["card"], row["station"], f"{row['time']:%a %H}", row["fare"]) for row in kept}
        result = json.loads((desk / "results/latest/result.json").read_text())
        assert rows_sent > len(latest) and (result["total"], result["nnz"]) == (len(kept), len(cells))
        shown = run_json("dataset", "show", "taps", "--cluster", "team")
        assert shown["rows_by_day"] == Counter(str(row["time"].date()) for row in kept)
        assert (result["warm_start"] and result["warm_start"]["job"]) == earlier
        assert f"{len(kept):,}" in (desk / f"results/{sunday}/report.html").read_text()
        earlier = result["job"]
